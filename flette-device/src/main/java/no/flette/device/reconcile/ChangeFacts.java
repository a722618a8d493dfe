package no.flette.device.reconcile;

import java.time.Duration;
import java.util.List;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.work.Backoff;
import org.jspecify.annotations.Nullable;

/** The {@link DiskState} of a path, with the values that the decision in that state needs. */
public sealed interface ChangeFacts {
  /** Returns the facts of a path whose {@code state} only requires another read; otherwise null. */
  static @Nullable ChangeFacts findRepeatedRead(
      DiskState state, boolean isFresh, int failureCount) {
    return switch (state) {
      case DiskState.Suspected _, DiskState.Absent _, DiskState.Queued _ -> null;
      case DiskState _ when !isFresh -> new Unread(false);
      case DiskState.Unsettled(Duration delay) -> new Retry(WaitCondition.SETTLING, delay);
      case DiskState.RootMissing _ ->
          new Retry(WaitCondition.READ_RETRY, Backoff.getDelay(failureCount - 1));
      case DiskState.Rejected _ ->
          new Retry(WaitCondition.UPLOAD_RETRY, Backoff.getDelay(failureCount - 1));
      case DiskState.Unreadable _, DiskState.OpenForWriting _, DiskState.Present _ -> null;
    };
  }

  /** The path has no local change. */
  record None() implements ChangeFacts {}

  /**
   * The path must be read.
   *
   * @param awaitsRenameSearch whether a running scan may find the former name of its new file
   */
  record Unread(boolean awaitsRenameSearch) implements ChangeFacts {}

  /** The last step must be repeated after {@code delay}. */
  record Retry(WaitCondition condition, Duration delay) implements ChangeFacts {}

  /**
   * Some process has the file open for writing.
   *
   * @param restoreDelay how long the file may be half restored
   * @param age the time since the change was first suspected
   */
  record Open(HeuristicDelay restoreDelay, Duration age) implements ChangeFacts {}

  /** The last of {@code failureCount} reads has failed with {@code error}. */
  record Unreadable(DiskState.Unreadable error, int failureCount, Duration retryDelay)
      implements ChangeFacts {}

  /** A save could be neither uploaded nor spooled. */
  record Unstored(boolean canWrite, Duration retryDelay) implements ChangeFacts {}

  /**
   * The step that has just ended has read {@code content}.
   *
   * @param diskName the name on disk, if it is not in NFC
   * @param age the time since the change was first suspected
   * @param hasNewBytes whether no known version has the content
   * @param needsCopy whether a private copy of the content is allowed, and none was attempted
   * @param ignoreFileProblem why the ignore rules are invalid
   */
  record Present(
      DiskState.Present content,
      @Nullable String diskName,
      Duration age,
      boolean hasNewBytes,
      boolean needsCopy,
      Children children,
      @Nullable String ignoreFileProblem,
      Origin origin,
      Recovery recovery)
      implements ChangeFacts {}

  /**
   * A scan or a read has found no entry.
   *
   * @param isFresh whether that is the result of the read that has just ended
   * @param age for how long every observation has found none
   * @param mayDelete whether the device had write access then, or alone knows the file
   * @param isHeldDocument whether an application may have vacated the name to save over an older
   *     version or at a former path
   * @param busyOwnerPath the main file of this conflict copy, during a swap or a rename of it
   */
  record Absent(
      boolean isFresh,
      Duration age,
      boolean mayDelete,
      boolean isHeldDocument,
      Children children,
      @Nullable String busyOwnerPath,
      @Nullable NewName newName,
      Evidence evidence)
      implements ChangeFacts {}

  /**
   * How a present entry relates to the changes of other paths.
   *
   * @param isOtherFile whether it came from another path, or with a recreated directory
   * @param unsettledSourcePath its former path, while its absence has not settled
   * @param precedingPath a path whose change must be captured first: the new name of the replaced
   *     file, or an ancestor that replaces a file
   * @param mayHaveNewParent whether it is new, and an ancestor may have been deleted and created
   *     again; or whether it has a row, and invalid ignore rules postpone the rename of an ancestor
   * @param awaitsScans whether it replaces an entry, and the scans may yet show what became of that
   * @param movingOwnerPath if it is a moved conflict copy, the uncaptured new path of its main file
   */
  record Origin(
      boolean isOtherFile,
      @Nullable String unsettledSourcePath,
      @Nullable String precedingPath,
      boolean mayHaveNewParent,
      boolean awaitsScans,
      @Nullable String movingOwnerPath) {}

  /**
   * What a rebuild of the index or the restore of a backup implies for a present entry.
   *
   * @param postdatesRebuild whether the file got its content after the rebuild began
   * @param restoredFile its row, if it is a replaced version that a restore has written
   */
  record Recovery(
      RebuildPhase phase,
      boolean postdatesRebuild,
      HeuristicDelay restoreDelay,
      @Nullable LocalFile restoredFile) {}

  /**
   * An uncaptured file that has the inode of an absent one.
   *
   * @param isPartner whether it is unchanged, so that both changes are captured as one action
   */
  record NewName(String path, boolean isPartner, boolean isBlocked) {}

  /**
   * What may show that an absence is no delete.
   *
   * @param isHoldingNewFiles whether a rebuild holds back a new file that may be the absent one
   * @param delays those of a possible removal of the root, and of a possible restore
   * @param hasPassedBarrier whether the scans have reached every change that preceded the absence
   * @param blockedTargetPath a path that became blocked when the file vanished
   */
  record Evidence(
      boolean isRemovedByRestore,
      boolean isHoldingNewFiles,
      List<HeuristicDelay> delays,
      boolean hasPassedBarrier,
      @Nullable String blockedTargetPath) {}

  /** The indexed children of a directory that is gone. */
  enum Children {
    NONE,
    /** None is known to have changed. */
    UNOBSERVED,
    CHANGED,
    /** The change of one is blocked. */
    BLOCKED
  }
}
