package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import no.flette.core.PathKeys;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem;
import no.flette.simulation.OperationHook.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A directory keeps its identity, and no other directory gets it. */
class DirectoryIdentityScenarioTest extends BaseScenarioTest {
  @Test
  void renameOfAHalfMovedDirectoryWithManySubdirectoriesGivesOneTree() throws IOException {
    Map<String, String> files = new TreeMap<>();
    for (int directoryIndex = 10; directoryIndex < 50; directoryIndex++) {
      files.put("Draft/" + directoryIndex + "/plan.dwg", "plan " + directoryIndex);
    }
    writeFiles(alpha, files);
    runFor(5);
    alpha.getDisk().renamePath("Draft", "Final");
    AtomicBoolean hasRenamed = new AtomicBoolean();
    beta.getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == Operation.RENAME
              && path.endsWith("20/plan.dwg")
              && !hasRenamed.getAndSet(true)) {
            beta.getDisk().renamePath("Draft", "Issued");
          }
        });
    waitUntil(hasRenamed::get);
    syncAfterDelay();

    assertThat(gamma.readAllTexts().values()).containsExactlyInAnyOrderElementsOf(files.values());
    assertThat(gamma.listEntries().keySet())
        .filteredOn(path -> PathKeys.countLevels(path) == 1)
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 300})
  void directoryThatReplacesAnotherIsNotTakenForANewOneWithItsSubdirectories(int delayMillis)
      throws IOException {
    writeFiles(
        alpha,
        Map.of(
            "Current/notes.txt",
            "notes",
            "Current/Plans/plan.dwg",
            "current",
            "Next/Plans/plan.dwg",
            "next"));
    runFor(5);
    setPaused(beta, true);
    beta.writeText("Next/Plans/plan.dwg", "edit");
    alpha.getDisk().deleteRecursively("Current");
    alpha.getDisk().renamePath("Next", "Current");
    cluster.getWorld().runFor(Duration.ofMillis(delayMillis));
    alpha.writeText("Other/Plans/plan.dwg", "template");
    runFor(10);
    setPaused(beta, false);
    syncAfterDelay();

    assertThat(gamma.readAllTexts()).containsValue("edit");
    assertThat(gamma.readAllTexts().entrySet())
        .filteredOn(file -> file.getKey().startsWith("Other/"))
        .containsExactly(Map.entry("Other/Plans/plan.dwg", "template"));
  }

  @ParameterizedTest
  @CsvSource({
    "A T B A T B, B, A, false", "A T B A T B, B, A, true",
    "A T T A/2026, A/2026, B, false", "A T T A/2026, A/2026, B, true",
    "A T T A/S/2026, A/S/2026, B, false", "A T T A/S/2026, A/S/2026, B, true"
  })
  void exchangedOrNestedDirectoryTakesItsExcludedAndConcurrentFilesAlong(
      String renames, String firstPath, String secondPath, boolean isStopped) throws IOException {
    writeFiles(
        alpha,
        Map.of(
            "A/plan",
            "plan",
            "A/Scans/site",
            "excluded",
            "B/draft",
            "draft",
            "B/Scans/site",
            "selected"));
    restartWithSelection(beta, List.of(), List.of("A/Scans"));
    syncAfterDelay();
    setPaused(alpha, true);
    alpha.writeText("A/new", "new");
    if (isStopped) {
      beta.getNode().crashNode();
    }
    List<String> paths = List.of(renames.split(" "));
    for (int pathIndex = 0; pathIndex < paths.size(); pathIndex += 2) {
      beta.getDisk().createDirectories(PathKeys.getParent(paths.get(pathIndex + 1)));
      beta.getDisk().renamePath(paths.get(pathIndex), paths.get(pathIndex + 1));
    }
    cluster.startAll();
    runFor(10);
    setPaused(alpha, false);
    syncAfterDelay();

    Map<String, String> expected =
        new TreeMap<>(
            Map.of(
                firstPath + "/plan",
                "plan",
                firstPath + "/new",
                "new",
                secondPath + "/draft",
                "draft",
                secondPath + "/Scans/site",
                "selected"));
    assertThat(beta.readAllTexts()).isEqualTo(expected);
    expected.put(firstPath + "/Scans/site", "excluded");
    assertThat(gamma.readAllTexts()).isEqualTo(expected);
    assertThat(gamma.listEntries().keySet()).noneMatch(path -> path.contains("flette-rename"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nestedDirectoryWithoutALocalFileTakesItsExcludedFilesAlong(boolean isStopped)
      throws IOException {
    writeAndSync(alpha, "A/Scans/site", "excluded");
    restartWithSelection(beta, List.of(), List.of("A/Scans"));
    runFor(10);
    if (isStopped) {
      beta.getNode().crashNode();
    }
    beta.getDisk().renamePath("A", "T");
    beta.getDisk().createDirectories("A");
    beta.getDisk().renamePath("T", "A/2026");
    cluster.startAll();
    runFor(10);
    syncAfterDelay();

    assertThat(gamma.readAllTexts()).isEqualTo(Map.of("A/2026/Scans/site", "excluded"));
  }

  @Test
  void originalWithoutALocalFileThatIsMovedIntoItsCopyTakesNoExcludedFile() throws IOException {
    writeAndSync(alpha, "A/Scans/site", "excluded");
    restartWithSelection(beta, List.of(), List.of("A/Scans"));
    runFor(10);
    beta.getDisk().renamePath("A", ".flette/outside");
    beta.getDisk().createDirectories("A");
    runFor(60);
    beta.getDisk().renamePath(".flette/outside", "A/Original");
    runFor(10);
    syncAfterDelay();

    assertThat(gamma.readAllTexts()).isEqualTo(Map.of("A/Scans/site", "excluded"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void openDocumentFollowsTheRenameAlthoughACopyTakesItsPath(boolean areMergedTogether)
      throws IOException {
    writeAndSync(alpha, "Draft/minutes.odt", "first");
    beta.writeText("Draft/.~lock.minutes.odt#", "lock");
    runFor(5);
    setPaused(beta, areMergedTogether);
    alpha.getDisk().renamePath("Draft", "Final");
    runFor(10);
    alpha.writeText("Draft/minutes.odt", "first");
    try (FileHandle copy =
        alpha.getDisk().openFile("Draft/minutes.odt", FileSystem.OpenMode.READ_WRITE)) {
      copy.setAttributes(
          Objects.requireNonNull(alpha.getDisk().statPath("Final/minutes.odt")).modifiedNanos(),
          false);
    }
    runFor(5);
    setPaused(beta, false);
    runFor(10);
    beta.writeText("Draft/minutes.odt", "save");
    runFor(1);
    beta.getDisk().deleteFile("Draft/.~lock.minutes.odt#");
    syncAfterDelay();

    assertEverywhere(Map.of("Draft/minutes.odt", "first", "Final/minutes.odt", "save"));
  }

  @Test
  void unreadableNewFileFollowsTheRenameAndHoldsBackNoOtherEntry() throws IOException {
    writeAndSync(alpha, "Draft/plan.dwg", "issued");
    beta.writeText("Draft/private.dat", "private");
    beta.getDisk().makeUnreadable("Draft/private.dat");
    runFor(5);
    alpha.getDisk().renamePath("Draft", "Issued");
    alpha.writeText("Draft/next.dwg", "next");
    runFor(15);
    beta.writeText("Draft/notes.txt", "notes");
    runFor(15);
    beta.getDisk().makeAllReadable();
    syncAfterDelay();

    assertEverywhere(
        Map.of(
            "Draft/next.dwg",
            "next",
            "Draft/notes.txt",
            "notes",
            "Issued/plan.dwg",
            "issued",
            "Issued/private.dat",
            "private"));
  }
}
