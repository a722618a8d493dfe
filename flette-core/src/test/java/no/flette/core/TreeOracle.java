package no.flette.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import no.flette.core.TreeCommand.Verb;

/**
 * Derives the permitted results from what all users saw and did. It reads no record's base, guard,
 * peers or context. A version is named by its dot.
 */
final class TreeOracle {
  /** A renamed or chosen version's node, and the nodes at its path. */
  private record KeptNode(FileId id, List<FileId> peers) {}

  /** What one user saw and did. */
  private static final class Action {
    final Set<Dot> seen;
    final boolean isDirectoryMove;
    final Map<FileId, Set<Dot>> publishedDots = new HashMap<>();
    final Map<Dot, KeptNode> kept = new HashMap<>();
    final Set<Dot> removed = new HashSet<>();

    /** The nodes of a renamed directory, if its version was installed. */
    final Set<FileId> roots = new HashSet<>();

    Action(Set<Dot> seen, boolean isDirectoryMove) {
      this.seen = seen;
      this.isDirectoryMove = isDirectoryMove;
    }
  }

  /**
   * A saved version of a file.
   *
   * @param siblings what its author saw and left beside it
   */
  private record Save(FileId node, Set<Dot> ancestors, Set<Dot> siblings) {}

  private final DocumentOracle documents = new DocumentOracle();
  private final List<Action> actions = new ArrayList<>();
  private final Map<Dot, Save> saves = new HashMap<>();
  private final Set<Dot> removed = new HashSet<>();

  /** Deleted, overwritten, or resolved into another node. */
  private final Set<FileId> removedNodes = new HashSet<>();

  private final Map<FileId, List<String>> moveTargets = new HashMap<>();
  private final Map<FileId, List<Boolean>> chmodResults = new HashMap<>();

  /** Runs {@code command}, and checks that it has the effect of an ordinary file system. */
  void runCommand(TreeDevice device, TreeCommand command) {
    ShownTree before = device.getRows();
    Action action =
        new Action(device.getAppliedDots(), command.verb() == Verb.MV && command.isDirectory());
    List<LiveRecord> records = device.captureCommand(command);
    Map<String, ShownTree.Entry> expected = command.applyTo(before.listEntries());
    assertThat(device.getRows().listEntries()).as("rows after %s", command).isEqualTo(expected);
    assertThat(ShownTree.ofProjection(device.projectApplied()).listEntries())
        .as("projection after %s", command)
        .isEqualTo(expected);
    before.views().forEach((path, view) -> addEffects(action, command, path, view));
    PathView view = before.getView(command.path());
    for (NodeView node : view.nodes()) {
      if (command.verb() == Verb.MV) {
        addValue(moveTargets, node.getId(), command.arguments().getFirst());
      } else if (command.verb() == Verb.CHMOD) {
        addValue(chmodResults, node.getId(), !before.isOwnerOnly(command.path()));
      }
    }
    if (command.verb() == Verb.MV && !command.isDirectory()) {
      String name = getName(command.arguments().getFirst());
      view.listVersions().forEach(version -> documents.addRename(version.dot(), name));
    }
    for (LiveRecord record : records) {
      action
          .publishedDots
          .computeIfAbsent(record.getNode(), _ -> new HashSet<>())
          .add(record.dot());
      addSave(record, action.removed, Fixtures.expandDots(view.getVersionDots()));
    }
    removed.addAll(action.removed);
    actions.add(action);
  }

  /** Registers {@code record} if it saves a file over the {@code replaced} of {@code shown}. */
  void addSave(LiveRecord record, Set<Dot> replaced, Set<Dot> shown) {
    if (record.change() instanceof Change.Save save && save.item() instanceof Item.File) {
      Set<Dot> ancestors = new HashSet<>(replaced);
      replaced.forEach(dot -> ancestors.addAll(saves.get(dot).ancestors()));
      Set<Dot> siblings = new HashSet<>(shown);
      siblings.removeAll(replaced);
      saves.put(record.dot(), new Save(record.getNode(), ancestors, siblings));
      documents.addSave(record.dot(), record.chain().link().name(), replaced);
    }
  }

  /** Checks the properties that also hold during gaps. */
  void checkPartialState(ModelFolder folder) {
    ShownTree tree = ShownTree.ofProjection(folder.getProjection());
    List<Dot> shown = tree.listVersionDots();
    requireProperty(Set.copyOf(shown).size() == shown.size(), "version at two paths", shown);
    Set<FileId> visibleNodes = findPaths(tree).keySet();
    List<Dot> undeparted = folder.getShownTree().listVersionDots();
    Set<FileId> departedNodes = folder.findDepartedNodes();
    saves.forEach((dot, save) -> {
      if (folder.getKnowledge().containsDot(dot)) {
        requireProperty(removed.contains(dot) || shown.contains(dot), "lost version", dot);
        requireProperty(
            removed.contains(dot)
                || undeparted.contains(dot)
                || departedNodes.contains(save.node()),
            "departed dots hide a live version",
            dot);
        requireProperty(
            removedNodes.contains(save.node())
                || visibleNodes.contains(save.node())
                || hasGapAtSharedHome(folder, save.node()),
            "file has no path",
            save.node());
      }
    });
  }

  void checkFinalTree(ShownTree tree) {
    documents.checkTree(tree);
    for (NodeView node : tree.listNodes()) {
      Set<Dot> shown = Fixtures.getDots(node.versions());
      for (Dot dot : shown) {
        Save save = saves.get(dot);
        if (removed.contains(dot)) {
          requireProperty(
              actions.stream().anyMatch(action -> mayReturn(dot, action)), "resurrection", dot);
        } else if (save != null) {
          requireProperty(
              shown.stream().filter(save.ancestors()::contains).allMatch(save.siblings()::contains),
              "false conflict",
              dot);
        }
      }
    }
    Map<FileId, String> paths = findPaths(tree);
    Set<FileId> replacedNodes = new HashSet<>();
    tree.listVersionDots().stream()
        .filter(saves::containsKey)
        .flatMap(dot -> saves.get(dot).ancestors().stream())
        .forEach(ancestor -> replacedNodes.add(saves.get(ancestor).node()));
    actions.forEach(action -> checkKeptNodes(action, paths.keySet(), replacedNodes));
    paths.keySet().removeAll(removedNodes);
    paths.forEach((node, path) -> {
      List<String> targets = moveTargets.getOrDefault(node, List.of());
      requireProperty(
          targets.size() != 1 || getName(targets.getFirst()).equals(getName(path)),
          "lost rename",
          node);
      requireProperty(
          !List.of(true).equals(chmodResults.get(node)) || tree.isOwnerOnly(path),
          "lost chmod",
          node);
    });
  }

  /** The record of another node at that home also removes a version whose successor is missing. */
  private boolean hasGapAtSharedHome(ModelFolder folder, FileId node) {
    return actions.stream()
            .flatMap(action -> action.publishedDots.getOrDefault(node, Set.of()).stream())
            .anyMatch(dot -> !folder.getKnowledge().containsDot(dot))
        && saves.values().stream()
            .map(Save::node)
            .anyMatch(other -> !other.equals(node) && other.homePath().equals(node.homePath()));
  }

  private void addEffects(Action action, TreeCommand command, String path, PathView view) {
    boolean isOverwritten = command.overwritesPath(path);
    if (!isOverwritten && !command.includesPath(path)) {
      return;
    }
    List<FileId> peers = view.nodes().stream().map(NodeView::getId).toList();
    long replacedNodeCount =
        view.listVersions().stream()
            .filter(version -> command.removesContent(Fixtures.getText(version.item())))
            .map(Version::node)
            .distinct()
            .count();
    boolean isChoice =
        command.verb() == Verb.RM || (command.verb() == Verb.SAVE && replacedNodeCount > 1);
    // A save removes a peer that shows no version.
    view.nodes().stream()
        .filter(node -> command.verb() == Verb.SAVE && node.versions().isEmpty())
        .forEach(node -> removedNodes.add(node.getId()));
    if (isOverwritten || isChoice) {
      removedNodes.addAll(peers);
    }
    for (Version version : view.listVersions()) {
      if (isOverwritten || command.removesContent(Fixtures.getText(version.item()))) {
        action.removed.add(version.dot());
      } else if (isChoice || command.verb() == Verb.MV) {
        action.kept.put(version.dot(), new KeptNode(version.node(), peers));
        if (command.isDirectory()
            && path.equals(command.path())
            && action.seen.contains(version.dot())) {
          action.roots.addAll(peers);
        }
      }
    }
  }

  /** Returns whether {@code action} kept {@code version} concurrently with each removal of it. */
  private boolean mayReturn(Dot version, Action action) {
    KeptNode node = action.kept.get(version);
    if (node == null) {
      return false;
    }
    Set<Dot> dots = action.publishedDots.getOrDefault(node.id(), Set.of());
    return actions.stream()
            .noneMatch(other -> other.removed.contains(version) && other.seen.containsAll(dots))
        && (action.roots.isEmpty() || !Collections.disjoint(action.roots, removedNodes));
  }

  /**
   * A renamed or chosen node must survive or have a shown successor, unless a later action on it
   * has seen {@code action}.
   */
  private void checkKeptNodes(Action action, Set<FileId> visibleNodes, Set<FileId> replacedNodes) {
    boolean isRootRemoved =
        action.kept.entrySet().stream()
            .filter(entry -> action.roots.contains(entry.getValue().id()))
            .map(Map.Entry::getKey)
            .anyMatch(dot -> action.seen.contains(dot) && removed.contains(dot));
    if (action.isDirectoryMove && !isRootRemoved) {
      return;
    }
    Set<Dot> allDots = new HashSet<>();
    action.publishedDots.values().forEach(allDots::addAll);
    for (KeptNode node : action.kept.values()) {
      // A rename must keep each descendant, whether or not it has published a record for it.
      Set<Dot> dots =
          action.publishedDots.getOrDefault(node.id(), action.isDirectoryMove ? allDots : null);
      requireProperty(
          dots == null
              || replacedNodes.contains(node.id())
              || !Collections.disjoint(node.peers(), visibleNodes)
              || actions.stream()
                  .anyMatch(later ->
                      later.publishedDots.containsKey(node.id())
                          && !Collections.disjoint(dots, later.seen)),
          "renamed or chosen file is lost",
          node.id());
    }
  }

  private static Map<FileId, String> findPaths(ShownTree tree) {
    Map<FileId, String> paths = new HashMap<>();
    tree.views()
        .forEach((path, view) ->
            view.nodes().stream()
                .filter(node -> node.isDirectory() || !node.versions().isEmpty())
                .forEach(node -> paths.put(node.getId(), path)));
    return paths;
  }

  private static String getName(String path) {
    return PathKeys.getName(ShownTree.toPathKey(path));
  }

  private static <T> void addValue(Map<FileId, List<T>> values, FileId node, T value) {
    values.computeIfAbsent(node, _ -> new ArrayList<>()).add(value);
  }

  private static void requireProperty(boolean holds, String violation, Object detail) {
    if (!holds) {
      throw new AssertionError(violation + ": " + detail);
    }
  }
}
