package no.flette.device.engine;

import java.time.Duration;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import no.flette.core.FileState;
import no.flette.core.Hash;
import no.flette.core.IgnoreRules;
import no.flette.core.Item;
import no.flette.core.PathKeys;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.Counter;
import no.flette.device.index.DirectoryInodes;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.device.index.MergedMoves;
import no.flette.device.index.PathSet;
import no.flette.device.index.SpooledFile;
import no.flette.device.publish.Draft;
import no.flette.device.reconcile.DiskState;
import no.flette.device.reconcile.HeuristicDelay;
import no.flette.device.reconcile.LocalState;
import no.flette.device.reconcile.PublishFacts;
import no.flette.device.reconcile.RebuildPhase;
import no.flette.device.reconcile.Step;
import no.flette.device.reconcile.WaitCondition;
import no.flette.device.work.ScanQueue;
import no.flette.grid.log.FolderLog;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/** Reads the {@link PublishFacts} of one task. */
record PublishView(EngineState state, PathTask task, Entry entry) implements PublishFacts {
  /** How long a save of the ignore file waits for the renames that precede it. */
  private static final Duration MAX_RULE_DELAY = Duration.ofSeconds(10);

  private static final Duration DIRECTORY_RENAME_TIMEOUT = Duration.ofSeconds(5);

  /** The scan of a rebuild can take hours, and a delete is due within 60 s. */
  private static final Duration REBUILD_BARRIER_TIMEOUT = Duration.ofSeconds(40);

  @Override
  public String getPath() {
    return task.path;
  }

  @Override
  public @Nullable String getDiskName() {
    return task.getChange().diskName;
  }

  @Override
  public LocalState getLocalState() {
    return state.getLocalState(entry);
  }

  @Override
  public RebuildPhase getRebuildPhase() {
    // A matched file under a new name is new there. Without inodes, it may be an old equal one.
    return task.change != null
            && task.change.renamedFrom != null
            && task.change.renamedFrom.file().snapshot().stat().inode() != 0
            && entry.local() == null
        ? RebuildPhase.DONE
        : state.rebuild().scope().getPhase(task.path);
  }

  @Override
  public DiskState getDiskState() {
    return task.change == null ? new DiskState.Unchanged() : task.change.getState();
  }

  @Override
  public boolean isFresh() {
    return task.getChange().isFresh;
  }

  @Override
  public Duration getDiskStateAge() {
    return state.context().getElapsed(task.getChange().getStateStartNanos());
  }

  @Override
  public Duration getChangeAge() {
    return state.context().getElapsed(task.getChange().startNanos);
  }

  @Override
  public int getFailureCount() {
    return task.getChange().failureCount;
  }

  @Override
  public int getReadFailureCount() {
    return task.getChange().readFailureCount;
  }

  @Override
  public PathFilter.Verdict getVerdict() {
    PathFilter filter = state.context().filter();
    return switch (getDiskState()) {
      // Until its content changes, a copy belongs to its owner.
      case DiskState.Present present
          when entry.local() != null
              && entry.local().copy() != null
              && present.isUnchanged(entry.local()) ->
          filter.classifyEntry(entry);
      case DiskState.Present present -> filter.classifyPath(task.path, present.isDirectory());
      case DiskState.Spooled _ -> filter.classifyPath(task.path, false);
      default -> filter.classifyEntry(entry);
    };
  }

  @Override
  public Optional<String> findIgnoreFileProblem() {
    return state.context().filter().getProblem();
  }

  @Override
  public boolean isAwaitingIgnoreRules() {
    return state.context().filter().isAwaitingRules();
  }

  @Override
  public boolean hasSpooledSave() {
    return state.spool().findOldest(task.path) != null;
  }

  @Override
  public boolean isSpooledBaseKnown() {
    FolderIndex index = state.context().index();
    SpooledFile oldest = state.spool().findOldest(task.path);
    if (oldest != null
        && index.getMetadata().isRebuilding()
        && index.getJournal().getUnverifiedSaves().containsFile(oldest)) {
      return false;
    }
    return hasSpooledDelete()
        || !(hasSpooledPredecessor() && getLocalState() instanceof LocalState.Unmatched);
  }

  @Override
  public boolean needsSpoolCopy(DiskState.Present present) {
    return task.getChange().needsSpoolCopy(present);
  }

  /** A restore tool gives its files a new change time, but their old modification time. */
  @Override
  public boolean postdatesRebuild(FileStat stat) {
    long writeMillis =
        TimeUnit.NANOSECONDS.toMillis(Math.min(stat.modifiedNanos(), stat.getLastChangeNanos()));
    // A time in the future is from before a step of the clock.
    return stat.type() == FileStat.Type.FILE
        && writeMillis > state.context().index().getMetadata().getRebuildStartMillis()
        && writeMillis <= state.context().environment().clock().getWallMillis();
  }

  @Override
  public Optional<Duration> findRetryDelay() {
    return Optional.ofNullable(task.getChange().retryNanos)
        .map(retryNanos ->
            Duration.ofNanos(Math.max(0, retryNanos - state.context().getMonotonicNanos())));
  }

  @Override
  public boolean mayBeObsolete(SpooledFile spooled) {
    return state.context().index().getJournal().getUnverifiedSaves().containsFile(spooled)
        || state
            .restoreDetector()
            .mayBeObsolete(task, entry, spooled.snapshot().stat(), spooled.snapshot().hash());
  }

  @Override
  public boolean hasObstructingSave() {
    SpooledFile oldest = state.spool().findOldest(task.path);
    if (oldest == null || !oldest.isPredecessor() || !task.getChange().isGridFull) {
      return false;
    }
    return getDiskState() instanceof DiskState.Present present
        ? 2 * present.stat().size() < oldest.snapshot().stat().size()
        : getDiskState() instanceof DiskState.Absent && task.getChange().isRemovedWhileGridFull;
  }

  @Override
  public boolean hasSpooledPredecessor() {
    SpooledFile spooled = state.spool().findOldestSave(task.path);
    return spooled != null && spooled.isPredecessor();
  }

  @Override
  public boolean isSpooledPredecessorIgnored() {
    return hasSpooledPredecessor()
        && !hasSpooledDelete()
        && isSpooledBaseKnown()
        && state.context().filter().classifyPath(task.path, false) == PathFilter.Verdict.IGNORED;
  }

  @Override
  public boolean hasSpooledDelete() {
    return state.spool().findOldestRemoval(task.path) != null;
  }

  @Override
  public Optional<String> findDeletedAncestor() {
    return Optional.ofNullable(
        state.getQueuedDeletes().findDeletedRoot(PathKeys.getParent(task.path)));
  }

  @Override
  public boolean isRenamed(DiskState.Present present) {
    return task.getChange().isRenamed(present);
  }

  @Override
  public HeuristicDelay getRestoreDelay() {
    return state.restoreDetector().getDelay(task, state.catchUp());
  }

  @Override
  public HeuristicDelay getOpenFileDelay() {
    return state.restoreDetector().getOpenFileDelay(task);
  }

  @Override
  public boolean needsDelayedCopy(DiskState.Present present) {
    return (needsSpoolCopy(present) || isQueuedRename(present))
        && !present.stat().equals(task.getChange().delayedStat);
  }

  /** The rename of a conflict copy is a choice, and the history never had the copy's name. */
  private boolean isQueuedRename(DiskState.Present present) {
    RenameCandidates.Source source = task.getChange().renamedFrom;
    return source != null
        && source.file().copy() == null
        && isRenamed(present)
        && !canWrite()
        && mayDelete();
  }

  @Override
  public @Nullable LocalFile findRestoredFile(DiskState.Present present) {
    return state.restoreDetector().findRestoredFile(task, entry, present);
  }

  @Override
  public boolean isRemovedByRestore() {
    return state.restoreDetector().isRemovedByRestore(task);
  }

  @Override
  public boolean canWrite() {
    return state.context().log().findWriteProblem().isEmpty()
        && !state.spool().hasCommitted(task.path);
  }

  @Override
  public boolean precedesRetirement(long wallMillis) {
    return wallMillis < state.context().writeAccess().getRetirementMillis();
  }

  @Override
  public boolean mayDelete() {
    return state.context().writeAccess().isContinuousSince(task.getChange().generation);
  }

  @Override
  public boolean hasRecreatedAncestor() {
    return new RecreatedDirectories(state.context()).findAncestor(task.path) != null;
  }

  @Override
  public boolean hasPassedBarrier() {
    return state.barrier().hasPassed(task.getChange())
        || (state.context().index().getMetadata().isHashing()
            && getDiskStateAge().compareTo(REBUILD_BARRIER_TIMEOUT) >= 0);
  }

  @Override
  public boolean isSearchingRenames() {
    return state.suspensions().hasDirectories()
        || state.scans().isSearchingRenames()
        || state.scans().hasDeferredScans(ScanQueue.ChangeType.ABSENT);
  }

  /** The rebuild cannot end while waiting deletes pause its scan. */
  @Override
  public boolean isHoldingNewFiles() {
    FolderIndex index = state.context().index();
    if (!state.rebuild().scope().hasSyncedRoots()
        || state.table().getCounts().getChanges().isExhausted()) {
      return false;
    }
    Hash hash =
        getDiskState() instanceof DiskState.Spooled spooled
            ? spooled.file().snapshot().hash()
            : Objects.requireNonNull(entry.local()).snapshot().hash();
    return state.rebuild().hashing().mayHavePostponedNewFile()
        || index.getMoves().rebuildLookups().listUnmatchedPaths(hash).stream()
            .anyMatch(
                path -> state.getLocalState(index.getEntry(path)) instanceof LocalState.Unmatched);
  }

  @Override
  public boolean isMergingReachableLogs() {
    return state.catchUp().isMergingReachableLogs();
  }

  @Override
  public boolean isDraftIgnored() {
    Draft draft = task.getChange().draft;
    LocalFile removed = draft == null ? null : draft.findRemovedFile();
    LocalFile file = removed != null ? removed : entry.local();
    return draft != null
        && draft.item() != null
        && draft.findDisplacedBase() == null
        && (draft.spooled() == null || file == null || file.hasUnknownBase())
        && state.context().filter().classifyPath(task.path, draft.item() instanceof Item.Directory)
            == PathFilter.Verdict.IGNORED;
  }

  @Override
  public boolean precedesCatchUp() {
    Draft draft = task.getChange().draft;
    return draft != null && state.catchUp().isRunningSince(draft.saveMillis());
  }

  @Override
  public boolean isUnreadDocument() {
    return state.loadedDocuments().hasUnreadVersion(task.path)
        && state.isUsableDirectory(PathKeys.getParent(task.path));
  }

  @Override
  public boolean isCatchingUp() {
    return state.catchUp().isRunning() || entry.hasUnpublishedMove();
  }

  /** A large rename is searched only by home path, which bounds the cost of a save. */
  @Override
  public boolean hasUnpublishedMove() {
    if (hasSpooledDelete()) {
      return state.getQueuedDeletes().awaitsMove(task.path);
    }
    FolderIndex index = state.context().index();
    long moveCount = index.getCount(Counter.UNPUBLISHED_MOVES);
    if (task.path.equals(PathFilter.IGNORE_FILE_PATH)
        && getChangeAge().compareTo(MAX_RULE_DELAY) < 0
        && (moveCount > 0 || isSearchingRenames())) {
      // A rule that follows a rename would uncover other devices' files if it arrived first.
      return true;
    }
    if (moveCount == 0 || entry.hasUnpublishedMove()) {
      return moveCount > 0;
    }
    Stream<FileState> files =
        moveCount > FolderLog.MAX_SAVE_RECORD_COUNT
            ? index.listHomeFiles(task.path).stream()
            : index
                .listPaths(PathSet.UNPUBLISHED_MOVES, "", FolderLog.MAX_SAVE_RECORD_COUNT)
                .stream()
                .flatMap(path -> index.listFiles(path).stream());
    return files
        .map(FileState::findUnpublishedLocation)
        .filter(Objects::nonNull)
        .anyMatch(location -> FileState.getMove(location).sourcePath().equals(task.path));
  }

  @Override
  public boolean mayBeRenamed() {
    LocalChange change = task.getChange();
    FileStat stat = change.newFileStat;
    // A rename raises the change time. One of an ancestor is normally found within the timeout.
    return change.mayBeRenamed
        && change.renamedFrom == null
        && (getChangeAge().compareTo(DIRECTORY_RENAME_TIMEOUT) < 0
            || change.isMovedIn
            || (stat != null && stat.changeNanos() != stat.modifiedNanos()));
  }

  @Override
  public boolean isLockedMovedDocument() {
    return state.context().lockNames().listKnownNames(PathKeys.getParent(task.path)).stream()
            .anyMatch(lockName -> IgnoreRules.isLockFor(lockName, PathKeys.getName(task.path)))
        && new MergedMoves(state.context().index()).findTarget(task.path) != null;
  }

  @Override
  public boolean isSuspended() {
    return state.suspensions().containsPath(task.path);
  }

  @Override
  public HeuristicDelay getDeleteBurstDelay() {
    LocalChange change = task.getChange();
    return state
        .deleteBurst()
        .getDelay(
            change.getStateStartNanos(),
            state.context().getMonotonicNanos(),
            /* mayHold= */ change.barrierRound == 0);
  }

  @Override
  public Optional<String> findBlockedTarget() {
    return state.blockedTargets().findTarget(Objects.requireNonNull(entry.local()).removedMillis());
  }

  @Override
  public @Nullable Partner findPartner() {
    PathTask partner = task.getChange().partner;
    return partner == null
        ? null
        : new Partner(partner.path, partner.getChange().draft != null, partner.isExempt);
  }

  @Override
  public @Nullable Partner findSuccessor() {
    if (getDiskState() instanceof DiskState.Spooled(SpooledFile removed, _)) {
      // A new file that waits for a delete in the spool, directly or through a move, may wait for
      // this one.
      return state.renameCandidates().listTargets(task.path, removed.snapshot().stat()).stream()
          .filter(target ->
              state.getQueuedDeletes().findDeletedRoot(target.path) == null
                  && !new PublishView(state, target, state.context().index().getEntry(target.path))
                      .hasUnpublishedMove()
                  && !awaitsDelete(target, task.path))
          .map(target -> new Partner(target.path, false, target.isExempt))
          .findFirst()
          .orElse(null);
    }
    for (PathTask target :
        entry.isLocalDirectory()
            ? state.renameCandidates().listReplacedFileTargets(entry)
            : state.renameCandidates().listTargets(entry)) {
      if (!awaitsDelete(target, task.path)) {
        return new Partner(target.path, false, target.isExempt);
      }
    }
    PathTask postponed = findPostponedTarget();
    if (postponed != null) {
      return new Partner(postponed.path, false, postponed.isExempt);
    }
    String recoveredPath = state.renameCandidates().findRecoveredTarget(task.path);
    PathTask recovered = recoveredPath == null ? null : state.table().findTask(recoveredPath);
    return recoveredPath == null || (recovered != null && awaitsDelete(recovered, task.path))
        ? null
        : new Partner(recoveredPath, false, recovered != null && recovered.isExempt);
  }

  /** Returns the new name of this directory, if invalid ignore rules postpone its rename. */
  private @Nullable PathTask findPostponedTarget() {
    if (!entry.isLocalDirectory() || findIgnoreFileProblem().isEmpty()) {
      return null;
    }
    DirectoryInodes inodes = state.context().index().getMoves().inodes();
    return state
        .table()
        .streamTasks()
        .filter(target -> {
          FileStat stat = target.change == null ? null : target.change.directoryStat;
          DirectoryInodes.Directory known =
              stat == null || target.equals(task) ? null : inodes.findDirectory(stat.inode());
          return stat != null && known != null && known.isAt(task.path, stat);
        })
        .filter(target -> !awaitsDelete(target, task.path))
        .findFirst()
        .orElse(null);
  }

  @Override
  public Optional<String> findPrecedingPath() {
    // Either half of a pair seals both.
    Stream<PathTask> newNames =
        Stream.concat(Stream.of(task), Stream.ofNullable(task.getChange().partner))
            .filter(member -> member.vanishedStat == null)
            .flatMap(member ->
                Stream.concat(
                    streamPredecessorTargets(member),
                    Stream.ofNullable(findReplacingAncestor(member))));
    return Stream.concat(newNames, new CopyOwners(state).streamRenamedCopies(entry))
        .filter(target ->
            !target.equals(task)
                && !target.equals(task.getChange().partner)
                && !target.isStalled()
                && !state.table().awaitsTask(target, task))
        .map(target -> target.path)
        .findFirst();
  }

  private @Nullable PathTask findReplacingAncestor(PathTask member) {
    for (String path = PathKeys.getParent(member.path);
        !path.isEmpty();
        path = PathKeys.getParent(path)) {
      PathTask ancestor = state.table().findTask(path);
      LocalFile row =
          ancestor == null
                  || ancestor.change == null
                  || ancestor.isWaitingFor(WaitCondition.CHILD_CHANGES)
              ? null
              : state.context().index().getEntry(path).local();
      if (row != null
          && row.isDirectory()
          && !row.isRemoved()
          && row.version() != null
          && !(row.version().item() instanceof Item.Directory)) {
        return ancestor;
      }
    }
    return null;
  }

  private Stream<PathTask> streamPredecessorTargets(PathTask member) {
    Entry memberEntry = state.context().index().getEntry(member.path);
    if (memberEntry.isLocalDirectory()) {
      return state.renameCandidates().listReplacedFileTargets(memberEntry).stream();
    }
    LocalFile file = memberEntry.local();
    return file == null || file.version() == null
        ? Stream.empty()
        : state.renameCandidates().listTargets(memberEntry).stream()
            .filter(target ->
                file.snapshot()
                    .hasSizeAndTimeOf(Objects.requireNonNull(target.getChange().newFileStat)));
  }

  @Override
  public boolean isSuccessorUnacknowledged() {
    PathTask successor = task.install.lastAwaitedTask;
    String copyTargetPath = task.getChange().copyTargetPath;
    return (successor != null && state.outbox().containsPath(successor.path))
        || (copyTargetPath != null && state.outbox().containsPath(copyTargetPath))
        || new CopyOwners(state).hasRejectedNewName(entry, task.getChange().draft);
  }

  /**
   * A file that replaces a directory waits for the deletes below it, and so for their successors.
   */
  private boolean awaitsDelete(PathTask target, String deletedPath) {
    return awaitsDelete(target, deletedPath, new HashSet<>());
  }

  /** A child can wait for the delete of its own directory, so the dependencies have cycles. */
  private boolean awaitsDelete(PathTask target, String deletedPath, Set<String> visitedPaths) {
    for (String path = PathKeys.getParent(deletedPath);
        !path.isEmpty() && visitedPaths.add(path);
        path = PathKeys.getParent(path)) {
      if (path.equals(target.path)
          || state.table().listDependents(path).stream()
              .filter(other ->
                  other.isWaitingFor(WaitCondition.RENAME_PARTNER)
                      && other.getChange().partner == null)
              .anyMatch(other -> awaitsDelete(target, other.path, visitedPaths))) {
        return true;
      }
    }
    return false;
  }

  @Override
  public LocalChildren getLocalChildren() {
    if (state.table().getRowChanges().hasTasks(task.path)) {
      return state.table().getRowChanges().listTasks(task.path).stream()
              .anyMatch(child -> child.isExempt)
          ? LocalChildren.BLOCKED
          : LocalChildren.CHANGED;
    }
    return state.context().index().listChildren(task.path).stream()
            .anyMatch(child -> child.local() != null)
        ? LocalChildren.UNOBSERVED
        : LocalChildren.NONE;
  }

  @Override
  public Owner getOwner() {
    return new CopyOwners(state).classifyOwner(Objects.requireNonNull(entry.local()));
  }

  @Override
  public Step.@Nullable Match findMatch() {
    if (task.install.isMatchRejected) {
      return null;
    }
    Step.Match match = state.rebuild().matcher().findMatch(entry);
    InstallProgress.Proposal proposal = task.install.proposal;
    return match == null
            && proposal != null
            && proposal
                .match()
                .file()
                .snapshot()
                .hasContentOf(Objects.requireNonNull(entry.local()).snapshot())
        ? proposal.match()
        : match;
  }
}
