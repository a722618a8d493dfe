package no.flette.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import no.flette.grid.inspect.GridStatus;
import no.flette.grid.inspect.VerifyReport;
import no.flette.grid.proto.Ping;
import no.flette.grid.proto.Request;
import no.flette.server.config.ServerConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Status, verify and {@code drained} never claim more than the disks hold. {@code -Dflette.seeds=N}
 * runs more seeds.
 */
class RedundancyReportTest {
  private static final int ACTION_COUNT = 25;
  private static final List<Integer> SITE = TestGrid.FIRST_TEN;

  /** Rebuilding one share takes 2 s, so that reports fall into repairs and moves. */
  private static final ServerConfig CONFIG =
      new ServerConfig(
          Duration.ofSeconds(10),
          TestGrid.CONFIG.scrubInterval(),
          MovingGrid.SHARE_BYTES / 2,
          TestGrid.CONFIG.reservedBytes(),
          /* isRebalancing= */ true);

  private final Set<Integer> removedServers = new TreeSet<>();
  private final Set<Integer> drainingServers = new TreeSet<>();
  private final Set<Integer> lostServers = new TreeSet<>();
  private final List<String> actions = new ArrayList<>();
  private MovingGrid moving;
  private TestGrid grid;

  /** The listed seeds have failed: the last two on 0b4be7ca, and the others on 045537e3. */
  static LongStream listSeeds() {
    return LongStream.concat(
        LongStream.iterate(Long.getLong("flette.firstSeed", 1), seed -> seed + 1)
            .limit(Long.getLong("flette.seeds", 3)),
        LongStream.of(9, 17, 21, 30, 39, 900_055, 910_136));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void reportsAreLowerBoundsUnderRandomOperations(long seed) throws IOException {
    startGrid(seed, seed % 2 == 0 ? 21 : 13);
    moving.writeSegment(MovingGrid.SHARE_BYTES, SITE);
    moving.writeSets(4, 2);
    if (grid.random.nextBoolean()) {
      truncateLogs();
    }
    if (seed % 2 == 1 || grid.random.nextBoolean()) {
      nameSite();
    }
    for (int index = 0; index < ACTION_COUNT; index++) {
      runRandomAction();
      for (int count = 0; count < 2; count++) {
        grid.world.runFor(Duration.ofMillis(grid.random.nextInt(1 << grid.random.nextInt(4, 15))));
        checkStatus();
      }
      if (grid.random.nextInt(5) == 0) {
        checkVerification();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 9})
  void removedHoldersCountWithTheUnreachableOnes(int removedCount) throws IOException {
    startGrid(1, 21);
    moving.writeSegment(MovingGrid.SHARE_BYTES, SITE);
    stopServers(SITE);
    removeServers(SITE.subList(0, removedCount));
    grid.runForSeconds(30);

    assertThat(grid.readStatus().minShareCount()).isZero();
    assertThat(grid.verifyShares().isClean()).isFalse();
  }

  @Test
  void removalsStopCountingOnceALogIsReadAgain() throws IOException {
    startGrid(1, 21);
    moving.writeSets(2, 1);
    for (int number : SITE) {
      removeServers(List.of(number));
      grid.runForSeconds(15);
    }
    stopServers(List.of(20));
    grid.runForSeconds(30);

    assertThat(grid.readStatus().minShareCount()).isEqualTo(10);
    assertThat(grid.verifyShares().isClean()).isTrue();
  }

  @Test
  void lostDonorLowersTheBoundDuringAMove() throws IOException {
    startGrid(1, 10);
    moving.writeSets(1, 30);
    truncateLogs();
    moving.setCapacity(0, 40L * MovingGrid.SHARE_BYTES);
    moving.addServers(1);
    grid.runForSeconds(20);
    assertThat(grid.readStatus().rebalancing().phase())
        .isEqualTo(GridStatus.Rebalancing.Phase.MOVING);

    grid.wipeAndStartServers(List.of(0));
    moving.setCapacity(0, 40L * MovingGrid.SHARE_BYTES);
    grid.runForSeconds(2);

    assertThat(countMinShares()).isEqualTo(9);
    // The donor reports its loss only if it pins the base before it learns of the move.
    assertThat(grid.readStatus().servers().get(10).state()).isEqualTo(GridStatus.State.REPAIRING);

    for (int second = 0; second < 120; second++) {
      grid.runForSeconds(1);
      checkStatus();
    }
    assertThat(countMinShares()).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serverOutsideASiteIsDrainedOnceAnotherThereHasItsShares(boolean isTruncated)
      throws IOException {
    startGrid(1, 14);
    for (int count = 0; count < 10; count++) {
      moving.writeSegment(MovingGrid.SHARE_BYTES, SITE);
    }
    if (isTruncated) {
      truncateLogs();
    }
    nameSite();
    grid.runForSeconds(60);
    int number = moving.listHolders(moving.listSegments().getFirst()).getLast();
    changeMembership(edit -> edit.setServerDraining(number, true));

    assertThat(grid.readStatus().servers().get(number).state())
        .isEqualTo(GridStatus.State.DRAINING);
    grid.runForSeconds(60);
    assertThat(grid.readStatus().servers().get(number).state()).isEqualTo(GridStatus.State.DRAINED);
  }

  @Test
  void substituteThatHasJustGotSpaceCountsAsIncomplete() throws IOException {
    startGrid(1, 11);
    moving.writeSegment(MovingGrid.SHARE_BYTES, SITE);
    moving.setCapacity(10, 0);
    assertThat(grid.readStatus().servers().get(10).state()).isEqualTo(GridStatus.State.FULL);
    grid.runForSeconds(2);
    removeServers(List.of(0));
    grid.runForSeconds(30);
    checkStatus();

    moving.setCapacity(10, 100L * MovingGrid.SHARE_BYTES);

    checkStatus();
    grid.runForSeconds(30);
    assertThat(grid.readStatus().minShareCount()).isEqualTo(10);
  }

  private void startGrid(long seed, int serverCount) throws IOException {
    moving = new MovingGrid(seed, serverCount, CONFIG);
    grid = moving.grid;
  }

  private void truncateLogs() throws IOException {
    moving.writeCheckpoint(0);
    grid.runForSeconds(20);
    moving
        .listServers()
        .forEach(number -> grid.getNode(number).shiftWallClock(Duration.ofDays(31)));
    changeMembership(edit -> edit.setRetention(grid.folderId, Duration.ofDays(29)));
    grid.runForSeconds(40);
  }

  private void nameSite() throws IOException {
    actions.add("name site");
    changeMembership(edit -> {
      for (int number : SITE) {
        edit.setServerSite(number, "office");
      }
    });
  }

  private void runRandomAction() throws IOException {
    List<Integer> running = listRunningServers();
    Collections.shuffle(running, grid.random);
    int number = running.getFirst();
    List<Integer> stopped = new ArrayList<>(moving.stoppedServers);
    stopped.removeAll(removedServers);
    Collections.shuffle(stopped, grid.random);
    switch (grid.random.nextInt(9)) {
      case 0 -> {
        if (running.size() > 10) {
          stopServers(List.of(number));
        }
      }
      case 1 -> {
        List<Integer> site = running.stream().filter(SITE::contains).toList();
        if (running.size() - site.size() >= 3) {
          stopServers(site);
        }
      }
      case 2 -> {
        actions.add("start " + stopped);
        grid.startServers(stopped);
        stopped.forEach(moving.stoppedServers::remove);
      }
      case 3 -> {
        if (canLose(number)) {
          actions.add("wipe " + number);
          grid.getNode(number).crashNode();
          grid.getDisk(number).deleteRecursively("volumes");
          grid.getNode(number).wipeStores();
          grid.startServers(List.of(number));
        }
      }
      case 4 -> {
        int lost = stopped.isEmpty() ? number : stopped.getFirst();
        if (canLose(lost) && listActiveServers().size() > 10 && running.size() > 3) {
          removeServers(List.of(lost));
        }
      }
      case 5 -> {
        if (listActiveServers().size() > 10) {
          actions.add("drain " + number);
          drainingServers.add(number);
          changeMembership(edit -> edit.setServerDraining(number, true));
        }
      }
      case 6 -> {
        if (stopped.isEmpty() && moving.listServers().size() < 26) {
          actions.add("add a server");
          connectWriter();
          moving.addServers(1);
        }
      }
      default -> {
        actions.add("resize disks");
        long maxBytes = (moving.listSegments().size() + 4L) * MovingGrid.SHARE_BYTES;
        running.forEach(
            server -> moving.setCapacity(server, maxBytes * (1 + grid.random.nextInt(4))));
      }
    }
  }

  private void checkStatus() throws IOException {
    GridStatus status = grid.readStatus();
    // Up to 10, shares only increase between two actions.
    assertThat(status.minShareCount())
        .as("after %s: %s", actions, status)
        .isLessThanOrEqualTo(countMinShares());
    for (GridStatus.Server server : status.servers()) {
      if (server.state() == GridStatus.State.DRAINED) {
        checkDrained(server.number());
      }
    }
  }

  private void checkDrained(int number) throws IOException {
    boolean needsOutsideShare = actions.contains("name site") && !SITE.contains(number);
    long minOutsideCount = Math.min(3, countOutside(listActiveServers()));
    for (TestSegment segment : moving.listSegments()) {
      List<Integer> holders = new ArrayList<>(moving.listHolders(segment));
      if (holders.contains(number)) {
        holders.removeAll(drainingServers);
        assertThat(holders)
            .as("without %d after %s", number, actions)
            .hasSizeGreaterThanOrEqualTo(10);
        assertThat(countOutside(holders))
            .as("outside the site without %d after %s", number, actions)
            .isGreaterThanOrEqualTo(needsOutsideShare ? minOutsideCount : 0);
      }
    }
    if (grid.random.nextBoolean()) {
      removeServers(List.of(number));
    }
  }

  private void checkVerification() throws IOException {
    VerifyReport report = grid.verifyShares();
    assertThat(report.isClean() ? 10 : report.minShareCount())
        .as("after %s: %s", actions, report)
        .isLessThanOrEqualTo(countMinShares());
  }

  private int countMinShares() {
    return moving.listSegments().stream()
        .mapToInt(segment -> moving.listHolders(segment).size())
        .min()
        .orElseThrow();
  }

  private static long countOutside(Collection<Integer> servers) {
    return servers.stream().filter(number -> !SITE.contains(number)).count();
  }

  /** Nothing can report a version that no member holds, so at most 7 servers lose their disks. */
  private boolean canLose(int number) {
    lostServers.add(number);
    return lostServers.size() <= 7;
  }

  private List<Integer> listRunningServers() {
    List<Integer> numbers = new ArrayList<>(moving.listServers());
    numbers.removeAll(moving.stoppedServers);
    return numbers;
  }

  private List<Integer> listActiveServers() {
    return moving.listServers().stream()
        .filter(number -> !removedServers.contains(number) && !drainingServers.contains(number))
        .toList();
  }

  private void stopServers(List<Integer> numbers) {
    actions.add("stop " + numbers);
    grid.crashServers(numbers);
    moving.stoppedServers.addAll(numbers);
  }

  private void removeServers(List<Integer> numbers) throws IOException {
    stopServers(numbers);
    actions.add("remove " + numbers);
    removedServers.addAll(numbers);
    changeMembership(edit -> {
      for (int number : numbers) {
        edit.removeServer(number);
      }
    });
  }

  /** Like a command, it returns once the running servers have the change. */
  private void changeMembership(TestGrid.MembershipChange change) throws IOException {
    connectWriter();
    grid.startMembershipChange(change);
    grid.world.runFor(Duration.ofMillis(50));
  }

  private void connectWriter() throws IOException {
    for (int number : listRunningServers()) {
      grid.writer.callServer(number, Request.newBuilder().setPing(Ping.getDefaultInstance()));
    }
  }
}
