package no.flette.testkit.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import no.flette.device.claims.FolderClaims;
import no.flette.platform.fs.FileStat;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;

/** The actions and checks that the scenarios of claims share. */
abstract class BaseClaimScenarioTest extends BaseHistoryScenarioTest {
  static final String PATH = "Model/main.txt";
  static final Duration DURATION = Duration.ofDays(3);

  static FolderClaims.Result claimFile(SimulatedDevice device, String path) throws IOException {
    return claimFile(device, path, DURATION, "site visit");
  }

  static FolderClaims.Result claimFile(
      SimulatedDevice device, String path, Duration duration, String note) throws IOException {
    return device.awaitResult(() -> getClaims(device).claimFile(path, duration, note));
  }

  static FolderClaims.Result releaseFile(SimulatedDevice device, String path, boolean isForced)
      throws IOException {
    return device.awaitResult(() -> getClaims(device).releaseFile(path, isForced));
  }

  /** Lets {@code alpha} create and claim {@link #PATH}, and syncs. */
  final void createClaimedFile() throws IOException {
    writeAndSync(alpha, PATH, "first");
    claimFile(alpha, PATH);
    syncAfterDelay();
  }

  /** Saves as an application that gives the new file the mode of the old one. */
  static void saveWithCopiedMode(SimulatedDevice device, String path, String text)
      throws IOException {
    String temporaryPath = path + ".tmp";
    device.getDisk().writeFile(temporaryPath, text.getBytes(UTF_8));
    device.getDisk().setPermissions(temporaryPath, device.listEntries().get(path).permissions());
    device.getDisk().renameReplacing(temporaryPath, path);
  }

  static List<String> listReadOnlyPaths(SimulatedDevice device) {
    return device.listEntries().entrySet().stream()
        .filter(entry -> isReadOnlyFile(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Asserts that each device lists exactly {@code claims}, each as a device and a path. */
  final void assertClaims(String... claims) throws IOException {
    cluster.awaitSynced();
    for (SimulatedDevice device : cluster.getDevices()) {
      assertThat(device.getFolderStatus().claims())
          .as("claims on %s", device)
          .map(claim -> claim.device() + " " + claim.path())
          .containsExactlyInAnyOrder(claims);
    }
  }

  /** Asserts that only {@code alpha} has a claim, and that only the others protect its path. */
  final void assertClaimedByAlpha(String path) throws IOException {
    assertClaims("d000 " + path);
    assertThat(listReadOnlyPaths(alpha)).as("read-only files on alpha").isEmpty();
    assertThat(listReadOnlyPaths(beta)).as("read-only files on beta").containsExactly(path);
    assertThat(listReadOnlyPaths(gamma)).as("read-only files on gamma").containsExactly(path);
  }

  /** Asserts that no claim remains, and that each device has exactly {@code readOnlyPaths}. */
  final void assertUnclaimed(String... readOnlyPaths) throws IOException {
    syncAfterDelay();
    assertClaims();
    for (SimulatedDevice device : cluster.getDevices()) {
      assertThat(listReadOnlyPaths(device))
          .as("read-only files on %s", device)
          .containsExactly(readOnlyPaths);
    }
  }

  private static boolean isReadOnlyFile(FileStat stat) {
    return stat.type() == FileStat.Type.FILE && stat.permissions().isReadOnly();
  }

  private static FolderClaims getClaims(SimulatedDevice device) throws IOException {
    return device.getProgram().getClaims(SimulatedCluster.FOLDER);
  }
}
