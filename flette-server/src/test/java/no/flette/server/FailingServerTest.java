package no.flette.server;

import static no.flette.server.TestGrid.CONFIG;
import static no.flette.server.TestGrid.FIRST_TEN;
import static no.flette.server.TestGrid.listRange;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.grid.inspect.GridStatus;
import no.flette.grid.inspect.GridStatus.State;
import no.flette.grid.inspect.VerifyReport;
import no.flette.grid.proto.CheckpointStatus;
import no.flette.grid.proto.PutShares;
import no.flette.grid.proto.Request;
import no.flette.platform.fs.DirectoryEntry;
import no.flette.simulation.DelayRange;
import no.flette.simulation.OperationHook;
import no.flette.simulation.OperationHook.Operation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that answers, but cannot do its part, stops no other server and says so. */
class FailingServerTest {
  private static final long RESERVED_BYTES = CONFIG.reservedBytes();

  private TestGrid grid;
  private TestSegment live;
  private TestSegment dead;

  @BeforeEach
  void writeSegments() throws IOException {
    grid = TestGrid.startGrid(12, CONFIG.withRepairAfter(Duration.ofSeconds(30)));
    live = grid.writeSegment(1000, FIRST_TEN);
    dead = grid.writeSegment(1000, FIRST_TEN);
    grid.changeMembership(edit -> edit.setRetention(grid.folderId, Duration.ofSeconds(5)));
  }

  @Test
  void statusNamesAServerWithAStalledDisk() throws IOException {
    stallDisk(0);

    CompletableFuture<GridStatus> status = grid.reader.createInspector().readStatus();
    CompletableFuture<VerifyReport> report = grid.reader.createInspector().verifyShares();
    grid.runForSeconds(20);

    assertThat(status).isCompleted();
    assertThat(status.join().servers().getFirst().state()).isEqualTo(State.FAILING);
    assertThat(status.join().minShareCount()).isEqualTo(9);
    assertThat(report).isCompleted();
  }

  @Test
  void stalledSourceStopsNoRepair() throws IOException {
    listRange(0, 5).forEach(this::stallDisk);
    grid.wipeAndStartServers(List.of(9));
    grid.runForSeconds(60);

    assertThat(grid.hasShare(9, live)).isTrue();
  }

  @Test
  void stalledDiskQueuesNoFurtherWrites() throws IOException {
    stallDisk(0);
    TestSegment first = grid.createSegment(1000, FIRST_TEN);
    var _ = grid.writer.sendRequest(0, first.createPrepare(first.encodeShare(0)));
    grid.runForSeconds(11);

    assertThatThrownBy(() -> grid.prepareSegment(grid.createSegment(1000, FIRST_TEN), List.of(0)))
        .hasMessageContaining("has not ended within 10 s");
  }

  @Test
  void serverWhoseSyncsFailIsReplacedUntilTheyWork() throws IOException {
    grid.getNode(10)
        .setOperationHook((operation, resource, _) -> {
          if (operation == Operation.SYNC && resource.equals("data")) {
            throw new IOException("Input/output error");
          }
        });
    grid.writeCheckpoint(List.of(live), List.of(dead));
    grid.runForSeconds(120);
    assertThat(grid.hasShare(0, dead)).isFalse();
    assertThat(getState(10)).isEqualTo(State.FAILING);

    grid.getNode(10).setOperationHook(OperationHook.NONE);
    grid.runForSeconds(60);
    assertThat(getState(10)).isEqualTo(State.READY);
  }

  @Test
  void singleFailedWriteMakesNoServerFail() throws IOException {
    grid.getNode(0)
        .setOperationHook((operation, _, _) -> {
          if (operation == Operation.SYNC) {
            throw new IOException("Input/output error");
          }
        });
    assertThatThrownBy(() -> grid.prepareSegment(grid.createSegment(1000, FIRST_TEN), List.of(0)))
        .hasMessageContaining("Input/output error");
    grid.getNode(0).setOperationHook(OperationHook.NONE);
    grid.runForSeconds(120);

    assertThat(getState(0)).isEqualTo(State.READY);
    assertThat(grid.hasShare(10, live) || grid.hasShare(11, live)).isFalse();
  }

  @Test
  void fullServerRecoversAfterCommitsThatItMissed() throws IOException {
    grid.crashServers(List.of(11));
    grid.getDisk(11).setUsableBytes(RESERVED_BYTES * 13 / 16);
    grid.writeSegment(1000, FIRST_TEN);
    grid.startServers(List.of(11));
    grid.runForSeconds(20);

    assertThat(getState(11)).isEqualTo(State.FULL);
  }

  @Test
  void fullHolderCopiesTheBase() throws IOException {
    grid.getDisk(10).setUsableBytes(RESERVED_BYTES * 15 / 32);
    grid.writeCheckpoint(List.of(live), List.of(dead));
    grid.runForSeconds(30);

    assertThat(grid.listCheckpoints(10)).singleElement().matches(CheckpointStatus::getHasPages);
  }

  @Test
  void fullHolderThatCannotStoreTheBaseIsReplaced() throws IOException {
    TestSegment held = grid.writeSegment(1000, listRange(1, 11));
    grid.getDisk(10).setUsableBytes(0);
    grid.writeCheckpoint(List.of(live, held), List.of(dead));
    grid.runForSeconds(120);

    assertThat(grid.hasShare(0, held) || grid.hasShare(11, held)).isTrue();
  }

  /** 450 bytes suffice for the checkpoint's record, but not for its pages. */
  @ParameterizedTest
  @ValueSource(ints = {0, 450})
  void collectionWaitsForAFullServerOnlyUntilItIsMissing(int freeBytes) throws IOException {
    List<TestSegment> segments = grid.writeRandomSegments(40);
    grid.getDisk(10).setUsableBytes(RESERVED_BYTES * 3 / 8 + freeBytes);
    grid.writeCheckpoint(segments, List.of(dead));
    grid.runForSeconds(25);
    assertThat(grid.listCheckpoints(10))
        .hasSize(freeBytes == 0 ? 0 : 1)
        .noneMatch(CheckpointStatus::getHasPages);
    assertThat(grid.hasShare(0, dead)).isTrue();

    grid.runForSeconds(40);
    assertThat(grid.hasShare(0, dead)).isFalse();
  }

  @Test
  void damagedSharesOfAnInterruptedUploadNeedNoRepair() throws IOException {
    TestSegment orphan = grid.createSegment(1000, FIRST_TEN);
    grid.writer.callServer(
        0,
        Request.newBuilder()
            .setFolderId(grid.folderId.value())
            .setPutShares(PutShares.newBuilder().addShares(orphan.encodeShare(0))));
    for (DirectoryEntry volume : grid.getDisk(0).listDirectory("volumes")) {
      grid.getDisk(0).deleteFile("volumes/" + volume.name());
    }
    assertThat(getState(0)).isEqualTo(State.REPAIRING);
    grid.runForSeconds(20);

    assertThat(getState(0)).isEqualTo(State.READY);
    assertThat(grid.hasShare(0, live)).isTrue();
  }

  private void stallDisk(int number) {
    Duration delay = Duration.ofMinutes(15);
    grid.getNode(number).setWorkDelay(DelayRange.of(delay, delay));
  }

  private State getState(int number) throws IOException {
    return grid.readStatus().servers().get(number).state();
  }

  @Test
  void restartsOfAFullServerDoNotDelayTheCollection() throws IOException {
    List<TestSegment> segments = grid.writeRandomSegments(40);
    grid.getDisk(10).setUsableBytes(RESERVED_BYTES * 3 / 8 + 450);
    grid.writeCheckpoint(segments, List.of(dead));

    for (int index = 0; index < 5; index++) {
      grid.runForSeconds(20);
      grid.crashServers(List.of(10));
      grid.startServers(List.of(10));
    }

    assertThat(grid.hasShare(0, dead)).isFalse();
  }
}
