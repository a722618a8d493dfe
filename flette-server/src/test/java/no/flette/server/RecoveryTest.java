package no.flette.server;

import static no.flette.server.TestGrid.CONFIG;
import static no.flette.server.TestGrid.FIRST_TEN;
import static no.flette.server.TestGrid.listRange;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.DotSet;
import no.flette.grid.inspect.GridStatus;
import no.flette.grid.inspect.VerifyReport;
import no.flette.grid.proto.CheckpointStatus;
import no.flette.grid.proto.CommitMatches;
import no.flette.grid.proto.FindCommits;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.simulation.OperationHook.Operation;
import no.flette.simulation.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecoveryTest {
  @Test
  void newGridComesUpWithSevenServersAbsent() throws IOException {
    TestGrid grid = new TestGrid(1, 30, CONFIG);

    grid.startServers(listRange(0, 23));

    grid.awaitRecovery(listRange(0, 23));
  }

  @Test
  void gridComesUpAfterAPowerLossThatSevenServersDoNotSurvive() throws IOException {
    TestGrid grid = TestGrid.startGrid(30, CONFIG);
    List<TestSegment> segments = grid.writeRandomSegments(10);
    listRange(0, 30).forEach(number -> grid.getNode(number).losePower());

    grid.startServers(listRange(7, 30));
    grid.awaitRecovery(listRange(7, 30));

    for (TestSegment segment : segments) {
      assertThat(grid.hasShare(segment.getHolders().getLast(), segment)).isTrue();
    }
  }

  @Test
  void wipedServerAnswersNoBarrierBeforeItHasAQuorumOfIntactPeers() throws IOException {
    TestGrid grid = TestGrid.startGrid(14, CONFIG);
    TestSegment segment = grid.writeSegment(1000, FIRST_TEN);
    grid.crashServers(listRange(1, 10));
    grid.wipeAndStartServers(List.of(0));
    grid.reader.subscribeToServer(0, DotSet.EMPTY, 10);
    CompletableFuture<Response> barrier = grid.reader.sendBarrier(0);
    grid.runForSeconds(60);
    assertThat(barrier).isNotDone();

    grid.startServers(List.of(9));
    grid.world.awaitResult(barrier);

    assertThat(grid.reader.hasAnnouncement(segment)).isTrue();
  }

  @Test
  void wipedServersAreNoEvidenceForEachOther() throws IOException {
    TestGrid grid = TestGrid.startGrid(10, CONFIG);
    grid.writeSegment(1000, FIRST_TEN);
    grid.crashServers(listRange(7, 10));

    grid.wipeAndStartServers(listRange(0, 7));
    grid.runForSeconds(60);

    assertThat(listRange(0, 7)).allMatch(number -> grid.getServer(number).isRecovering());
  }

  @ParameterizedTest(name = "{0} servers, {1} rolled back, {2} wiped")
  @CsvSource({"10, 1, 2", "10, 1, 3", "10, 1, 7", "10, 2, 1", "14, 1, 1", "14, 1, 3"})
  void rolledBackAndWipedServersWaitForAHolder(int serverCount, int rolledBackCount, int wipedCount)
      throws IOException {
    TestGrid grid = TestGrid.startGrid(serverCount, CONFIG);
    TestSegment segment = restartWithoutLastSegment(grid, serverCount, rolledBackCount, wipedCount);
    int damagedCount = rolledBackCount + wipedCount;
    grid.runForSeconds(60);

    assertThat(listRange(0, damagedCount))
        .allMatch(number -> grid.getServer(number).isRecovering());

    grid.startServers(List.of(8, 9));
    grid.reader.subscribeToServer(0, DotSet.EMPTY, 10);
    grid.world.awaitResult(grid.reader.sendBarrier(0));
    grid.awaitRecovery(listRange(0, damagedCount));
    assertThat(grid.reader.hasAnnouncement(segment)).isTrue();
  }

  /** An expected failure. {@code @ExpectedFailure} is in flette-testkit, which depends on this. */
  @ParameterizedTest(name = "{0} servers, {1} rolled back, {2} wiped")
  @CsvSource({"10, 3, 0", "10, 3, 2", "14, 2, 0"})
  void severalRolledBackServersWaitForAHolder(int serverCount, int rolledBackCount, int wipedCount)
      throws IOException {
    TestGrid grid = TestGrid.startGrid(serverCount, CONFIG);
    TestSegment segment = restartWithoutLastSegment(grid, serverCount, rolledBackCount, wipedCount);
    grid.reader.subscribeToServer(0, DotSet.EMPTY, 10);
    CompletableFuture<Response> barrier = grid.reader.sendBarrier(0);
    grid.runForSeconds(60);
    boolean isBarrierPremature = barrier.isDone() && !grid.reader.hasAnnouncement(segment);

    grid.startServers(List.of(8, 9));
    grid.world.awaitResult(barrier);
    grid.runForSeconds(60);

    assertThat(grid.reader.hasAnnouncement(segment)).isTrue();
    assertThat(isBarrierPremature)
        .withFailMessage("the barrier waits; require that, and remove the known issue")
        .isTrue();
    abort("expected failure: server 0 answers a barrier without an acknowledged segment");
  }

  /** Returns an acknowledged segment whose holders are all rolled back, wiped or down. */
  private static TestSegment restartWithoutLastSegment(
      TestGrid grid, int serverCount, int rolledBackCount, int wipedCount) throws IOException {
    grid.writeSegment(1000, FIRST_TEN);
    grid.runForSeconds(5); // Each server has then seen its peers intact, so none counts as new.
    List<SimulatedNode.Snapshot> snapshots =
        listRange(0, rolledBackCount).stream()
            .map(number -> grid.getNode(number).takeSnapshot())
            .toList();
    TestSegment segment = grid.writeSegment(1000, FIRST_TEN);
    grid.crashServers(listRange(0, serverCount));
    listRange(0, rolledBackCount)
        .forEach(number -> grid.getNode(number).restoreSnapshot(snapshots.get(number)));

    grid.startServers(listRange(0, rolledBackCount));
    grid.wipeAndStartServers(listRange(rolledBackCount, rolledBackCount + wipedCount));
    grid.startServers(listRange(10, serverCount));
    return segment;
  }

  @Test
  void wipedSubstituteRecoversACommitThatDoesNotListIt() throws IOException {
    TestGrid grid = TestGrid.startGrid(11, CONFIG);
    grid.crashServers(List.of(0));
    TestSegment segment = grid.createSegment(1000, FIRST_TEN);
    grid.storeSegment(segment, listRange(1, 11));

    grid.wipeAndStartServers(List.of(10));
    grid.reader.subscribeToServer(10, DotSet.EMPTY, 10);
    grid.world.awaitResult(grid.reader.sendBarrier(10));

    assertThat(grid.reader.hasAnnouncement(segment)).isTrue();
  }

  @Test
  void rolledBackServerCatchesUpAndItsPeersReadItsNewLog() throws IOException {
    TestGrid grid = TestGrid.startGrid(10, CONFIG);
    grid.writeSegment(1000, FIRST_TEN);
    SimulatedNode.Snapshot snapshot = grid.getNode(0).takeSnapshot();
    TestSegment lost = grid.writeSegment(1000, FIRST_TEN);
    TestSegment partial = grid.createSegment(1000, FIRST_TEN);
    grid.prepareSegment(partial, listRange(1, 10));
    grid.runForSeconds(5);
    listRange(1, 10)
        .forEach(number ->
            grid.world.getNetwork().partitionNodes(grid.getNode(0), grid.getNode(number)));

    grid.getNode(0).restoreSnapshot(snapshot);
    grid.startServers(List.of(0));
    grid.storeSegment(partial, List.of(0)); // Takes the sequence number that the peers have read.
    assertThat(grid.getServer(0).isRecovering()).isTrue();
    grid.world.getNetwork().healPartitions();
    grid.runForSeconds(30);

    assertThat(grid.hasShare(0, lost)).isTrue();
    VerifyReport report = grid.verifyShares();
    assertThat(report.segmentCount()).isEqualTo(3);
    assertThat(report.problems()).isEmpty();
  }

  @Test
  void wipedServerAnswersABarrierFromACheckpointAndImportsItsHistoryLater() throws IOException {
    TestGrid grid = TestGrid.startGrid(11, CONFIG);
    List<TestSegment> history = new ArrayList<>();
    for (int index = 0; index < 1400; index++) {
      history.add(grid.writeSegment(10, listRange(index % 2, index % 2 + 10)));
    }
    TestSegment uncovered = history.remove(1001);
    TestCheckpoint checkpoint = grid.writeCheckpoint(List.of(), history);
    TestSegment recent = grid.writeSegment(10, listRange(1, 11));
    Request.Builder search =
        Request.newBuilder()
            .setFolderId(grid.folderId.value())
            .setFindCommits(FindCommits.getDefaultInstance());

    grid.wipeAndStartServers(List.of(0));
    grid.reader.subscribeToServer(0, DotSet.EMPTY, 1000);
    grid.world.awaitResult(grid.reader.sendBarrier(0));

    assertThat(List.of(uncovered, recent)).allMatch(grid.reader::hasAnnouncement);
    assertThat(grid.reader.checkpoints)
        .extracting(CheckpointStatus::getCheckpoint)
        .contains(checkpoint.checkpoint().signed());
    CommitMatches partial = grid.reader.callServer(0, search).getCommitMatches();
    assertThat(partial.getLastCountersCount()).isLessThan(history.size() / 2);
    assertThat(partial.getIsRecovering()).isTrue();

    grid.crashServers(List.of(0));
    grid.startServers(List.of(0));
    grid.runForSeconds(20);
    CommitMatches complete = grid.reader.callServer(0, search).getCommitMatches();
    assertThat(complete.getIsRecovering()).isFalse();
    assertThat(Collections.frequency(complete.getIsPinnedList(), true)).isEqualTo(700);
    assertThat(grid.hasShare(0, history.get(1000))).isTrue();
  }

  @Test
  void restartedServerLearnsARevocationFromItsPeers() throws IOException {
    TestGrid grid = TestGrid.startGrid(10, CONFIG);
    TestSegment segment = grid.writeSegment(1000, FIRST_TEN);
    grid.crashServers(List.of(0));
    grid.changeMembership(edit -> edit.revokeAccess("reader", grid.folderId));

    grid.startServers(List.of(0));
    grid.awaitRecovery(List.of(0));

    assertThatThrownBy(() -> grid.hasShare(0, segment)).hasMessageContaining("may not send");
  }

  @Test
  void commitThatReachedOneServerIsCompletedWithinSeconds() throws IOException {
    TestGrid grid = TestGrid.startGrid(12, CONFIG);
    TestSegment segment = grid.createSegment(1000, FIRST_TEN);
    grid.prepareSegment(segment, FIRST_TEN);
    grid.reader.subscribeToServer(9, DotSet.EMPTY, 10);

    grid.writer.callServer(0, segment.createPutCommit());
    grid.runForSeconds(3);

    assertThat(grid.reader.hasAnnouncement(segment)).isTrue();
    assertThat(grid.readStatus().servers())
        .extracting(GridStatus.Server::commitCount)
        .containsExactly(1L, 1L, 1L, 1L, 1L, 1L, 1L, 1L, 1L, 1L, 0L, 0L);
  }

  @Test
  void idleGridSendsOnlyHeartbeatsAndTouchesNoDisk() throws IOException {
    TestGrid grid = TestGrid.startGrid(12, CONFIG);
    grid.writeRandomSegments(20);
    grid.runForSeconds(30);
    List<Operation> operations = new ArrayList<>();
    listRange(0, 12)
        .forEach(number ->
            grid.getNode(number).setOperationHook((operation, _, _) -> operations.add(operation)));
    long startBytes = grid.world.getNetwork().getSentBytes();

    grid.runForSeconds(100);

    int connectionCount = 12 * 11 + 12;
    int maxHeartbeatBytes = 4;
    assertThat(operations).isEmpty();
    assertThat(grid.world.getNetwork().getSentBytes() - startBytes)
        .isLessThanOrEqualTo(2L * connectionCount * 10 * maxHeartbeatBytes);
  }

  @Test
  void closedServerRestartsInTheSameProcess() throws IOException {
    TestGrid grid = TestGrid.startGrid(10, CONFIG);
    TestSegment segment = grid.writeSegment(1000, FIRST_TEN);
    grid.wipeAndStartServers(List.of(0));
    grid.awaitRecovery(List.of(0));

    grid.getServer(0).close();
    grid.runForSeconds(10);
    grid.startServers(List.of(0));
    grid.runForSeconds(10);

    assertThat(grid.hasShare(0, segment)).isTrue();
  }
}
