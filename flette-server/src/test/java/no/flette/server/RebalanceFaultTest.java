package no.flette.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import no.flette.grid.proto.Ping;
import no.flette.grid.proto.Request;
import no.flette.simulation.SimulatedNetwork;
import no.flette.simulation.SimulatedNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Moves beside random faults and collection. {@code -Dflette.seeds=N} runs more seeds. */
class RebalanceFaultTest {
  private static final int FAULT_COUNT = 30;
  private static final int MAX_DAMAGED_COUNT = 3;

  private final Queue<Recovery> recoveries = new ArrayDeque<>();
  private MovingGrid moving;
  private TestGrid grid;

  private interface Recovery {
    void endFault() throws IOException;
  }

  static LongStream listSeeds() {
    return LongStream.iterate(Long.getLong("flette.firstSeed", 2), seed -> seed + 1)
        .limit(Long.getLong("flette.seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyLiveSegmentKeepsTenShares(long seed) throws IOException {
    moving =
        new MovingGrid(
            seed,
            12,
            TestGrid.CONFIG.withRepairAfter(Duration.ofSeconds(seed % 2 == 0 ? 5 : 3600)));
    grid = moving.grid;
    for (int round = 0; round < 2; round++) {
      moving.writeSets(8, 1);
      moving.writeCheckpoint(2);
      moving.writeSets(3, 2);
      moving.addServers(1 + grid.random.nextInt(3));
      resizeDisks();
      int expiryIndex = grid.random.nextInt(FAULT_COUNT);
      for (int index = 0; index < FAULT_COUNT; index++) {
        if (index == expiryIndex) {
          moving.expireCheckpoints();
        }
        grid.world.runFor(Duration.ofMillis(grid.random.nextInt(500)));
        moving.runForSeconds(grid.random.nextDouble(6));
        if (grid.random.nextInt(recoveries.size() + 1) > 0) {
          recoveries.remove().endFault();
        } else {
          injectFault(grid.random.nextInt(moving.listServers().size()), seed % 3 == 0);
        }
      }
      endAllFaults();
      moving.assertTenCorrectShares();
    }
    assertThat(moving.getReleasedBytes()).isPositive();
  }

  private void endAllFaults() throws IOException {
    while (!recoveries.isEmpty()) {
      recoveries.remove().endFault();
    }
    resizeDisks();
    moving.runForSeconds(30);
    moving.runUntilSettled();
    // A share that was rebuilt for a pin which has gone meanwhile is an orphan, with a grace
    // period.
    moving.listServers().forEach(number -> moving.setCapacity(number, 1L << 40));
    grid.runForSeconds(130);
    // Restarts have closed the connections over which the membership change wakes the collectors.
    grid.writer.callServer(0, Request.newBuilder().setPing(Ping.getDefaultInstance()));
    moving.expireCheckpoints();
    moving.runForSeconds(40);
  }

  private void resizeDisks() {
    long maxBytes = (moving.listSegments().size() + 8L) * MovingGrid.SHARE_BYTES;
    moving
        .listServers()
        .forEach(number -> moving.setCapacity(number, maxBytes * (1 + grid.random.nextInt(4))));
  }

  private void injectFault(int number, boolean canLoseData) throws IOException {
    if (moving.stoppedServers.contains(number)) {
      return;
    }
    SimulatedNode node = grid.getNode(number);
    switch (grid.random.nextInt(canLoseData ? 10 : 8)) {
      case 0 -> resizeDisks();
      case 1 -> {
        node.crashNode();
        moving.stoppedServers.add(number);
        recoveries.add(() -> restartServer(number, node::crashNode));
      }
      case 2 -> restartServer(number, node::losePower);
      case 3 -> {
        for (int other : moving.listServers()) {
          restartServer(other, grid.getNode(other)::losePower);
        }
      }
      case 4 -> restartServer(number, node::wipeStores);
      case 5 -> partitionServers(number);
      case 6 -> {
        node.setPaused(true);
        recoveries.add(() -> node.setPaused(false));
      }
      case 7 -> {
        grid.getDisk(number).setUsableBytes(grid.random.nextLong(TestGrid.CONFIG.reservedBytes()));
        recoveries.add(this::resizeDisks);
      }
      default -> loseData(number);
    }
  }

  private void loseData(int number) throws IOException {
    if (moving.damagedServers.size() < MAX_DAMAGED_COUNT) {
      moving.damagedServers.add(number);
      SimulatedNode node = grid.getNode(number);
      SimulatedNode.Snapshot snapshot = node.takeSnapshot();
      if (grid.random.nextBoolean()) {
        restartServer(number, node::wipeDisks);
      } else {
        recoveries.add(() -> restartServer(number, () -> node.restoreSnapshot(snapshot)));
      }
    }
  }

  /** Cuts the servers below {@code boundary} off from the others. */
  private void partitionServers(int boundary) {
    SimulatedNetwork network = grid.world.getNetwork();
    List<SimulatedNode> nodes = moving.listServers().stream().map(grid::getNode).toList();
    Consumer<BiConsumer<SimulatedNode, SimulatedNode>> visitLinks =
        visitor -> {
          for (SimulatedNode inside : nodes.subList(0, boundary)) {
            for (SimulatedNode outside : nodes.subList(boundary, nodes.size())) {
              visitor.accept(inside, outside);
              visitor.accept(outside, inside);
            }
          }
        };
    visitLinks.accept(network::blockLink);
    recoveries.add(() -> visitLinks.accept(network::unblockLink));
  }

  private void restartServer(int number, Runnable fault) throws IOException {
    fault.run();
    moving.stoppedServers.remove(number);
    grid.startServers(List.of(number));
  }
}
