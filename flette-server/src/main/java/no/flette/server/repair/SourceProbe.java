package no.flette.server.repair;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import no.flette.core.PackRange;
import no.flette.grid.FolderId;
import no.flette.grid.coding.ReedSolomon;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.CheckRanges;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks peers which ranges they lack. The first to answer become the sources of a rebuild. */
final class SourceProbe {
  private static final Logger LOGGER = LoggerFactory.getLogger(SourceProbe.class);

  // After these times 3 complete sources suffice for a waiting save, and 4 for any other rebuild.
  private static final Duration INTERACTIVE_TIMEOUT = Duration.ofMillis(250);
  private static final Duration BULK_TIMEOUT = Duration.ofSeconds(3);

  private final Map<Integer, List<PackRange>> missingByPeer = new LinkedHashMap<>();
  private final CompletableFuture<Map<Integer, List<PackRange>>> result = new CompletableFuture<>();
  private int pendingCount;
  private int targetCount;
  private int completeCount;

  private SourceProbe(int pendingCount, int targetCount) {
    this.pendingCount = pendingCount;
    this.targetCount = targetCount;
  }

  /**
   * Returns the missing ranges of each peer that answered, in order of arrival, once {@code
   * targetCount} have every range or all have answered.
   */
  static CompletableFuture<Map<Integer, List<PackRange>>> probePeers(
      Scheduler scheduler,
      Peers peers,
      Lane lane,
      List<Integer> candidates,
      FolderId folderId,
      List<PackRange> ranges,
      int targetCount) {
    SourceProbe probe = new SourceProbe(candidates.size(), targetCount);
    Request.Builder request =
        Request.newBuilder()
            .setFolderId(folderId.value())
            .setCheckRanges(CheckRanges.newBuilder().addAllRanges(WireTypes.toRangeProtos(ranges)));
    for (int peer : candidates) {
      scheduler.observeFuture(
          peers.sendRequest(peer, request),
          response -> probe.addAnswer(peer, response),
          _ -> probe.finishPeer());
    }
    Scheduler.Timer timer =
        scheduler.scheduleTask(
            lane == Lane.BULK ? BULK_TIMEOUT : INTERACTIVE_TIMEOUT, () -> probe.lowerTarget(lane));
    probe.checkCompletion();
    return probe.result.whenComplete((_, _) -> timer.cancel());
  }

  private void addAnswer(int peer, Response response) {
    try {
      List<PackRange> missing =
          WireTypes.fromRangeProtos(response.getMissingRanges().getRangesList());
      missingByPeer.put(peer, missing);
      completeCount += missing.isEmpty() ? 1 : 0;
    } catch (FormatException failure) {
      LOGGER.warn("Server {} sent malformed ranges: {}", peer, failure.getMessage());
    }
    finishPeer();
  }

  private void finishPeer() {
    pendingCount--;
    checkCompletion();
  }

  private void lowerTarget(Lane lane) {
    targetCount = lane == Lane.BULK ? Rebuilder.VERIFYING_COUNT : ReedSolomon.FRAGMENT_COUNT;
    checkCompletion();
  }

  private void checkCompletion() {
    if (!result.isDone() && (pendingCount == 0 || completeCount >= targetCount)) {
      result.complete(new LinkedHashMap<>(missingByPeer));
    }
  }
}
