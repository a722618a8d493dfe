package no.flette.device.index.store;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.Workers;
import no.flette.platform.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/**
 * Commits the index between loop tasks. Every task leaves the index consistent, so a crash returns
 * to the state after some task. Code that acts outside the index on a write calls {@link
 * #syncStore}.
 */
public final class Transactions {
  private static final Duration COMMIT_DELAY = Duration.ofMillis(100);
  private static final Duration IDLE_DELAY = Duration.ofSeconds(10);

  /** Bounds the heap of a transaction whose commit timer is behind a backlog of other timers. */
  private static final int MAX_WRITE_COUNT = 16_384;

  private final Scheduler scheduler;
  private final KeyValueStore store;
  private final Runnable beforeCommit;
  private final Runnable onIdle;
  private Supplier<Runnable> syncEpilogues = () -> () -> {};
  private Runnable syncJournal = () -> {};
  private long writeCount;
  private @Nullable UncheckedIOException failure;
  private Scheduler.@Nullable Timer timer;

  public Transactions(
      Scheduler scheduler, KeyValueStore store, Runnable beforeCommit, Runnable onIdle) {
    this.scheduler = scheduler;
    this.store = store;
    this.beforeCommit = beforeCommit;
    this.onIdle = onIdle;
  }

  /**
   * Makes all writes so far durable, in the store and in the recovery journal. Call it only when
   * the index is consistent.
   */
  public CompletableFuture<Void> syncStore(Lane lane) {
    commitTransaction();
    Runnable epilogue = syncEpilogues.get();
    List<Workers.Action> syncs = List.of(store::syncCommits, syncJournal::run);
    AtomicInteger remainingCount = new AtomicInteger(syncs.size());
    return Futures.awaitAll(
        syncs.stream()
            .map(sync ->
                Workers.runAction(
                    scheduler,
                    lane,
                    () -> {
                      sync.run();
                      if (remainingCount.decrementAndGet() == 0) {
                        epilogue.run();
                      }
                    }))
            .toList());
  }

  /** Each later sync gets a task from {@code supplier}, which a worker runs after both fsyncs. */
  public void setSyncEpilogues(Supplier<Runnable> supplier) {
    syncEpilogues = supplier;
  }

  /**
   * Like {@link #syncStore}, for a caller whose task may not have left the index consistent yet.
   */
  public void syncInNextTask(Runnable onDurable) {
    scheduler.execute(
        () -> scheduler.observeFuture(syncStore(Lane.INTERACTIVE), _ -> onDurable.run()));
  }

  public void setJournalSync(Runnable action) {
    syncJournal = action;
  }

  public void markDirty() {
    writeCount++;
    if (writeCount == 1) {
      restartTimer(COMMIT_DELAY, this::commitTransaction);
    } else if (writeCount == MAX_WRITE_COUNT) {
      scheduler.execute(this::commitTransaction);
    }
  }

  /**
   * A failed commit loses writes that the caches still reflect, so it stops the node even if the
   * caller is a future chain that would handle the exception, and no later commit may succeed.
   */
  public void commitTransaction() {
    if (failure != null) {
      throw failure;
    }
    if (writeCount > 0) {
      try {
        beforeCommit.run();
        store.commitWrites();
      } catch (UncheckedIOException e) {
        failure = e;
        scheduler.execute(this::commitTransaction);
        throw e;
      }
      writeCount = 0;
      scheduler.pauseDeferredTasks(store.getBackpressure());
      restartTimer(IDLE_DELAY, onIdle);
    }
  }

  /** Call after the last commit, because the idle task must not use a closed store. */
  public void cancelTimer() {
    if (timer != null) {
      timer.cancel();
    }
  }

  private void restartTimer(Duration delay, Runnable task) {
    cancelTimer();
    timer = scheduler.scheduleTask(delay, task);
  }
}
