package no.flette.testkit.checker;

/**
 * Milliseconds since the start of the workload. The wall clock must be right at construction. After
 * that only the monotonic clock counts, so a test may set the machine's time.
 */
final class RunClock {
  private final long startEpochMillis;
  private final long startNanos;

  RunClock(long startEpochMillis) {
    this.startEpochMillis = startEpochMillis;
    this.startNanos =
        System.nanoTime() + (startEpochMillis - System.currentTimeMillis()) * 1_000_000;
  }

  long getMillis() {
    return Math.floorDiv(System.nanoTime() - startNanos, 1_000_000);
  }

  /** Returns how far the machine's wall clock is ahead of the true time. */
  long measureSkewMillis() {
    return System.currentTimeMillis() - startEpochMillis - getMillis();
  }

  void sleepUntil(long timeMillis) throws InterruptedException {
    Thread.sleep(Math.max(0, timeMillis - getMillis()));
  }
}
