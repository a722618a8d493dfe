package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.function.BooleanSupplier;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** {@code alpha} reuses the name of a deleted directory at once, while {@code beta} renames it. */
class DirectoryReplacementScenarioTest extends BaseSpoolScenarioTest {
  @BeforeEach
  void createDirectory() throws IOException {
    writeFiles(alpha, Map.of("Draft/plan", "plan", "Draft/sub/site", "site"));
  }

  @ParameterizedTest
  @EnumSource
  void newDirectoryDoesNotEmptyARenamedOne(Schedule schedule) throws IOException {
    renameAndDelete(schedule);
    alpha.writeText("Draft/notes", "new");

    assertSeparateEntry(schedule, "Draft/notes");
  }

  @ParameterizedTest
  @EnumSource
  void subdirectoryOfTheSameNameIsNew(Schedule schedule) throws IOException {
    renameAndDelete(schedule);
    alpha.writeText("Draft/sub/notes", "new");

    assertSeparateEntry(schedule, "Draft/sub/notes");
  }

  @ParameterizedTest
  @EnumSource
  void movedDirectoryDoesNotEmptyARenamedOne(Schedule schedule) throws IOException {
    writeAndSync(alpha, "Delivery/notes", "new");
    renameAndDelete(schedule);
    alpha.getDisk().renamePath("Delivery", "Draft");

    assertSeparateEntry(schedule, "Draft/notes");
  }

  @ParameterizedTest
  @EnumSource
  void fileDoesNotEmptyARenamedDirectory(Schedule schedule) throws IOException {
    renameAndDelete(schedule);
    alpha.writeText("Draft", "new");

    assertSeparateEntry(schedule, "Draft");
  }

  @Test
  void deleteOfAChildDoesNotPrecedeTheFileThatReplacesItsDirectory() throws IOException {
    renameAndDelete(Schedule.ALPHA_OFFLINE);
    alpha.writeText("Draft", "new");
    runFor(SETTLE_SECONDS);
    setPaused(alpha, false);

    BooleanSupplier isDeleted = () -> !beta.listEntries().containsKey("Final/plan");
    assertThat(cluster.getWorld().runUntil(isDeleted, Duration.ofSeconds(30))).isFalse();
  }

  @Test
  void renameThatIsMergedWhileTheDeleteSettlesKeepsTheFiles() throws IOException {
    runFor(SETTLE_SECONDS);
    beta.getDisk().renamePath("Draft", "Final");
    cluster.getWorld().runFor(Duration.ofMillis(500));
    alpha.getDisk().deleteRecursively("Draft");
    syncAfterDelay();

    assertEverywhere(Map.of("Final/plan", "plan", "Final/sub/site", "site"));
  }

  @Test
  void replacementIsFoundAfterAStart() throws IOException {
    runFor(SETTLE_SECONDS);
    alpha.getNode().crashNode();
    beta.getDisk().renamePath("Draft", "Final");
    alpha.getDisk().deleteRecursively("Draft");
    alpha.writeText("Draft/notes", "new");
    runFor(SETTLE_SECONDS);
    alpha.startProcess();

    assertSeparateEntry(Schedule.ALPHA_OFFLINE, "Draft/notes");
  }

  @Test
  void queuedSaveOfADeletedFileDoesNotReplaceTheRenamedOne() throws IOException {
    disconnectDevices(Schedule.ALPHA_OFFLINE);
    saveTexts(alpha, "Draft/plan", SAVES);
    saveTexts(alpha, "Draft/sub/site", SAVES);
    renameAndDelete(Schedule.ALPHA_OFFLINE);
    alpha.writeText("Draft/notes", "new");

    assertSeparateEntry(Schedule.ALPHA_OFFLINE, "Draft/notes");
  }

  @ParameterizedTest
  @EnumSource
  void directoryWithAllFormerNamesReplacesNoRenamedFile(Schedule schedule) throws IOException {
    renameAndDelete(schedule);
    alpha.writeText("Draft/plan", "saved");
    alpha.writeText("Draft/sub/site", "saved site");
    runFor(SETTLE_SECONDS);
    reconnectDevices(schedule);

    assertEverywhere(
        Map.of(
            "Draft/plan",
            "saved",
            "Draft/sub/site",
            "saved site",
            "Final/plan",
            "plan",
            "Final/sub/site",
            "site"));
  }

  @ParameterizedTest
  @EnumSource
  void fileThatReplacedAnotherFollowsItsDirectoryAndNotTheName(Schedule schedule)
      throws IOException {
    disconnectDevices(schedule);
    alpha.getDisk().renameReplacing("Draft/sub/site", "Draft/plan");
    beta.getDisk().renamePath("Draft", "Final");
    runFor(SETTLE_SECONDS);
    beta.writeText("Draft/notes", "new");
    runFor(SETTLE_SECONDS);
    reconnectDevices(schedule);

    assertEverywhere(Map.of("Final/plan", "site", "Draft/notes", "new"));
  }

  @ParameterizedTest
  @EnumSource
  void directoryThatSurvivedADeleteOutlivesItsLastFile(Schedule schedule) throws IOException {
    disconnectDevices(schedule);
    alpha.getDisk().deleteRecursively("Draft");
    beta.writeText("Draft/notes", "new");
    runFor(SETTLE_SECONDS);
    reconnectDevices(schedule);

    gamma.getDisk().deleteFile("Draft/notes");
    syncAfterDelay();

    for (SimulatedDevice device : cluster.getDevices()) {
      assertThat(device.listEntries()).containsOnlyKeys("Draft");
    }
  }

  private void renameAndDelete(Schedule schedule) throws IOException {
    disconnectDevices(schedule);
    beta.getDisk().renamePath("Draft", "Final");
    alpha.getDisk().deleteRecursively("Draft");
  }

  private void assertSeparateEntry(Schedule schedule, String newPath) throws IOException {
    runFor(SETTLE_SECONDS);
    reconnectDevices(schedule);
    runFor(30);
    assertEverywhere(Map.of("Final/plan", "plan", "Final/sub/site", "site", newPath, "new"));
  }
}
