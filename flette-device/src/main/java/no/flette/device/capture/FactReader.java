package no.flette.device.capture;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import no.flette.core.Content;
import no.flette.core.IgnoreRules;
import no.flette.core.PathKeys;
import no.flette.device.documents.LoadedDocuments;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.rebuild.Rebuild;
import no.flette.device.reconcile.ChangeFacts;
import no.flette.device.reconcile.DeleteBurst;
import no.flette.device.reconcile.DiskState;
import no.flette.device.reconcile.HeuristicDelay;
import no.flette.device.reconcile.LocalState;
import no.flette.device.reconcile.PathFacts;
import no.flette.device.reconcile.Step;
import no.flette.device.reconcile.WaitCondition;
import no.flette.device.task.InstallProgress;
import no.flette.device.task.LocalChange;
import no.flette.device.task.LocalRows;
import no.flette.device.task.PathTable;
import no.flette.device.task.PathTask;
import no.flette.device.task.Suspensions;
import no.flette.device.task.TaskGroups;
import no.flette.device.work.FolderContext;
import no.flette.device.work.ScanQueue;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/** Reads the {@link PathFacts} of one task. No method has a side effect. */
public record FactReader(
    FolderContext context,
    PathTable table,
    ScanQueue scans,
    LocalRows localRows,
    Suspensions suspensions,
    CatchUp catchUp,
    DetectionBarrier barrier,
    DeleteBurst deleteBurst,
    RestoreDetector restoreDetector,
    BlockedTargets blockedTargets,
    LoadedDocuments loadedDocuments,
    Rebuild rebuild,
    ChangeOrder changeOrder) {
  private static final Duration DIRECTORY_RENAME_TIMEOUT = Duration.ofSeconds(5);

  /**
   * The scan of a rebuild can take hours, and a new file is due within 60 s. It replaces nothing.
   */
  private static final Duration REBUILD_BARRIER_TIMEOUT = Duration.ofSeconds(40);

  private static final ChangeFacts MATCH_RETRY =
      new ChangeFacts.Retry(WaitCondition.HISTORY_SEARCH, Duration.ofSeconds(5));

  private static final Duration MAX_RULE_DELAY = Duration.ofSeconds(10);

  public PathFacts readFacts(PathTask task, Entry entry) {
    LocalState localState = localRows.getLocalState(entry);
    boolean isSuspended = suspensions.containsPath(task.path);
    return new PathFacts(
        task.path,
        localState,
        getVerdict(task, entry),
        isSuspended,
        localState instanceof LocalState.Unmatched && !isSuspended ? findMatch(task, entry) : null,
        isSuspended
            ? new ChangeFacts.None()
            : task.change == null
                ? readDelayedSave(task, localState)
                : readChange(task, entry, task.change));
  }

  /** A delayed copy must not outlast an install, or it would become an edit of that version. */
  private ChangeFacts readDelayedSave(PathTask task, LocalState localState) {
    return localRows.queue().getDelayedSaves().findSnapshot(task.path) == null
            || localState instanceof LocalState.Unmatched
        ? new ChangeFacts.None()
        : new ChangeFacts.Unread(false);
  }

  private ChangeFacts readChange(PathTask task, Entry entry, LocalChange change) {
    ChangeFacts repetition =
        ChangeFacts.findRepeatedRead(change.getState(), change.isFresh, change.failureCount);
    if (repetition != null) {
      return repetition;
    }
    return switch (change.getState()) {
      case DiskState.Suspected _, DiskState.Present _ when awaitsFirstScan(entry, change) ->
          new ChangeFacts.Unread(true);
      case DiskState.Suspected _ -> new ChangeFacts.Unread(awaitsRenameSearch(task, entry, change));
      case DiskState.Absent _ when entry.local() == null && precedesScan(change) ->
          new ChangeFacts.Unread(true);
      case DiskState.Absent _ when isChangedBeforeMatch(task, entry, change) -> MATCH_RETRY;
      case DiskState.Absent _ -> readAbsent(task, entry, change);
      case DiskState.Queued _ ->
          new ChangeFacts.Unstored(
              context.log().findWriteProblem().isEmpty(),
              change.retryNanos == null
                  ? Duration.ZERO
                  : context.getElapsed(change.retryNanos).negated());
      case DiskState.Unreadable error ->
          new ChangeFacts.Unreadable(error, change.readFailureCount, change.getBackoff());
      case DiskState.OpenForWriting _ ->
          new ChangeFacts.Open(
              restoreDetector.getOpenFileDelay(task), context.getElapsed(change.startNanos));
      case DiskState.Present _ when isChangedBeforeMatch(task, entry, change) -> MATCH_RETRY;
      case DiskState.Present present -> readPresent(task, entry, change, present);
      default -> throw new IllegalStateException("no facts for state " + change.getState());
    };
  }

  /** The end of such a change would forget a delete, or saves that were undone on the disk. */
  private boolean isChangedBeforeMatch(PathTask task, Entry entry, LocalChange change) {
    LocalFile row = entry.local();
    return row != null
        && localRows.awaitsRecordedBase(task.path)
        && (change.getState() instanceof DiskState.Present present
            ? row.snapshot().hash().equals(present.hash())
                && localRows.queue().getDelayedSaves().hasOtherContent(task.path, row.snapshot())
            : row.isRemoved());
  }

  private ChangeFacts readPresent(
      PathTask task, Entry entry, LocalChange change, DiskState.Present present) {
    RestoreDetector restores = restoreDetector;
    FileStat stat = present.stat();
    boolean isUnchanged = entry.local() != null && present.isUnchanged(entry.local());
    boolean hasNewBytes =
        stat.type() == FileStat.Type.FILE
            && stat.size() > 0
            && change.findStoredVersion(entry.local(), present) == null;
    if (hasNewBytes
        && !isUnchanged
        && present.bytes() == null
        && stat.size() <= Content.MAX_CHUNK_BYTES) {
      // The read relied on a former name that the change no longer has.
      return new ChangeFacts.Unread(false);
    }
    boolean isTouched =
        entry.local() != null
            && !change.hasCreatedRow
            && entry.local().snapshot().hash().equals(present.hash());
    // Its copy would be published if the file and the unread rules were both deleted.
    boolean mayBeIgnored =
        (entry.local() == null || entry.local().hasUnknownBase())
            && context.filter().hasUnreadableRules();
    return new ChangeFacts.Present(
        present,
        change.diskName,
        context.getElapsed(change.startNanos),
        hasNewBytes,
        !stat.equals(change.delayedStat) && !mayBeIgnored,
        present.isDirectory() && getVerdict(task, entry) != PathFilter.Verdict.IGNORED
            ? ChangeFacts.Children.NONE
            : readChildren(task, entry),
        context.filter().getProblem().orElse(null),
        changeOrder.readOrigin(task, entry, present, barrier.hasPassed(change)),
        new ChangeFacts.Recovery(
            localRows.getRebuildPhase(task, entry),
            CaptureSteps.postdatesRebuild(context, stat) && !isTouched,
            restores.getDelay(task, catchUp),
            isUnchanged ? null : restores.findRestoredFile(task, entry, present)));
  }

  private ChangeFacts readAbsent(PathTask task, Entry entry, LocalChange change) {
    LocalFile row = entry.local();
    HeuristicDelay burstDelay =
        deleteBurst.getDelay(
            change.getStateStartNanos(),
            context.getMonotonicNanos(),
            /* mayHold= */ change.barrierRound == 0);
    return new ChangeFacts.Absent(
        change.isFresh,
        context.getElapsed(change.getStateStartNanos()),
        context.writeAccess().isContinuousSince(change.generation)
            || (row != null && (isUnshared(row) || precedesRetirement(row))),
        isHeldDocument(task),
        readChildren(task, entry),
        findBusyOwner(task, entry),
        changeOrder.findNewName(task, entry),
        new ChangeFacts.Evidence(
            restoreDetector.isRemovedByRestore(task),
            row != null && isHoldingNewFiles(row),
            List.of(burstDelay, restoreDetector.getDelay(task, catchUp)),
            barrier.hasPassed(change),
            row == null ? null : blockedTargets.findTarget(row.removedMillis()).orElse(null)));
  }

  private PathFilter.Verdict getVerdict(PathTask task, Entry entry) {
    PathFilter filter = context.filter();
    LocalFile row = entry.local();

    // Until its content changes, a copy belongs to its owner.
    return task.change != null
            && task.change.getState() instanceof DiskState.Present present
            && !(row != null && row.copy() != null && present.isUnchanged(row))
        ? filter.classifyPath(task.path, present.isDirectory())
        : filter.classifyEntry(entry);
  }

  /** Another file is no save of the indexed one if that, or its directory, was renamed first. */
  private boolean awaitsFirstScan(Entry entry, LocalChange change) {
    LocalFile row = entry.getMain();
    if (row == null || row.isDirectory() || barrier.hasListedFolder()) {
      return false;
    }
    FileStat stat = change.newFileStat;
    return row.isRemoved()
        || (change.mayBeRenamed && stat != null && stat.inode() != 0 && change.partner == null);
  }

  private boolean awaitsRenameSearch(PathTask task, Entry entry, LocalChange change) {
    if (precedesScan(change)) {
      return true;
    }
    if (task.path.equals(PathFilter.IGNORE_FILE_PATH) && isSearchingRenames()) {
      // A rule that follows a rename would uncover other devices' files if it arrived first.
      return !context.hasElapsed(change.startNanos, MAX_RULE_DELAY);
    }
    if (change.directoryStat != null
        && change.directoryStat.inode() == 0
        && RenameDetector.isNewDirectory(entry)) {
      // Its files may show that it is a renamed directory.
      return isSearchingRenames()
          && !mayReadNewFile(change)
          && !context.hasElapsed(change.startNanos, HeuristicDelay.MAX_DELAY);
    }
    FileStat stat = change.newFileStat;
    return change.mayBeRenamed
        && change.renamedFrom == null
        && change.partner == null
        // A rename raises the change time. One of an ancestor is normally found within the timeout.
        && (!context.hasElapsed(change.startNanos, DIRECTORY_RENAME_TIMEOUT)
            || change.isMovedIn
            || (stat != null && stat.changeNanos() != stat.modifiedNanos()))
        && localRows.getLocalState(entry) instanceof LocalState.Absent
        && isSearchingRenames()
        && !mayReadNewFile(change);
  }

  /** Only a scan relates the entry to its former name. */
  private boolean precedesScan(LocalChange change) {
    return change.isResumed && change.scannedStat == null && !mayReadNewFile(change);
  }

  private boolean isSearchingRenames() {
    return suspensions.hasDirectories()
        || scans.isSearchingRenames()
        || scans.hasDeferredScans(ScanQueue.ChangeType.ABSENT);
  }

  private boolean mayReadNewFile(LocalChange change) {
    return barrier.hasPassed(change)
        || (context.index().getMetadata().isHashing()
            && context.hasElapsed(change.getStateStartNanos(), REBUILD_BARRIER_TIMEOUT));
  }

  /** Returns whether the nodes of {@code row} have only queued records. */
  private boolean isUnshared(LocalFile row) {
    return row.version() != null
        && row.version().dot().isProvisional()
        && row.listNodes().stream()
            .allMatch(node ->
                context.index().getHomeState(node.homePath()).live().stream()
                    .noneMatch(record -> record.getNode().equals(node)));
  }

  /** The rebuild cannot end while waiting deletes pause its scan. */
  private boolean isHoldingNewFiles(LocalFile row) {
    return rebuild.scope().hasSyncedRoots()
        && !table.getCounts().getChanges().isExhausted()
        && (rebuild.hashing().mayHavePostponedNewFile()
            || context
                .index()
                .getMoves()
                .rebuildLookups()
                .listUnmatchedPaths(row.snapshot().hash())
                .stream()
                .anyMatch(localRows::isUnmatched));
  }

  private boolean isHeldDocument(PathTask task) {
    String directory = PathKeys.getParent(task.path);
    boolean isLocked =
        context.lockNames().listKnownNames(directory).stream()
            .anyMatch(lockName -> IgnoreRules.isLockFor(lockName, PathKeys.getName(task.path)));
    return (isLocked && context.index().findTarget(task.path) != null)
        || (loadedDocuments.mayBeInStaleSave(task) && localRows.isUsableDirectory(directory));
  }

  private @Nullable String findBusyOwner(PathTask task, Entry entry) {
    LocalFile row = entry.local();
    String ownerPath = row != null && row.isConflictCopy() ? row.getOwnerPath(task.path) : null;
    return ownerPath != null && (table.isSwapping(ownerPath) || suspensions.containsPath(ownerPath))
        ? ownerPath
        : null;
  }

  private ChangeFacts.Children readChildren(PathTask task, Entry entry) {
    TaskGroups changes = table.getRowChanges();
    if (!entry.isLocalDirectory()) {
      return ChangeFacts.Children.NONE;
    } else if (changes.hasTasks(task.path)) {
      return changes.listTasks(task.path).stream().anyMatch(child -> child.isExempt)
          ? ChangeFacts.Children.BLOCKED
          : ChangeFacts.Children.CHANGED;
    }
    return context.index().listChildren(task.path).stream().anyMatch(child -> child.local() != null)
        ? ChangeFacts.Children.UNOBSERVED
        : ChangeFacts.Children.NONE;
  }

  private Step.@Nullable Match findMatch(PathTask task, Entry entry) {
    if (task.install.isMatchRejected) {
      return null;
    }
    Step.Match match = rebuild.matcher().findMatch(entry);
    InstallProgress.Proposal proposal = task.install.proposal;
    Snapshot snapshot = Objects.requireNonNull(entry.local()).snapshot();
    return match == null
            && proposal != null
            && proposal.match().file().snapshot().hasContentOf(snapshot)
        ? proposal.match()
        : match;
  }

  private boolean precedesRetirement(LocalFile row) {
    return row.isRemoved() && row.removedMillis() < context.writeAccess().getRetirementMillis();
  }
}
