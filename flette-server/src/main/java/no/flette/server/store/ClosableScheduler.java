package no.flette.server.store;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;

/** Runs nothing after {@link #close}, so that no component touches a closed store. */
final class ClosableScheduler implements Scheduler {
  private final Scheduler delegate;
  private final Set<TrackedTimer> timers = new LinkedHashSet<>();
  private boolean isClosed;

  ClosableScheduler(Scheduler delegate) {
    this.delegate = delegate;
  }

  @Override
  public void execute(Runnable task) {
    delegate.execute(() -> runUnlessClosed(task));
  }

  @Override
  public void executeDeferred(Runnable task) {
    delegate.executeDeferred(() -> runUnlessClosed(task));
  }

  @Override
  public Timer scheduleTask(Duration delay, Runnable task) {
    return isClosed ? () -> {} : new TrackedTimer(delay, task);
  }

  @Override
  public <T extends @Nullable Object> CompletableFuture<T> offloadWork(
      Lane lane, Callable<T> work) {
    CompletableFuture<T> result = new CompletableFuture<>();
    observeFuture(
        delegate.offloadWork(lane, work), result::complete, result::completeExceptionally);
    return result;
  }

  void close() {
    isClosed = true;
    timers.forEach(tracked -> tracked.timer.cancel());
    timers.clear();
  }

  private void runUnlessClosed(Runnable task) {
    if (!isClosed) {
      task.run();
    }
  }

  private final class TrackedTimer implements Timer {
    private final Timer timer;

    TrackedTimer(Duration delay, Runnable task) {
      timer =
          delegate.scheduleTask(
              delay,
              () -> {
                timers.remove(this);
                task.run();
              });
      timers.add(this);
    }

    @Override
    public void cancel() {
      timers.remove(this);
      timer.cancel();
    }
  }
}
