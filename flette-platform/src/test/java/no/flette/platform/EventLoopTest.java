package no.flette.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class EventLoopTest {
  private final CompletableFuture<Throwable> defect = new CompletableFuture<>();
  private final EventLoop loop = new EventLoop("test", defect::complete);

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @Test
  void runsTasksInSubmissionOrder() throws Exception {
    List<Integer> order = new ArrayList<>();
    IntStream.range(0, 1000).forEach(index -> loop.execute(() -> order.add(index)));
    waitForQueuedTasks();
    assertThat(order).hasSize(1000).isSorted();
  }

  @Test
  void deferredBacklogDoesNotDelayALaterTask() throws Exception {
    int backlogCount = 1000;
    var deferredCount = new AtomicInteger();
    var countAtTask = new CompletableFuture<Integer>();
    loop.execute(() -> {
      for (int index = 0; index < backlogCount; index++) {
        loop.executeDeferred(deferredCount::incrementAndGet);
      }
      loop.execute(() -> countAtTask.complete(deferredCount.get()));
    });
    // Each preemption of the loop thread can end one deferral.
    assertThat(countAtTask.get()).isLessThan(backlogCount / 10);
  }

  @Test
  void deferredTaskRunsDespiteAnEndlessTaskChain() throws Exception {
    loop.execute(this::runEndlessTasks);
    assertThat(loop.offloadWork(Lane.BULK, () -> "result").get()).isEqualTo("result");
  }

  @Test
  void deferredBacklogEndsDespiteAChainOfLongTasks() throws Exception {
    int backlogCount = 1000;
    var remaining = new CountDownLatch(backlogCount);
    var longTaskCount = new AtomicInteger();
    loop.execute(() -> {
      for (int index = 0; index < backlogCount; index++) {
        loop.executeDeferred(remaining::countDown);
      }
      runLongTasks(longTaskCount);
    });
    remaining.await();
    assertThat(longTaskCount.get()).isLessThan(backlogCount / 10);
  }

  @Test
  void pauseDelaysOnlyDeferredTasks() throws Exception {
    var hasRun = new AtomicBoolean();
    loop.execute(() -> {
      loop.pauseDeferredTasks(Duration.ofDays(1));
      loop.executeDeferred(() -> hasRun.set(true));
    });
    loop.offloadWork(Lane.INTERACTIVE, () -> true).get();
    waitForQueuedTasks();
    assertThat(hasRun).isFalse();
  }

  @Test
  void deferredTasksResumeAfterAPause() throws Exception {
    loop.execute(() -> loop.pauseDeferredTasks(Duration.ofMillis(20)));
    assertThat(loop.offloadWork(Lane.BULK, () -> "result").get()).isEqualTo("result");
  }

  @Test
  void losesNoWakeUp() throws Exception {
    for (int index = 0; index < 10_000; index++) {
      int expected = index;
      assertThat(loop.offloadWork(Lane.INTERACTIVE, () -> expected).get()).isEqualTo(expected);
    }
  }

  @Test
  void timerRunsAfterItsDelayDespiteAnEndlessTaskChain() throws Exception {
    var elapsedNanos = new CompletableFuture<Long>();
    long startNanos = System.nanoTime();
    loop.execute(this::runEndlessTasks);
    loop.scheduleTask(
        Duration.ofMillis(20), () -> elapsedNanos.complete(System.nanoTime() - startNanos));
    assertThat(elapsedNanos.get()).isGreaterThanOrEqualTo(Duration.ofMillis(20).toNanos());
  }

  @Test
  void cancelledTimersAreFreedAndNeverRun() throws Exception {
    var hasRun = new AtomicBoolean();
    loop.execute(() -> {
      loop.scheduleTask(Duration.ZERO, () -> hasRun.set(true)).cancel();
      loop.scheduleTask(Duration.ofSeconds(Long.MAX_VALUE), () -> hasRun.set(true)).cancel();
    });
    waitForQueuedTasks();
    assertThat(loop.getTimerCount()).isZero();
    assertThat(hasRun).isFalse();
  }

  @Test
  void saturatedBulkLaneDoesNotDelayInteractiveWork() throws Exception {
    var release = new CountDownLatch(1);
    List<CompletableFuture<Boolean>> bulkWork = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      bulkWork.add(
          loop.offloadWork(
              Lane.BULK,
              () -> {
                release.await();
                return true;
              }));
    }
    assertThat(loop.offloadWork(Lane.INTERACTIVE, () -> 1).get()).isEqualTo(1);
    release.countDown();
    assertThat(bulkWork).allMatch(CompletableFuture::join);
  }

  @Test
  void offloadFailsOnTheLoopThread() throws Exception {
    var threadName = new CompletableFuture<String>();
    loop.execute(() -> {
      var _ =
          loop.offloadWork(
                  Lane.BULK,
                  () -> {
                    throw new IOException("expected");
                  })
              .exceptionally(_ -> threadName.complete(Thread.currentThread().getName()));
    });
    assertThat(threadName.get()).isEqualTo("test-loop");
  }

  @Test
  void defectStopsTheLoop() throws Exception {
    var hasRun = new AtomicBoolean();
    var expected = new IllegalStateException("expected");
    loop.execute(() -> {
      loop.execute(() -> hasRun.set(true));
      throw expected;
    });
    assertThat(defect.get()).isSameAs(expected);
    loop.close();
    assertThat(hasRun).isFalse();
  }

  private void runLongTasks(AtomicInteger taskCount) {
    taskCount.incrementAndGet();
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < Duration.ofMillis(10).toNanos()) {
      Thread.onSpinWait();
    }
    loop.execute(() -> runLongTasks(taskCount));
  }

  private void runEndlessTasks() {
    loop.execute(this::runEndlessTasks);
  }

  private void waitForQueuedTasks() throws InterruptedException {
    var done = new CountDownLatch(1);
    loop.execute(done::countDown);
    done.await();
  }
}
