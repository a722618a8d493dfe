package no.flette.device.capture;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import no.flette.core.DotSet;
import no.flette.core.Item;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import no.flette.device.documents.LoadedDocuments;
import no.flette.device.documents.OpenDocuments;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.local.DirectoryInodes;
import no.flette.device.index.local.MoveJournal;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.rebuild.Rebuild;
import no.flette.device.reconcile.DeleteRules;
import no.flette.device.reconcile.DiskState;
import no.flette.device.reconcile.HeuristicDelay;
import no.flette.device.reconcile.RebuildPhase;
import no.flette.device.reconcile.Step;
import no.flette.device.reconcile.WaitCondition;
import no.flette.device.task.LocalChange;
import no.flette.device.task.PathTable;
import no.flette.device.task.PathTask;
import no.flette.device.task.Suspensions;
import no.flette.device.work.Backoff;
import no.flette.device.work.BatchQueue;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.device.work.SaveTrace;
import no.flette.device.work.ScanQueue;
import no.flette.platform.Errors;
import no.flette.platform.Lane;
import no.flette.platform.Permits;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.Watcher;
import org.jspecify.annotations.Nullable;

/**
 * Turns a user's rename into a move of the index rows, after which the new paths have no change or
 * an ordinary edit. Until that is decided, both paths and their descendants are suspended.
 */
public final class RenameDetector {
  private static final int MAX_BATCH_SIZE = 256;

  /**
   * After this many failed probes the error is reported. If a path is unreadable, its own task does
   * that, and a delete waits for it. After any other error both paths stay suspended.
   */
  private static final int MAX_FAILURE_COUNT = 8;

  /** A save is found sooner than this after its last write. */
  private static final Duration MIN_RENAMED_FILE_AGE = Duration.ofMillis(250);

  /** From the creation of a directory until its predecessor is moved into it. */
  private static final Duration MAX_NESTING_GAP = Duration.ofSeconds(1);

  private static final Duration BUSY_POLL_INTERVAL = Duration.ofMillis(100);

  /** A suspended save is not spooled, so a rename waits only this many polls for the servers. */
  private static final int MAX_TRANSFER_POLL_COUNT = 3;

  /** One possible rename. It has a single source once the first probe has identified it. */
  private final class Rename {
    final String targetPath;
    final @Nullable String diskName;

    /** Where the entry is on disk. It differs from {@code targetPath} only in a detour. */
    final String foundPath;

    final boolean isDirectory;
    final Suspensions.Suspension suspension;
    final DotSet knowledge = index.getKnowledge();
    List<RenameProbe.Source> sources;

    boolean hasSettled;

    /** Set for an unread version, which a stale save may replace while the rename settles. */
    boolean survivesSave;

    /** Cleared once the directory at the old name is known to be another indexed one. */
    boolean mayBeBundle;

    /** What the last probe has found at the old and at the new name. */
    @Nullable FileStat sourceStat;

    @Nullable FileStat targetStat;
    int failureCount;
    int diskFailureCount;
    int busyPollCount;
    RenameProbe.@Nullable Successor successor;

    Rename(
        String targetPath,
        String foundPath,
        @Nullable String diskName,
        List<RenameProbe.Source> sources,
        long generation) {
      this.targetPath = targetPath;
      this.foundPath = foundPath;
      this.mayBeBundle = !isDetour();
      this.diskName = diskName;
      this.isDirectory = sources.getFirst().stat().type() == FileStat.Type.DIRECTORY;
      this.sources = sources;
      List<String> roots =
          Stream.concat(
                  sources.stream().map(RenameProbe.Source::path), Stream.of(targetPath, foundPath))
              .distinct()
              .toList();
      this.suspension = suspensions.suspendRoots(roots, isDirectory, generation);
    }

    boolean isDetour() {
      return !foundPath.equals(targetPath);
    }

    String getFoundDiskPath() {
      return index.getDiskPath(foundPath, diskName);
    }
  }

  private final ScanQueue scans;
  private final RenameCandidates renameCandidates;
  private final RenamePairs renamePairs;
  private final Suspensions suspensions;
  private final Rebuild rebuild;
  private final FolderContext context;
  private final FolderIndex index;
  private final PathTable table;
  private final RowMover rowMover;
  private final Consumer<List<PathTask>> interruptTransfers;
  private final RecentInodes recentInodes;
  private final PreexistingFiles preexistingFiles;
  private final BatchQueue<Rename> probes;

  /**
   * The indexed directories that had no recorded inode at the start, as after a crash just after
   * their install. The first scan may have recorded that of a successor.
   */
  private final Set<String> unidentifiedDirectories = new HashSet<>();

  /** New directories that are no rename, until their next scan. */
  private final Set<String> rejectedDirectories = new HashSet<>();

  /** Where the directories were that have recently been found at the path of an indexed one. */
  private final SequencedMap<Long, DirectoryInodes.Directory> formerDirectoriesByInode =
      new LinkedHashMap<>();

  public RenameDetector(
      FolderContext context,
      PathTable table,
      ScanQueue scans,
      RenameCandidates renameCandidates,
      RenamePairs renamePairs,
      Suspensions suspensions,
      Rebuild rebuild,
      RowMover rowMover,
      Consumer<List<PathTask>> interruptTransfers) {
    this.interruptTransfers = interruptTransfers;
    this.scans = scans;
    this.renameCandidates = renameCandidates;
    this.renamePairs = renamePairs;
    this.suspensions = suspensions;
    this.rebuild = rebuild;
    this.context = context;
    this.index = context.index();
    this.table = table;
    this.rowMover = rowMover;
    this.recentInodes = new RecentInodes(index);
    this.preexistingFiles = new PreexistingFiles(context);

    Scheduler scheduler = context.getScheduler();
    this.probes =
        new BatchQueue<>(scheduler, new Permits(scheduler, 2), MAX_BATCH_SIZE, this::probeBatch);
  }

  public PreexistingFiles getPreexistingFiles() {
    return preexistingFiles;
  }

  /** Finishes the row moves and the replacements of directories of the previous run. */
  public void resumeMoves() {
    new RecreatedDirectories(context, table).loadSamples();
    for (MoveJournal.Move move : index.getMoves().rowMoves().listMoves()) {
      FileStat stat = Snapshot.ofDirectory(Permissions.DEFAULT).stat();
      RenameProbe.Source source =
          new RenameProbe.Source(
              move.sourcePath(), move.sourcePath(), stat, Snapshot.DIRECTORY_HASH, Map.of(), false);
      Rename rename =
          new Rename(
              move.targetPath(), move.targetPath(), null, List.of(source), Generations.OLDEST);

      awaitIdlePaths(rename, () -> moveRows(rename));
    }
  }

  /** Reports a directory above a scanned path, before its own scan. */
  public void observeAncestor(String path, FileStat stat) {
    DirectoryInodes inodes = index.getMoves().inodes();
    inodes.recordIfReplaced(path, stat);
    if (inodes.isReplaced(path, stat)
        && inodes.findDirectory(stat.inode()) != null
        && !suspensions.containsPath(path)
        && !table.isSwapping(path)
        && !tryStartDetour(path, stat, null, context.getGeneration())) {
      observeDirectory(path, stat);
    }
  }

  /** Records the inode of an indexed directory. */
  public void observeDirectory(String path, FileStat stat) {
    if (context.filter().getProblem().isPresent() && isPostponedTarget(path, stat)) {
      return;
    }
    rejectedDirectories.remove(path);
    DirectoryInodes inodes = index.getMoves().inodes();
    DirectoryInodes.Directory known = inodes.findDirectory(stat.inode());
    if (known == null
        && stat.inode() != 0
        && preexistingFiles.isFirstScanRunning()
        && !inodes.hasRecordedInode(path)
        && index.getDirectoryDigest(path) != 0) {
      unidentifiedDirectories.add(path);
    }
    if (known != null && !known.path().equals(path)) {
      formerDirectoriesByInode.putLast(stat.inode(), known);
      if (formerDirectoriesByInode.size() > MAX_BATCH_SIZE) {
        formerDirectoriesByInode.pollFirstEntry();
      }
    }
    if (known == null || !known.isAt(path, stat)) {
      new RecreatedDirectories(context, table).observeDirectory(path, stat);
    }
    if (stat.inode() == 0) {
      inodes.putGeneration(path, stat.generation());
    }
    if (stat.inode() != 0
        && (known == null || !known.isAt(path, stat) || known.changeNanos() < stat.changeNanos())
        && inodes.putDirectory(
            stat.inode(),
            new DirectoryInodes.Directory(path, stat.changeNanos(), stat.generation()))) {
      scans.startRenameSearch();
      suspendReplacedDirectory(path);
    }
  }

  /**
   * The first scan can reach the old name of a renamed directory long before its new one. The
   * entries of another directory at the old name must not be compared with the rows until then.
   */
  private void suspendReplacedDirectory(String path) {
    if (preexistingFiles.isFirstScanRunning()
        && index.getMoves().inodes().getReplacementNanos(PathKeys.getParent(path)) == 0) {
      resumeAfterRenameSearch(
          suspensions.suspendRoots(List.of(path), false, Generations.OLDEST),
          context.getMonotonicNanos());
    }
  }

  private void resumeAfterRenameSearch(Suspensions.Suspension suspension, long startNanos) {
    if ((scans.isSearchingRenames() || suspensions.hasDirectories())
        && !context.hasElapsed(startNanos, HeuristicDelay.MAX_DELAY)) {
      context
          .getScheduler()
          .scheduleTask(BUSY_POLL_INTERVAL, () -> resumeAfterRenameSearch(suspension, startNanos));
    } else {
      resumeSuspension(suspension);
    }
  }

  /** Reports that a scan found {@code stat}, or nothing, where that differs from the index. */
  public void observeChange(PathTask task, Entry entry, @Nullable FileStat stat) {
    task.getChange().isMovedIn |=
        stat != null && task.getChange().scannedStat == null && preexistingFiles.containsFile(stat);
    task.getChange().mayBeRenamed =
        stat != null
            && (!context.workingCopy().isRecent(stat.modifiedNanos(), MIN_RENAMED_FILE_AGE)
                || task.getChange().isMovedIn);
    String formerPath = stat != null && entry.local() == null ? recentInodes.takePath(stat) : null;
    if (formerPath != null && !isKnownAbsent(formerPath)) {
      task.getChange().mayBeRenamed = true;
      scans.startRenameSearch();
      scans.scanPath(formerPath, task.lane, task.getChange().generation);
    }
    renameCandidates.addChange(task, entry, stat, context.getMonotonicNanos());
    renamePairs.observeScan(task, entry, stat);
    proposeFileRenames(task, entry, task.getChange().generation);
  }

  /** The same while the task reads or stores an earlier state, whose pairing must stay. */
  public void observeChangeDuringStep(PathTask task, Entry entry, FileStat stat) {
    renameCandidates.addChange(task, entry, stat, context.getMonotonicNanos());
    if (entry.local() != null) {
      proposeFileRenames(task, entry, task.getChange().generation);
    }
  }

  /** Examines the renames of unread versions among {@code events}. */
  public void observeEvents(List<Watcher.Event> events) {
    LoadedDocuments documents = rowMover.getLoadedDocuments();
    new UnreadRenames(index, documents)
        .findTargets(events)
        .forEach((sourcePath, diskPath) -> {
          String path = PathKeys.normalizePath(diskPath);
          String diskName = PathKeys.getName(diskPath);
          if (!table.isSwapping(sourcePath)
              && !table.isSwapping(path)
              && !suspensions.containsPath(sourcePath)) {
            Rename rename =
                createRename(
                    path,
                    path,
                    diskName.equals(PathKeys.getName(path)) ? null : diskName,
                    renameCandidates.describeSources(List.of(sourcePath)),
                    context.getGeneration());
            if (rename != null) {
              rename.survivesSave = true;
              probes.addValue(rename);
            }
          }
        });
  }

  /** Reports that {@code entry} is probably absent, without starting a change. */
  public void observeAbsence(Entry entry, long generation) {
    PathTask task = table.findTask(entry.path());
    if (task == null) {
      task = table.requireTask(entry.path(), Lane.BULK);
      table.startWait(task, new Step.Wait(WaitCondition.OTHER_PATH, DeleteRules.SETTLE_DELAY));
    }
    renameCandidates.addChange(task, entry, null, context.getMonotonicNanos());
    proposeFileRenames(task, entry, generation);
  }

  /**
   * Examines the rename to {@code target} that invalid ignore rules have postponed, if any. It
   * stays postponed while another rename suspends the path.
   */
  public void repeatProposal(PathTask target) {
    PathTask parent = table.findTask(PathKeys.getParent(target.path));
    LocalChange change = target.change;
    if (change == null || !change.hasPostponedProposal) {
      return;
    }
    if (parent != null) {
      repeatProposal(parent); // The rename of an ancestor includes this one.
    }
    if (suspensions.containsPath(target.path)) {
      return;
    }
    change.hasPostponedProposal = false;
    if (change.directoryStat == null) {
      proposeFileRenames(target, index.getEntry(target.path), change.generation);
    } else if (isNewDirectory(index.getEntry(target.path))) {
      startRename(
          target.path,
          change.directoryStat,
          change.diskName,
          renameCandidates.listDirectorySources(
              target.path, change.directoryStat, change.startNanos),
          change.generation);
    }
  }

  /**
   * Returns whether the directory with {@code stat} is unpublished at {@code path}, and still
   * indexed at another path. Under invalid ignore rules it has both rows, so that its saves are
   * spooled.
   */
  private boolean isPostponedTarget(String path, FileStat stat) {
    Entry entry = index.getEntry(path);
    DirectoryInodes.Directory known =
        entry.local() == null || isNewDirectory(entry)
            ? index.getMoves().inodes().findDirectory(stat.inode())
            : null;
    return known != null && !known.path().equals(path) && index.isLocalDirectory(known.path());
  }

  static boolean isNewDirectory(Entry entry) {
    return entry.local() != null && entry.local().isDirectory() && entry.local().hasUnknownBase();
  }

  private boolean isKnownAbsent(String path) {
    PathTask task = table.findTask(path);
    return task != null && task.vanishedStat != null;
  }

  /** Returns the new names that the scan of {@code task} may have completed a rename for. */
  private List<PathTask> listPossibleTargets(PathTask task, Entry entry) {
    boolean hasLostFile =
        task.vanishedStat != null
            || (entry.local() != null && task.getChange().newFileStat != null);
    return hasLostFile ? renameCandidates.listTargets(entry) : List.of(task);
  }

  private void proposeFileRenames(PathTask task, Entry entry, long generation) {
    RenameCandidates candidates = renameCandidates;
    for (PathTask target : listPossibleTargets(task, entry)) {
      LocalChange change = target.getChange();
      List<String> sourcePaths = candidates.listMoveSources(target);
      if (sourcePaths.stream()
          .anyMatch(path -> proposeParentRename(path, target.path, generation))) {
        continue;
      }
      if (!change.probedSourcePaths.containsAll(sourcePaths)) {
        if (startRename(
            target.path,
            change.newFileStat,
            change.diskName,
            candidates.describeSources(sourcePaths),
            generation)) {
          change.probedSourcePaths = sourcePaths;
        }
      }
    }
  }

  /**
   * Without a recorded inode and events, only its moved entries reveal the rename of a directory
   * whose name is used again. Returns whether one is now examined, the outermost first.
   */
  private boolean proposeParentRename(String sourcePath, String targetPath, long generation) {
    String sourceParent = PathKeys.getParent(sourcePath);
    PathTask parent = table.findTask(PathKeys.getParent(targetPath));
    if (sourceParent.isEmpty()
        || !PathKeys.getName(sourcePath).equals(PathKeys.getName(targetPath))
        || parent == null
        || parent.change == null
        || !isNewDirectory(index.getEntry(parent.path))
        || (index.getMoves().inodes().hasRecordedInode(sourceParent)
            && !unidentifiedDirectories.contains(sourceParent))) {
      return false;
    }
    LocalChange change = parent.change;
    if (proposeParentRename(sourceParent, parent.path, generation)) {
      return true;
    } else if (change.probedSourcePaths.contains(sourceParent)
        || !startRename(
            parent.path,
            change.directoryStat,
            change.diskName,
            renameCandidates.describeSources(List.of(sourceParent)),
            Math.min(generation, change.generation))) {
      return false;
    }
    change.probedSourcePaths =
        Stream.concat(change.probedSourcePaths.stream(), Stream.of(sourceParent)).toList();
    return true;
  }

  /** Returns true, and scans {@code path} again later, if the directory may be a renamed one. */
  public boolean claimDirectory(
      String path, FileStat stat, @Nullable String diskName, long generation) {
    if (tryStartDetour(path, stat, diskName, generation)) {
      return true;
    }
    LocalFile row = index.getEntry(path).local();
    if (!(row == null
            || (row.isDirectory() && row.isRemoved() && row.view().isEmpty())
            || isPostponedTarget(path, stat))
        || rejectedDirectories.remove(path)) {
      return false;
    }
    DirectoryInodes.Directory known = index.getMoves().inodes().findDirectory(stat.inode());
    if (known != null
        && table.isSwapping(known.path())
        && !index.isLocalDirectory(known.path())
        && !suspensions.containsPath(path)) {
      // The source gets its row when its install has been recorded.
      Suspensions.Suspension suspension = suspensions.suspendRoots(List.of(path), true, generation);
      context.getScheduler().scheduleTask(BUSY_POLL_INTERVAL, () -> resumeSuspension(suspension));
      return true;
    }
    List<RenameProbe.Source> sources =
        renameCandidates.listDirectorySources(path, stat, context.getMonotonicNanos());
    return sources.stream().anyMatch(source -> proposeParentRename(source.path(), path, generation))
        || startRename(path, stat, diskName, sources, generation);
  }

  /**
   * No single rename moves a directory below its own name, or exchanges it with another. Its user
   * has used a third name, and so does the capture. The scans then find the remaining renames.
   */
  private boolean tryStartDetour(
      String path, FileStat stat, @Nullable String diskName, long generation) {
    DirectoryInodes.Directory origin = index.getMoves().inodes().findDirectory(stat.inode());
    if (origin == null
        || origin.path().equals(path)
        || findOrigin(stat, path) == null
        || rejectedDirectories.contains(path)
        || suspensions.containsPath(path)
        || context.filter().classifyPath(path, true) == PathFilter.Verdict.IGNORED
        || !(PathKeys.isWithin(path, origin.path()) || isExchanged(origin.path(), path))
        || !haveRowsMoved(origin.path(), path, stat)) {
      return false;
    }
    String name =
        "flette-rename-" + HexFormat.of().toHexDigits(context.environment().random().nextInt());
    String detourPath = PathKeys.joinPath(PathKeys.getParent(origin.path()), name);
    Rename rename =
        PathKeys.findProblem(detourPath).isPresent()
            ? null
            : createRename(
                detourPath,
                path,
                diskName,
                renameCandidates.describeDirectory(origin, stat),
                generation);
    if (rename != null) {
      probes.addValue(rename);
    }
    return rename != null;
  }

  /**
   * Blocking. A path also keeps a former inode, so only its files show which directory its rows
   * describe. None may be in place, and a nested directory must have one of them. If there is none,
   * it must have left its path only just now.
   */
  private boolean haveRowsMoved(String sourcePath, String foundPath, FileStat found) {
    boolean hasFile = false;
    boolean hasMovedFile = false;
    try {
      for (Entry entry : index.listDescendants(sourcePath, "", MAX_BATCH_SIZE)) {
        LocalFile row = entry.local();
        if (row != null && !row.isDirectory()) {
          if (hasInode(entry.path(), row)) {
            return false;
          }
          hasFile = true;
          hasMovedFile =
              hasMovedFile
                  || hasInode(PathKeys.replacePrefix(entry.path(), sourcePath, foundPath), row);
        }
      }
      if (!hasFile && isJustReplaced(sourcePath, found)) {
        return true;
      }
    } catch (IOException _) {
      return false; // The scan of that path reports the error.
    }
    return hasMovedFile || !PathKeys.isWithin(foundPath, sourcePath);
  }

  /** Blocking. Returns whether {@code path} was indexed with {@code found} until its last move. */
  private boolean isJustReplaced(String path, FileStat found) throws IOException {
    DirectoryInodes inodes = index.getMoves().inodes();
    FileStat current = context.getFileSystem().statPath(index.getDiskPath(path));
    return (current != null && inodes.isReplaced(path, current))
        || found.changeNanos() - inodes.getReplacementNanos(path) < MAX_NESTING_GAP.toNanos();
  }

  private boolean hasInode(String path, LocalFile row) throws IOException {
    FileStat stat = context.getFileSystem().statPath(index.getDiskPath(path));
    return stat != null && row.snapshot().hasInodeOf(stat);
  }

  /**
   * Blocking. Returns whether {@code path} has the directory that is indexed at {@code otherPath}.
   */
  private boolean isExchanged(String path, String otherPath) {
    try {
      FileStat stat =
          index.isLocalDirectory(otherPath)
              ? context.getFileSystem().statPath(index.getDiskPath(path))
              : null;
      DirectoryInodes.Directory origin = stat == null ? null : findOrigin(stat, path);
      return origin != null && origin.path().equals(otherPath);
    } catch (IOException _) {
      return false; // The scan of that path reports the error.
    }
  }

  /**
   * Suspends the paths of a rename, or returns null if none of {@code candidates} can be its
   * source.
   */
  private @Nullable Rename createRename(
      String targetPath,
      String foundPath,
      @Nullable String diskName,
      List<RenameProbe.Source> candidates,
      long generation) {
    List<RenameProbe.Source> sources =
        candidates.stream()
            .filter(source -> canMove(source.path()) && !areNested(source.path(), targetPath))
            .toList();
    if (sources.isEmpty()
        || suspensions.containsPath(targetPath)
        || context.filter().getProblem().isPresent()
        || context
                .filter()
                .classifyPath(targetPath, index.isLocalDirectory(sources.getFirst().path()))
            == PathFilter.Verdict.IGNORED
        || !context.writeAccess().allowsRename(generation)) {
      return null;
    }
    return new Rename(targetPath, foundPath, diskName, sources, generation);
  }

  private boolean startRename(
      String targetPath,
      @Nullable FileStat targetStat,
      @Nullable String diskName,
      List<RenameProbe.Source> candidates,
      long generation) {
    Rename rename = createRename(targetPath, targetPath, diskName, candidates, generation);
    if (rename == null) {
      return false;
    }
    List<RenameProbe.Source> sources = rename.sources;
    RenameProbe.Source first = sources.getFirst();
    if (rename.isDirectory
        && (first.stat().inode() == 0
            || (first.stat().generation() == 0 && first.children().isEmpty()))) {
      // Only its children identify the directory, and a step may be about to index them.
      awaitIdlePaths(
          rename,
          () -> {
            rename.sources =
                first.stat().inode() == 0
                    ? renameCandidates.describeSources(
                        sources.stream().map(RenameProbe.Source::path).toList())
                    : renameCandidates
                        .listDirectorySources(
                            targetPath,
                            Objects.requireNonNull(targetStat),
                            context.getMonotonicNanos())
                        .stream()
                        .filter(source -> source.path().equals(first.path()))
                        .toList();
            probes.addValue(rename);
          });
    } else {
      probes.addValue(rename);
    }
    return true;
  }

  /** No single rename connects such paths, and the rows of one cannot move within the other's. */
  private static boolean areNested(String firstPath, String secondPath) {
    return PathKeys.isWithin(firstPath, secondPath) || PathKeys.isWithin(secondPath, firstPath);
  }

  /** A new directory has the base of the file that it replaces, which must not move with it. */
  private boolean canMove(String path) {
    LocalFile file = index.getEntry(path).local();
    return hasKnownVersion(path)
        && (file == null
            || file.version() == null
            || file.isDirectory() == (file.version().item() instanceof Item.Directory))
        && context.filter().classifyEntry(index.getEntry(path)) == PathFilter.Verdict.SYNCED;
  }

  private boolean hasKnownVersion(String path) {
    LocalFile main = index.getEntry(path).getMain();
    return rebuild.scope().getPhase(path) == RebuildPhase.DONE
        || (main != null
            && (main.version() != null
                || (main.isDirectory()
                    && (!rebuild.replay().isHidingVersions() || isLogUnread()))));
  }

  /** Only the rows move then, and the rebuild recovers the rename from their records. */
  private boolean isLogUnread() {
    return index.getKnowledge().isEmpty() && !rebuild.replay().isRunning();
  }

  private CompletableFuture<Void> probeBatch(List<Rename> renames) {
    List<String> diskPaths = renames.stream().map(Rename::getFoundDiskPath).toList();
    RenameProbe probe =
        new RenameProbe(
            context.workingCopy(),
            new OpenDocuments(context.getFileSystem(), context.filter(), context.lockNames()));
    return FolderContext.recoverFromFailure(
        context
            .getScheduler()
            .offloadWork(Lane.INTERACTIVE, () -> findSources(probe, renames, diskPaths))
            .thenAccept(sources -> renames.forEach(rename -> recordProbe(rename, sources))),
        error -> renames.forEach(rename -> retryProbe(rename, error)));
  }

  /** A failure of the disk is no evidence against {@code rename}. */
  private void retryProbe(Rename rename, IOException error) {
    if (rename.diskFailureCount == MAX_FAILURE_COUNT) {
      rename.suspension.problem =
          "the rename to %s cannot be recorded: %s"
              .formatted(rename.foundPath, Errors.describeError(error));
      table.wakeTask(table.requireTask(rename.foundPath, Lane.BULK));
    }
    context
        .getScheduler()
        .scheduleTask(Backoff.getDelay(rename.diskFailureCount++), () -> probes.addValue(rename));
  }

  /**
   * Blocking. Omits the renames with an unreadable path. Makes the settled ones durable, so that a
   * power loss cannot undo them.
   */
  private Map<Rename, Optional<RenameProbe.Source>> findSources(
      RenameProbe probe, List<Rename> renames, List<String> diskPaths) throws IOException {
    Map<Rename, Optional<RenameProbe.Source>> found = new HashMap<>();
    Set<String> directories = new LinkedHashSet<>();
    for (int position = 0; position < renames.size(); position++) {
      Rename rename = renames.get(position);
      String diskPath = diskPaths.get(position);
      try {
        RenameProbe.Source source =
            probe.findSource(rename.sources, diskPath, rename.hasSettled, rename.mayBeBundle);
        if (source == null && rename.survivesSave && isSavedAtTarget(rename, diskPath)) {
          source = rename.sources.getFirst();
        }
        if (rename.isDirectory) {
          rename.successor = source == null ? null : probe.findSuccessor(source, diskPath);
        }
        rename.targetStat = context.getFileSystem().statPath(diskPath);
        rename.sourceStat =
            rename.sources.isEmpty()
                ? null
                : context
                    .getFileSystem()
                    .statPath(
                        Objects.requireNonNullElse(source, rename.sources.getFirst()).diskPath());
        if (source != null && rename.hasSettled) {
          directories.addAll(
              List.of(PathKeys.getParent(source.diskPath()), PathKeys.getParent(diskPath)));
        }
        found.put(rename, Optional.ofNullable(source));
      } catch (IOException _) {
        // The probe is repeated.
      }
    }
    if (!directories.isEmpty()) {
      context.workingCopy().syncChanges(directories);
    }
    context.workingCopy().verifyRoot();
    return found;
  }

  private boolean isSavedAtTarget(Rename rename, String targetDiskPath) throws IOException {
    FileStat target = context.getFileSystem().statPath(targetDiskPath);
    return target != null
        && target.type() == FileStat.Type.FILE
        && context.getFileSystem().statPath(rename.sources.getFirst().diskPath()) == null;
  }

  private void recordProbe(Rename rename, Map<Rename, Optional<RenameProbe.Source>> sources) {
    RenameProbe.Source source = sources.getOrDefault(rename, Optional.empty()).orElse(null);
    if (!sources.containsKey(rename) && rename.failureCount < MAX_FAILURE_COUNT) {
      context
          .getScheduler()
          .scheduleTask(Backoff.getDelay(rename.failureCount++), () -> probes.addValue(rename));
    } else if (source == null && rename.mayBeBundle && hasIndexedSuccessor(rename)) {
      rename.mayBeBundle = false;
      probes.addValue(rename);
    } else if (source == null && hasSuspendedSourceParent(rename)) {
      // The file at the old name may be in another directory, which the probe cannot know.
      context.getScheduler().scheduleTask(BUSY_POLL_INTERVAL, () -> probes.addValue(rename));
    } else if (source == null) {
      rejectRename(rename);
    } else if (!rename.hasSettled) {
      rename.sources = List.of(source);
      rename.hasSettled = true;
      rename.survivesSave =
          rowMover.getLoadedDocuments().beginRename(source.path(), rename.targetPath);
      context.getScheduler().scheduleTask(DeleteRules.SETTLE_DELAY, () -> probes.addValue(rename));
    } else {
      awaitIdlePaths(rename, () -> acceptRename(rename));
    }
  }

  /** Returns whether a directory that is no application's temporary one has taken the old name. */
  private boolean hasIndexedSuccessor(Rename rename) {
    if (!rename.isDirectory || rename.sourceStat == null || rename.sources.size() != 1) {
      return false;
    }
    String path = rename.sources.getFirst().path();
    DirectoryInodes.Directory origin = findOrigin(rename.sourceStat, path);
    LocalFile row = origin == null ? null : index.getEntry(origin.path()).getMain();
    return origin != null
        && row != null
        && !RenameCandidates.mayBeSave(origin.path(), row, path, context.deviceName());
  }

  private void acceptRename(Rename rename) {
    String sourcePath = rename.sources.getFirst().path();
    if (index.getEntry(sourcePath).getMain() == null
        || index.isLocalDirectory(sourcePath) != rename.isDirectory
        || !index.isLocalDirectory(PathKeys.getParent(rename.targetPath))
        || (index.getEntry(rename.targetPath).local() != null
            && !(rename.isDirectory && tryRemoveNewDirectoryRows(rename.targetPath)))) {
      rejectRename(rename);
    } else {
      moveRows(rename);
    }
  }

  /** Returns false, and changes nothing, if another kind of row is at or below {@code root}. */
  private boolean tryRemoveNewDirectoryRows(String root) {
    List<Entry> entries =
        Stream.concat(
                Stream.of(index.getEntry(root)),
                index.listDescendants(root, "", Integer.MAX_VALUE).stream())
            .filter(entry -> entry.local() != null)
            .toList();
    if (!entries.stream().allMatch(RenameDetector::isNewDirectory)) {
      return false;
    }
    entries.reversed().forEach(entry -> table.setRow(entry.path(), null));
    return true;
  }

  /**
   * The next scan must index the target as a new entry, or it would propose the rename forever. If
   * the rename of an ancestor has moved the source's rows, that scan proposes their new path.
   */
  private void rejectRename(Rename rename) {
    SaveTrace.recordStep(context, rename.targetPath, "no rename among " + rename.suspension.roots);
    LocalFile target = index.getEntry(rename.targetPath).local();
    if (rename.isDetour()) {
      rejectedDirectories.add(rename.foundPath);
    } else if (rename.isDirectory
        && rename.targetStat != null
        && rename.sources.stream()
            .allMatch(source -> index.getEntry(source.path()).getMain() != null)
        && (target == null || target.view().isEmpty())) {
      rejectedDirectories.add(rename.targetPath);
    }
    PathTask task = table.findTask(rename.targetPath);
    if (!rename.isDirectory
        && task != null
        && task.change != null
        && rename.sources.stream()
            .anyMatch(source -> index.getEntry(source.path()).local() == null)) {
      renameCandidates.removeTask(task);
      awaitScan(task.change);
    }
    resumePaths(rename);
  }

  private boolean hasSuspendedSourceParent(Rename rename) {
    return !rename.isDirectory
        && rename.sources.stream()
            .anyMatch(source ->
                index.getEntry(source.path()).local() != null
                    && suspensions.containsPath(PathKeys.getParent(source.path())));
  }

  /** A read of {@code change} must not overtake the scan that finds another rename. */
  private void awaitScan(LocalChange change) {
    change.isResumed = true;
    change.barrierRound = 0;
  }

  /** A step that began before the suspension still owns its row, and so does another row move. */
  private void awaitIdlePaths(Rename rename, Runnable action) {
    List<PathTask> busyTasks =
        streamTasks(rename)
            .filter(task ->
                task.status == PathTask.Status.RUNNING || task.status == PathTask.Status.SWAPPING)
            .toList();
    // An upload can take hours, and continues under the new path.
    busyTasks.forEach(task -> context.transfers().getUploader().interruptUpload(task.path));
    if (!busyTasks.isEmpty() && rename.busyPollCount++ >= MAX_TRANSFER_POLL_COUNT) {
      interruptTransfers.accept(busyTasks);
    }
    if (rowMover.isBusy(rename.isDirectory) || !busyTasks.isEmpty() || awaitsParentRename(rename)) {
      context.getScheduler().scheduleTask(BUSY_POLL_INTERVAL, () -> awaitIdlePaths(rename, action));
    } else {
      action.run();
    }
  }

  /** The conflict copies of a file look deleted until their directory's rename is captured. */
  private boolean awaitsParentRename(Rename rename) {
    return !rename.isDirectory
        && rename.sources.stream()
            .map(RenameProbe.Source::path)
            .anyMatch(path ->
                !index.getEntry(path).copyPaths().isEmpty()
                    && suspensions.containsPath(PathKeys.getParent(path)));
  }

  private void moveRows(Rename rename) {
    MoveJournal.Move move =
        new MoveJournal.Move(rename.sources.getFirst().path(), rename.targetPath);
    RenameProbe.Successor successor = rename.successor;
    SuccessorRows successorRows =
        successor == null
            ? null
            : new SuccessorRows(context, move.sourcePath(), rename.getFoundDiskPath(), successor);
    // A successor whose children are indexed under its new name has no rows left to bring.
    DirectoryInodes.Directory successorOrigin =
        successor == null || Objects.requireNonNull(successorRows).hasLocalRow()
            ? null
            : findOrigin(successor.stat(), move.sourcePath());
    if (successor != null) {
      formerDirectoriesByInode.remove(successor.stat().inode());
    }
    rowMover.moveRows(
        new RowMover.Request(
            move,
            rename.isDetour() ? null : rename.diskName,
            rename.isDirectory,
            successorOrigin == null ? successorRows : null,
            rename.sourceStat != null,
            new SaveTimes(context, table)
                .estimateRenameMillis(
                    rename.targetPath, rename.isDetour() ? rename.sourceStat : rename.targetStat),
            rename.knowledge,
            rename.suspension.generation),
        () -> {
          passInstallGenerations(rename, move);
          if (rename.isDirectory) {
            forgetMovedSources(move.sourcePath());
          }
          streamTasks(rename).filter(PathTask::isStalled).toList().forEach(table::wakeTask);
          for (PathTask task : streamTasks(rename).filter(task -> task.change != null).toList()) {
            renamePairs.splitPair(task);
            renameCandidates.removeTask(task);
            task.getChange().renamedFrom = null;
            if (successorOrigin != null && PathKeys.isWithin(task.path, move.sourcePath())) {
              awaitScan(task.getChange());
            }
            task.getChange().setHint(new DiskState.Suspected(), context.getMonotonicNanos());
            table.wakeTask(task);
          }
          if (successor != null && successor.stat().inode() != 0) {
            // With an origin, the next scan finds the old name without a row, and examines that
            // second rename.
            FileStat stat = successor.stat();
            index
                .getMoves()
                .inodes()
                .putDirectory(
                    stat.inode(),
                    Objects.requireNonNullElse(
                        successorOrigin,
                        new DirectoryInodes.Directory(
                            move.sourcePath(), stat.changeNanos(), stat.generation())));
          }
          if (rename.isDetour()) {
            FileStat stat = Objects.requireNonNull(rename.targetStat);
            index
                .getMoves()
                .inodes()
                .putDirectory(
                    stat.inode(),
                    new DirectoryInodes.Directory(
                        rename.targetPath, stat.changeNanos(), stat.generation()));
          }
          // An offline device makes no commit, and a scan has less evidence than the watcher had.
          context.syncIndex(Lane.BULK, () -> {});
          resumePaths(rename);
        });
  }

  /**
   * Returns the indexed directory that has been renamed to {@code path}, where it has {@code stat}.
   */
  private DirectoryInodes.@Nullable Directory findOrigin(FileStat stat, String path) {
    DirectoryInodes.Directory origin = index.getMoves().inodes().findDirectory(stat.inode());
    if (origin != null && origin.path().equals(path)) {
      origin = findFormerDirectory(stat.inode(), origin);
    }
    return origin != null
            && origin.generation() != 0
            && origin.generation() == stat.generation()
            && !PathKeys.isWithin(origin.path(), path)
            && index.isLocalDirectory(origin.path())
        ? origin
        : null;
  }

  /**
   * Returns where {@code directory} was before a scan, also of an earlier run, found it at its
   * path.
   */
  private DirectoryInodes.@Nullable Directory findFormerDirectory(
      long inode, DirectoryInodes.Directory directory) {
    DirectoryInodes.Directory former = formerDirectoriesByInode.get(inode);
    return former != null
        ? former
        : index.getMoves().inodes().listOrigins(directory.path()).stream()
            .flatMap(node -> index.listLocalPaths(node).stream())
            .findFirst()
            .map(path ->
                new DirectoryInodes.Directory(
                    path, directory.changeNanos(), directory.generation()))
            .orElse(null);
  }

  /**
   * A file that has left the directory is a source at its row's new path, once the scan has reached
   * that. Its new name must wait for this scan, or it would be captured as a new file.
   */
  private void forgetMovedSources(String sourcePath) {
    for (PathTask task : table.listTreeTasks(sourcePath)) {
      if (index.getEntry(task.path).local() == null) {
        for (PathTask target : renameCandidates.removeSources(task.path)) {
          renamePairs.splitPair(target);
          target.getChange().renamedFrom = null;
          target.getChange().barrierRound = 0;
        }
      }
    }
  }

  /** A wait that covers an install at an old path must cover it at the new one. */
  private void passInstallGenerations(Rename rename, MoveJournal.Move move) {
    for (PathTask task : streamTasks(rename).toList()) {
      if (task.installGeneration != Generations.NONE
          && PathKeys.isWithin(task.path, move.sourcePath())) {
        String path = PathKeys.replacePrefix(task.path, move.sourcePath(), move.targetPath());
        if (table.findTask(path) != null) {
          table.requestInstall(path, task.lane, task.installGeneration);
        }
      }
    }
  }

  private Stream<PathTask> streamTasks(Rename rename) {
    return rename.isDirectory
        ? rename.suspension.roots.stream()
            .flatMap(root -> table.listTreeTasks(root).stream())
            .distinct()
        : rename.suspension.roots.stream().map(table::findTask).filter(Objects::nonNull);
  }

  private void resumePaths(Rename rename) {
    rowMover.getLoadedDocuments().endRename(rename.targetPath);
    for (PathTask task : streamTasks(rename).toList()) {
      // The scan finds the task's change again under its new path.
      suspensions.addWork(
          rename.suspension, task.change == null ? task.rescanGeneration : task.change.generation);
    }
    if (rename.diskName != null) {
      // Without a row, only a listing finds a name that is not in NFC.
      scans.scanDirectory(
          PathKeys.getParent(rename.targetPath), Lane.INTERACTIVE, rename.suspension.generation);
    }
    resumeSuspension(rename.suspension);
  }

  private void resumeSuspension(Suspensions.Suspension suspension) {
    suspension.waitingTasks.stream()
        .filter(task -> task.isWaitingFor(WaitCondition.SUSPENSION))
        .forEach(table::wakeTask);
    suspensions.resumeRoots(suspension);
    suspension.waitingTasks.forEach(this::repeatProposal);
  }
}
