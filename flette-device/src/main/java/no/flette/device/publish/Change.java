package no.flette.device.publish;

import java.util.Objects;
import no.flette.device.publish.Activity.QueueReason;
import no.flette.device.work.WorkToken;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * A path whose local state may differ from the index. While it exists nothing is installed at the
 * path, so the base of the edit stays what it was when the edit was made.
 */
final class Change {
  enum State {
    /** Waits for a capture. */
    QUEUED,
    /** Is being captured, uploaded or sealed. */
    ACTIVE,
    /** Waits for a timer or a new hint. */
    DELAYED,
    /** Is a directory that waits for its children's changes. */
    PARKED,
    /** Is confirmed, and waits until the folder can be written. */
    STALLED,
    /** Is uploaded, and waits for the other half of its rename. */
    AWAITING_PARTNER
  }

  final String path;
  final long createdNanos;
  State state = State.ACTIVE;
  Lane lane;
  @Nullable String diskName;

  /** The size at the last observation; it selects the transfer class. */
  long size;

  /** Null while the change is blocked, since callers do not wait for blocked paths. */
  @Nullable WorkToken token;

  /** Set if the path was nominated again after the capture began. */
  @Nullable WorkToken rescanToken;

  Scheduler.@Nullable Timer timer;
  int failureCount;

  /** Excludes failures of the grid, so that one read error after an outage ends no wait. */
  int readFailureCount;

  @Nullable Long absentSinceNanos;

  /** The metadata when the file was last found open for writing, and since when it is the same. */
  @Nullable FileStat openStat;

  long openStatSinceNanos;

  /** When the file was first found open for writing. */
  long openSinceNanos;

  /** The last capture, if it showed new content. */
  Capture.@Nullable Present modification;

  /** What the file was under another name. */
  RenameTracker.@Nullable RenameSource renamedFrom;

  boolean isReuseDisabled;

  /** The other half of a rename; both are sealed into one segment. */
  @Nullable Change partner;

  @Nullable Draft draft;

  Change(String path, Lane lane, long createdNanos) {
    this.path = path;
    this.lane = lane;
    this.createdNanos = createdNanos;
  }

  QueueReason getQueueReason() {
    return switch (state) {
      case QUEUED, PARKED, AWAITING_PARTNER -> QueueReason.BACKLOG;
      case ACTIVE -> QueueReason.UPLOAD;
      case DELAYED -> failureCount > 0 ? QueueReason.RETRY : QueueReason.APPLICATION;
      case STALLED -> QueueReason.FOLDER_PROBLEM;
    };
  }

  Draft getDraft() {
    return Objects.requireNonNull(draft);
  }

  WorkToken forkToken() {
    return Objects.requireNonNull(token).forkToken();
  }
}
