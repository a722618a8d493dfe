package no.flette.core;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a user's actions into operations. Pure: the result depends only on the arguments and on the
 * {@link WorkingTree}, which must not change while an instance is in use. Each action sees the
 * effects of the earlier ones.
 */
public final class Capture {
  private final WorkingTree tree;
  private final long wallMillis;
  private final CaptureBuffer buffer;

  /**
   * Starts without operations.
   *
   * @param firstSequence the sequence number of the first operation; the others follow it
   * @param random supplies the IDs of nodes and moves
   */
  public Capture(
      WorkingTree tree,
      String deviceName,
      long firstSequence,
      long wallMillis,
      LongSupplier random) {
    this.tree = tree;
    this.wallMillis = wallMillis;
    this.buffer = new CaptureBuffer(tree, deviceName, firstSequence, wallMillis, random);
  }

  /** Returns the operations to enqueue, in order. */
  public List<NodeOperation> listOperations() {
    return buffer.listOperations();
  }

  /** Returns, by path, the views to store in the local rows together with the operations. */
  public Map<String, PathView> getChangedViews() {
    return buffer.getChangedViews();
  }

  /**
   * Captures a new file, link or directory. It replaces nothing.
   *
   * @param source the files that it was made from or was renamed over; normally empty
   */
  public void createNode(String path, Item item, PathView source) {
    addCreation(path, item, source, DotSet.EMPTY, wallMillis);
  }

  /** Like {@link #createNode}, for a version that ranks below the others at {@code path}. */
  public void createConflictCopy(String path, Item item, PathView source) {
    long minRank =
        buffer.getView(path).listVersions().stream()
            .mapToLong(Version::rank)
            .reduce(wallMillis, Math::min);
    addCreation(path, item, source, DotSet.EMPTY, minRank - 1);
  }

  /** Captures a new directory that has the entries of the directories {@code sources}. */
  public void createDirectory(String path, Permissions permissions, List<FileId> sources) {
    buffer.saveDerivedAncestors(path);
    Chain chain = buffer.createNodeChain(path, permissions);
    Link link = chain.link().withSources(sources.stream().limit(Link.MAX_SOURCE_COUNT).toList());
    buffer.saveDirectory(path, chain.withLink(link), DotSet.EMPTY, null);
  }

  /**
   * Captures the restore of a version as a new file. The history links the two nodes.
   *
   * @param source the version's file, if that still exists under another name
   */
  public void restoreNode(String path, Item item, Dot restoredDot, PathView source) {
    addCreation(path, item, source, DotSet.of(restoredDot), wallMillis);
  }

  private void addCreation(
      String path, Item item, PathView source, DotSet predecessors, long rank) {
    buffer.saveDerivedAncestors(path);
    Chain chain = buffer.createNodeChain(path, item.permissions());
    Change save = new Change.Save(item, rank);
    buffer.addOperation(
        path, addSources(chain, item, source), save, DotSet.EMPTY, predecessors, null);
  }

  /**
   * Lets a concurrent restriction of the files of {@code source} apply to the node of {@code
   * chain}.
   */
  private static Chain addSources(Chain chain, Item item, PathView source) {
    if (!(item instanceof Item.File) || source.isEmpty()) {
      return chain;
    }
    List<Link> links =
        source.listFiles().stream()
            .filter(node -> !node.hasInstalledRestriction())
            .map(NodeView::link)
            .toList();
    List<FileId> sources =
        Stream.concat(
                links.stream().map(Link::node),
                Stream.concat(Stream.of(chain.link()), links.stream())
                    .flatMap(link -> link.sources().stream()))
            .filter(node -> !node.equals(chain.getNode()))
            .distinct()
            .limit(Link.MAX_SOURCE_COUNT)
            .toList();
    return chain.withLink(chain.link().withSources(sources));
  }

  /**
   * Captures the file or link {@code item} as the successor of the versions {@code replaced}. The
   * other versions at {@code path} stay in conflict with it.
   *
   * @param edited the node to continue if several have a replaced version; null for the first
   */
  public void saveFile(String path, Item item, DotSet replaced, @Nullable FileId edited) {
    saveFile(path, item, replaced, edited, PathView.EMPTY);
  }

  /** The same for a save that renames the file {@code source} to {@code path}. */
  public void saveFile(
      String path, Item item, DotSet replaced, @Nullable FileId edited, PathView source) {
    List<NodeView> files = buffer.getView(path).listFiles();
    NodeView node =
        files.stream()
            .filter(file -> !file.getBase().intersect(replaced).isEmpty())
            .min(Comparator.comparing(file -> !file.getId().equals(edited)))
            .orElse(null);
    if (node == null) {
      createNode(path, item, source);
      return;
    }
    buffer.saveDerivedAncestors(path);
    Permissions permissions = getSavedPermissions(files, node, item, replaced);
    DotSet remaining = Version.collectDots(node.versions()).computeDifference(replaced);
    Chain savedChain =
        addSources(setPermissions(buffer.getChain(path, node), permissions), item, source);
    buffer.addOperation(
        path,
        savedChain,
        ChangeFactory.createSave(
            files, node.getId(), item.withPermissions(permissions), replaced, wallMillis),
        node.getBase()
            .computeDifference(remaining)
            .computeDifference(node.selectDots(record -> record.belongsTo(remaining))),
        replaced,
        null);
    if (permissions.isOwnerOnly() && !getPermissions(files).isOwnerOnly()) {
      buffer.addChmod(path, node, savedChain); // A delete replaces the SAVE, but not this record.
    }
    boolean replacesPeer =
        !node.getBase().containsAll(replaced.intersect(new PathView(files).getVersionDots()));
    for (NodeView other : files) {
      if (other.getId().equals(node.getId())) {
        continue;
      }
      Chain chain = setPermissions(buffer.getChain(path, other), permissions);
      DotSet shown = Version.collectDots(other.versions());
      // A replaced peer's SAVE may have superseded such a KEEP. Any other save keeps nothing.
      boolean hasHiddenKeep =
          replacesPeer
              && other.records().stream()
                  .anyMatch(record -> record.keepsDeadVersion() && !record.belongsTo(shown));
      if (hasHiddenKeep || shown.isEmpty() || !shown.intersect(replaced).isEmpty()) {
        keepRemainingVersions(path, files, other, chain, replaced, null);
      } else if (!permissions.equals(getPermissions(files))) {
        buffer.addChmod(path, other, chain);
      }
    }
  }

  /** Captures the delete of the versions {@code removed} of a file, and keeps its other ones. */
  public void removeVersions(String path, DotSet removed) {
    List<NodeView> files = buffer.getView(path).listFiles();
    // An action is split between KEEPs with different holders, and its SAVE joins the last part.
    Comparator<NodeView> unchangedFirst =
        Comparator.comparing(node -> !node.getBase().intersect(removed).isEmpty());
    for (NodeView node : files.stream().sorted(unchangedFirst).toList()) {
      buffer.saveRemainingAncestors(path);
      Chain chain =
          removed.containsAll(Version.collectDots(node.versions()))
              ? buffer.getRemovalChain(path, node)
              : buffer.getChain(path, node);
      keepRemainingVersions(
          path, files, node, setPermissions(chain, getPermissions(files)), removed, null);
    }
  }

  /** Like {@link #removeVersions}, if the other versions appeared later and so are no choice. */
  public void removeEarlierVersions(String path, DotSet removed) {
    for (NodeView node : buffer.getView(path).listFiles()) {
      DotSet own = Version.collectDots(node.versions()).intersect(removed);
      if (!own.isEmpty()) {
        DotSet base = own.computeUnion(node.selectDots(record -> record.belongsTo(own)));
        buffer.addOperation(
            path, buffer.getChain(path, node), new Change.Remove(true), base, own, null);
      }
    }
  }

  /** Captures the delete of the file {@code path} with all its conflict copies. */
  public void removeFile(String path) {
    removeVersions(path, buffer.getView(path).getVersionDots());
  }

  /** Captures the delete of a directory. Those of its descendants must precede it. */
  public void removeDirectory(String path) {
    buffer.saveCycleMembers(path);
    PathView view = buffer.getView(path).selectDirectories();
    collectAppliedKeeps(view);
    for (NodeView node : view.nodes()) {
      buffer.saveRemainingAncestors(path);
      addRemove(path, node, buffer.getRemovalChain(path, node), false);
    }
  }

  /** Captures the rename of a file with all its versions. It overwrites a file at the target. */
  public void moveFile(String sourcePath, String targetPath) {
    buffer.saveDerivedAncestors(sourcePath);
    buffer.saveDerivedAncestors(targetPath);
    removeFile(targetPath);
    List<NodeView> files = buffer.getView(sourcePath).listFiles();
    for (NodeView node : files) {
      Chain chain =
          setPermissions(
              buffer.createMovedChain(targetPath, node, files.size() - 1), getPermissions(files));
      buffer.moveView(sourcePath, targetPath, node);
      keepRemainingVersions(targetPath, files, node, chain, DotSet.EMPTY, sourcePath);
    }
  }

  /**
   * Begins the capture of a directory's rename. Call {@link #keepDescendant} for each path below
   * it, and then {@link #finishDirectoryMove}. Each call may use another instance.
   */
  public DirectoryMove beginDirectoryMove(String sourcePath, String targetPath) {
    DirectoryMove move = prepareDirectoryMove(sourcePath, targetPath);
    keepDirectory(move, sourcePath);
    return move;
  }

  /** The first half of {@link #beginDirectoryMove}. {@link #keepDirectory} is the second. */
  public DirectoryMove prepareDirectoryMove(String sourcePath, String targetPath) {
    buffer.saveDerivedAncestors(sourcePath);
    buffer.saveDerivedAncestors(targetPath);
    buffer.saveCycleMembers(sourcePath);
    List<NodeView> nodes = buffer.getView(sourcePath).listDirectories();
    List<Chain> chains = new ArrayList<>();
    List<RecordId> guard = new ArrayList<>();
    for (NodeView node : nodes) {
      chains.add(
          setPermissions(buffer.createMovedChain(targetPath, node, 0), getPermissions(nodes)));
      for (BaseRecord record : node.records()) {
        if (record.kind() == BaseRecord.Kind.SAVE || record.keepsDeadVersion()) {
          guard.add(new RecordId(node.getId(), record.dot()));
        }
      }
    }
    return new DirectoryMove(sourcePath, targetPath, List.copyOf(chains), List.copyOf(guard));
  }

  /** Gives the directory at {@code root} its new name in case it is deleted concurrently. */
  public void keepDirectory(DirectoryMove move, String root) {
    for (Chain chain : move.chains()) {
      NodeView node = buffer.getView(root).findNode(chain.getNode());
      if (node != null) {
        buffer.addGuardedLink(move, root, node, chain);
      }
    }
  }

  /**
   * Keeps the versions at {@code path} in case the renamed directory is deleted concurrently.
   *
   * @param root the path of that directory in the local rows: the source or the target of {@code
   *     move}. {@code path} is below it.
   */
  public void keepDescendant(DirectoryMove move, String root, String path) {
    buffer.saveCycleMembers(path);
    PathView view = buffer.getView(path);
    DotSet guardDots = RecordId.collectDots(move.guard());
    String sourcePath = PathKeys.replacePrefix(path, root, move.sourcePath());
    for (NodeView node : view.nodes()) {
      Chain chain = findMovedChain(move, root, path, node);
      if (chain == null) {
        continue;
      }

      DotSet base =
          node.selectDots(record -> !guardDots.isEmpty() && record.guard().equals(guardDots));
      for (Version version : node.versions()) {
        Change keep = ChangeFactory.createKeep(view.listFiles(), node, version, move.guard());
        buffer.addOperation(path, chain, keep, base, DotSet.EMPTY, sourcePath);
      }
    }
  }

  /** Moves the directory itself, whose view is at {@code root}, with one operation per node. */
  public void finishDirectoryMove(DirectoryMove move, String root) {
    String targetPath = move.targetPath();
    for (Chain chain : move.chains()) {
      NodeView node = buffer.getView(root).findNode(chain.getNode());
      if (node == null) {
        continue;
      }
      buffer.moveView(root, targetPath, node);
      DotSet base =
          node.selectDots(_ -> true).computeDifference(RecordId.collectDots(move.guard()));
      if (base.containsAll(Version.collectDots(node.versions()))) {
        buffer.saveDirectory(targetPath, chain, base, move.sourcePath());
      } else {
        DotSet retained = node.selectDots(_ -> true).computeDifference(base);
        Change keep = new Change.Keep(node.versions().getFirst(), List.of(), List.of(), retained);
        buffer.addOperation(targetPath, chain, keep, base, DotSet.EMPTY, move.sourcePath());
      }
    }
  }

  /** Captures a chmod of the directory at {@code path}, or of the file with all its versions. */
  public void changePermissions(String path, boolean isDirectory, Permissions permissions) {
    PathView view = buffer.getView(path);
    for (NodeView node : isDirectory ? view.listDirectories() : view.listFiles()) {
      buffer.saveDerivedAncestors(path);
      buffer.addChmod(path, node, setPermissions(buffer.getChain(path, node), permissions));
    }
  }

  /** Captures a new modification time of the versions {@code versionDots} of a file. */
  public void changeModifiedTime(String path, DotSet versionDots, long modifiedNanos) {
    for (NodeView node : buffer.getView(path).selectVersions(versionDots).nodes()) {
      for (Version version : node.versions()) {
        DotSet base =
            node.selectDots(
                record -> record.isAttribute() && version.dot().equals(record.versionDot()));
        Change time = new Change.Attribute(version.dot(), modifiedNanos);
        buffer.addOperation(path, buffer.getChain(path, node), time, base, DotSet.EMPTY, null);
      }
    }
  }

  /** Removes the records of {@code node}, which no path shows. This is no user's action. */
  public void collectNode(NodeState node) {
    addCollect(node.records().getFirst().chain(), node.getDots());
  }

  /** A delete of {@code directory} that has seen its rename must not enable that rename's KEEPs. */
  private void collectAppliedKeeps(PathView directory) {
    Function<FileId, @Nullable Link> findLink =
        id -> {
          NodeView node = directory.findNode(id);
          if (node != null) {
            return node.link();
          }
          Chain chain = tree.findChain(id);
          return chain == null ? null : chain.link();
        };
    Map<Dot, LiveRecord> keeps = new TreeMap<>();
    for (NodeView node : directory.nodes()) {
      node.getBase().listDots().stream()
          .flatMap(dot -> tree.listDisabledKeeps(new RecordId(node.getId(), dot)).stream())
          .forEach(keep -> keeps.put(keep.dot(), keep));
    }
    DotSet replaced = keeps.isEmpty() ? DotSet.EMPTY : buffer.getReplacedDots();
    for (LiveRecord keep : keeps.values()) {
      if (!replaced.containsDot(keep.dot()) && keep.isRenameShown(findLink)) {
        addCollect(keep.chain(), DotSet.of(keep.dot()));
      }
    }
  }

  /**
   * Adds a KEEP for each version of {@code node} that is not in {@code removed}, or else a REMOVE.
   *
   * @param files the nodes at the path before the action
   */
  private void keepRemainingVersions(
      String path,
      List<NodeView> files,
      NodeView node,
      Chain chain,
      DotSet removed,
      @Nullable String sourcePath) {
    DotSet remaining = Version.collectDots(node.versions()).computeDifference(removed);
    if (remaining.isEmpty()) {
      PathView current = new PathView(buffer.getView(path).listFiles());
      addRemove(
          path, node, chain, sourcePath != null || !removed.containsAll(current.getVersionDots()));
      return;
    }
    // The SAVE stays live with its own modification time, so a later time must stay too.
    DotSet times = node.selectDots(record -> record.isAttribute() && record.belongsTo(remaining));
    DotSet base = node.getBase().computeDifference(remaining).computeDifference(times);
    for (Version version : node.versions()) {
      if (remaining.containsDot(version.dot())) {
        Change keep = ChangeFactory.createKeep(files, node, version, List.of());
        buffer.addOperation(path, chain, keep, base, removed, sourcePath);
      }
    }
  }

  private void addRemove(String path, NodeView node, Chain chain, boolean isResolution) {
    DotSet versionDots = Version.collectDots(node.versions());
    // Log formats 1 and 2 have no ATTRIBUTE that could outlive this delete.
    if (node.getId().isLegacy()
        && node.link().modes().getPermissions().isOwnerOnly()
        && node.selectDots(BaseRecord::isChmod).isEmpty()) {
      buffer.addChmod(path, node, chain);
    }
    buffer.addOperation(
        path,
        chain.withNamesOf(path),
        new Change.Remove(isResolution),
        node.getBase(),
        versionDots,
        null);
  }

  private void addCollect(Chain chain, DotSet dots) {
    buffer.appendOperation(chain, new Change.Collect(), dots, DotSet.EMPTY, null);
  }

  /** Returns null if {@code node} belongs elsewhere, and the installer has yet to move it there. */
  private @Nullable Chain findMovedChain(
      DirectoryMove move, String root, String path, NodeView node) {
    String parentPath = PathKeys.getParent(path);
    FileId parentId = node.parent();
    Chain parentChain;
    if (parentPath.equals(root)) {
      parentChain =
          move.chains().stream()
              .filter(chain -> chain.getNode().equals(parentId))
              .findAny()
              .orElse(null);
    } else {
      NodeView parent = parentId == null ? null : buffer.getView(parentPath).findNode(parentId);
      parentChain = parent == null ? null : findMovedChain(move, root, parentPath, parent);
    }
    return parentChain == null ? null : new Chain(parentChain, node.link());
  }

  /** Only the flags that the user changed count, because a conflict copy may show a later chmod. */
  private static Permissions getSavedPermissions(
      List<NodeView> files, NodeView node, Item item, DotSet replaced) {
    Permissions current = getPermissions(files);
    Permissions before =
        node.versions().stream()
            .filter(version -> replaced.containsDot(version.dot()))
            .map(Version::item)
            .filter(Item.File.class::isInstance)
            .map(Item::permissions)
            .findFirst()
            .orElse(current);
    return item instanceof Item.File ? current.applyChange(before, item.permissions()) : current;
  }

  private static Permissions getPermissions(List<NodeView> nodes) {
    return new PathView(nodes).getPermissions();
  }

  private static Chain setPermissions(Chain chain, Permissions permissions) {
    return chain.withLink(chain.link().applyPermissions(permissions));
  }
}
