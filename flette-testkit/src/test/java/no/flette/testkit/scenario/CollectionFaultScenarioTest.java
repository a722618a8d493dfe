package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import no.flette.device.DeviceConfig;
import no.flette.device.filter.Selection;
import no.flette.grid.proto.Frame;
import no.flette.simulation.DelayRange;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.SimulatedNetwork;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedServer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults and configuration changes that race with log truncation and garbage collection. */
class CollectionFaultScenarioTest extends BaseHistoryScenarioTest {
  private static final Duration RETENTION = Duration.ofSeconds(8);

  /** Exceeds the retention period and the orphan grace period of 1 minute. */
  private static final int COLLECTION_SECONDS = 90;

  @BeforeEach
  @Override
  void startDefaultCluster() throws IOException {
    startCluster(new SimulatedCluster(1, 10, 3, RETENTION), FileSystemProfile.LINUX);
    gamma.getNode().wipeDisks();
  }

  /** Some servers drop a base between listing it and the request for its header. */
  @Test
  void historyIsReadableWhileTheBaseAdvances() throws IOException {
    writeAndSync(alpha, "kept", "kept");
    cluster
        .getWorld()
        .getNetwork()
        .setLatency(DelayRange.of(Duration.ofMillis(1), Duration.ofMillis(30)));
    for (int round = 0; round < 200; round++) {
      beta.writeText("churn", "version " + round);
      assertThat(listVersions(alpha, "kept")).hasSize(1);
    }
  }

  @Test
  void newDeviceReadsTheBaseIfTheNewestCheckpointHasLostItsPages() throws IOException {
    beta.getNode().crashNode();
    writeAndSync(alpha, "in base", "1");
    awaitTruncation();
    SimulatedNetwork network = cluster.getWorld().getNetwork();
    SimulatedServer onlyHolder = cluster.getServer(0);
    for (SimulatedServer peer : cluster.getServers().subList(1, 10)) {
      network.partitionNodes(onlyHolder.getNode(), peer.getNode());
    }
    AtomicBoolean isCheckpointSent = new AtomicBoolean();
    network.addFrameObserver((sender, receiver, _, message) -> {
      if (((Frame) message).getRequest().hasPutCheckpoint()) {
        isCheckpointSent.set(true);
        if (!receiver.equals(onlyHolder.getNode())) {
          network.blockLink(sender, receiver);
        }
      }
    });
    writeAndSync(alpha, "in log", "2");
    waitUntil(isCheckpointSent::get);
    runFor(1);
    alpha.getNode().losePower();
    runFor(COLLECTION_SECONDS);
    for (SimulatedServer peer : cluster.getServers().subList(1, 10)) {
      network.unblockLink(onlyHolder.getNode(), peer.getNode());
      network.unblockLink(peer.getNode(), onlyHolder.getNode());
    }
    runFor(60);

    gamma.startProcess();

    waitUntil(() -> containsText(gamma, "1") && containsText(gamma, "2"));
    gamma.awaitSynced();
  }

  @Test
  void persistedCommitIsPublishedAfterTheRetentionPeriod() throws IOException {
    writeAndSync(alpha, "f", "original");
    crashAlphaBeforeCommit("f", "from alpha");
    writeAndSync(beta, "f", "from beta");
    awaitTruncation();

    alpha.startProcess();
    cluster.awaitSynced();
    awaitTruncation();
    gamma.startProcess();

    assertConflictEverywhere("f", "from alpha", "from beta");
  }

  @Test
  void persistedCommitIsPublishedAfterWriteAccessIsGrantedAgain() throws IOException {
    crashAlphaBeforeCommit("f", "text");
    changeMembership(edit -> edit.grantAccess(alpha.getDeviceName(), getFolderId(), false));
    runFor(2 * COLLECTION_SECONDS);
    changeMembership(edit -> edit.grantAccess(alpha.getDeviceName(), getFolderId(), true));

    cluster.startAll();

    assertEverywhere(Map.of("f", "text"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changesOfAPersistedCommitArePublishedAfterItsHoldersAreWiped(boolean hasConcurrentEdit)
      throws IOException {
    writeAndSync(alpha, "f", "original");
    crashAlphaBeforeCommit("f", "from alpha");
    wipeServersSequentially();
    if (hasConcurrentEdit) {
      writeAndSync(beta, "f", "from beta");
    }

    alpha.startProcess();
    alpha.awaitAcknowledged();
    gamma.startProcess();

    if (hasConcurrentEdit) {
      assertConflictEverywhere("f", "from alpha", "from beta");
    } else {
      assertEverywhere(Map.of("f", "from alpha"));
    }
    awaitTruncation();
    assertThat(beta.awaitResult(() -> beta.createInspector().verifyShares()).problems()).isEmpty();
  }

  @Test
  void largeFileOfAPersistedCommitIsUploadedAgainAfterItsHoldersAreWiped() throws IOException {
    byte[] content = createRandomBytes(5_000_000, 1);
    alpha.getDisk().writeFile("large", content);
    crashAlphaAtNextCommit();
    wipeServersSequentially();

    alpha.startProcess();
    cluster.awaitSynced();

    assertThat(beta.getDisk().readFile("large")).isEqualTo(content);
  }

  @Test
  void renameOfAPersistedCommitIsPublishedAfterItsHoldersAreWiped() throws IOException {
    // With this retention no checkpoint follows the rename, so only a record can delete the source.
    changeMembership(edit -> edit.setRetention(getFolderId(), Duration.ofDays(30)));
    writeAndSync(alpha, "source", "text");
    runFor(300);
    alpha.getDisk().renamePath("source", "target");
    crashAlphaAtNextCommit();
    wipeServersSequentially();

    cluster.startAll();

    assertEverywhere(Map.of("target", "text"));
  }

  @Test
  void onlyCheckpointStaysReadableAfterItsWriterIsRevoked() throws IOException {
    beta.getNode().crashNode();
    writeAndSync(alpha, "f", "text");
    awaitTruncation();
    alpha.getNode().crashNode();
    changeMembership(edit -> edit.revokeDevice(alpha.getDeviceName()));
    cluster.getServers().subList(3, 10).forEach(server -> server.getNode().wipeDisks());
    cluster.startServers();
    runFor(COLLECTION_SECONDS);
    cluster.getServers().subList(0, 7).forEach(server -> server.getNode().crashNode());

    gamma.startProcess();

    waitUntil(() -> containsText(gamma, "text"));
  }

  @Test
  void checkpointOfADeviceWithASelectionKeepsTheExcludedFiles() throws IOException {
    Selection selection = new Selection(List.of(), List.of("excluded"));
    beta.setConfig(new DeviceConfig(Map.of(SimulatedCluster.FOLDER, selection)));
    beta.restartProcess();
    alpha.writeText("excluded/f", "1");
    alpha.awaitAcknowledged();
    alpha.getNode().wipeDisks();
    writeAndSync(beta, "g", "2");
    awaitTruncation();
    beta.getNode().crashNode();

    gamma.startProcess();
    gamma.awaitSynced();

    assertThat(gamma.readAllTexts()).isEqualTo(Map.of("excluded/f", "1", "g", "2"));
  }

  @ParameterizedTest
  @ValueSource(ints = {-400, 400})
  void clockJumpOnAllServersKeepsLiveVersionsAndTruncationContinues(int dayCount)
      throws IOException {
    alpha.writeText("deleted", "0");
    writeAndSync(alpha, "before", "1");
    runFor(4);
    for (int sign : List.of(1, -1)) {
      Duration offset = Duration.ofDays((long) sign * dayCount);
      cluster.getServers().forEach(server -> server.getNode().shiftWallClock(offset));
      writeAndSync(beta, "after " + sign, "2");
      runFor(4);
    }
    alpha.getDisk().deleteFile("deleted");
    awaitTruncation();

    gamma.startProcess();

    assertEverywhere(Map.of("before", "1", "after 1", "2", "after -1", "2"));
  }

  @Test
  void clockJumpOnAMinorityOfServersKeepsRetainedVersions() throws IOException {
    changeMembership(edit -> edit.setRetention(getFolderId(), Duration.ofHours(1)));
    writeAndSync(alpha, "f", "replaced");
    writeAndSync(alpha, "f", "live");
    runFor(200);
    for (SimulatedServer server : cluster.getServers().subList(0, 4)) {
      server.getNode().shiftWallClock(Duration.ofDays(400));
      server.restartProcess();
    }
    runFor(COLLECTION_SECONDS);

    assertOldestVersion("f", "replaced");
  }

  @Test
  void serverThatMissedALongerRetentionKeepsRetainedVersions() throws IOException {
    writeAndSync(alpha, "f", "replaced");
    writeAndSync(alpha, "f", "live");
    runFor(4);
    cluster.getServer(9).getNode().crashNode();
    changeMembership(edit -> edit.setRetention(getFolderId(), Duration.ofDays(30)));
    runFor(COLLECTION_SECONDS);

    cluster.startServers();
    runFor(COLLECTION_SECONDS);

    assertOldestVersion("f", "replaced");
  }

  @Test
  void serversRolledBackBelowTheBaseResurrectNothing() throws IOException {
    writeAndSync(alpha, "deleted", "1");
    List<SimulatedServer> restored = cluster.getServers().subList(0, 7);
    restored.forEach(server -> server.getNode().losePower());
    var snapshots = restored.stream().map(server -> server.getNode().takeSnapshot()).toList();
    cluster.startServers();
    alpha.getDisk().deleteFile("deleted");
    writeAndSync(alpha, "live", "2");
    awaitTruncation();
    alpha.getNode().crashNode();
    beta.getNode().crashNode();
    for (int index = 0; index < restored.size(); index++) {
      restored.get(index).getNode().crashNode();
      restored.get(index).getNode().restoreSnapshot(snapshots.get(index));
    }
    cluster.startServers();
    awaitTruncation();
    cluster.getServers().subList(3, 10).forEach(server -> server.getNode().crashNode());

    gamma.startProcess();
    gamma.awaitSynced();

    assertThat(gamma.readAllTexts()).isEqualTo(Map.of("live", "2"));
  }

  @Test
  void uploadSlowerThanTheOrphanGracePeriodIsNotRepeated() throws IOException {
    byte[] content = createRandomBytes(24 << 20, 1);
    SimulatedNetwork network = cluster.getWorld().getNetwork();
    beta.getNode().crashNode();
    // The shares take 280 s at this rate.
    network.limitUplink(alpha.getNode(), 300_000);
    alpha.getDisk().writeFile("large", content);
    runFor(330);
    alpha.getNode().crashNode();

    gamma.startProcess();
    gamma.awaitSynced();

    assertThat(gamma.getDisk().readFile("large")).isEqualTo(content);
  }

  /** Returns with the segment prepared, and its commit only in the index of {@code alpha}. */
  private void crashAlphaBeforeCommit(String path, String text) throws IOException {
    alpha.writeText(path, text);
    crashAlphaAtNextCommit();
  }

  private void awaitTruncation() throws IOException {
    runFor(COLLECTION_SECONDS);
    SimulatedServer host = cluster.getServer(0);
    assertThat(host.awaitResult(() -> host.createInspector().readStatus()).servers())
        .allMatch(server -> server.commitCount() == 0);
  }

  private void assertOldestVersion(String path, String expectedText) throws IOException {
    assertThat(readVersion(beta, listVersions(beta, path).getLast()))
        .asString()
        .isEqualTo(expectedText);
  }
}
