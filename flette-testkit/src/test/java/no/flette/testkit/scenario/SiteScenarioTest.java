package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import no.flette.device.DeviceApi;
import no.flette.grid.inspect.VerifyReport;
import no.flette.grid.proto.Frame;
import no.flette.grid.proto.Signed;
import no.flette.grid.trust.Commits;
import no.flette.server.config.ServerConfig;
import no.flette.simulation.DelayRange;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.SimulatedNetwork;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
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

  /** Whether the writer moves to the majority while its site is cut off. */
  enum WriterAction {
    STAY,
    MOVE,
    MOVE_AND_LOSE_INDEX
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
  @ValueSource(ints = {700, 1200, 2500, 2800})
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
  @ValueSource(ints = {15_000, 20_000})
  void writerSpreadsFilesOverSitesWithSlowLinks(int bytesPerSecond) throws IOException {
    startDefaultCluster();
    SimulatedNetwork network = cluster.getWorld().getNetwork();
    applyToRemoteNodes(node -> network.limitDownlink(node, bytesPerSecond));
    List<Signed> commits = new ArrayList<>();
    network.addFrameObserver((_, _, _, message) -> {
      if (((Frame) message).getRequest().hasPutCommit()) {
        commits.add(((Frame) message).getRequest().getPutCommit().getCommit());
      }
    });

    saveFiles("plan");

    for (Signed commit : commits) {
      assertThat(Commits.parseCommit(commit).holders().numbers())
          .filteredOn(number -> number >= SITE_SIZE)
          .hasSizeGreaterThanOrEqualTo(3);
    }
  }

  /** The other sites' idle heartbeats, every 10 s, still arrive. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 6, 9})
  void droppedUploadsToOtherSitesDelayASaveOnlyBriefly(int idleSeconds) throws IOException {
    startDefaultCluster();
    saveFile("plan", "first");
    runFor(20 + idleSeconds);
    applyToRemoteNodes(
        remote -> cluster.getWorld().getNetwork().blockLink(alpha.getNode(), remote));
    long startNanos = cluster.getWorld().getNanos();

    saveFile("plan", "second");

    assertThat(Duration.ofNanos(cluster.getWorld().getNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(16));
    runFor(30);
    wipeSite(0);
    assertNewDeviceReadsAllFiles();
  }

  @Test
  void disksOfOtherSitesThatNeverAnswerBlockNoSave() throws IOException {
    startDefaultCluster();
    delayRemoteDisks(Duration.ofDays(1));
    long startNanos = cluster.getWorld().getNanos();

    saveFiles("plan");

    assertThat(Duration.ofNanos(cluster.getWorld().getNanos() - startNanos))
        .isLessThan(Duration.ofMinutes(3));
  }

  @ParameterizedTest
  @EnumSource
  void repairSpreadsSavesThatOnlyOneSiteAcknowledged(Outage outage) throws IOException {
    startDefaultCluster();
    switch (outage) {
      case CRASHED -> applyToRemoteNodes(SimulatedNode::crashNode);
      case PAUSED -> applyToRemoteNodes(node -> node.setPaused(true));
      case STALLED_DISKS -> delayRemoteDisks(Duration.ofSeconds(40));
    }
    saveFiles("plan");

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

    wipeSite(lostSite);
    saveFiles("after");
    CompletableFuture<Void> sync = startWait(alpha, DeviceApi::awaitSynced);
    runFor(REPAIR_AFTER_SECONDS / 2);
    assertThat(sync).isNotDone();
    runFor(REPAIR_AFTER_SECONDS + 30);

    assertThat(sync).isCompleted();
    assertLogIsCollected(alpha);
    assertThat(verifyShares().problems()).isEmpty();
    assertNewDeviceReadsAllFiles();
    gamma.awaitSynced();
  }

  @Test
  void serversAndDevicesRecoverWithoutASite() throws IOException {
    startDefaultCluster();
    saveFiles("plan");
    wipeSite(0);
    runFor(REPAIR_AFTER_SECONDS + 30);

    List<SimulatedServer> survivors = cluster.getServers().subList(SITE_SIZE, 3 * SITE_SIZE);
    applyToRemoteNodes(SimulatedNode::losePower);
    startServers(survivors);
    survivors.subList(0, 3).forEach(server -> server.getNode().wipeDisks());
    startServers(survivors.subList(0, 3));
    alpha.wipeIndexOfCopiedRoot();
    expected.put("new.txt", "needs a search of the history");
    alpha.writeText("new.txt", "needs a search of the history");
    alpha.startProcess();

    waitUntil(startWait(alpha, DeviceApi::awaitSynced)::isDone);
    assertNewDeviceReadsAllFiles();
  }

  /** The majority deletes and collects the version whose chunks the other side's edit reuses. */
  @ParameterizedTest
  @EnumSource
  void savesOfASiteThatIsCutOffSurviveItsWriteOff(WriterAction action) throws IOException {
    startWithoutSites(Duration.ofSeconds(20));
    nameSites();
    cluster.startAll();
    saveFiles("plan");
    saveFile("deleted.txt", "deleted inside");
    cluster.awaitSynced();

    cutOffFirstSite(alpha, beta);
    Map<String, String> majorityFiles = new TreeMap<>(expected);
    saveFile("plan.dwg", expected.get("plan.dwg") + "inside");
    saveFile("plan.txt", "edited inside");
    expected.remove("deleted.txt");
    alpha.getDisk().deleteFile("deleted.txt");
    saveFile("new.txt", "created inside");
    CompletableFuture<Void> minoritySync = startWait(beta, DeviceApi::awaitSynced);
    majorityFiles.remove("plan.dwg");
    gamma.getDisk().deleteFile("plan.dwg");
    gamma.awaitSynced();
    assertThat(gamma.readAllTexts()).isEqualTo(majorityFiles);
    if (action != WriterAction.STAY) {
      cluster.getWorld().getNetwork().healPartitions();
      cutOffFirstSite(beta);
      listServers(0)
          .forEach(server ->
              cluster.getWorld().getNetwork().partitionNodes(server.getNode(), alpha.getNode()));
    }
    if (action == WriterAction.MOVE_AND_LOSE_INDEX) {
      alpha.getNode().wipeStores();
      alpha.startProcess();
    }
    runFor(120);
    assertThat(minoritySync).isNotDone();
    assertLogIsCollected(gamma);

    cluster.getWorld().getNetwork().healPartitions();
    runFor(90);
    for (SimulatedDevice device : cluster.getDevices()) {
      device.awaitSynced();
      assertHasExpectedFiles(device);
    }
    assertThat(verifyShares().isClean()).isTrue();
    gamma.getNode().wipeDisks();
    assertNewDeviceReadsAllFiles();
  }

  private static void assertLogIsCollected(SimulatedDevice observer) throws IOException {
    assertThat(observer.awaitResult(() -> observer.createInspector().readStatus()).servers())
        .allMatch(server -> server.commitCount() == 0);
  }

  private static CompletableFuture<Void> startWait(
      SimulatedDevice device, Function<DeviceApi, CompletableFuture<Void>> wait)
      throws IOException {
    return device
        .awaitResult(
            () -> CompletableFuture.completedFuture(List.of(wait.apply(device.getProgram()))))
        .getFirst();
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
    Stream.concat(listServers(0).stream(), Stream.of(devices))
        .forEach(host -> {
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

  /** Saves a file with inline shares, a file with a pack, and an edit that reuses its chunks. */
  private void saveFiles(String prefix) throws IOException {
    String text = HexFormat.of().formatHex(createRandomBytes(600_000, expected.size()));
    saveFile(prefix + ".txt", prefix);
    saveFile(prefix + ".dwg", text);
    saveFile(prefix + ".dwg", text + "appended");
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
    assertHasExpectedFiles(gamma);
  }

  private void assertHasExpectedFiles(SimulatedDevice device) throws IOException {
    Map<String, String> actual = device.readAllTexts();
    assertThat(actual.keySet()).isEqualTo(expected.keySet());
    assertThat(actual.keySet())
        .allMatch(path -> Objects.equals(expected.get(path), actual.get(path)));
  }
}
