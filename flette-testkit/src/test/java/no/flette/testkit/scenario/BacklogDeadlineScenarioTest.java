package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import no.flette.simulation.DelayRange;
import no.flette.simulation.FileSystemProfile;
import no.flette.testkit.simulator.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The 60 s of P5 also apply to a version that was acknowledged just before a device started. */
class BacklogDeadlineScenarioTest extends BaseScenarioTest {
  private static final int BACKLOG_FILE_COUNT = 3000;
  private static final int BYTES_PER_SECOND = 1 << 10;

  @Test
  void newDeviceListsARecentVersionBeforeItsBacklog() throws IOException {
    gamma.getNode().wipeDisks();
    // Random names do not compress, so the metadata needs minutes on the slow link.
    for (int index = 0; index < BACKLOG_FILE_COUNT; index++) {
      alpha.writeText("backlog/" + HexFormat.of().formatHex(createRandomBytes(120, index)), "");
    }
    alpha.awaitAcknowledged();
    alpha.writeText("plan", "recent");
    alpha.awaitAcknowledged();
    cluster.getWorld().getNetwork().limitConnections(gamma.getNode(), BYTES_PER_SECOND);
    gamma.startProcess();

    boolean isListed =
        cluster.getWorld().runUntil(() -> containsText(gamma, "recent"), Duration.ofSeconds(60));

    cluster.getWorld().getNetwork().healPartitions();
    cluster.awaitSynced();
    assertThat(gamma.readText("plan")).isEqualTo("recent");
    assertThat(isListed).as("recent version listed within 60 s").isTrue();
  }

  /** The checkpoint that follows the backlog also covers the recent saves. */
  @ParameterizedTest
  @ValueSource(strings = {"new", "rebuilding", "far behind"})
  void deviceListsRecentSavesBeforeACheckpoint(String kind) throws IOException {
    startCluster(
        new SimulatedCluster(1, SERVER_COUNT, 3, Duration.ofSeconds(40)), FileSystemProfile.LINUX);
    writeAndSync(alpha, "d/plan", "original");
    runFor(5);
    switch (kind) {
      case "new" -> gamma.getNode().wipeDisks();
      case "rebuilding" -> gamma.wipeIndexOfCopiedRoot();
      default -> gamma.getNode().crashNode();
    }
    runFor(5);
    alpha.writeText("d/plan", "recent edit");
    alpha.writeText("notes", "recent file");
    alpha.awaitAcknowledged();
    for (int index = 0; index < BACKLOG_FILE_COUNT; index++) {
      alpha.writeText("backlog/" + HexFormat.of().formatHex(createRandomBytes(120, index)), "");
    }
    alpha.awaitAcknowledged();
    runFor(20);
    cluster.getWorld().getNetwork().limitConnections(gamma.getNode(), BYTES_PER_SECOND);

    gamma.startProcess();

    assertThat(
            cluster
                .getWorld()
                .runUntil(
                    () -> containsText(gamma, "recent edit") && containsText(gamma, "recent file"),
                    Duration.ofSeconds(35)))
        .isTrue();
    cluster.getWorld().getNetwork().healPartitions();
    cluster.awaitSynced();
    assertThat(gamma.readAllTexts()).isEqualTo(alpha.readAllTexts());
    assertThat(gamma.listConflicts()).isEmpty();
  }

  /** The import exceeds the 16,384 installs that a device plans at once. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesDoNotWaitForTheDownloadsOfAnImport(boolean restarts) throws IOException {
    for (int index = 0; index < 200; index++) {
      alpha.writeText("old/" + index, "old " + index);
    }
    syncAfterDelay();
    beta.getNode().crashNode();
    cluster.getWorld().getNetwork().limitDownlink(gamma.getNode(), 64 << 10);
    for (int index = 0; index < 20_000; index++) {
      alpha
          .getDisk()
          .writeFile("import/%d/%d".formatted(index / 500, index), createRandomBytes(3000, index));
    }
    alpha.awaitAcknowledged();
    alpha.getDisk().deleteRecursively("old");
    alpha.awaitAcknowledged();
    if (restarts) {
      gamma.getNode().crashNode();
      gamma.startProcess();
    }

    runFor(60);

    assertThat(gamma.listEntries().keySet())
        .hasSizeLessThan(2000)
        .noneMatch(path -> path.startsWith("old"));
  }

  /** Only the history has the version of the deleted file. The hashing takes over 60 s. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesDoNotWaitForTheHashingOfARebuild(boolean isJoin) throws IOException {
    beta.getNode().crashNode();
    for (int index = 0; index < 6000; index++) {
      alpha.writeText("d%d/%d".formatted(index / 100, index), "text " + index);
    }
    alpha.writeText("old/deleted", "deleted");
    alpha.awaitAcknowledged();
    gamma.awaitSynced();
    gamma.wipeIndexAndJournal();
    if (isJoin) {
      gamma.getDisk().deleteRecursively(".flette");
    }
    gamma.writeText("old/new", "new");
    alpha.getDisk().deleteRecursively("old");
    alpha.awaitAcknowledged();
    gamma.getNode().setWorkDelay(DelayRange.of(Duration.ofMillis(300), Duration.ofMillis(300)));
    gamma.startProcess();

    runFor(60);

    assertThat(gamma.getDisk().statPath("old/deleted")).isNull();
    assertThat(alpha.getDisk().statPath("old/new")).as("published after the hashing").isNull();
    gamma.awaitSynced();
    alpha.awaitSynced();
    assertThat(gamma.readAllTexts())
        .hasSize(6001)
        .containsEntry("old/new", "new")
        .isEqualTo(alpha.readAllTexts());
  }

  @Test
  void slowDiskDelaysNoEditBeyondTheDeadline() throws IOException {
    writeAndSync(alpha, "plan", "original");
    gamma.getNode().setWorkDelay(DelayRange.of(Duration.ofSeconds(3), Duration.ofSeconds(4)));
    alpha.writeText("plan", "edit");
    alpha.awaitAcknowledged();

    runFor(60);

    assertThat(gamma.readText("plan")).isEqualTo("edit");
  }

  /** The random names alone need 66 s on this link, so no order lists all of them within 60 s. */
  @Test
  void importWhoseNamesNeedOverAMinuteArrivesWithinThree() throws IOException {
    int bytesPerSecond = 16 << 10;
    int fileCount = 9000;
    beta.getNode().crashNode();
    gamma.getNode().wipeDisks();
    for (int index = 0; index < fileCount; index++) {
      alpha.writeText("backlog/" + HexFormat.of().formatHex(createRandomBytes(120, index)), "");
    }
    alpha.awaitAcknowledged();
    cluster.getWorld().getNetwork().limitDownlink(gamma.getNode(), bytesPerSecond);

    gamma.startProcess();
    runFor(180);

    assertThat(gamma.listEntries()).hasSize(fileCount + 1);
  }
}
