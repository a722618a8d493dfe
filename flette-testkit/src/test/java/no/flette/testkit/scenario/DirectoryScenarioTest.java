package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import no.flette.platform.fs.FileOperations;
import no.flette.simulation.FileSystemProfile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryScenarioTest extends BaseScenarioTest {
  @Test
  void directoryAgainstEditedFileKeepsBoth() throws IOException {
    writeAndSync(alpha, "p", "original");
    setPaused(beta, true);
    beta.writeText("p", "edited");
    alpha.getDisk().deleteFile("p");
    alpha.writeText("p/child", "child");
    alpha.awaitAcknowledged();
    setPaused(beta, false);
    assertConflictEverywhere("p", "child", "edited");
    gamma.getDisk().deleteRecursively("p");
    assertEverywhere(Map.of("p", "edited"));
  }

  @Test
  void typeChangesWithoutConcurrencyFlagNothing() throws IOException {
    writeAndSync(alpha, "p/q/child", "child");
    alpha.getDisk().deleteRecursively("p");
    alpha.writeText("p", "file");
    assertThat(
            cluster
                .getWorld()
                .runUntil(() -> beta.getFolderStatus().conflictCount() > 0, Duration.ofSeconds(20)))
        .isFalse();
    assertEverywhere(Map.of("p", "file"));
    alpha.getDisk().deleteFile("p");
    alpha.writeText("p/child", "child");
    assertThat(
            cluster
                .getWorld()
                .runUntil(() -> beta.getFolderStatus().conflictCount() > 0, Duration.ofSeconds(20)))
        .isFalse();
    assertEverywhere(Map.of("p/child", "child"));
  }

  /** The order in which the two directories are examined depends on the seed. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void newChildSurvivesTheDeleteOfItsDirectory(long seed) throws IOException {
    startCluster(seed, SERVER_COUNT, FileSystemProfile.LINUX);
    writeAndSync(alpha, "d/e/old", "old");
    setPaused(beta, true);
    beta.writeText("d/e/new", "new");
    alpha.getDisk().deleteRecursively("d");
    alpha.awaitAcknowledged();
    setPaused(beta, false);
    assertEverywhere(Map.of("d/e/new", "new"));
    gamma.getDisk().deleteRecursively("d");
    assertEverywhere(Map.of());
    assertThat(beta.listEntries()).isEmpty();
  }

  @Test
  void newChildSurvivesTheRenameOfItsDirectory() throws IOException {
    writeAndSync(alpha, "d/old", "old");
    setPaused(beta, true);
    beta.writeText("d/new", "new");
    alpha.getDisk().renamePath("d", "e");
    alpha.awaitAcknowledged();
    setPaused(beta, false);
    assertEverywhere(Map.of("e/new", "new", "e/old", "old"));
  }

  @Test
  void osMetadataDoesNotKeepADirectory() throws IOException {
    writeAndSync(alpha, "d/f", "f");
    beta.writeText("d/.DS_Store", "metadata");
    alpha.getDisk().deleteRecursively("d");
    assertEverywhere(Map.of());
    assertThat(beta.listEntries()).isEmpty();
  }

  @Test
  void ignoredWorkKeepsADirectoryOnlyLocally() throws IOException {
    writeAndSync(alpha, "d/f", "f");
    beta.writeText("d/rescue.sv$", "only copy");
    alpha.getDisk().deleteRecursively("d");
    cluster.awaitSynced();
    beta.restartProcess();
    cluster.awaitSynced();
    assertThat(beta.readAllTexts()).isEqualTo(Map.of("d/rescue.sv$", "only copy"));
    assertThat(alpha.listEntries()).isEmpty();
    beta.getDisk().deleteFile("d/rescue.sv$");
    waitUntil(() -> beta.listEntries().isEmpty());
  }

  @Test
  void deleteOfARetainedDirectoryRemovesItsLaterVersion() throws IOException {
    writeAndSync(alpha, "d/f", "f");
    beta.writeText("d/rescue.sv$", "only copy");
    alpha.getDisk().deleteRecursively("d");
    cluster.awaitSynced();
    writeAndSync(alpha, "d/g", "g");

    beta.getDisk().deleteRecursively("d");

    assertEverywhere(Map.of());
    assertThat(alpha.listEntries()).isEmpty();
  }

  @Test
  void skippedChildIsInstalledWhileTheTaskOfItsDirectoryStaysSuspended() throws IOException {
    fillDiskAfterStartup(beta);
    alpha.writeText("d/f", "child");
    waitUntil(() -> beta.getFolderStatus().blockedCount() == 1);
    // With 9 servers the local directory stays unpublished, which holds its install task.
    cluster.getServers().subList(9, SERVER_COUNT).forEach(server -> server.getNode().crashNode());
    runFor(5);

    beta.getDisk().setUsableBytes(Long.MAX_VALUE / 2);
    beta.getDisk().createDirectory("d");

    waitUntil(() -> containsText(beta, "child"));
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 60);
  }

  @Test
  void excludedFilesKeepTheNewNameOfADeletedDirectory() throws IOException {
    writeFiles(alpha, Map.of("Draft/plan", "plan", "Draft/Scans/site", "site"));
    runFor(3);
    alpha.getDisk().renamePath("Draft", "Final");
    syncAfterDelay();
    restartWithSelection(beta, List.of(), List.of("Final/Scans"));
    syncAfterDelay();

    beta.getDisk().deleteRecursively("Final");
    syncAfterDelay();

    assertThat(alpha.readAllTexts()).isEqualTo(Map.of("Final/Scans/site", "site"));
    alpha.getDisk().deleteRecursively("Final");
    assertEverywhere(Map.of());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void fileThatIsDeletedDuringTheCaptureOfARenameStaysDeleted(int statCount) throws IOException {
    writeAndSync(alpha, "Draft/plan", "plan");
    runFor(3);
    setPaused(beta, true);
    beta.getDisk().deleteRecursively("Draft");
    AtomicInteger remainingCount = new AtomicInteger(statCount);
    alpha
        .getNode()
        .setOperationHook((_, _, path) -> {
          if (path.equals("Draft/plan") && alpha.listEntries().containsKey("Draft")) {
            // This scan marks the row as removed.
            alpha.getDisk().renamePath("Draft", "Final");
          } else if (path.equals("Final/plan") && remainingCount.decrementAndGet() == 0) {
            alpha.getDisk().deleteFile(path);
          }
        });
    alpha.writeText("Draft/plan", "plan");
    runFor(5);
    remainingCount.set(0);
    FileOperations.deleteIfExists(alpha.getDisk(), "Final/plan");
    runFor(5);

    setPaused(beta, false);

    assertEverywhere(Map.of());
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c"})
  void deleteOfARenamedDirectoryIncludesAFileThatIsOpenAtItsOldPath(String openName)
      throws IOException {
    writeFiles(alpha, Map.of("Draft/a.dwg", "a", "Draft/b.dwg", "b", "Draft/c.dwg", "c"));
    beta.writeText("Draft/" + openName + ".dwl", "lock");
    runFor(3);
    alpha.getDisk().renamePath("Draft", "Final");
    runFor(10);
    assertThat(beta.readAllTexts()).containsKey("Final/" + openName + ".dwg");

    beta.getDisk().deleteRecursively("Final");
    runFor(10);
    beta.getDisk().deleteFile("Draft/" + openName + ".dwl");
    runFor(30);

    assertEverywhere(Map.of());
  }
}
