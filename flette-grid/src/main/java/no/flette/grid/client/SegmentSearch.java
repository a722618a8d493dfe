package no.flette.grid.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import no.flette.core.CommittedSegment;
import no.flette.core.DotSet;
import no.flette.grid.client.CommitListing.Match;
import no.flette.grid.format.FactoredSegment;
import no.flette.grid.format.SignedCommit;
import no.flette.grid.format.WireTypes;
import no.flette.grid.history.CommitFilter;
import no.flette.grid.history.LogSearch;
import no.flette.grid.pool.GridServer;
import no.flette.grid.pool.ServerPool;
import no.flette.grid.proto.FindCommits;
import no.flette.grid.proto.GetCommits;
import no.flette.grid.proto.Request;
import no.flette.grid.reader.AnnouncedSegment;
import no.flette.grid.reader.SegmentLoader;
import no.flette.grid.transfer.ShareTransfer;
import no.flette.grid.trust.Commits;
import no.flette.grid.trust.FolderPermissions;
import no.flette.grid.trust.Membership;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;

/** One {@link LogSearch}: lists the matching commits, fetches each once, and loads its body. */
final class SegmentSearch implements SegmentLoader.Listener {
  private static final int MAX_BATCH_COMMIT_COUNT = 128;
  private static final int MAX_BATCH_RECORD_COUNT = 8192;

  /**
   * The limits on what is being fetched or loaded. A refill waits for capacity for a full batch.
   */
  private static final int MAX_OPEN_COMMIT_COUNT = 16 * MAX_BATCH_COMMIT_COUNT;

  private static final int MAX_OPEN_RECORD_COUNT = 4 * MAX_BATCH_RECORD_COUNT;

  private final ServerPool pool;
  private final Scheduler scheduler;
  private final FolderPermissions permissions;
  private final LogSearch.Visitor visitor;
  private final CommitListing listing;
  private final SegmentLoader loader;
  private final Map<AnnouncedSegment, Match> loading = new LinkedHashMap<>();
  private final CompletableFuture<List<String>> result = new CompletableFuture<>();
  private int openCommitCount;
  private int openRecordCount;
  private long unreadableCount;
  private String lastFailure = "";

  private SegmentSearch(
      ServerPool pool,
      FolderPermissions permissions,
      ShareTransfer transfer,
      FindCommits query,
      LogSearch.Visitor visitor) {
    this.pool = pool;
    this.scheduler = pool.getEnvironment().scheduler();
    this.permissions = permissions;
    this.visitor = visitor;
    this.listing =
        new CommitListing(
            pool,
            permissions.getFolderId(),
            query,
            visitor.needsWrittenOffServers(),
            this::advanceSearch);
    this.loader = new SegmentLoader(scheduler, transfer, this);
  }

  /** Implements {@link LogSearch#searchSegments}. */
  static CompletableFuture<List<String>> startSearch(
      ServerPool pool,
      FolderPermissions permissions,
      ShareTransfer transfer,
      String path,
      LogSearch.Visitor visitor) {
    try {
      FindCommits query =
          FindCommits.newBuilder()
              .addAllTokens(CommitFilter.createTokens(path, permissions.getKeys()))
              .setDevice(visitor.getAuthor())
              .build();
      SegmentSearch search = new SegmentSearch(pool, permissions, transfer, query, visitor);
      search.advanceSearch();
      return search.result;
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public void onLoaded(AnnouncedSegment announced, FactoredSegment segment) {
    Match match = Objects.requireNonNull(loading.remove(announced));
    SignedCommit commit = announced.getCommit();
    if (!result.isDone()) {
      visitor.onSegment(
          new CommittedSegment(
              segment.toSegment(), commit.device(), listing.getHolders(match, commit.holders())));
    }
    loader.releaseSegment(announced);
    closeMatch(match);
  }

  @Override
  public void onFailure(AnnouncedSegment announced, IOException error) {
    loader.releaseSegment(announced);
    failMatch(
        Objects.requireNonNull(loading.remove(announced)), String.valueOf(error.getMessage()));
  }

  private void advanceSearch() {
    if (visitor.isCancelled()) {
      result.completeExceptionally(new InterruptedIOException("the search was cancelled"));
    }
    while (!result.isDone()
        && openCommitCount <= MAX_OPEN_COMMIT_COUNT - MAX_BATCH_COMMIT_COUNT
        && openRecordCount <= MAX_OPEN_RECORD_COUNT - MAX_BATCH_RECORD_COUNT) {
      List<Match> matches = listing.takeMatches(MAX_BATCH_COMMIT_COUNT, MAX_BATCH_RECORD_COUNT);
      if (matches.isEmpty()) {
        break;
      }
      List<Match> needed =
          matches.stream().filter(match -> visitor.needsSegment(match.getDots())).toList();
      openCommitCount += needed.size();
      openRecordCount += needed.stream().mapToInt(Match::recordCount).sum();
      fetchCommits(needed);
    }
    if (listing.isExhausted() && openCommitCount == 0) {
      finishSearch();
    }
    if (result.isDone()) {
      listing.close();
    }
  }

  private void finishSearch() {
    if (!listing.hasAnswer()) {
      result.completeExceptionally(pool.createNoAnswerError());
      return;
    }
    List<String> problems = new ArrayList<>(listing.listProblems());
    if (unreadableCount > 0) {
      problems.add("%d log segments are unreadable: %s".formatted(unreadableCount, lastFailure));
    }
    result.complete(problems);
  }

  /** Requests each commit from the best server that listed it and has not failed to deliver it. */
  private void fetchCommits(List<Match> matches) {
    List<Match> unassigned = new ArrayList<>(matches);
    for (GridServer server : pool.rankForReading(Lane.BULK)) {
      List<Match> assigned =
          unassigned.stream().filter(match -> isListedBy(match, server)).toList();
      if (!assigned.isEmpty()) {
        unassigned.removeIf(match -> isListedBy(match, server));
        requestCommits(server, assigned);
      }
    }
    for (Match match : unassigned) {
      scheduler.execute(
          () -> failMatch(match, "no server returned a valid commit for " + match.lastDot()));
    }
  }

  private static boolean isListedBy(Match match, GridServer server) {
    return match.sourceNumbers().get(server.getNumber());
  }

  private void requestCommits(GridServer server, List<Match> matches) {
    DotSet lastDots = DotSet.ofDots(matches.stream().map(Match::lastDot).toList());
    Request request =
        Request.newBuilder()
            .setFolderId(permissions.getFolderId().value())
            .setGetCommits(GetCommits.newBuilder().setDots(WireTypes.toProto(lastDots)))
            .build();
    Membership membership = permissions.getMembership();
    scheduler.observeFuture(
        server
            .sendRequest(Lane.BULK, request)
            .thenCompose(response ->
                scheduler.offloadWork(
                    Lane.BULK, () -> Commits.verifyBatch(response.getCommits(), membership))),
        commits -> loadSegments(server, matches, commits),
        _ -> loadSegments(server, matches, Map.of()));
  }

  private void loadSegments(
      GridServer server, List<Match> matches, Map<DotSet, SignedCommit> commits) {
    List<AnnouncedSegment> segments = new ArrayList<>();
    List<Match> missing = new ArrayList<>();
    for (Match match : matches) {
      SignedCommit commit = commits.get(match.getDots());
      if (commit == null || !commit.folder().equals(permissions.getFolderId())) {
        missing.add(match);
      } else if (!visitor.needsBody(commit)) {
        scheduler.execute(() -> closeMatch(match));
      } else {
        segments.add(new AnnouncedSegment(commit, /* isUrgent= */ false, /* isLive= */ false));
        loading.put(segments.getLast(), match);
      }
    }
    // A response has a size limit, so only one without progress shows that the server has failed.
    if (missing.size() == matches.size()) {
      missing.forEach(match -> match.sourceNumbers().clear(server.getNumber()));
    }
    loader.loadSegments(segments);
    if (!missing.isEmpty()) {
      fetchCommits(missing);
    }
  }

  private void failMatch(Match match, String reason) {
    unreadableCount++;
    lastFailure = reason;
    closeMatch(match);
  }

  private void closeMatch(Match match) {
    openCommitCount--;
    openRecordCount -= match.recordCount();
    advanceSearch();
  }
}
