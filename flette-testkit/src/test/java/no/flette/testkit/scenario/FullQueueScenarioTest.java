package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import no.flette.core.PathKeys;
import no.flette.device.DeviceConfig;
import no.flette.device.engine.ChangeDiscarder;
import no.flette.device.filter.LocklessTypes;
import no.flette.device.history.HistoryApi;
import no.flette.simulation.DelayRange;
import no.flette.simulation.OperationHook;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A full queue of local changes stops no watch, rename or unrelated change. */
class FullQueueScenarioTest extends BaseScenarioTest {
  private static final int CHANGE_LIMIT = 40;
  private static final int FILE_COUNT = 1500;

  @BeforeEach
  void limitQueue() throws IOException {
    beta.setConfig(new DeviceConfig(Map.of(), LocklessTypes.DEFAULT, (_, _) -> {}, CHANGE_LIMIT));
    beta.restartProcess();
    cluster.awaitSynced();
  }

  @Test
  void offlineSavesAfterARestartReachTheHistory() throws IOException {
    String path = "site/2027/january/notes/plan";
    writeAndSync(beta, path, "0");
    setPaused(beta, true);
    beta.getNode().crashNode();
    createProject(beta);
    beta.startProcess();
    runFor(10);
    for (String text : List.of("11", "222", "3333")) {
      beta.writeText(path, text);
      runFor(4);
    }
    setPaused(beta, false);
    cluster.awaitSynced();

    assertThat(
            alpha
                .awaitResult(() ->
                    alpha.getProgram().getHistory(SimulatedCluster.FOLDER).readHistory(path, 10))
                .versions())
        .extracting(HistoryApi.HistoryEntry::size)
        .containsExactly(4L, 3L, 2L, 1L);
    assertThat(alpha.readAllTexts()).hasSize(FILE_COUNT + 1);
  }

  @ParameterizedTest
  @CsvSource({"archive, true", "sorted, true", "sorted, false"})
  void largeMoveTakesConcurrentEditsAlong(String target, boolean isStopped) throws IOException {
    createProject(beta);
    syncAfterDelay();
    if (isStopped) {
      beta.getNode().crashNode();
    } else {
      setPaused(alpha, true);
    }
    Map<String, String> expected = new TreeMap<>();
    for (int index = 0; index < FILE_COUNT; index++) {
      String newPath = target + "/" + index % 100 + "/" + index;
      boolean isEdited = index % 17 == 0;
      if (isEdited) {
        alpha.writeText(getPath(index), "edit " + index);
      }
      beta.getDisk().createDirectories(PathKeys.getParent(newPath));
      beta.getDisk().renamePath(getPath(index), newPath);
      expected.put(newPath, (isEdited ? "edit " : "original ") + index);
    }
    cluster.startAll();
    beta.awaitAcknowledged();
    setPaused(alpha, false);
    syncAfterDelay();

    assertEverywhere(expected);
  }

  /** The deferred scan of the new names overtakes that of the old ones. */
  @Test
  void newNameWaitsForTheRunningScanOfADeferredDirectory() throws IOException {
    int fileCount = 600;
    IntFunction<String> getOldPath =
        index -> (index < fileCount / 2 ? "project/" : "project/a/b/") + index;
    for (int index = 0; index < fileCount; index++) {
      alpha.writeText(getOldPath.apply(index), "original " + index);
    }
    alpha.getDisk().createDirectories("sorted/by/type/and/size");
    syncAfterDelay();
    beta.getNode().crashNode();
    setPaused(alpha, true);
    Map<String, String> expected = new TreeMap<>();
    for (int index = 0; index < fileCount; index++) {
      alpha.writeText(getOldPath.apply(index), "edit " + index);
      beta.getDisk().renamePath(getOldPath.apply(index), "sorted/by/type/and/size/" + index);
      expected.put("sorted/by/type/and/size/" + index, "edit " + index);
    }
    runFor(5);
    beta.startProcess();
    cluster.getWorld().runFor(Duration.ofMillis(800));
    delayListingsOfProject();
    runFor(120);
    beta.getNode().setOperationHook(OperationHook.NONE);
    beta.getNode().setWorkDelay(SimulatedNode.DEFAULT_WORK_DELAY);
    setPaused(alpha, false);

    assertEverywhere(expected);
  }

  /** A worker's result is delayed by the node's work delay at the end of that work. */
  private void delayListingsOfProject() {
    DelayRange delay = DelayRange.of(Duration.ofSeconds(3), Duration.ofSeconds(3));
    beta.getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == OperationHook.Operation.LIST && path.startsWith("project/")) {
            beta.getNode().setWorkDelay(delay);
            cluster
                .getWorld()
                .scheduleTask(
                    Duration.ZERO,
                    () -> beta.getNode().setWorkDelay(SimulatedNode.DEFAULT_WORK_DELAY));
          }
        });
  }

  @Test
  void jobThatAppendsToALogHoldsNoLargeDelete() throws IOException {
    createProject(beta);
    syncAfterDelay();
    beta.getDisk().deleteRecursively("project");
    for (int index = 0; index < 1500; index++) {
      beta.writeText("render.log", "line " + index);
      cluster.getWorld().runFor(Duration.ofMillis(30));
    }

    assertThat(alpha.readAllTexts()).containsOnlyKeys("render.log");
  }

  @Test
  void removalOfTheRootDeletesNothing() throws IOException {
    createProject(beta);
    syncAfterDelay();
    for (int index = 0; index < FILE_COUNT; index++) {
      beta.getDisk().deleteFile(getPath(index));
      cluster.getWorld().runFor(Duration.ofMillis(30));
    }
    beta.getDisk().deleteRecursively(".flette");
    runFor(60);

    assertThat(alpha.readAllTexts()).hasSize(FILE_COUNT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "template"})
  void discardEndsOnAReadOnlyDevice(String root) throws IOException {
    writeAndSync(alpha, "template", "shared");
    changeMembership(edit -> edit.grantAccess(beta.getDeviceName(), getFolderId(), false));
    beta.getNode().crashNode();
    createProject(beta);
    beta.writeText("template", "local edit");
    beta.startProcess();
    runFor(10);

    ChangeDiscarder.Result result =
        beta.awaitResult(() -> beta.getProgram().discardChanges(SimulatedCluster.FOLDER, root));
    runFor(10);

    assertThat(result.failuresByPath()).isEmpty();
    assertThat(beta.readAllTexts())
        .containsEntry("template", "shared")
        .hasSize(root.isEmpty() ? 1 : FILE_COUNT + 1);
  }

  private static void createProject(SimulatedDevice device) throws IOException {
    for (int index = 0; index < FILE_COUNT; index++) {
      device.writeText(getPath(index), "original " + index);
    }
  }

  private static String getPath(int index) {
    return "project/" + index / 3 + "/" + index;
  }
}
