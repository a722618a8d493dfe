package no.flette.testkit.checker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import no.flette.testkit.checker.NodeHistory.Interval;

/**
 * When P5 binds one device: while it runs and lacks at most 7 servers, so that it reaches 3 holders
 * of every version. A server that has lost data counts as lacking for the rest of the run.
 */
final class Reachability {
  private static final int HOLDER_COUNT = 10;

  private final List<Interval> reachableIntervals = new ArrayList<>();

  /**
   * @param isForWriting whether it needs 10 servers with space instead, as an acknowledgement does
   */
  Reachability(Plan plan, NodeHistory device, List<NodeHistory> servers, boolean isForWriting) {
    int toleratedCount = isForWriting ? servers.size() - HOLDER_COUNT : Plan.TOLERATED_SERVER_COUNT;
    TreeMap<Long, Integer> countChanges = new TreeMap<>();
    addOutages(countChanges, device.outages, toleratedCount + 1);
    for (NodeHistory server : servers) {
      List<Interval> outages = new ArrayList<>(server.outages);
      // A full server must still serve reads.
      if (!isForWriting) {
        outages.removeAll(server.fullDiskOutages);
      }
      server.listEvents(Event.NodeDown.class).stream()
          .filter(down -> down.kind().isDataLoss())
          .forEach(down -> outages.add(new Interval(down.timeMillis(), Long.MAX_VALUE)));
      plan.faults().stream()
          .filter(fault ->
              fault.isSeparating(device.name, server.name)
                  || (isForWriting && fault.kind() == Fault.Kind.FULL_GRID))
          .forEach(fault -> outages.add(new Interval(fault.startMillis(), fault.endMillis())));
      addOutages(countChanges, outages, 1);
    }
    int lackingCount = 0;
    long startMillis = Long.MIN_VALUE;
    for (var change : countChanges.entrySet()) {
      boolean wasReachable = lackingCount <= toleratedCount;
      lackingCount += change.getValue();
      if (!wasReachable) {
        startMillis = change.getKey();
      } else if (lackingCount > toleratedCount) {
        reachableIntervals.add(new Interval(startMillis, change.getKey()));
      }
    }
    if (lackingCount <= toleratedCount) {
      reachableIntervals.add(new Interval(startMillis, Long.MAX_VALUE));
    }
  }

  /** Returns the longest uninterrupted reachable time between the two times. */
  long measureDelayMillis(long startMillis, long endMillis) {
    long longestMillis = 0;
    for (int index =
            NodeHistory.findFirst(reachableIntervals, item -> item.endMillis() > startMillis);
        index < reachableIntervals.size()
            && reachableIntervals.get(index).startMillis() < endMillis;
        index++) {
      Interval interval = reachableIntervals.get(index);
      longestMillis =
          Math.max(
              longestMillis,
              Math.min(endMillis, interval.endMillis())
                  - Math.max(startMillis, interval.startMillis()));
    }
    return longestMillis;
  }

  boolean isReachable(long timeMillis) {
    return measureDelayMillis(timeMillis, timeMillis + 1) > 0;
  }

  /** Adds {@code weight} for the union of {@code outages}, which may overlap. */
  private static void addOutages(
      Map<Long, Integer> countChanges, List<Interval> outages, int weight) {
    long coveredMillis = Long.MIN_VALUE;
    for (Interval outage :
        outages.stream().sorted(Comparator.comparingLong(Interval::startMillis)).toList()) {
      if (outage.endMillis() > coveredMillis) {
        countChanges.merge(Math.max(coveredMillis, outage.startMillis()), weight, Integer::sum);
        countChanges.merge(outage.endMillis(), -weight, Integer::sum);
        coveredMillis = outage.endMillis();
      }
    }
  }
}
