package no.flette.device.task;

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
public final class PathTask {
  /** Why the main file is reserved. At most one such step is in progress per path. */
  public enum Status {
    IDLE,
    /** A read is queued, and will see every change made until it starts. */
    QUEUED,
    RUNNING,
    /** An install is changing the disk, which is then no evidence of an edit. */
    SWAPPING
  }

  public final String path;
  public final long createdNanos;
  public Lane lane;
  public Status status = Status.IDLE;
  public boolean isReady;
  public Step.@Nullable Wait wait;
  Scheduler.@Nullable Timer timer;

  /** Stays set during retries, so that the path is always either awaited or reported. */
  public @Nullable BlockedPath blockage;

  /** Whether waits skip the path. A request ends that until the path is blocked again. */
  public boolean isExempt;

  /** Set while the disk may differ from the index. */
  public @Nullable LocalChange change;

  /** What was last seen at the path, if the last scan, even a deferred one, has found it absent. */
  public @Nullable FileStat vanishedStat;

  /**
   * Since when the scans have found the path absent, also while its spooled saves are published.
   */
  public @Nullable Long absentSinceNanos;

  /** Since when the reads have found a save that is neither published nor queued in the spool. */
  public @Nullable Long saveReadNanos;

  /** The file that a scan last found at the path. */
  public @Nullable FileStat savedStat;

  /** Whether the {@code SaveMonitor} has yet to offer the last write of that file to the spool. */
  public boolean hasUncopiedSave;

  /** When the last local change ended. */
  public @Nullable Long changeEndNanos;

  /** The lane of the last change that this task has sealed. An install can raise {@link #lane}. */
  public @Nullable Lane sealedLane;

  /** The generation of a scan result that arrived during a step, and must be repeated. */
  public long rescanGeneration = Generations.NONE;

  /**
   * Whether that scan must compare the content, because the step may have read it before a write.
   */
  public boolean hasDeferredWrite;

  public long installGeneration = Generations.NONE;
  public final InstallProgress install = new InstallProgress();

  /** What {@link TaskCounts} has counted for this task. */
  public TaskCounts.Share share = TaskCounts.Share.NONE;

  PathTask(String path, Lane lane, long createdNanos) {
    this.path = path;
    this.lane = lane;
    this.createdNanos = createdNanos;
  }

  public LocalChange getChange() {
    return Objects.requireNonNull(change);
  }

  public boolean isWaitingFor(WaitCondition condition) {
    return wait != null && wait.condition() == condition;
  }

  /** Returns whether the path may make no progress for a long time. */
  public boolean isStalled() {
    return isExempt || (wait != null && wait.condition().isIndefinite());
  }
}
