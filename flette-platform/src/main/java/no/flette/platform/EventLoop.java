package no.flette.platform;

import java.io.Closeable;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Comparator;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The production {@link Scheduler}: one loop thread, and one worker pool per {@link Lane}.
 *
 * <p>The loop alternates between due timers and tasks, so neither starves the other. Deferred
 * tasks, which include the results of bulk work, run when no other task is queued. A save therefore
 * waits for at most one of them at each step. The loop parks while it has nothing to run. Callers
 * bound the queues by limiting their outstanding requests.
 */
public final class EventLoop implements Scheduler, Closeable {
  /** Workers mostly block on the disk, so the limits exceed the processor count. */
  private static final int MAX_INTERACTIVE_THREADS = 64;

  private static final int MAX_BULK_THREADS =
      Math.clamp(4L * Runtime.getRuntime().availableProcessors(), 16, 32);

  /** Keeps deadlines from overflowing. */
  private static final Duration MAX_DELAY = Duration.ofDays(100 * 365);

  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  /** Other tasks can delay a deferred one by this much, so that bulk work never starves. */
  private static final long MAX_DEFERRAL_NANOS = Duration.ofMillis(5).toNanos();

  /**
   * If long tasks exceed that delay, deferred ones run for half of the excess, up to this limit.
   * With one turn per long task, a device that is busy with installs never merges its backlog.
   */
  private static final long MAX_COMPENSATION_NANOS = Duration.ofMillis(100).toNanos();

  private final Consumer<Throwable> onDefect;
  private final Thread thread;
  private final WorkerPool interactivePool;
  private final WorkerPool bulkPool;
  private final long originNanos = System.nanoTime();
  private final AtomicLong timerCount = new AtomicLong();
  private final ConcurrentLinkedQueue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final ConcurrentLinkedQueue<Runnable> deferredTasks = new ConcurrentLinkedQueue<>();
  private final ConcurrentSkipListSet<ScheduledTask> timers =
      new ConcurrentSkipListSet<>(
          Comparator.<ScheduledTask>comparingLong(timer -> timer.deadlineNanos)
              .thenComparingLong(timer -> timer.sequenceNumber));
  private long deferralStartNanos;
  private long compensationEndNanos;
  private int pauseCount;
  private volatile boolean isParking;
  private volatile boolean isClosed;

  /**
   * Starts the loop.
   *
   * @param name the prefix of the thread names
   * @param onDefect receives, on the loop thread, the exception that escaped a task. The loop runs
   *     no task after that.
   */
  public EventLoop(String name, Consumer<Throwable> onDefect) {
    this.onDefect = onDefect;
    interactivePool = createPool(name, Lane.INTERACTIVE, MAX_INTERACTIVE_THREADS);
    bulkPool = createPool(name, Lane.BULK, MAX_BULK_THREADS);
    thread = Thread.ofPlatform().name(name + "-loop").daemon(false).unstarted(this::runLoop);
    thread.start();
  }

  /** Returns an environment of this loop, the system clock and a secure random generator. */
  public Environment createEnvironment() {
    return new Environment(this, new SystemClock(), new SecureRandom());
  }

  /** Queues {@code task}. Has no effect after the loop stopped. */
  @Override
  public void execute(Runnable task) {
    addTask(tasks, task);
  }

  @Override
  public void executeDeferred(Runnable task) {
    addTask(deferredTasks, task);
  }

  @Override
  public void pauseDeferredTasks(Duration duration) {
    if (duration.isPositive()) {
      pauseCount++;
      scheduleTask(duration, () -> pauseCount--);
    }
  }

  @Override
  public Timer scheduleTask(Duration delay, Runnable task) {
    long delayNanos = (delay.compareTo(MAX_DELAY) > 0 ? MAX_DELAY : delay).toNanos();
    var timer = new ScheduledTask(getElapsedNanos() + Math.max(0, delayNanos), task);
    timers.add(timer);
    wakeLoop();
    return timer;
  }

  @Override
  public <T extends @Nullable Object> CompletableFuture<T> offloadWork(
      Lane lane, Callable<T> work) {
    var future = new CompletableFuture<T>();
    if (lane == Lane.INTERACTIVE) {
      interactivePool.submitWork(() -> runWork(work, future, tasks));
    } else {
      bulkPool.submitWork(() -> runWork(work, future, deferredTasks));
    }
    return future;
  }

  /**
   * Stops the loop and discards queued tasks, timers and work. Called from another thread, it waits
   * a bounded time for the running task and work, so that the caller can then close what they use.
   */
  @Override
  public void close() {
    stopAccepting();
    LockSupport.unpark(thread);
    if (Thread.currentThread() == thread) {
      return;
    }
    try {
      thread.join(CLOSE_TIMEOUT);
      interactivePool.awaitTermination(CLOSE_TIMEOUT);
      bulkPool.awaitTermination(CLOSE_TIMEOUT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  int getTimerCount() {
    return timers.size();
  }

  private void addTask(Queue<Runnable> queue, Runnable task) {
    if (!isClosed) {
      queue.add(task);
      wakeLoop();
    }
  }

  private <T extends @Nullable Object> void runWork(
      Callable<T> work, CompletableFuture<T> future, Queue<Runnable> resultQueue) {
    try {
      T result = work.call();
      addTask(resultQueue, () -> future.complete(result));
    } catch (Throwable error) {
      addTask(resultQueue, () -> future.completeExceptionally(error));
    }
  }

  private void runLoop() {
    try {
      while (!isClosed) {
        long waitNanos = runDueTimer();
        if (!isClosed && !runNextTask() && waitNanos > 0) {
          parkLoop();
        }
      }
    } catch (Throwable defect) {
      stopAccepting();
      onDefect.accept(defect);
    } finally {
      tasks.clear();
      deferredTasks.clear();
      timers.clear();
    }
  }

  /** Returns false if no task was queued. */
  private boolean runNextTask() {
    boolean hasDeferredTask = hasRunnableDeferredTask();
    long overdueNanos = getElapsedNanos() - deferralStartNanos - MAX_DEFERRAL_NANOS;
    if (!hasDeferredTask) {
      compensationEndNanos = 0;
    } else if (overdueNanos > 0) {
      compensationEndNanos = getElapsedNanos() + Math.min(overdueNanos / 2, MAX_COMPENSATION_NANOS);
    }
    boolean isDeferralOver =
        hasDeferredTask
            && (tasks.isEmpty() || overdueNanos >= 0 || getElapsedNanos() < compensationEndNanos);
    Runnable task = (isDeferralOver ? deferredTasks : tasks).poll();
    if (task != null) {
      task.run();
    }
    if (isDeferralOver || !hasDeferredTask) {
      deferralStartNanos = getElapsedNanos();
    }
    return task != null;
  }

  private boolean hasRunnableDeferredTask() {
    return pauseCount == 0 && !deferredTasks.isEmpty();
  }

  /** Runs the first timer if it is due, and returns the time until it was due. */
  private long runDueTimer() {
    ScheduledTask timer = findFirstTimer();
    long waitNanos = getWaitNanos(timer);
    if (timer != null && waitNanos <= 0 && timers.remove(timer)) {
      timer.task.run();
    }
    return waitNanos;
  }

  /** A producer publishes before it reads {@code isParking}, so no wake-up is lost. */
  private void parkLoop() {
    isParking = true;
    if (tasks.isEmpty() && !hasRunnableDeferredTask() && !isClosed) {
      // A pending interrupt would make every park return at once.
      var _ = Thread.interrupted();
      LockSupport.parkNanos(this, getWaitNanos(findFirstTimer()));
    }
    isParking = false;
  }

  private void wakeLoop() {
    if (isParking) {
      LockSupport.unpark(thread);
    }
  }

  private @Nullable ScheduledTask findFirstTimer() {
    var iterator = timers.iterator();
    return iterator.hasNext() ? iterator.next() : null;
  }

  private long getWaitNanos(@Nullable ScheduledTask timer) {
    return timer == null ? MAX_DELAY.toNanos() : timer.deadlineNanos - getElapsedNanos();
  }

  private long getElapsedNanos() {
    return System.nanoTime() - originNanos;
  }

  private void stopAccepting() {
    isClosed = true;
    interactivePool.shutDown();
    bulkPool.shutDown();
  }

  private static WorkerPool createPool(String name, Lane lane, int maxThreadCount) {
    String prefix = name + "-" + lane.name().toLowerCase(Locale.ROOT) + "-";
    return new WorkerPool(prefix, maxThreadCount);
  }

  private final class ScheduledTask implements Timer {
    private final long sequenceNumber = timerCount.getAndIncrement();
    private final long deadlineNanos;
    private Runnable task;

    ScheduledTask(long deadlineNanos, Runnable task) {
      this.deadlineNanos = deadlineNanos;
      this.task = task;
    }

    @Override
    public void cancel() {
      if (timers.remove(this)) {
        // Removed nodes of the skip list link to newer ones, so one in the old generation would
        // keep all later tasks and their data alive until a full collection.
        task = () -> {};
      }
    }
  }
}
