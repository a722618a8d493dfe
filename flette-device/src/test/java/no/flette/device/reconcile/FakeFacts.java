package no.flette.device.reconcile;

import static no.flette.device.Versions.createLocalFile;
import static no.flette.device.Versions.createVersion;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.LocalFile;
import no.flette.device.index.SpooledFile;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/** The facts of a synced file on a device that is online. A test changes the fields it needs. */
final class FakeFacts implements PublishFacts, InstallFacts {
  static final LocalFile FILE = createLocalFile(createVersion(1), null);

  Lane lane = Lane.INTERACTIVE;
  @Nullable LocalFile file = FILE;
  RebuildPhase phase = RebuildPhase.DONE;
  boolean isUnacknowledged;
  DiskState disk = new DiskState.Unchanged();
  boolean isFresh = true;
  Duration age = Duration.ofMinutes(1);
  int failureCount = 1;
  PathFilter.Verdict verdict = PathFilter.Verdict.SYNCED;
  @Nullable String ignoreFileProblem;
  boolean isAwaitingIgnoreRules;
  boolean hasSpooledSave;
  boolean isOfferedToSpool;
  @Nullable Duration retryDelay;
  boolean canWrite = true;
  boolean mayDelete = true;
  boolean hasPassedBarrier = true;
  @Nullable String precedingPath;
  boolean needsDelayedCopy;

  boolean isSearchingRenames;
  boolean mayBeRenamed;
  boolean isSuspended;
  boolean isSuccessorUnacknowledged;
  boolean isCatchingUp;
  boolean isHoldingNewFiles;
  boolean hasUnpublishedMove;
  HeuristicDelay burstDelay = HeuristicDelay.NONE;
  @Nullable String blockedTarget;
  @Nullable Partner partner;
  LocalChildren localChildren = LocalChildren.NONE;
  Owner owner = Owner.OTHER_VERSION;
  Step.@Nullable Match match;
  Plan plan = Plan.COMPLETE;
  @Nullable String changingOwner;
  Move move = new Move.None();
  boolean isRequired;
  @Nullable Outcome failure;
  Name name = Name.UNKNOWN;
  @Nullable String nameProblem;
  Parent parent = new Parent.Present();
  Children children = new Children(true, List.of());
  Download download = Download.NOT_STARTED;
  @Nullable String prerequisite;

  @Override
  public String getPath() {
    return "f";
  }

  @Override
  public @Nullable String getDiskName() {
    return null;
  }

  @Override
  public boolean isSearchingRenames() {
    return isSearchingRenames;
  }

  @Override
  public boolean mayBeRenamed() {
    return mayBeRenamed;
  }

  @Override
  public boolean isSuccessorUnacknowledged() {
    return isSuccessorUnacknowledged;
  }

  @Override
  public boolean isUnreadDocument() {
    return false;
  }

  @Override
  public boolean isLockedMovedDocument() {
    return false;
  }

  @Override
  public boolean isSuspended() {
    return isSuspended;
  }

  @Override
  public boolean hasUnpublishedMove() {
    return hasUnpublishedMove;
  }

  @Override
  public boolean isHoldingNewFiles() {
    return isHoldingNewFiles;
  }

  @Override
  public boolean isMergingReachableLogs() {
    return false;
  }

  @Override
  public boolean isDraftIgnored() {
    return false;
  }

  @Override
  public boolean isSpooledPredecessorIgnored() {
    return false;
  }

  @Override
  public boolean precedesCatchUp() {
    return isCatchingUp();
  }

  @Override
  public boolean isCatchingUp() {
    return isCatchingUp;
  }

  @Override
  public Move getMove() {
    return move;
  }

  @Override
  public Lane getLane() {
    return lane;
  }

  @Override
  public LocalState getLocalState() {
    return LocalState.of(file, phase, isUnacknowledged);
  }

  @Override
  public RebuildPhase getRebuildPhase() {
    return phase;
  }

  @Override
  public DiskState getDiskState() {
    return disk;
  }

  @Override
  public boolean isFresh() {
    return isFresh;
  }

  @Override
  public Duration getDiskStateAge() {
    return age;
  }

  @Override
  public Duration getChangeAge() {
    return age;
  }

  @Override
  public int getFailureCount() {
    return failureCount;
  }

  @Override
  public int getReadFailureCount() {
    return failureCount;
  }

  @Override
  public PathFilter.Verdict getVerdict() {
    return verdict;
  }

  @Override
  public Optional<String> findIgnoreFileProblem() {
    return Optional.ofNullable(ignoreFileProblem);
  }

  @Override
  public boolean isAwaitingIgnoreRules() {
    return isAwaitingIgnoreRules;
  }

  @Override
  public boolean hasSpooledSave() {
    return hasSpooledSave;
  }

  @Override
  public boolean isSpooledBaseKnown() {
    return !(getLocalState() instanceof LocalState.Unmatched);
  }

  @Override
  public boolean needsSpoolCopy(DiskState.Present present) {
    return !isOfferedToSpool && partner == null;
  }

  @Override
  public boolean postdatesRebuild(FileStat stat) {
    return false;
  }

  @Override
  public Optional<Duration> findRetryDelay() {
    return Optional.ofNullable(retryDelay);
  }

  @Override
  public boolean mayBeObsolete(SpooledFile spooled) {
    return false;
  }

  @Override
  public boolean hasObstructingSave() {
    return false;
  }

  @Override
  public boolean hasSpooledDelete() {
    return false;
  }

  @Override
  public Optional<String> findDeletedAncestor() {
    return Optional.empty();
  }

  @Override
  public boolean isRenamed(DiskState.Present present) {
    return partner != null;
  }

  @Override
  public boolean hasSpooledPredecessor() {
    return hasSpooledSave;
  }

  @Override
  public boolean canWrite() {
    return canWrite;
  }

  @Override
  public HeuristicDelay getRestoreDelay() {
    return burstDelay;
  }

  @Override
  public HeuristicDelay getOpenFileDelay() {
    return burstDelay;
  }

  @Override
  public boolean needsDelayedCopy(DiskState.Present present) {
    return needsDelayedCopy;
  }

  @Override
  public Optional<String> findPrecedingPath() {
    return Optional.ofNullable(precedingPath);
  }

  @Override
  public @Nullable LocalFile findRestoredFile(DiskState.Present present) {
    return null;
  }

  @Override
  public boolean isRemovedByRestore() {
    return false;
  }

  @Override
  public Partner findSuccessor() {
    return null;
  }

  @Override
  public boolean precedesRetirement(long wallMillis) {
    return false;
  }

  @Override
  public boolean mayDelete() {
    return mayDelete;
  }

  @Override
  public boolean hasRecreatedAncestor() {
    return false;
  }

  @Override
  public boolean hasPassedBarrier() {
    return hasPassedBarrier;
  }

  @Override
  public HeuristicDelay getDeleteBurstDelay() {
    return burstDelay;
  }

  @Override
  public Optional<String> findBlockedTarget() {
    return Optional.ofNullable(blockedTarget);
  }

  @Override
  public @Nullable Partner findPartner() {
    return partner;
  }

  @Override
  public LocalChildren getLocalChildren() {
    return localChildren;
  }

  @Override
  public Owner getOwner() {
    return owner;
  }

  @Override
  public Step.@Nullable Match findMatch() {
    return match;
  }

  @Override
  public Plan getPlan() {
    return plan;
  }

  @Override
  public @Nullable Operation findOperation() {
    return plan.findOperation(getPath());
  }

  @Override
  public boolean isBackupOfOpenDocument() {
    return false;
  }

  @Override
  public boolean isOwnLocklessSave() {
    return false;
  }

  @Override
  public boolean isEviction() {
    return verdict == PathFilter.Verdict.UNSELECTED;
  }

  @Override
  public Optional<Duration> findTimeSinceChange() {
    return Optional.of(age);
  }

  @Override
  public Duration getAge() {
    return age;
  }

  @Override
  public Optional<String> findChangingOwner() {
    return Optional.ofNullable(changingOwner);
  }

  @Override
  public boolean isRequired() {
    return isRequired;
  }

  @Override
  public @Nullable Outcome findFailure() {
    return failure;
  }

  @Override
  public boolean isFailureFresh() {
    return isFresh;
  }

  @Override
  public Name getName() {
    return name;
  }

  @Override
  public Optional<String> findNameProblem() {
    return Optional.ofNullable(nameProblem);
  }

  @Override
  public Parent getParent() {
    return parent;
  }

  @Override
  public Children getChildren() {
    return children;
  }

  @Override
  public Download getDownload() {
    return download;
  }

  @Override
  public Optional<String> findFetchPrerequisite() {
    return Optional.ofNullable(prerequisite);
  }

  @Override
  public Optional<String> findSwapPrerequisite() {
    return Optional.ofNullable(prerequisite);
  }
}
