package no.flette.platform.store;

import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Compares an open database with its {@link RowDigest} periodically, on a thread of its own. */
final class StoreScrubber implements AutoCloseable {
  private static final Duration MIN_INTERVAL = Duration.ofMinutes(10);

  /** The pause after a scan as a multiple of its duration, which bounds the share of a core. */
  private static final int PAUSE_FACTOR = 2000;

  private final CountDownLatch stopSignal = new CountDownLatch(1);
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();

  /** Starts the thread. Unless {@code isVerified}, its first scan starts at once. */
  StoreScrubber(SqliteDatabase database, boolean isVerified, Consumer<Throwable> onFailure) {
    Thread.ofPlatform()
        .name("store-scrub")
        .daemon()
        .start(() -> {
          try {
            runScans(database, isVerified ? MIN_INTERVAL.toNanos() : 0);
          } catch (Throwable e) {
            onFailure.accept(e);
          } finally {
            stopped.complete(null);
          }
        });
  }

  @Override
  public void close() {
    stopSignal.countDown();
    stopped.join();
  }

  private void runScans(SqliteDatabase database, long firstPauseNanos)
      throws InterruptedException, SQLException, StoreDamagedException {
    long pauseNanos = firstPauseNanos;
    long scanNanos = 0;
    while (!stopSignal.await(pauseNanos, TimeUnit.NANOSECONDS)) {
      long startNanos = System.nanoTime();
      boolean hasMoreRows = database.verifySlice();
      pauseNanos = System.nanoTime() - startNanos;
      scanNanos += pauseNanos;
      if (!hasMoreRows) {
        pauseNanos = Math.max(MIN_INTERVAL.toNanos(), scanNanos * PAUSE_FACTOR);
        scanNanos = 0;
      }
    }
  }
}
