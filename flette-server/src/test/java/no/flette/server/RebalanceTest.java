package no.flette.server;

import static no.flette.server.TestGrid.CONFIG;
import static no.flette.server.TestGrid.listRange;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import no.flette.grid.format.SignedCommit;
import no.flette.grid.format.WireTypes;
import no.flette.grid.inspect.GridStatus;
import no.flette.grid.inspect.GridStatus.Rebalancing.Phase;
import no.flette.grid.placement.HolderSet;
import no.flette.grid.proto.CheckSegments;
import no.flette.grid.proto.Frame;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.server.config.ServerConfig;
import no.flette.server.store.Assignment;
import no.flette.server.store.CommitKey;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RebalanceTest {
  private static final int SEGMENT_COUNT = 60;
  private static final long CAPACITY_BYTES = 1_600_000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void addedServersTakeTheirPartAndLittleMore(boolean isTruncated) throws IOException {
    MovingGrid moving = createGrid();
    if (isTruncated) {
      truncateLog(moving);
    }

    addServers(moving, 5);
    List<GridStatus> statuses = moving.runUntilSettled();

    long necessaryBytes = 10L * SEGMENT_COUNT * MovingGrid.SHARE_BYTES * 5 / 20;
    assertThat(statuses.getFirst().rebalancing().remainingBytes())
        .isBetween(necessaryBytes * 9 / 10, necessaryBytes * 11 / 10);
    assertThat(statuses).allMatch(status -> status.minShareCount() == 10);
    assertThat(moving.getReleasedBytes())
        .isBetween(necessaryBytes * 8 / 10, necessaryBytes * 12 / 10);
    moving.assertLevel(statuses.getLast());
    moving.assertTenCorrectShares();
  }

  @Test
  void unequalDisksBecomeEquallyFull() throws IOException {
    MovingGrid moving = new MovingGrid(1, 20, CONFIG);
    moving.writeSets(SEGMENT_COUNT, 1);
    moving.listServers().forEach(number -> moving.setCapacity(number, 900_000L * (1 + number % 4)));

    moving.assertLevel(moving.runUntilSettled().getLast());

    moving.assertTenCorrectShares();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void slotsOfRemovedServersMoveToo(int removedCount) throws IOException {
    MovingGrid moving = new MovingGrid(1, 15, CONFIG);
    moving.writeSets(SEGMENT_COUNT, 1);
    List<Integer> removed = TestGrid.listRange(0, removedCount);
    moving.grid.crashServers(removed);
    moving.stoppedServers.addAll(removed);
    moving.grid.changeMembership(edit -> {
      for (int number : removed) {
        edit.removeServer(number);
      }
    });
    moving.grid.runForSeconds(20);
    moving.addServers(1);
    moving.grid.runForSeconds(5);
    moving.setCapacity(15, 2 * CAPACITY_BYTES);
    moving.grid.runForSeconds(600);

    assertThat(moving.runUntilSettled().getLast().servers())
        .allMatch(server -> server.fillPercent() <= 4);
    moving.assertTenCorrectShares();
  }

  @Test
  void serverThatIsAddedOutsideADominantSiteLevelsWithTheOthersThere() throws IOException {
    MovingGrid moving = new MovingGrid(1, 13, CONFIG);
    moving.grid.changeMembership(edit -> {
      for (int number : TestGrid.FIRST_TEN) {
        edit.setServerSite(number, "office");
      }
    });
    for (int index = 0; index < SEGMENT_COUNT; index++) {
      List<Integer> holders = new ArrayList<>(TestGrid.FIRST_TEN);
      Collections.shuffle(holders, moving.grid.random);
      holders.subList(0, 3).clear();
      holders.addAll(List.of(10, 11, 12));
      moving.writeSegment(MovingGrid.SHARE_BYTES, holders);
    }
    moving.addServers(1);
    moving
        .listServers()
        .forEach(number -> moving.setCapacity(number, (number < 10 ? 10 : 2) * CAPACITY_BYTES));

    assertThat(moving.runUntilSettled().getLast().servers().subList(10, 14))
        .extracting(GridStatus.Server::fillPercent)
        .allMatch(percent -> percent >= 25 && percent <= 34);
    moving.assertTenCorrectShares();
  }

  @Test
  void holderSetThatWouldOnlyExchangeTheLevelsStays() throws IOException {
    MovingGrid moving = new MovingGrid(1, 10, CONFIG);
    moving.writeSets(1, 30);

    addServers(moving, 2);

    assertThat(moving.runUntilSettled().getLast().rebalancing().phase()).isEqualTo(Phase.EXHAUSTED);
    assertThat(moving.getReleasedBytes()).isZero();
  }

  @Test
  void noMoveStartsWhileAServerIsUnreachable() throws IOException {
    MovingGrid moving = createGrid();
    addServers(moving, 2);
    moving.grid.crashServers(List.of(3));
    moving.stoppedServers.add(3);

    moving.runForSeconds(40);

    assertThat(moving.grid.readStatus().rebalancing().phase()).isEqualTo(Phase.PAUSED);
    assertThat(moving.getReleasedBytes()).isZero();
  }

  /** The substitutes for the draining server include some that the full one would precede. */
  @Test
  void substituteForAFullServerKeepsDonating() throws IOException {
    MovingGrid moving = new MovingGrid(1, 15, CONFIG);
    moving.writeSets(SEGMENT_COUNT / 2, 1);
    addServers(moving, 1);
    // The server stays below its reserve after it has donated every share.
    moving.grid.getDisk(0).setUsableBytes(CONFIG.reservedBytes() / 4);
    moving.runUntilSettled();
    moving.grid.changeMembership(edit -> edit.setServerDraining(1, true));
    moving.runForSeconds(30);
    listRange(2, 5).forEach(number -> moving.setCapacity(number, CAPACITY_BYTES / 3));
    // An idle server reads its capacity every 10 minutes.
    moving.grid.world.runFor(Duration.ofMinutes(10));

    GridStatus status = moving.runUntilSettled().getLast();

    assertThat(status.servers().getFirst().state()).isEqualTo(GridStatus.State.FULL);
    assertThat(status.servers().subList(2, 16)).allMatch(server -> server.fillPercent() <= 40);
  }

  @Test
  void movesKeepThreeSharesOutsideEachSite() throws IOException {
    MovingGrid moving = new MovingGrid(1, 12, CONFIG);
    moving.writeSets(12, 1);
    moving.addServers(10);
    listRange(0, 12).forEach(number -> moving.setCapacity(number, 400_000));
    moving.grid.changeMembership(edit -> {
      for (int number : listRange(12, 22)) {
        edit.setServerSite(number, "new");
      }
    });

    moving.runUntilSettled();

    moving.assertTenCorrectShares();
    assertThat(moving.listSegments())
        .extracting(
            segment -> moving.listHolders(segment).stream().filter(number -> number >= 12).count())
        .allMatch(count -> count <= 7)
        .contains(7L);
  }

  @Test
  void wipedServersAndLostIndexesGetBackOnlyWhatIsAssignedToThem() throws IOException {
    MovingGrid moving = createGrid();
    addServers(moving, 3);
    moving.runUntilSettled();
    List<List<Integer>> expected = moving.listSegments().stream().map(moving::listHolders).toList();

    moving.damagedServers.addAll(List.of(0, 15));
    for (int number : moving.damagedServers) {
      moving.grid.getNode(number).wipeDisks();
      moving.setCapacity(number, CAPACITY_BYTES);
    }
    List.of(1, 16).forEach(number -> moving.grid.getNode(number).wipeStores());
    moving.grid.startServers(List.of(0, 1, 15, 16));
    moving.runUntilSettled();

    assertThat(moving.listSegments()).extracting(moving::listHolders).isEqualTo(expected);
    assertThat(moving.grid.getVolumeBytes(0))
        .isLessThan(moving.grid.readStatus().servers().getFirst().shareBytes() * 11 / 10);
  }

  @Test
  void sharesReturnToTheListedHoldersIfEveryIndexIsLost() throws IOException {
    MovingGrid moving = createGrid();
    addServers(moving, 3);
    moving.runUntilSettled();

    for (int number : moving.listServers()) {
      moving.grid.getNode(number).wipeStores();
      moving.setCapacity(number, 1L << 40);
    }
    moving.grid.startServers(moving.listServers());
    moving.runForSeconds(40);

    assertThat(moving.listSegments())
        .allMatch(segment -> moving.listHolders(segment).equals(segment.getHolders()));
  }

  @Test
  void laterCommitOnTheListedHoldersFollowsItsHolderSet() throws IOException {
    MovingGrid moving = createGrid();
    addServers(moving, 3);
    moving.runUntilSettled();
    TestSegment moved =
        moving.listSegments().stream()
            .filter(segment -> moving.listHolders(segment).contains(15))
            .findFirst()
            .orElseThrow();

    moving.writeSegment(1000, moved.getHolders());
    moving.runForSeconds(30);

    assertThat(moving.listHolders(moving.listSegments().getLast()))
        .isEqualTo(moving.listHolders(moved))
        .contains(15);
  }

  @Test
  void verificationDuringMovesFindsNoProblem() throws IOException {
    MovingGrid moving = createGrid();
    addServers(moving, 5);
    moving.grid.world.getNetwork().limitDownlink(moving.grid.reader.node, 500_000);
    moving.runForSeconds(8);

    assertThat(moving.grid.verifyShares().problems()).isEmpty();

    moving.runForSeconds(1);
    assertThat(moving.getReleasedBytes()).isPositive();
  }

  /** A server cannot tell which parts of a base's groups belong to one version. */
  @Test
  void donorKeepsEveryGroupOfAHolderSetUntilTheRecipientHasAll() throws IOException {
    MovingGrid moving =
        new MovingGrid(
            1,
            10,
            new ServerConfig(
                Duration.ofHours(1),
                Duration.ofDays(7),
                5000,
                CONFIG.reservedBytes(),
                /* isRebalancing= */ true));
    moving.writeSets(1, 8);
    truncateLog(moving);
    moving.addServers(1);
    moving.setCapacity(0, 200_000);

    for (int second = 0; second < 70; second++) {
      moving.runForSeconds(1);
      List<Integer> completeServers = new ArrayList<>(moving.listServers());
      moving
          .listSegments()
          .forEach(segment -> completeServers.retainAll(moving.listHolders(segment)));
      assertThat(completeServers).hasSizeGreaterThanOrEqualTo(10);
    }

    assertThat(moving.getReleasedBytes()).isEqualTo(8L * MovingGrid.SHARE_BYTES);
  }

  @Test
  void moveYieldsToTheSavesOnItsSources() throws IOException {
    assertThat(findLargestRead(/* hasSaves= */ false)).isEqualTo(1 << 20);
    assertThat(findLargestRead(/* hasSaves= */ true)).isEqualTo(256 << 10);
  }

  /** Returns the longest range that the recipient of a large segment requests. */
  private static int findLargestRead(boolean hasSaves) throws IOException {
    MovingGrid moving = new MovingGrid(1, 10, CONFIG);
    moving.writeSegment(1_500_000, TestGrid.FIRST_TEN);
    moving.addServers(1);
    moving.setCapacity(0, 3_000_000);
    IntSummaryStatistics lengths = new IntSummaryStatistics();
    moving
        .grid
        .world
        .getNetwork()
        .addFrameObserver((_, _, _, message) ->
            ((Frame) message)
                .getRequest()
                .getGetShares()
                .getRangesList()
                .forEach(range -> lengths.accept(range.getLength())));
    for (int second = 0; second < 35; second++) {
      if (hasSaves) {
        moving.writeSegment(100, TestGrid.FIRST_TEN);
      }
      moving.runForSeconds(1);
    }
    assertThat(moving.listHolders(moving.listSegments().getFirst())).contains(10);
    return lengths.getMax();
  }

  /**
   * Otherwise a donor and a recipient that passes the slot back could release on each other's word.
   */
  @Test
  void holderConfirmsNothingUnderAnotherAssignment() throws IOException {
    TestGrid grid = TestGrid.startGrid(10, CONFIG);
    SignedCommit commit = grid.writeSegment(100, TestGrid.FIRST_TEN).commit();
    Assignment initial = Assignment.createInitial(new HolderSet(grid.folderId, commit.holders()));

    for (Assignment assignment : List.of(initial, initial.moveSlot(1, 10).moveSlot(10, 1))) {
      CheckSegments.Builder check =
          CheckSegments.newBuilder()
              .addKeys(CommitKey.of(commit).toProto())
              .setAssignment(assignment.toProto());
      Response response =
          grid.reader.callServer(
              0, Request.newBuilder().setFolderId(grid.folderId.value()).setCheckSegments(check));

      assertThat(
              response
                  .getSegmentChecks()
                  .getSegmentIdsList()
                  .contains(WireTypes.toProto(commit.segmentId())))
          .isEqualTo(assignment.equals(initial));
    }
  }

  private static void truncateLog(MovingGrid moving) throws IOException {
    moving.writeCheckpoint(0);
    moving.runForSeconds(5);
    moving.expireCheckpoints();
    moving.runForSeconds(15);
    assertThat(moving.grid.readStatus().servers()).allMatch(server -> server.commitCount() == 0);
  }

  private static MovingGrid createGrid() throws IOException {
    MovingGrid moving = new MovingGrid(1, 15, CONFIG);
    moving.writeSets(SEGMENT_COUNT / 2, 2);
    return moving;
  }

  private static void addServers(MovingGrid moving, int count) throws IOException {
    moving.addServers(count);
    moving.listServers().forEach(number -> moving.setCapacity(number, CAPACITY_BYTES));
  }
}
