package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import no.flette.simulation.OperationHook;
import no.flette.testkit.ExpectedFailure;
import no.flette.testkit.simulator.FileBackup;
import org.junit.jupiter.api.Test;

/** The rules of an ignore file that no server has. */
class QueuedRuleScenarioTest extends BaseHistoryScenarioTest {
  @Test
  void restoredQueueIsPublishedWithoutItsIgnoreFileOnDisk() throws IOException {
    syncAfterDelay();
    setPaused(beta, true);
    beta.writeText("d/a", "new");
    runFor(5);
    beta.getDisk().renamePath("d", "e");
    runFor(5);
    beta.writeText(".fletteignore", "secret\n");
    runFor(5);
    beta.writeText("secret", "private");
    runFor(5);
    restoreWithoutIgnoreFile();
    setPaused(beta, false);
    runFor(60);

    assertThat(alpha.readAllTexts()).containsEntry("e/a", "new").doesNotContainKey("secret");
  }

  /** The upload gives the version chunks, which no server serves before its commit. */
  @Test
  void uploadedRulesThatWaitForANewFileDoNotHoldItBack() throws IOException {
    queueUploadedRulesBehindNewFile();
    restoreWithoutIgnoreFile();
    alpha.writeText(".fletteignore", "corrected\n");
    runFor(60);

    assertThat(alpha.readAllTexts()).containsEntry("e/a", "new").doesNotContainKey("secret");
  }

  @Test
  @ExpectedFailure(messagePart = "e/a")
  void uploadedRulesWithoutASpooledCopyDoNotHoldANewFileBack() throws IOException {
    queueUploadedRulesBehindNewFile();
    beta.getNode().crashNode();
    beta.getDisk().deleteRecursively(".flette/files");
    restoreWithoutIgnoreFile();
    alpha.writeText(".fletteignore", "corrected\n");
    runFor(60);

    assertThat(alpha.readAllTexts()).containsEntry("e/a", "new").doesNotContainKey("secret");
  }

  private void queueUploadedRulesBehindNewFile() throws IOException {
    syncAfterDelay();
    setPaused(beta, true);
    beta.writeText("d/a", "new");
    runFor(5);
    beta.getDisk().renamePath("d", "e");
    runFor(5);
    alpha.writeText(".fletteignore", "invalid\\*\n");
    beta.writeText(".fletteignore", "old\n");
    runFor(5);
    setPaused(beta, false);
    runFor(5);
    beta.writeText(".fletteignore", "secret\n");
    runFor(5);
    beta.writeText("secret", "private");
    runFor(5);
    assertThat(alpha.readAllTexts()).doesNotContainKey("e/a");
  }

  private void restoreWithoutIgnoreFile() throws IOException {
    FileBackup backup = new FileBackup(beta.getDisk());
    beta.getNode().crashNode();
    for (String name : beta.getDisk().listNames("")) {
      beta.getDisk().deleteRecursively(name);
    }
    backup.restoreFiles(/* keepsTimestamps= */ false);
    beta.getDisk().deleteFile(".fletteignore");

    beta.startProcess();
  }

  @Test
  void fileIsNotPublishedIfItIsDeletedWithARuleThatWasNeverRead() throws IOException {
    syncAfterDelay();
    beta.getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == OperationHook.Operation.READ && path.equals(".fletteignore")) {
            throw new IOException("injected I/O error");
          }
        });
    beta.writeText(".fletteignore", "secret\n");
    beta.writeText("secret", "private");
    runFor(2);

    beta.getDisk().deleteFile(".fletteignore");
    beta.getDisk().deleteFile("secret");
    syncAfterDelay();

    assertThat(listVersions(alpha, "secret")).as("history of the ignored file").isEmpty();
  }
}
