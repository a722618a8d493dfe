package no.flette.device.engine;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import no.flette.core.DotSet;
import no.flette.core.Segment;
import no.flette.device.capture.BlockedTargets;
import no.flette.device.capture.DetectionBarrier;
import no.flette.device.capture.IgnoredTrees;
import no.flette.device.capture.LegacyChanges;
import no.flette.device.capture.PreexistingFiles;
import no.flette.device.capture.RecreatedDirectories;
import no.flette.device.capture.RenameDetector;
import no.flette.device.capture.RestoreDetector;
import no.flette.device.capture.RowMover;
import no.flette.device.documents.LoadedDocuments;
import no.flette.device.documents.RetainedFiles;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Counter;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.install.DisplacedFileRecovery;
import no.flette.device.publish.LostContent;
import no.flette.device.publish.QueueEvents;
import no.flette.device.queue.ForgottenOperations;
import no.flette.device.queue.OperationQueue;
import no.flette.device.rebuild.HashingOrder;
import no.flette.device.rebuild.Rebuild;
import no.flette.device.reconcile.DeleteRules;
import no.flette.device.reconcile.DiskState;
import no.flette.device.reconcile.LocalState;
import no.flette.device.reconcile.Reconciler;
import no.flette.device.reconcile.Step;
import no.flette.device.reconcile.WaitCondition;
import no.flette.device.task.InstallProgress;
import no.flette.device.task.LocalChange;
import no.flette.device.task.PathTable;
import no.flette.device.task.PathTask;
import no.flette.device.task.TaskCounts;
import no.flette.device.transfer.TransferSlots;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.device.work.SaveTrace;
import no.flette.device.work.ScanQueue;
import no.flette.grid.history.LogSearch;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.Watcher;
import org.jspecify.annotations.Nullable;

/**
 * Reconciles one folder's working copy with its index and the grid. Scans, merges and commands only
 * mark paths here; the {@link Reconciler} decides what each needs. Confined to the event loop.
 */
public final class FolderEngine {
  private static final int MAX_INTERACTIVE_INSTALL_COUNT = 512;

  private final FolderContext context;
  private final FolderIndex index;
  private final StepRunner runner;
  private final EngineComponents components;
  private final PathTable table;
  private final RenameDetector renames;
  private final IgnoredTrees ignoredTrees;

  public FolderEngine(
      FolderContext context,
      ScanQueue scans,
      Rebuild rebuild,
      TransferSlots uploadSlots,
      TransferSlots downloadSlots) {
    this.context = context;
    this.index = context.index();
    this.runner = new StepRunner(context, scans, rebuild, uploadSlots, downloadSlots);
    this.components = runner.getComponents();
    this.table = components.table;
    this.ignoredTrees = new IgnoredTrees(context, components.deleteBurst);
    this.renames =
        new RenameDetector(
            context,
            table,
            components.scans,
            components.renameCandidates,
            components.renamePairs,
            components.suspensions,
            components.rebuild,
            new RowMover(
                context,
                components.scans,
                components.localRows,
                components.queue,
                components.captures,
                components.restoreDetector,
                components.retainedFiles,
                components.loadedDocuments,
                components.rebuild,
                runner.getSweep()),
            runner::interruptTransfers);
  }

  /** Resumes the intents, commits, spooled saves and installs of earlier runs. */
  public void resumeWork() {
    components.queue.streamFileSaves().forEach(components.renameCandidates::addQueuedTarget);

    components.queue.startPublishing(
        new QueueEvents(
            context,
            table,
            components.captures,
            components.catchUp,
            components.restoreDetector,
            runner.getSweep()));
    // The servers may have connected before the folder opened.
    components.catchUp.observeConnectivity(components.queue::resumePublishing);
    components.retentionTracker.startChecks();
    components.retainedFiles.startPolling();
    runner.recoverIntents();
    renames.resumeMoves();
    for (String path : components.queue.getDelayedSaves().listPaths()) {
      table.requestRead(path, Lane.INTERACTIVE, Generations.OLDEST).getChange().isResumed = true;
    }
    index.listConflictPaths("", Integer.MAX_VALUE).forEach(path -> requestInstall(path, Lane.BULK));
    if (index.getCount(Counter.UNSETTLED) > 0 || !context.filter().hasOnlyDefaults()) {
      requestSweep(Generations.OLDEST);
    }
  }

  public EngineStatus getStatus() {
    return new EngineStatus(
        context,
        table,
        components.queue,
        components.retainedFiles,
        components.automaticBackups,
        runner.getSweep());
  }

  public LoadedDocuments getLoadedDocuments() {
    return components.loadedDocuments;
  }

  public PreexistingFiles getPreexistingFiles() {
    return renames.getPreexistingFiles();
  }

  public RestoreDetector getRestoreDetector() {
    return components.restoreDetector;
  }

  public ForgottenOperations getForgottenOperations() {
    return components.queue.getForgottenOperations();
  }

  public BlockedTargets getBlockedTargets() {
    return components.blockedTargets;
  }

  public DetectionBarrier getBarrier() {
    return components.barrier;
  }

  public Commands getCommands() {
    return runner.getCommands();
  }

  public DisplacedFileRecovery createDisplacedFileRecovery(LogSearch search) {
    return new DisplacedFileRecovery(
        context,
        components.queue,
        components.captures,
        components.retainedFiles,
        components.retentionTracker,
        search);
  }

  /** Completes when every earlier save through a descriptor of a displaced file is queued. */
  public CompletableFuture<Void> queueDisplacedSaves() {
    return components.retainedFiles.queueSaves();
  }

  /** Completes when the files that show {@code dots} are uploaded and acknowledged again. */
  public CompletableFuture<Void> republishLostContent(DotSet dots) {
    return new LostContent(context, table, components.captures, dots).republishFiles();
  }

  public LocalState getLocalState(Entry entry) {
    return components.localRows.getLocalState(entry);
  }

  /**
   * Reports that a scan found a path different from the index.
   *
   * @param stat null if the path was absent
   */
  public void markChanged(
      Entry entry, @Nullable FileStat stat, @Nullable String diskName, Lane lane, long generation) {
    HashingOrder hashing = components.rebuild.hashing();
    FileStat oldStat =
        stat != null && entry.local() == null && hashing.predatesRebuild(stat) ? stat : null;
    if (oldStat != null
        && table.findTask(entry.path()) == null
        && hashing.tryPostpone(entry, oldStat)) {
      return;
    }
    PathTask task = table.requireTask(entry.path(), oldStat != null ? Lane.BULK : lane);
    if (stat != null && oldStat == null) {
      runner.getSaveMonitor().observeScan(task, stat);
    }
    if (task.status == PathTask.Status.RUNNING || task.status == PathTask.Status.SWAPPING) {
      deferScan(task, generation);
      if (task.change != null && stat != null) {
        renames.observeChangeDuringStep(task, entry, stat);
      } else if (task.change != null
          && entry.local() != null
          && DeleteRules.needsRemovalMark(entry.local(), context.filter().classifyEntry(entry))) {

        table.setRow(task, components.localRows.markRemoved(entry.local()));
      }
      return;
    }
    SaveTrace.DETECTED.recordStage(context, task.path);
    countChange(task, entry.local(), stat);
    LocalChange change = table.requireChange(task, generation);
    change.statBeforeRebuild = oldStat;
    change.directoryStat = stat != null && stat.type() == FileStat.Type.DIRECTORY ? stat : null;
    long nowNanos = context.getMonotonicNanos();
    task.absentSinceNanos =
        stat != null ? null : Objects.requireNonNullElse(task.absentSinceNanos, nowNanos);
    if (stat == null) {

      change.setHint(new DiskState.Absent(), nowNanos);
      markIfUnshared(task, entry);
    } else {
      change.size = stat.size();
      change.diskName = diskName;

      // The next read tells whether an open file is still quiet.
      change.setHint(
          change.getState() instanceof DiskState.OpenForWriting open
              ? open
              : new DiskState.Suspected(),
          nowNanos);
    }

    if (stat != null && entry.local() == null) {
      getForgottenOperations().observeNewEntry(entry.path(), stat);
    }
    renames.observeChange(task, entry, stat);

    if (stat == null || (stat.type() == FileStat.Type.DIRECTORY) != entry.isLocalDirectory()) {
      change.endBackoff(nowNanos);
    }
    table.retryTask(task);
  }

  /** Gives the queued operations of {@code file} the priority of a save. */
  public void promoteQueuedSave(LocalFile file) {
    components.queue.promoteFile(file);
  }

  /** Reports a directory that the index lacks. */
  public void addDirectory(
      String path, FileStat stat, @Nullable String diskName, Lane lane, long generation) {
    components.localRows.addDirectory(table.requireTask(path, lane), stat, diskName, generation);
  }

  /** Indexes a restored entry that vanished before its hashing. Returns the current entry. */
  public Entry addVanishedRow(Entry entry, @Nullable FileStat current) {
    return entry.local() == null && components.localRows.tryAddVanishedRow(entry.path(), current)
        ? context.index().getEntry(entry.path())
        : entry;
  }

  /** Returns the restored entries in {@code directory} that have never had a row. */
  public List<String> listUnhashedChildren(String directory) {
    return components.localRows.rebuild().unhashedEntries().listChildPaths(directory);
  }

  /** Reports a completed wait. No tool that removes the root waits between two files. */
  public void reportCompletedWait() {
    components.deleteBurst.getSeries().resetIfPaused(context.getMonotonicNanos());
  }

  /** Reports an ignored file or directory that the index lacks. */
  public void reportIgnored(String path) {
    components.rebuild.scope().addIgnoredPath(path);
  }

  /** Reports such a directory, in which no watch reports removals. */
  public void addIgnoredTree(String path) {
    ignoredTrees.addTree(path);
  }

  public void setDirectorySpelling(String path, @Nullable String diskName) {
    table.setRow(path, Objects.requireNonNull(index.getEntry(path).local()).withDiskName(diskName));
  }

  /**
   * Returns true, and scans {@code path} after the swap, if an install or a rename is changing it.
   */
  public boolean deferScanDuringSwap(String path, long generation) {
    boolean isSwapping = table.isSwapping(path);
    if (isSwapping) {
      deferScan(table.requireTask(path, Lane.BULK), generation);
    }
    return components.suspensions.deferScan(path, generation) || isSwapping;
  }

  /**
   * Returns true, and scans {@code path} again later, if the new directory may be a renamed one.
   */
  public boolean claimDirectory(
      String path, FileStat stat, @Nullable String diskName, long generation) {
    getForgottenOperations().observeNewEntry(path, stat);
    return renames.claimDirectory(path, stat, diskName, generation);
  }

  /** Reports an absent path before its scan, which that of its new name may overtake. */
  public void addRenameSource(Entry entry, long generation) {
    if (entry.local() != null && !isFull()) {
      renames.observeAbsence(entry, generation);
    }
  }

  /** Reports a directory above a scanned path. Its own scan may be still to come. */
  public void observeAncestor(String path, FileStat stat) {
    renames.observeAncestor(path, stat);
  }

  /** Reports a directory that is not part of a rename. */
  public void observeDirectory(String path, FileStat stat) {
    renames.observeDirectory(path, stat);
  }

  /** Returns whether the scan of vanished trees must leave capacity for finding their new names. */
  public boolean isHalfFull() {
    return !table.getCounts().getChanges().isMostlyUnused();
  }

  /** Returns whether a rename of {@code path} or of an ancestor is being examined or captured. */
  public boolean isSuspended(String path) {
    return components.suspensions.containsPath(path);
  }

  /** Gives the evicted {@code path} a task, also beyond the budget of the installs. */
  public void requestRemoval(String path) {
    table.requestInstall(path, Lane.BULK, context.getGeneration());
  }

  public @Nullable PathTask findTask(String path) {
    return table.findTask(path);
  }

  public RetainedFiles getRetainedFiles() {
    return components.retainedFiles;
  }

  /** See {@link EvictedRows#restoreRow}. */
  public Entry restoreEvictedRow(Entry entry, @Nullable String diskName) {
    return new EvictedRows(context).restoreRow(entry, diskName, hasChange(entry.path()));
  }

  public boolean hasChange(String path) {
    PathTask task = table.findTask(path);
    return task != null && task.change != null;
  }

  /** Returns the children whose rows a local change or a swap is about to change. */
  public List<String> listChangingChildren(String directory) {
    return table.getRowChanges().listTasks(directory).stream().map(task -> task.path).toList();
  }

  /** Returns whether bulk scans must defer what they find. It stays in the working copy. */
  public boolean isFull() {
    return table.getCounts().getChanges().isExhausted();
  }

  /** Reports the paths in {@code directory} whose content the scanner cannot tell. */
  public void setBlockedTargets(String directory, Set<String> paths) {
    if (components.blockedTargets.setPaths(
        directory, paths, components.scans.isSearchingRenames())) {
      retryTasks(task -> task.isWaitingFor(WaitCondition.MOVE_TARGET));
    }
  }

  /** Reports a possible write to {@code path} that may have changed none of its metadata. */
  public void reportWrite(String path) {
    PathTask task = table.findTask(path);
    if (task != null) {
      runner.getSaveMonitor().observeWrite(task);
    }
    if (task != null && task.status == PathTask.Status.RUNNING) {
      task.hasDeferredWrite = true;
      deferScan(task, context.getGeneration());
    } else if (!table.isSwapping(path)) {
      index.markRacy(path);
    }
  }

  /** Reports a watch event, which may have closed a file or emptied {@code directory}. */
  public void reportActivity(String directory) {
    table.listHeldTasks(directory).forEach(table::retryTask);
    components.blockedTargets.reportActivity(directory);
  }

  /** Reports a batch of watch events before any of their scans. */
  public void reportEvents(List<Watcher.Event> events) {
    renames.observeEvents(events);
  }

  /** Reports the watch event of a removal, whose scan a full queue may defer. */
  public void reportRemoval(Entry entry) {
    LocalFile file = entry.local();
    if (isFull() && file != null && !file.isRemoved() && !table.isSwapping(entry.path())) {
      recordRemoval(file);
    }
    new RecreatedDirectories(context, table).observeRemoval(entry);
    addRenameSource(entry, context.getGeneration());
  }

  /**
   * Returns whether a full queue must take the change at {@code entry}, because the path or the
   * other half of its rename already has a task.
   *
   * @param stat null if the path was absent
   */
  public boolean isRelatedToTask(Entry entry, @Nullable FileStat stat) {
    return hasChange(entry.path())
        || (stat == null
            ? !components.renameCandidates.listTargets(entry).isEmpty()
            : components
                .renameCandidates
                .streamSources(entry.path(), stat)
                .anyMatch(source -> table.findTask(source.path()) != null));
  }

  /** Reports that the grid's state at {@code path} may have changed. */
  public void requestInstall(String path, Lane lane) {
    boolean isInteractive =
        lane == Lane.INTERACTIVE && countInteractiveInstalls() < MAX_INTERACTIVE_INSTALL_COUNT;
    runner
        .getSweep()
        .requestInstall(
            path, isInteractive ? Lane.INTERACTIVE : Lane.BULK, context.getGeneration());
  }

  /** Reports that the grid's state, or what this device shows of it, may have changed anywhere. */
  public void requestSweep(long generation) {
    runner.getSweep().requestSweep(generation);
  }

  /** Returns whether older saves can use the interactive lane and leave capacity for new ones. */
  public boolean hasSpareInteractiveCapacity() {
    return countInteractiveInstalls() < MAX_INTERACTIVE_INSTALL_COUNT / 2;
  }

  /** Reports what the servers have truncated, before the merge of a checkpoint. */
  public void reportTruncation(DotSet baseDots, boolean hasMissedChanges) {
    components.retentionTracker.reportTruncation(baseDots, hasMissedChanges);
  }

  /** Reports a merged segment, after the installs of its paths were requested. */
  public void linkRenames(Segment segment) {
    components.contentLinks.linkTasks(segment);
  }

  public OperationQueue getQueue() {
    return components.queue;
  }

  /** Completes once the unmatched file at {@code path} has taken or refused {@code match}. */
  public CompletableFuture<Void> proposeMatch(String path, Step.Match match) {
    PathTask task = table.requireTask(path, Lane.BULK);
    if (task.install.proposal == null) {
      task.install.proposal = new InstallProgress.Proposal(match, new CompletableFuture<>());
      table.wakeTask(task);
    }
    return Objects.requireNonNull(task.install.proposal).result();
  }

  /**
   * Captures the rename of a directory whose files a rebuild has found below {@code targetPath}.
   */
  public void captureUnrecordedRename(
      String sourcePath, String targetPath, List<String> reusedPaths) {
    components.captures.captureProjectedRename(sourcePath, targetPath, reusedPaths);
  }

  public LegacyChanges createLegacyChanges(Rebuild rebuild) {
    return new LegacyChanges(context, rebuild, components.captures);
  }

  /** Publishes the unmatched file at {@code path}, which is {@code copy} of an unknown owner. */
  public void captureCopiedConflict(String path, LocalFile copy) {
    components.captures.captureCopiedConflict(path, copy);
  }

  /** Decides again for the paths that wait for one of {@code conditions}. */
  public void endWaits(WaitCondition... conditions) {
    List<WaitCondition> ended = List.of(conditions);
    if (ended.contains(WaitCondition.IGNORE_RULES)) {
      // No rename is examined while the rules are invalid.
      List<PathTask> postponed =
          table
              .streamTasks()
              .filter(task ->
                  task.change != null
                      && (task.isWaitingFor(WaitCondition.IGNORE_RULES) || task.blockage != null))
              .toList();
      postponed.forEach(task -> task.getChange().hasPostponedProposal = true);
      postponed.forEach(renames::repeatProposal);
      components.queue.resumePublishing();
    }
    retryTasks(task -> task.wait != null && ended.contains(task.wait.condition()));
  }

  /** Retries the local changes that have failed or wait for the servers or for write access. */
  public void retryChanges() {
    components.retentionTracker.reportConnectivityChange();
    components.catchUp.observeConnectivity(components.queue::resumePublishing);
    components.queue.resumePublishing();
    boolean canWrite = context.log().findWriteProblem().isEmpty();
    retryTasks(task ->
        task.change != null
            && (canWrite || task.change.getState() instanceof DiskState.Absent)
            && (task.isStalled() || task.isWaitingFor(WaitCondition.READ_RETRY)));
  }

  /** Retries the installs that have failed or are held. */
  public void retryInstalls() {
    runner.getSweep().retryPostponed();
    for (PathTask task :
        table
            .streamTasks()
            .filter(task -> task.change == null && task.install.failure != null)
            .toList()) {
      table.requestInstall(task.path, task.lane, task.installGeneration);
    }
  }

  /**
   * The queued saves of a new file are published even at an unselected path, so its delete is too.
   */
  private void markIfUnshared(PathTask task, Entry entry) {
    LocalFile row = entry.local();
    if (row != null
        && !row.isRemoved()
        && !row.view().isEmpty()
        && row.listNodes().stream().noneMatch(components.queue.getWithdrawals()::isShared)
        && context.filter().classifyEntry(entry) == PathFilter.Verdict.UNSELECTED) {
      table.setRow(task, components.localRows.markRemoved(row));
    }
  }

  private void countChange(PathTask task, @Nullable LocalFile file, @Nullable FileStat stat) {
    boolean wasPresent =
        task.change != null
            ? !(task.change.getState() instanceof DiskState.Absent)
            : file != null && !file.isRemoved();
    if (stat != null
        && (!wasPresent || (file != null && !file.snapshot().hasSizeAndTimeOf(stat)))) {
      components.deleteBurst.getSeries().recordCreation();
    } else if (stat == null
        && wasPresent
        && file != null
        && !file.isRemoved()
        && file.copy() == null) {
      recordRemoval(file);
    }
  }

  private void recordRemoval(LocalFile file) {
    components.deleteBurst.recordRemoval(
        context.getMonotonicNanos(), file.snapshot().stat().size());
    ignoredTrees.reportRemoval();
  }

  private void retryTasks(Predicate<PathTask> filter) {
    for (PathTask task : table.streamTasks().filter(filter).toList()) {
      if (task.change != null) {
        task.change.endBackoff(context.getMonotonicNanos());
      }
      table.retryTask(task);
    }
  }

  private void deferScan(PathTask task, long generation) {
    task.rescanGeneration = Math.min(task.rescanGeneration, generation);
    table.updateCounts(task);
  }

  private int countInteractiveInstalls() {
    return table.getCounts().getCount(TaskCounts.Group.INTERACTIVE_INSTALLS);
  }
}
