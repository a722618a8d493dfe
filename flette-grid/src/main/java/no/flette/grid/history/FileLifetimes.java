package no.flette.grid.history;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.CheckpointEntry;
import no.flette.core.CommittedSegment;
import no.flette.core.Content;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.LegacyRecords;
import no.flette.core.LogRecord;
import no.flette.core.ModeCounts;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import org.jspecify.annotations.Nullable;

/**
 * Where the files of a scope were created, moved and deleted. The merged state has no trace of a
 * deleted file, so only the log tells where it belongs, and whether a present file succeeds it.
 */
public final class FileLifetimes {
  private record Creation(long rank, Content content) {}

  private record Delete(long rank, Chain chain) {}

  /** A version of a file that has no live content. */
  private record FormerSave(FileId id, long rank, Item.File item) {}

  /** A rename over a file is the REMOVE of that file and the SAVE of a new one, in one action. */
  private record Action(String author, long timeMillis, String path) {
    static Action ofChange(PathChange change) {
      return new Action(change.record().author(), change.record().timeMillis(), change.getPath());
    }
  }

  /** The move of a file from {@code sourcePath}. */
  private record Move(Action action, long rank, String sourcePath) {}

  private final CurrentTree tree;
  private final long restoredMillis;
  private final boolean hasOnlyModes;
  private final Map<String, Set<FormerSave>> formerSavesByHome = new HashMap<>();
  private final Map<FileId, Creation> creationsByFile = new HashMap<>();
  private final Map<FileId, Action> creatingActions = new HashMap<>();
  private final Map<FileId, Action> deletingActions = new HashMap<>();
  private final Set<Action> allDeletingActions = new HashSet<>();

  /** The moves of files since the restored time, without those of their directories. */
  private final Map<FileId, Set<Move>> movesByFile = new HashMap<>();

  private final Map<FileId, Delete> deletesByFile = new HashMap<>();
  private final Map<FileId, DotSet> dotsByDeletedFile = new HashMap<>();
  private final Map<FileId, DotSet> restoredDotsByFile = new HashMap<>();
  private final Map<String, Set<Long>> deleteRanksByHome = new HashMap<>();

  private final Map<FileId, Version> newestVersionsByDirectory = new HashMap<>();

  private final Map<FileId, ModeCounts> modesByNode = new HashMap<>();

  /** For each node that was owner-only, the time of the last chmod that left it open. */
  private final Map<FileId, Long> openingMillisByNode = new HashMap<>();

  private final Set<FileId> legacyMovedNodes = new HashSet<>();
  private final Map<FileId, Set<String>> sourcePathsByDirectory = new HashMap<>();

  /** The directories and moved entries that came to each path, by rank. */
  private final Map<String, NavigableMap<Long, FileId>> arrivalsByPath = new HashMap<>();

  private boolean recordsMoves = true;

  /** Creates an empty record for a restore of what existed at {@code restoredMillis}. */
  public FileLifetimes(CurrentTree tree, long restoredMillis) {
    this(tree, restoredMillis, false);
  }

  private FileLifetimes(CurrentTree tree, long restoredMillis, boolean hasOnlyModes) {
    this.tree = tree;
    this.restoredMillis = restoredMillis;
    this.hasOnlyModes = hasOnlyModes;
  }

  /** Returns a record that needs memory only for {@link #isOwnerOnly}, and follows no file. */
  public static FileLifetimes ofModes(CurrentTree tree) {
    return new FileLifetimes(tree, Long.MAX_VALUE, true);
  }

  /** For the undo of a mass delete, whose tree has the later moves. Call before any change. */
  public void ignoreReplacingMoves() {
    recordsMoves = false;
  }

  /** Adds the retained changes of {@code scope}. */
  public CompletableFuture<Void> readChanges(LogSearch search, FileScope scope) {
    return RetainedHistory.runQuery(
        search,
        scope,
        history ->
            history
                .readBaseEntries(this::addBaseEntry)
                .thenCompose(_ -> history.readSegments(this::addSegment)));
  }

  void addBaseEntry(CheckpointEntry entry) {
    PathChange.listBaseChanges(entry).forEach(this::addChange);
  }

  /** Adding a segment again has no effect. */
  void addSegment(CommittedSegment committed) {
    List<LogRecord> records = committed.segment().records();
    for (int index = 0; index < records.size(); index++) {
      PathChange change = PathChange.ofRecord(committed, index);
      addChange(change);
      if (!hasOnlyModes && isCreation(change) && !records.get(index).predecessors().isEmpty()) {
        restoredDotsByFile.put(change.getNode(), records.get(index).predecessors());
      }
    }
  }

  /** Returns the newest version of the directory that was last at {@code path}. */
  public Optional<Version> findDirectoryVersion(String path) {
    return Optional.ofNullable(findDirectory(path, Long.MAX_VALUE))
        .map(newestVersionsByDirectory::get)
        .map(
            version -> version.withPermissions(getDirectoryModes(version.node()).getPermissions()));
  }

  /** Returns whether the last change of the owner-only flag of {@code id} has set it. */
  public boolean isOwnerOnly(FileId id) {
    return modesByNode.getOrDefault(id, ModeCounts.ZERO).getPermissions().isOwnerOnly();
  }

  /**
   * Returns whether the directory {@code id} was owner-only at any time since {@code timeMillis}.
   * Its replacement by an open directory is published as a chmod, which precedes the deletes.
   */
  public boolean wasOwnerOnlySince(FileId id, long timeMillis) {
    return getDirectoryModes(id).getPermissions().isOwnerOnly()
        || Stream.of(id, getModeNode(id))
            .anyMatch(node -> openingMillisByNode.getOrDefault(node, Long.MIN_VALUE) > timeMillis);
  }

  public List<FileId> listOwnerOnlyNodes() {
    return modesByNode.keySet().stream().filter(this::isOwnerOnly).toList();
  }

  private ModeCounts getDirectoryModes(FileId id) {
    return modesByNode.getOrDefault(getModeNode(id), modesByNode.getOrDefault(id, ModeCounts.ZERO));
  }

  /** The later records of a directory of log format 2 have the ID of its path. */
  private static FileId getModeNode(FileId directory) {
    return directory.hasCreationDot() ? FileId.ofLegacyDirectory(directory.homePath()) : directory;
  }

  /** Returns the path of each deleted file in the directory that held it, wherever that is now. */
  public Map<FileId, String> getDeletedPaths() {
    Map<FileId, String> pathsByFile = new LinkedHashMap<>();
    deletesByFile.forEach((id, delete) -> {
      if (tree.findPath(id) == null) {
        pathsByFile.put(id, findPath(id, delete.chain(), delete.rank(), new HashSet<>()));
      }
    });
    return pathsByFile;
  }

  /** Returns the paths from which the directory {@code id} has moved. */
  public Set<String> getSourcePaths(FileId id) {
    return sourcePathsByDirectory.getOrDefault(id, Set.of());
  }

  /** Returns where the node of {@code change} is now, or would be if it were not deleted. */
  public String findCurrentPath(PathChange change) {
    return findPath(change.getNode(), change.record().chain(), change.getRank(), new HashSet<>());
  }

  /**
   * Returns the path of the file of {@code version}, which was at {@code formerPath}. A deleted
   * file has its last name, in the directory that held it, wherever that is now.
   */
  public String findCurrentPath(Version version, String formerPath) {
    String sourcePath = findPathBeforeReplacement(version.node());
    if (sourcePath != null) {
      return sourcePath;
    }
    return hasReturned(version, formerPath)
        ? formerPath
        : findPath(
            resolveLegacyEdits(version),
            LegacyRecords.createChain(version.node(), formerPath),
            version.rank(),
            new HashSet<>());
  }

  /**
   * Returns whether the file {@code id} has moved over another since the restored time, as when its
   * directory replaced that one's. As after any rename over a file, it then counts as deleted at
   * its source, and as the successor of the replaced file.
   */
  public boolean hasReplacedFile(FileId id) {
    return findReplacingMove(id) != null;
  }

  /** Returns where a restore puts the file {@code id}, if it {@link #hasReplacedFile}. */
  public @Nullable String findPathBeforeReplacement(FileId id) {
    Move move = findReplacingMove(id);
    return move == null ? null : findSourcePath(move);
  }

  /** Returns whether the file {@code id} did not exist at the restored time. */
  public boolean isCreatedLater(FileId id) {
    return creationsByFile.containsKey(id);
  }

  /**
   * Returns whether the deleted file {@code id} was in an owner-only directory that is deleted too,
   * and whose path above {@code path} satisfies {@code isOpenDirectory}.
   *
   * @param wasOwnerOnly selects further directories, whose restriction the delete does not record
   */
  public boolean hasLostRestrictedAncestor(
      FileId id, String path, Predicate<FileId> wasOwnerOnly, Predicate<String> isOpenDirectory) {
    Delete delete = tree.findPath(id) == null ? deletesByFile.get(id) : null;
    String directory = PathKeys.getParent(path);
    for (Chain chain = delete == null ? null : delete.chain().parent();
        chain != null && !directory.isEmpty();
        chain = chain.parent(), directory = PathKeys.getParent(directory)) {
      if ((chain.link().modes().getPermissions().isOwnerOnly()
              || wasOwnerOnly.test(chain.getNode()))
          && tree.findPath(chain.getNode()) == null
          && isOpenDirectory.test(directory)) {
        return true;
      }
    }
    return false;
  }

  private @Nullable Move findReplacingMove(FileId id) {
    return movesByFile.getOrDefault(id, Set.of()).stream()
        .filter(move -> allDeletingActions.contains(move.action()))
        .min(Comparator.comparingLong(Move::rank))
        .orElse(null);
  }

  /** Returns the former name in the directory that {@code move} left, wherever that is now. */
  private String findSourcePath(Move move) {
    String parentPath = PathKeys.getParent(move.sourcePath());
    FileId parent = findDirectory(parentPath, move.rank() - 1);
    return parent == null
        ? move.sourcePath()
        : PathKeys.joinPath(
            findPath(
                parent,
                LegacyRecords.createChain(parent, parentPath),
                move.rank(),
                new HashSet<>()),
            PathKeys.getName(move.sourcePath()));
  }

  /** Returns the file of {@code version}, or the moved one that edits of 0.1.0 have made of it. */
  private FileId resolveLegacyEdits(Version version) {
    FileId former = version.node();
    return !(version.item() instanceof Item.File) || deletesByFile.containsKey(former)
        ? former
        : tree.listHomeFiles(former.homePath()).stream()
            .filter(present -> isSuccessor(present, former, version))
            .findFirst()
            .orElse(former);
  }

  /**
   * Returns whether {@code present} succeeds the file of {@code version}: it replaced that without
   * a delete, as every edit of release 0.1.0 does, or a restore of that file created it.
   */
  public boolean isSuccessor(FileId present, FileId former, Version version) {
    if (tree.findPath(former) != null) {
      return hasReplacedFile(former) && isRestoredFrom(present, former, version);
    }
    Action deletingAction = deletingActions.get(former);
    if (isRestoredFrom(present, former, version)
        || movesByFile.getOrDefault(present, Set.of()).stream()
            .anyMatch(move -> move.action().equals(deletingAction))
        || (deletingAction != null && deletingAction.equals(creatingActions.get(present)))) {
      return true;
    }
    Creation creation = creationsByFile.get(present);
    long createdRank = creation == null ? Long.MIN_VALUE : creation.rank();
    return present.homePath().equals(former.homePath())
        && !hasDeleteBetween(former.homePath(), version.rank(), createdRank);
  }

  private boolean hasDeleteBetween(String homePath, long firstRank, long lastRank) {
    return deleteRanksByHome.getOrDefault(homePath, Set.of()).stream()
        .anyMatch(rank -> rank >= firstRank && rank <= lastRank);
  }

  /** Returns whether {@code save} is of {@code former}, or linked to it by edits of 0.1.0. */
  private boolean isSaveOf(FormerSave save, FileId former, long formerRank) {
    return save.id().equals(former)
        || (!deletesByFile.containsKey(save.rank() < formerRank ? save.id() : former)
            && !hasDeleteBetween(
                former.homePath(),
                Math.min(save.rank(), formerRank),
                Math.max(save.rank(), formerRank)));
  }

  /**
   * A restore names the restored version. One in log format 2 is recognized by its reused chunks
   * or, if it uploaded them again, until it is edited.
   */
  private boolean isRestoredFrom(FileId present, FileId former, Version version) {
    Creation creation = creationsByFile.get(present);
    List<Item.File> items =
        formerSavesByHome.getOrDefault(former.homePath(), Set.of()).stream()
            .filter(save -> isSaveOf(save, former, version.rank()))
            .map(FormerSave::item)
            .toList();
    String path = tree.findPath(present);
    List<Version> shown =
        path == null
            ? List.of()
            : tree.listVersions(path).stream().filter(live -> live.node().equals(present)).toList();
    return creation != null
        && (!restoredDotsByFile
                .getOrDefault(present, DotSet.EMPTY)
                .intersect(dotsByDeletedFile.getOrDefault(former, DotSet.of(version.dot())))
                .isEmpty()
            || items.stream().anyMatch(item -> item.content().equals(creation.content()))
            || (!shown.isEmpty()
                && shown.stream()
                    .allMatch(live ->
                        items.stream().anyMatch(item -> item.hasContentAndTimeOf(live.item())))));
  }

  /** Returns whether a deleted entry is at its former path again, as after an earlier restore. */
  private boolean hasReturned(Version version, String formerPath) {
    FileId former = version.node();
    return tree.findPath(former) == null
        && tree.listVersions(formerPath).stream()
            .anyMatch(
                live -> live.hasContentOf(version) || isRestoredFrom(live.node(), former, version));
  }

  /**
   * Returns the current path of {@code id}, which had {@code formerChain} at {@code formerRank}.
   */
  private String findPath(FileId id, Chain formerChain, long formerRank, Set<FileId> visited) {
    Delete last = new Delete(formerRank, formerChain);
    // Crossed moves can leave two deleted directories inside each other.
    if (visited.add(id)) {
      String livePath = tree.findPath(id);
      if (livePath != null) {
        return livePath;
      }
      last = deletesByFile.getOrDefault(id, last);
    }
    Chain parent = last.chain().parent();
    String name = last.chain().link().name();
    return parent == null
        ? name
        : PathKeys.joinPath(
            findPath(resolveDirectory(parent, last.rank()), parent, last.rank(), visited), name);
  }

  /** A record of log format 2 names its parent by a path, which successive directories can have. */
  private FileId resolveDirectory(Chain chain, long rank) {
    FileId named = chain.getNode();
    FileId arrived = named.isLegacyDirectory() ? findDirectory(chain.getPath(), rank) : null;
    return arrived != null && legacyMovedNodes.contains(arrived) ? arrived : named;
  }

  private @Nullable FileId findDirectory(String path, long rank) {
    NavigableMap<Long, FileId> arrivals = arrivalsByPath.get(path);
    if (arrivals == null) {
      return null;
    }
    Map.Entry<Long, FileId> latest = arrivals.floorEntry(rank);
    return (latest == null ? arrivals.firstEntry() : latest).getValue();
  }

  private void addChange(PathChange change) {
    FileId id = change.getNode();
    ModeCounts modes = change.record().chain().link().modes();
    if (modes.ownerOnlyCount() > 0) {
      modesByNode.merge(id, modes, ModeCounts::mergeCounts);
      if (!modes.getPermissions().isOwnerOnly()
          && change.record().change() instanceof Change.Attribute) {
        openingMillisByNode.merge(id, change.record().timeMillis(), Math::max);
      }
    }
    if (hasOnlyModes) {
      return;
    }
    Change kind = change.record().change();
    Version version = change.record().findVersion();
    if (change.isDelete()) {
      deletingActions.put(id, Action.ofChange(change));
      allDeletingActions.add(Action.ofChange(change));
      deletesByFile.merge(
          id,
          new Delete(change.getRank(), change.record().chain()),
          (first, second) -> first.rank() > second.rank() ? first : second);
      deleteRanksByHome.computeIfAbsent(id.homePath(), _ -> new HashSet<>()).add(change.getRank());
    } else if (kind instanceof Change.Location) {
      legacyMovedNodes.add(id);
      addArrival(change);
    } else if (version != null && version.item() instanceof Item.Directory) {
      addArrival(change);
      newestVersionsByDirectory.merge(
          id, version, (first, second) -> first.rank() > second.rank() ? first : second);
    } else if (version != null && version.item() instanceof Item.File file) {
      if (isCreation(change) && change.getRank() >= restoredMillis) {
        creatingActions.put(id, Action.ofChange(change));
        creationsByFile.put(id, new Creation(change.getRank(), file.content()));
      }
      String sourcePath = change.sourcePath();
      if (sourcePath != null
          && recordsMoves
          && change.record().getGuard().isEmpty()
          && change.record().timeMillis() > restoredMillis) {
        movesByFile
            .computeIfAbsent(id, _ -> new HashSet<>())
            .add(new Move(Action.ofChange(change), change.getRank(), sourcePath));
      }
      if (tree.findPath(id) == null) {
        dotsByDeletedFile.merge(id, DotSet.of(version.dot()), DotSet::computeUnion);
      }
      if (file.getFileSize() > 0 && tree.findPath(id) == null) {
        formerSavesByHome
            .computeIfAbsent(id.homePath(), _ -> new HashSet<>())
            .add(new FormerSave(id, version.rank(), file));
      }
    }
  }

  private static boolean isCreation(PathChange change) {
    return change.record().change() instanceof Change.Save save
        && (save.lineage() == null ? save.editCount() == 0 : save.lineage().creationDot() == null);
  }

  private void addArrival(PathChange change) {
    if (change.sourcePath() != null) {
      sourcePathsByDirectory
          .computeIfAbsent(change.getNode(), _ -> new TreeSet<>())
          .add(change.sourcePath());
    }
    arrivalsByPath
        .computeIfAbsent(change.getPath(), _ -> new TreeMap<>())
        .put(change.getRank(), change.getNode());
  }
}
