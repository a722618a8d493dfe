package no.flette.testkit.simulator;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import no.flette.core.PackRange;
import no.flette.grid.FolderId;
import no.flette.grid.format.ParsedHeader;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.Frame;
import no.flette.simulation.SimulatedNetwork;
import no.flette.simulation.SimulatedNode;

/**
 * Checks that no server gives up its share of an acknowledged segment unless 10 others have all of
 * it (I4). It learns the segments from the frames, and the shares from the servers' extents, so it
 * shares no logic with trimming. It applies only while nothing expires.
 */
final class ShareOracle implements SimulatedNetwork.FrameObserver {
  private static final int HOLDER_COUNT = 10;
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  /**
   * {@code holders} had all of {@code ranges} when they last ran, and {@code pastHolders} at some
   * time.
   */
  private record TrackedSegment(
      List<PackRange> ranges, Set<SimulatedServer> holders, Set<SimulatedServer> pastHolders) {}

  private final RunContext context;
  private final Set<SimulatedServer> damagedServers;
  private final FolderId folderId;
  private final Map<ByteString, TrackedSegment> segmentsById = new LinkedHashMap<>();

  /** {@code damagedServers} may lose shares through faults, and count as if they had not. */
  ShareOracle(RunContext context, Set<SimulatedServer> damagedServers) {
    this.context = context;
    this.damagedServers = damagedServers;
    this.folderId = context.cluster.getInitialMembership().listFolders().getFirst().id();
  }

  void startChecks() {
    context.world.getNetwork().addFrameObserver(this);
    context.scheduleAction(CHECK_INTERVAL, this::checkSegments);
  }

  @Override
  public void beforeSend(
      SimulatedNode sender, SimulatedNode receiver, int connectionId, MessageLite message) {
    Frame frame = (Frame) message;
    if (frame.getRequest().hasPrepare()) {
      RunContext.runAction(() ->
          trackSegment(ParsedHeader.parseHeader(frame.getRequest().getPrepare().getHeader())));
    }
    // A server may confirm a segment and crash between two checks.
    for (ByteString id : frame.getResponse().getSegmentChecks().getSegmentIdsList()) {
      TrackedSegment segment = segmentsById.get(id);
      for (SimulatedServer server : context.cluster.getServers()) {
        if (segment != null && server.getNode().equals(sender)) {
          var _ = recordIfHeld(server, segment);
        }
      }
    }
  }

  private void trackSegment(ParsedHeader header) {
    segmentsById.putIfAbsent(
        WireTypes.toProto(header.segmentId()),
        new TrackedSegment(header.references(), new LinkedHashSet<>(), new LinkedHashSet<>()));
  }

  private void checkSegments() {
    segmentsById.forEach((id, segment) -> {
      List<SimulatedServer> releasers = new ArrayList<>();
      for (SimulatedServer server : context.cluster.getServers()) {
        if (context.wire.getHolders(id).contains(server.toString())
            && segment.pastHolders().add(server)) {
          segment.holders().add(server);
        }
        if (server.isRunning()
            && !recordIfHeld(server, segment)
            && segment.holders().remove(server)
            && !damagedServers.contains(server)) {
          releasers.add(server);
        }
      }
      long holderCount =
          segment.pastHolders().stream()
              .filter(
                  server -> segment.holders().contains(server) || damagedServers.contains(server))
              .count();
      if (!releasers.isEmpty() && context.wire.getHolders(id).size() >= HOLDER_COUNT) {
        context.releasedShareCount += releasers.size();
        if (holderCount < HOLDER_COUNT) {
          throw new Violation(
              Violation.Invariant.P1_DURABLE,
              releasers + " released " + segment.ranges() + ", held only by " + segment.holders());
        }
      }
    });
    context.scheduleAction(CHECK_INTERVAL, this::checkSegments);
  }

  private boolean recordIfHeld(SimulatedServer server, TrackedSegment segment) {
    boolean isHeld = server.getProgram().findAbsentRanges(folderId, segment.ranges()).isEmpty();
    if (isHeld) {
      segment.holders().add(server);
      segment.pastHolders().add(server);
    }
    return isHeld;
  }
}
