package no.flette.device;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import no.flette.device.publish.ChangeQueue;
import no.flette.device.scan.Scanner;
import no.flette.device.work.BlockedPath;
import no.flette.device.work.BlockedPaths;
import no.flette.platform.Futures;

/** The paths of the working copy at which a read error may hide a local change. */
final class UnreadablePaths {
  private final List<BlockedPaths> sources;

  UnreadablePaths(ChangeQueue changes, Scanner scanner) {
    this.sources =
        List.of(changes.getUnreadable(), scanner.getDetector().getProblems().getUnreadable());
  }

  /**
   * Completes with the paths that {@code await} has not covered. A blocked path closes its token
   * and its retry opens a newer one, so {@code await} is repeated after each recovery. Cancellable.
   */
  CompletableFuture<List<BlockedPath>> awaitWork(Supplier<CompletableFuture<Void>> await) {
    long recoveryCount = sumRecoveryCounts();
    return Futures.composeCancellable(
        await.get(),
        _ ->
            sumRecoveryCounts() != recoveryCount
                ? awaitWork(await)
                : CompletableFuture.completedFuture(
                    sources.stream().flatMap(BlockedPaths::streamPaths).toList()));
  }

  private long sumRecoveryCounts() {
    return sources.stream().mapToLong(BlockedPaths::getRecoveryCount).sum();
  }
}
