package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import no.flette.device.BlockedPathsException;
import no.flette.device.DeviceApi;
import no.flette.device.DeviceConfig;
import no.flette.device.filter.Selection;
import no.flette.device.work.BlockedPath;
import no.flette.grid.FolderId;
import no.flette.grid.proto.Frame;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook;
import no.flette.simulation.OperationHook.Operation;
import no.flette.testkit.process.TestFiles;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import no.flette.testkit.simulator.SimulatedServer;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;

/** Three synced devices on a simulated grid, and the actions and checks that scenarios share. */
abstract class BaseScenarioTest {
  static final int SERVER_COUNT = 12;

  SimulatedCluster cluster;
  SimulatedDevice alpha;
  SimulatedDevice beta;
  SimulatedDevice gamma;

  @BeforeEach
  void startDefaultCluster() throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.LINUX);
  }

  /** Replaces the cluster with one in which {@code beta} has the given file system. */
  final void startCluster(long seed, int serverCount, FileSystemProfile betaProfile)
      throws IOException {
    startCluster(new SimulatedCluster(seed, serverCount, 3), betaProfile);
  }

  final void startCluster(SimulatedCluster stopped, FileSystemProfile betaProfile)
      throws IOException {
    cluster = stopped;
    alpha = cluster.getDevice(0);
    beta = cluster.getDevice(1);
    gamma = cluster.getDevice(2);
    beta.getNode().setFileSystemProfile(betaProfile);
    cluster.startAll();
    cluster.awaitSynced();
  }

  final void writeAndSync(SimulatedDevice device, String path, String text) throws IOException {
    device.writeText(path, text);
    cluster.awaitSynced();
  }

  /** Writes {@code textsByPath} and syncs all devices. */
  final void writeFiles(SimulatedDevice device, Map<String, String> textsByPath)
      throws IOException {
    for (Map.Entry<String, String> file : new TreeMap<>(textsByPath).entrySet()) {
      device.writeText(file.getKey(), file.getValue());
    }
    cluster.awaitSynced();
  }

  /** Syncs, lets timers and retries run, and syncs whatever they changed. */
  final void syncAfterDelay() throws IOException {
    cluster.awaitSynced();
    runFor(60);
    cluster.awaitSynced();
  }

  /** Lets timers run, and asserts that exactly {@code paths} are withheld and fail both waits. */
  final void assertWithheld(SimulatedDevice device, String... paths) throws IOException {
    for (int round = 0; round < 2; round++) {
      for (ThrowingCallable wait :
          List.<ThrowingCallable>of(device::awaitAcknowledged, device::awaitSynced)) {
        assertThat(catchThrowableOfType(BlockedPathsException.class, wait))
            .as("failure of a wait")
            .isNotNull()
            .extracting(error -> error.getPaths().stream().map(BlockedPath::path).toList())
            .isEqualTo(List.of(paths));
      }
      runFor(30);
    }
    assertThat(device.getProgram().listWithheldPaths(SimulatedCluster.FOLDER))
        .containsExactly(paths);
  }

  static void restartWithSelection(
      SimulatedDevice device, List<String> includedPaths, List<String> excludedPaths)
      throws IOException {
    device.setConfig(
        new DeviceConfig(
            Map.of(SimulatedCluster.FOLDER, new Selection(includedPaths, excludedPaths))));
    device.restartProcess();
  }

  final void runFor(int seconds) {
    cluster.getWorld().runFor(Duration.ofSeconds(seconds));
  }

  /** A rewrite of the recovery journal can follow the start, and on a full disk it frees space. */
  final void fillDiskAfterStartup(SimulatedDevice device) {
    runFor(1);
    device.getDisk().setUsableBytes(0);
  }

  /** Fails unless {@code condition} holds within the 60 s of P5. */
  final void waitUntil(BooleanSupplier condition) {
    assertThat(cluster.getWorld().runUntil(condition, Duration.ofSeconds(60)))
        .as("condition within 60 s")
        .isTrue();
  }

  final void changeMembership(SimulatedCluster.MembershipChange change) throws IOException {
    SimulatedServer host = cluster.getServer(0);
    host.awaitResult(() -> cluster.changeMembership(host, change).thenApply(_ -> true));
    runFor(1);
  }

  final FolderId getFolderId() {
    return cluster.getInitialMembership().listFolders().getFirst().id();
  }

  static void setPaused(SimulatedDevice device, boolean isPaused) throws IOException {
    device.awaitResult(() -> device.getProgram().setPaused(isPaused));
  }

  static void resolveConflict(SimulatedDevice device, String path, String keepFile)
      throws IOException {
    device.awaitResult(
        () -> device.getProgram().resolveConflict(SimulatedCluster.FOLDER, path, keepFile));
  }

  /** Makes {@code alpha} and {@code beta} edit {@code path} concurrently. */
  final void createConflict(String path) throws IOException {
    writeAndSync(alpha, path, "original");
    setPaused(beta, true);
    beta.writeText(path, "from beta");
    alpha.writeText(path, "from alpha");
    alpha.awaitAcknowledged();
    setPaused(beta, false);
    cluster.awaitSynced();
  }

  static boolean containsText(SimulatedDevice device, String text) {
    try {
      return device.readAllTexts().containsValue(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static String findPath(SimulatedDevice device, String text) throws IOException {
    return device.readAllTexts().entrySet().stream()
        .filter(entry -> entry.getValue().equals(text))
        .findFirst()
        .orElseThrow()
        .getKey();
  }

  static byte[] createRandomBytes(int size, long seed) {
    return TestFiles.generateBytes(size, seed);
  }

  /** Asserts that, once synced, every device has exactly {@code expected} and no conflict. */
  final void assertEverywhere(Map<String, String> expected) throws IOException {
    cluster.awaitSynced();
    for (SimulatedDevice device : cluster.getDevices()) {
      assertThat(device.readAllTexts()).as("files on %s", device).isEqualTo(expected);
      assertThat(device.getFolderStatus().conflictCount()).as("conflicts on %s", device).isZero();
    }
  }

  /**
   * Asserts that, once synced, every device has exactly these files, as one conflict at {@code
   * path}.
   */
  final void assertConflictEverywhere(String path, String... texts) throws IOException {
    cluster.awaitSynced();
    for (SimulatedDevice device : cluster.getDevices()) {
      assertThat(device.readAllTexts().values())
          .as("files on %s", device)
          .containsExactlyInAnyOrder(texts);
      assertThat(device.listConflicts()).extracting(DeviceApi.Conflict::path).containsExactly(path);
      assertThat(device.listEntries()).containsKey(path);
    }
  }

  /** Crashes {@code device} once, just before {@code trigger} on a matching path. */
  static void crashBefore(SimulatedDevice device, Operation trigger, Predicate<String> isPath) {
    device
        .getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == trigger && isPath.test(path)) {
            device.getNode().setOperationHook(OperationHook.NONE);
            device.getNode().crashNode();
          }
        });
  }

  final void crashAlphaAtNextCommit() {
    AtomicBoolean hasCrashed = new AtomicBoolean();
    cluster
        .getWorld()
        .getNetwork()
        .addFrameObserver((sender, _, _, message) -> {
          if (((Frame) message).getRequest().hasPutCommit() && !hasCrashed.getAndSet(true)) {
            sender.crashNode();
          }
        });
    waitUntil(hasCrashed::get);
  }

  /** Repair restores every committed segment between two wipes, but no prepared one. */
  final void wipeServersSequentially() throws IOException {
    for (SimulatedServer server : cluster.getServers()) {
      server.getNode().wipeDisks();
      cluster.startServers();
      runFor(5);
    }
  }

  static void losePowerAtStep(SimulatedDevice device, int step) {
    AtomicInteger remaining = new AtomicInteger(step);
    device
        .getNode()
        .setOperationHook((operation, _, _) -> {
          boolean isRead =
              operation == Operation.STAT
                  || operation == Operation.READ
                  || operation == Operation.OPEN
                  || operation == Operation.LIST;
          if (!isRead && remaining.decrementAndGet() == 0) {
            device.getNode().losePower();
          }
        });
  }
}
