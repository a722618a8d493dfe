package no.flette.grid.rpc;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import no.flette.grid.proto.Failure;
import no.flette.grid.proto.Frame;
import no.flette.grid.proto.RangeProto;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.platform.Clock;
import no.flette.platform.Environment;
import no.flette.platform.Scheduler;
import no.flette.platform.net.Connection;

/**
 * Admits one connection's requests to their handler, in order, within a memory budget. While a
 * request waits for the budget, the connection is not read.
 */
final class InboundRequests {
  /** The budget for requests in progress, their expected responses, and unsent responses. */
  static final long BUDGET_BYTES = 16 << 20;

  /** The minimum cost of a request, which limits those in progress to 1,024. */
  static final long MIN_COST_BYTES = 16 << 10;

  /** Barriers wait for later frames, so they must not stop reading and have their own limit. */
  static final int MAX_BARRIER_COUNT = 1024;

  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(5);

  private record Entry(Frame frame, int frameBytes, long arrivalNanos) {}

  private final Scheduler scheduler;
  private final Clock clock;
  private final Connection connection;
  private final RpcChannel.Handler handler;
  // Bounded by the frames that the network had read before reading stopped.
  private final Queue<Entry> backlog = new ArrayDeque<>();
  private long activeBytes;
  private long admittedCount;
  private int barrierCount;
  private boolean isReading = true;
  private boolean isPollScheduled;
  private boolean isClosed;

  InboundRequests(Environment environment, Connection connection, RpcChannel.Handler handler) {
    this.scheduler = environment.scheduler();
    this.clock = environment.clock();
    this.connection = connection;
    this.handler = handler;
  }

  /** Queues a request, or a notification that must stay in order with the requests. */
  void addFrame(Frame frame, int frameBytes) {
    backlog.add(new Entry(frame, frameBytes, clock.getMonotonicNanos()));
    drainBacklog();
  }

  boolean isActive() {
    return activeBytes > 0 || barrierCount > 0 || !backlog.isEmpty();
  }

  boolean isReading() {
    return isReading;
  }

  long getAdmittedCount() {
    return admittedCount;
  }

  void close() {
    isClosed = true;
    backlog.clear();
  }

  private void drainBacklog() {
    while (!backlog.isEmpty() && canAdmit(backlog.element().frame())) {
      Entry entry = backlog.remove();
      if (entry.frame().hasRequest()) {
        startRequest(entry);
      } else {
        handler.onNotification(entry.frame().getNotification());
      }
    }
    if (isReading != backlog.isEmpty() && !isClosed) {
      isReading = backlog.isEmpty();
      connection.setReading(isReading);
    }
    if (!backlog.isEmpty() && connection.getUnsentBytes() > 0 && !isPollScheduled) {
      isPollScheduled = true;
      scheduler.scheduleTask(
          DRAIN_POLL_INTERVAL,
          () -> {
            isPollScheduled = false;
            drainBacklog();
          });
    }
  }

  private boolean canAdmit(Frame frame) {
    return !frame.hasRequest() || activeBytes + connection.getUnsentBytes() < BUDGET_BYTES;
  }

  private void startRequest(Entry entry) {
    Request request = entry.frame().getRequest();
    long requestId = entry.frame().getRequestId();
    int barrierCost = request.hasBarrier() ? 1 : 0;
    long cost = request.hasBarrier() ? 0 : estimateCost(request, entry.frameBytes());
    admittedCount++;
    activeBytes += cost;
    barrierCount += barrierCost;
    Consumer<Response> finishRequest =
        response -> {
          activeBytes -= cost;
          barrierCount -= barrierCost;
          connection.sendMessage(
              Frame.newBuilder()
                  .setRequestId(requestId)
                  .setClockNanos(clock.getMonotonicNanos())
                  .setResponse(response)
                  .build());
          drainBacklog();
        };
    CompletableFuture<Response> result =
        barrierCost > 0 && barrierCount > MAX_BARRIER_COUNT
            ? RpcChannel.refuseRequest(
                Failure.Code.UNAVAILABLE, MAX_BARRIER_COUNT + " barriers are already waiting")
            : handler.onRequest(request);
    scheduler.observeFuture(
        result,
        response -> finishRequest.accept(addServiceTime(entry, response)),
        error ->
            finishRequest.accept(
                Response.newBuilder().setFailure(RemoteException.toFailure(error)).build()));
  }

  private Response addServiceTime(Entry entry, Response response) {
    Request request = entry.frame().getRequest();
    if (!request.hasPutShares() && !request.hasGetShares()) {
      return response;
    }
    long micros = (clock.getMonotonicNanos() - entry.arrivalNanos()) / 1000;
    return response.toBuilder().setServiceMicros(Math.clamp(micros, 0, Integer.MAX_VALUE)).build();
  }

  private static long estimateCost(Request request, int frameBytes) {
    long cost = frameBytes;
    for (RangeProto range : request.getGetShares().getRangesList()) {
      cost += Integer.toUnsignedLong(range.getLength());
    }
    for (RangeProto range : request.getReplicate().getRangesList()) {
      cost += Integer.toUnsignedLong(range.getLength());
    }
    return Math.clamp(cost, MIN_COST_BYTES, BUDGET_BYTES);
  }
}
