package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.FileSystemProfile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** {@code alpha} finds a new directory at the old name of a renamed one before the new name. */
class LateDirectoryRenameScenarioTest extends BaseSpoolScenarioTest {
  private static final String ARCHIVE = "Issued/2027/01/week/Rev A";
  private static final Map<String, String> PROJECT = Map.of("plan", "plan", "sub/site", "site");

  /** When the scan finds the new name. */
  enum Detection {
    FIRST_SCAN,
    AFTER_READ_ERRORS
  }

  private final Map<String, String> expected = new TreeMap<>();

  @BeforeEach
  void createProject() throws IOException {
    expected.putAll(
        Map.of("Issued/2027/01/week/index", "index", "survey", "survey", "Inbox/mail", "mail"));
    writeFiles(alpha, expected);
    for (Map.Entry<String, String> file : new TreeMap<>(PROJECT).entrySet()) {
      writeAndSync(alpha, "Current/" + file.getKey(), file.getValue());
      expected.put(ARCHIVE + "/" + file.getKey(), file.getValue());
    }
    runFor(SETTLE_SECONDS);
  }

  @ParameterizedTest
  @EnumSource
  void copiesAtTheOldNameAreKept(Detection detection) throws IOException {
    archiveWhileStopped();
    for (String name : List.of("plan", "sub/site")) {
      String original = ARCHIVE + "/" + name;
      writeExpectedFile("Current/" + name, alpha.readText(original));
      try (FileHandle copy = alpha.getDisk().openFile("Current/" + name, OpenMode.READ_WRITE)) {
        copy.setAttributes(
            Objects.requireNonNull(alpha.getDisk().statPath(original)).modifiedNanos(), false);
      }
    }
    startAlpha(detection);

    assertEverywhere(expected);
  }

  @ParameterizedTest
  @EnumSource
  void entriesThatAreMovedToTheOldNameStay(Detection detection) throws IOException {
    archiveWhileStopped();
    moveExpectedEntries("Current");
    startAlpha(detection);

    assertEverywhere(expected);
  }

  @ParameterizedTest
  @EnumSource
  void entriesThatAreMovedToAnOldSubdirectoryNameStay(Detection detection) throws IOException {
    archiveWhileStopped();
    moveExpectedEntries("Current/sub");
    startAlpha(detection);

    assertEverywhere(expected);
  }

  @ParameterizedTest
  @EnumSource
  void spooledSaveOfTheNewDirectoryIsPublishedOnce(Detection detection) throws IOException {
    alpha.setIsolated(true);
    runFor(30);
    saveTexts(alpha, "Current/plan", List.of("draft", "plan"));
    archiveWhileStopped();
    writeExpectedFile("Current/plan", "template");
    startAlpha(detection);
    alpha.setIsolated(false);
    syncAfterDelay();

    assertEverywhere(expected);
    assertThat(readHistoryTexts("")).containsOnlyOnce("template", "draft");
  }

  @ParameterizedTest
  @EnumSource
  void concurrentNewEntriesArePublishedOnce(Detection detection) throws IOException {
    archiveWhileStopped();
    writeExpectedFile("Current/sub/notes", "notes");
    beta.writeText("Current/sub/section", "section");
    beta.writeText("Current/new/detail", "detail");
    runFor(SETTLE_SECONDS);
    startAlpha(detection);

    assertThat(gamma.readAllTexts())
        .containsAllEntriesOf(expected)
        .containsValues("section", "detail")
        .hasSize(expected.size() + 2);
    assertThat(readHistoryTexts("")).containsOnlyOnce("notes", "section", "detail");
  }

  @Test
  void renameIsNotReversedByTheNewDirectory() throws IOException {
    writeAndSync(beta, "Empty/Scans/scan", "scan");
    restartWithSelection(alpha, List.of(), List.of("Empty/Scans"));
    syncAfterDelay();
    // Invalid rules postpone the rename until the new directory is indexed.
    saveTexts(alpha, ".fletteignore", List.of("Payroll\\*\n"));
    alpha.getDisk().renamePath("Empty", "Unused");
    saveTexts(alpha, "Empty/notes", List.of("notes"));
    alpha.getDisk().deleteFile(".fletteignore");
    syncAfterDelay();

    assertThat(gamma.readAllTexts()).containsKeys("Unused/Scans/scan", "Empty/notes");
  }

  @Test
  void reusedNameHidesNoLaterRenameWithoutInodeNumbers() throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.WINDOWS);
    writeFiles(alpha, Map.of("Current/plan", "plan", "Draft/survey", "survey"));
    runFor(SETTLE_SECONDS);
    beta.getDisk().renamePath("Current", "Archive");
    saveTexts(beta, "Current/notes", List.of("notes"));
    beta.getDisk().renamePath("Draft", "Final");
    alpha.writeText("Draft/site", "site");
    syncAfterDelay();

    assertThat(gamma.readAllTexts()).containsKeys("Final/survey", "Final/site");
  }

  @Test
  void templateFileIsNoVersionOfTheArchivedOne() throws IOException {
    archiveWhileStopped();
    writeExpectedFile("Current/plan", "template");
    setPaused(beta, true);
    beta.writeText("Current/plan", "edited plan");
    expected.put(ARCHIVE + "/plan", "edited plan");
    startAlpha(Detection.FIRST_SCAN);
    setPaused(beta, false);

    assertEverywhere(expected);
  }

  private void archiveWhileStopped() throws IOException {
    alpha.getNode().crashNode();
    alpha.getDisk().renamePath("Current", ARCHIVE);
    runFor(SETTLE_SECONDS);
  }

  private void writeExpectedFile(String path, String text) throws IOException {
    alpha.writeText(path, text);
    expected.put(path, text);
  }

  private void moveExpectedEntries(String directory) throws IOException {
    alpha.getDisk().createDirectories(directory);
    alpha.getDisk().renamePath("survey", directory + "/survey");
    alpha.getDisk().renamePath("Inbox", directory + "/Inbox");
    for (String path : List.of("survey", "Inbox/mail")) {
      expected.put(directory + "/" + path, expected.remove(path));
    }
  }

  private void startAlpha(Detection detection) throws IOException {
    runFor(SETTLE_SECONDS);
    if (detection == Detection.AFTER_READ_ERRORS) {
      alpha.getDisk().makeUnreadable("Issued/2027");
    }
    alpha.startProcess();
    runFor(10);
    alpha.getDisk().makeAllReadable();
    runFor(90);
  }
}
