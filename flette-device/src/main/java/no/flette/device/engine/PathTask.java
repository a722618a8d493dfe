package no.flette.device.engine;

import java.util.Objects;
import no.flette.device.reconcile.Step;
import no.flette.device.reconcile.WaitCondition;
import no.flette.device.work.BlockedPath;
import no.flette.device.work.Generations;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/** One unfinished path: what the {@link Reconciler} needs to know beyond the index. */
final class PathTask {
  /** Why the main file is reserved. At most one such step is in progress per path. */
  enum Status {
    IDLE,
    /** A read is queued, and will see every change made until it starts. */
    QUEUED,
    RUNNING,
    /** An install is changing the disk, which is then no evidence of an edit. */
    SWAPPING
  }

  final String path;
  final long createdNanos;
  Lane lane;
  Status status = Status.IDLE;
  boolean isReady;
  Step.@Nullable Wait wait;
  Scheduler.@Nullable Timer timer;

  /** Stays set during retries, so that the path is always either awaited or reported. */
  @Nullable BlockedPath blockage;

  /** Whether waits skip the path. A request ends that until the path is blocked again. */
  boolean isExempt;

  /** Set while the disk may differ from the index. */
  @Nullable LocalChange change;

  /** What was last seen at the path, if the last scan, even a deferred one, has found it absent. */
  @Nullable FileStat vanishedStat;

  /**
   * Since when the scans have found the path absent, also while its spooled saves are published.
   */
  @Nullable Long absentSinceNanos;

  /** Since when the reads have found a save that is neither published nor queued in the spool. */
  @Nullable Long saveReadNanos;

  /** The file that a scan last found at the path. */
  @Nullable FileStat savedStat;

  /** Whether the {@link SaveMonitor} has yet to offer the last write of that file to the spool. */
  boolean hasUncopiedSave;

  /** When the last local change ended. */
  @Nullable Long changeEndNanos;

  /** The lane of the last change that this task has sealed. An install can raise {@link #lane}. */
  @Nullable Lane sealedLane;

  /** The generation of a scan result that arrived during a step, and must be repeated. */
  long rescanGeneration = Generations.NONE;

  /**
   * Whether that scan must compare the content, because the step may have read it before a write.
   */
  boolean hasDeferredWrite;

  long installGeneration = Generations.NONE;
  final InstallProgress install = new InstallProgress();

  /** What {@link TaskCounts} has counted for this task. */
  TaskCounts.Share share = TaskCounts.Share.NONE;

  PathTask(String path, Lane lane, long createdNanos) {
    this.path = path;
    this.lane = lane;
    this.createdNanos = createdNanos;
  }

  LocalChange getChange() {
    return Objects.requireNonNull(change);
  }

  boolean isWaitingFor(WaitCondition condition) {
    return wait != null && wait.condition() == condition;
  }

  /** Returns whether the path may make no progress for a long time. */
  boolean isStalled() {
    return isExempt || (wait != null && wait.condition().isIndefinite());
  }
}
