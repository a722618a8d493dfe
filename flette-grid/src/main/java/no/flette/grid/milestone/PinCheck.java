package no.flette.grid.milestone;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import no.flette.core.PackRange;
import no.flette.core.ServerSet;
import no.flette.grid.checkpoint.CheckpointReader;
import no.flette.grid.format.PageCodec;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.format.WireTypes;
import no.flette.grid.placement.Placement;
import no.flette.grid.proto.CheckSegments;
import no.flette.grid.proto.MilestoneStatus;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.SegmentChecks;
import no.flette.grid.proto.SegmentKey;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Clock;
import no.flette.platform.Futures;
import no.flette.platform.Lane;

/** Finds out whether 10 servers pin each part of a draft, and have their shares of it. */
final class PinCheck {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration QUORUM_TIMEOUT = Duration.ofMinutes(2);

  /**
   * How long the other servers are awaited once 10 have pinned the draft, and no further one does.
   */
  private static final Duration STRAGGLER_TIMEOUT = Duration.ofSeconds(10);

  private static final int BATCH_PART_COUNT = 256;
  private static final int BATCH_RANGE_COUNT = 2048;

  /**
   * The parts of one holder set that have too few confirmations, and the servers that confirmed
   * all.
   */
  private record Shortage(List<PackRange> ranges, List<Integer> servers) {}

  private final MilestoneContext context;
  private final ParsedCheckpoint draft;
  private final Clock clock;
  private final Queue<PageCodec.ReferenceGroup> parts = new ArrayDeque<>();
  private final Map<ServerSet, Shortage> shortagesByHolders = new LinkedHashMap<>();
  private List<Integer> pinningServers = List.of();
  private int maxPinningCount;
  private long progressNanos;
  private int pageIndex;
  private long partNumber;

  PinCheck(MilestoneContext context, ParsedCheckpoint draft) {
    this.context = context;
    this.draft = draft;
    this.clock = context.pool().getEnvironment().clock();
    this.progressNanos = clock.getMonotonicNanos();
  }

  /**
   * Returns whether every part is confirmed. Otherwise it has made substitutes compute the missing
   * shares, or fails.
   */
  CompletableFuture<Boolean> confirmParts() {
    return AsyncLoop.repeatStep(context.getScheduler(), this::pollServers)
        .thenCompose(_ -> AsyncLoop.repeatStep(context.getScheduler(), this::checkNextParts))
        .thenCompose(_ -> replicateShares())
        .thenApply(_ -> shortagesByHolders.isEmpty());
  }

  /** Returns whether to wait for further servers. */
  private CompletableFuture<Boolean> pollServers() {
    CompletableFuture<Void> delay = new CompletableFuture<>();
    context.getScheduler().scheduleTask(POLL_INTERVAL, () -> delay.complete(null));
    return delay
        .thenCompose(_ -> context.collectReports())
        .thenCompose(reports -> {
          pinningServers = reports.listServers(draft.checkpoint(), MilestoneStatus::getIsPinned);
          if (pinningServers.size() > maxPinningCount) {
            maxPinningCount = pinningServers.size();
            progressNanos = clock.getMonotonicNanos();
          }
          long idleNanos = clock.getMonotonicNanos() - progressNanos;
          if (pinningServers.size() >= Placement.HOLDER_COUNT) {
            return completedFuture(
                pinningServers.size() < reports.listsByServer().size()
                    && idleNanos < STRAGGLER_TIMEOUT.toNanos());
          }
          return idleNanos < QUORUM_TIMEOUT.toNanos()
              ? completedFuture(true)
              : failedFuture(
                  new IOException(
                      "the milestone is not saved: only %d of the required %d servers pinned it"
                          .formatted(pinningServers.size(), Placement.HOLDER_COUNT)));
        });
  }

  private CompletableFuture<Boolean> checkNextParts() {
    if (!parts.isEmpty()) {
      return checkBatch().thenApply(_ -> true);
    }
    if (pageIndex == draft.referencePages().size()) {
      return completedFuture(false);
    }
    return new CheckpointReader(context.getScheduler(), context.transfer(), draft)
        .readReferences(pageIndex++)
        .thenApply(groups -> {
          groups.forEach(group -> parts.addAll(group.splitIntoParts()));
          return true;
        });
  }

  private CompletableFuture<Void> checkBatch() {
    long folderId = draft.checkpoint().folder().value();
    List<PageCodec.ReferenceGroup> batch = new ArrayList<>();
    CheckSegments.Builder check = CheckSegments.newBuilder();
    for (int rangeCount = 0;
        !parts.isEmpty() && batch.size() < BATCH_PART_COUNT && rangeCount < BATCH_RANGE_COUNT; ) {
      batch.add(parts.remove());
      rangeCount += batch.getLast().ranges().size();
      check.addKeys(
          SegmentKey.newBuilder()
              .setFolderId(folderId)
              .setKind(SegmentKey.Kind.GROUP)
              .setReplicaId(draft.getId().word0())
              .setLastCounter(partNumber++));
    }
    Request.Builder request = Request.newBuilder().setFolderId(folderId).setCheckSegments(check);
    Map<Integer, SegmentChecks> checksByServer = new TreeMap<>();
    return Futures.awaitAll(
            pinningServers.stream()
                .map(server ->
                    Futures.ignoreIoFailure(
                        context
                            .sendRequest(server, request)
                            .thenAccept(response ->
                                checksByServer.put(server, response.getSegmentChecks()))))
                .toList())
        .thenRun(() -> recordShortages(batch, checksByServer));
  }

  private void recordShortages(
      List<PageCodec.ReferenceGroup> batch, Map<Integer, SegmentChecks> checksByServer) {
    ByteString id = WireTypes.toProto(draft.getId());
    for (int index = 0; index < batch.size(); index++) {
      List<Integer> servers = new ArrayList<>();
      for (Map.Entry<Integer, SegmentChecks> checks : checksByServer.entrySet()) {
        List<ByteString> ids = checks.getValue().getSegmentIdsList();
        if (index < ids.size() && ids.get(index).equals(id)) {
          servers.add(checks.getKey());
        }
      }
      if (servers.size() < Placement.HOLDER_COUNT) {
        Shortage shortage =
            shortagesByHolders.computeIfAbsent(
                batch.get(index).holders(),
                _ -> new Shortage(new ArrayList<>(), new ArrayList<>(servers)));
        shortage.ranges().addAll(batch.get(index).ranges());
        shortage.servers().retainAll(servers);
      }
    }
  }

  private CompletableFuture<?> replicateShares() {
    CompletableFuture<?> done = completedFuture(null);
    for (Shortage shortage : shortagesByHolders.values()) {
      done =
          done.thenCompose(_ ->
              context
                  .transfer()
                  .ensureRanges(Lane.BULK, shortage.ranges(), new ServerSet(shortage.servers())));
    }
    return done;
  }
}
