package no.flette.testkit.scenario;

import java.util.Set;
import java.util.LinkedHashSet;
import no.flette.grid.proto.Frame;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import no.flette.testkit.simulator.SimulatedDevice;
import no.flette.simulation.SimulatedNetwork;
import java.util.function.Function;
import no.flette.device.DeviceApi;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import no.flette.grid.inspect.VerifyReport;
import no.flette.server.config.ServerConfig;
import no.flette.simulation.DelayRange;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three sites of 10 servers. The writer is at site 0. */
class SiteScenarioTest extends BaseScenarioTest {
  private static final int SITE_COUNT = 3;
  private static final int SITE_SIZE = 10;
  private static final int REPAIR_AFTER_SECONDS = 120;

  enum Outage {
    CRASHED,
    PAUSED,
    STALLED_DISKS
  }

  private final Map<String, String> expected = new TreeMap<>();

  /** Not run before each test, because one needs a grid without sites. */
  @Override
  void startDefaultCluster() throws IOException {
    startWithoutSites(SimulatedCluster.DEFAULT_RETENTION);
    nameSites();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void versionsAndSavesSurviveTheLossOfAnySite(int lostSite) throws IOException {
    startDefaultCluster();
    delayRemoteDisks(Duration.ofMillis(300));
    for (int round = 0; round < 3; round++) {
      saveFiles("before-" + round);
      alpha.restartProcess();
      cluster.awaitSynced();
    }

    wipeSite(lostSite);
    saveFiles("after");

    assertNewDeviceReadsAllFiles();
  }

  /** The sites cannot reach each other, so only the writer can put shares at the slow ones. */
  @ParameterizedTest
  @ValueSource(ints = {700, 1200, 2500})
  void writerSpreadsNewAndEditedFilesOverSlowSites(int delayMillis) throws IOException {
    startDefaultCluster();
    for (SimulatedServer local : listServers(0)) {
      applyToRemoteNodes(
          remote -> cluster.getWorld().getNetwork().partitionNodes(local.getNode(), remote));
    }
    delayRemoteDisks(Duration.ofMillis(delayMillis));
    for (int round = 0; round < 4; round++) {
      saveFiles("plan-" + round);
    }

    assertThat(verifyShares().dependentCountsBySite()).isEmpty();
    wipeSite(0);
    applyToRemoteNodes(node -> node.setWorkDelay(SimulatedNode.DEFAULT_WORK_DELAY));
    assertNewDeviceReadsAllFiles();
  }

  @ParameterizedTest
  @EnumSource
  void repairSpreadsSavesThatOnlyOneSiteAccepted(Outage outage) throws IOException {
    startDefaultCluster();
    beta.startProcess();
 cluster.awaitSynced();
switch (outage) {
      case CRASHED -> applyToRemoteNodes(SimulatedNode::crashNode);
      case PAUSED -> applyToRemoteNodes(node -> node.setPaused(true));
      case STALLED_DISKS -> delayRemoteDisks(Duration.ofSeconds(40));
    }
    for (Map.Entry<String, String> save : listSaves("plan")) {
      expected.put(save.getKey(), save.getValue());
      alpha.writeText(save.getKey(), save.getValue());
      waitUntil(() -> containsText(beta, save.getValue()));
    }
    alpha.getNode().crashNode();
    beta.getNode().crashNode();

    applyToRemoteNodes(node -> {
      node.setPaused(false);
      node.setWorkDelay(SimulatedNode.DEFAULT_WORK_DELAY);
    });
    cluster.startServers();
    runFor(60);

    assertThat(verifyShares().dependentCountsBySite()).isEmpty();
    wipeSite(0);
    assertNewDeviceReadsAllFiles();
  }

  /** With the short retention, the versions are in a base checkpoint and no longer in the log. */
  @ParameterizedTest
  @ValueSource(ints = {10, 86_400})
  void namingSitesSpreadsExistingVersions(int retentionSeconds) throws IOException {
    startWithoutSites(Duration.ofSeconds(retentionSeconds));
    applyToRemoteNodes(SimulatedNode::crashNode);
    saveFiles("plan");
    cluster.startServers();
    runFor(60);
    applyToRemoteNodes(SimulatedNode::crashNode);
    nameSites();
    assertThat(verifyShares().dependentCountsBySite()).containsOnlyKeys("site-0");

    cluster.startServers();
    runFor(30);

    assertThat(verifyShares().dependentCountsBySite()).isEmpty();
    wipeSite(0);
    assertNewDeviceReadsAllFiles();
  }

  @Test
  void substitutesForALostSiteSurviveTheLossOfAnother() throws IOException {
    startDefaultCluster();
    listServers(2).forEach(server -> server.getNode().crashNode());
    listServers(1).subList(3, SITE_SIZE).forEach(server -> server.getNode().crashNode());
    for (int round = 0; round < 8; round++) {
      alpha.restartProcess();
      runFor(5);
      saveFile("note-" + round, "text " + round);
    }
    cluster.startServers();
    wipeSite(1);
    runFor(REPAIR_AFTER_SECONDS + 30);

    VerifyReport report = verifyShares();
    assertThat(report.problems()).isEmpty();
    assertThat(report.dependentCountsBySite()).isEmpty();
    wipeSite(0);
    assertNewDeviceReadsAllFiles();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void barriersCheckpointsAndCollectionCompleteWithoutASite(int lostSite) throws IOException {
    startWithoutSites(Duration.ofSeconds(20));
    nameSites();
    saveFiles("before");
    runFor(5);

    wipeSite(lostSite);
    saveFiles("after");
    alpha.awaitSynced();
    runFor(REPAIR_AFTER_SECONDS + 90);

    assertThat(alpha.awaitResult(() -> alpha.createInspector().readStatus()).servers()).allMatch(server -> server.commitCount() == 0);
    assertThat(verifyShares().problems()).isEmpty();
    assertNewDeviceReadsAllFiles();
    gamma.awaitSynced();
  }

  @Test
  void serversAndDevicesRecoverWithoutASite() throws IOException {
    startDefaultCluster();
    saveFiles("plan");
    runFor(5);
    wipeSite(0);

    List<SimulatedServer> survivors = cluster.getServers().subList(SITE_SIZE, 3 * SITE_SIZE);
    applyToRemoteNodes(SimulatedNode::losePower);
    startServers(survivors);
    // More than 2 in turn, so each must have taken over the coverage of the lost site.
    for (SimulatedServer server : survivors.subList(0, 4)) {
      server.getNode().wipeStores();
      startServers(List.of(server));
      runFor(3);
    }
    alpha.getNode().wipeStores();
    alpha.startProcess();
    saveFile("new.txt", "needs a search of the history");

    alpha.awaitSynced();
    assertNewDeviceReadsAllFiles();
  }

  @Test
  void siteThatIsCutOffSyncsLocallyAndAcknowledgesOnItsReturn() throws IOException {
    startDefaultCluster();
    cluster.startAll();
    runFor(5);
    cutOffFirstSite(alpha, beta);

    alpha.writeText("inside.txt", "inside");
    CompletableFuture<Void> acknowledgement = startWait(alpha, DeviceApi::awaitAcknowledged);
    waitUntil(() -> containsText(beta, "inside"));
    gamma.writeText("outside.txt", "outside");
    gamma.awaitSynced();
    runFor(REPAIR_AFTER_SECONDS + 30);

    assertThat(acknowledgement).isNotDone();
    assertThat(alpha.getFolderStatus().toString()).contains("requires 3 outside it");
    cluster.getWorld().getNetwork().healPartitions();
    waitUntil(acknowledgement::isDone);
    assertEverywhere(Map.of("inside.txt", "inside", "outside.txt", "outside"));
  }

  @Test
  void barrierNeedsASiteUntilItsEarlierCommitsAreCopied() throws IOException {
    startWithoutSites(SimulatedCluster.DEFAULT_RETENTION);
    cutOffFirstSite(alpha);
    saveFile("plan.txt", "acknowledged by one site");
    nameSites();
    SimulatedServer remote = cluster.getServer(SITE_SIZE);
    remote.awaitResult(() -> remote.getMembershipStore().mergeStatements(cluster.getServer(0).getMembershipStore().getMembership().listStatements()));

    gamma.startProcess();
    CompletableFuture<Void> sync = startWait(gamma, DeviceApi::awaitSynced);
    runFor(REPAIR_AFTER_SECONDS + 30);
    assertThat(sync).isNotDone();

    cluster.getWorld().getNetwork().healPartitions();
    listServers(0).forEach(server -> cluster.getWorld().getNetwork().partitionNodes(server.getNode(), gamma.getNode()));
    cluster.getWorld().awaitResult(sync);
    assertThat(gamma.readAllTexts()).isEqualTo(expected);
  }

  @Test
  void writerThatHasNotHeardOfTheSitesGetsNoAcknowledgementFromOne() throws IOException {
    startWithoutSites(SimulatedCluster.DEFAULT_RETENTION);
    SimulatedNetwork network = cluster.getWorld().getNetwork();
    applyToRemoteNodes(remote -> network.partitionNodes(alpha.getNode(), remote));
    Set<SimulatedNode> holders = new LinkedHashSet<>();
    network.addFrameObserver((_, receiver, _, message) -> {
      if (((Frame) message).getRequest().hasPutCommit() && holders.add(receiver)) {
        receiver.setWorkDelay(DelayRange.of(Duration.ofSeconds(3), Duration.ofSeconds(3)));
      }
    });
    alpha.writeText("plan.txt", "in flight");
    CompletableFuture<Void> acknowledgement = startWait(alpha, DeviceApi::awaitAcknowledged);
    waitUntil(() -> holders.size() == SITE_SIZE);

    // The holders answer after they have the names, and the writer reads the answers first.
    alpha.getNode().setPaused(true);
    runFor(1);
    holders.forEach(holder -> holder.setWorkDelay(SimulatedNode.DEFAULT_WORK_DELAY));
    nameSites();
    cutOffFirstSite();
    runFor(2);
    alpha.getNode().setPaused(false);
    runFor(30);

    assertThat(acknowledgement).isNotDone();
  }

  private static CompletableFuture<Void> startWait(SimulatedDevice device, Function<DeviceApi, CompletableFuture<Void>> wait) throws IOException {
    return device.awaitResult(() -> CompletableFuture.completedFuture(List.of(wait.apply(device.getProgram())))).getFirst();
  }

  private void startServers(List<SimulatedServer> servers) throws IOException {
    for (SimulatedServer server : servers) {
      server.startProcess();
    }
    waitUntil(() -> servers.stream().allMatch(SimulatedServer::isReady));
  }

  /** Separates site 0 and {@code devices} from the other sites and {@code gamma}. */
  private void cutOffFirstSite(SimulatedDevice... devices) {
    SimulatedNetwork network = cluster.getWorld().getNetwork();
    Stream.concat(listServers(0).stream(), Stream.of(devices)).forEach(host -> {
      network.partitionNodes(host.getNode(), gamma.getNode());
      applyToRemoteNodes(remote -> network.partitionNodes(host.getNode(), remote));
    });
  }

  private void startWithoutSites(Duration retention) throws IOException {
    SimulatedCluster created = new SimulatedCluster(1, SITE_COUNT * SITE_SIZE, 3, retention);
    ServerConfig config =
        ServerConfig.DEFAULT
            .withReservedBytes(2 << 20)
            .withRepairAfter(Duration.ofSeconds(REPAIR_AFTER_SECONDS));
    created.getServers().forEach(server -> server.setConfig(config));
    startCluster(created, FileSystemProfile.LINUX);
    beta.getNode().crashNode();
    gamma.getNode().wipeDisks();
  }

  private void nameSites() throws IOException {
    changeMembership(edit -> {
      for (int number = 0; number < SITE_COUNT * SITE_SIZE; number++) {
        edit.setServerSite(number, "site-" + number / SITE_SIZE);
      }
    });
  }

  private void saveFiles(String prefix) throws IOException {
    for (Map.Entry<String, String> save : listSaves(prefix)) {
      saveFile(save.getKey(), save.getValue());
    }
  }

  /** Returns a file with inline shares, a file with a pack, and an edit that reuses its chunks. */
  private List<Map.Entry<String, String>> listSaves(String prefix) {
    String text = HexFormat.of().formatHex(createRandomBytes(600_000, expected.size()));
    return List.of(Map.entry(prefix + ".txt", prefix), Map.entry(prefix + ".dwg", text), Map.entry(prefix + ".dwg", text + "appended"));
  }

  private void saveFile(String path, String text) throws IOException {
    expected.put(path, text);
    alpha.writeText(path, text);
    alpha.awaitAcknowledged();
  }

  private List<SimulatedServer> listServers(int site) {
    return cluster.getServers().subList(site * SITE_SIZE, (site + 1) * SITE_SIZE);
  }

  private void applyToRemoteNodes(Consumer<SimulatedNode> action) {
    cluster.getServers().stream().skip(SITE_SIZE).map(SimulatedServer::getNode).forEach(action);
  }

  private void delayRemoteDisks(Duration delay) {
    applyToRemoteNodes(node -> node.setWorkDelay(DelayRange.of(delay, delay)));
  }

  private void wipeSite(int site) {
    listServers(site).forEach(server -> server.getNode().wipeDisks());
  }

  private VerifyReport verifyShares() throws IOException {
    return alpha.awaitResult(() -> alpha.createInspector().verifyShares());
  }

  private void assertNewDeviceReadsAllFiles() throws IOException {
    gamma.startProcess();
    runFor(30);
    Map<String, String> actual = gamma.readAllTexts();
    assertThat(actual.keySet()).isEqualTo(expected.keySet());
    assertThat(actual.keySet())
        .allMatch(path -> Objects.equals(expected.get(path), actual.get(path)));
  }
}
