package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.testkit.ExpectedFailure;
import no.flette.testkit.simulator.SimulatedDevice;
import no.flette.testkit.simulator.SimulatedServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a reader sees while the records of a delete arrive. */
class DeleteOrderScenarioTest extends BaseScenarioTest {
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(20);

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 10, 20, 50, 100, 500, 1000, 1010})
  void renamedDirectoryDoesNotReturnAfterConcurrentDeletes(int delayMillis) throws IOException {
    for (int index = 0; index < 40; index++) {
      alpha.writeText("Draft/" + index, "text " + index);
    }
    syncAfterDelay();
    alpha.getDisk().renamePath("Draft", "Review");
    beta.getDisk().deleteRecursively("Draft");
    syncAfterDelay();
    gamma.getDisk().renamePath("Review", "Final");
    syncAfterDelay();

    beta.getDisk().deleteRecursively("Final");
    cluster.getWorld().runFor(Duration.ofMillis(delayMillis));
    gamma.getDisk().deleteRecursively("Final");

    Map<SimulatedDevice, Set<String>> pathsByDevice = new HashMap<>();
    assertThroughout(() -> {
      for (SimulatedDevice device : cluster.getDevices()) {
        Set<String> paths = device.listEntries().keySet();
        assertThat(pathsByDevice.getOrDefault(device, paths))
            .as("earlier paths of %s", device)
            .containsAll(paths);
        pathsByDevice.put(device, paths);
      }
    });
    assertThat(pathsByDevice.values()).allMatch(Set::isEmpty);
  }

  @ParameterizedTest
  @ValueSource(strings = {"d/e", "d"})
  void fileThatMovesIntoTheSuccessorOfAFileAlwaysHasAName(String deletedPath) throws IOException {
    alpha.writeText("d/e", "replaced");
    writeAndSync(alpha, "b.txt", "moved");
    runFor(5);

    beta.getDisk().deleteRecursively(deletedPath);
    cluster.getWorld().runFor(Duration.ofMillis(300));
    beta.getDisk().createDirectories("d/e");
    beta.getDisk().renamePath("b.txt", "d/e/c.txt");
    alpha.writeText("b.txt", "edited");

    syncAfterDelay();
    assertEverywhere(Map.of("d/e/c.txt", "edited"));
  }

  @Test
  void deleteAwaitsANewNameThatWasQueuedBeforeARestart() throws IOException {
    writeAndSync(alpha, "plan.txt", "first");
    runFor(5);
    beta.setIsolated(true);
    runFor(30);
    String editedText = HexFormat.of().formatHex(createRandomBytes(2_000_000, 1));
    beta.getDisk().renamePath("plan.txt", "plan.md");
    beta.writeText("plan.md", editedText);
    cluster.getWorld().runFor(Duration.ofMillis(900));
    beta.getNode().crashNode();
    cluster.getWorld().getNetwork().limitUplink(beta.getNode(), 200_000);
    beta.setIsolated(false);
    beta.startProcess();

    assertThroughout(() -> assertThat(alpha.listEntries()).isNotEmpty());
    syncAfterDelay();
    assertThat(alpha.listEntries()).containsOnlyKeys("plan.md");
  }

  /** A restore or a remount has given the renamed file another inode. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @ExpectedFailure(messagePart = "is visible")
  void deleteAwaitsANewNameWithItsSizeAndTime(boolean hasInvalidRules) throws IOException {
    String text = HexFormat.of().formatHex(createRandomBytes(100_000, 1));
    writeAndSync(alpha, "plan.txt", text);
    runFor(5);
    if (hasInvalidRules) {
      beta.writeText(".fletteignore", "Payroll\\*\n");
      runFor(5);
    }
    setPaused(beta, !hasInvalidRules);
    cluster.getWorld().getNetwork().limitUplink(beta.getNode(), 50_000);
    long modifiedNanos = beta.getDisk().statPath("plan.txt").modifiedNanos();
    beta.writeText("final.txt", text);
    try (FileHandle file = beta.getDisk().openFile("final.txt", OpenMode.READ_WRITE)) {
      file.setAttributes(modifiedNanos, file.getStat().permissions());
    }
    beta.getDisk().deleteFile("plan.txt");

    Runnable assertVisible = () -> assertThat(containsText(gamma, text)).as("is visible").isTrue();
    assertThroughout(assertVisible);
    setPaused(beta, false);
    beta.writeText(".fletteignore", "Payroll");
    assertThroughout(assertVisible);
    syncAfterDelay();
    assertThat(gamma.listEntries()).containsOnlyKeys(".fletteignore", "final.txt");
  }

  @Test
  void editOfACopyDoesNotPublishTheDirectoryThatAnOpenFileRetains() throws IOException {
    writeAndSync(alpha, "p/x.txt", "open");
    beta.writeText("p/.~lock.x.txt#", "lock");
    runFor(5);
    alpha.getDisk().renamePath("p", "r");
    runFor(5);
    alpha.writeText("p", "file");
    runFor(5);

    beta.writeText(findPath(beta, "file"), "edited copy");
    runFor(5);

    assertThat(alpha.readAllTexts()).containsValue("edited copy");
    assertThat(alpha.listEntries()).doesNotContainKey("p");
  }

  /** The stopped servers give each version other holders. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void overwrittenVersionOfAConflictStaysUntilItsSuccessorArrives(int writerIndex)
      throws IOException {
    writeAndSync(alpha, "new.dwg", "successor");
    for (SimulatedDevice device : cluster.getDevices()) {
      setPaused(device, true);
      device.writeText("plan.dwg", device.getDeviceName());
    }
    for (int index = 0; index < cluster.getDevices().size(); index++) {
      List<SimulatedServer> stopped = cluster.getServers().subList(2 * index, 2 * index + 2);
      stopped.forEach(server -> server.getNode().crashNode());
      setPaused(cluster.getDevice(index), false);
      cluster.getDevice(index).awaitAcknowledged();
      cluster.startServers();
    }
    syncAfterDelay();
    runFor(30);
    SimulatedDevice writer = cluster.getDevice(writerIndex);
    SimulatedDevice reader = cluster.getDevice((writerIndex + 1) % 3);
    String overwrittenText = writer.readText("plan.dwg");
    cluster.getWorld().getNetwork().limitUplink(writer.getNode(), 20_000);

    writer.getDisk().renameReplacing("new.dwg", "plan.dwg");
    waitUntil(() -> !containsText(reader, overwrittenText));
    writer.getNode().crashNode();
    runFor(5);

    assertThat(findPath(reader, "successor")).startsWith("plan");
  }

  private void assertThroughout(Runnable assertion) {
    cluster
        .getWorld()
        .runUntil(
            () -> {
              assertion.run();
              return false;
            },
            OBSERVATION_TIME);
  }
}
