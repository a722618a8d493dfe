package no.flette.server;

import static no.flette.server.TestGrid.CONFIG;
import static no.flette.server.TestGrid.FIRST_TEN;
import static no.flette.server.TestGrid.listRange;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.grid.Priority;
import no.flette.grid.inspect.GridStatus;
import no.flette.grid.inspect.VerifyReport;
import no.flette.grid.proto.Replicate;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.platform.Lane;
import no.flette.platform.fs.DirectoryEntry;
import no.flette.server.config.ServerConfig;
import no.flette.simulation.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepairTest {
  private static final ServerConfig FAST_REPAIR = CONFIG.withRepairAfter(Duration.ofSeconds(60));

  @Test
  void wipingSevenServersTwiceLosesNothing() throws IOException {
    TestGrid grid = TestGrid.startGrid(30, CONFIG);
    List<TestSegment> segments = new ArrayList<>(grid.writeRandomSegments(20));
    segments.add(grid.writeSegment(30_000, listRange(2, 12)));
    segments.add(grid.writeSegment(30_000, FIRST_TEN));

    for (List<Integer> wiped : List.of(listRange(0, 7), listRange(7, 14))) {
      grid.wipeAndStartServers(wiped);
      grid.awaitRecovery(wiped);
      grid.runForSeconds(20);
      assertThat(grid.readStatus().minShareCount()).isEqualTo(10);
    }

    assertClean(grid, segments.size());
    for (TestSegment segment : segments) {
      for (int holder : segment.getHolders()) {
        assertThat(grid.hasShare(holder, segment)).isTrue();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 9, 10})
  void shareCountIsALowerBoundAfterTooManyHoldersAreLost(int lostCount) throws IOException {
    TestGrid grid = TestGrid.startGrid(21, FAST_REPAIR);
    TestSegment segment = grid.writeRandomSegments(1).getFirst();
    grid.runForSeconds(5);

    grid.crashServers(segment.getHolders().subList(0, lostCount));
    grid.runForSeconds(120);

    assertThat(grid.readStatus().minShareCount()).isLessThanOrEqualTo(10 - lostCount);
  }

  @Test
  void missingServersAreReplacedAndSurplusIsTrimmedAfterTheyReturn() throws IOException {
    TestGrid grid = TestGrid.startGrid(14, FAST_REPAIR);
    List<TestSegment> segments = grid.writeRandomSegments(15);
    grid.runForSeconds(5);
    long initialBytes = grid.verifyShares().shareBytes();

    grid.crashServers(listRange(0, 3));
    assertThat(grid.readStatus().minShareCount()).isEqualTo(7);
    assertThat(grid.verifyShares().isClean()).isFalse();
    grid.runForSeconds(80);
    assertThat(grid.readStatus().minShareCount()).isEqualTo(10);
    assertThat(assertClean(grid, segments.size()).shareBytes()).isEqualTo(initialBytes);

    grid.wipeAndStartServers(listRange(0, 3));
    grid.runForSeconds(60);

    assertThat(assertClean(grid, segments.size()).shareBytes()).isEqualTo(initialBytes);
  }

  @Test
  void substituteKeepsItsCopyUntilTenOthersConfirm() throws IOException {
    TestGrid grid = TestGrid.startGrid(11, CONFIG);
    grid.getDisk(0).setUsableBytes(0);
    TestSegment segment = grid.createSegment(1000, FIRST_TEN);
    grid.storeSegment(segment, listRange(1, 11));
    grid.runForSeconds(60);
    assertClean(grid, 1);

    grid.getDisk(0).setUsableBytes(1 << 30);
    grid.runForSeconds(200);

    assertThat(grid.hasShare(0, segment)).isTrue();
    assertThat(assertClean(grid, 1).shareBytes()).isEqualTo(10 * 1000);
  }

  @Test
  void isolatedServerBecomesNoSubstitute() throws IOException {
    TestGrid grid = TestGrid.startGrid(12, FAST_REPAIR);
    grid.writeSegment(1000, FIRST_TEN);
    listRange(0, 7)
        .forEach(number ->
            grid.world.getNetwork().partitionNodes(grid.getNode(11), grid.getNode(number)));

    grid.runForSeconds(200);

    assertThat(grid.readStatus().servers().getLast().shareBytes()).isZero();
  }

  @Test
  void drainedServerCanBeRemoved() throws IOException {
    TestGrid grid = TestGrid.startGrid(12, CONFIG);
    grid.writeRandomSegments(8);

    grid.changeMembership(edit -> edit.setServerDraining(0, true));
    grid.runForSeconds(20);
    grid.crashServers(List.of(0));
    assertClean(grid, 8);
    grid.changeMembership(edit -> edit.removeServer(1));
    grid.crashServers(List.of(1));
    grid.runForSeconds(20);

    assertClean(grid, 8);
  }

  @Test
  void statusShowsNoFullRedundancyUntilARemovedServerIsReplaced() throws IOException {
    TestGrid grid = TestGrid.startGrid(11, CONFIG);
    for (int index = 0; index < 300; index++) {
      grid.writeSegment(10, FIRST_TEN);
    }
    // On the second page of its holders' logs, which server 0 reads after a delay.
    TestSegment segment = grid.writeSegment(10, listRange(1, 11));
    grid.runForSeconds(5);
    grid.crashServers(List.of(10));

    grid.startMembershipChange(edit -> edit.removeServer(10));
    for (int pollCount = 0; grid.readStatus().minShareCount() < 10; pollCount++) {
      assertThat(pollCount).isLessThan(1000);
    }

    assertThat(grid.hasShare(0, segment)).isTrue();
  }

  @Test
  void statusDoesNotWaitForAServerThatRefusesConnections() throws IOException {
    TestGrid grid = TestGrid.startGrid(10, CONFIG);
    grid.crashServers(List.of(0));

    CompletableFuture<GridStatus> status = grid.reader.createInspector().readStatus();
    grid.runForSeconds(1);

    assertThat(status.getNow(null).minShareCount()).isEqualTo(9);
  }

  @Test
  void scrubberRepairsCorruptionOnEveryServer() throws IOException {
    TestGrid grid = TestGrid.startGrid(10, CONFIG.withScrubInterval(Duration.ofSeconds(60)));
    TestSegment segment = grid.writeSegment(1_200_000, FIRST_TEN);
    for (int number : FIRST_TEN) {
      for (DirectoryEntry volume : grid.getDisk(number).listDirectory("volumes")) {
        grid.getDisk(number).corruptFile("volumes/" + volume.name());
      }
    }

    grid.runForSeconds(90);

    for (int number : FIRST_TEN) {
      assertThat(grid.hasShare(number, segment)).isTrue();
    }
  }

  @Test
  void verifyNamesTheServersWithCorruptAndWrongShares() throws IOException {
    TestGrid grid = TestGrid.startGrid(10, CONFIG);
    TestSegment segment = grid.createSegment(600_000, FIRST_TEN);
    grid.writer.callServer(4, segment.createPrepare(segment.encodeShare(99)));
    grid.storeSegment(segment, FIRST_TEN);
    for (DirectoryEntry volume : grid.getDisk(7).listDirectory("volumes")) {
      grid.getDisk(7).corruptFile("volumes/" + volume.name());
    }

    VerifyReport report = grid.verifyShares();

    assertThat(report.minShareCount()).isEqualTo(8);
    assertThat(report.problems())
        .singleElement()
        .satisfies(problem -> {
          assertThat(problem.inconsistentServers().numbers()).containsExactly(4);
          assertThat(problem.incompleteServers().numbers()).containsExactly(7);
        });
    grid.runForSeconds(10);
    assertThat(grid.hasShare(7, segment)).isTrue();
  }

  @Test
  void bulkRebuildWaitsForAFourthSourceThatIsSlow() throws IOException {
    TestGrid grid = TestGrid.startGrid(11, CONFIG);
    TestSegment segment = grid.createSegment(1000, FIRST_TEN);
    grid.writer.callServer(0, segment.createPrepare(segment.encodeShare(99)));
    grid.storeSegment(segment, FIRST_TEN);
    grid.runForSeconds(5);
    listRange(3, 10).forEach(number -> grid.getNode(number).setPaused(true));

    CompletableFuture<Response> response =
        grid.writer.sendRequest(
            10,
            Request.newBuilder()
                .setFolderId(grid.folderId.value())
                .setPriority(Priority.of(Lane.BULK, 0).toProto())
                .setReplicate(
                    Replicate.newBuilder().addRanges(segment.encodeShare(10).getRange())));
    grid.world.runFor(Duration.ofMillis(3500));
    listRange(3, 10).forEach(number -> grid.getNode(number).setPaused(false));
    grid.world.awaitResult(response);

    assertThat(grid.hasShare(10, segment)).isTrue();
  }

  @Test
  void verifyIsNotCleanWithoutServersOrOutsideItsFolders() throws IOException {
    TestGrid grid = TestGrid.startGrid(10, CONFIG);
    grid.writeSegment(100, FIRST_TEN);
    assertThat(
            grid.world
                .awaitResult(grid.outsider.createInspector().verifyShares())
                .skippedFolderCount())
        .isEqualTo(1);

    grid.crashServers(FIRST_TEN);

    assertThat(grid.verifyShares().isClean()).isFalse();
    assertThat(grid.readStatus().minShareCount()).isZero();
  }

  @Test
  void segmentsWithFewestSharesAreRepairedFirstWithinTheRateLimit() throws IOException {
    ServerConfig config =
        new ServerConfig(
            Duration.ofHours(1), Duration.ofDays(1), 10_000, 1 << 20, /* isRebalancing= */ true);
    TestGrid grid = TestGrid.startGrid(16, config);
    List<TestSegment> safer = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      safer.add(grid.writeSegment(10_000, FIRST_TEN));
    }
    TestSegment degraded = grid.writeSegment(10_000, List.of(0, 1, 2, 3, 10, 11, 12, 13, 14, 15));
    grid.crashServers(listRange(10, 16));

    grid.wipeAndStartServers(List.of(0));
    grid.runForSeconds(20);

    assertThat(grid.hasShare(0, degraded)).isTrue();
    assertThat(grid.readStatus().servers().getFirst().shareBytes())
        .isLessThanOrEqualTo(27 * 10_000);
    grid.runForSeconds(30);
    for (TestSegment segment : safer) {
      assertThat(grid.hasShare(0, segment)).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void randomFaultsDuringRepairConverge(long seed) throws IOException {
    TestGrid grid = new TestGrid(seed, 13, CONFIG.withRepairAfter(Duration.ofSeconds(5)));
    List<Integer> numbers = new ArrayList<>(listRange(0, 13));
    grid.startServers(numbers);
    grid.awaitRecovery(numbers);
    List<SimulatedNode.Snapshot> snapshots =
        numbers.stream().map(number -> grid.getNode(number).takeSnapshot()).toList();
    grid.writeRandomSegments(12);
    Collections.shuffle(numbers, grid.random);

    for (int round = 0; round < 12; round++) {
      int index = grid.random.nextInt(13);
      SimulatedNode node = grid.getNode(numbers.get(index));
      // Only 7 servers ever lose data, so every segment keeps 3 shares.
      switch (grid.random.nextInt(index < 7 ? 5 : 3)) {
        case 0 -> node.crashNode();
        case 1 -> node.losePower();
        case 2 -> node.wipeStores();
        case 3 -> node.restoreSnapshot(snapshots.get(numbers.get(index)));
        default -> node.wipeDisks();
      }
      grid.world.runFor(Duration.ofMillis(grid.random.nextInt(9000)));
      grid.startServers(List.of(numbers.get(index)));
      grid.world.runFor(Duration.ofMillis(grid.random.nextInt(200)));
    }
    grid.runForSeconds(200);

    assertClean(grid, 12);
    assertThat(grid.readStatus().servers())
        .allMatch(server -> server.state() == GridStatus.State.READY);
  }

  private static VerifyReport assertClean(TestGrid grid, int segmentCount) throws IOException {
    VerifyReport report = grid.verifyShares();
    assertThat(report.problems()).isEmpty();
    assertThat(report.segmentCount()).isEqualTo(segmentCount);
    return report;
  }
}
