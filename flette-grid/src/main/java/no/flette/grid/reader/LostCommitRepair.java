package no.flette.grid.reader;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import no.flette.core.DotSet;
import no.flette.grid.FolderId;
import no.flette.grid.checkpoint.CheckpointCatalog;
import no.flette.grid.format.SignedCommit;
import no.flette.grid.log.CommitStore;
import no.flette.grid.pool.ServerPool;
import no.flette.grid.proto.PutCommit;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Signed;
import no.flette.grid.trust.Commits;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;

/**
 * Repairs the loss of announced commits. A writer can lose its outbox after it reached one server,
 * and that server can lose its disk after it announced the commit and before a peer copied it.
 *
 * <p>A lost commit that is in the {@link CommitStore} is sent to its holders again, which still
 * have the prepared segment. A lost commit that is merged is reported, so that a checkpoint
 * replaces it; unlike the resend, that also works after the commit's author was revoked.
 */
public final class LostCommitRepair {
  /** Combines the connectivity changes of one outage into few checks. */
  private static final Duration CHECK_DELAY = Duration.ofSeconds(15);

  private final ServerPool pool;
  private final Scheduler scheduler;
  private final CommitLookup lookup;
  private final CheckpointCatalog catalog;
  private final SegmentInbox inbox;
  private final Barriers barriers;
  private final CommitStore store;
  private final Supplier<CompletableFuture<Void>> commitBarrier;
  private final Consumer<DotSet> onLost;
  private boolean isChecking;
  private boolean needsCheck;
  private boolean isConfirming;

  /**
   * Creates an idle instance.
   *
   * @param commitBarrier completes when all own commits are acknowledged, and the subscribed feeds
   *     include a holder of every acknowledged commit
   */
  public LostCommitRepair(
      ServerPool pool,
      FolderId folderId,
      CheckpointCatalog catalog,
      SegmentInbox inbox,
      Barriers barriers,
      CommitStore store,
      Supplier<CompletableFuture<Void>> commitBarrier,
      Consumer<DotSet> onLost) {
    this.pool = pool;
    this.scheduler = pool.getEnvironment().scheduler();
    this.lookup = new CommitLookup(pool, folderId);
    this.catalog = catalog;
    this.inbox = inbox;
    this.barriers = barriers;
    this.store = store;
    this.commitBarrier = commitBarrier;
    this.onLost = onLost;
  }

  /** Reports that a server may have failed, or returned without its data. */
  public void requestCheck() {
    needsCheck = true;
    if (!isChecking) {
      isChecking = true;
      scheduler.scheduleTask(CHECK_DELAY, this::runCheck);
    }
  }

  /** The barrier is partial, because a full one waits for the segments that failed to load. */
  private void runCheck() {
    needsCheck = false;
    scheduler.observeFuture(
        barriers
            .startBarrier(/* isPartial= */ true)
            .thenCompose(_ -> lookup.findAbsentDots(getUncoveredDots()))
            .thenCompose(absent -> resendCommits(absent).thenApply(_ -> absent)),
        absent -> {
          boolean hasMergedDots = !absent.intersect(inbox.getKnowledge()).isEmpty();
          // A running confirmation may predate this loss.
          needsCheck |= hasMergedDots && isConfirming;
          if (hasMergedDots && !isConfirming) {
            confirmLoss();
          } else if (!hasMergedDots) {
            onLost.accept(DotSet.EMPTY);
          }
          finishCheck();
        },
        _ -> {
          needsCheck = true;
          finishCheck();
        });
  }

  private void finishCheck() {
    isChecking = false;
    if (needsCheck) {
      requestCheck();
    }
  }

  /** Excludes own commits in flight, and acknowledged commits whose holders are unreachable. */
  private void confirmLoss() {
    isConfirming = true;
    DotSet dots = getUncoveredDots();
    scheduler.observeFuture(
        commitBarrier.get().thenCompose(_ -> lookup.findAbsentDots(dots)),
        absent -> {
          isConfirming = false;
          DotSet lost =
              absent.intersect(inbox.getKnowledge()).computeDifference(catalog.getCoveredDots());
          onLost.accept(lost);
        },
        _ -> {
          isConfirming = false;
          requestCheck();
        });
  }

  private DotSet getUncoveredDots() {
    return inbox
        .getKnowledge()
        .computeUnion(inbox.getFailedDots())
        .computeDifference(catalog.getCoveredDots());
  }

  private CompletableFuture<Void> resendCommits(DotSet dots) {
    CompletableFuture<Void> sent = CompletableFuture.completedFuture(null);
    if (!dots.isEmpty()) {
      for (ByteString bytes : store.listCommits(dots)) {
        sent = sent.thenCompose(_ -> resendCommit(bytes));
      }
    }
    return sent;
  }

  /** One holder that accepts the commit suffices, because its peers copy it from there. */
  private CompletableFuture<Void> resendCommit(ByteString bytes) {
    SignedCommit commit;
    try {
      Signed signed = Signed.parseFrom(bytes);
      if (signed.getSignature().isEmpty()) {
        return CompletableFuture.completedFuture(null); // A summary cannot be sent.
      }
      commit = Commits.parseCommit(signed);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
    Request request =
        Request.newBuilder()
            .setFolderId(commit.folder().value())
            .setPutCommit(PutCommit.newBuilder().setCommit(commit.signed()))
            .build();
    return Futures.awaitAll(
        pool.listReachableServers().stream()
            .filter(server -> commit.holders().numbers().contains(server.getNumber()))
            .map(server -> Futures.ignoreIoFailure(server.sendRequest(Lane.BULK, request)))
            .toList());
  }
}
