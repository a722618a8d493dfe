package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import no.flette.core.Permissions;
import no.flette.grid.proto.Frame;
import no.flette.grid.proto.PutCheckpoint;
import no.flette.grid.trust.Checkpoints;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.FileSystemProfile;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;

/** Directories that are too large to move in one task, and records that no path shows. */
class ProjectionScenarioTest extends BaseScenarioTest {
  private static final int FILE_COUNT = 700;
  private static final int RETENTION_SECONDS = 30;

  @Test
  void renameOfALargeDirectoryMovesTheFilesOfOtherDevices() throws IOException {
    writeFiles(alpha, createTree("Draft", "text"));
    Set<Long> inodes = listFileInodes(beta);

    alpha.getDisk().renamePath("Draft", "Final");

    assertEverywhere(createTree("Final", "text"));
    assertThat(listFileInodes(beta)).isEqualTo(inodes);
    assertThat(beta.listEntries()).doesNotContainKey("Draft");
  }

  @Test
  void swapOfLargeDirectoriesCreatesNoConflictCopy() throws IOException {
    writeFiles(alpha, createTree("A", "first"));
    writeFiles(alpha, createTree("B", "second"));
    beta.getNode().crashNode();
    for (List<String> rename : List.of(List.of("A", "C"), List.of("B", "A"), List.of("C", "B"))) {
      alpha.getDisk().renamePath(rename.getFirst(), rename.getLast());
      alpha.awaitAcknowledged();
    }
    Set<String> accessedPaths = new HashSet<>();
    beta.getNode().setOperationHook((_, _, path) -> accessedPaths.add(path));

    beta.startProcess();

    Map<String, String> expected = createTree("B", "first");
    expected.putAll(createTree("A", "second"));
    assertEverywhere(expected);
    assertThat(accessedPaths).isNotEmpty().noneMatch(path -> path.contains(".conflict-"));
  }

  @Test
  void excludedSubdirectoryFollowsTheRenameOfALargeDirectory() throws IOException {
    writeFiles(alpha, createTree("Draft/Scans", "scan"));
    restartWithSelection(beta, List.of(), List.of("Draft/Scans"));
    syncAfterDelay();

    alpha.getDisk().renamePath("Draft", "Final");
    syncAfterDelay();

    assertThat(beta.listEntries()).containsOnlyKeys("Final");
  }

  @Test
  void chmodOfADeletedFileIsCollectedAfterTheRetention() throws IOException {
    startCluster(
        new SimulatedCluster(1, SERVER_COUNT, 3, Duration.ofSeconds(RETENTION_SECONDS)),
        FileSystemProfile.LINUX);
    List<PutCheckpoint> checkpoints = new ArrayList<>();
    cluster
        .getWorld()
        .getNetwork()
        .addFrameObserver((_, _, _, message) -> {
          if (((Frame) message).getRequest().hasPutCheckpoint()) {
            checkpoints.add(((Frame) message).getRequest().getPutCheckpoint());
          }
        });
    writeAndSync(alpha, "plan", "text");
    beta.setIsolated(true);
    try (FileHandle file = beta.getDisk().openFile("plan", OpenMode.READ_WRITE)) {
      file.setAttributes(
          beta.listEntries().get("plan").modifiedNanos(), Permissions.of(Permissions.OWNER_ONLY));
    }
    alpha.getDisk().deleteFile("plan");
    runFor(5);
    beta.setIsolated(false);

    saveEverySecond(RETENTION_SECONDS - 5);
    assertThat(Checkpoints.parseCheckpoint(checkpoints.getLast().getCheckpoint()).entryCount())
        .isEqualTo(2);

    saveEverySecond(5 * RETENTION_SECONDS);
    assertThat(Checkpoints.parseCheckpoint(checkpoints.getLast().getCheckpoint()).entryCount())
        .isEqualTo(1);
    assertEverywhere(Map.of("clock", "1"));
  }

  private void saveEverySecond(int seconds) throws IOException {
    for (int remaining = seconds; remaining > 0; remaining--) {
      alpha.writeText("clock", String.valueOf(remaining));
      runFor(1);
    }
  }

  private static Map<String, String> createTree(String root, String text) {
    Map<String, String> texts = new TreeMap<>();
    for (int number = 0; number < FILE_COUNT; number++) {
      texts.put(root + "/d" + number % 5 + "/" + number, text + " " + number);
    }
    return texts;
  }

  private static Set<Long> listFileInodes(SimulatedDevice device) throws IOException {
    return device.listEntries().values().stream()
        .filter(stat -> stat.type() == FileStat.Type.FILE)
        .map(FileStat::inode)
        .collect(Collectors.toSet());
  }
}
