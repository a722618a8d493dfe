package no.flette.server;

import static no.flette.server.TestGrid.CONFIG;
import static no.flette.server.TestGrid.FIRST_TEN;
import static no.flette.server.TestGrid.listRange;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import no.flette.grid.inspect.GridStatus;
import no.flette.grid.inspect.GridStatus.State;
import no.flette.grid.inspect.VerifyReport;
import no.flette.grid.proto.Ping;
import no.flette.grid.proto.Request;
import no.flette.server.config.ServerConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A server is drained only if its removal costs no share, and the status bounds the shares. */
class DrainTest {
  private static final ServerConfig FAST_REPAIR = CONFIG.withRepairAfter(Duration.ofSeconds(20));

  private final List<TestSegment> segments = new ArrayList<>();
  private TestGrid grid;

  @ParameterizedTest
  @CsvSource({"1, false", "8, false", "1, true", "8, true"})
  void fullServersAreNoSubstitutes(int count, boolean isTruncated) throws IOException {
    startGrid(10 + count, isTruncated);
    listRange(10, 10 + count).forEach(number -> grid.getDisk(number).setUsableBytes(0));
    setDraining(listRange(0, count), true);
    grid.runForSeconds(60);
    assertThat(listDrainedServers()).isEmpty();

    listRange(10, 10 + count).forEach(number -> grid.getDisk(number).setUsableBytes(1 << 30));
    grid.runForSeconds(60);
    assertRemovalKeepsShares(listRange(0, count));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void substitutesThatAreCutOffConfirmNothing(boolean isTruncated) throws IOException {
    startGrid(21, isTruncated);
    for (int drained : FIRST_TEN) {
      for (int other : listRange(10, 21)) {
        grid.world.getNetwork().partitionNodes(grid.getNode(drained), grid.getNode(other));
      }
    }
    grid.runForSeconds(90);
    setDraining(FIRST_TEN, true);
    grid.runForSeconds(60);
    assertThat(listDrainedServers()).isEmpty();

    grid.world.getNetwork().healPartitions();
    grid.runForSeconds(200);
    assertRemovalKeepsShares(FIRST_TEN);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "10, false", "1, true", "10, true"})
  void drainAfterCancellationAndRestartCopiesAgain(int count, boolean isTruncated)
      throws IOException {
    startGrid(10 + count, isTruncated);
    List<Integer> drained = listRange(0, count);
    List<Integer> substitutes = listRange(10, 10 + count);
    setDraining(drained, true);
    grid.runForSeconds(30);
    setDraining(drained, false);
    grid.runForSeconds(60);
    assertThat(grid.hasShare(10, segments.getFirst())).isFalse();
    grid.crashServers(substitutes);
    setDraining(drained, true);
    grid.startServers(substitutes);
    grid.runForSeconds(60);

    assertRemovalKeepsShares(drained);
  }

  @Test
  void repairOfAnotherServerDoesNotDelayADrain() throws IOException {
    startGrid(13, false);
    grid.crashServers(List.of(12));
    grid.runForSeconds(60);
    setDraining(List.of(0), true);
    grid.runForSeconds(30);

    assertRemovalKeepsShares(List.of(0));
  }

  @Test
  void drainingServerIsNoSubstituteInTheShareCount() throws IOException {
    startGrid(11, false);
    setDraining(List.of(10), true);
    grid.crashServers(List.of(0));
    grid.runForSeconds(60);

    assertThat(grid.readStatus().minShareCount()).isEqualTo(9);
  }

  @Test
  void fullServerDoesNotReplaceARemovedOneInTheShareCount() throws IOException {
    startGrid(11, false);
    grid.getDisk(10).setUsableBytes(0);
    grid.changeMembership(edit -> edit.removeServer(0));
    grid.runForSeconds(60);

    assertThat(grid.readStatus().minShareCount()).isEqualTo(9);
  }

  @Test
  void substituteThatReachesNoHolderLowersTheShareCount() throws IOException {
    startGrid(11, false);
    FIRST_TEN.forEach(
        number -> grid.world.getNetwork().partitionNodes(grid.getNode(10), grid.getNode(number)));
    grid.runForSeconds(60);
    grid.changeMembership(edit -> edit.removeServer(0));
    grid.runForSeconds(60);

    assertThat(grid.readStatus().minShareCount()).isLessThanOrEqualTo(9);
  }

  @Test
  void removedServerLearnsOfItsRemovalAndTellsItsClients() throws IOException {
    startGrid(11, false);
    grid.crashServers(List.of(0));
    grid.world.getNetwork().setIsolated(grid.outsider.node, true);
    grid.changeMembership(edit -> edit.removeServer(0));
    grid.startServers(List.of(0));
    grid.runForSeconds(5);

    assertThat(grid.world.awaitResult(grid.getServer(0).readStatus()).getIsRemoved()).isTrue();
    grid.world.getNetwork().setIsolated(grid.outsider.node, false);
    listRange(1, 11)
        .forEach(number ->
            grid.world.getNetwork().partitionNodes(grid.outsider.node, grid.getNode(number)));
    assertThat(grid.world.awaitResult(grid.outsider.createInspector().readStatus()).servers())
        .extracting(GridStatus.Server::number)
        .doesNotContain(0);
  }

  /** Drains, cancels and removes servers while others fill up, restart and are cut off. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void removalOfDrainedServersUnderFaultsKeepsTenShares(long seed) throws IOException {
    startGrid(18, seed % 2 == 0);
    segments.addAll(grid.writeRandomSegments(4));
    RandomGenerator random = new SplittableRandom(seed);
    List<Integer> members = new ArrayList<>(listRange(0, 18));
    for (int step = 0; step < 40; step++) {
      int number = members.get(random.nextInt(members.size()));
      switch (random.nextInt(7)) {
        case 0, 1 -> setDraining(List.of(number), true);
        case 2 -> setDraining(members, false);
        case 3 -> grid.getDisk(number).setUsableBytes(0);
        case 4 -> {
          grid.crashServers(List.of(number));
          grid.startServers(List.of(number));
        }
        case 5 ->
            members.stream()
                .filter(other -> other != number)
                .forEach(other ->
                    grid.world
                        .getNetwork()
                        .partitionNodes(grid.getNode(number), grid.getNode(other)));
        default -> {
          grid.world.getNetwork().healPartitions();
          members.forEach(member -> grid.getDisk(member).setUsableBytes(1 << 30));
        }
      }
      grid.runForSeconds(random.nextInt(40));
      int boundCount = grid.readStatus().minShareCount();
      assertThat(grid.verifyShares().minShareCount()).isGreaterThanOrEqualTo(boundCount);
      for (int drained : listDrainedServers()) {
        List<TestSegment> held = new ArrayList<>();
        for (TestSegment segment : segments) {
          if (segment.getHolders().contains(drained)) {
            held.add(segment);
          }
        }
        members.removeAll(List.of(drained));
        for (TestSegment segment : held) {
          assertThat(countShares(members, segment)).isGreaterThanOrEqualTo(10);
        }
        grid.changeMembership(edit -> edit.removeServer(drained));
        grid.crashServers(List.of(drained));
      }
    }
    assertThat(members).hasSizeLessThan(18);
  }

  private void startGrid(int serverCount, boolean isTruncated) throws IOException {
    grid = TestGrid.startGrid(serverCount, FAST_REPAIR);
    for (int index = 0; index < 3; index++) {
      segments.add(grid.writeSegment(1000, FIRST_TEN));
    }
    // The writer passes membership changes to the servers that it is connected to.
    for (int number : listRange(10, serverCount)) {
      grid.writer.callServer(number, Request.newBuilder().setPing(Ping.getDefaultInstance()));
    }
    if (isTruncated) {
      grid.changeMembership(edit -> edit.setRetention(grid.folderId, Duration.ofSeconds(10)));
      grid.writeCheckpoint(segments, List.of());
      grid.runForSeconds(60);
      assertThat(grid.readStatus().servers()).allMatch(server -> server.commitCount() == 0);
    }
    grid.runForSeconds(5);
  }

  private void setDraining(List<Integer> numbers, boolean isDraining) throws IOException {
    grid.changeMembership(edit -> {
      for (int number : numbers) {
        edit.setServerDraining(number, isDraining);
      }
    });
  }

  private List<Integer> listDrainedServers() throws IOException {
    return grid.readStatus().servers().stream()
        .filter(server -> server.state() == State.DRAINED)
        .map(GridStatus.Server::number)
        .toList();
  }

  private int countShares(List<Integer> servers, TestSegment segment) throws IOException {
    int shareCount = 0;
    for (int number : servers) {
      shareCount += grid.hasShare(number, segment) ? 1 : 0;
    }
    return shareCount;
  }

  private void assertRemovalKeepsShares(List<Integer> drained) throws IOException {
    assertThat(listDrainedServers()).isEqualTo(drained);
    grid.crashServers(drained);
    VerifyReport report = grid.verifyShares();
    assertThat(report.segmentCount() + report.checkpointCount()).isPositive();
    assertThat(report.problems()).isEmpty();
  }
}
