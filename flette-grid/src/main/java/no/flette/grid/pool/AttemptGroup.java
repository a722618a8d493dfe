package no.flette.grid.pool;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import no.flette.grid.proto.Response;
import no.flette.platform.Environment;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * The parallel requests of one operation, and the detection of those that are overdue.
 *
 * <p>No absolute timeout suits both loopback and a saturated link, so a server is compared with its
 * peers. An attempt is overdue if it takes several times as long as the finished attempts, or if
 * its server fails a probe that other servers answer. An overdue attempt is hedged but not
 * cancelled, so a false positive costs one redundant request.
 */
public final class AttemptGroup {
  private static final Duration INTERACTIVE_MIN_TIMEOUT = Duration.ofMillis(80);
  private static final Duration BULK_MIN_TIMEOUT = Duration.ofMillis(600);

  /** Multiples of the peers' latency. A minority is weak evidence: it may have had empty queues. */
  private static final int MAJORITY_TIMEOUT_FACTOR = 3;

  private static final int MINORITY_TIMEOUT_FACTOR = 12;
  private static final int CHECKS_PER_TIMEOUT = 4;
  private static final Duration MAX_CHECK_INTERVAL = Duration.ofSeconds(1);

  /** How long an upload may keep every probe of its servers queued behind its own bytes. */
  private static final Duration MAX_UPLOAD_QUEUE_DELAY = Duration.ofSeconds(5);

  /** The minimum age of an overdue upload while all finished ones are at one other site. */
  private static final Duration CROSS_SITE_MIN_TIMEOUT = Duration.ofSeconds(2);

  /** One server's part of the operation. */
  public final class Attempt {
    private final GridServer server;
    private long startNanos = environment.clock().getMonotonicNanos();
    private long overdueSinceNanos;
    private boolean isOverdue;
    private boolean isComparable = true;

    private Attempt(GridServer server) {
      this.server = server;
    }

    public GridServer getServer() {
      return server;
    }

    public boolean isOverdue() {
      return isOverdue;
    }

    /** Returns whether the operation has ended, so that further steps are useless. */
    public boolean isCancelled() {
      return isClosed;
    }

    /** Transfers {@code byteCount} bytes when the link's scheduler gives them their turn. */
    public CompletableFuture<Response> scheduleTransfer(
        TransferOrder order, int byteCount, TransferScheduler.SliceSender sender) {
      if (isClosed) {
        return CompletableFuture.failedFuture(createClosedError());
      }
      return pool.getScheduler(direction)
          .submitJob(
              server,
              order,
              groupNumber,
              byteCount,
              (offset, length) -> {
                if (!hasLeftQueue) {
                  hasLeftQueue = true;
                  running.forEach(
                      attempt -> attempt.startNanos = environment.clock().getMonotonicNanos());
                }
                // Shares that cannot reach 10 servers would all be sent again.
                Optional<String> problem =
                    hasFailedAttempt && direction == Direction.UPLOAD
                        ? pool.findQuorumProblem()
                        : Optional.empty();
                return problem.isPresent()
                    ? CompletableFuture.failedFuture(new IOException(problem.get()))
                    : sender.sendSlice(offset, length);
              });
    }

    /** Declares that this server has more work than its peers. Only a probe makes it overdue. */
    public void exemptFromComparison() {
      isComparable = false;
    }
  }

  private final ServerPool pool;
  private final Environment environment;
  private final Lane lane;
  private final Direction direction;
  private final long minTimeoutNanos;
  private final Runnable onOverdue;
  private final List<Attempt> running = new ArrayList<>();

  private final BitSet finishedSiteIds = new BitSet();
  private final long groupNumber;
  private boolean hasLeftQueue;
  private boolean hasFailedAttempt;
  private int successCount;
  private long maxLatencyNanos;
  private Scheduler.@Nullable Timer timer;
  private long checkDueNanos;
  private boolean isClosed;

  public AttemptGroup(ServerPool pool, Lane lane, Direction direction, Runnable onOverdue) {
    this.lane = lane;
    this.direction = direction;
    this.pool = pool;
    this.groupNumber = pool.assignGroupNumber();
    this.environment = pool.getEnvironment();
    this.minTimeoutNanos =
        (lane == Lane.INTERACTIVE ? INTERACTIVE_MIN_TIMEOUT : BULK_MIN_TIMEOUT).toNanos();
    this.onOverdue = onOverdue;
  }

  /** Runs {@code start} when the link has room, so that it chooses servers by their load then. */
  public void runWhenScheduled(TransferOrder order, Runnable start) {
    pool.getScheduler(direction).reservePosition(order, groupNumber, start);
  }

  /** Registers an attempt. The caller passes its result to {@link #observeResult}. */
  public Attempt startAttempt(GridServer server) {
    Attempt attempt = new Attempt(server);
    running.add(attempt);
    long delayNanos = minTimeoutNanos / 2;
    if (timer == null || checkDueNanos > attempt.startNanos + delayNanos) {
      scheduleCheck(delayNanos, /* mayPostpone= */ true);
    }
    return attempt;
  }

  /** Finishes {@code attempt} and then runs one of the callbacks, also after {@link #close}. */
  public <T extends @Nullable Object> void observeResult(
      Attempt attempt,
      CompletableFuture<T> result,
      Consumer<T> onSuccess,
      Consumer<IOException> onFailure) {
    environment
        .scheduler()
        .observeFuture(
            result,
            value -> {
              finishAttempt(attempt, /* isSuccess= */ true);
              onSuccess.accept(value);
            },
            error -> {
              finishAttempt(attempt, /* isSuccess= */ false);
              onFailure.accept(error);
            });
  }

  boolean isIdle() {
    return running.isEmpty();
  }

  List<GridServer> listTimelyServers() {
    return running.stream().filter(attempt -> !attempt.isOverdue).map(Attempt::getServer).toList();
  }

  List<GridServer> listOverdueServers() {
    return running.stream().filter(Attempt::isOverdue).map(Attempt::getServer).toList();
  }

  int countTimelyAttempts() {
    int count = 0;
    for (Attempt attempt : running) {
      count += attempt.isOverdue ? 0 : 1;
    }
    return count;
  }

  public boolean isClosed() {
    return isClosed;
  }

  public void close() {
    isClosed = true;
    if (timer != null) {
      timer.cancel();
    }
    pool.getScheduler(direction).withdrawGroup(groupNumber);
  }

  static IOException createClosedError() {
    return new IOException("the operation has already ended");
  }

  private void finishAttempt(Attempt attempt, boolean isSuccess) {
    long nowNanos = environment.clock().getMonotonicNanos();
    running.remove(attempt);
    hasFailedAttempt |= !isSuccess;
    if (attempt.isOverdue) {
      attempt.server.getHealth().recordLateResult(nowNanos, nowNanos - attempt.overdueSinceNanos);
    }
    if (isSuccess && attempt.isComparable) {
      successCount++;
      finishedSiteIds.set(getSiteId(attempt));
      maxLatencyNanos = Math.max(maxLatencyNanos, nowNanos - attempt.startNanos);
    }
  }

  private void scheduleCheck(long delayNanos, boolean mayPostpone) {
    if (timer != null) {
      timer.cancel();
    }
    checkDueNanos = environment.clock().getMonotonicNanos() + delayNanos;
    timer =
        environment
            .scheduler()
            .scheduleTask(
                Duration.ofNanos(delayNanos),
                () -> {
                  timer = null;
                  long intervalNanos = minTimeoutNanos / CHECKS_PER_TIMEOUT;
                  // A late timer means that this node stalled; responses may be waiting unread.
                  if (mayPostpone
                      && environment.clock().getMonotonicNanos() - checkDueNanos > intervalNanos) {
                    scheduleCheck(intervalNanos, /* mayPostpone= */ false);
                  } else {
                    checkAttempts();
                  }
                });
  }

  private void checkAttempts() {
    long nowNanos = environment.clock().getMonotonicNanos();
    long minAgeNanos = Long.MAX_VALUE;
    for (Attempt attempt : running) {
      if (attempt.isOverdue) {
        continue;
      }
      // A server that owes no answer is not late: its attempt waits for the link.
      long ageNanos =
          attempt.server.getPendingNanos() < minTimeoutNanos / 2
              ? 0
              : nowNanos - attempt.startNanos;
      if (isLate(attempt, ageNanos, nowNanos)) {
        attempt.isOverdue = true;
        attempt.overdueSinceNanos = nowNanos;
        attempt.server.getHealth().recordOverdueRequest();
      } else {
        minAgeNanos = Math.min(minAgeNanos, ageNanos);
        if (ageNanos >= computeProbeAgeNanos()) {
          pool.probeServers();
        }
      }
    }
    if (!running.isEmpty()) {
      long delayNanos = Math.max(minTimeoutNanos, minAgeNanos) / CHECKS_PER_TIMEOUT;
      scheduleCheck(Math.min(delayNanos, MAX_CHECK_INTERVAL.toNanos()), /* mayPostpone= */ true);
    }
    // Also for earlier overdue attempts: a substitute may have become reachable since.
    if (countTimelyAttempts() < running.size()) {
      onOverdue.run();
    }
  }

  private int getSiteId(Attempt attempt) {
    return pool.getSites().getSiteId(attempt.server.getNumber());
  }

  private boolean isLate(Attempt attempt, long ageNanos, long nowNanos) {
    // The finished site may be the writer's own, and a hedge would cross the same slow uplink.
    if (direction == Direction.UPLOAD
        && finishedSiteIds.cardinality() == 1
        && !finishedSiteIds.get(getSiteId(attempt))
        && ageNanos < CROSS_SITE_MIN_TIMEOUT.toNanos()) {
      return false;
    }
    if (attempt.server.getHealth().isUnresponsive(nowNanos)
        && ageNanos >= computeMinFailureAgeNanos()) {
      return true;
    }
    int factor =
        successCount >= countTimelyAttempts() ? MAJORITY_TIMEOUT_FACTOR : MINORITY_TIMEOUT_FACTOR;
    return attempt.isComparable
        && successCount > 0
        && ageNanos >= minTimeoutNanos + factor * maxLatencyNanos;
  }

  /** An unanswered probe proves nothing while it may be queued behind this device's shares. */
  private long computeMinFailureAgeNanos() {
    if (direction == Direction.DOWNLOAD) {
      return Math.max(
          minTimeoutNanos / 2,
          lane == Lane.BULK ? pool.getScheduler(direction).getLongLatencyNanos() : 0);
    }
    return successCount == 0 ? MAX_UPLOAD_QUEUE_DELAY.toNanos() : computeProbeAgeNanos();
  }

  /** The probe precedes the timeout, so that substitutes are chosen among servers that answer. */
  private long computeProbeAgeNanos() {
    return successCount == 0 ? minTimeoutNanos : minTimeoutNanos / 2 + maxLatencyNanos * 3 / 2;
  }
}
