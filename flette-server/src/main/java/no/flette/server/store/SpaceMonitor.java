package no.flette.server.store;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileSystem;

/**
 * Tracks the capacity, and whether the disk is full. It learns the latter from refused writes, and
 * then polls.
 */
public final class SpaceMonitor {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);

  /**
   * The hysteresis, as a fraction of the reserve. Each change makes the peers rescan their logs.
   */
  private static final int RESUME_MARGIN_DIVISOR = 16;

  private final Scheduler scheduler;
  private final FileSystem fileSystem;
  private final VolumeIndex volumes;
  private final long reservedBytes;
  private long capacityBytes;
  private Runnable listener = () -> {};
  private long resumeBytes;
  private long refusedBytes;
  private boolean isPollScheduled;

  SpaceMonitor(Scheduler scheduler, FileSystem fileSystem, VolumeIndex volumes, long reservedBytes)
      throws IOException {
    this.scheduler = scheduler;
    this.fileSystem = fileSystem;
    this.reservedBytes = reservedBytes;
    this.volumes = volumes;
    recordUsableBytes(fileSystem.getUsableBytes());
  }

  /**
   * Runs {@code newListener} now, when the disk becomes or stops being full, and after each poll.
   */
  public void startMonitoring(Runnable newListener) {
    listener = newListener;
    listener.run();
  }

  /** Returns whether not even a repair fits above the reserve. */
  public boolean isFull() {
    return resumeBytes > 0;
  }

  /** Also true if only some folder or device has reached its {@link SpaceQuota}. */
  public boolean isRefusingWrites() {
    return isFull() || refusedBytes > 0;
  }

  /**
   * Returns the size of the volumes plus the free space above the reserve, when that was last read.
   */
  public long getCapacityBytes() {
    return Math.max(1, Math.max(capacityBytes, getUsedBytes()));
  }

  /** Returns the size of the live records. */
  public long getUsedBytes() {
    return volumes.getTotalLiveBytes();
  }

  /** Brings the state up to date, and returns the free space. */
  public CompletableFuture<Long> readUsableBytes() {
    return scheduler
        .offloadWork(Lane.BULK, fileSystem::getUsableBytes)
        .thenApply(usableBytes -> {
          boolean wasFull = isFull();
          resumeBytes = usableBytes < resumeBytes ? resumeBytes : 0;
          refusedBytes = usableBytes < refusedBytes ? refusedBytes : 0;
          recordUsableBytes(usableBytes);
          if (wasFull && !isFull()) {
            // A status must not show free space before the repairs that were postponed for it.
            listener.run();
          }
          return usableBytes;
        });
  }

  void recordRefusal(DiskFullException refusal, long writeBytes) {
    refusedBytes = refusal.getRequiredBytes();
    checkFit(refusal.getUsableBytes(), writeBytes);
  }

  private void recordUsableBytes(long usableBytes) {
    capacityBytes = volumes.getTotalBytes() + usableBytes - reservedBytes;
    checkFit(usableBytes, 1);
  }

  private void checkFit(long usableBytes, long writeBytes) {
    if (usableBytes >= reservedBytes + writeBytes) {
      return;
    }
    if (!isFull()) {
      scheduler.execute(listener);
    }
    resumeBytes =
        Math.max(
            resumeBytes,
            reservedBytes + Math.max(writeBytes, reservedBytes / RESUME_MARGIN_DIVISOR));
    schedulePoll();
  }

  private void pollSpace() {
    isPollScheduled = false;
    scheduler.observeFuture(
        readUsableBytes(),
        _ -> {
          listener.run();
          schedulePoll();
        },
        _ -> schedulePoll());
  }

  private void schedulePoll() {
    if (isFull() && !isPollScheduled) {
      isPollScheduled = true;
      scheduler.scheduleTask(POLL_INTERVAL, this::pollSpace);
    }
  }
}
