package no.flette.grid.client;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import no.flette.core.CheckpointEntry;
import no.flette.core.ServerSet;
import no.flette.grid.checkpoint.CheckpointReader;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.history.LogSearch;
import no.flette.grid.log.FolderLog;
import no.flette.grid.pool.ServerPool;
import no.flette.grid.transfer.ShareTransfer;
import no.flette.grid.trust.FolderPermissions;
import no.flette.platform.Environment;

/** Implements {@link LogSearch} on the servers of a pool. */
record GridLogSearch(
    ServerPool pool, FolderPermissions permissions, ShareTransfer transfer, FolderLog log)
    implements LogSearch {
  /** After a change of connectivity, further connections may be established within this time. */
  private static final Duration RECONNECT_PERIOD = Duration.ofSeconds(10);

  /**
   * An offline device fails at once, and with stable connections a partial result is final. A
   * failure is repeated also then, because servers replace their bases at any time.
   */
  @Override
  public <T> CompletableFuture<T> runWithRetries(
      Supplier<CompletableFuture<T>> query, Predicate<T> isPartial) {
    Environment environment = pool.getEnvironment();
    long sinceNanos = environment.clock().getMonotonicNanos() - RECONNECT_PERIOD.toNanos();
    return ServerPool.READ_RETRY_POLICY.runOperation(
        environment.scheduler(),
        query,
        error ->
            !(error instanceof InterruptedIOException)
                && (pool.hasChangedSince(sinceNanos) || !pool.listReachableServers().isEmpty()),
        result -> isPartial.test(result) && pool.hasChangedSince(sinceNanos));
  }

  @Override
  public CompletableFuture<ServerSet> resolveHolders(ServerSet listed) {
    return transfer.resolveHolders(listed);
  }

  @Override
  public CompletableFuture<Long> getClockOffsetMillis() {
    return pool.getGridClock().getOffsetMillis();
  }

  @Override
  public CompletableFuture<List<ParsedCheckpoint>> listBases() {

    return log.listBaseCheckpoints()
        .thenApply(readers -> readers.stream().map(CheckpointReader::getParsedCheckpoint).toList());
  }

  @Override
  public CompletableFuture<List<CheckpointEntry>> readEntryPage(
      ParsedCheckpoint base, int pageIndex) {
    return new CheckpointReader(pool.getEnvironment().scheduler(), transfer, base)
        .readPage(pageIndex)
        .thenApply(CheckpointReader.Page::entries);
  }

  @Override
  public CompletableFuture<List<String>> searchSegments(String path, Visitor visitor) {
    return SegmentSearch.startSearch(pool, permissions, transfer, path, visitor);
  }
}
