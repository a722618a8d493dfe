package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import no.flette.device.work.BlockedPath;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.DelayRange;
import no.flette.simulation.OperationHook;
import no.flette.simulation.OperationHook.Operation;
import no.flette.simulation.SimulatedNode;
import org.junit.jupiter.api.Test;

/** A change that waits for another step never proceeds by a timeout. Its path is reported. */
class SlowCaptureScenarioTest extends BaseScenarioTest {
  /** The scan of this path takes about 2 minutes on a slow disk. */
  private static final String DEEP_PATH = "deep/".repeat(120) + "plan.dwg";

  @Test
  void directoryAtTheOldNameWaitsForASlowScanForTheNewName() throws IOException {
    writeDeepTree();
    beta.getNode().crashNode();
    beta.getDisk().renamePath("plan.dwg", DEEP_PATH);
    beta.writeText("plan.dwg/new", "new");
    startBetaSlowly();

    assertOldNameOutlastsScan();
  }

  @Test
  void deleteInARebuildWaitsForASlowScanForTheNewName() throws IOException {
    writeDeepTree();
    beta.wipeIndexAndJournal();
    startBetaSlowly();
    runFor(30);
    beta.getDisk().renamePath("plan.dwg", DEEP_PATH);

    assertOldNameOutlastsScan();
  }

  @Test
  void deleteInARebuildWaitsForTheCaptureOfAnIndexedNewName() throws IOException {
    String sourcePath = "deep/".repeat(10) + "plan.dwg";
    writeFiles(alpha, Map.of(sourcePath, "moved", DEEP_PATH, "other"));
    runFor(5);
    beta.wipeIndexAndJournal();
    beta.writeText("target.dwg", "unmatched");
    startBetaSlowly();
    runFor(50);
    beta.getNode().crashNode();
    beta.getDisk().renameReplacing(sourcePath, "target.dwg");
    beta.startProcess();
    runFor(50);

    // The open handle delays the capture of the new name.
    try (FileHandle _ = beta.getDisk().openFile("target.dwg", OpenMode.READ_WRITE)) {
      beta.getNode().setWorkDelay(SimulatedNode.DEFAULT_WORK_DELAY);
      assertStaysOnGamma("moved", 60);
    }
    assertEverywhere(beta.readAllTexts());
  }

  @Test
  void renameOutlastsAFailingDirectorySync() throws IOException {
    writeAndSync(alpha, "D/a", "first");
    runFor(5);
    setPaused(alpha, true);
    alpha.writeText("D/a", "edit");
    failOperation(Operation.SYNC, "D");
    beta.getDisk().renamePath("D/a", "D/b");
    runFor(40);
    assertReported("D/b");

    beta.getNode().setOperationHook(OperationHook.NONE);
    runFor(30);
    setPaused(alpha, false);
    assertEverywhere(Map.of("D/b", "edit"));
    assertThat(beta.getFolderStatus().blocked()).isEmpty();
  }

  @Test
  void installWithAFailingDirectorySyncIsReported() throws IOException {
    writeAndSync(alpha, "D/a", "first");
    runFor(5);
    failOperation(Operation.SYNC, "D");
    alpha.writeText("D/a", "edit");
    runFor(40);
    assertReported("D/a");

    beta.getNode().setOperationHook(OperationHook.NONE);
    assertEverywhere(Map.of("D/a", "edit"));
    assertThat(beta.getFolderStatus().blocked()).isEmpty();
  }

  @Test
  void installWithAnUnknownOutcomeIsReported() throws IOException {
    writeAndSync(alpha, "D/a", "first");
    runFor(5);
    beta.getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == Operation.REPLACE && path.equals("D/a")) {
            failOperation(Operation.STAT, ".flette/");
          }
        });
    alpha.writeText("D/a", "edit");
    runFor(40);
    assertReported("D/a");

    beta.getNode().setOperationHook(OperationHook.NONE);
    assertEverywhere(Map.of("D/a", "edit"));
    assertThat(beta.getFolderStatus().blocked()).isEmpty();
  }

  private void writeDeepTree() throws IOException {
    writeFiles(alpha, Map.of("plan.dwg", "moved", DEEP_PATH + ".txt", "other"));
    runFor(5);
  }

  private void startBetaSlowly() throws IOException {
    beta.getNode().setWorkDelay(DelayRange.of(Duration.ofMillis(400), Duration.ofMillis(500)));
    beta.startProcess();
  }

  private void assertOldNameOutlastsScan() throws IOException {
    assertStaysOnGamma("moved", 60);
    assertReported("plan.dwg");
    beta.getNode().setWorkDelay(SimulatedNode.DEFAULT_WORK_DELAY);
    assertStaysOnGamma("moved", 30);
    assertEverywhere(beta.readAllTexts());
    assertThat(beta.getFolderStatus().blocked()).isEmpty();
  }

  private void failOperation(Operation failing, String pathPrefix) {
    beta.getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == failing && path.startsWith(pathPrefix)) {
            throw new IOException("injected failure of " + operation + " on " + path);
          }
        });
  }

  private void assertReported(String path) {
    assertThat(beta.getFolderStatus().blocked()).extracting(BlockedPath::path).contains(path);
  }

  private void assertStaysOnGamma(String text, int seconds) {
    assertThat(
            cluster
                .getWorld()
                .runUntil(() -> !containsText(gamma, text), Duration.ofSeconds(seconds)))
        .as("gamma has no file with the text " + text)
        .isFalse();
  }
}
