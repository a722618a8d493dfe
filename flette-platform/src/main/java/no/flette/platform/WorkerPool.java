package no.flette.platform;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * A FIFO thread pool that starts a thread only when all others are busy.
 *
 * <p>{@code ThreadPoolExecutor} either starts a thread per task up to its core size or never grows
 * with an unbounded queue. This pool also wakes the most recently idle thread first, so a light
 * load uses one thread and the others time out. It never interrupts a thread, because an interrupt
 * closes any {@code FileChannel} in use.
 */
final class WorkerPool {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(20);

  private final ThreadFactory threadFactory;
  private final int maxThreadCount;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition terminated = lock.newCondition();
  private final ArrayDeque<Runnable> queue = new ArrayDeque<>();
  private final ArrayDeque<Condition> idleWorkers = new ArrayDeque<>();
  private int threadCount;
  private boolean isShutDown;

  WorkerPool(String threadNamePrefix, int maxThreadCount) {
    this.threadFactory = Thread.ofPlatform().name(threadNamePrefix, 0).daemon().factory();
    this.maxThreadCount = maxThreadCount;
  }

  /** Queues {@code work}, which must not throw. Has no effect after {@link #shutDown}. */
  void submitWork(Runnable work) {
    lock.lock();
    try {
      if (isShutDown) {
        return;
      }
      queue.add(work);
      if (!idleWorkers.isEmpty()) {
        idleWorkers.pop().signal();
        return;
      }
      if (threadCount == maxThreadCount) {
        return;
      }
      threadCount++;
    } finally {
      lock.unlock();
    }
    threadFactory.newThread(this::runWorker).start();
  }

  /** Discards queued work. Running work continues. */
  void shutDown() {
    lock.lock();
    try {
      isShutDown = true;
      queue.clear();
      idleWorkers.forEach(Condition::signal);
    } finally {
      lock.unlock();
    }
  }

  void awaitTermination(Duration timeout) throws InterruptedException {
    lock.lock();
    try {
      long remainingNanos = timeout.toNanos();
      while (threadCount > 0 && remainingNanos > 0) {
        remainingNanos = terminated.awaitNanos(remainingNanos);
      }
    } finally {
      lock.unlock();
    }
  }

  private void runWorker() {
    Condition wakeUp = lock.newCondition();
    while (runNextWork(wakeUp)) {}
  }

  /** A separate frame, so that an idle thread holds no reference to finished work. */
  private boolean runNextWork(Condition wakeUp) {
    Runnable work = takeWork(wakeUp);
    if (work != null) {
      work.run();
    }
    return work != null;
  }

  /** Returns the next work, or null after it has unregistered the calling thread. */
  private @Nullable Runnable takeWork(Condition wakeUp) {
    lock.lock();
    try {
      long remainingNanos = IDLE_TIMEOUT.toNanos();
      while (queue.isEmpty() && !isShutDown && remainingNanos > 0) {
        idleWorkers.push(wakeUp);
        try {
          remainingNanos = wakeUp.awaitNanos(remainingNanos);
        } catch (InterruptedException _) {
          remainingNanos = 0;
        }
        idleWorkers.remove(wakeUp);
      }
      if (queue.isEmpty()) {
        threadCount--;
        terminated.signalAll();
      }
      return queue.poll();
    } finally {
      lock.unlock();
    }
  }
}
