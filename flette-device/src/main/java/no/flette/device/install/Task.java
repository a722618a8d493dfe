package no.flette.device.install;

import java.util.List;
import no.flette.device.work.WorkToken;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;

/** A path whose working copy may differ from the grid's state. */
final class Task {
  enum State {
    /** Waits to be planned. */
    QUEUED,
    /** Has jobs in progress. */
    RUNNING,
    /** Waits for a timer, another task or a new request. */
    WAITING
  }

  final String path;
  State state = State.WAITING;
  Lane lane;

  /** Null while the path is blocked or held, since callers do not wait for such paths. */
  @Nullable WorkToken token;

  Scheduler.@Nullable Timer timer;
  int failureCount;

  /** When a local change was first found in the way. */
  @Nullable Long heldSinceNanos;

  /** Whether the task is planned even while the table is paused. */
  boolean isExpedited;

  boolean isOpen;

  /** Whether this directory is to be removed, and has entries that prevent that. */
  boolean hasUnsyncedChildren;

  /** Whether tasks of children ended because this directory could not be created. */
  boolean hasSkippedChildren;

  /** The tasks to wake when this one ends or fails. */
  @Nullable List<Task> dependents;

  /** The path that had this path's content before a rename. */
  @Nullable String renameSource;

  /** The path that must get its copy of this file before this file is removed. */
  @Nullable String renameTarget;

  /** The task that waits to take over this path's file when it is removed. */
  @Nullable Task moveTarget;

  @Nullable Resolution resolution;

  /** A file from an attempt that failed, kept so that a retry downloads nothing. */
  InstallJob.@Nullable StagedFile staged;

  int runningJobCount;

  /** Whether one of the current jobs was applied. */
  boolean hasProgress;

  /** Whether the path was requested since the task last entered {@link State#RUNNING}. */
  boolean isRequestedAgain;

  @Nullable Outcome failure;

  Task(String path, Lane lane) {
    this.path = path;
    this.lane = lane;
  }
}
