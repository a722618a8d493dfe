package no.flette.device.index.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import no.flette.platform.EventLoop;
import org.junit.jupiter.api.Test;

class TransactionsTest {
  private static final int SLICE_COUNT = 1000;
  private static final int WRITE_COUNT_PER_SLICE = 128;

  private final CompletableFuture<Integer> peakWriteCount = new CompletableFuture<>();
  private int uncommittedWriteCount;

  /** The loop runs one timer per task, so no commit timer runs before the last slice. */
  @Test
  void backlogOfTimersDoesNotDelayTheCommitOfBulkWrites() {
    try (var loop = new EventLoop("test", peakWriteCount::completeExceptionally)) {
      var transactions =
          new Transactions(loop, new MemoryStore(), () -> uncommittedWriteCount = 0, () -> {});
      loop.execute(() -> {
        for (int index = 0; index < 10 * SLICE_COUNT; index++) {
          loop.scheduleTask(Duration.ZERO, () -> {});
        }
        writeSlices(loop, transactions, SLICE_COUNT, 0);
      });

      assertThat(peakWriteCount.join()).isLessThan(SLICE_COUNT * WRITE_COUNT_PER_SLICE / 4);
    }
  }

  private void writeSlices(
      EventLoop loop, Transactions transactions, int remainingCount, int peakCount) {
    if (remainingCount == 0) {
      peakWriteCount.complete(peakCount);
      return;
    }
    for (int index = 0; index < WRITE_COUNT_PER_SLICE; index++) {
      uncommittedWriteCount++;
      transactions.markDirty();
    }
    int nextPeakCount = Math.max(peakCount, uncommittedWriteCount);
    loop.executeDeferred(() -> writeSlices(loop, transactions, remainingCount - 1, nextPeakCount));
  }
}
