package no.flette.server.store;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileSystem;

/** Tracks whether the disk is full. It learns that from refused writes, and then polls. */
public final class SpaceMonitor {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);

  /**
   * The hysteresis, as a fraction of the reserve. Each change makes the peers rescan their logs.
   */
  private static final int RESUME_MARGIN_DIVISOR = 16;

  private final Scheduler scheduler;
  private final FileSystem fileSystem;
  private final long reservedBytes;
  private Runnable listener = () -> {};
  private long resumeBytes;
  private long refusedBytes;
  private boolean isPollScheduled;

  SpaceMonitor(Scheduler scheduler, FileSystem fileSystem, long reservedBytes) throws IOException {
    this.scheduler = scheduler;
    this.fileSystem = fileSystem;
    this.reservedBytes = reservedBytes;
    checkFit(fileSystem.getUsableBytes(), 1);
  }

  /** Runs {@code newListener} now, when the disk becomes full, and after each poll. */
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

  /** Brings the state up to date, and returns the free space. */
  public CompletableFuture<Long> readUsableBytes() {
    return scheduler
        .offloadWork(Lane.BULK, fileSystem::getUsableBytes)
        .thenApply(usableBytes -> {
          resumeBytes = usableBytes < resumeBytes ? resumeBytes : 0;
          refusedBytes = usableBytes < refusedBytes ? refusedBytes : 0;
          checkFit(usableBytes, 1);
          return usableBytes;
        });
  }

  void recordRefusal(DiskFullException refusal, long writeBytes) {
    refusedBytes = refusal.getRequiredBytes();
    checkFit(refusal.getUsableBytes(), writeBytes);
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
