package no.flette.grid.history;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import no.flette.core.CheckpointEntry;
import no.flette.core.CommittedSegment;
import no.flette.core.Content;
import no.flette.core.FileId;
import no.flette.core.FileState;
import no.flette.core.FolderState;
import no.flette.core.Item;
import no.flette.core.LogRecord;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import org.jspecify.annotations.Nullable;

/**
 * Where the files of a scope were created, moved and deleted. The merged state has no trace of a
 * deleted file, so only the log tells where it belongs, and whether a present file succeeds it.
 */
public final class FileLifetimes {
  private record Creation(long rank, Content content) {}

  private record Delete(long rank, String path) {}

  /** A version of a file that has no live content. */
  private record FormerSave(FileId id, long rank, Item.File item) {}

  private final FolderState folder;
  private final long restoredMillis;
  private final Map<String, Set<FormerSave>> formerSavesByHome = new HashMap<>();
  private final Map<FileId, Creation> creationsByFile = new HashMap<>();
  private final Map<FileId, Delete> deletesByFile = new HashMap<>();
  private final Map<String, Set<Long>> deleteRanksByHome = new HashMap<>();

  private final Map<FileId, Version> newestVersionsByDirectory = new HashMap<>();

  /** The directories and moved entries that came to each path, by rank. */
  private final Map<String, NavigableMap<Long, FileId>> arrivalsByPath = new HashMap<>();

  /**
   * Creates an empty record for a restore of what existed at {@code restoredMillis}.
   *
   * @param folder the merged state
   */
  public FileLifetimes(FolderState folder, long restoredMillis) {
    this.folder = folder;
    this.restoredMillis = restoredMillis;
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
    entry.state().live().forEach(version -> addChange(PathChange.ofVersion(entry.path(), version)));
  }

  /** Adding a segment again has no effect. */
  void addSegment(CommittedSegment committed) {
    List<LogRecord> records = committed.segment().records();
    for (int index = 0; index < records.size(); index++) {
      if (!records.get(index).isCollection()) {
        addChange(PathChange.ofRecord(committed, index));
      }
    }
  }

  /** Returns the newest version of the directory that was last at {@code path}. */
  public Optional<Version> findDirectoryVersion(String path) {
    return Optional.ofNullable(findDirectory(path, Long.MAX_VALUE))
        .map(newestVersionsByDirectory::get);
  }

  /** Returns the path of each deleted file in the directory that held it, wherever that is now. */
  public Map<FileId, String> getDeletedPaths() {
    Map<FileId, String> pathsByFile = new LinkedHashMap<>();
    deletesByFile.forEach((id, delete) -> {
      if (findLivePath(folder, id) == null) {
        pathsByFile.put(id, findPath(id, delete.path(), delete.rank(), new HashSet<>()));
      }
    });
    return pathsByFile;
  }

  /** Returns the path at which {@code id} was deleted, or else {@code formerPath}. */
  public String getLastPath(FileId id, String formerPath) {
    Delete delete = deletesByFile.get(id);
    return delete == null ? formerPath : delete.path();
  }

  /**
   * Returns the path of the file of {@code version}, which was at {@code formerPath}. A deleted
   * file has its last name, in the directory that held it, wherever that is now.
   */
  public String findCurrentPath(Version version, String formerPath) {
    return hasReturned(version, formerPath)
        ? formerPath
        : findPath(
            resolveLegacyEdits(version, formerPath), formerPath, version.rank(), new HashSet<>());
  }

  /** Returns the file of {@code version}, or the moved one that edits of 0.1.0 have made of it. */
  private FileId resolveLegacyEdits(Version version, String formerPath) {
    FileId former = version.getFileId(formerPath);
    return !(version.item() instanceof Item.File) || deletesByFile.containsKey(former)
        ? former
        : folder.listHomeFiles(former.homePath()).stream()
            .filter(file -> !file.isOrphan() && !file.isDirectory() && file.findLocation() != null)
            .map(FileState::id)
            .filter(present -> isSuccessor(present, former, version))
            .findFirst()
            .orElse(former);
  }

  /**
   * Returns whether {@code present} succeeds the file of {@code version}: it replaced that without
   * a delete, as every edit of release 0.1.0 does, or a restore of that file created it.
   */
  public boolean isSuccessor(FileId present, FileId former, Version version) {
    if (findLivePath(folder, former) != null) {
      return false;
    }
    if (isRestoredFrom(present, former, version)) {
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
   * A restore reuses the stored chunks, which a new copy of the same bytes does not. After a failed
   * commit it uploads them again, and is then recognized only until it is edited.
   */
  private boolean isRestoredFrom(FileId present, FileId former, Version version) {
    Creation creation = creationsByFile.get(present);
    List<Item.File> items =
        formerSavesByHome.getOrDefault(former.homePath(), Set.of()).stream()
            .filter(save -> isSaveOf(save, former, version.rank()))
            .map(FormerSave::item)
            .toList();
    FileState file = folder.findFile(present);
    return creation != null
        && (items.stream().anyMatch(item -> item.content().equals(creation.content()))
            || (file != null
                && !file.isOrphan()
                && file.listContentVersions().stream()
                    .allMatch(live ->
                        items.stream().anyMatch(item -> item.hasContentAndTimeOf(live.item())))));
  }

  /** Returns whether a deleted entry is at its former path again, as after an earlier restore. */
  private boolean hasReturned(Version version, String formerPath) {
    FileId former = version.getFileId(formerPath);
    return findLivePath(folder, former) == null
        && folder.listFiles(formerPath).stream()
            .anyMatch(file ->
                version.item() instanceof Item.Directory
                    ? file.isDirectory()
                    : (isRestoredFrom(file.id(), former, version)
                        || file.listContentVersions().stream()
                            .anyMatch(live -> hasSameBytes(live.item(), version.item()))));
  }

  private static boolean hasSameBytes(Item first, Item second) {
    return (first instanceof Item.File file && second instanceof Item.File other)
        ? file.content().hash().equals(other.content().hash())
        : first.equals(second);
  }

  /** Returns null if the file {@code id} has no live content. */
  public static @Nullable String findLivePath(FolderState folder, FileId id) {
    FileState file = folder.findFile(id);
    return file == null || file.isOrphan() ? null : file.getPath();
  }

  private String findPath(
      @Nullable FileId id, String formerPath, long formerRank, Set<FileId> visited) {
    Delete last = new Delete(formerRank, formerPath);
    // Crossed moves can leave two deleted directories inside each other.
    if (id != null && visited.add(id)) {
      String livePath = findLivePath(folder, id);
      if (livePath != null) {
        return livePath;
      }
      last = deletesByFile.getOrDefault(id, last);
    }
    String parent = PathKeys.getParent(last.path());
    return parent.isEmpty()
        ? last.path()
        : PathKeys.joinPath(
            findPath(findDirectory(parent, last.rank()), parent, last.rank(), visited),
            PathKeys.getName(last.path()));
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
    FileId id = change.getFileId();
    switch (change.item()) {
      case null -> {
        deletesByFile.merge(
            id,
            new Delete(change.rank(), change.getPath()),
            (first, second) -> first.rank() > second.rank() ? first : second);
        deleteRanksByHome.computeIfAbsent(id.homePath(), _ -> new HashSet<>()).add(change.rank());
      }
      case Item.File file -> {
        if (id.creationDot().equals(change.dot()) && change.rank() >= restoredMillis) {
          creationsByFile.put(id, new Creation(change.rank(), file.content()));
        }
        if (file.getFileSize() > 0 && findLivePath(folder, id) == null) {
          formerSavesByHome
              .computeIfAbsent(id.homePath(), _ -> new HashSet<>())
              .add(new FormerSave(id, change.rank(), file));
        }
      }
      case Item.Directory _ -> {
        newestVersionsByDirectory.merge(
            id,
            Objects.requireNonNull(change.toVersion()),
            (first, second) -> first.rank() > second.rank() ? first : second);
        addArrival(change);
      }
      case Item.Location _ -> addArrival(change);
      case Item.Symlink _, Item.ModifiedTime _ -> {}
    }
  }

  private void addArrival(PathChange change) {
    arrivalsByPath
        .computeIfAbsent(change.getPath(), _ -> new TreeMap<>())
        .put(change.rank(), change.getFileId());
  }
}
