package no.flette.device.recovery;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import no.flette.core.CopyNames;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.FileMove;
import no.flette.core.FileState;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.MoveRules;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.device.index.Snapshot;
import no.flette.device.reconcile.Step;
import org.jspecify.annotations.Nullable;

/**
 * Gives a rebuilt index the moves and deletes that the lost one had not published. It relies on
 * their records in the log of shown versions, and never on the mere absence of a file (I7).
 */
public final class LostChanges {
  /** A commit can follow the last record by the time that it takes to seal and send it. */
  private static final Duration MAX_RECORD_LAG = Duration.ofMinutes(1);

  private final FolderIndex index;
  private final String deviceName;
  private final ShownVersionTable records;
  private final Set<FileId> changedIds = new HashSet<>();
  private final Map<FileId, Version> lastOwnLocationsById = new HashMap<>();
  private final Map<Dot, Version> versionsByDot = new HashMap<>();
  private final Map<Dot, FileId> idsByDot = new LinkedHashMap<>();
  private final Map<Dot, FileId> idsByCreationDot = new HashMap<>();
  private final Map<FileId, FileMove> movesById = new LinkedHashMap<>();
  private final Map<String, FileMove> directoryMovesByTarget = new HashMap<>();
  private final Map<String, String> directoryTargetsBySource = new HashMap<>();
  private final Set<Hash> removedHashes = new HashSet<>();

  /** By its content, an unmatched file that may be a removed one under a new name. */
  private final Map<Hash, String> newPathsByHash = new HashMap<>();

  /** The paths with the records of the files that were removed from a renamed directory. */
  private final Map<String, String> recordedPathsByTarget = new HashMap<>();

  private final Map<FileId, Set<String>> formerPathsById = new HashMap<>();
  private boolean hasLaterOwnVersion;

  public LostChanges(FolderIndex index, String deviceName, ShownVersionTable records) {
    this.deviceName = deviceName;
    this.index = index;
    this.records = records;
  }

  /** The first pass: reports a version of the history, with its home path. */
  public void addVersion(String homePath, Version version) {
    FileId id = version.getFileId(homePath);
    hasLaterOwnVersion |=
        version.author().equals(deviceName)
            && version.timeMillis() - MAX_RECORD_LAG.toMillis() > records.getModifiedMillis()
            && version.timeMillis() < index.getMetadata().getRebuildStartMillis();
    if (changedIds.contains(id) || records.getChangedDots().containsDot(version.dot())) {
      formerPathsById
          .computeIfAbsent(id, _ -> new LinkedHashSet<>())
          .add(version.lineage().getWrittenPath(homePath));
    }
    if (records.getChangedDots().containsDot(id.creationDot())) {
      idsByCreationDot.put(id.creationDot(), id);
    }
    if (version.item() instanceof Item.Location) {
      if (changedIds.contains(id) && version.author().equals(deviceName)) {
        lastOwnLocationsById.merge(
            id, version, BinaryOperator.maxBy(Comparator.comparingLong(Version::rank)));
      }
    } else if (records.getChangedDots().containsDot(version.dot())) {
      changedIds.add(id);
      versionsByDot.put(version.dot(), version);
      idsByDot.put(version.dot(), id);
      removedHashes.add(Snapshot.getHash(version.item()));
    }
  }

  /**
   * Returns, after the first pass, whether the records are those of the device's last run. A copy
   * of the working copy may be a backup, whose changes were published or undone since.
   */
  public boolean areRecordsCurrent(long historyStartMillis) {
    return index.getMetadata().isRootIntact()
        || (!hasLaterOwnVersion && records.getModifiedMillis() >= historyStartMillis);
  }

  /**
   * Returns, after the first pass, whether the user has moved or removed a file with this content.
   */
  public boolean isChangedContent(Snapshot snapshot) {
    return !snapshot.isDirectory() && removedHashes.contains(snapshot.hash());
  }

  /** The second pass, parents first: reports a file that no version matches at its path. */
  public void addUnmatchedFile(String path, Snapshot snapshot) {
    // It may be a removed file under a new name, whose delete must not be published before it.
    if (isChangedContent(snapshot)
        && (!records.isComplete() || records.isWithheld(path, snapshot))) {
      removedHashes.remove(snapshot.hash());
    } else if (isChangedContent(snapshot)) {
      newPathsByHash.put(snapshot.hash(), path);
    }
    Dot dot = records.findChangedDot(path);
    Version version = versionsByDot.get(dot);
    FileId id = idsByDot.get(dot);
    if (version == null) {
      addCollectedMove(path, snapshot);
    }
    // The file may have been edited since its move.
    if (version == null
        || id == null
        || snapshot.stat().type() != Snapshot.getType(version.item())
        || records.findDot(path, Snapshot.ofItem(version.item()), ShownVersion.Kind.MOVED)
            == null) {
      return;
    }
    FileState file = index.findFile(id);
    String source = file != null ? file.getPath() : version.lineage().getWrittenPath(id.homePath());
    LocalFile.Copy copy = LocalFile.Copy.findCopy(path, version, PathKeys.getName(source));
    String target = copy == null ? path : copy.ownerPath();
    Version published = lastOwnLocationsById.get(id);
    if ((file != null && target.equals(source))
        || (published != null
            && published.lineage().getWrittenPath(id.homePath()).equals(target))) {
      return; // The record can outlast the commit of its move.
    }
    FileMove parent = directoryMovesByTarget.get(PathKeys.getParent(target));
    int depth = 0;
    if (parent != null) {
      String childPath = PathKeys.joinPath(parent.sourcePath(), PathKeys.getName(target));
      if (childPath.equals(source) || (file != null && hasUnseenMove(file, childPath))) {
        source = childPath;
        depth = parent.depth() + 1;
      }
    }
    FileMove sibling = movesById.get(id);
    DotSet dots =
        DotSet.of(version.dot()).computeUnion(sibling == null ? DotSet.EMPTY : sibling.shownDots());
    FileMove move = new FileMove(source, target, depth, dots);
    movesById.put(id, move);
    if (snapshot.isDirectory()) {
      directoryMovesByTarget.put(target, move);
      directoryTargetsBySource.put(source, target);
    }
  }

  /**
   * Recovers the move of an unchanged file whose version a colleague has replaced, and the grid has
   * collected. The file is the one that this version created, or else the one that has its name in
   * the source of its directory's move.
   */
  private void addCollectedMove(String path, Snapshot snapshot) {
    Dot dot = records.findDot(path, snapshot, ShownVersion.Kind.MOVED);
    String name = PathKeys.getName(path);
    if (dot == null
        || snapshot.isDirectory()
        || CopyNames.hasMarker(name)
        || !index.getKnowledge().containsDot(dot)) {
      return;
    }
    FileMove parent = directoryMovesByTarget.get(PathKeys.getParent(path));
    String childPath = parent == null ? null : PathKeys.joinPath(parent.sourcePath(), name);
    FileId id = idsByCreationDot.get(dot);
    FileState file = id != null ? index.findFile(id) : findUnchangedFile(childPath);
    if (file != null
        && !file.isOrphan()
        && !file.getDots().containsDot(dot)
        && !file.getPath().equals(path)) {
      int depth = parent != null && file.getPath().equals(childPath) ? parent.depth() + 1 : 0;
      movesById.putIfAbsent(file.id(), new FileMove(file.getPath(), path, depth, DotSet.of(dot)));
    }
  }

  /** Returns the only file at {@code path}, unless a record of a change identifies it. */
  private @Nullable FileState findUnchangedFile(@Nullable String path) {
    List<FileState> files = path == null ? List.of() : index.listFiles(path);
    FileState file = files.size() == 1 ? files.getFirst() : null;
    return file == null
            || file.isDirectory()
            || changedIds.contains(file.id())
            || idsByCreationDot.containsKey(file.id().creationDot())
        ? null
        : file;
  }

  /**
   * Returns whether {@code file} has moved from {@code formerPath} to a path at which the working
   * copy never showed it. Otherwise its user may have renamed it back.
   */
  private boolean hasUnseenMove(FileState file, String formerPath) {
    return !records.containsPath(file.getPath())
        && streamFormerPaths(file).anyMatch(formerPath::equals);
  }

  private Stream<String> streamFormerPaths(FileState file) {
    return Stream.concat(
        formerPathsById.getOrDefault(file.id(), Set.of()).stream(),
        file.listLocations().stream().map(location -> FileState.getMove(location).sourcePath()));
  }

  /**
   * Returns, after the second pass, the rows of the removed files whose paths are the targets of
   * moves. The record of such a move has replaced that of the delete.
   */
  public Map<String, LocalFile> findOverwrittenRemovals() {
    Set<String> targetPaths =
        movesById.values().stream().map(FileMove::targetPath).collect(Collectors.toSet());
    Map<String, LocalFile> rowsByPath = new LinkedHashMap<>();
    idsByDot.forEach((dot, id) -> {
      Version version = Objects.requireNonNull(versionsByDot.get(dot));
      Snapshot snapshot = Snapshot.ofItem(version.item());
      FileState file = movesById.containsKey(id) ? null : index.findFile(id);
      if (file != null
          && file.getDots().containsDot(dot)
          && isChangedContent(snapshot)
          && !newPathsByHash.containsKey(snapshot.hash())
          && !lastOwnLocationsById.containsKey(id)) {
        Stream.concat(Stream.of(file.getPath()), streamFormerPaths(file))
            .filter(targetPaths::contains)
            .findFirst()
            .ifPresent(path ->
                rowsByPath.put(
                    path,
                    new LocalFile(
                            null,
                            DotSet.of(dot),
                            version.changePath(id.homePath(), path),
                            snapshot,
                            null,
                            false)
                        .markRemoved(records.getModifiedMillis())));
      }
    });
    return rowsByPath;
  }

  /**
   * Returns, after the first pass, whether the user has deleted a conflict copy at {@code path}.
   */
  public boolean isRemovedCopy(String path) {
    Version version = versionsByDot.get(records.findChangedDot(path));
    return version != null
        && CopyNames.hasMarker(PathKeys.getName(path))
        && isRemoved(path, version);
  }

  /**
   * Reports the moves after the second pass.
   *
   * @param onVersion receives the moved versions with their new path, after their move
   */
  public void visitMoves(
      BiConsumer<FileId, FileMove> onMove, BiConsumer<String, Version> onVersion) {
    idsByDot.forEach(this::moveRemovedFile);
    movesById.forEach(onMove);
    idsByDot.forEach((dot, id) -> {
      FileMove move = movesById.get(id);
      if (move != null) {
        onVersion.accept(
            move.targetPath(),
            Objects.requireNonNull(versionsByDot.get(dot))
                .changePath(id.homePath(), move.targetPath()));
      }
    });
  }

  /** A file that was removed from a renamed directory is deleted at its new path. */
  private void moveRemovedFile(Dot dot, FileId id) {
    FileState file = movesById.containsKey(id) ? null : index.findFile(id);
    String directory =
        file == null
            ? null
            : PathKeys.findAncestor(
                PathKeys.getParent(file.getPath()), directoryTargetsBySource::containsKey);
    if (file != null
        && directory != null
        && isRemoved(file.getPath(), Objects.requireNonNull(versionsByDot.get(dot)))) {
      String source = file.getPath();
      int depth =
          Objects.requireNonNull(directoryMovesByTarget.get(mapPath(directory))).depth()
              + PathKeys.countLevels(source)
              - PathKeys.countLevels(directory);
      movesById.put(id, new FileMove(source, mapPath(source), depth, DotSet.of(dot)));
      recordedPathsByTarget.put(mapPath(source), source);
    }
  }

  /** Returns whether a recovered move leads to {@code path}. A concurrent one may have won. */
  public boolean isMovedTo(FileId id, String path) {
    FileMove move = movesById.get(id);
    return move != null && move.targetPath().equals(path);
  }

  public boolean hasDirectoryMoves() {
    return !directoryTargetsBySource.isEmpty();
  }

  /** Returns the path that {@code path} has after the renames of its directories. */
  public String mapPath(String path) {
    String source = PathKeys.findAncestor(path, directoryTargetsBySource::containsKey);
    return source == null
        ? path
        : PathKeys.replacePrefix(
            path, source, Objects.requireNonNull(directoryTargetsBySource.get(source)));
  }

  /** The third pass, parents first: returns the row of a file that the user has removed. */
  public @Nullable LocalFile findRemovedFile(Entry entry) {
    LocalFile file = entry.local();
    boolean replacesDirectory =
        file != null && file.hasUnknownBase() && !file.isDirectory() && !entry.hasLiveFile();
    if ((file != null && !replacesDirectory)
        || !index.isLocalDirectory(PathKeys.getParent(entry.path()))) {
      return null;
    }
    for (Version main : entry.getLive()) {
      if (isRemoved(recordedPathsByTarget.getOrDefault(entry.path(), entry.path()), main)
          || isRemovedAtFormerPath(entry.path(), main)
          || (replacesDirectory && records.wasShowing(entry.path(), main.dot()))) {
        List<Dot> dots =
            entry.getLive().stream()
                .filter(version ->
                    version.equals(main)
                        || isRemoved(CopyNames.getConflictPath(entry.path(), version), version))
                .map(Version::dot)
                .toList();
        return new LocalFile(
                null, DotSet.ofDots(dots), main, Snapshot.ofItem(main.item()), null, false)
            .markRemoved(records.getModifiedMillis());
      }
    }
    return null;
  }

  /**
   * Returns whether the user removed {@code version} before a merged move to {@code path}, and the
   * delete wins.
   */
  private boolean isRemovedAtFormerPath(String path, Version version) {
    FileId id = idsByDot.get(version.dot());
    FileState file = id == null ? null : index.findFile(id);
    return file != null
        && file.findUnpublishedLocation() == null
        && streamFormerPaths(file)
            .anyMatch(formerPath ->
                !formerPath.equals(path)
                    && isRemoved(formerPath, version)
                    && !MoveRules.survivesLocalDelete(
                        file.listUnappliedLocations(formerPath),
                        formerPath,
                        DotSet.of(version.dot()),
                        root -> !records.hasShownRecord(root)));
  }

  /** Returns the unmatched file that the delete of {@code removed} must follow, if any. */
  public @Nullable String findNewPath(LocalFile removed) {
    return newPathsByHash.get(removed.snapshot().hash());
  }

  /**
   * The second pass: returns the resolution that keeps the file of {@code entry}, although its
   * version is no longer live.
   */
  public Step.@Nullable Match findResolution(Entry entry, LocalFile file) {
    if (!isChangedContent(file.snapshot()) || entry.getLive().isEmpty()) {
      return null;
    }
    List<Version> resolved =
        versionsByDot.values().stream()
            .filter(version ->
                !(version.item() instanceof Item.Directory) && isCopyRemoved(entry, version))
            .toList();
    DotSet base = DotSet.ofDots(resolved.stream().map(Version::dot).toList());
    return resolved.stream()
        .filter(version -> file.snapshot().hasContentOf(version.item()))
        .findAny()
        .map(version ->
            new Step.Match(
                new LocalFile(null, base, version, file.snapshot(), file.diskName(), true), true))
        .orElse(null);
  }

  /** The last pass: returns the versions that the user has resolved in favor of the main file. */
  public DotSet findResolvedDots(Entry entry) {
    LocalFile main = entry.getMain();
    if (main == null || !main.isPublished() || main.isRemoved() || entry.getLive().size() < 2) {
      return DotSet.EMPTY;
    }
    Version shown = main.version();
    if (shown == null
        || !(records.wasShowing(entry.path(), shown.dot())
            || records.getChangedDots().containsDot(shown.dot()))) {
      return DotSet.EMPTY; // The rebuild has installed a version that the user did not choose.
    }
    boolean isMovedCopy =
        entry.getLive().stream()
            .anyMatch(
                version -> main.base().containsDot(version.dot()) && isCopyRemoved(entry, version));
    return DotSet.ofDots(
        entry.getLive().stream()
            .filter(version ->
                !main.base().containsDot(version.dot())
                    && (isCopyRemoved(entry, version)
                        || isCopyEdited(entry, version)
                        || (isMovedCopy && records.wasShowing(entry.path(), version.dot()))))
            .map(Version::dot)
            .toList());
  }

  /** The last pass: returns the live versions that the main file of {@code entry} replaces. */
  public DotSet findRejectedDots(Entry entry) {
    return DotSet.ofDots(
        entry.getLive().stream()
            .filter(version -> isRejected(entry, version))
            .map(Version::dot)
            .toList());
  }

  private boolean isRejected(Entry owner, Version version) {
    return !(version.item() instanceof Item.Directory)
        && (isCopyRemoved(owner, version) || isCopyEdited(owner, version));
  }

  /** A file that is older than its version may come from a backup. */
  private boolean isCopyEdited(Entry owner, Version version) {
    String copyPath = CopyNames.getConflictPath(owner.path(), version);
    LocalFile file = index.getEntry(copyPath).local();
    return file != null
        && file.hasUnknownBase()
        && file.snapshot().isFile()
        && !file.snapshot().hasContentOf(version.item())
        && TimeUnit.NANOSECONDS.toMillis(file.snapshot().stat().modifiedNanos())
            > version.timeMillis()
        && records.hasRecord(copyPath, ShownVersion.Kind.SHOWN, version);
  }

  private boolean isCopyRemoved(Entry owner, Version version) {
    String copyPath = CopyNames.getConflictPath(owner.path(), version);
    return index.getEntry(copyPath).local() == null && isRemoved(copyPath, version);
  }

  private boolean isRemoved(String path, Version version) {
    return removedHashes.contains(Snapshot.getHash(version.item()))
        && records.hasRecord(path, ShownVersion.Kind.REMOVED, version);
  }
}
