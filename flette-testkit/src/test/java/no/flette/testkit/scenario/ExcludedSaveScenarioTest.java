package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Successive saves of one user outside the selection. */
class ExcludedSaveScenarioTest extends BaseSpoolScenarioTest {
  private static final int HALF_DAY_SECONDS = 12 * 3600;

  @BeforeEach
  void excludeArchive() throws IOException {
    writeAndSync(beta, "Archive/plan.dwg", "save 0");
    writeAndSync(beta, "Archive/old.psd", "old");
    beta.writeText("Archive/plan.dwl", "lock");
    runFor(SETTLE_SECONDS);
    restartWithSelection(beta, List.of(), List.of("Archive"));
    syncAfterDelay();
  }

  @Test
  void backupOfAnOpenDocumentStaysUntilItIsClosed() throws IOException {
    for (String text : SAVES) {
      beta.writeText("Archive/save.tmp", text);
      beta.getDisk().renameReplacing("Archive/plan.dwg", "Archive/plan.bak");
      beta.getDisk().renamePath("Archive/save.tmp", "Archive/plan.dwg");
      syncAfterDelay();
    }

    beta.getDisk().deleteFile("Archive/plan.dwl");

    syncAfterDelay();
    assertThat(alpha.readAllTexts())
        .isEqualTo(
            Map.of(
                "Archive/old.psd", "old",
                "Archive/plan.dwg", "save 3",
                "Archive/plan.bak", "save 2"));
    assertThat(beta.listEntries()).isEmpty();
  }

  @Test
  void locklessDocumentStaysBetweenItsSaves() throws IOException {
    beta.getDisk().deleteFile("Archive/plan.dwl");
    saveAndSync("Archive/facade.psd");

    assertThat(alpha.listConflicts()).isEmpty();
    assertThat(alpha.readText("Archive/facade.psd")).isEqualTo(SAVES.getLast());
    assertThat(beta.readAllTexts()).containsOnlyKeys("Archive/facade.psd");
    assertThat(beta.getFolderStatus().downloadCount()).isZero();

    runFor(HALF_DAY_SECONDS);

    assertThat(beta.listEntries()).isEmpty();
  }

  @Test
  void backupOfALocklessDocumentStaysWithIt() throws IOException {
    beta.getDisk().deleteFile("Archive/plan.dwl");
    writeAndSync(beta, "Archive/site.blend", "first");
    for (String text : SAVES) {
      beta.writeText("Archive/site.blend@", text);
      beta.getDisk().renameReplacing("Archive/site.blend", "Archive/site.blend1");
      beta.getDisk().renamePath("Archive/site.blend@", "Archive/site.blend");
      syncAfterDelay();
    }

    assertThat(alpha.listConflicts()).isEmpty();
    assertThat(alpha.readText("Archive/site.blend1")).isEqualTo("save 2");
    runFor(HALF_DAY_SECONDS);
    assertThat(beta.listEntries()).isEmpty();
  }

  @Test
  void saveConflictsWithAColleaguesEditOfTheRetainedDocument() throws IOException {
    writeAndSync(beta, "Archive/facade.psd", "first");
    writeAndSync(alpha, "Archive/facade.psd", "from alpha");

    writeAndSync(beta, "Archive/facade.psd", "from beta");

    assertThat(alpha.readAllTexts().values())
        .containsExactlyInAnyOrder("old", "save 0", "from alpha", "from beta");
  }

  @Test
  void locklessDocumentKeepsNoRenamedDirectory() throws IOException {
    beta.getDisk().deleteFile("Archive/plan.dwl");
    writeAndSync(beta, "Archive/facade.psd", "first");
    runFor(SETTLE_SECONDS);

    alpha.getDisk().renamePath("Archive", "Issued");

    syncAfterDelay();
    assertThat(beta.listEntries()).doesNotContainKey("Archive");
    assertThat(alpha.readText("Issued/facade.psd")).isEqualTo("first");
  }

  @Test
  void importIsRemovedAtOnce() throws IOException {
    beta.getDisk().deleteFile("Archive/plan.dwl");
    for (int index = 0; index < 500; index++) {
      beta.writeText("Archive/Import/" + index + ".psd", "image " + index);
    }

    syncAfterDelay();

    assertThat(beta.readAllTexts()).hasSizeLessThanOrEqualTo(48);
  }

  private void saveAndSync(String path) throws IOException {
    for (String text : SAVES) {
      beta.writeText(path, text);
      syncAfterDelay();
    }
  }
}
