package no.flette.grid.content;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import no.flette.platform.Environment;
import org.jspecify.annotations.Nullable;

/**
 * Limits the plaintext bytes in flight in one lane and direction. Confined to the event loop.
 *
 * <p>Requests are granted in order and each transfer has at most one waiting, so transfers are
 * served round-robin block by block. The maximum bounds memory. The limit stays below it on a slow
 * link, where more blocks in flight would only lengthen the queue in front of the next transfer.
 */
final class TransferWindow {
  private static final long GROWTH_LATENCY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long REDUCTION_LATENCY_NANOS = Duration.ofSeconds(2).toNanos();

  /** The right to have {@code byteCount} bytes in flight. */
  record Permit(int byteCount, long grantNanos) {}

  private record Request(int byteCount, Consumer<Permit> onGrant) {}

  private final Environment environment;
  private final int minLimitBytes;
  private final IntSupplier maxLimitBytes;
  private final Queue<Request> requests = new ArrayDeque<>();
  private int limitBytes;
  private int inFlightBytes;
  private @Nullable Permit lastPermit;

  TransferWindow(Environment environment, int minLimitBytes, IntSupplier maxLimitBytes) {
    this.environment = environment;
    this.minLimitBytes = minLimitBytes;
    this.maxLimitBytes = maxLimitBytes;
    this.limitBytes = minLimitBytes;
  }

  /** Calls {@code onGrant} as a new task once {@code byteCount} more bytes fit. */
  void acquirePermit(int byteCount, Consumer<Permit> onGrant) {
    if (byteCount > minLimitBytes) {
      throw new IllegalArgumentException(
          "byteCount " + byteCount + " exceeds the minimum window of " + minLimitBytes + " bytes");
    }
    requests.add(new Request(byteCount, onGrant));
    grantRequests();
  }

  void releasePermit(Permit permit) {
    inFlightBytes -= permit.byteCount();
    long latencyNanos = environment.clock().getMonotonicNanos() - permit.grantNanos();
    if (inFlightBytes == 0 && requests.isEmpty()) {
      limitBytes = minLimitBytes; // The next transfer may run on another link.
    } else if (latencyNanos > REDUCTION_LATENCY_NANOS) {
      limitBytes = Math.max(minLimitBytes, limitBytes - permit.byteCount());
    } else if (latencyNanos < GROWTH_LATENCY_NANOS) {
      limitBytes += permit.byteCount();
    }
    limitBytes = Math.min(limitBytes, maxLimitBytes.getAsInt());
    grantRequests();
  }

  boolean hasGrantedWithin(Duration period) {
    return lastPermit != null
        && environment.clock().getMonotonicNanos() - lastPermit.grantNanos() < period.toNanos();
  }

  private void grantRequests() {
    while (!requests.isEmpty() && inFlightBytes + requests.element().byteCount() <= limitBytes) {
      Request request = requests.remove();
      inFlightBytes += request.byteCount();
      Permit permit = new Permit(request.byteCount(), environment.clock().getMonotonicNanos());
      lastPermit = permit;
      environment.scheduler().execute(() -> request.onGrant().accept(permit));
    }
  }
}
