package no.flette.device.reconcile;

import java.time.Duration;
import java.util.Optional;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.LocalFile;
import no.flette.device.index.SpooledFile;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/** What the decisions on a path's local change depend on. No method has a side effect. */
public interface PublishFacts {
  /** The other half of a rename. */
  record Partner(String path, boolean isStored, boolean isBlocked) {}

  /** The children of a directory that is gone. */
  enum LocalChildren {
    NONE,
    /** Some are indexed, and none is known to have changed. */
    UNOBSERVED,
    CHANGED,
    /** The change of one is blocked. */
    BLOCKED
  }

  /** The main file beside a conflict copy. */
  enum Owner {
    /** It is gone, is a directory, was saved since, or shows or has outlived the copy's version. */
    NO_OTHER_VERSION,
    /** A swap, a read or a commit of it is in progress. */
    CHANGING,
    OTHER_VERSION
  }

  String getPath();

  /** Returns the name on disk, if it is not in NFC. */
  @Nullable String getDiskName();

  LocalState getLocalState();

  RebuildPhase getRebuildPhase();

  DiskState getDiskState();

  /** Returns whether the disk state is the result of the step that has just ended. */
  boolean isFresh();

  /** Returns for how long every observation has had the same result. */
  Duration getDiskStateAge();

  /** Returns the time since the local change was first suspected. */
  Duration getChangeAge();

  /** Returns the number of failed reads and uploads since the change began. */
  int getFailureCount();

  int getReadFailureCount();

  PathFilter.Verdict getVerdict();

  Optional<String> findIgnoreFileProblem();

  boolean isAwaitingIgnoreRules();

  boolean hasSpooledSave();

  /** Returns whether the oldest spooled save has a base that does not depend on a match. */
  boolean isSpooledBaseKnown();

  /** Returns whether {@code present} is a save that was neither copied to the spool nor refused. */
  boolean needsSpoolCopy(DiskState.Present present);

  /** Returns whether the file with {@code stat} was written after the index rebuild began. */
  boolean postdatesRebuild(FileStat stat);

  /** Returns the rest of the backoff, if the servers have rejected the change. */
  Optional<Duration> findRetryDelay();

  /**
   * Returns whether full servers have rejected the oldest spooled save, and the user has since
   * removed the file or reduced it to less than half of that size.
   */
  boolean hasObstructingSave();

  /** Returns whether this device may have published {@code spooled} before it was rolled back. */
  boolean mayBeObsolete(SpooledFile spooled);

  /** Returns whether the spool has the delete of a former file at the path. */
  boolean hasSpooledDelete();

  /** Returns whether an ancestor was deleted and created again, and still has its former row. */
  boolean hasRecreatedAncestor();

  /** Returns an ancestor that has such a delete. */
  Optional<String> findDeletedAncestor();

  /** Returns whether {@code present} is the unchanged file that another path had. */
  boolean isRenamed(DiskState.Present present);

  /** Returns whether a spooled save is the base of the working copy's file. */
  boolean hasSpooledPredecessor();

  /** Returns whether the next spooled entry is a save with a known base at an ignored path. */
  boolean isSpooledPredecessorIgnored();

  /** Returns whether the folder is writable, and no spooled save of the path can still be lost. */
  boolean canWrite();

  /** Returns how long the change may be part of a backup that is being restored. */
  HeuristicDelay getRestoreDelay();

  /** Returns how long the open file may be half restored. */
  HeuristicDelay getOpenFileDelay();

  /** Returns whether no copy of {@code present} was attempted during its delay. */
  boolean needsDelayedCopy(DiskState.Present present);

  /**
   * Returns the row for {@code present}, if it is a replaced version that a restore has written.
   */
  @Nullable LocalFile findRestoredFile(DiskState.Present present);

  boolean isRemovedByRestore();

  /**
   * Returns whether the log is being merged after an absence, or the path has an unpublished move.
   */
  boolean isCatchingUp();

  /**
   * Returns whether the stored change was made in an absence whose reachable logs are being merged.
   */
  boolean precedesCatchUp();

  /** Returns whether the logs of the reachable servers are being merged after an absence. */
  boolean isMergingReachableLogs();

  /** Returns whether a rule now covers the stored content, which a read would then not upload. */
  boolean isDraftIgnored();

  /** Returns whether a rebuild holds back a new file that may be this removed one. */
  boolean isHoldingNewFiles();

  /** Returns whether a move from or to this path is not published yet. */
  boolean hasUnpublishedMove();

  /** Returns whether the device has had write access ever since the change may have been made. */
  boolean mayDelete();

  /** Returns whether the loss of write access is due to a retirement after {@code wallMillis}. */
  boolean precedesRetirement(long wallMillis);

  /** Returns whether the scans have reached every change that preceded the disk state. */
  boolean hasPassedBarrier();

  /** Returns whether a large scan may still find the other half of a rename. */
  boolean isSearchingRenames();

  /** Returns whether the new file's metadata suggests that it had another name. */
  boolean mayBeRenamed();

  /** Returns whether the path or an ancestor is part of a rename that is being examined. */
  boolean isSuspended();

  /** Returns whether the file has a merged move that is not applied, and a lock file. */
  boolean isLockedMovedDocument();

  /**
   * Returns whether an editor may have loaded an earlier version, and can still save to the path.
   */
  boolean isUnreadDocument();

  /** Returns how long the current {@link DeleteBurst} lasts at least. */
  HeuristicDelay getDeleteBurstDelay();

  /** Returns a path that became blocked when the file vanished. */
  Optional<String> findBlockedTarget();

  @Nullable Partner findPartner();

  /** Returns an unpublished new file with the inode of the absent one, whatever its content. */
  @Nullable Partner findSuccessor();

  /** Returns whether that file was committed since, and a later commit could still overtake it. */
  boolean isSuccessorUnacknowledged();

  /**
   * Returns a path whose change must be sealed first: the new name of the file that this change
   * replaces, or an ancestor that replaces a file.
   */
  Optional<String> findPrecedingPath();

  LocalChildren getLocalChildren();

  Owner getOwner();

  Step.@Nullable Match findMatch();
}
