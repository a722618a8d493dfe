package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import no.flette.device.DeviceApi;
import no.flette.device.DeviceConfig;
import no.flette.device.filter.Selection;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExcludedConflictScenarioTest extends BaseScenarioTest {
  private static final String PATH = "archive/plan";

  @BeforeEach
  void createExcludedConflict() throws IOException {
    writeAndSync(alpha, PATH, "base");
    createConflict(PATH);
    gamma.setConfig(
        new DeviceConfig(
            Map.of(SimulatedCluster.FOLDER, new Selection(List.of(), List.of("archive")))));
    gamma.restartProcess();
    cluster.awaitSynced();
    assertThat(gamma.listEntries()).isEmpty();
  }

  @Test
  void resolvesWithoutAFile() throws IOException {
    String expected = beta.readText(PATH);

    keepVersion(gamma, beta);

    cluster.awaitSynced();
    assertThat(alpha.readAllTexts()).isEqualTo(Map.of(PATH, expected));
    assertThat(gamma.listConflicts()).isEmpty();
    assertThat(gamma.listEntries()).isEmpty();
  }

  @Test
  void oppositeChoicesKeepBothVersions() throws IOException {
    List<String> expected = List.copyOf(beta.readAllTexts().values());
    setPaused(alpha, true);

    keepVersion(alpha, alpha);
    keepVersion(gamma, beta);

    setPaused(alpha, false);
    cluster.awaitSynced();
    assertThat(beta.readAllTexts().values()).hasSize(2).containsAll(expected);
  }

  @Test
  void resolutionIsPublishedAgainIfItsSegmentIsLost() throws IOException {
    String expected = beta.readText(PATH);
    var _ =
        gamma
            .getProgram()
            .resolveConflict(SimulatedCluster.FOLDER, PATH, findPath(alpha, expected));
    crashAlphaAtNextCommit();
    wipeServersSequentially();
    assertThat(alpha.listConflicts()).hasSize(1);

    gamma.startProcess();

    cluster.awaitSynced();
    assertThat(alpha.readAllTexts()).isEqualTo(Map.of(PATH, expected));
  }

  @Test
  void refusesToResolveAnIgnoredFileThatANewIndexHasNotMatched() throws IOException {
    writeAndSync(alpha, ".fletteignore", "/archive/");
    beta.writeText(PATH, "ignored edit");
    beta.getNode().crashNode();
    beta.getNode().damageStores();
    beta.getDisk().deleteFile(".flette/journal-v1");
    beta.startProcess();
    syncAfterDelay();
    assertThatThrownBy(() -> resolveConflict(beta, PATH, PATH))
        .hasMessageContaining("has not been compared");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesToKeepALocalFileThatIsNoVersion(boolean isIgnored) throws IOException {
    if (isIgnored) {
      writeAndSync(alpha, ".fletteignore", PATH);
    }
    gamma.writeText(PATH, "merged");
    // An open file is not captured.
    try (FileHandle _ = gamma.getDisk().openFile(PATH, OpenMode.READ_WRITE)) {
      runFor(1);

      assertThatThrownBy(() -> resolveConflict(gamma, PATH, PATH))
          .hasMessageContaining("is no published version");
    }
    cluster.awaitSynced();
    assertThat(alpha.listConflicts()).extracting(DeviceApi.Conflict::path).contains(PATH);
  }

  @Test
  void refusesToResolveAnIgnoredFileThatShowsNoConflict() throws IOException {
    writeAndSync(alpha, "site", "base");
    setPaused(gamma, true);
    setPaused(beta, true);
    gamma.writeText(".fletteignore", "site");
    for (SimulatedDevice author : List.of(alpha, beta)) {
      author.writeText("site", author.toString());
    }
    runFor(5);
    setPaused(beta, false);
    beta.awaitAcknowledged();
    setPaused(gamma, false);
    cluster.awaitSynced();
    assertThatThrownBy(() -> resolveConflict(gamma, "site", "site"))
        .hasMessageContaining("on another device");
  }

  private static void keepVersion(SimulatedDevice device, SimulatedDevice author)
      throws IOException {
    String file =
        device.listConflicts().getFirst().versions().stream()
            .filter(version -> version.device().equals(author.getDeviceName()))
            .findFirst()
            .orElseThrow()
            .file();
    device.awaitResult(
        () -> device.getProgram().resolveConflict(SimulatedCluster.FOLDER, PATH, file));
  }
}
