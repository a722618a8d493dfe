package no.flette.testkit.checker;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Threads that end together. The first failure of one fails every wait. */
final class TaskGroup implements AutoCloseable {
  interface Task {
    void run() throws IOException, InterruptedException;
  }

  private final List<Thread> threads = new ArrayList<>();
  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private volatile boolean isClosed;

  synchronized void startTask(String name, Task task) {
    if (isClosed) {
      return;
    }
    threads.add(
        Thread.ofPlatform()
            .name(name)
            .daemon()
            .start(() -> {
              try {
                task.run();
              } catch (Exception error) {
                failure.completeExceptionally(new IllegalStateException(name + " failed", error));
              }
            }));
  }

  /** Runs {@code task} until the group is closed, with {@code delayMillis} between the runs. */
  void startLoop(String name, long delayMillis, Task task) {
    startTask(
        name,
        () -> {
          while (!isClosed) {
            task.run();
            Thread.sleep(delayMillis);
          }
        });
  }

  /** Waits for {@code future}, or throws the first failure of a task. */
  void waitFor(CompletableFuture<?> future) {
    CompletableFuture.anyOf(future, failure).join();
  }

  /** Interrupts the tasks and waits for them. Failures that this causes are not reported. */
  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
    }
    threads.forEach(Thread::interrupt);
    for (Thread thread : threads) {
      try {
        thread.join();
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
