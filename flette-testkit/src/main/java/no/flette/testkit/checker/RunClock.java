package no.flette.testkit.checker;

/** Milliseconds since the start of the workload, by this machine's wall clock. */
record RunClock(long startEpochMillis) {
  long getMillis() {
    return System.currentTimeMillis() - startEpochMillis;
  }

  void sleepUntil(long timeMillis) throws InterruptedException {
    Thread.sleep(Math.max(0, timeMillis - getMillis()));
  }
}
