package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import no.flette.core.Permissions;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.ExpectedFailure;
import no.flette.testkit.simulator.FileBackup;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The home of beta is copied or restored after it has evicted two files, one of them owner-only.
 */
class CopiedEvictionScenarioTest extends BaseOnDemandScenarioTest {
  @BeforeEach
  void evictFiles() throws IOException {
    writeFiles(alpha, Map.of("notes", "first", "salary", "first"));
    alpha.getDisk().setPermissions("salary", Permissions.of(Permissions.OWNER_ONLY));
    syncAfterDelay();
    restartWithCache(1000);
    runCommand(files -> files.freePath(""));
    runFor(5);
    assertThat(beta.readAllTexts()).isEmpty();
    beta.getNode().crashNode();
  }

  @Test
  void savesReplaceTheEvictedVersionsAndKeepTheirModes() throws IOException {
    copyHome();
    beta.startProcess();
    syncAfterDelay();
    setPaused(beta, true);
    alpha.getDisk().deleteFile("salary");
    beta.writeText("notes", "second");
    beta.writeText("salary", "second");
    runFor(5);
    setPaused(beta, false);
    syncAfterDelay();
    assertThat(alpha.readAllTexts()).isEqualTo(Map.of("notes", "second", "salary", "second"));
    assertOwnerOnly("salary");
  }

  @Test
  void saveBeforeTheFirstStartKeepsItsMode() throws IOException {
    copyHome();
    alpha.getDisk().deleteFile("salary");
    beta.writeText("salary", "second");
    beta.setIsolated(true);
    beta.startProcess();
    runFor(10);
    beta.setIsolated(false);
    syncAfterDelay();
    assertOwnerOnly("salary");
  }

  @Test
  @ExpectedFailure(messagePart = "conflict")
  void saveBeforeTheFirstStartReplacesTheEvictedVersion() throws IOException {
    copyHome();
    beta.writeText("notes", "second");
    beta.startProcess();
    syncAfterDelay();
    assertThat(alpha.readAllTexts()).isEqualTo(Map.of("notes", "second", "salary", "first"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fileThatWasFetchedAfterABackupIsNoSave(boolean isRootReplaced) throws IOException {
    FileBackup files = new FileBackup(beta.getDisk());
    SimulatedNode.Snapshot state = beta.getNode().takeSnapshot();
    beta.startProcess();
    writeAndSync(alpha, "notes", "second");
    fetchPath("notes");
    beta.getNode().crashNode();
    alpha.getDisk().deleteFile("notes");
    runFor(5);
    beta.getNode().restoreStores(state);
    if (isRootReplaced) {
      beta.getDisk().replaceRoot();
      beta.writeText("notes", "second");
    }
    files.restoreFiles(true);
    assertThat(beta.readAllTexts()).containsEntry("notes", "second");
    beta.setIsolated(true);
    beta.startProcess();
    runFor(60);
    beta.setIsolated(false);
    syncAfterDelay();
    assertThat(alpha.readAllTexts()).isEqualTo(Map.of("salary", "first"));
  }

  private void copyHome() throws IOException {
    FileBackup files = new FileBackup(beta.getDisk());
    beta.getNode().restoreStores(beta.getNode().takeSnapshot());
    beta.getDisk().replaceRoot();
    files.restoreFiles(true);
    runFor(5);
  }

  private void assertOwnerOnly(String path) {
    assertThat(Objects.requireNonNull(alpha.listEntries().get(path)).permissions().isOwnerOnly())
        .as("whether %s is owner-only", path)
        .isTrue();
  }
}
