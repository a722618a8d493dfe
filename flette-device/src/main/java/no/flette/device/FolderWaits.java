package no.flette.device;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.device.install.Installer;
import no.flette.device.publish.ChangeQueue;
import no.flette.device.scan.ChangeMonitor;
import no.flette.device.work.BlockedPath;
import no.flette.device.work.FolderContext;
import no.flette.platform.Futures;

/** The waits until a running folder is acknowledged or in sync. */
final class FolderWaits {
  private final FolderContext context;
  private final ChangeMonitor monitor;
  private final ChangeQueue changes;
  private final Installer installer;
  private final AdoptionRun adoption;
  private final CompletableFuture<Void> adopted;
  private final CompletableFuture<Void> subscribed;

  FolderWaits(
      FolderContext context,
      ChangeMonitor monitor,
      ChangeQueue changes,
      Installer installer,
      AdoptionRun adoption,
      CompletableFuture<Void> adopted,
      CompletableFuture<Void> subscribed) {
    this.context = context;
    this.monitor = monitor;
    this.changes = changes;
    this.installer = installer;
    this.adoption = adoption;
    this.adopted = adopted;
    this.subscribed = subscribed;
  }

  CompletableFuture<Void> awaitFirstScan() {
    return monitor.getScanner().awaitFirstScan();
  }

  /** Cancelling the result withdraws its waiter. */
  CompletableFuture<Void> awaitAcknowledged() {
    return Futures.composeCancellable(awaitReadableChanges(), this::requireNoUnreadable);
  }

  /** Cancelling the result withdraws its waiters and its barrier. */
  CompletableFuture<Void> awaitSynced() {
    return Futures.composeCancellable(awaitReadableSynced(), this::requireNoUnreadable);
  }

  /** Like {@link #awaitSynced}, but returns the unreadable local paths instead of failing. */
  CompletableFuture<List<BlockedPath>> awaitReadableSynced() {
    CompletableFuture<Void> barrier =
        Futures.composeCancellable(subscribed.copy(), _ -> context.log().awaitBarrier());
    CompletableFuture<List<BlockedPath>> unreadable = awaitReadableChanges();
    CompletableFuture<Void> acknowledged =
        Futures.composeCancellable(unreadable, _ -> CompletableFuture.completedFuture(null));
    return Futures.composeCancellable(
        Futures.awaitAll(List.of(barrier, acknowledged)),
        _ -> {
          context.filterLoader().retryRules();
          installer.retryAll();
          return Futures.composeCancellable(awaitInstalls(), _ -> unreadable);
        });
  }

  /** Returns how many times a blocked install has been unblocked. */
  long getInstallRecoveryCount() {
    return installer.getBlocked().getRecoveryCount();
  }

  private CompletableFuture<List<BlockedPath>> awaitReadableChanges() {
    return Futures.composeCancellable(
        adopted.thenCompose(_ -> monitor.flushEvents()),
        _ -> {
          context.filterLoader().retryRules();
          changes.retryWaiting();
          return new UnreadablePaths(changes, monitor.getScanner())
              .awaitWork(() ->
                  Futures.composeCancellable(
                      adoption.awaitLateMatching(), _ -> changes.awaitAcknowledged()));
        });
  }

  /** Repeats after a recovery, like {@link UnreadablePaths#awaitWork}. */
  private CompletableFuture<Void> awaitInstalls() {
    long recoveryCount = installer.getBlocked().getRecoveryCount();
    return Futures.composeCancellable(
        context.remoteWork().awaitOpenTokens(),
        _ ->
            installer.getBlocked().getRecoveryCount() != recoveryCount
                ? awaitInstalls()
                : CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<Void> requireNoUnreadable(List<BlockedPath> unreadable) {
    return unreadable.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.failedFuture(
            new UnreadableChangesException(context.folderName(), unreadable));
  }
}
