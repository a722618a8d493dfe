package no.flette.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import no.flette.grid.inspect.GridStatus;
import no.flette.server.config.ServerConfig;

/**
 * A grid with disks of given sizes, which checks the shares of its live segments while time passes.
 */
final class MovingGrid {
  static final int SHARE_BYTES = 20_000;

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
  private static final int MAX_STATUS_COUNT = 120;

  final TestGrid grid;

  /** Servers that may have lost shares through a fault. They count as if they had not. */
  final Set<Integer> damagedServers = new TreeSet<>();

  final Set<Integer> stoppedServers = new TreeSet<>();
  private final Map<TestSegment, Set<Integer>> holdersBySegment = new LinkedHashMap<>();
  private final List<TestSegment> deadSegments = new ArrayList<>();
  private int serverCount;
  private long releasedBytes;

  MovingGrid(long seed, int serverCount, ServerConfig config) throws IOException {
    this.serverCount = serverCount;
    grid = new TestGrid(seed, serverCount, config);
    grid.startServers(listServers());
    grid.awaitRecovery(listServers());
  }

  List<Integer> listServers() {
    return TestGrid.listRange(0, serverCount);
  }

  List<TestSegment> listSegments() {
    return List.copyOf(holdersBySegment.keySet());
  }

  long getReleasedBytes() {
    return releasedBytes;
  }

  void addServers(int count) throws IOException {
    grid.addServers(count);
    serverCount += count;
  }

  void setCapacity(int number, long capacityBytes) {
    grid.getDisk(number)
        .setUsableBytes(
            Math.max(
                0, TestGrid.CONFIG.reservedBytes() + capacityBytes - grid.getVolumeBytes(number)));
  }

  /** Writes {@code segmentCount} segments to each of {@code setCount} random sets of holders. */
  void writeSets(int setCount, int segmentCount) throws IOException {
    for (int setIndex = 0; setIndex < setCount; setIndex++) {
      List<Integer> numbers = new ArrayList<>(listServers());
      Collections.shuffle(numbers, grid.random);
      for (int index = 0; index < segmentCount; index++) {
        writeSegment(SHARE_BYTES, numbers.subList(0, 10));
      }
    }
  }

  void writeSegment(int shareBytes, List<Integer> holders) throws IOException {
    holdersBySegment.put(grid.writeSegment(shareBytes, holders), new TreeSet<>(holders));
  }

  /** Writes a checkpoint in which the oldest {@code deadCount} live segments are dead. */
  void writeCheckpoint(int deadCount) throws IOException {
    deadSegments.addAll(listSegments().subList(0, deadCount));
    deadSegments.forEach(holdersBySegment::remove);
    var _ = grid.writeCheckpoint(listSegments(), deadSegments);
  }

  /** Makes all checkpoints older than the retention. The membership change wakes the collectors. */
  void expireCheckpoints() throws IOException {
    listServers().forEach(number -> grid.getNode(number).shiftWallClock(Duration.ofDays(31)));
    grid.startMembershipChange(
        edit -> edit.createFolder("f" + grid.world.getNanos(), Duration.ofDays(1), grid.random));
  }

  List<Integer> listHolders(TestSegment segment) {
    return listServers().stream()
        .filter(number ->
            !stoppedServers.contains(number)
                && grid.getServer(number)
                    .findAbsentRanges(grid.folderId, List.of(segment.range()))
                    .isEmpty())
        .toList();
  }

  /** Fails as soon as a live segment has fewer than 10 shares for another reason than a fault. */
  void runForSeconds(double seconds) {
    for (int step = 0; step < seconds * 1000 / CHECK_INTERVAL.toMillis(); step++) {
      grid.world.runFor(CHECK_INTERVAL);
      holdersBySegment.forEach((segment, holders) -> {
        List<Integer> present = listHolders(segment);
        holders.addAll(present);
        int previousCount = holders.size();
        holders.removeIf(number ->
            !present.contains(number)
                && !stoppedServers.contains(number)
                && !damagedServers.contains(number));
        releasedBytes += (long) SHARE_BYTES * (previousCount - holders.size());
        assertThat(holders)
            .as("holders of %s", segment.commit().firstDot())
            .hasSizeGreaterThanOrEqualTo(10);
      });
    }
  }

  /** Runs until nothing is repaired or moved, and returns every status until then. */
  List<GridStatus> runUntilSettled() throws IOException {
    List<GridStatus> statuses = new ArrayList<>();
    do {
      runForSeconds(5);
      statuses.add(grid.readStatus());
      assertThat(statuses.size()).as("%s", statuses.getLast()).isLessThan(MAX_STATUS_COUNT);
    } while (statuses.getLast().rebalancing().phase() == GridStatus.Rebalancing.Phase.MOVING
        || statuses.getLast().servers().stream().anyMatch(GridStatus.Server::mayLackShares));
    return statuses;
  }

  void assertLevel(GridStatus status) {
    IntSummaryStatistics levels =
        status.servers().stream().mapToInt(GridStatus.Server::fillPercent).summaryStatistics();
    assertThat(levels.getMax() - levels.getMin()).as("%s", status).isLessThanOrEqualTo(10);
  }

  void assertTenCorrectShares() throws IOException {
    for (TestSegment segment : listSegments()) {
      assertThat(listHolders(segment))
          .as("holders of %s, listed on %s", segment.commit().firstDot(), segment.getHolders())
          .hasSize(10);
      for (int number : listHolders(segment)) {
        assertThat(grid.hasShare(number, segment)).isTrue();
      }
    }
    assertThat(grid.verifyShares().problems()).isEmpty();
  }
}
