package no.flette.testkit.checker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import no.flette.testkit.checker.Event.Barrier;
import no.flette.testkit.checker.Event.OperationEnded;
import no.flette.testkit.checker.Event.OperationStarted;

/** The record of one node, indexed for the checks. */
final class NodeHistory {
  /** A time span that includes its start and excludes its end. */
  record Interval(long startMillis, long endMillis) {
    boolean touchesSpan(long spanStartMillis, long spanEndMillis) {
      return spanStartMillis <= endMillis && spanEndMillis >= startMillis;
    }
  }

  final String name;
  final List<Operation> operations = new ArrayList<>();

  /** When the daemon was down, suspended, paused or on a full disk, in order. */
  final List<Interval> outages = new ArrayList<>();

  /** The subset of {@link #outages} that began with a full disk. */
  final List<Interval> fullDiskOutages;

  private final List<Event> events;
  private final List<Event.NodeOffline> offlineSpans;
  private final List<Interval> indexLosses;
  private final List<Event.Acknowledged> acknowledgements;

  NodeHistory(String name, List<Event> events) {
    this.name = name;
    this.events = events;
    // Two threads wait, so starts can be out of order. Leaving out a wait only delays the bound.
    this.acknowledgements = keepAscendingStarts(listEvents(Event.Acknowledged.class));
    this.offlineSpans = listEvents(Event.NodeOffline.class);
    addOutages();
    this.fullDiskOutages =
        listEvents(Event.NodeDown.class).stream()
            .filter(down -> down.kind() == Fault.Kind.FULL_DISK)
            .map(this::findOutage)
            .toList();
    this.indexLosses = listIndexLosses();
    addOperations();
  }

  <T> List<T> listEvents(Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  /** Returns when the changes made up to {@code timeMillis} were known to be acknowledged. */
  long findAcknowledgedMillis(long timeMillis) {
    int index = findFirst(acknowledgements, wait -> wait.startMillis() > timeMillis);
    return index < acknowledgements.size()
        ? acknowledgements.get(index).timeMillis()
        : Long.MAX_VALUE;
  }

  /** Returns whether the device lost or was rebuilding its index between the two times. */
  boolean hasIndexLoss(long startMillis, long endMillis) {
    return indexLosses.stream().anyMatch(loss -> loss.touchesSpan(startMillis, endMillis));
  }

  /** Returns the spans from each fault that changes the working copy until the next sync. */
  List<Interval> listStaleIntervals() {
    List<Interval> intervals = new ArrayList<>();
    for (Event.NodeDown down : listEvents(Event.NodeDown.class)) {
      if (down.kind().changesWorkingCopy()) {
        long upMillis = findOutage(down).endMillis();
        long syncedMillis =
            listEvents(Event.Synced.class).stream()
                .filter(wait -> wait.startMillis() > upMillis)
                .mapToLong(Event::timeMillis)
                .min()
                .orElse(Long.MAX_VALUE);
        intervals.add(new Interval(down.timeMillis(), syncedMillis));
      }
    }
    return intervals;
  }

  /** Returns whether the daemon exchanged nothing with the grid between the two times. */
  boolean wasOfflineThroughout(long startMillis, long endMillis) {
    return offlineSpans.stream()
        .anyMatch(span -> span.startMillis() <= startMillis && endMillis <= span.timeMillis());
  }

  /** Returns whether the node's disk was full at some time between the two times. */
  boolean hasFullDisk(long startMillis, long endMillis) {
    return fullDiskOutages.stream().anyMatch(outage -> outage.touchesSpan(startMillis, endMillis));
  }

  /** Returns the first index at which the monotonic {@code predicate} holds, or the size. */
  static <T> int findFirst(List<T> items, Predicate<T> predicate) {
    int low = 0;
    for (int high = items.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (predicate.test(items.get(middle))) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  static <T extends Barrier> List<T> keepAscendingStarts(List<T> barriers) {
    List<T> kept = new ArrayList<>();
    for (T barrier : barriers) {
      if (kept.isEmpty() || barrier.startMillis() >= kept.getLast().startMillis()) {
        kept.add(barrier);
      }
    }
    return kept;
  }

  private void addOutages() {
    long downMillis = Long.MIN_VALUE;
    long previousMillis = Long.MIN_VALUE;
    for (Event event : events) {
      switch (event) {
        case Event.NodeDown _ -> downMillis = Math.min(downMillis, event.timeMillis());
        case Event.RecorderStarted _, Event.NodeCrashed _ ->
            downMillis = Math.min(downMillis, previousMillis);
        case Event.NodeUp _ -> {
          outages.add(new Interval(downMillis, event.timeMillis()));
          downMillis = Long.MAX_VALUE;
        }
        default -> {}
      }
      previousMillis = event.timeMillis();
    }
    if (downMillis != Long.MAX_VALUE) {
      outages.add(new Interval(downMillis, Long.MAX_VALUE));
    }
  }

  private void addOperations() {
    Map<String, OperationEnded> endsById = new HashMap<>();
    listEvents(OperationEnded.class).forEach(end -> endsById.put(end.id(), end));
    List<OperationStarted> starts = listEvents(OperationStarted.class);
    List<Long> endTimes = new ArrayList<>();
    for (int index = 0; index < starts.size(); index++) {
      Event next = index + 1 < starts.size() ? starts.get(index + 1) : events.getLast();
      Event end = endsById.get(starts.get(index).id());
      endTimes.add((end != null ? end : next).timeMillis());
    }
    List<Long> acknowledgedTimes = endTimes.stream().map(this::findAcknowledgedMillis).toList();
    for (int index = 0; index < starts.size(); index++) {
      OperationStarted start = starts.get(index);
      OperationEnded end = endsById.get(start.id());
      long acknowledgedMillis = acknowledgedTimes.get(index);
      boolean hasBase = !hasIndexLoss(start.timeMillis(), acknowledgedMillis);
      operations.add(
          new Operation(
              name,
              start,
              endTimes.get(index),
              acknowledgedMillis,
              end != null,
              hasBase,
              isIsolated(start, starts, acknowledgedTimes, acknowledgedMillis),
              end == null ? List.of() : end.written(),
              end == null ? List.of() : end.displaced()));
    }
  }

  private static boolean isIsolated(
      OperationStarted start,
      List<OperationStarted> starts,
      List<Long> acknowledgedTimes,
      long acknowledgedMillis) {
    int firstIndex = findFirst(acknowledgedTimes, timeMillis -> timeMillis > start.timeMillis());
    int endIndex = findFirst(starts, other -> other.timeMillis() > acknowledgedMillis);
    return starts.subList(firstIndex, endIndex).stream()
        .noneMatch(other -> !other.equals(start) && other.hasRelatedPath(start));
  }

  /** Returns the spans from each fault that can void bases until the next acknowledged wait. */
  private List<Interval> listIndexLosses() {
    List<Interval> losses = new ArrayList<>();
    for (Event.NodeDown down : listEvents(Event.NodeDown.class)) {
      if (down.kind().isDataLoss() || down.kind().isCausedByUser()) {
        long upMillis = findOutage(down).endMillis();
        losses.add(new Interval(down.timeMillis(), findAcknowledgedMillis(upMillis)));
      }
    }
    return losses;
  }

  private Interval findOutage(Event.NodeDown down) {
    return outages.get(findFirst(outages, item -> item.endMillis() > down.timeMillis()));
  }
}
