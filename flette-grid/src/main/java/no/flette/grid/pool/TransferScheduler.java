package no.flette.grid.pool;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import no.flette.grid.coding.ContentChunker;
import no.flette.grid.coding.ReedSolomon;
import no.flette.grid.proto.Response;
import no.flette.grid.rpc.RpcChannel;
import no.flette.platform.Environment;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;

/**
 * Decides when each request for shares uses one direction of a device's link. Requests wait here,
 * where a save can overtake them, and not in the buffers of sockets and routers. Confined to the
 * event loop.
 */
public final class TransferScheduler {
  /** Pacing lets this much pass at once, which saves timers on a fast link. */
  private static final long BURST_NANOS = Duration.ofMillis(8).toNanos();

  private static final Duration RECENT_SAVE_PERIOD = Duration.ofSeconds(2);
  private static final Duration MIN_REMOTE_ROUND_TRIP = Duration.ofMillis(10);

  /** A server. */
  public interface Destination {
    /** Returns the shortest round-trip time of the current connection. */
    long getMinRoundTripNanos();

    /** Returns whether the server is outside the local network. */
    default boolean isRemote() {
      return getMinRoundTripNanos() >= MIN_REMOTE_ROUND_TRIP.toNanos();
    }

    /** Returns how long the latest response in {@code lane} waited on the downlink. */
    long getResponseQueueNanos(Lane lane);
  }

  /** Sends the request for a part of an upload's bytes, or for all of a download's. */
  public interface SliceSender {
    CompletableFuture<Response> sendSlice(int offset, int length);
  }

  private record Route(Destination destination, Lane lane) {}

  /** A route with slices that timed out. It gets no further slice until all of them have ended. */
  private static final class Stall {
    final Set<Job> jobs = new LinkedHashSet<>();
    int sliceCount;
  }

  private sealed interface Entry {}

  /** The position of a group that has not chosen its servers yet. */
  private record Reservation(Runnable submitJobs) implements Entry {}

  private static final class Job implements Entry {
    final CompletableFuture<Response> result = new CompletableFuture<>();
    final Route route;
    final TransferOrder order;
    final long group;
    final int byteCount;
    SliceSender sender;

    int sentBytes;
    int answeredBytes;

    Job(Route route, TransferOrder order, long group, int byteCount, SliceSender sender) {
      this.route = route;
      this.order = order;
      this.group = group;
      this.byteCount = byteCount;
      this.sender = sender;
    }
  }

  private final Environment environment;
  private final Direction direction;
  private final BooleanSupplier isDuplexBusy;
  private final FairQueue<Entry> queue = new FairQueue<>();
  private final Map<Long, List<Job>> jobsByGroup = new HashMap<>();

  private final Map<Route, Stall> stallsByRoute = new HashMap<>();
  private LinkController controller = new LinkController();
  private long flightBytes;
  private long interactiveFlightBytes;
  private long pacedUntilNanos = Long.MIN_VALUE;
  private boolean isPacing;
  private boolean isFilling;
  private long recentSaveEndNanos = Long.MIN_VALUE;

  /** {@code isDuplexBusy} returns whether requests wait in both directions. */
  TransferScheduler(Environment environment, Direction direction, BooleanSupplier isDuplexBusy) {
    this.isDuplexBusy = isDuplexBusy;
    this.environment = environment;
    this.direction = direction;
  }

  /** Returns the bytes that the link carries in about one round trip. */
  public long getWindowBytes() {
    return controller.getWindowBytes();
  }

  /** Returns the size of a request that leaves room for others in the window. */
  public int getSliceBytes() {
    return controller.getSliceBytes();
  }

  /** Returns the number of jobs that wait for an overdue answer from {@code destination}. */
  int countStalledJobs(Destination destination) {
    int count = 0;
    for (Map.Entry<Route, Stall> stall : stallsByRoute.entrySet()) {
      count += stall.getKey().destination().equals(destination) ? stall.getValue().jobs.size() : 0;
    }
    return count;
  }

  long getLongLatencyNanos() {
    return controller.getLongLatencyNanos();
  }

  /** Returns how much content should succeed or fail as a unit, so that a failure loses little. */
  public int getUnitBytes() {
    // A pack costs index rows on 10 servers, and a write only a system call.
    long unitBytes =
        direction == Direction.UPLOAD
            ? 2 * getWindowBytes()
            : (long) ReedSolomon.FRAGMENT_COUNT * getSliceBytes();
    return (int) Math.min(unitBytes, ContentChunker.BLOCK_BYTES);
  }

  /** Returns whether the link has been full, so that the window is more than a lower bound. */
  public boolean isMeasured() {
    return controller.hasSeenQueue();
  }

  /** Returns whether requests wait for the link. */
  public boolean isSaturated() {
    return !queue.isEmpty();
  }

  /** Reports a save whose requests do not pass through this scheduler. More often follow. */
  public void recordSave() {
    recentSaveEndNanos = environment.clock().getMonotonicNanos() + RECENT_SAVE_PERIOD.toNanos();
  }

  /** Discards the measurements, because the next connection may use another link. */
  void resetController() {
    controller = new LinkController();
  }

  /**
   * Transfers {@code byteCount} bytes. The jobs of one {@code group} take turns slice by slice.
   * Returns the last response or the first failure.
   */
  CompletableFuture<Response> submitJob(
      Destination destination, TransferOrder order, long group, int byteCount, SliceSender sender) {
    Job job = new Job(new Route(destination, order.getLane()), order, group, byteCount, sender);
    jobsByGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(job);

    enqueueJob(job);
    fillWindow();
    return job.result;
  }

  /** Runs {@code submitJobs} when the first bulk job of {@code group} could be sent. */
  void reservePosition(TransferOrder order, long group, Runnable submitJobs) {
    queue.addValue(new Reservation(submitJobs), order, group, 0);
    fillWindow();
  }

  /** Ends {@code group}. Its unsent jobs fail, and no unanswered request retains their bytes. */
  void withdrawGroup(long group) {
    for (Job job : Objects.requireNonNullElse(jobsByGroup.remove(group), List.<Job>of())) {
      job.sender = (_, _) -> CompletableFuture.failedFuture(AttemptGroup.createClosedError());
      if (job.sentBytes < job.byteCount) {
        failJob(job, AttemptGroup.createClosedError());
      }
    }
  }

  private void failJob(Job job, IOException error) {
    queue.removeValue(job);
    Stall stall = stallsByRoute.get(job.route);
    if (stall != null) {
      stall.jobs.remove(job);
    }
    job.result.completeExceptionally(error);
  }

  private void enqueueJob(Job job) {
    queue.addValue(job, job.order, job.group, getSliceBytes(job));
  }

  private int getSliceBytes(Job job) {
    return direction == Direction.DOWNLOAD
        ? job.byteCount
        : Math.min(job.byteCount - job.sentBytes, controller.getSliceBytes());
  }

  /** A small save waits for no bulk response, and its download for nothing. */
  private boolean canSend(Entry entry) {
    return (entry instanceof Job job && job.route.lane() == Lane.INTERACTIVE)
        ? interactiveFlightBytes < getWindowBytes() || direction == Direction.DOWNLOAD
        : !isPacing && (flightBytes < getWindowBytes() || flightBytes == interactiveFlightBytes);
  }

  private void fillWindow() {
    if (isFilling) {
      return;
    }
    isFilling = true;
    queue.drainValues(
        this::canSend,
        entry -> {
          switch (entry) {
            case Reservation reservation -> reservation.submitJobs().run();
            case Job job when stallsByRoute.containsKey(job.route) ->
                Objects.requireNonNull(stallsByRoute.get(job.route)).jobs.add(job);
            case Job job -> new Slice(job).sendSlice();
          }
        });
    isFilling = false;
  }

  /** Slices that start together would end together, and then leave the link idle. */
  private void paceSlices(long nowNanos, int sentBytes) {
    pacedUntilNanos = Math.max(pacedUntilNanos, nowNanos) + controller.getPacingNanos(sentBytes);
    if (!isPacing && pacedUntilNanos - nowNanos > BURST_NANOS) {
      isPacing = true;
      environment
          .scheduler()
          .scheduleTask(
              Duration.ofNanos(pacedUntilNanos - nowNanos - BURST_NANOS / 2),
              () -> {
                isPacing = false;
                fillWindow();
              });
    }
  }

  /** One request. */
  private final class Slice {
    private final Job job;
    private final int length;
    private boolean hasTimedOut;
    private boolean hadStalledRoute;

    Slice(Job job) {
      this.job = job;
      this.length = getSliceBytes(job);
    }

    void sendSlice() {

      countFlightBytes(length);
      hadStalledRoute = !stallsByRoute.isEmpty();
      long startFlightBytes = flightBytes;
      long startNanos = environment.clock().getMonotonicNanos();
      Scheduler scheduler = environment.scheduler();
      Scheduler.Timer timer = scheduler.scheduleTask(controller.getTimeout(), this::handleTimeout);
      scheduler.observeFuture(
          job.sender.sendSlice(job.sentBytes, length),
          response -> {
            measureLink(
                startFlightBytes, environment.clock().getMonotonicNanos() - startNanos, response);
            job.answeredBytes += length;
            if (job.answeredBytes == job.byteCount) {
              job.result.complete(response);
            }
            finishSlice(timer);
          },
          error -> {
            failJob(job, error);
            finishSlice(timer);
          });
      paceSlices(startNanos, job.route.lane() == Lane.BULK ? length : 0);
      job.sentBytes += length;
      if (job.sentBytes < job.byteCount) {
        enqueueJob(job);
      }
    }

    private void measureLink(long startFlightBytes, long latencyNanos, Response response) {
      // A request that may overtake the others on its own connection measures no queue.
      if (job.route.lane() == Lane.INTERACTIVE && flightBytes > interactiveFlightBytes) {
        return;
      }
      // A server that lacks the shares answers at once, whatever the link's rate.
      if (response.hasShares() && response.getSerializedSize() < length) {
        return;
      }
      long roundTripNanos = job.route.destination().getMinRoundTripNanos();
      long unrelatedNanos = RpcChannel.getServiceNanos(response);
      if (isDuplexBusy.getAsBoolean()) {
        long downlinkNanos = job.route.destination().getResponseQueueNanos(job.route.lane());
        unrelatedNanos =
            direction == Direction.UPLOAD
                ? unrelatedNanos + downlinkNanos
                : latencyNanos - roundTripNanos - downlinkNanos;
      }
      controller.addSample(
          new LinkController.Sample(
              job.route.destination(),
              length,
              startFlightBytes,
              hadStalledRoute,
              latencyNanos,
              unrelatedNanos,
              roundTripNanos),
          isSaturated() && 2 * flightBytes >= getWindowBytes(),
          job.route.destination().isRemote()
              && environment.clock().getMonotonicNanos() < recentSaveEndNanos);
    }

    private void handleTimeout() {
      hasTimedOut = true;
      stallsByRoute.computeIfAbsent(job.route, _ -> new Stall()).sliceCount++;
      countFlightBytes(-length);
      fillWindow();
    }

    private void finishSlice(Scheduler.Timer timer) {
      timer.cancel();
      if (hasTimedOut) {
        Stall stall = Objects.requireNonNull(stallsByRoute.get(job.route));
        if (--stall.sliceCount == 0) {
          stallsByRoute.remove(job.route);
          stall.jobs.forEach(TransferScheduler.this::enqueueJob);
        }
      } else {
        countFlightBytes(-length);
      }
      fillWindow();
    }

    private void countFlightBytes(int delta) {
      flightBytes += delta;
      interactiveFlightBytes += job.route.lane() == Lane.INTERACTIVE ? delta : 0;
    }
  }
}
