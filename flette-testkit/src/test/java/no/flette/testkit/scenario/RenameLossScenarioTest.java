package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import no.flette.simulation.FileSystemProfile;
import org.junit.jupiter.api.Test;

/** The old name of a renamed entry is used again, which must not remove any entry. */
class RenameLossScenarioTest extends BaseSpoolScenarioTest {
  /** Exceeds the 1,024 moves of one segment. */
  private static final int FILE_COUNT = 1100;

  @Test
  void interruptedRenameSurvivesTheReplacementOfItsDirectory() throws IOException {
    for (int index = 0; index < FILE_COUNT; index++) {
      alpha.writeText("Draft/" + index % 20 + "/" + index, "");
    }
    syncAfterDelay();
    setPaused(beta, true);
    beta.getDisk().deleteRecursively("Draft");
    runFor(60);
    beta.writeText("Draft/notes", "new");
    runFor(SETTLE_SECONDS);
    alpha.getDisk().renamePath("Draft", "Final");
    waitUntil(() -> gamma.listEntries().containsKey("Final"));
    alpha.getNode().crashNode();
    runFor(2);
    setPaused(beta, false);
    runFor(60);
    alpha.startProcess();
    syncAfterDelay();

    assertThat(
            gamma.readAllTexts().keySet().stream()
                .filter(path -> path.startsWith("Final/"))
                .count())
        .as("count of renamed files")
        .isEqualTo(FILE_COUNT);
    assertThat(gamma.readAllTexts()).containsEntry("Draft/notes", "new");
    assertEverywhere(gamma.readAllTexts());
  }

  @Test
  void renameSurvivesAReplacementWithoutInodeNumbers() throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.WINDOWS);
    renameAndReplaceDirectory();

    assertRenamedFilesSurvive();
  }

  @Test
  void renameSurvivesAReplacementJustBeforeARestart() throws IOException {
    renameAndReplaceDirectory();
    cluster.getWorld().runFor(Duration.ofMillis(700));
    beta.restartProcess();

    assertRenamedFilesSurvive();
  }

  @Test
  void renameSurvivesADetectedReplacement() throws IOException {
    renameAndReplaceDirectory();

    assertRenamedFilesSurvive();
  }

  @Test
  void survivingDirectoryStaysAtAVacatedPath() throws IOException {
    writeAndSync(alpha, "Draft/first", "first");
    runFor(SETTLE_SECONDS);
    alpha.getDisk().renamePath("Draft", "Final");
    syncAfterDelay();
    writeAndSync(alpha, "Draft/sub/old", "old");
    disconnectDevices(Schedule.BETA_OFFLINE);
    beta.writeText("Draft/sub/kept", "kept");
    alpha.getDisk().deleteRecursively("Draft/sub");
    runFor(SETTLE_SECONDS);
    reconnectDevices(Schedule.BETA_OFFLINE);

    beta.getDisk().deleteFile("Draft/sub/kept");
    syncAfterDelay();

    assertThat(beta.listEntries().keySet()).as("paths after the delete").contains("Draft/sub");
    assertThat(gamma.listEntries()).containsKey("Draft/sub");
  }

  @Test
  void renamedFileStaysVisibleBehindALongBacklog() throws IOException {
    writeAndSync(alpha, "plan.dwg", "original");
    runFor(SETTLE_SECONDS);
    gamma.getNode().crashNode();
    // Random names do not compress, so their segments need over 30 s on the slow link.
    for (int index = 0; index < 3000; index++) {
      alpha.writeText("backlog/" + HexFormat.of().formatHex(createRandomBytes(120, index)), "");
    }
    alpha.awaitAcknowledged();
    disconnectDevices(Schedule.ALPHA_OFFLINE);
    alpha.getDisk().renamePath("backlog", "moved");
    alpha.getDisk().renamePath("plan.dwg", "renamed.dwg");
    runFor(SETTLE_SECONDS);
    setPaused(alpha, false);
    runFor(10);
    alpha.writeText("plan.dwg", "new file");
    alpha.awaitAcknowledged();
    cluster.getWorld().getNetwork().limitConnections(gamma.getNode(), 2 << 10);

    gamma.startProcess();

    for (int second = 0; second < 120; second++) {
      runFor(1);
      assertThat(containsText(gamma, "original")).as("renamed version after %d s", second).isTrue();
      assertThat(second < 59 || containsText(gamma, "new file"))
          .as("new file within 60 s")
          .isTrue();
    }
    cluster
        .getWorld()
        .runUntil(() -> gamma.listEntries().containsKey("renamed.dwg"), Duration.ofMinutes(10));
    runFor(SETTLE_SECONDS);
    assertThat(gamma.readText("plan.dwg")).isEqualTo("new file");
    assertThat(findPath(gamma, "original")).isEqualTo("renamed.dwg");
  }

  private void renameAndReplaceDirectory() throws IOException {
    writeAndSync(alpha, "Draft/plan", "plan");
    disconnectDevices(Schedule.ALPHA_OFFLINE);
    alpha.getDisk().renamePath("Draft", "Final");
    beta.getDisk().deleteRecursively("Draft");
    beta.writeText("Draft/notes", "new");
  }

  private void assertRenamedFilesSurvive() throws IOException {
    reconnectDevices(Schedule.ALPHA_OFFLINE);
    assertThat(gamma.readAllTexts()).as("renamed files").containsEntry("Final/plan", "plan");
    assertEverywhere(Map.of("Final/plan", "plan", "Draft/notes", "new"));
  }
}
