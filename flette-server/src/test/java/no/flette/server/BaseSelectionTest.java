package no.flette.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import no.flette.grid.proto.CheckpointList;
import no.flette.grid.proto.CheckpointStatus;
import no.flette.grid.proto.Frame;
import no.flette.grid.proto.Ping;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.simulation.SimulatedNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No single server's error, and no mistyped retention, shortens the history (I11). */
class BaseSelectionTest {
  private static final int SERVER_COUNT = 12;
  private static final List<Integer> ALL_SERVERS = TestGrid.listRange(0, SERVER_COUNT);
  private static final List<Integer> OTHER_SERVERS = TestGrid.listRange(1, SERVER_COUNT);

  private TestGrid grid;
  private List<TestSegment> live;
  private List<TestSegment> dead;

  @BeforeEach
  void writeSegments() throws IOException {
    grid = TestGrid.startGrid(SERVER_COUNT, TestGrid.CONFIG);
    live = List.of(grid.writeSegment(5000, TestGrid.FIRST_TEN));
    dead = List.of(grid.writeSegment(5000, TestGrid.FIRST_TEN));
  }

  @Test
  void wrongBaseFlagOfOneServerFreesNothingAnywhere() throws IOException {
    grid.writeCheckpoint(live, dead);
    grid.runForSeconds(10);
    // Only the restarted server lists checkpoints, and it stores the flag that it receives.
    grid.world
        .getNetwork()
        .setFrameRewriter((sender, message, bytes) ->
            !sender.equals(grid.getNode(0)) && ((Frame) message).getResponse().hasCheckpoints()
                ? setBaseFlags((Frame) message)
                : bytes);
    restartServers(List.of(0));
    long volumeBytes = grid.getVolumeBytes(0);
    grid.waitUntil(() -> grid.getVolumeBytes(0) > volumeBytes + 100);
    grid.world.getNetwork().setFrameRewriter((_, _, bytes) -> bytes);

    grid.runForSeconds(120);

    assertThat(listServersWithBase()).containsExactly(0);
    assertThat(countShares(dead)).isEqualTo(10);
  }

  @Test
  void copiesDoNotInheritTheAgeOfAServerWithAFastClock() throws IOException {
    TestCheckpoint checkpoint = grid.createCheckpoint(live, dead);
    for (int number : TestGrid.FIRST_TEN) {
      grid.writer.callServer(number, checkpoint.createPutShares(number));
    }
    grid.crashServers(OTHER_SERVERS);
    grid.writer.callServer(0, checkpoint.createPutCheckpoint());
    grid.getNode(0).shiftWallClock(Duration.ofDays(365));
    grid.startServers(OTHER_SERVERS);

    grid.runForSeconds(120);

    assertThat(grid.listCheckpoints(11)).singleElement().matches(CheckpointStatus::getHasPages);
    assertThat(listServersWithBase()).isEmpty();
    assertThat(countShares(dead)).isEqualTo(10);
  }

  @Test
  void reducedRetentionAppliesAfterADayOnMostClocks() throws IOException {
    grid.writeCheckpoint(live, dead);
    long wallMillis = grid.writer.node.getEnvironment().clock().getWallMillis();
    grid.changeMembership(
        edit -> edit.scheduleRetention(grid.folderId, Duration.ofSeconds(1), wallMillis));

    shiftClocks(List.of(0), Duration.ofDays(2));
    shiftClocks(OTHER_SERVERS, Duration.ofHours(23));
    assertThat(countShares(dead)).isEqualTo(10);

    shiftClocks(OTHER_SERVERS, Duration.ofHours(1));
    assertThat(countShares(dead)).isZero();
    assertThat(countShares(live)).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void fastClocksOfAMinorityApplyNoReduction(int fastCount) throws IOException {
    grid.writeCheckpoint(live, dead);
    long wallMillis = grid.writer.node.getEnvironment().clock().getWallMillis();
    grid.changeMembership(
        edit -> edit.scheduleRetention(grid.folderId, Duration.ofSeconds(1), wallMillis));
    grid.runForSeconds(5);

    shiftClocks(TestGrid.listRange(0, fastCount), Duration.ofHours(25));

    assertThat(listServersWithBase()).isEmpty();
    assertThat(countShares(dead)).isEqualTo(10);
  }

  @Test
  void reductionFromASlowClockWaitsADayAfterItsReceipt() throws IOException {
    grid.writeCheckpoint(live, dead);
    long wallMillis =
        grid.writer.node.getEnvironment().clock().getWallMillis() - Duration.ofHours(25).toMillis();
    grid.changeMembership(
        edit -> edit.scheduleRetention(grid.folderId, Duration.ofSeconds(1), wallMillis));

    shiftClocks(ALL_SERVERS, Duration.ofHours(23));
    assertThat(countShares(dead)).isEqualTo(10);

    shiftClocks(ALL_SERVERS, Duration.ofHours(1));
    assertThat(countShares(dead)).isZero();
  }

  @Test
  void reductionThatIsSignedAgainAfterItsCancellationWaitsAgain() throws IOException {
    grid.writeCheckpoint(live, dead);
    long wallMillis = grid.writer.node.getEnvironment().clock().getWallMillis();
    TestGrid.MembershipChange reduction =
        edit -> edit.scheduleRetention(grid.folderId, Duration.ofSeconds(1), wallMillis);
    grid.changeMembership(reduction);
    grid.changeMembership(edit -> edit.setRetention(grid.folderId, Duration.ofDays(30)));
    shiftClocks(ALL_SERVERS, Duration.ofDays(3));
    grid.writer.callServer(0, Request.newBuilder().setPing(Ping.getDefaultInstance()));

    grid.changeMembership(reduction);
    grid.runForSeconds(60);
    assertThat(countShares(dead)).isEqualTo(10);
    assertThat(isReductionApplied()).isFalse();

    shiftClocks(ALL_SERVERS, Duration.ofDays(1));
    assertThat(isReductionApplied()).isTrue();
  }

  private boolean isReductionApplied() throws IOException {
    return grid.world.awaitResult(grid.reader.createInspector().isReductionApplied(grid.folderId));
  }

  @Test
  void retirementAgeCountsFromItsReceiptOnMostServers() throws IOException {
    grid.changeMembership(edit -> edit.retireFolder(grid.folderId, 1));
    grid.runForSeconds(5);
    shiftClocks(TestGrid.listRange(0, SERVER_COUNT / 2), Duration.ofHours(25));
    assertThat(readRetirementAge()).isLessThan(Duration.ofHours(1));

    shiftClocks(List.of(SERVER_COUNT / 2), Duration.ofHours(25));
    assertThat(readRetirementAge()).isGreaterThan(Duration.ofHours(25));
  }

  private Duration readRetirementAge() throws IOException {
    return grid.world.awaitResult(grid.reader.createInspector().readRetirementAge(grid.folderId));
  }

  @Test
  void checkpointThatOneServerAcceptedAfterARevocationIsDropped() throws IOException {
    TestCheckpoint checkpoint = grid.createCheckpoint(List.of(), live);
    SimulatedNetwork network = grid.world.getNetwork();
    for (int number : OTHER_SERVERS) {
      network.partitionNodes(grid.getNode(0), grid.getNode(number));
      network.partitionNodes(grid.writer.node, grid.getNode(number));
    }
    grid.startMembershipChange(grid.reader, edit -> edit.revokeDevice("writer"));
    grid.listCheckpoints(1);
    grid.runForSeconds(5);
    grid.writer.callServer(0, checkpoint.createPutShares(0));
    grid.writer.callServer(0, checkpoint.createPutCheckpoint());

    network.healPartitions();
    grid.runForSeconds(120);

    for (int number : ALL_SERVERS) {
      assertThat(grid.listCheckpoints(number)).as("checkpoints of server " + number).isEmpty();
    }
  }

  @Test
  void checkpointFromBeforeARevocationSurvivesSevenWipes() throws IOException {
    grid.writeCheckpoint(live, dead);
    grid.changeMembership(edit -> edit.revokeDevice("writer"));

    grid.wipeAndStartServers(TestGrid.listRange(0, 7));
    grid.runForSeconds(60);

    assertThat(grid.listCheckpoints(0)).singleElement().matches(CheckpointStatus::getHasPages);
  }

  @Test
  void verifyReportsLiveContentThatABaseOmitted() throws IOException {
    grid.changeMembership(edit -> edit.setRetention(grid.folderId, Duration.ofSeconds(5)));
    grid.writeCheckpoint(live, dead);
    grid.runForSeconds(60);
    grid.changeMembership(edit -> edit.setRetention(grid.folderId, Duration.ofDays(30)));
    TestSegment later = grid.writeSegment(5000, TestGrid.FIRST_TEN);
    grid.writeCheckpoint(List.of(live.getFirst(), dead.getFirst(), later), List.of());

    assertThat(grid.verifyShares().problems())
        .singleElement()
        .matches(problem -> problem.subject().startsWith("Lost content"));
  }

  private static byte[] setBaseFlags(Frame frame) {
    CheckpointList.Builder list = CheckpointList.newBuilder();
    frame
        .getResponse()
        .getCheckpoints()
        .getEntriesList()
        .forEach(status -> list.addEntries(status.toBuilder().setIsBase(true)));
    return frame.toBuilder()
        .setResponse(Response.newBuilder().setCheckpoints(list))
        .build()
        .toByteArray();
  }

  private void shiftClocks(List<Integer> numbers, Duration offset) throws IOException {
    numbers.forEach(number -> grid.getNode(number).shiftWallClock(offset));
    restartServers(numbers);
    grid.runForSeconds(60);
  }

  private void restartServers(List<Integer> numbers) throws IOException {
    grid.crashServers(numbers);
    grid.startServers(numbers);
  }

  private List<Integer> listServersWithBase() throws IOException {
    List<Integer> numbers = new ArrayList<>();
    for (int number : ALL_SERVERS) {
      if (grid.listCheckpoints(number).stream().anyMatch(CheckpointStatus::getIsBase)) {
        numbers.add(number);
      }
    }
    return numbers;
  }

  private int countShares(List<TestSegment> segments) throws IOException {
    int shareCount = 0;
    for (int number : ALL_SERVERS) {
      shareCount += grid.hasShare(number, segments.getFirst()) ? 1 : 0;
    }
    return shareCount;
  }
}
