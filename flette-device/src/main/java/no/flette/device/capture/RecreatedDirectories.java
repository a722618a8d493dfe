package no.flette.device.capture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import no.flette.core.FileId;
import no.flette.core.Hash;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import no.flette.device.index.local.DirectoryInodes;
import no.flette.device.index.local.FormerFiles;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.reconcile.DeleteRules;
import no.flette.device.reconcile.DiskState;
import no.flette.device.task.LocalChange;
import no.flette.device.task.PathTable;
import no.flette.device.task.PathTask;
import no.flette.device.task.RenameSource;
import no.flette.device.work.FolderContext;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a directory that was deleted and created again before its delete settled: it has
 * another inode or birth time, or a removal event. None of its former files has survived, and one
 * of their names is unused or has other bytes. An exact copy replaces no version, unless it is
 * another indexed directory.
 */
public record RecreatedDirectories(FolderContext context, PathTable table) {
  private static final int MAX_LISTED_ENTRY_COUNT = 256;
  private static final int MAX_SAMPLED_FILE_COUNT = 32;

  /** Exceeds the heuristic delays of a delete. */
  private static final Duration SAMPLE_RETENTION = Duration.ofMinutes(15);

  /** Call before {@code stat} is recorded for {@code path}, and before its entries are scanned. */
  void observeDirectory(String path, FileStat stat) {
    DirectoryInodes inodes = getInodes();
    if (!inodes.isReplaced(path, stat)) {
      return;
    }
    inodes.recordIfReplaced(path, stat);
    LocalFile row = context.index().getEntry(path).local();
    if (row != null
        && row.snapshot().stat().permissions().isOwnerOnly()
        && !stat.permissions().isOwnerOnly()) {
      inodes.addWidenedPath(path);
    }
    inodes.setOrigins(path, listOrigins(path, stat));
    sampleFiles(path);
  }

  /** Returns the nodes of the directory that was renamed to {@code path}, unless that is a save. */
  private List<FileId> listOrigins(String path, FileStat stat) {
    DirectoryInodes.Directory origin = getInodes().findDirectory(stat.inode());
    if (origin == null || origin.generation() != stat.generation()) {
      return List.of();
    }
    LocalFile row = context.index().getEntry(origin.path()).getMain();
    return row == null
            || (RenameCandidates.mayBeSave(origin.path(), row, path, context.deviceName())
                && !mayBeRestrictedElsewhere(row))
        ? List.of()
        : row.listNodes();
  }

  /** Returns whether other devices may have had the time to give {@code directory} local rights. */
  private boolean mayBeRestrictedElsewhere(LocalFile directory) {
    Version version = directory.version();
    return version != null
        && !version.dot().isProvisional()
        && context.environment().clock().getWallMillis() - version.timeMillis()
            > DeleteRules.SETTLE_DELAY.toMillis();
  }

  private void sampleFiles(String directory) {
    FormerFiles formerFiles = getFormerFiles();
    LocalFile row = context.index().getEntry(directory).getMain();
    if (row == null || !row.isDirectory() || formerFiles.isFull()) {
      return;
    }
    Map<String, Snapshot> snapshotsByPath = new LinkedHashMap<>();
    for (Entry entry : context.index().listDescendants(directory, "", MAX_LISTED_ENTRY_COUNT)) {
      LocalFile file = entry.getMain();
      if (file != null && isFormerFile(file) && snapshotsByPath.size() < MAX_SAMPLED_FILE_COUNT) {
        snapshotsByPath.put(entry.path(), file.snapshot());
      }
    }
    formerFiles.putSample(directory, snapshotsByPath);
    scheduleExpiry(directory);
  }

  /**
   * Call when the watcher reports the removal of {@code entry}. Without inodes, only that shows it.
   */
  public void observeRemoval(Entry entry) {
    if (entry.isLocalDirectory()
        && !context.index().getMoves().inodes().containsPath(entry.path())) {
      sampleFiles(entry.path());
    }
  }

  /** Call at the start, because the deletes of the previous run may not have settled. */
  void loadSamples() {
    getFormerFiles().loadSamples().forEach(this::scheduleExpiry);
  }

  private void scheduleExpiry(String directory) {
    Map<String, Snapshot> sample = getFormerFiles().getSample(directory);
    context
        .getScheduler()
        .scheduleTask(SAMPLE_RETENTION, () -> getFormerFiles().removeSample(directory, sample));
  }

  /**
   * Returns and forgets the outermost such directory above {@code path} and those in it, children
   * first.
   */
  List<String> takeAncestors(String path) {
    String root = findAncestor(path);
    if (root == null) {
      return List.of();
    }
    FormerFiles formerFiles = getFormerFiles();
    List<String> directories =
        Stream.concat(formerFiles.listSubdirectories(root).stream(), Stream.of(root))
            .filter(this::isPresent)
            .toList();
    directories.forEach(this::removeSample);
    directories.forEach(this::addDeletedNodes);
    for (PathTask task : table.listTreeTasks(root)) {
      if (task.change != null && !hasRemainingConflictCopy(task.path)) {
        task.change.hasRecreatedAncestor = true;
      }
    }
    return directories;
  }

  /** Such a file stays a save, because its delete would be a choice of the copy's version. */
  private boolean hasRemainingConflictCopy(String path) {
    return context.index().getEntry(path).copyPaths().stream()
        .anyMatch(copyPath -> {
          LocalFile copy = Objects.requireNonNull(context.index().getEntry(copyPath).local());
          return copy.isConflictCopy() && !isAbsent(copyPath, copy);
        });
  }

  /** Call once the ancestors of {@code path} are known to be no such directories. */
  void forgetAncestors(String path) {
    listSampledAncestors(path).forEach(this::removeSample);
  }

  /** Call before the delete of {@code directory} is captured, if it has a successor. */
  void addDeletedNodes(String directory) {
    List<FileId> nodes =
        Objects.requireNonNull(context.index().getEntry(directory).local()).listNodes();
    Set<FileId> deletedNodes = getFormerFiles().getDeletedDirectories();
    deletedNodes.addAll(nodes);
    context
        .getScheduler()
        .scheduleTask(SAMPLE_RETENTION, () -> nodes.forEach(deletedNodes::remove));
  }

  void removeSample(String directory) {
    getFormerFiles().removeSample(directory, getFormerFiles().getSample(directory));
  }

  /** Returns whether {@code stat} is another file than the indexed one, in a replaced directory. */
  boolean isReplacedFile(Entry entry, FileStat stat) {
    LocalFile row = entry.getMain();
    return row != null
        && isFormerFile(row)
        && !isSurvivor(row, stat)
        && !listSampledAncestors(entry.path()).isEmpty();
  }

  /** Returns whether the next second may show that {@code path} is below such a directory. */
  boolean mayHaveAncestor(String path) {
    return listSampledAncestors(path).stream()
        .anyMatch(directory ->
            hasOrigin(directory) || hasLostSampledFile(directory) || isInconclusive(directory));
  }

  /** Returns the outermost such directory above {@code path}. */
  @Nullable String findAncestor(String path) {
    return listSampledAncestors(path).reversed().stream()
        .filter(directory ->
            isPresent(directory)
                && (hasOrigin(directory) || (hasNoSurvivor(directory) && hasLostFile(directory))))
        .findFirst()
        .orElse(null);
  }

  private boolean hasLostFile(String directory) {
    return hasLostSampledFile(directory)
        || (isInconclusive(directory)
            && table.listTreeTasks(directory).stream()
                .map(task -> task.path)
                .anyMatch(this::isLostVersion));
  }

  /** Returns the replaced directories above {@code path}, innermost first. */
  private List<String> listSampledAncestors(String path) {
    List<String> ancestors = new ArrayList<>(0);
    for (String ancestor = PathKeys.getParent(path);
        !ancestor.isEmpty();
        ancestor = PathKeys.getParent(ancestor)) {
      if (getFormerFiles().hasSample(ancestor)) {
        ancestors.add(ancestor);
      }
    }
    return ancestors;
  }

  private boolean isPresent(String directory) {
    LocalFile row = context.index().getEntry(directory).getMain();
    return row != null && row.isDirectory() && !row.isRemoved();
  }

  private FormerFiles getFormerFiles() {
    return getInodes().getFormerFiles();
  }

  private DirectoryInodes getInodes() {
    return context.index().getMoves().inodes();
  }

  private boolean hasOrigin(String directory) {
    return !getInodes().listOrigins(directory).isEmpty();
  }

  /** Returns whether a file that the sample omits may decide. */
  private boolean isInconclusive(String directory) {
    return getFormerFiles().getSample(directory).size() == MAX_SAMPLED_FILE_COUNT
        && hasNoSurvivor(directory);
  }

  /** A file without a row is no evidence, because it may have moved with the former directory. */
  private boolean hasNoSurvivor(String directory) {
    boolean hasRow = false;
    for (Map.Entry<String, Snapshot> sampled : getFormerFiles().getSample(directory).entrySet()) {
      LocalFile row = context.index().getEntry(sampled.getKey()).getMain();
      FileStat stat = findScannedStat(sampled.getKey());
      if (row != null
          && (!row.snapshot().stat().equals(sampled.getValue().stat())
              || (stat == null ? !isLostFile(sampled.getKey()) : isSurvivor(row, stat)))) {
        return false;
      }
      hasRow |= row != null;
    }
    return hasRow;
  }

  private boolean hasLostSampledFile(String directory) {
    return getFormerFiles().getSample(directory).keySet().stream().anyMatch(this::isLostVersion);
  }

  /** Returns whether the former file at {@code path} is absent, or differs from the scanned one. */
  private boolean isLostVersion(String path) {
    LocalFile row = context.index().getEntry(path).getMain();
    FileStat stat = findScannedStat(path);
    if (stat == null) {
      return isLostFile(path);
    }
    LocalChange change = Objects.requireNonNull(table.findTask(path)).getChange();
    Hash hash =
        change.getState() instanceof DiskState.Present present
            ? present.hash()
            : change.modifiedHash;
    return row != null
        && isFormerFile(row)
        && !row.snapshot().hasSizeAndTimeOf(stat)
        && !row.snapshot().hash().equals(hash);
  }

  private boolean isLostFile(String path) {
    LocalFile row = context.index().getEntry(path).getMain();
    return row != null && isFormerFile(row) && isAbsent(path, row);
  }

  private boolean isAbsent(String path, LocalFile row) {
    PathTask task = table.findTask(path);
    return findScannedStat(path) == null
        && (row.isRemoved() || (task != null && task.change != null && task.vanishedStat != null));
  }

  /** A scan can be stale, so it does not count if a later read has found {@code path} absent. */
  private @Nullable FileStat findScannedStat(String path) {
    PathTask task = table.findTask(path);
    return task == null || task.change == null || task.change.getState() instanceof DiskState.Absent
        ? null
        : task.change.scannedStat;
  }

  private static boolean isFormerFile(LocalFile row) {
    return !row.isDirectory() && !row.base().isEmpty();
  }

  /** A new hard link sets the change time, and a remount can renumber the inodes. */
  private static boolean isSurvivor(LocalFile row, FileStat stat) {
    FileStat former = row.snapshot().stat();
    return row.snapshot().hasSizeAndTimeOf(stat)
        && !RenameSource.isReusedInode(former, stat)
        && (stat.inode() == former.inode() || stat.changeNanos() == former.changeNanos());
  }
}
