package no.flette.server.store;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import no.flette.platform.Clock;
import no.flette.platform.Scheduler;

/**
 * Notices a disk that does not answer while the event loop does. A write never times out, because a
 * slow disk must still complete it; its sender hedges instead.
 */
public final class DiskMonitor {
  private static final Duration SLOW_TIMEOUT = Duration.ofSeconds(8);

  /** A request can wait for several operations in sequence. */
  private static final Duration SLOW_REQUEST_TIMEOUT = Duration.ofSeconds(20);

  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);
  private static final String STALL_MESSAGE =
      "a disk operation has not ended within " + STALL_TIMEOUT.toSeconds() + " s";
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  private final class Operation {
    private final long startNanos = clock.getMonotonicNanos();
    private final Runnable onTimeout;

    Operation(Runnable onTimeout) {
      this.onTimeout = onTimeout;
    }

    boolean isOlderThan(Duration age) {
      return clock.getMonotonicNanos() - startNanos >= age.toNanos();
    }
  }

  private final Scheduler scheduler;
  private final Clock clock;
  // Each set has the unfinished operations, oldest first.
  private final SequencedSet<Operation> reads = new LinkedHashSet<>();
  private final SequencedSet<Operation> writes = new LinkedHashSet<>();
  private final SequencedSet<Operation> requests = new LinkedHashSet<>();
  private final SequencedSet<Operation> timeouts = new LinkedHashSet<>();
  private final AtomicBoolean hasNewProgress = new AtomicBoolean();
  private long progressNanos;
  private Runnable listener = () -> {};
  private boolean isCheckScheduled;

  DiskMonitor(Scheduler scheduler, Clock clock) {
    this.scheduler = scheduler;
    this.clock = clock;
    progressNanos = clock.getMonotonicNanos();
  }

  /** Sets the callback that runs repeatedly during a stall. */
  public void setStallListener(Runnable newListener) {
    listener = newListener;
  }

  /** Returns whether a client should also try another server. */
  public boolean isSlow() {
    return isOverdue(reads, SLOW_TIMEOUT)
        || isOverdue(writes, SLOW_TIMEOUT)
        || isOverdue(requests, SLOW_REQUEST_TIMEOUT);
  }

  public Optional<String> findStall() {
    return isReadStalled() || isWriteStalled() ? Optional.of(STALL_MESSAGE) : Optional.empty();
  }

  /** Fails if {@code read} times out, and at once while an earlier one is overdue. */
  public <T> CompletableFuture<T> runRead(Supplier<CompletableFuture<T>> read) {
    return isReadStalled()
        ? CompletableFuture.failedFuture(createStallError())
        : limitDuration(trackOperation(reads, read.get()));
  }

  public void requireReadable() throws IOException {
    if (isReadStalled()) {
      throw createStallError();
    }
  }

  /** Times out {@code operation}, whose duration is no evidence of a stall. */
  public <T> CompletableFuture<T> limitDuration(CompletableFuture<T> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Operation timeout = new Operation(() -> result.completeExceptionally(createStallError()));
    timeouts.add(timeout);
    scheduleCheck();
    var _ =
        operation.whenComplete((value, error) -> {
          timeouts.remove(timeout);
          if (error == null) {
            result.complete(value);
          } else {
            result.completeExceptionally(error);
          }
        });
    return result;
  }

  /** Counts a request that both reads and writes towards {@link #isSlow}. */
  public <T> CompletableFuture<T> trackRequest(CompletableFuture<T> request) {
    return trackOperation(requests, request);
  }

  <T> CompletableFuture<T> trackWrite(CompletableFuture<T> write) {
    return trackOperation(writes, write);
  }

  boolean isWriteStalled() {
    return isOverdue(writes, STALL_TIMEOUT);
  }

  static IOException createStallError() {
    return new IOException(STALL_MESSAGE);
  }

  private boolean isReadStalled() {
    return isOverdue(reads, STALL_TIMEOUT) && !hasRecentProgress();
  }

  /** Reports that one range of a read has ended. Thread-safe. */
  void reportProgress() {
    hasNewProgress.set(true);
  }

  /** A read of many ranges from a slow disk, or one that waits behind it, is no stall. */
  private boolean hasRecentProgress() {
    return clock.getMonotonicNanos() - progressNanos < STALL_TIMEOUT.toNanos();
  }

  private <T> CompletableFuture<T> trackOperation(Set<Operation> set, CompletableFuture<T> result) {
    Operation operation = new Operation(() -> {});
    set.add(operation);
    scheduleCheck();
    var _ = result.whenComplete((_, _) -> set.remove(operation));
    return result;
  }

  private void scheduleCheck() {
    if (!isCheckScheduled && !(timeouts.isEmpty() && reads.isEmpty() && writes.isEmpty())) {
      isCheckScheduled = true;
      scheduler.scheduleTask(CHECK_INTERVAL, this::checkOperations);
    }
  }

  private void checkOperations() {
    isCheckScheduled = false;
    if (hasNewProgress.getAndSet(false)) {
      progressNanos = clock.getMonotonicNanos();
    }
    while (isOverdue(timeouts, STALL_TIMEOUT) && !hasRecentProgress()) {
      timeouts.removeFirst().onTimeout.run();
    }
    if (findStall().isPresent()) {
      listener.run();
    }
    scheduleCheck();
  }

  private static boolean isOverdue(SequencedSet<Operation> operations, Duration timeout) {
    return !operations.isEmpty() && operations.getFirst().isOlderThan(timeout);
  }
}
