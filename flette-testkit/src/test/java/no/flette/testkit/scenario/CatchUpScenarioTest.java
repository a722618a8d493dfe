package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import no.flette.device.journal.RecoveryJournal;
import no.flette.simulation.FileSystemProfile;
import no.flette.testkit.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** {@code gamma} reads a backlog over a slow link, while {@code alpha} saves (P5). */
class CatchUpScenarioTest extends BaseScenarioTest {
  private static final int BACKLOG_FILE_COUNT = 2000;
  private static final int BYTES_PER_SECOND = 4 << 10;

  private final Map<String, String> expected = new TreeMap<>();

  @Test
  void newVersionPrecedesTheCheckpointOnANewDevice() throws IOException {
    gamma.getNode().wipeDisks();
    writeBacklog();
    runFor(200);

    startOnSlowLink();
    writeExpected("new/file", "created");

    waitUntil(() -> containsText(gamma, "created"));
    finishCatchUp();
  }

  @Test
  void editOfAVersionThatOvertookTheCheckpointReplacesItsPredecessors() throws IOException {
    writeExpected("plan", "first");
    cluster.awaitSynced();
    gamma.getNode().crashNode();
    writeExpected("plan", "second");
    writeBacklog();
    runFor(200);

    startOnSlowLink();
    writeExpected("plan", "third");
    waitUntil(() -> containsText(gamma, "third"));
    runFor(1);

    gamma.writeText("plan", "fourth");
    expected.put("plan", "fourth");

    waitUntil(() -> containsText(alpha, "fourth"));
    finishCatchUp();
  }

  /** The directory's own record in the checkpoint outranks the chain of the new version. */
  @Test
  @ExpectedFailure(messagePart = "the earlier name is shown")
  void newDeviceNeverShowsTheEarlierNameOfARenamedDirectory() throws IOException {
    gamma.getNode().wipeDisks();
    writeExpected("Draft/plan", "plan");
    writeBacklog();
    runFor(200);
    alpha.getDisk().renamePath("Draft", "Final");
    for (int index = 0; index < 100; index++) {
      writeExpected("later/" + HexFormat.of().formatHex(createRandomBytes(120, index)), "");
    }

    startOnSlowLink();
    writeExpected("Final/new", "created");
    waitUntil(() -> containsText(gamma, "created"));

    for (int step = 0; step < 2000 && !containsText(gamma, "plan"); step++) {
      cluster.getWorld().runFor(Duration.ofMillis(200));
      assertThat(gamma.getDisk().statPath("Draft")).as("the earlier name is shown").isNull();
    }
  }

  @Test
  void newVersionPrecedesTheCheckpointDuringARebuild() throws IOException {
    writeExpected("plan", "first");
    cluster.awaitSynced();
    gamma.wipeIndexOfCopiedRoot();
    writeBacklog();
    runFor(200);

    startOnSlowLink();
    writeExpected("plan", "second");
    writeExpected("new/file", "created");

    waitUntil(() -> containsText(gamma, "second") && containsText(gamma, "created"));
    finishCatchUp();
  }

  /**
   * The stale writer's record leaves {@code "deleted"} live until the replay reaches its delete.
   */
  @Test
  void rebuildShowsANewVersionWithoutASiblingThatTheUnreadLogDeletes() throws IOException {

    writeExpected("kept", "kept");
    writeAndSync(alpha, "plan", "original");
    beta.getNode().crashNode();
    writeAndSync(alpha, "plan", "deleted");
    writeBacklog();
    alpha.getDisk().deleteFile("plan");
    cluster.awaitSynced();
    alpha.getNode().crashNode();
    gamma.wipeIndexOfCopiedRoot();

    startOnSlowLink();
    beta.writeText("plan", "concurrent");
    expected.put("plan", "concurrent");
    beta.startProcess();

    waitUntil(() -> gamma.listEntries().containsKey("plan"));
    assertThat(gamma.getFolderStatus().fileCount()).isLessThan(BACKLOG_FILE_COUNT);
    assertThat(gamma.readText("plan")).isEqualTo("concurrent");
    assertThat(containsText(gamma, "deleted")).isFalse();
    alpha.startProcess();
    finishCatchUp();
  }

  /** An idle connection is no evidence that the feeds have sent their backlog. */
  @Test
  void rebuildDoesNotShowAFileThatTheLogAfterTheCheckpointDeletes() throws IOException {
    writeExpected("kept", "kept");
    alpha.writeText("deleted", "");
    writeBacklog();
    runFor(200);
    alpha.getDisk().deleteFile("deleted");
    cluster.awaitSynced();
    gamma.wipeIndexOfCopiedRoot();
    gamma.getDisk().deleteFile(RecoveryJournal.PATH);

    gamma.startProcess();
    waitUntil(() -> gamma.getFolderStatus().fileCount() > 0);
    gamma.setIsolated(true);
    runFor(45);

    assertThat(gamma.listEntries()).doesNotContainKey("deleted");
    gamma.setIsolated(false);
    assertEverywhere(expected);
  }

  @Test
  void rebuildWithoutABarrierShowsWhatWasWrittenAfterTheLoss() throws IOException {
    startCluster(1, 14, FileSystemProfile.LINUX);
    writeAndSync(alpha, "kept", "kept");
    runFor(5);
    gamma.wipeIndexOfCopiedRoot();
    cluster.getServers().subList(10, 14).forEach(server -> server.getNode().crashNode());
    runFor(5);
    writeExpected("new", "created");
    cluster.getServers().subList(3, 10).forEach(server -> server.getNode().crashNode());
    gamma.writeText("unexplained", "local");

    gamma.startProcess();

    waitUntil(() -> containsText(gamma, "created"));
  }

  @Test
  void rebuildWithoutABarrierKeepsAFileWhoseSuccessorIsHidden() throws IOException {
    startCluster(1, 14, FileSystemProfile.LINUX);
    cluster.getServers().subList(10, 14).forEach(server -> server.getNode().crashNode());
    writeAndSync(alpha, "plan", "first");
    setPaused(gamma, true);
    writeExpected("plan", "second");
    runFor(5);
    gamma.wipeIndexOfCopiedRoot();
    // The log of shown versions is then newer than the successor.
    gamma.getDisk().writeFile(RecoveryJournal.PATH, gamma.getDisk().readFile(RecoveryJournal.PATH));
    cluster.getServers().subList(3, 10).forEach(server -> server.getNode().crashNode());

    gamma.startProcess();
    runFor(60);

    assertThat(gamma.readAllTexts()).isEqualTo(Map.of("plan", "first"));
    cluster.startServers();
    assertEverywhere(expected);
  }

  @Test
  void waitForSyncCoversTheInstallsThatALongReplayPostpones() throws IOException {
    beta.getNode().crashNode();
    gamma.getNode().crashNode();
    int fileCount = 18_000;
    for (int index = 0; index < fileCount; index++) {
      alpha.writeText(index / 100 + "/" + index, "");
    }
    alpha.awaitAcknowledged();

    gamma.startProcess();
    gamma.awaitSynced();

    assertThat(gamma.readAllTexts()).hasSize(fileCount);
  }

  /** Random names do not compress, so the metadata needs many seconds on the slow link. */
  private void writeBacklog() throws IOException {
    for (int index = 0; index < BACKLOG_FILE_COUNT; index++) {
      String path = "backlog/" + HexFormat.of().formatHex(createRandomBytes(120, index));
      alpha.writeText(path, "");
      expected.put(path, "");
    }
    alpha.awaitAcknowledged();
  }

  private void startOnSlowLink() throws IOException {
    cluster.getWorld().getNetwork().limitConnections(gamma.getNode(), BYTES_PER_SECOND);

    gamma.startProcess();
    cluster.getWorld().runFor(Duration.ofSeconds(2));
  }

  private void writeExpected(String path, String text) throws IOException {
    alpha.writeText(path, text);
    alpha.awaitAcknowledged();
    expected.put(path, text);
  }

  private void finishCatchUp() throws IOException {
    assertThat(gamma.getFolderStatus().fileCount())
        .as("files listed before the catch-up ends")
        .isLessThan(BACKLOG_FILE_COUNT);
    cluster.getWorld().getNetwork().healPartitions();
    assertEverywhere(expected);
  }
}
