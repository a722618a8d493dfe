package no.flette.device.transfer;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import no.flette.grid.Priority;
import no.flette.grid.content.FileTransfer;
import no.flette.grid.pool.Direction;
import no.flette.platform.Clock;
import no.flette.platform.fs.FileHandle;
import org.jspecify.annotations.Nullable;

/** One folder's running transfers of large files in one direction. Confined to the event loop. */
final class RunningTransfers {
  /** A rate covers the last one to two periods. */
  private static final long RATE_PERIOD_NANOS = Duration.ofSeconds(3).toNanos();

  private record Mark(long nanos, long transferredBytes) {}

  /** One attempt. */
  final class Transfer {
    private final String path;
    private final Priority priority;
    private final long totalBytes;
    private long doneBytes;
    private long transferredBytes;
    private Mark older = new Mark(clock.getMonotonicNanos(), 0);
    private Mark newer = older;
    private boolean isCancelled;

    private Transfer(String path, Priority priority, long totalBytes) {
      this.path = path;
      this.priority = priority;
      this.totalBytes = totalBytes;
    }

    /** Returns the grid client's view, which ends at its next block after a cancellation. */
    FileTransfer attachFile(FileHandle file, FileTransfer.Guard guard) {
      return new FileTransfer(file, priority, guard, () -> isCancelled, this::addProgress);
    }

    private void addProgress(int byteCount, int reusedBytes) {
      transferredBytes += byteCount;
      doneBytes += (long) byteCount + reusedBytes;
      if (clock.getMonotonicNanos() - newer.nanos() >= RATE_PERIOD_NANOS) {
        older = newer;
        newer = new Mark(clock.getMonotonicNanos(), transferredBytes);
      }
    }

    private TransferProgress getProgress() {
      double seconds = Math.max(1, clock.getMonotonicNanos() - older.nanos()) / 1e9;
      return new TransferProgress(
          path,
          direction,
          doneBytes,
          Math.max(doneBytes, totalBytes),
          (long) ((transferredBytes - older.transferredBytes()) / seconds));
    }
  }

  private final Clock clock;
  private final Direction direction;
  private final List<Transfer> transfers = new ArrayList<>();

  RunningTransfers(Clock clock, Direction direction) {
    this.clock = clock;
    this.direction = direction;
  }

  /** Lists a transfer until the result of {@code action} completes. */
  <T extends @Nullable Object> CompletableFuture<T> runTransfer(
      String path,
      Priority priority,
      long totalBytes,
      Function<Transfer, CompletableFuture<T>> action) {
    Transfer transfer = new Transfer(path, priority, totalBytes);
    transfers.add(transfer);
    return action.apply(transfer).whenComplete((_, _) -> transfers.remove(transfer));
  }

  void cancelTransfers(String path) {
    for (Transfer transfer : transfers) {
      if (transfer.path.equals(path)) {
        transfer.isCancelled = true;
      }
    }
  }

  Stream<TransferProgress> streamProgress() {
    return transfers.stream().map(Transfer::getProgress);
  }
}
