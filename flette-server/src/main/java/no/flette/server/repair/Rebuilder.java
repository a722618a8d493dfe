package no.flette.server.repair;

import com.google.protobuf.UnsafeByteOperations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.PackRange;
import no.flette.core.ServerSet;
import no.flette.grid.FolderId;
import no.flette.grid.Priority;
import no.flette.grid.coding.ReedSolomon;
import no.flette.grid.coding.ShareConsensus;
import no.flette.grid.coding.ShareSlice;
import no.flette.grid.format.ShareMessages;
import no.flette.grid.format.WireTypes;
import no.flette.grid.placement.Placement;
import no.flette.grid.proto.GetShares;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Shares;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.server.store.ShareData;
import no.flette.server.store.ShareStore;
import no.flette.server.store.WriteOrigin;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes this server's share of ranges from its peers' shares, without keys. One wrong source
 * would make a wrong share with valid checksums, so a fourth share must confirm the other three
 * whenever one is reachable and, if a save is waiting, answers in time.
 */
public final class Rebuilder {
  private static final Logger LOGGER = LoggerFactory.getLogger(Rebuilder.class);
  private static final int DECODING_COUNT = ReedSolomon.FRAGMENT_COUNT;
  static final int VERIFYING_COUNT = DECODING_COUNT + 1;
  private static final Duration INTERACTIVE_READ_TIMEOUT = Duration.ofMillis(250);

  /** The attempts, in order. Each handles what the earlier ones could not rebuild. */
  private enum Attempt {
    HINTED_PEERS(VERIFYING_COUNT, VERIFYING_COUNT),
    ANY_PEERS(DECODING_COUNT, VERIFYING_COUNT),
    // Outvotes wrong shares, and avoids the damage that the earlier reads have revealed.
    ALL_HOLDERS(DECODING_COUNT, Placement.HOLDER_COUNT);

    private final int minSourceCount;
    private final int maxSourceCount;

    Attempt(int minSourceCount, int maxSourceCount) {
      this.minSourceCount = minSourceCount;
      this.maxSourceCount = maxSourceCount;
    }
  }

  private final Scheduler scheduler;
  private final Peers peers;
  private final ShareStore store;
  private final TransferPacer pacer;

  Rebuilder(Scheduler scheduler, Peers peers, ShareStore store, TransferPacer pacer) {
    this.pacer = pacer;
    this.scheduler = scheduler;
    this.peers = peers;
    this.store = store;
  }

  /**
   * Durably stores the parts of {@code ranges} that are missing or damaged, and returns those that
   * could not be rebuilt. The ranges must fit one {@link GetShares} request.
   *
   * @param hint the probable holders
   */
  public CompletableFuture<List<PackRange>> rebuildRanges(
      Lane lane, WriteOrigin origin, FolderId folderId, List<PackRange> ranges, ServerSet hint) {
    CompletableFuture<List<PackRange>> result =
        CompletableFuture.completedFuture(store.getExtents().findMissingRanges(folderId, ranges));
    for (Attempt attempt : Attempt.values()) {
      result =
          result.thenCompose(missing ->
              missing.isEmpty()
                  ? CompletableFuture.completedFuture(missing)
                  : runAttempt(attempt, lane, origin, folderId, missing, hint));
    }
    return result;
  }

  private CompletableFuture<List<PackRange>> runAttempt(
      Attempt attempt,
      Lane lane,
      WriteOrigin origin,
      FolderId folderId,
      List<PackRange> missing,
      ServerSet hint) {
    List<Integer> candidates =
        peers.listReachable().stream()
            .filter(peer -> attempt != Attempt.HINTED_PEERS || hint.numbers().contains(peer))
            .toList();
    if (candidates.size() < attempt.minSourceCount) {
      return CompletableFuture.completedFuture(missing);
    }
    return SourceProbe.probePeers(
            scheduler, peers, lane, candidates, folderId, missing, attempt.maxSourceCount)
        .thenCompose(missingByPeer ->
            CompletableFuture.allOf(
                RebuildPlan.createPlans(
                        missing, missingByPeer, attempt.minSourceCount, attempt.maxSourceCount)
                    .stream()
                    .map(plan -> executePlan(attempt, lane, origin, folderId, plan))
                    .toArray(CompletableFuture<?>[]::new)))
        .thenApply(_ -> store.getExtents().findMissingRanges(folderId, missing));
  }

  private CompletableFuture<Void> executePlan(
      Attempt attempt, Lane lane, WriteOrigin origin, FolderId folderId, RebuildPlan plan) {
    Request.Builder request =
        Request.newBuilder()
            .setFolderId(folderId.value())
            .setPriority(Priority.of(lane, 0).toProto())
            .setGetShares(
                GetShares.newBuilder().addAllRanges(WireTypes.toRangeProtos(plan.ranges())));
    List<CompletableFuture<Shares>> reads =
        plan.sources().stream().map(source -> readShares(source, request)).toList();
    int self = peers.getSelfNumber();
    // Only the last attempt has asked every holder, so only it may do without a slow fourth share.
    boolean isLast = attempt == Attempt.ALL_HOLDERS;
    return awaitReads(lane, reads, isLast ? DECODING_COUNT : 0)
        .thenCompose(_ -> {
          List<Shares> answers =
              reads.stream().map(read -> read.getNow(Shares.getDefaultInstance())).toList();
          int requiredCount =
              Math.min(VERIFYING_COUNT, isLast ? countCompleted(reads) : reads.size());
          return scheduler.offloadWork(
              lane, () -> computeShares(self, plan, answers, requiredCount));
        })
        .thenCompose(shares -> store.putShares(lane, origin, folderId, shares));
  }

  /**
   * Completes when all {@code reads} have. A save is waiting for an interactive rebuild, so there
   * {@code minCount} reads suffice after a timeout.
   */
  private CompletableFuture<Void> awaitReads(
      Lane lane, List<CompletableFuture<Shares>> reads, int minCount) {
    CompletableFuture<Void> result =
        CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new));
    if (lane == Lane.BULK) {
      return result;
    }
    Runnable checkCount =
        () -> {
          if (countCompleted(reads) >= minCount) {
            result.complete(null);
          }
        };
    Scheduler.Timer timer =
        scheduler.scheduleTask(
            INTERACTIVE_READ_TIMEOUT,
            () -> {
              checkCount.run();
              reads.forEach(read ->
                  scheduler.observeFuture(read, _ -> checkCount.run(), _ -> checkCount.run()));
            });
    return result.whenComplete((_, _) -> timer.cancel());
  }

  private static int countCompleted(List<CompletableFuture<Shares>> reads) {
    return (int) reads.stream().filter(CompletableFuture::isDone).count();
  }

  /** A failed read has no shares. */
  private CompletableFuture<Shares> readShares(int source, Request.Builder request) {
    return peers
        .sendRequest(source, request)
        .thenApply(response -> {
          pacer.observeSource(response);
          return response.getShares();
        })
        .exceptionally(error -> {
          LOGGER.debug("Reading from server {} failed", source, Futures.requireIoException(error));
          return Shares.getDefaultInstance();
        });
  }

  private static List<ShareData> computeShares(
      int self, RebuildPlan plan, List<Shares> answers, int requiredCount) {
    List<ShareData> result = new ArrayList<>();
    for (int index = 0; index < plan.ranges().size(); index++) {
      PackRange range = plan.ranges().get(index);
      List<ShareSlice> slices = ShareMessages.collectSlices(plan.sources(), answers, index, range);
      List<ShareSlice> consistent = ShareConsensus.findConsistentShares(slices, range.length());
      if (consistent.size() < slices.size()) {
        LOGGER.error("The shares of {} on servers {} are inconsistent", range, plan.sources());
      }
      if (consistent.size() >= requiredCount) {
        byte[] share =
            ReedSolomon.rebuildShare(self, consistent.subList(0, DECODING_COUNT), range.length());
        result.add(new ShareData(range, UnsafeByteOperations.unsafeWrap(share)));
      }
    }
    return result;
  }
}
