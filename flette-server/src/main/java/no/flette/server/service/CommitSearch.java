package no.flette.server.service;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import no.flette.grid.FolderId;
import no.flette.grid.format.FormatException;
import no.flette.grid.history.CommitFilter;
import no.flette.grid.proto.Commit;
import no.flette.grid.proto.CommitMatches;
import no.flette.grid.proto.FindCommits;
import no.flette.grid.proto.Response;
import no.flette.server.repair.Recovery;
import no.flette.server.store.CommitIndex;
import no.flette.server.store.CommitKey;

/** Answers one {@link FindCommits}, in slices, so that a scan of a long log delays no save. */
final class CommitSearch {
  private static final int SLICE_ROW_COUNT = 256;
  private static final int MAX_PAGE_ROW_COUNT = 128 * SLICE_ROW_COUNT;
  private static final int TARGET_MATCH_COUNT = 4096;

  private final ServerContext context;
  private final Predicate<Commit> filter;
  private final CommitMatches.Builder page = CommitMatches.newBuilder();
  private final CompletableFuture<Response> result = new CompletableFuture<>();
  private CommitKey cursor;
  private int rowCount;

  private CommitSearch(ServerContext context, Predicate<Commit> filter, CommitKey cursor) {
    this.context = context;
    this.filter = filter;
    this.cursor = cursor;
  }

  static CompletableFuture<Response> findCommits(
      ServerContext context, FolderId folderId, FindCommits request) throws FormatException {
    CommitFilter pathFilter = new CommitFilter(request.getTokensList());
    CommitSearch search =
        new CommitSearch(
            context,
            commit ->
                (request.getDevice().isEmpty() || request.getDevice().equals(commit.getDevice()))
                    && pathFilter.matchesCommit(commit),
            new CommitKey(folderId, request.getAfterReplicaId(), request.getAfterCounter()));
    Recovery recovery = context.repairServices().getRecovery();
    search.page.setIsRecovering(recovery.isRecovering() || recovery.hasSkippedHistory());
    search.scanSlice();
    return search.result;
  }

  private void scanSlice() {
    CommitIndex commits = context.store().getCommits();
    List<Commit> slice = commits.listCommitsAfter(cursor, SLICE_ROW_COUNT);
    for (Commit commit : slice) {
      long lastCounter = commit.getFirstCounter() + commit.getRecordCount() - 1;
      cursor = new CommitKey(cursor.folderId(), commit.getReplicaId(), lastCounter);
      if (filter.test(commit)) {
        page.addReplicaIds(commit.getReplicaId())
            .addLastCounters(lastCounter)
            .addRecordCounts(commit.getRecordCount())
            .addIsPinned(commits.isPinned(cursor, commit));
      }
    }
    rowCount += slice.size();
    page.setIsComplete(slice.size() < SLICE_ROW_COUNT);
    if (page.getIsComplete()
        || rowCount >= MAX_PAGE_ROW_COUNT
        || page.getReplicaIdsCount() >= TARGET_MATCH_COUNT) {
      page.setScannedReplicaId(cursor.replicaId()).setScannedCounter(cursor.lastCounter());
      result.complete(
          Response.newBuilder()
              .setCommitMatches(page)
              .putAllUnreadRemovalCounts(context.repairServices().countUnreadRemovals())
              .setWrittenOffServers(context.repairServices().encodeWriteOffs())
              .build());
    } else {
      context.scheduler().execute(this::scanSlice);
    }
  }
}
