package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import no.flette.device.claims.FileClaim;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Races claims with renames, saves, power losses and lost indexes. */
class ClaimRaceScenarioTest extends BaseClaimScenarioTest {
  /** The one file that a user has made read-only. */
  private static final String ISSUED_PATH = "issued.txt";

  private static final int ACTION_COUNT = 40;

  static IntStream streamSeeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("flette.claimSeedCount", 9));
  }

  @ParameterizedTest
  @EnumSource(
      value = FileSystemProfile.class,
      names = {"LINUX", "WINDOWS"})
  void powerLossAtEachStepPublishesNoModeAndLeavesNone(FileSystemProfile profile)
      throws IOException {
    startCluster(1, SERVER_COUNT, profile);
    writeAndSync(alpha, PATH, "first");
    boolean hasLostPower = true;
    for (int step = 1; hasLostPower; step++) {
      losePowerAtStep(beta, step);
      claimFile(alpha, PATH);
      runFor(2);
      alpha.writeText(PATH, "step " + step);
      runFor(2);
      releaseFile(alpha, PATH, false);
      runFor(2);
      beta.getNode().setOperationHook(OperationHook.NONE);
      hasLostPower = !beta.isRunning();
      startIfStopped(beta);
      assertEverywhere(Map.of(PATH, "step " + step));
      assertThat(cluster.getDevices())
          .as("power loss at step %d", step)
          .allMatch(device -> listReadOnlyPaths(device).isEmpty());
    }
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void modesFollowTheClaimsAfterRandomActions(int seed) throws IOException {
    startCluster(seed, SERVER_COUNT, List.of(FileSystemProfile.values()).get(seed % 3));
    writeFiles(alpha, Map.of("d/a.txt", "a", "d/b.txt", "bb", ISSUED_PATH, "issued"));
    alpha.getDisk().setOwnerWritable(ISSUED_PATH, false);
    cluster.awaitSynced();
    claimFile(gamma, ISSUED_PATH);
    SplittableRandom random = new SplittableRandom(seed);
    for (int index = 0; index < ACTION_COUNT; index++) {
      runAction(cluster.getDevice(random.nextInt(3)), random, "n" + index);
      cluster.getWorld().runFor(Duration.ofMillis(random.nextBoolean() ? 0 : random.nextInt(3000)));
    }
    for (SimulatedDevice device : cluster.getDevices()) {
      device.getNode().setOperationHook(OperationHook.NONE);
      startIfStopped(device);
      device.setIsolated(false);
    }
    syncAfterDelay();

    List<FileClaim> claims = alpha.getFolderStatus().claims();
    assertClaims(
        claims.stream().map(claim -> claim.device() + " " + claim.path()).toArray(String[]::new));
    for (SimulatedDevice device : cluster.getDevices()) {
      assertThat(listReadOnlyPaths(device))
          .as("read-only files on %s with %s", device, claims)
          .containsExactlyElementsOf(listExpectedPaths(device, claims));
    }
    for (String path : claims.stream().map(FileClaim::path).distinct().toList()) {
      releaseFile(alpha, path, true);
    }
    assertUnclaimed(ISSUED_PATH);
  }

  private void runAction(SimulatedDevice device, SplittableRandom random, String name)
      throws IOException {
    List<String> paths =
        device.readAllTexts().keySet().stream()
            .filter(path -> path.matches("[a-z0-9]+/[a-z0-9]+\\.txt"))
            .toList();
    if (paths.isEmpty()) {
      startIfStopped(device);
      return;
    }
    String path = paths.get(random.nextInt(paths.size()));
    String directory = path.substring(0, path.indexOf('/'));
    int action = random.nextInt(13);
    cluster.getWorld().traceMessage("action %d of %s at %s".formatted(action, device, path));
    switch (action) {
      case 0, 1, 2 -> runCommand(device, () -> claimFile(device, path));
      case 3 -> runCommand(device, () -> releaseFile(device, path, random.nextBoolean()));
      case 4 -> device.getDisk().renamePath(path, directory + "/" + name + ".txt");
      case 5 -> device.getDisk().renamePath(directory, name);
      case 6 -> {
        device.writeText(path + ".tmp", name);
        device.getDisk().renameReplacing(path + ".tmp", path);
      }
      case 7 -> saveWhileRunning(device, path, name);
      case 8 -> losePowerAtStep(device, 1 + random.nextInt(20));
      case 9 -> device.getNode().crashNode();
      case 10 -> device.getNode().wipeStores();
      case 11 -> device.setIsolated(random.nextBoolean());
      default -> startIfStopped(device);
    }
  }

  /** A file that gets both a new inode and a new name unobserved is a new read-only file. */
  private void saveWhileRunning(SimulatedDevice device, String path, String text)
      throws IOException {
    prepareDevice(device);
    if (device.listEntries().containsKey(path)) {
      saveWithCopiedMode(device, path, text);
      runFor(3);
    }
  }

  private interface Command {
    void run() throws IOException;
  }

  private void runCommand(SimulatedDevice device, Command command) throws IOException {
    prepareDevice(device);
    try {
      command.run();
    } catch (IOException refusal) {
      assertThat(refusal).hasMessageMatching(".*(not a synced file|not claimed|--force).*");
    }
  }

  private void prepareDevice(SimulatedDevice device) throws IOException {
    device.getNode().setOperationHook(OperationHook.NONE);
    startIfStopped(device);
    runFor(3);
  }

  private static void startIfStopped(SimulatedDevice device) throws IOException {
    if (!device.isRunning()) {
      device.getNode().setOperationHook(OperationHook.NONE);
      device.startProcess();
    }
  }

  private static List<String> listExpectedPaths(SimulatedDevice device, List<FileClaim> claims) {
    return device.listEntries().keySet().stream()
        .filter(path -> {
          List<String> claimants =
              claims.stream()
                  .filter(claim -> claim.path().equals(path))
                  .map(FileClaim::device)
                  .toList();
          return path.equals(ISSUED_PATH)
              || (!claimants.isEmpty() && !claimants.contains(device.getDeviceName()));
        })
        .toList();
  }
}
