package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import no.flette.grid.proto.Frame;
import no.flette.grid.proto.PutCommit;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Signed;
import no.flette.grid.trust.Commits;
import no.flette.simulation.SimulatedNetwork;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.simulator.FileBackup;
import no.flette.testkit.simulator.SimulatedServer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code beta} merges a commit that then vanishes from its writer and from every server. */
class LostCommitScenarioTest extends BaseScenarioTest {
  @BeforeEach
  void writeFirstCheckpoint() throws IOException {
    writeAndSync(alpha, "old", "old");
    runFor(300);
  }

  @ParameterizedTest
  @CsvSource({"false,true", "true,true", "false,false", "true,false"})
  void commitThatOnlyOneDeviceHasReachesTheOthers(boolean isRestarted, boolean canWrite)
      throws IOException {
    changeMembership(edit -> edit.grantAccess(beta.getDeviceName(), getFolderId(), canWrite));
    gamma.getNode().crashNode();
    SimulatedServer holder = commitToOneServer();
    waitUntil(() -> containsText(beta, "new"));
    if (isRestarted) {
      beta.getNode().crashNode();
    }
    holder.getNode().wipeDisks();
    cluster.getWorld().getNetwork().healPartitions();
    holder.startProcess();
    if (isRestarted) {
      beta.startProcess();
    }
    alpha.startProcess();
    gamma.startProcess();

    waitUntil(() -> containsText(gamma, "new"));
    assertEverywhere(Map.of("old", "old", "new", "new"));
  }

  @Test
  void readOnlyDeviceReportsTheLostCommitOfARevokedWriterUntilItMayPublishIt() throws IOException {
    changeMembership(edit -> edit.grantAccess(beta.getDeviceName(), getFolderId(), false));
    gamma.getNode().crashNode();
    SimulatedServer holder = commitToOneServer();
    waitUntil(() -> containsText(beta, "new"));
    beta.getNode().crashNode();
    holder.getNode().wipeDisks();
    cluster.getWorld().getNetwork().healPartitions();
    holder.startProcess();
    runFor(5);
    changeMembership(edit -> edit.revokeAccess(alpha.getDeviceName(), getFolderId()));
    beta.startProcess();
    gamma.startProcess();
    runFor(60);
    assertThat(beta.getFolderStatus().problems())
        .singleElement()
        .asString()
        .contains("have lost changes");
    changeMembership(edit -> edit.grantAccess(beta.getDeviceName(), getFolderId(), true));
    waitUntil(() -> containsText(gamma, "new"));
    assertThat(beta.getFolderStatus().problems()).isEmpty();
  }

  @Test
  void commitWhoseSuccessorSurvivesReachesTheOthers() throws IOException {
    gamma.getNode().crashNode();
    List<SimulatedServer> holders = corruptFirstCommitAfterOneServer();
    alpha.writeText("lost", "lost");
    waitUntil(() -> containsText(beta, "lost"));
    alpha.writeText("successor", "successor");
    waitUntil(() -> containsText(beta, "successor"));
    runFor(1);
    alpha.getNode().wipeDisks();
    holders.getFirst().getNode().wipeDisks();
    cluster.getWorld().getNetwork().healPartitions();
    cluster.startAll();

    waitUntil(() -> containsText(gamma, "lost"));

    assertEverywhere(Map.of("old", "old", "lost", "lost", "successor", "successor"));
  }

  @Test
  void commitThatWasAnnouncedButNotReadDoesNotBlockTheSync() throws IOException {
    gamma.getNode().crashNode();
    SimulatedNetwork network = cluster.getWorld().getNetwork();
    AtomicBoolean hasFailed = new AtomicBoolean();
    network.addFrameObserver((sender, _, _, message) -> {
      if (sender.equals(beta.getNode())
          && ((Frame) message).getRequest().hasGetShares()
          && !hasFailed.getAndSet(true)) {
        beta.setIsolated(true);
      }
    });
    SimulatedServer holder = commitToOneServer();
    waitUntil(hasFailed::get);
    holder.getNode().wipeDisks();
    runFor(60);
    network.healPartitions();
    cluster.startAll();

    waitUntil(() -> containsText(beta, "new") && containsText(gamma, "new"));

    assertEverywhere(Map.of("old", "old", "new", "new"));
  }

  @Test
  void peersCopyTheCommitOfADisconnectedWriterDespiteTheThrottling() throws IOException {
    writeAndSync(alpha, "old", "starts the throttling");
    runFor(2);
    beta.getNode().crashNode();
    gamma.getNode().crashNode();
    SimulatedServer holder = commitToOneServer();
    cluster.getWorld().getNetwork().healPartitions();

    runFor(2);
    holder.getNode().wipeDisks();
    cluster.startAll();

    assertEverywhere(Map.of("old", "starts the throttling", "new", "new"));
  }

  @Test
  void wipeOfOneOfManyHoldersCausesNoCheckpoint() throws IOException {
    writeAndSync(alpha, "new", "new");
    List<Frame> frames = new ArrayList<>();
    cluster
        .getWorld()
        .getNetwork()
        .addFrameObserver((_, _, _, message) -> frames.add((Frame) message));

    cluster.getServer(0).getNode().wipeDisks();
    cluster.getServer(0).startProcess();
    runFor(120);

    assertThat(frames).anyMatch(frame -> frame.getRequest().hasGetCommits());
    assertThat(frames).noneMatch(frame -> frame.getRequest().hasPutCheckpoint());
  }

  @Test
  void waitLongAfterARebuildNeedsNoHolderOfItsCommits() throws IOException {
    writeAndSync(alpha, "new", "new");
    alpha.wipeIndexAndJournal();
    alpha.startProcess();
    runFor(20);
    cluster
        .getServers()
        .subList(0, SERVER_COUNT - 9)
        .forEach(server -> server.getNode().crashNode());

    CompletableFuture<Void> wait = alpha.getProgram().awaitAcknowledged();
    runFor(10);

    assertThat(wait).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitNeedsNoHolderThatHasBeenDownSinceTheRebuild(boolean isPaused) throws IOException {
    writeAndSync(alpha, "new", "new");
    List<Frame> frames = new ArrayList<>();
    cluster
        .getWorld()
        .getNetwork()
        .addFrameObserver((_, _, _, message) -> frames.add((Frame) message));
    writeAndSync(alpha, "new", "edit");
    Signed commit =
        frames.stream()
            .map(Frame::getRequest)
            .filter(Request::hasPutCommit)
            .findFirst()
            .orElseThrow()
            .getPutCommit()
            .getCommit();
    SimulatedNode holder =
        cluster.getServer(Commits.parseCommit(commit).holders().numbers().getFirst()).getNode();
    if (isPaused) {
      holder.setPaused(true);
    } else {
      holder.crashNode();
    }
    alpha.wipeIndexAndJournal();
    alpha.startProcess();
    runFor(5);

    CompletableFuture<Void> wait = alpha.getProgram().awaitAcknowledged();
    runFor(30);

    assertThat(wait).isCompleted();
    assertThat(alpha.getFolderStatus().problems()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false"})
  void waitAfterALostOutboxNeedsTenServers(boolean isImage, boolean isRestarted)
      throws IOException {
    SimulatedNetwork network = cluster.getWorld().getNetwork();
    alpha.setIsolated(true);
    alpha.writeText("new", "new");
    runFor(10);
    alpha.getDisk().syncAll();
    SimulatedNode.Snapshot image = alpha.getNode().takeSnapshot();
    List<SimulatedServer> holders = corruptFirstCommitAfterOneServer();
    alpha.setIsolated(false);
    waitUntil(() -> !holders.isEmpty());
    runFor(1);
    if (isImage) {
      alpha.getNode().restoreSnapshot(image);
    } else {
      alpha.wipeIndexAndJournal();
    }
    alpha.startProcess();
    if (isRestarted) {
      runFor(20);
      alpha.restartProcess();
    }

    CompletableFuture<Void> wait = alpha.getProgram().awaitAcknowledged();
    runFor(30);

    assertThat(wait).isNotDone();
    assertThat(alpha.getFolderStatus().problems().toString()).contains("fewer than 10 reachable");
    network.healPartitions();
    waitUntil(wait::isDone);
    assertThat(wait).isCompleted();
    assertThat(alpha.getFolderStatus().problems().toString()).doesNotContain("fewer than 10");
    assertEverywhere(Map.of("old", "old", "new", "new"));
  }

  @Test
  void waitNeedsNoLostCommitThatASecondRebuildHasForgotten() throws IOException {
    beta.getNode().crashNode();
    gamma.getNode().crashNode();
    List<SimulatedServer> holders = corruptFirstCommitAfterOneServer();
    alpha.writeText("new", "new");
    waitUntil(() -> !holders.isEmpty());
    runFor(1);
    alpha.wipeIndexAndJournal();
    alpha.startProcess();
    runFor(5);
    FileBackup files = new FileBackup(alpha.getDisk());
    alpha.restartProcess();
    runFor(5);
    alpha.getNode().crashNode();
    holders.getFirst().getNode().wipeDisks();
    alpha.getDisk().replaceRoot();
    files.restoreFiles(/* keepsTimestamps= */ true);
    cluster.getWorld().getNetwork().healPartitions();

    cluster.startAll();

    assertEverywhere(Map.of("old", "old", "new", "new"));
  }

  /** Returns a list that receives the only server with the next commit. The others refuse it. */
  private List<SimulatedServer> corruptFirstCommitAfterOneServer() {
    SimulatedNetwork network = cluster.getWorld().getNetwork();
    List<SimulatedServer> holders = new ArrayList<>();
    network.addFrameObserver((_, receiver, _, message) -> {
      if (holders.isEmpty() && ((Frame) message).getRequest().hasPutCommit()) {
        holders.add(partitionFromPeers(receiver));
      }
    });
    AtomicReference<PutCommit> firstCommit = new AtomicReference<>();
    network.setFrameRewriter((sender, message, bytes) -> {
      Request request = ((Frame) message).getRequest();
      boolean isRepetition =
          sender.equals(alpha.getNode())
              && request.hasPutCommit()
              && request
                  .getPutCommit()
                  .equals(firstCommit.compareAndExchange(null, request.getPutCommit()));
      return isRepetition
          ? ((Frame) message)
              .toBuilder()
                  .setRequest(request.toBuilder().setPutCommit(PutCommit.getDefaultInstance()))
                  .build()
                  .toByteArray()
          : bytes;
    });
    return holders;
  }

  /** Wipes {@code alpha} after it sent its commit to one server, whose peers cannot copy it. */
  private SimulatedServer commitToOneServer() throws IOException {
    List<SimulatedServer> holders = corruptFirstCommitAfterOneServer();
    alpha.writeText("new", "new");
    waitUntil(() -> !holders.isEmpty());
    runFor(1);
    alpha.getNode().wipeDisks();
    return holders.getFirst();
  }

  private SimulatedServer partitionFromPeers(SimulatedNode holder) {
    SimulatedNetwork network = cluster.getWorld().getNetwork();
    cluster.getServers().forEach(server -> network.partitionNodes(holder, server.getNode()));
    return cluster.getServers().stream()
        .filter(server -> server.getNode().equals(holder))
        .findFirst()
        .orElseThrow();
  }
}
