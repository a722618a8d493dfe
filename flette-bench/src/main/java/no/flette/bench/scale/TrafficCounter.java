package no.flette.bench.scale;

import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import no.flette.bench.row.Figures;
import no.flette.grid.proto.Frame;
import no.flette.simulation.SimulatedNetwork;
import no.flette.simulation.SimulatedNode;

/** Counts simulated frames by type. A response counts as the type of its request. */
final class TrafficCounter implements SimulatedNetwork.FrameObserver {
  private record RequestKey(int connectionId, long requestId) {}

  private static final class Total {
    long messageCount;
    long byteCount;

    void addFrame(Frame frame) {
      messageCount++;
      byteCount += frame.getSerializedSize();
    }

    Figures toFigures(String unit, double divisor) {
      return new Figures()
          .addFigure("messages_per_" + unit, messageCount / divisor)
          .addFigure("kb_per_" + unit, byteCount / 1e3 / divisor);
    }
  }

  private final Map<RequestKey, String> requestTypes = new HashMap<>();
  private final Map<String, Total> totalsByType = new TreeMap<>();
  private final Total total = new Total();
  private final Total serverTotal = new Total();
  private final Total deviceTotal = new Total();

  @Override
  public void beforeSend(
      SimulatedNode sender, SimulatedNode receiver, int connectionId, MessageLite message) {
    Frame frame = (Frame) message;
    RequestKey key = new RequestKey(connectionId, frame.getRequestId());
    String type =
        switch (frame.getBodyCase()) {
          case REQUEST ->
              requestTypes.computeIfAbsent(key, _ -> frame.getRequest().getBodyCase().name());
          case RESPONSE -> requestTypes.remove(key);
          case NOTIFICATION -> frame.getNotification().getBodyCase().name();
          case HEARTBEAT, BODY_NOT_SET -> "HEARTBEAT";
        };
    // The request of a response without a type was sent before the count began.
    if (type != null) {
      totalsByType.computeIfAbsent(type, _ -> new Total()).addFrame(frame);
      total.addFrame(frame);
      for (SimulatedNode node : List.of(sender, receiver)) {
        (SimulatedFirm.isServer(node) ? serverTotal : deviceTotal).addFrame(frame);
      }
    }
  }

  /** A node's figures include what it sends and what it receives. */
  List<String> formatLines(Plan plan, int saveCount, double seconds) {
    List<String> lines = new ArrayList<>();
    lines.add("  all: " + total.toFigures("save", saveCount));
    totalsByType.forEach((type, sum) ->
        lines.add(
            "    " + type.toLowerCase(Locale.ROOT) + ": " + sum.toFigures("save", saveCount)));
    lines.add("  server: " + serverTotal.toFigures("s", seconds * plan.serverCount()));
    lines.add("  device: " + deviceTotal.toFigures("s", seconds * plan.deviceCount()));
    return lines;
  }
}
