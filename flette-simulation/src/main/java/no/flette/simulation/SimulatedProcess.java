package no.flette.simulation;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.simulation.OperationHook.Operation;
import org.jspecify.annotations.Nullable;

/** One run of a node's program: its event loop, its workers and the resources it holds. */
final class SimulatedProcess implements Scheduler {
  /** Something that the operating system releases when the process ends. */
  interface Resource {
    void releaseResource(boolean isPowerLoss);
  }

  /** Unwinds the stack of a task whose process was killed during a storage operation. */
  private static final class KilledError extends Error {
    KilledError() {
      super("the simulated process was killed", null, false, false);
    }
  }

  final SimulatedNode node;
  private final SimulatedWorld world;
  private final SplittableRandom random;
  private final ArrayDeque<Runnable> readyTasks = new ArrayDeque<>();
  private final Set<Resource> resources = new LinkedHashSet<>();
  private boolean isAlive = true;
  private boolean isPaused;
  private boolean isDrainScheduled;

  SimulatedProcess(SimulatedWorld world, SimulatedNode node, SplittableRandom random) {
    this.world = world;
    this.node = node;
    this.random = random;
  }

  @Override
  public void execute(Runnable task) {
    if (isAlive) {
      readyTasks.add(task);
      scheduleDrain();
    }
  }

  @Override
  public void executeDeferred(Runnable task) {
    dispatchAfterWorkDelay(task);
  }

  @Override
  public Timer scheduleTask(Duration delay, Runnable task) {
    ScheduledTask scheduled = new ScheduledTask(task);
    scheduled.event = world.scheduleTask(delay, () -> dispatchTask(scheduled));
    return scheduled;
  }

  @Override
  public <T extends @Nullable Object> CompletableFuture<T> offloadWork(
      Lane lane, Callable<T> work) {
    CompletableFuture<T> future = new CompletableFuture<>();
    dispatchAfterWorkDelay(() -> {
      try {
        T value = work.call();
        dispatchAfterWorkDelay(() -> future.complete(value));
      } catch (Exception e) {
        dispatchAfterWorkDelay(() -> future.completeExceptionally(e));
      }
    });
    return future;
  }

  /** Like {@link #execute}, for a caller that is itself a world event and may run the task. */
  void dispatchTask(Runnable task) {
    if (isAlive && !isPaused && readyTasks.isEmpty()) {
      runTask(task);
    } else {
      execute(task);
    }
  }

  void beforeOperation(Operation operation, String resource, String path) throws IOException {
    requireAlive();
    world.updateDigest(31L * path.hashCode() + operation.name().hashCode());
    node.getOperationHook().beforeOperation(operation, resource, path);
    requireAlive();
  }

  /** Keeps {@code finally} blocks of a killed process from reaching storage or the network. */
  void requireAlive() {
    if (!isAlive) {
      throw new KilledError();
    }
  }

  boolean isAlive() {
    return isAlive;
  }

  void addResource(Resource resource) {
    resources.add(resource);
  }

  void removeResource(Resource resource) {
    resources.remove(resource);
  }

  void setPaused(boolean isPaused) {
    this.isPaused = isPaused;
    scheduleDrain();
  }

  void killProcess(boolean isPowerLoss) {
    isAlive = false;
    readyTasks.clear();
    List<Resource> held = new ArrayList<>(resources);
    resources.clear();
    held.forEach(resource -> resource.releaseResource(isPowerLoss));
  }

  private void dispatchAfterWorkDelay(Runnable task) {
    world.scheduleNanos(node.getWorkDelay().sampleNanos(random), () -> dispatchTask(task));
  }

  private void scheduleDrain() {
    if (!isDrainScheduled && !isPaused && !readyTasks.isEmpty()) {
      isDrainScheduled = true;
      world.scheduleNanos(0, this::runNextTask);
    }
  }

  private void runNextTask() {
    isDrainScheduled = false;
    if (!isPaused && !readyTasks.isEmpty()) {
      runTask(readyTasks.remove());
      scheduleDrain();
    }
  }

  private void runTask(Runnable task) {
    try {
      task.run();
    } catch (KilledError e) {
      if (isAlive) {
        throw new AssertionError(node + " used a resource of a killed process", e);
      }
    } catch (RuntimeException e) {
      if (isAlive) {
        node.handleEscapedException(e);
      }
    }
  }

  /** Stays cancelable while it waits in the ready queue. */
  private static final class ScheduledTask implements Timer, Runnable {
    private @Nullable Runnable task;
    private @Nullable Timer event;

    ScheduledTask(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      if (task != null) {
        task.run();
      }
    }

    @Override
    public void cancel() {
      task = null;
      if (event != null) {
        event.cancel();
      }
    }
  }
}
