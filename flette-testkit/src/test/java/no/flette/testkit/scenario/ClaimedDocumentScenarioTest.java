package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import no.flette.core.Permissions;
import no.flette.device.DeviceConfig;
import no.flette.device.ondemand.OnDemandFiles;
import no.flette.testkit.simulator.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A claim protects its document, and only that, from its first open. */
class ClaimedDocumentScenarioTest extends BaseClaimScenarioTest {
  @ParameterizedTest
  @CsvSource({"Model, Final, Final/main, 6", "Model/main.txt, Model/final.txt, Model/final, 1"})
  void claimReturnsFromABackupAfterARename(String source, String target, String stem, int saveCount)
      throws IOException {
    createClaimedFile();
    alpha.getDisk().renamePath(source, target);
    syncAfterDelay();
    for (int count = 0; count < saveCount; count++) {
      runFor(5);
      alpha.getDisk().renameReplacing(stem + ".txt", stem + ".bak");
      runFor(3);
      writeAndSync(alpha, stem + ".txt", "save " + count);

      assertClaimedByAlpha(stem + ".txt");
    }
  }

  @Test
  void copyOfAClaimedFileIsWritable() throws IOException {
    createClaimedFile();
    for (String path : new String[] {"copy.txt", "other.txt"}) {
      beta.writeText(path, path.equals("copy.txt") ? beta.readText(PATH) : "other");
      beta.getDisk().setPermissions(path, Permissions.of(Permissions.READ_ONLY));
    }
    syncAfterDelay();
    releaseFile(alpha, PATH, false);

    assertUnclaimed("other.txt");
  }

  @Test
  void absentFileIsReadOnlyBeforeAndAtItsDownload() throws IOException {
    beta.getNode().crashNode();
    beta.setConfig(DeviceConfig.DEFAULT.withCacheBytes(Map.of(SimulatedCluster.FOLDER, 1000L)));
    beta.startProcess();
    createClaimedFile();
    OnDemandFiles files = beta.getProgram().getOnDemandFiles(SimulatedCluster.FOLDER);

    var listed = beta.awaitResult(() -> files.getAbsentEntries().findEntry(PATH)).entry();
    beta.awaitResult(() -> files.fetchPath(PATH));

    assertThat(Objects.requireNonNull(listed).permissions().isReadOnly()).isTrue();
    assertThat(listReadOnlyPaths(beta)).containsExactly(PATH);
  }
}
