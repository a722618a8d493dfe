package no.flette.grid.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import no.flette.core.Chain;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Link;
import no.flette.core.PathKeys;
import no.flette.grid.history.UndoPlan.Edit;
import no.flette.grid.history.UndoPlan.Location;
import no.flette.grid.history.UndoPlan.Move;
import no.flette.grid.history.UndoPlan.Removal;
import org.jspecify.annotations.Nullable;

/** Reduces one device's actions to their net effect. Pure. */
final class UndoPlanner {
  private record Rename(String sourcePath, String targetPath) {}

  private final Map<Dot, DotSet> formerDotsBySave = new HashMap<>();
  private final Map<FileId, DeviceAction> lastSaves = new LinkedHashMap<>();
  private final Set<Dot> overwrittenDots = new HashSet<>();
  private final Set<Rename> directoryRenames = new HashSet<>();
  private final List<Removal> removals = new ArrayList<>();
  private final Map<FileId, Chain> lastChains = new HashMap<>();
  private final Map<FileId, Location> locations = new HashMap<>();
  private final Map<FileId, Move> moves = new LinkedHashMap<>();

  /**
   * A record has its source only as a path. This has the moves by the present path of their source
   * directory, and follows the device's later renames and deletes of it.
   */
  private final NavigableMap<String, List<Move>> movesBySourceDirectory = new TreeMap<>();

  private UndoPlanner() {}

  static UndoPlan createPlan(List<DeviceAction> actions) {
    UndoPlanner planner = new UndoPlanner();
    Map<Long, Long> startMillisByReplica = new HashMap<>();
    for (DeviceAction action : actions) {
      startMillisByReplica.merge(action.dot().replicaId(), action.timeMillis(), Math::min);
      if (action.isDirectory() && action.sourcePath() != null) {
        planner.directoryRenames.add(new Rename(action.sourcePath(), action.chain().getPath()));
      }
    }
    actions.stream()
        .sorted(
            Comparator.comparingLong((DeviceAction action) ->
                    startMillisByReplica.getOrDefault(action.dot().replicaId(), 0L))
                .thenComparing(DeviceAction::dot))
        .forEachOrdered(planner::addAction);
    return planner.toPlan(DotSet.ofDots(actions.stream().map(DeviceAction::dot).toList()));
  }

  private UndoPlan toPlan(DotSet undoneDots) {
    List<Edit> edits =
        lastSaves.values().stream()
            // The SAVE of a renamed implied directory creates nothing.
            .filter(save -> !save.isDirectory() || save.kind() == DeviceAction.Kind.CREATE)
            .map(save ->
                new Edit(
                    save.dot(),
                    lastChains.getOrDefault(save.getNode(), save.chain()),
                    save.isDirectory(),
                    getFormerDots(List.of(save.dot()))))
            .toList();
    return new UndoPlan(undoneDots, edits, removals, List.copyOf(moves.values()), locations);
  }

  private void addAction(DeviceAction action) {
    addVersions(action);
    Move move = moves.get(action.getNode());
    boolean isRename =
        action.sourcePath() != null
            && !followsAncestor(action.sourcePath(), action.chain().getPath());
    if (move != null && !isConsecutive(move.chain().link(), action.chain().link(), isRename)) {
      moves.remove(action.getNode());
    }
    lastChains.put(action.getNode(), action.chain());
    for (Chain chain = action.chain(); chain != null; chain = chain.parent()) {
      boolean isOwnerOnly = chain.link().modes().getPermissions().isOwnerOnly();
      locations.put(
          chain.getNode(),
          new Location(
              chain.getParentNode(), chain.link().name(), isOwnerOnly ? action.dot() : null));
    }
    if (isRename) {
      addRename(action, Objects.requireNonNull(action.sourcePath()));
    } else if (action.kind() == DeviceAction.Kind.REMOVE) {
      for (Move child : removeMovesFrom(action.chain().getPath())) {
        setSource(child, action.getNode(), "");
      }
    }
  }

  private void addVersions(DeviceAction action) {
    List<Dot> replacedDots = action.predecessors().listDots();
    lastSaves.computeIfPresent(
        action.getNode(),
        (_, save) ->
            action.kind() == DeviceAction.Kind.KEEP && !replacedDots.contains(save.dot())
                ? save
                : null);
    if (action.isSave()) {
      overwrittenDots.addAll(replacedDots);
      formerDotsBySave.put(action.dot(), getFormerDots(replacedDots));
      lastSaves.put(action.getNode(), action);
      return;
    }
    // One action on a conflict writes a record for each node, and each lists the same versions.
    DotSet formerDots = getFormerDots(replacedDots.stream().filter(overwrittenDots::add).toList());
    if (!formerDots.isEmpty()) {
      removals.add(
          new Removal(action.chain(), formerDots, action.kind() != DeviceAction.Kind.REMOVE));
    }
  }

  private DotSet getFormerDots(List<Dot> dots) {
    return dots.stream()
        .map(dot -> formerDotsBySave.getOrDefault(dot, DotSet.of(dot)))
        .reduce(DotSet.EMPTY, DotSet::computeUnion);
  }

  /** Returns false if another device has renamed the node between the two links. */
  private static boolean isConsecutive(Link previous, Link next, boolean isRename) {
    // A rename adds 2 to the move count, and the end of a cycle adds 1.
    return isRename
        ? next.moveCount() - previous.moveCount() < 4
        : next.moveId() == previous.moveId();
  }

  private boolean followsAncestor(String sourcePath, String targetPath) {
    if (sourcePath.isEmpty()
        || !PathKeys.getName(sourcePath).equals(PathKeys.getName(targetPath))) {
      return false;
    }
    Rename parents = new Rename(PathKeys.getParent(sourcePath), PathKeys.getParent(targetPath));
    return directoryRenames.contains(parents)
        || followsAncestor(parents.sourcePath(), parents.targetPath());
  }

  private void addRename(DeviceAction action, String sourcePath) {
    String targetPath = action.chain().getPath();
    String sourceDirectory = PathKeys.getParent(sourcePath);
    Move previous = moves.get(action.getNode());
    Move move =
        previous != null
            ? new Move(action.chain(), previous.source(), previous.firstMoveCount())
            : new Move(
                action.chain(),
                new Location(null, sourcePath, null),
                action.chain().link().moveCount());
    moves.put(action.getNode(), move);
    if (previous == null) {
      boolean keepsDirectory = sourceDirectory.equals(PathKeys.getParent(targetPath));
      setSource(
          move,
          keepsDirectory ? action.chain().getParentNode() : null,
          keepsDirectory ? "" : sourceDirectory);
    }
    if (action.isDirectory()) {
      for (String directory :
          List.copyOf(movesBySourceDirectory.subMap(sourcePath, sourcePath + "0").keySet())) {
        if (PathKeys.isWithin(directory, sourcePath)) {
          String renamed = PathKeys.replacePrefix(directory, sourcePath, targetPath);
          removeMovesFrom(directory).forEach(child -> setSource(child, null, renamed));
        }
      }
    }
  }

  /** Returns the current form of the moves out of {@code directory}, and stops following it. */
  private List<Move> removeMovesFrom(String directory) {
    return Objects.requireNonNullElse(movesBySourceDirectory.remove(directory), List.<Move>of())
        .stream()
        .flatMap(listed ->
            Stream.ofNullable(moves.get(listed.chain().getNode()))
                .filter(current -> current.source().equals(listed.source())))
        .toList();
  }

  private void setSource(Move move, @Nullable FileId parent, String directory) {
    String path = PathKeys.joinPath(directory, PathKeys.getName(move.source().path()));
    Move updated = move.withSource(new Location(parent, path, null));
    moves.put(move.chain().getNode(), updated);
    if (!directory.isEmpty()) {
      movesBySourceDirectory.computeIfAbsent(directory, _ -> new ArrayList<>()).add(updated);
    }
  }
}
