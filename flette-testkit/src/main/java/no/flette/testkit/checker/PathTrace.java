package no.flette.testkit.checker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Lists what all nodes recorded about some paths, with every fault, in the order of time. */
final class PathTrace {
  private record Line(long timeMillis, String node, Object description) {}

  private final List<Line> lines = new ArrayList<>();
  private final Predicate<String> isTraced;

  private PathTrace(String text) {
    this.isTraced = file -> FileNames.getOriginalPath(file).contains(text);
  }

  /** Traces the paths that contain {@code text}, and their conflict copies. */
  static List<String> formatTrace(Plan plan, Map<String, List<Event>> eventsByNode, String text) {
    PathTrace trace = new PathTrace(text);
    plan.faults().stream()
        .filter(fault -> fault.kind() == Fault.Kind.PARTITION)
        .forEach(fault -> trace.lines.add(new Line(fault.startMillis(), "plan", fault)));
    eventsByNode.forEach((node, events) -> trace.addNode(new NodeHistory(node, events)));
    return trace.lines.stream()
        .sorted(Comparator.comparingLong(Line::timeMillis))
        .map(line ->
            "%10s %s %s".formatted(Report.formatTime(line.timeMillis), line.node, line.description))
        .toList();
  }

  private void addNode(NodeHistory node) {
    for (Operation operation : node.operations) {
      if (Stream.concat(operation.written().stream(), operation.displaced().stream())
              .map(FileContent::file)
              .anyMatch(isTraced)
          || isTraced.test(operation.start().path())) {
        String description =
            "%s wrote %s, displaced %s"
                .formatted(operation, operation.written(), operation.displaced());
        lines.add(new Line(operation.getStartMillis(), node.name, description));
      }
    }
    for (Event event : node.listEvents(Event.class)) {
      describeEvent(event)
          .forEach(text -> lines.add(new Line(event.timeMillis(), node.name, text)));
    }
  }

  private Stream<?> describeEvent(Event event) {
    return switch (event) {
      case Event.Scanned scan ->
          Stream.concat(
              scan.removed().stream().filter(isTraced).map(file -> "no longer shows " + file),
              scan.changed().entrySet().stream()
                  .filter(entry -> isTraced.test(entry.getKey()))
                  .map(entry -> "shows " + entry));
      case Event.ConflictsListed listing ->
          listing.conflicts().stream().filter(conflict -> isTraced.test(conflict.path()));
      case Event.NodeDown _,
          Event.NodeUp _,
          Event.NodeCrashed _,
          Event.RecorderStarted _,
          Event.ClockJumped _ ->
          Stream.of(event);
      default -> Stream.empty();
    };
  }
}
