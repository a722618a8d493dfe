package no.flette.server;

import static no.flette.server.TestGrid.CONFIG;
import static no.flette.server.TestGrid.FIRST_TEN;
import static no.flette.server.TestGrid.listRange;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import no.flette.core.DotSet;
import no.flette.grid.inspect.GridStatus;
import no.flette.grid.inspect.VerifyReport;
import no.flette.grid.proto.CheckpointStatus;
import no.flette.grid.proto.PutShares;
import no.flette.grid.proto.Signed;
import no.flette.server.config.ServerConfig;
import no.flette.simulation.DelayRange;
import no.flette.simulation.SimulatedNode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RetentionTest {
  private static final int SERVER_COUNT = 13;
  private static final List<Integer> ALL_SERVERS = listRange(0, SERVER_COUNT);
  private static final int RETENTION_SECONDS = 16;
  private static final int COLLECTION_SECONDS = RETENTION_SECONDS + 20;

  private TestGrid grid;
  private List<TestSegment> live;
  private List<TestSegment> dead;

  @BeforeEach
  void writeSegments() throws IOException {
    grid = TestGrid.startGrid(SERVER_COUNT, CONFIG);
    writeInitialSegments();
  }

  private void writeInitialSegments() throws IOException {
    live = grid.writeRandomSegments(4);
    dead = grid.writeRandomSegments(4);
    grid.changeMembership(
        edit -> edit.setRetention(grid.folderId, Duration.ofSeconds(RETENTION_SECONDS)));
  }

  @Test
  void checkpointIsAnnouncedAndReachesAServerThatWasDown() throws IOException {
    grid.crashServers(List.of(12));
    grid.reader.subscribeToServer(11, DotSet.EMPTY, 10);
    Signed signed = grid.writeCheckpoint(live, dead).checkpoint().signed();
    grid.runForSeconds(3);
    assertThat(grid.reader.checkpoints)
        .extracting(CheckpointStatus::getCheckpoint)
        .containsExactly(signed);

    grid.startServers(List.of(12));
    grid.reader.subscribeToServer(12, DotSet.EMPTY, 10);
    grid.world.awaitResult(grid.reader.sendBarrier(12));
    assertThat(grid.reader.checkpoints)
        .extracting(CheckpointStatus::getCheckpoint)
        .containsExactly(signed, signed);
    grid.runForSeconds(5);
    assertThat(grid.listCheckpoints(12)).singleElement().matches(CheckpointStatus::getHasPages);
  }

  @Test
  void checkpointsContinueWhileAServerIsDown() throws IOException {
    grid = TestGrid.startGrid(SERVER_COUNT, ServerConfig.DEFAULT);
    writeInitialSegments();
    grid.crashServers(List.of(12));
    List<TestSegment> segments = new ArrayList<>(live);
    Signed newest = null;
    for (int count = 0; count < 80; count++) {
      segments.add(grid.writeSegment(100, TestGrid.FIRST_TEN));
      newest = grid.writeCheckpoint(segments, dead).checkpoint().signed();
      grid.runForSeconds(3);
    }
    assertThat(grid.listCheckpoints(0))
        .hasSizeLessThan(64)
        .extracting(CheckpointStatus::getCheckpoint)
        .contains(newest);

    grid.startServers(List.of(12));
    grid.runForSeconds(8 * COLLECTION_SECONDS);
    for (int server = 0; server < SERVER_COUNT; server++) {
      assertThat(grid.listCheckpoints(server))
          .extracting(CheckpointStatus::getCheckpoint)
          .containsExactly(newest);
    }
    assertHeld(live);
    assertThat(grid.verifyShares().isClean()).isTrue();
  }

  @Test
  void deadRangesAreCollectedOnlyAfterTheRetentionPeriod() throws IOException {
    grid.writeCheckpoint(live, dead);
    grid.runForSeconds(RETENTION_SECONDS - 2);
    assertHeld(dead);

    grid.runForSeconds(COLLECTION_SECONDS);
    assertCollected();
  }

  @Test
  void routineCollectionNeverLowersTheReportedRedundancy() throws IOException {
    grid.writeCheckpoint(live, dead);
    for (int count = 0; count < 4 * COLLECTION_SECONDS; count++) {
      assertThat(grid.readStatus().minShareCount()).isEqualTo(10);
      grid.world.runFor(Duration.ofMillis(250));
    }
    assertCollected();
  }

  @Test
  void nothingIsDroppedWhileAnAvailableServerCannotConfirm() throws IOException {
    grid.crashServers(List.of(12));
    grid.writeCheckpoint(live, dead);
    grid.runForSeconds(2 * COLLECTION_SECONDS);
    assertThat(grid.listCheckpoints(0)).noneMatch(CheckpointStatus::getIsBase);

    grid.startServers(List.of(12));
    grid.runForSeconds(COLLECTION_SECONDS);
    assertCollected();
  }

  @Test
  void fastClockOfOneServerShortensNoRetention() throws IOException {
    grid.writeCheckpoint(live, dead);
    grid.getNode(0).shiftWallClock(Duration.ofDays(365));
    grid.crashServers(List.of(0));
    grid.startServers(List.of(0));
    grid.runForSeconds(RETENTION_SECONDS - 2);
    assertThat(grid.listCheckpoints(0)).noneMatch(CheckpointStatus::getIsBase);
    assertHeld(dead);
  }

  @Test
  void droppedCommitAndStaleCheckpointAreNeverStoredAgain() throws IOException {
    grid.writeCheckpoint(live, dead);
    grid.runForSeconds(COLLECTION_SECONDS);
    grid.storeSegment(dead.getFirst(), FIRST_TEN);
    TestCheckpoint stale = grid.createCheckpoint(dead, List.of());
    assertThatThrownBy(() -> grid.writer.callServer(0, stale.createPutCheckpoint()))
        .hasMessageContaining("does not cover the base");
    assertCollected();
  }

  @Test
  void thinningKeepsOneOfTwoEqualCheckpointsEverywhere() throws IOException {
    grid.changeMembership(edit -> edit.setRetention(grid.folderId, Duration.ofSeconds(160)));
    long timeMillis = grid.getNode(0).getEnvironment().clock().getWallMillis();
    for (int count = 0; count < 2; count++) {
      TestCheckpoint checkpoint =
          TestCheckpoint.createCheckpoint(
              grid.random,
              grid.writer.identity,
              grid.folderId,
              timeMillis,
              live,
              TestSegment.collectDots(dead));
      for (int number : FIRST_TEN) {
        grid.writer.callServer(number, checkpoint.createPutShares(number));
      }
      grid.writer.callServer(count, checkpoint.createPutCheckpoint());
    }
    grid.runForSeconds(40);
    Signed kept = grid.listCheckpoints(0).getFirst().getCheckpoint();
    for (int number : ALL_SERVERS) {
      assertThat(grid.listCheckpoints(number))
          .extracting(CheckpointStatus::getCheckpoint)
          .containsExactly(kept);
    }
  }

  @Test
  void incomparableCheckpointsKeepEveryLiveRangeUntilOneCoversBoth() throws IOException {
    grid.writeCheckpoint(live.subList(0, 2), dead.subList(0, 2));
    grid.writeCheckpoint(live.subList(2, 4), dead.subList(2, 4));
    grid.runForSeconds(COLLECTION_SECONDS);
    for (int number : ALL_SERVERS) {
      assertThat(grid.listCheckpoints(number))
          .extracting(CheckpointStatus::getIsBase)
          .containsExactlyInAnyOrder(true, false);
    }
    assertHeld(live);

    grid.writeCheckpoint(live, dead);
    grid.runForSeconds(COLLECTION_SECONDS);
    assertCollected();
  }

  @Test
  void orphanIsCollectedAndPrepareReportsIt() throws IOException {
    TestSegment orphan = grid.createSegment(5000, FIRST_TEN);
    TestSegment prepared = grid.createSegment(5000, FIRST_TEN);
    putShare(orphan);
    grid.prepareSegment(prepared, List.of(0));
    grid.runForSeconds(50);
    assertThat(grid.hasShare(0, orphan)).isTrue();

    grid.runForSeconds(20);
    assertThat(
            grid.writer.callServer(0, orphan.createPrepare()).getMissingRanges().getRangesCount())
        .isOne();
    assertThat(grid.hasShare(0, prepared)).isTrue();
  }

  @Test
  void prepareThatRacesWithCollectionReportsTheRange() throws IOException {
    TestSegment orphan = grid.createSegment(5000, FIRST_TEN);
    putShare(orphan);
    grid.runForSeconds(58);
    // The range is present at the check, and is collected while the record is being written.
    grid.getNode(0).setWorkDelay(DelayRange.of(Duration.ofSeconds(4), Duration.ofSeconds(4)));
    assertThat(
            grid.writer.callServer(0, orphan.createPrepare()).getMissingRanges().getRangesCount())
        .isOne();
  }

  @Test
  void preparedSegmentOfARevokedDeviceIsReleasedUnlessItIsCommitted() throws IOException {
    TestSegment abandoned = grid.createSegment(5000, FIRST_TEN);
    TestSegment committed = grid.createSegment(5000, FIRST_TEN);
    grid.prepareSegment(abandoned, FIRST_TEN);
    grid.prepareSegment(committed, FIRST_TEN);
    grid.writer.callServer(1, committed.createPutCommit());
    grid.crashServers(List.of(1));
    grid.changeMembership(edit -> edit.revokeDevice("writer"));
    grid.runForSeconds(100);
    assertThat(grid.hasShare(0, abandoned)).isTrue();

    grid.startServers(List.of(1));
    grid.runForSeconds(100);
    assertThat(grid.hasShare(0, abandoned)).isFalse();
    assertHeld(List.of(committed));
  }

  @Test
  void sevenServersAreWipedTwiceAfterTruncation() throws IOException {
    grid.writeCheckpoint(live, dead);
    grid.runForSeconds(COLLECTION_SECONDS);
    for (List<Integer> wiped : List.of(listRange(0, 7), listRange(6, 13))) {
      grid.wipeAndStartServers(wiped);
      grid.runForSeconds(20);
      assertCollected();
    }
  }

  @Test
  void lostIndexIsRebuiltFromCompactedVolumes() throws IOException {
    TestSegment retained = grid.writeSegment(5000, FIRST_TEN);
    grid.writeCheckpoint(live, dead);
    grid.runForSeconds(COLLECTION_SECONDS);
    ALL_SERVERS.forEach(number -> grid.getNode(number).wipeStores());
    grid.startServers(ALL_SERVERS);
    grid.runForSeconds(100);
    assertHeld(live);
    assertHeld(List.of(retained));
    assertThat(grid.verifyShares().isClean()).isTrue();
  }

  @Test
  void powerLossAtAnyTimeOfCollectionLosesNoLiveShare() throws IOException {
    grid.writeCheckpoint(live, dead);
    grid.runForSeconds(RETENTION_SECONDS);
    SimulatedNode node = grid.getNode(live.getFirst().getHolders().getFirst());
    List<Integer> number = live.getFirst().getHolders().subList(0, 1);
    for (int stepCount = 1; stepCount < 40; stepCount++) {
      int[] remaining = {stepCount};
      node.setOperationHook((_, _, _) -> {
        if (--remaining[0] == 0) {
          node.losePower();
        }
      });
      grid.world.runUntil(() -> remaining[0] <= 0, Duration.ofSeconds(3));
      remaining[0] = 0;
      node.losePower();
      grid.startServers(number);
      assertThat(grid.hasShare(number.getFirst(), live.getFirst())).isTrue();
    }
    grid.runForSeconds(100);
    assertCollected();
  }

  @Test
  void fullServerCollectsAndAcceptsWritesAgain() throws IOException {
    grid = TestGrid.startGrid(SERVER_COUNT, CONFIG.withRebalancing(false));
    writeInitialSegments();
    dead.add(grid.writeSegment(600_000, FIRST_TEN));
    grid.getDisk(0).setUsableBytes(CONFIG.reservedBytes());
    TestSegment refused = grid.createSegment(100_000, FIRST_TEN);
    assertThatThrownBy(() -> putShare(refused)).hasMessageContaining("disk is full");
    TestCheckpoint checkpoint = grid.createCheckpoint(live, dead);
    for (int number : listRange(1, 11)) {
      grid.writer.callServer(number, checkpoint.createPutShares(number));
      grid.writer.callServer(number, checkpoint.createPutCheckpoint());
    }
    grid.runForSeconds(COLLECTION_SECONDS);
    assertCollected();
    putShare(refused);
    assertThat(grid.hasShare(0, refused)).isTrue();
  }

  @Test
  void othersCollectWithoutAServerThatCannotStoreTheCheckpoint() throws IOException {
    TestSegment large = grid.writeSegment(600_000, FIRST_TEN);
    dead.add(large);
    grid.getDisk(10).setUsableBytes(0);
    grid.writeCheckpoint(live, dead);
    // Until it is missing, server 10 is a holder and needs the others' logs to serve a version.
    grid.world.runFor(CONFIG.repairAfter());
    for (int number : FIRST_TEN) {
      assertThat(grid.hasShare(number, large)).isTrue();
    }
    grid.runForSeconds(COLLECTION_SECONDS);
    for (int number : FIRST_TEN) {
      assertThat(grid.hasShare(number, large)).isFalse();
    }
    assertThat(grid.verifyShares().problems()).isEmpty();

    grid.getDisk(10).setUsableBytes(1 << 30);
    grid.runForSeconds(COLLECTION_SECONDS);
    assertCollected();
  }

  @Test
  void drainMovesTruncatedVersionsAndIsReportedWhenComplete() throws IOException {
    grid.writeCheckpoint(live, dead);
    grid.runForSeconds(COLLECTION_SECONDS);
    int drained = live.getFirst().getHolders().getFirst();
    grid.changeMembership(edit -> edit.setServerDraining(drained, true));

    for (int count = 0;
        grid.readStatus().servers().get(drained).state() != GridStatus.State.DRAINED;
        count++) {
      assertThat(count).isLessThan(200);
      grid.world.runFor(Duration.ofMillis(50));
    }
    grid.crashServers(List.of(drained));
    assertThat(grid.verifyShares().problems()).isEmpty();
  }

  @Test
  void verifyReportsTruncatedVersionsThatLackAServer() throws IOException {
    grid.writeCheckpoint(live, dead);
    grid.runForSeconds(COLLECTION_SECONDS);
    grid.crashServers(live.getFirst().getHolders().subList(0, 2));
    VerifyReport report = grid.verifyShares();
    assertThat(report.segmentCount()).isZero();
    assertThat(report.minShareCount()).isEqualTo(8);
  }

  private void putShare(TestSegment segment) throws IOException {
    grid.writer.callServer(
        0,
        segment
            .createRequest()
            .setPutShares(PutShares.newBuilder().addShares(segment.encodeShare(0))));
  }

  private void assertHeld(List<TestSegment> segments) throws IOException {
    for (TestSegment segment : segments) {
      for (int number : segment.getHolders()) {
        assertThat(grid.hasShare(number, segment)).as("share on server " + number).isTrue();
      }
    }
  }

  private void assertCollected() throws IOException {
    assertHeld(live);
    for (int number : ALL_SERVERS) {
      long liveBytes =
          live.stream()
              .filter(segment -> segment.getHolders().contains(number))
              .mapToLong(segment -> segment.range().length())
              .sum();
      assertThat(grid.getVolumeBytes(number))
          .as("volumes of server " + number)
          .isLessThan(liveBytes * 108 / 100 + 4000);
      for (TestSegment segment : dead) {
        assertThat(grid.hasShare(number, segment)).isFalse();
      }
    }
    GridStatus status = grid.readStatus();
    assertThat(status.servers()).allMatch(server -> server.commitCount() == 0);
    assertThat(status.minShareCount()).isEqualTo(10);
    VerifyReport report = grid.verifyShares();
    assertThat(report.problems()).isEmpty();
    assertThat(report.checkpointCount()).isOne();
  }
}
