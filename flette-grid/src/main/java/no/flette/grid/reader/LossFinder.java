package no.flette.grid.reader;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.ChunkRef;
import no.flette.core.DotSet;
import no.flette.core.PackRange;
import no.flette.grid.checkpoint.BaseCheckpoints;
import no.flette.grid.checkpoint.LostSegments;
import no.flette.grid.checkpoint.StateMismatchException;
import no.flette.grid.coding.ReedSolomon;
import no.flette.grid.format.PackRanges;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.format.SignedCommit;
import no.flette.grid.format.WireTypes;
import no.flette.grid.log.CommitStore;
import no.flette.grid.pool.ServerPool;
import no.flette.grid.proto.CheckRanges;
import no.flette.grid.proto.Commit;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.grid.proto.Signed;
import no.flette.grid.transfer.ShareTransfer;
import no.flette.grid.trust.FolderPermissions;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Futures;
import no.flette.platform.Lane;

/**
 * Separates three causes of a gap in the servers' log: a transient failure, a lost segment, and a
 * dot that was never assigned. The {@link CommitStore} has a proof for each dot that was.
 */
public record LossFinder(
    ServerPool pool,
    FolderPermissions permissions,
    ShareTransfer transfer,
    BaseCheckpoints checkpoints,
    Barriers barriers,
    CommitStore store)
    implements LostSegments.Finder {
  /** After the barrier, a reachable server has each acknowledged commit or a covering base. */
  @Override
  public CompletableFuture<LostSegments> confirmLoss(DotSet dots) {
    long startNanos = pool.getEnvironment().clock().getMonotonicNanos();
    return barriers
        .startBarrier(/* isPartial= */ false)
        .thenCompose(_ -> new SegmentScan(pool, permissions, transfer, dots, _ -> {}).runScan())
        .thenCompose(gaps -> {
          requireLoss(gaps.hasAllAnswers() && gaps.dots().equals(dots));
          return confirmUnreadable(gaps.unreadableCommits())
              .thenCompose(_ -> checkpoints.listTrusted())
              .thenCompose(trusted -> {
                // Servers may have truncated their logs to a newer checkpoint meanwhile.
                requireLoss(ParsedCheckpoint.collectDots(trusted).intersect(dots).isEmpty());
                return checkpoints.listUnverified();
              })
              .thenCompose(unverified -> {
                requireLoss(
                    pool.findQuorumProblem().isEmpty() && !pool.hasChangedSince(startNanos));
                return collectProofs(dots, gaps.unreadableCommits(), unverified);
              });
        });
  }

  /** A server that does not answer may have the shares (I7). */
  private CompletableFuture<Void> confirmUnreadable(List<SignedCommit> commits) {
    Iterator<SignedCommit> remaining = commits.iterator();
    return AsyncLoop.repeatStep(
        pool.getEnvironment().scheduler(),
        () ->
            !remaining.hasNext()
                ? CompletableFuture.completedFuture(false)
                : countServersWithoutBody(remaining.next())
                    .thenApply(count -> {
                      requireLoss(pool.getServerCount() - count < ReedSolomon.FRAGMENT_COUNT);
                      return true;
                    }));
  }

  private CompletableFuture<Integer> countServersWithoutBody(SignedCommit commit) {
    List<PackRange> ranges =
        PackRanges.coalesceRanges(commit.body().stream().map(ChunkRef::range).toList());
    Request request =
        Request.newBuilder()
            .setFolderId(commit.folder().value())
            .setCheckRanges(CheckRanges.newBuilder().addAllRanges(WireTypes.toRangeProtos(ranges)))
            .build();
    List<Response> responses = new ArrayList<>();
    return Futures.awaitAll(
            pool.listReachableServers().stream()
                .map(server ->
                    Futures.ignoreIoFailure(
                        server.sendRequest(Lane.BULK, request).thenAccept(responses::add)))
                .toList())
        .thenApply(_ ->
            (int)
                responses.stream()
                    .filter(response -> response.getMissingRanges().getRangesCount() > 0)
                    .count());
  }

  /** Release 0.1.0 merged unverified checkpoints, and recorded no proof of their dots. */
  private CompletableFuture<LostSegments> collectProofs(
      DotSet dots, List<SignedCommit> unreadableCommits, List<ParsedCheckpoint> unverified) {
    List<Commit> commits = new ArrayList<>();
    try {
      for (SignedCommit commit : unreadableCommits) {
        commits.add(Commit.parseFrom(commit.signed().getPayload()));
      }
      for (ByteString bytes :
          store.listCommits(dots.computeDifference(SignedCommit.collectDots(unreadableCommits)))) {
        commits.add(Commit.parseFrom(Signed.parseFrom(bytes).getPayload()));
      }
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
    commits.removeIf(commit -> !dots.containsAll(AnnouncedSegment.getDots(commit)));
    DotSet committed =
        DotSet.ofIntervals(
            commits.stream()
                .map(commit -> AnnouncedSegment.getDots(commit).getInterval(0))
                .toList());
    DotSet unproven =
        dots.computeDifference(committed)
            .computeDifference(store.getCheckpointDots())
            .computeDifference(ParsedCheckpoint.collectDots(unverified));
    return unproven.isEmpty()
        ? CompletableFuture.completedFuture(new LostSegments(dots, commits))
        : CompletableFuture.failedFuture(
            new StateMismatchException("no commit has the known dots " + unproven));
  }

  private static void requireLoss(boolean isConfirmed) {
    if (!isConfirmed) {
      throw new UncheckedIOException(
          new IOException("a part of the log is unreadable, but servers may still have it"));
    }
  }
}
