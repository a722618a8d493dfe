package no.flette.device;

import static no.flette.device.work.Generations.Kind.ACKNOWLEDGEMENT;
import static no.flette.device.work.Generations.Kind.INSTALLATION;
import static no.flette.device.work.Generations.Kind.PUBLICATION;
import static no.flette.platform.Futures.composeCancellable;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import no.flette.device.claims.ClaimProtection;
import no.flette.device.engine.FolderEngine;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.rows.PathSet;
import no.flette.device.scan.ChangeMonitor;
import no.flette.device.work.BlockedPath;
import no.flette.device.work.FolderContext;
import no.flette.platform.Futures;

/** The waits until a running folder is acknowledged or in sync. The caller may cancel each. */
record FolderWaits(
    FolderContext context,
    ChangeMonitor monitor,
    FolderEngine engine,
    IndexRebuild rebuild,
    FolderStatusReporter status,
    ClaimProtection protection,
    CompletableFuture<Void> recovered) {
  CompletableFuture<Void> awaitFirstScan() {
    return monitor.getScanner().awaitFirstScan();
  }

  CompletableFuture<Void> awaitAcknowledged() {
    return composeCancellable(awaitWithheldPaths(this::awaitUnblockedChanges), this::requireNone);
  }

  CompletableFuture<Void> awaitSynced() {
    return composeCancellable(awaitWithheldPaths(this::awaitUnblockedSynced), this::requireNone);
  }

  /** Fails if the servers that a barrier omits could acknowledge a save. */
  CompletableFuture<Void> requireCompleteBarrier() {
    return composeCancellable(
        recovered.copy(), _ -> context.log().awaitCompleteBarrier(context.folderName()));
  }

  /** Fails if versions are missing because the disk is full. */
  CompletableFuture<Void> requireSpace() {
    return requireNone(status.listBlocked(BlockedPath.Kind.NO_SPACE));
  }

  /** Like {@link #awaitSynced}, but returns the blocked paths instead of failing. */
  CompletableFuture<List<BlockedPath>> awaitUnblockedSynced() {
    CompletableFuture<List<BlockedPath>> unsaved = awaitUnblockedChanges();
    CompletableFuture<Void> acknowledged =
        composeCancellable(unsaved, _ -> CompletableFuture.completedFuture(null));
    CompletableFuture<Void> barrier =
        composeCancellable(
            composeCancellable(recovered.copy(), _ -> context.log().awaitBarrier()),
            _ -> engine.getQueue().getLegacyKeeps().awaitAcknowledged());
    return composeCancellable(
        composeCancellable(
            Futures.awaitAll(List.of(barrier, acknowledged)),
            _ -> context.index().awaitProjection()),
        _ -> {
          context.filterLoader().retryRules();
          engine.retryInstalls();
          return composeCancellable(
              context.generations().awaitWork(INSTALLATION),
              _ -> composeCancellable(protection.awaitUpdate(), _ -> unsaved));
        });
  }

  /** Returns whether an install that a completed wait found blocked is now in progress. */
  boolean hasResumedInstalls() {
    return context.generations().hasResumedWork(INSTALLATION);
  }

  /** Like {@link #awaitAcknowledged}, but returns the blocked, withheld and unsyncable paths. */
  CompletableFuture<List<BlockedPath>> awaitUnblockedAcknowledged() {
    return composeCancellable(
        awaitWithheldPaths(this::awaitUnblockedChanges),
        unsaved ->
            CompletableFuture.completedFuture(
                Stream.concat(unsaved.stream(), status.streamUnsyncable()).toList()));
  }

  private CompletableFuture<List<BlockedPath>> awaitUnblockedChanges() {
    CompletableFuture<Void> matched =
        recovered
            .thenCompose(_ -> engine.queueDisplacedSaves())
            .thenCompose(_ -> monitor.flushEvents())
            .thenCompose(_ -> {
              context.filterLoader().retryRules();
              engine.retryChanges();
              return rebuild.awaitRound();
            });
    return composeCancellable(
        composeCancellable(matched, _ -> context.generations().awaitWork(PUBLICATION)),
        _ -> {
          engine.reportCompletedWait();
          // At this instant every earlier change is either committed or blocked.
          List<BlockedPath> unsaved = status.listBlocked(BlockedPath.Kind.UNSAVED);
          return composeCancellable(
              composeCancellable(
                  context.generations().awaitWork(ACKNOWLEDGEMENT),
                  _ -> ForgottenCommits.awaitConfirmation(context)),
              _ -> CompletableFuture.completedFuture(unsaved));
        });
  }

  /**
   * Adds the withheld files to the result of {@code wait}. Repeats it after a release, whose files
   * are no longer listed and belong to a later generation.
   */
  private CompletableFuture<List<BlockedPath>> awaitWithheldPaths(
      Supplier<CompletableFuture<List<BlockedPath>>> wait) {
    long releaseCount = engine.getCommands().getReleaseCount();
    return composeCancellable(
        wait.get(),
        unsaved ->
            engine.getCommands().getReleaseCount() == releaseCount
                ? CompletableFuture.completedFuture(addWithheldPaths(unsaved))
                : awaitWithheldPaths(wait));
  }

  /** A withheld file may be a save that exists nowhere else (P6). */
  private List<BlockedPath> addWithheldPaths(List<BlockedPath> unsaved) {
    Stream<BlockedPath> withheld =
        context.index().listPaths(PathSet.WITHHELD_FILES, "", Integer.MAX_VALUE).stream()
            .filter(path -> context.filter().classifyPath(path, false) == PathFilter.Verdict.SYNCED)
            .map(path ->
                new BlockedPath(path, BlockedPath.WITHHELD_REASON, BlockedPath.Kind.WITHHELD));
    return Stream.concat(unsaved.stream(), withheld).toList();
  }

  private CompletableFuture<Void> requireNone(List<BlockedPath> blocked) {
    return blocked.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.failedFuture(new BlockedPathsException(context.folderName(), blocked));
  }
}
