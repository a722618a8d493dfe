package no.flette.grid.writer;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import no.flette.grid.coding.ReedSolomon;
import no.flette.grid.content.MissingRangesException;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.SignedCommit;
import no.flette.grid.log.SegmentLostException;
import no.flette.grid.pool.AttemptGroup.Attempt;
import no.flette.grid.pool.GridServer;
import no.flette.grid.pool.QuorumWrite;
import no.flette.grid.pool.ServerPool;
import no.flette.grid.proto.CheckRanges;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.SegmentHeader;
import no.flette.grid.transfer.ShareTransfer;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.RetryTimer;
import no.flette.platform.Scheduler;
import org.slf4j.LoggerFactory;

/**
 * Sends each commit until 10 servers hold it. A new commit is sent at once, because readers act on
 * the first announcement; only retries are throttled. The queues are as long as the device's
 * durable list of unacknowledged commits, which stops growing when prepares fail.
 */
public final class CommitPublisher {
  private static final int MAX_CONCURRENT_RETRY_COUNT = 32;

  private record Publication(PendingCommit pending, CompletableFuture<Void> result) {}

  private final ServerPool pool;
  private final Scheduler scheduler;
  private final ShareTransfer transfer;
  private final Consumer<SignedCommit> onFinished;
  private final RetryTimer retryTimer;
  private final Queue<Publication> failed = new ArrayDeque<>();
  private final Queue<Publication> due = new ArrayDeque<>();
  private int activeRetryCount;

  /** {@code onFinished} receives each commit that is acknowledged or lost, before its caller. */
  public CommitPublisher(
      ServerPool pool, ShareTransfer transfer, Consumer<SignedCommit> onFinished) {
    this.onFinished = onFinished;
    this.pool = pool;
    this.scheduler = pool.getEnvironment().scheduler();
    this.transfer = transfer;
    this.retryTimer = new RetryTimer(scheduler, ServerPool.RETRY_DELAYS, this::retryFailed);
  }

  /** Implements {@code FolderLog.commit}. Corrupt {@code bytes} fail it too. */
  public CompletableFuture<Void> publishCommit(ByteString bytes) {
    Publication publication;
    try {
      publication = new Publication(PendingCommit.parseCommit(bytes), new CompletableFuture<>());
    } catch (FormatException e) {
      return CompletableFuture.failedFuture(e);
    }
    sendCommit(publication, () -> {});
    return publication.result();
  }

  /** Retries early, because a server has become reachable or the membership has changed. */
  public void expediteRetry() {
    if (!failed.isEmpty()) {
      retryTimer.expediteRetry();
    }
  }

  private void retryFailed() {
    due.addAll(failed);
    failed.clear();
    startRetries();
  }

  private void startRetries() {
    while (activeRetryCount < MAX_CONCURRENT_RETRY_COUNT && !due.isEmpty()) {
      activeRetryCount++;
      sendCommit(
          due.remove(),
          () -> {
            activeRetryCount--;
            startRetries();
          });
    }
  }

  /** Every round asks all 10 servers again, since one that succeeded earlier may be wiped. */
  private void sendCommit(Publication publication, Runnable onRoundEnd) {
    SignedCommit commit = publication.pending().commit();
    BitSet lackingServers = new BitSet();
    QuorumWrite.Action action =
        new QuorumWrite.Action() {
          @Override
          public CompletableFuture<Void> writeToServer(Attempt attempt) {
            return transfer
                .createSteps(attempt, Lane.INTERACTIVE, commit.holders())
                .putCommit(commit.signed(), publication.pending().header())
                .whenComplete((_, error) -> {
                  if (error != null
                      && Futures.requireIoException(error) instanceof MissingRangesException) {
                    lackingServers.set(attempt.getServer().getNumber());
                  }
                });
          }

          @Override
          public boolean isUselessWithoutQuorum() {
            return false;
          }

          @Override
          public void releaseServer(GridServer server, boolean hasQuorum) {
            // Without a quorum every prepared copy is still needed. Abort never affects a commit.
            if (hasQuorum) {
              server.sendCleanup(SegmentWriter.createAbort(commit.folder(), commit.segmentId()));
            }
          }
        };
    scheduler.observeFuture(
        transfer
            .writeQuorum(Lane.INTERACTIVE, commit.holders(), action)
            .exceptionallyCompose(error ->
                askDrainingServers(publication.pending(), lackingServers)
                    .thenCompose(_ -> CompletableFuture.failedFuture(error))),
        _ -> {
          onRoundEnd.run();
          if (failed.isEmpty() && activeRetryCount == 0) {
            retryTimer.resetTimer();
          }
          onFinished.accept(commit);
          publication.result().complete(null);
        },
        error -> {
          // A server that did not answer may have the ranges (I7).
          if (pool.getServerCount() - lackingServers.cardinality() < ReedSolomon.FRAGMENT_COUNT) {
            onFinished.accept(commit);
            publication
                .result()
                .completeExceptionally(new SegmentLostException(commit.getDots(), error));
          } else {
            recordFailure(publication, error);
          }
          onRoundEnd.run();
        });
  }

  /** Adds those to {@code lackingServers} that lack a range. No write has asked them. */
  private CompletableFuture<Void> askDrainingServers(PendingCommit pending, BitSet lackingServers) {
    if (lackingServers.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    Request request;
    try {
      request =
          Request.newBuilder()
              .setFolderId(pending.commit().folder().value())
              .setCheckRanges(
                  CheckRanges.newBuilder()
                      .addAllRanges(SegmentHeader.parseFrom(pending.header()).getReferencesList()))
              .build();
    } catch (InvalidProtocolBufferException e) {
      return CompletableFuture.failedFuture(e);
    }
    List<Integer> writableNumbers = pool.listWritableNumbers();
    return Futures.awaitAll(
        pool.listReachableServers().stream()
            .filter(server -> !writableNumbers.contains(server.getNumber()))
            .map(server ->
                Futures.ignoreIoFailure(
                    server
                        .sendRequest(Lane.INTERACTIVE, request)
                        .thenAccept(response -> {
                          if (response.getMissingRanges().getRangesCount() > 0) {
                            lackingServers.set(server.getNumber());
                          }
                        })))
            .toList());
  }

  private void recordFailure(Publication publication, IOException error) {
    if (failed.isEmpty() && pool.findQuorumProblem().isEmpty()) {
      LoggerFactory.getLogger(CommitPublisher.class)
          .warn(
              "commit {} will be retried: {}",
              publication.pending().commit().firstDot(),
              error.getMessage());
    }
    failed.add(publication);
    if (!pool.listReachableServers().isEmpty()) {
      retryTimer.scheduleRetry();
    }
  }
}
