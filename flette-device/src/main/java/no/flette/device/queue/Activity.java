package no.flette.device.queue;

import java.util.List;

/** The oldest changes that are not acknowledged, and the latest that are. */
public record Activity(List<QueuedPath> queued, List<SavedPath> saved) {

  /** A local change that is not acknowledged. */
  public record QueuedPath(String path, QueueReason reason) {}

  /** What a queued change waits for. */
  public enum QueueReason {
    /** Earlier changes. */
    BACKLOG,
    /** Its upload. */
    UPLOAD,
    /** The end of the application's writes. */
    APPLICATION,
    /** The next attempt after a failure. */
    RETRY,
    /** The end of the folder's problem, such as too few servers. */
    FOLDER_PROBLEM,
    /** The confirmation of its commit by the servers. */
    ACKNOWLEDGEMENT
  }

  /** A local change that was acknowledged at {@code timeMillis}, since the device started. */
  public record SavedPath(String path, boolean isDelete, long timeMillis) {}
}
