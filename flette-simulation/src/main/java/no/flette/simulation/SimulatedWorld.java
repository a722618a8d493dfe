package no.flette.simulation;

import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import no.flette.platform.Futures;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;

/** A single-threaded event queue in virtual time. A run is a function of the seed alone. */
public final class SimulatedWorld {
  /** The wall time at virtual time zero: 2027-01-01T00:00:00Z. */
  public static final long EPOCH_MILLIS = 1_798_761_600_000L;

  private static final int MAX_EVENTS_PER_INSTANT = 2_000_000;
  private static final Duration DEFAULT_AWAIT_TIMEOUT = Duration.ofMinutes(10);

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SplittableRandom random;
  private final SimulatedNetwork network;
  private @Nullable Consumer<String> traceSink;
  private long nanos;
  private long nextSequence;
  private int eventCountAtInstant;
  private long digest;

  public SimulatedWorld(long seed) {
    random = new SplittableRandom(seed);
    network = new SimulatedNetwork(this, random.split());
  }

  public SimulatedNode addNode(String name) {
    return new SimulatedNode(this, name);
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  /** Returns a generator whose use does not affect any other generator. */
  public SplittableRandom forkRandom() {
    return random.split();
  }

  /** Returns the virtual time since the start of the run. */
  public long getNanos() {
    return nanos;
  }

  /** Schedules a task that belongs to no node, so no crash or pause affects it. */
  public Scheduler.Timer scheduleTask(Duration delay, Runnable task) {
    return scheduleNanos(delay.toNanos(), task);
  }

  Scheduler.Timer scheduleNanos(long delayNanos, Runnable task) {
    Event event = new Event(nanos + Math.max(0, delayNanos), nextSequence++, task);
    events.add(event);
    return event;
  }

  public void runFor(Duration duration) {
    var _ = runUntil(() -> false, duration);
  }

  /** Checks {@code condition} after every event. Returns false if {@code timeout} elapses first. */
  public boolean runUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.dueNanos > deadlineNanos) {
        nanos = deadlineNanos;
        return false;
      }
      runEvent(events.remove());
    }
    return true;
  }

  /**
   * Like {@link #awaitResult(CompletableFuture, Duration)}, with a timeout of 10 virtual minutes.
   */
  public <T extends @Nullable Object> T awaitResult(CompletableFuture<T> future)
      throws IOException {
    return awaitResult(future, DEFAULT_AWAIT_TIMEOUT);
  }

  /** Runs until {@code future} completes, and returns its value or throws its I/O failure. */
  public <T extends @Nullable Object> T awaitResult(CompletableFuture<T> future, Duration timeout)
      throws IOException {
    if (!runUntil(future::isDone, timeout)) {
      throw new AssertionError("future did not complete within " + timeout + " of virtual time");
    }
    try {
      return future.join();
    } catch (CompletionException e) {
      throw Futures.requireIoException(e);
    }
  }

  /** Sends every later trace line to {@code sink}. Does not affect the run or its digest. */
  public void setTraceSink(Consumer<String> sink) {
    traceSink = sink;
  }

  public boolean isTracing() {
    return traceSink != null;
  }

  /** Adds {@code message} to the digest and to the readable trace. */
  public void traceMessage(String message) {
    updateDigest(message.hashCode());
    printTrace(message);
  }

  /** Adds {@code message} to the readable trace only. */
  public void printTrace(String message) {
    if (traceSink != null) {
      traceSink.accept(String.format(Locale.ROOT, "%11.6f %s", nanos / 1e9, message));
    }
  }

  /** Returns a hash of all event times, frame sizes, storage operations and trace lines so far. */
  public long getTraceDigest() {
    return digest;
  }

  void updateDigest(long value) {
    digest = Long.rotateLeft((digest ^ value) * 0x9E3779B97F4A7C15L, 29);
  }

  private void runEvent(Event event) {
    Runnable task = event.task;
    if (task == null) {
      return;
    }
    eventCountAtInstant = event.dueNanos == nanos ? eventCountAtInstant + 1 : 0;
    if (eventCountAtInstant > MAX_EVENTS_PER_INSTANT) {
      throw new AssertionError("livelock: " + eventCountAtInstant + " events at " + nanos + " ns");
    }
    nanos = event.dueNanos;
    updateDigest(nanos);
    task.run();
  }

  private static final class Event implements Comparable<Event>, Scheduler.Timer {
    final long dueNanos;
    final long sequence;
    @Nullable Runnable task;

    Event(long dueNanos, long sequence, Runnable task) {
      this.dueNanos = dueNanos;
      this.sequence = sequence;
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }

    @Override
    public int compareTo(Event other) {
      int order = Long.compare(dueNanos, other.dueNanos);
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }
  }
}
