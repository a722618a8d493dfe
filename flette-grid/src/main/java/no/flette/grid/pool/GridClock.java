package no.flette.grid.pool;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import no.flette.grid.proto.Response;
import no.flette.platform.Clock;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/**
 * Measures the error of this device's wall clock against a majority of the reachable servers.
 * Histories and point-in-time restores depend on the times that a device signs.
 */
public final class GridClock {
  private static final int MIN_SAMPLE_COUNT = 5;

  /** A smaller error is not corrected, and a smaller jump needs no new measurement. */
  private static final long TOLERANCE_MILLIS = 5000;

  private final ServerPool pool;
  private final Clock clock;
  private @Nullable CompletableFuture<Long> offsetMillis;
  private long measuredOriginMillis;

  GridClock(ServerPool pool, Clock clock) {
    this.pool = pool;
    this.clock = clock;
  }

  /**
   * Returns what to add to the wall clock, or 0 if too few servers answer. Waits for a round trip
   * only after a jump of the wall clock or a suspend. Never fails.
   */
  public CompletableFuture<Long> getOffsetMillis() {
    refreshOffset();
    return offsetMillis == null ? CompletableFuture.completedFuture(0L) : offsetMillis;
  }

  /** Starts a measurement, unless the latest is still valid. */
  void refreshOffset() {
    long originMillis = clock.getWallMillis() - getMonotonicMillis();
    if (offsetMillis == null || Math.abs(originMillis - measuredOriginMillis) > TOLERANCE_MILLIS) {
      measuredOriginMillis = originMillis;
      offsetMillis = pool.findQuorumProblem().isEmpty() ? measureOffset(originMillis) : null;
    }
  }

  /** {@code originMillis} is the wall-clock time at which the monotonic clock was 0. */
  private CompletableFuture<Long> measureOffset(long originMillis) {
    CompletableFuture<Long> result = new CompletableFuture<>();
    long sentMillis = originMillis + getMonotonicMillis();
    List<Long> samples = new ArrayList<>();
    List<GridServer> servers = pool.listReachableServers();
    Consumer<Response> addSample =
        response -> {
          // The server read its clock at some time during the round trip.
          long serverMillis = response.getWallMillis();
          samples.add(
              serverMillis
                  - Math.clamp(serverMillis, sentMillis, originMillis + getMonotonicMillis()));
          long median = getMedian(samples);
          long agreeingCount =
              samples.stream()
                  .filter(sample -> Math.abs(sample - median) <= TOLERANCE_MILLIS)
                  .count();
          if (samples.size() >= MIN_SAMPLE_COUNT && agreeingCount > servers.size() / 2) {
            result.complete(toOffset(median));
          }
        };
    List<CompletableFuture<Void>> pings =
        servers.stream()
            .map(server ->
                Futures.ignoreIoFailure(server.sendPing(Lane.INTERACTIVE).thenAccept(addSample)))
            .toList();
    pool.getEnvironment()
        .scheduler()
        .observeFuture(
            Futures.awaitAll(pings),
            _ -> {
              if (samples.size() >= MIN_SAMPLE_COUNT) {
                result.complete(toOffset(getMedian(samples)));
              } else {
                offsetMillis = null;
                result.complete(0L);
              }
            });
    return result;
  }

  private static long getMedian(List<Long> samples) {
    return samples.stream().sorted().toList().get(samples.size() / 2);
  }

  private static long toOffset(long medianMillis) {
    return Math.abs(medianMillis) > TOLERANCE_MILLIS ? medianMillis : 0;
  }

  private long getMonotonicMillis() {
    return Duration.ofNanos(clock.getMonotonicNanos()).toMillis();
  }
}
