package no.flette.grid.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.CheckpointEntry;
import no.flette.grid.checkpoint.CheckpointReader;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.history.LogSearch;
import no.flette.grid.log.FolderLog;
import no.flette.grid.pool.ServerPool;
import no.flette.grid.transfer.ShareTransfer;
import no.flette.grid.trust.FolderPermissions;

/** Implements {@link LogSearch} on the servers of a pool. */
record GridLogSearch(
    ServerPool pool, FolderPermissions permissions, ShareTransfer transfer, FolderLog log)
    implements LogSearch {
  @Override
  public CompletableFuture<List<ParsedCheckpoint>> listBases() {
    if (pool.listReachableServers().isEmpty()) {
      return CompletableFuture.failedFuture(SegmentSearch.createNoAnswerError(pool));
    }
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
