package no.flette.testkit.checker;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import no.flette.testkit.checker.Fault.Kind;

/**
 * Draws the faults of a run. Only 3 fixed servers ever lose data, so no version is lost by design,
 * even without repair. Other faults may stop any number of servers.
 */
final class FaultPlanner {
  private static final int DATA_LOSS_SERVER_COUNT = 3;
  private static final int MAX_FAILED_SERVER_COUNT =
      Plan.TOLERATED_SERVER_COUNT - DATA_LOSS_SERVER_COUNT;
  private static final long MEAN_GAP_PER_NODE_MILLIS = 150_000;
  private static final long RARE_GAP_PER_DEVICE_MILLIS = 480_000;
  private static final int MAX_PLACEMENT_ATTEMPT_COUNT = 1000;
  private static final long MIN_DURATION_MILLIS = 500;
  private static final long MAX_DURATION_MILLIS = 20_000;

  /** Longer than the P5 limit and than the product's connection timeouts. */
  private static final long LONG_DURATION_MILLIS = 90_000;

  private final Random random;
  private final List<String> servers;
  private final List<String> devices;
  private final long runMillis;
  private final Map<String, Long> busyUntilMillisByNode = new HashMap<>();
  private final List<Fault> faults = new ArrayList<>();

  FaultPlanner(long seed, int serverCount, int deviceCount, long runMillis) {
    this.random = new Random(seed);
    this.servers = Plan.listNames('s', serverCount);
    this.devices = Plan.listNames('d', deviceCount);
    this.runMillis = runMillis;
  }

  /**
   * Returns faults in start order that end with the workload. Only a full grid or a server split
   * overlaps others on a node.
   */
  List<Fault> planFaults(List<Kind> kinds, int serverSplitCount) {
    addFrequentFaults(
        kinds.stream().filter(kind -> !kind.isRare() && kind != Kind.FULL_GRID).toList());
    long rareCount = Math.ceilDiv(runMillis * devices.size(), RARE_GAP_PER_DEVICE_MILLIS);
    for (long index = 0; index < rareCount; index++) {
      kinds.stream().filter(Kind::isRare).forEach(this::addRareFault);
    }
    if (kinds.contains(Kind.FULL_GRID)) {
      faults.add(
          new Fault(
              Kind.FULL_GRID,
              runMillis / 2,
              runMillis / 2 + Math.min(LONG_DURATION_MILLIS, runMillis / 4),
              servers,
              List.of()));
    }
    for (int index = 0; index < serverSplitCount; index++) {
      long interval = runMillis / serverSplitCount;
      addServerSplit(index * interval + interval / 4, Math.min(MAX_DURATION_MILLIS, interval / 2));
    }
    faults.sort(Comparator.comparingLong(Fault::startMillis));
    return faults;
  }

  /** Cuts the links that relayed uploads use, between two random groups of servers. */
  private void addServerSplit(long start, long duration) {
    List<String> nodes = drawNodes(servers, 1 + random.nextInt(servers.size() / 2));
    List<String> peers = servers.stream().filter(server -> !nodes.contains(server)).toList();
    faults.add(new Fault(Kind.PARTITION, start, start + duration, nodes, peers));
  }

  private void addRareFault(Kind kind) {
    List<String> candidates =
        kind == Kind.DAMAGE && random.nextBoolean()
            ? servers.subList(0, DATA_LOSS_SERVER_COUNT)
            : devices;
    for (int attempt = 0; attempt < MAX_PLACEMENT_ATTEMPT_COUNT; attempt++) {
      String node = candidates.get(random.nextInt(candidates.size()));
      long duration =
          Math.min(random.nextLong(MIN_DURATION_MILLIS, MAX_DURATION_MILLIS), runMillis / 6);
      long start = random.nextLong(runMillis / 10, runMillis - duration);
      long end = start + duration;
      if (faults.stream()
          .filter(other -> other.nodes().contains(node))
          .allMatch(other -> other.endMillis() < start || other.startMillis() > end)) {
        faults.add(new Fault(kind, start, end, List.of(node), List.of()));
        return;
      }
    }
  }

  private void addFrequentFaults(List<Kind> kinds) {
    long meanGapMillis =
        Math.min(MEAN_GAP_PER_NODE_MILLIS / (servers.size() + devices.size()), runMillis / 15);
    for (long start = meanGapMillis;
        start < runMillis - MIN_DURATION_MILLIS && !kinds.isEmpty();
        start += 1 + random.nextLong(2 * meanGapMillis)) {
      Kind kind = kinds.get(random.nextInt(kinds.size()));
      long duration =
          random.nextInt(20) == 0
              ? LONG_DURATION_MILLIS
              : random.nextLong(MIN_DURATION_MILLIS, MAX_DURATION_MILLIS);
      addFault(kind, start, Math.min(runMillis, start + Math.min(duration, runMillis / 4)));
    }
  }

  private void addFault(Kind kind, long start, long end) {
    // Index losses are rarer than other faults, because edits near one are checked less exactly.
    boolean isOnDevice = kind == Kind.PAUSE || random.nextInt(kind.isDataLoss() ? 4 : 2) == 0;
    List<String> nodes = isOnDevice ? drawIdleNodes(devices, 1, start) : drawServers(kind, start);
    List<String> peers = List.of();
    if (kind == Kind.PARTITION) {
      if (isOnDevice) {
        int[] peerCounts = {MAX_FAILED_SERVER_COUNT, servers.size() / 2, servers.size()};
        peers = drawNodes(servers, peerCounts[random.nextInt(peerCounts.length)]);
      } else {
        // Some devices stay on the servers' side of the partition.
        List<String> otherSide = drawNodes(devices, devices.size() - random.nextInt(2));
        peers =
            Stream.concat(servers.stream(), otherSide.stream())
                .filter(node -> !nodes.contains(node))
                .toList();
      }
    }
    if (!nodes.isEmpty()) {
      nodes.forEach(node -> busyUntilMillisByNode.put(node, end));
      faults.add(new Fault(kind, start, end, nodes, peers));
    }
  }

  private List<String> drawServers(Kind kind, long start) {
    List<String> dataLossServers = servers.subList(0, DATA_LOSS_SERVER_COUNT);
    if (kind.isDataLoss()) {
      return drawIdleNodes(dataLossServers, 1, start);
    }
    if (random.nextInt(25) == 0) {
      // Leaves at most 9 servers, so that every device must queue its changes (P6).
      return drawIdleNodes(servers, servers.size() - 9, start);
    }
    long failedCount =
        servers.stream()
            .filter(server -> !dataLossServers.contains(server) && !isIdle(server, start))
            .count();
    return drawIdleNodes(
        servers,
        Math.clamp(MAX_FAILED_SERVER_COUNT - failedCount, 0, 1 + random.nextInt(3)),
        start);
  }

  private List<String> drawIdleNodes(List<String> candidates, int count, long timeMillis) {
    return drawNodes(candidates.stream().filter(node -> isIdle(node, timeMillis)).toList(), count);
  }

  private List<String> drawNodes(List<String> candidates, int count) {
    List<String> shuffled = new ArrayList<>(candidates);
    Collections.shuffle(shuffled, random);
    return shuffled.stream().limit(count).sorted().toList();
  }

  private boolean isIdle(String node, long timeMillis) {
    return busyUntilMillisByNode.getOrDefault(node, 0L) < timeMillis;
  }
}
