package no.flette.testkit.scenario;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Hash;
import no.flette.device.history.HistoryApi;
import no.flette.device.history.MilestoneAccess;
import no.flette.grid.inspect.VerifyReport;
import no.flette.grid.milestone.Milestone;
import no.flette.platform.Futures;
import no.flette.platform.fs.FileStat;
import no.flette.server.config.ServerConfig;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.SimulatedDisk;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import no.flette.testkit.simulator.SimulatedServer;
import org.junit.jupiter.api.BeforeEach;

/** A grid with a short retention, and the actions that the scenarios of milestones share. */
abstract class BaseMilestoneScenarioTest extends BaseHistoryScenarioTest {
  static final Duration YEAR = Duration.ofDays(365);
  static final Duration RETENTION = Duration.ofSeconds(8);

  /** Exceeds the retention period and the orphan grace period of 1 minute. */
  static final int COLLECTION_SECONDS = 90;

  private int restoreCount;

  @BeforeEach
  @Override
  void startDefaultCluster() throws IOException {
    startGrid(1, SERVER_COUNT, RETENTION, ServerConfig.DEFAULT);
  }

  final void startGrid(long seed, int serverCount, Duration retention, ServerConfig config)
      throws IOException {
    SimulatedCluster stopped = new SimulatedCluster(seed, serverCount, 3, retention);
    stopped.getServers().forEach(server -> server.setConfig(config));
    startCluster(stopped, FileSystemProfile.LINUX);
  }

  static MilestoneAccess getMilestones(SimulatedDevice device) throws IOException {
    return device.getProgram().getMilestones(SimulatedCluster.FOLDER);
  }

  static CompletableFuture<Milestone> startCreation(
      SimulatedDevice device, String path, String name, Duration keepDuration) {
    return completedFuture(device.getProgram())
        .thenComposeAsync(
            program ->
                Futures.startOperation(() ->
                    program.createMilestone(SimulatedCluster.FOLDER, path, name, keepDuration)),
            device.getEnvironment().scheduler());
  }

  static Milestone createMilestone(
      SimulatedDevice device, String path, String name, Duration keepDuration) throws IOException {
    CompletableFuture<Milestone> creation = startCreation(device, path, name, keepDuration);
    return device.awaitResult(() -> creation);
  }

  static List<Milestone> listMilestones(SimulatedDevice device) throws IOException {
    return device
        .awaitResult(() -> getMilestones(device).getMilestones().listMilestones(""))
        .milestones();
  }

  /**
   * Restores the directory {@code path} to an output, and returns its files' hashes by relative
   * path.
   */
  final Map<String, Hash> readMilestone(SimulatedDevice device, String path, String selector)
      throws IOException {
    String diskName = "output" + restoreCount++;
    HistoryApi.Output output =
        new HistoryApi.Output(device.getNode().getFileSystem(diskName), "root");
    HistoryApi.RestoreStatus status =
        device.awaitResult(() ->
            getMilestones(device)
                .startRestore(path, new HistoryApi.MilestoneName(selector), output)
                .awaitCompletion());
    if (status.error() != null || status.skippedCount() > 0) {
      throw new IOException("cannot restore milestone " + selector + ": " + status);
    }
    SimulatedDisk disk = device.getNode().getDisk(diskName);
    Map<String, Hash> hashesByPath = new TreeMap<>();
    for (Map.Entry<String, FileStat> entry : disk.listRecursively().entrySet()) {
      if (entry.getValue().type() == FileStat.Type.FILE) {
        hashesByPath.put(
            entry.getKey().substring("root/".length()),
            Hash.computeHash(disk.readFile(entry.getKey())));
      }
    }
    return hashesByPath;
  }

  final VerifyReport verifyGrid() throws IOException {
    SimulatedServer host =
        cluster.getServers().stream().filter(SimulatedServer::isRunning).findFirst().orElseThrow();
    return host.awaitResult(() -> host.createInspector().verifyShares());
  }
}
