package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import no.flette.platform.fs.FileStat;
import no.flette.simulation.FileSystemProfile;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The states of a working copy between the installs of one remote change. */
class InstallOrderScenarioTest extends BaseHistoryScenarioTest {
  private static final String PATH = "plan.dwg";
  private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(20);

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void keptVersionStaysVisibleWhileItsCopyChangesItsName(int deviceIndex) throws IOException {
    writeAndSync(alpha, PATH, "original");
    for (SimulatedDevice device : cluster.getDevices()) {
      device.writeText(PATH, device.getDeviceName());
    }
    syncAfterDelay();
    SimulatedDevice resolver = cluster.getDevice(deviceIndex);
    String keptText = resolver.getDeviceName();
    String rejectedText = cluster.getDevice(1 - deviceIndex).getDeviceName();

    resolver.getDisk().deleteFile(findPath(resolver, rejectedText));

    assertThat(
            cluster.getWorld().runUntil(() -> !containsText(gamma, keptText), OBSERVATION_PERIOD))
        .as("the kept version is missing")
        .isFalse();
    assertConflictEverywhere(PATH, keptText, gamma.getDeviceName());
  }

  /** The seed selects the order in which {@code gamma} merges the edit and the delete. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void versionThatWasDeletedAtItsNewNameNeverAppearsAtTheOldName(long seed) throws IOException {
    startCluster(seed, SERVER_COUNT, FileSystemProfile.LINUX);
    writeAndSync(alpha, PATH, "original");
    assertDeletedVersionAvoidsOldName();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void deletedVersionNeverAppearsAtAnIntermediateName(long seed) throws IOException {
    startCluster(seed, SERVER_COUNT, FileSystemProfile.LINUX);
    writeAndSync(alpha, "draft.dwg", "original");
    alpha.getDisk().renamePath("draft.dwg", PATH);
    syncAfterDelay();
    assertDeletedVersionAvoidsOldName();
  }

  @Test
  void renamedFileStaysVisibleWhileItsMoveIsInTheBacklog() throws IOException {
    writeAndSync(alpha, PATH, "original");
    runFor(5);
    gamma.getNode().crashNode();
    // Random names do not compress, so their segments need over 5 s on the slow link.
    for (int index = 0; index < 1000; index++) {
      alpha.writeText("backlog/" + HexFormat.of().formatHex(createRandomBytes(120, index)), "");
    }
    alpha.awaitAcknowledged();
    runFor(5);
    setPaused(alpha, true);
    alpha.getDisk().renamePath("backlog", "moved");
    alpha.getDisk().renamePath(PATH, "final.dwg");
    runFor(5);
    setPaused(alpha, false);
    runFor(10);
    alpha.writeText(PATH, "new file");
    alpha.awaitAcknowledged();
    cluster.getWorld().getNetwork().limitConnections(gamma.getNode(), 4 << 10);

    gamma.startProcess();

    assertThat(
            cluster.getWorld().runUntil(() -> !containsText(gamma, "original"), OBSERVATION_PERIOD))
        .as("the renamed version is missing")
        .isFalse();
    waitUntil(() -> containsText(gamma, "new file"));
  }

  @Test
  void renamedFileAndItsSuccessorAreVisibleWhileTheRenameIsUnreadable() throws IOException {
    startCluster(1, 23, FileSystemProfile.LINUX);
    writeAndSync(alpha, PATH, "original");
    runFor(5);
    gamma.getNode().crashNode();
    alpha.getDisk().renamePath(PATH, "final.dwg");
    alpha.awaitAcknowledged();
    for (int number : listVersions(alpha, "final.dwg").getFirst().servers()) {
      cluster.getServer(number).getNode().crashNode();
    }
    runFor(5);
    alpha.writeText(PATH, "new file");
    alpha.awaitAcknowledged();

    gamma.startProcess();

    assertThat(
            cluster
                .getWorld()
                .runUntil(() -> !containsText(gamma, "original"), Duration.ofSeconds(60)))
        .as("the renamed version is missing")
        .isFalse();
    assertThat(findPath(gamma, "new file")).contains("incoming");
    assertThat(gamma.listConflicts()).isEmpty();
    cluster.startServers();
    assertEverywhere(Map.of(PATH, "new file", "final.dwg", "original"));
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, false", "true, true"})
  void renamedVersionsOutlastALaterChangeWhileTheRenameIsUnreadable(
      boolean isConflict, boolean isDirectoryRenamed) throws IOException {
    startCluster(1, 40, FileSystemProfile.LINUX);
    String path = "draft/" + PATH;
    writeAndSync(alpha, path, "original");
    if (isConflict) {
      gamma.setIsolated(true);
      gamma.writeText(path, "rival");
      alpha.writeText(path, "edit");
      alpha.awaitAcknowledged();
      gamma.setIsolated(false);
    }
    runFor(20);
    List<String> texts = isConflict ? List.of("edit", "rival") : List.of("original");
    gamma.getNode().crashNode();
    alpha.getDisk().renamePath(path, "draft/final.dwg");
    alpha.awaitAcknowledged();
    List<Integer> holders =
        listVersions(alpha, "draft/final.dwg").stream()
            .flatMap(version -> version.servers().stream())
            .distinct()
            .toList();
    runFor(5);
    beta.writeText(path, "new file");
    beta.awaitAcknowledged();
    if (isDirectoryRenamed) {
      beta.getDisk().renamePath("draft", "issued");
      runFor(20);
    }
    holders.forEach(number -> cluster.getServer(number).getNode().crashNode());

    gamma.startProcess();

    BooleanSupplier isMissing = () -> !texts.stream().allMatch(text -> containsText(gamma, text));
    assertThat(cluster.getWorld().runUntil(isMissing, Duration.ofSeconds(60))).isFalse();
    assertThat(containsText(gamma, "new file")).isTrue();
    cluster.startServers();
    assertThat(cluster.getWorld().runUntil(isMissing, Duration.ofSeconds(60))).isFalse();
    assertThat(gamma.listEntries().keySet()).hasSameSizeAs(alpha.listEntries().keySet());
    assertThat(findPath(gamma, "new file")).isEqualTo(findPath(alpha, "new file"));
    for (String text : texts) {
      assertThat(findPath(gamma, text)).contains("/final.");
    }
  }

  private void assertDeletedVersionAvoidsOldName() throws IOException {
    String deletedText = "saved only at the new name";
    beta.setIsolated(true);
    beta.writeText(PATH, "offline edit");
    alpha.getDisk().renamePath(PATH, "final.dwg");
    runFor(5);
    alpha.writeText("final.dwg", deletedText);
    waitUntil(() -> containsText(gamma, deletedText));
    runFor(5);
    gamma.setIsolated(true);
    alpha.getDisk().deleteFile("final.dwg");
    alpha.awaitAcknowledged();
    beta.setIsolated(false);
    beta.awaitAcknowledged();

    gamma.setIsolated(false);

    assertThat(
            cluster
                .getWorld()
                .runUntil(
                    () -> {
                      FileStat stat = gamma.listEntries().get(PATH);
                      return stat != null && stat.size() == deletedText.length();
                    },
                    OBSERVATION_PERIOD))
        .as("the deleted version has the old name")
        .isFalse();
    assertEverywhere(Map.of(PATH, "offline edit"));
  }
}
