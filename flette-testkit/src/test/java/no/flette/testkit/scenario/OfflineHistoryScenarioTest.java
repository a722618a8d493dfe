package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import no.flette.core.Permissions;
import no.flette.device.history.HistoryApi;
import no.flette.device.history.HistoryApi.RestoreStatus;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The history has each state that an offline working copy had, at its time. */
class OfflineHistoryScenarioTest extends BaseSpoolScenarioTest {
  @BeforeEach
  void pauseBeta() throws IOException {
    writeAndSync(beta, "site/notes.txt", "first");
    runFor(SETTLE_SECONDS);
    setPaused(beta, true);
  }

  @ParameterizedTest
  @ValueSource(strings = {"edit", "restart", "chmod", "touch", "rename", "delete", "none"})
  void newExtensionHasTheTimeOfItsRename(String nextChange) throws IOException {
    beta.getDisk().renamePath("site/notes.txt", "site/notes.md");
    HistoryApi.Time time = markOfflineTime();
    switch (nextChange) {
      case "edit" -> beta.writeText("site/notes.md", "second");
      case "restart" -> {
        beta.getNode().crashNode();
        beta.writeText("site/notes.md", "second");
        beta.restartProcess();
      }
      case "chmod" ->
          beta.getDisk().setPermissions("site/notes.md", Permissions.of(Permissions.EXECUTABLE));
      case "touch" -> beta.writeText("site/notes.md", "first");
      case "rename" -> beta.getDisk().renamePath("site/notes.md", "site/notes.rst");
      case "delete" -> beta.getDisk().deleteFile("site/notes.md");
      default -> {}
    }
    assertStateAt(time, Map.of("site/notes.md", "first"));
  }

  @Test
  void firstOfTwoBackupFilesIsInTheHistory() throws IOException {
    saveWithBackup("second");
    HistoryApi.Time time = markOfflineTime();
    saveWithBackup("third");
    assertStateAt(time, Map.of("site/notes.txt", "second", "site/notes.bak", "first"));
  }

  @Test
  void newFileKeepsItsTimeAfterTheRenameOfItsNewDirectory() throws IOException {
    beta.writeText("site/visit/photo", "photo");
    HistoryApi.Time time = markOfflineTime();
    beta.getDisk().renamePath("site/visit", "site/monday");
    assertStateAt(time, Map.of("site/notes.txt", "first", "site/visit/photo", "photo"));
  }

  @Test
  void savesKeepTheirTimesAfterTheReplacementOfTheirDirectory() throws IOException {
    saveTexts(beta, "site/notes.txt", SAVES);
    HistoryApi.Time time = markOfflineTime();
    beta.getDisk().deleteRecursively("site");
    beta.writeText("site/notes.txt", "replacement");
    assertStateAt(time, Map.of("site/notes.txt", SAVES.getLast()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removedSymbolicLinkIsInTheHistory(boolean isReplaced) throws IOException {
    beta.getDisk().createSymlink("site/link", "notes.txt");
    HistoryApi.Time time = markOfflineTime();
    beta.getDisk().deleteFile("site/link");
    if (isReplaced) {
      beta.getDisk().createSymlink("site/link", "other");
    }
    restoreAfterResume(time);
    assertThat(gamma.listEntries()).containsKey("site/link");
    assertThat(gamma.getDisk().readSymlink("site/link")).isEqualTo("notes.txt");
  }

  private void saveWithBackup(String text) throws IOException {
    beta.getDisk().renameReplacing("site/notes.txt", "site/notes.bak");
    beta.writeText("site/notes.txt", text);
  }

  private HistoryApi.Time markOfflineTime() {
    runFor(SETTLE_SECONDS);
    long timeMillis = beta.getEnvironment().clock().getWallMillis();
    runFor(SETTLE_SECONDS);
    return new HistoryApi.Time(timeMillis, false, false, true, false);
  }

  private void assertStateAt(HistoryApi.Time time, Map<String, String> expected)
      throws IOException {
    restoreAfterResume(time);
    assertEverywhere(expected);
  }

  private void restoreAfterResume(HistoryApi.Time time) throws IOException {
    runFor(SETTLE_SECONDS);
    setPaused(beta, false);
    syncAfterDelay();
    RestoreStatus status = restorePath(alpha, "site", time);
    assertThat(status.error()).isNull();
    assertThat(status.skipped()).isEmpty();
    cluster.awaitSynced();
  }
}
