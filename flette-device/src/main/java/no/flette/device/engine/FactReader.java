package no.flette.device.engine;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import no.flette.core.Content;
import no.flette.core.IgnoreRules;
import no.flette.core.PathKeys;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.Entry;
import no.flette.device.index.LocalFile;
import no.flette.device.index.Snapshot;
import no.flette.device.reconcile.ChangeFacts;
import no.flette.device.reconcile.DiskState;
import no.flette.device.reconcile.HeuristicDelay;
import no.flette.device.reconcile.LocalState;
import no.flette.device.reconcile.PathFacts;
import no.flette.device.reconcile.RebuildPhase;
import no.flette.device.reconcile.Step;
import no.flette.device.reconcile.WaitCondition;
import no.flette.device.work.FolderContext;
import no.flette.device.work.ScanQueue;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/** Reads the {@link PathFacts} of one task. No method has a side effect. */
record FactReader(EngineState state, PathTask task, Entry entry) {
  private static final Duration DIRECTORY_RENAME_TIMEOUT = Duration.ofSeconds(5);

  /** The scan of a rebuild can take hours, and a delete is due within 60 s. */
  private static final Duration REBUILD_BARRIER_TIMEOUT = Duration.ofSeconds(40);

  private static final Duration MAX_RULE_DELAY = Duration.ofSeconds(10);

  PathFacts readFacts() {
    LocalState localState = state.getLocalState(entry);
    boolean isSuspended = state.suspensions().containsPath(task.path);
    return new PathFacts(
        task.path,
        localState,
        getVerdict(),
        isSuspended,
        localState instanceof LocalState.Unmatched && !isSuspended ? findMatch() : null,
        task.change == null || isSuspended ? new ChangeFacts.None() : readChange(task.change));
  }

  RebuildPhase getRebuildPhase() {
    RenameCandidates.Source source = task.getChange().renamedFrom;
    // A matched file under a new name is new there. Without inodes, it may be an old equal one.
    return source != null && source.file().snapshot().stat().inode() != 0 && entry.local() == null
        ? RebuildPhase.DONE
        : state.rebuild().scope().getPhase(task.path);
  }

  /** A restore tool gives its files a new change time, but their old modification time. */
  static boolean postdatesRebuild(FolderContext context, FileStat stat) {
    long writeMillis =
        TimeUnit.NANOSECONDS.toMillis(Math.min(stat.modifiedNanos(), stat.getLastChangeNanos()));
    // A time in the future is from before a step of the clock.
    return stat.type() == FileStat.Type.FILE
        && writeMillis > context.index().getMetadata().getRebuildStartMillis()
        && writeMillis <= context.environment().clock().getWallMillis();
  }

  private ChangeFacts readChange(LocalChange change) {
    FolderContext context = state.context();
    return switch (change.getState()) {
      case DiskState.Suspected _ -> new ChangeFacts.Unread(awaitsRenameSearch(change));
      case DiskState.Absent _ -> readAbsent(change);
      case DiskState.Queued _ ->
          new ChangeFacts.Unstored(
              context.log().findWriteProblem().isEmpty(),
              change.retryNanos == null
                  ? Duration.ZERO
                  : context.getElapsed(change.retryNanos).negated());
      case DiskState _ when !change.isFresh -> new ChangeFacts.Unread(false);
      case DiskState.Unsettled(Duration delay) ->
          new ChangeFacts.Retry(WaitCondition.SETTLING, delay);
      case DiskState.RootMissing _ ->
          new ChangeFacts.Retry(WaitCondition.READ_RETRY, change.getBackoff());
      case DiskState.Rejected _ ->
          new ChangeFacts.Retry(WaitCondition.UPLOAD_RETRY, change.getBackoff());
      case DiskState.Unreadable error ->
          new ChangeFacts.Unreadable(error, change.readFailureCount, change.getBackoff());
      case DiskState.OpenForWriting _ ->
          new ChangeFacts.Open(
              state.restoreDetector().getOpenFileDelay(task),
              context.getElapsed(change.startNanos));
      case DiskState.Present present -> readPresent(change, present);
    };
  }

  private ChangeFacts readPresent(LocalChange change, DiskState.Present present) {
    FolderContext context = state.context();
    RestoreDetector restores = state.restoreDetector();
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
    return new ChangeFacts.Present(
        present,
        change.diskName,
        context.getElapsed(change.startNanos),
        hasNewBytes,
        !stat.equals(change.delayedStat),
        present.isDirectory() && getVerdict() != PathFilter.Verdict.IGNORED
            ? ChangeFacts.Children.NONE
            : readChildren(),
        context.filter().getProblem().orElse(null),
        new ChangeOrder(state, task, entry).readOrigin(present),
        new ChangeFacts.Recovery(
            getRebuildPhase(),
            postdatesRebuild(context, stat),
            restores.getDelay(task, state.catchUp()),
            isUnchanged ? null : restores.findRestoredFile(task, entry, present)));
  }

  private ChangeFacts readAbsent(LocalChange change) {
    FolderContext context = state.context();
    LocalFile row = entry.local();
    HeuristicDelay burstDelay =
        state
            .deleteBurst()
            .getDelay(
                change.getStateStartNanos(),
                context.getMonotonicNanos(),
                /* mayHold= */ change.barrierRound == 0);
    return new ChangeFacts.Absent(
        change.isFresh,
        context.getElapsed(change.getStateStartNanos()),
        context.writeAccess().isContinuousSince(change.generation)
            || (row != null && (isUnshared(row) || precedesRetirement(row))),
        isHeldDocument(),
        readChildren(),
        findBusyOwner(),
        new ChangeOrder(state, task, entry).findNewName(),
        new ChangeFacts.Evidence(
            state.restoreDetector().isRemovedByRestore(task),
            row != null && isHoldingNewFiles(row),
            List.of(burstDelay, state.restoreDetector().getDelay(task, state.catchUp())),
            hasPassedBarrier(change),
            row == null
                ? null
                : state.blockedTargets().findTarget(row.removedMillis()).orElse(null)));
  }

  private PathFilter.Verdict getVerdict() {
    PathFilter filter = state.context().filter();
    LocalFile row = entry.local();

    // Until its content changes, a copy belongs to its owner.
    return task.change != null
            && task.change.getState() instanceof DiskState.Present present
            && !(row != null && row.copy() != null && present.isUnchanged(row))
        ? filter.classifyPath(task.path, present.isDirectory())
        : filter.classifyEntry(entry);
  }

  private boolean awaitsRenameSearch(LocalChange change) {
    if (task.path.equals(PathFilter.IGNORE_FILE_PATH) && isSearchingRenames()) {
      // A rule that follows a rename would uncover other devices' files if it arrived first.
      return !state.context().hasElapsed(change.startNanos, MAX_RULE_DELAY);
    }
    FileStat stat = change.newFileStat;
    return change.mayBeRenamed
        && change.renamedFrom == null
        && change.partner == null
        // A rename raises the change time. One of an ancestor is normally found within the timeout.
        && (!state.context().hasElapsed(change.startNanos, DIRECTORY_RENAME_TIMEOUT)
            || change.isMovedIn
            || (stat != null && stat.changeNanos() != stat.modifiedNanos()))
        && state.getLocalState(entry) instanceof LocalState.Absent
        && isSearchingRenames()
        && !hasPassedBarrier(change);
  }

  private boolean isSearchingRenames() {
    return state.suspensions().hasDirectories()
        || state.scans().isSearchingRenames()
        || state.scans().hasDeferredScans(ScanQueue.ChangeType.ABSENT);
  }

  private boolean hasPassedBarrier(LocalChange change) {
    return state.barrier().hasPassed(change)
        || (state.context().index().getMetadata().isHashing()
            && state.context().hasElapsed(change.getStateStartNanos(), REBUILD_BARRIER_TIMEOUT));
  }

  /** Returns whether the nodes of {@code row} have only queued records. */
  private boolean isUnshared(LocalFile row) {
    return row.version() != null
        && row.version().dot().isProvisional()
        && row.listNodes().stream()
            .allMatch(node ->
                state.context().index().getHomeState(node.homePath()).live().stream()
                    .noneMatch(record -> record.getNode().equals(node)));
  }

  /** The rebuild cannot end while waiting deletes pause its scan. */
  private boolean isHoldingNewFiles(LocalFile row) {
    return state.rebuild().scope().hasSyncedRoots()
        && !state.table().getCounts().getChanges().isExhausted()
        && (state.rebuild().hashing().mayHavePostponedNewFile()
            || state
                .context()
                .index()
                .getMoves()
                .rebuildLookups()
                .listUnmatchedPaths(row.snapshot().hash())
                .stream()
                .anyMatch(state::isUnmatched));
  }

  private boolean isHeldDocument() {
    String directory = PathKeys.getParent(task.path);
    boolean isLocked =
        state.context().lockNames().listKnownNames(directory).stream()
            .anyMatch(lockName -> IgnoreRules.isLockFor(lockName, PathKeys.getName(task.path)));
    return (isLocked && state.context().index().findTarget(task.path) != null)
        || (state.loadedDocuments().hasUnreadVersion(task.path)
            && state.isUsableDirectory(directory));
  }

  private @Nullable String findBusyOwner() {
    LocalFile row = entry.local();
    String ownerPath = row != null && row.isConflictCopy() ? row.getOwnerPath(task.path) : null;
    return ownerPath != null
            && (state.table().isSwapping(ownerPath) || state.suspensions().containsPath(ownerPath))
        ? ownerPath
        : null;
  }

  private ChangeFacts.Children readChildren() {
    TaskGroups changes = state.table().getRowChanges();
    if (!entry.isLocalDirectory()) {
      return ChangeFacts.Children.NONE;
    } else if (changes.hasTasks(task.path)) {
      return changes.listTasks(task.path).stream().anyMatch(child -> child.isExempt)
          ? ChangeFacts.Children.BLOCKED
          : ChangeFacts.Children.CHANGED;
    }
    return state.context().index().listChildren(task.path).stream()
            .anyMatch(child -> child.local() != null)
        ? ChangeFacts.Children.UNOBSERVED
        : ChangeFacts.Children.NONE;
  }

  private Step.@Nullable Match findMatch() {
    if (task.install.isMatchRejected) {
      return null;
    }
    Step.Match match = state.rebuild().matcher().findMatch(entry);
    InstallProgress.Proposal proposal = task.install.proposal;
    Snapshot snapshot = Objects.requireNonNull(entry.local()).snapshot();
    return match == null
            && proposal != null
            && proposal.match().file().snapshot().hasContentOf(snapshot)
        ? proposal.match()
        : match;
  }

  private boolean precedesRetirement(LocalFile row) {
    return row.isRemoved()
        && row.removedMillis() < state.context().writeAccess().getRetirementMillis();
  }
}
