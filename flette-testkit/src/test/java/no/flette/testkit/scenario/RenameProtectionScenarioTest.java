package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The renames of {@code beta} protect their entries from the deletes of {@code alpha}. */
class RenameProtectionScenarioTest extends BaseSpoolScenarioTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedRenameSurvivesBelowARenamedParent(boolean isStopped) throws IOException {
    writeFiles(beta, Map.of("Site/sketch", "sketch", "Site/Draft/plan", "plan"));
    disconnectAlpha(isStopped);
    alpha.getDisk().deleteFile("Site/sketch");
    alpha.getDisk().deleteRecursively("Site/Draft");
    renameSequentially("Site/sketch", "Site/option", "Site/facade");
    renameSequentially("Site/Draft", "Site/Review", "Site/Issued");
    renameSequentially("Site", "Harbour");
    reconnectAlpha();

    assertEverywhere(Map.of("Harbour/facade", "sketch", "Harbour/Issued/plan", "plan"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedMoveSurvivesBelowARenamedParent(boolean isStopped) throws IOException {
    writeFiles(beta, Map.of("A/plan", "plan", "B/b", "b", "C/c", "c"));
    disconnectAlpha(isStopped);
    alpha.getDisk().deleteFile("A/plan");
    renameSequentially("A/plan", "B/plan", "C/plan");
    renameSequentially("C", "D");
    reconnectAlpha();

    assertEverywhere(Map.of("D/plan", "plan", "B/b", "b", "D/c", "c"));
  }

  @Test
  void reversedRenameSurvivesBelowARenamedParent() throws IOException {
    writeAndSync(beta, "Site/sketch", "sketch");
    disconnectAlpha(false);
    alpha.getDisk().deleteFile("Site/sketch");
    renameSequentially("Site/sketch", "Site/option", "Site/sketch");
    renameSequentially("Site", "Harbour");
    reconnectAlpha();

    assertEverywhere(Map.of("Harbour/sketch", "sketch"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliedRenameDoesNotProtect(boolean isStopped) throws IOException {
    writeFiles(beta, Map.of("sketch", "sketch", "Site/Draft/plan", "plan", "Site/notes", "notes"));
    renameSequentially("sketch", "Site/facade");
    renameSequentially("Site/Draft", "Site/Issued");
    disconnectAlpha(isStopped);
    alpha.getDisk().deleteFile("Site/facade");
    alpha.getDisk().deleteRecursively("Site/Issued");
    renameSequentially("Site", "Pier", "Harbour");
    reconnectAlpha();

    assertEverywhere(Map.of("Harbour/notes", "notes"));
    assertThat(gamma.listEntries()).containsOnlyKeys("Harbour", "Harbour/notes");
  }

  @Test
  void directoryRenameOmitsAFileThatWasRepeatedlyRenamed() throws IOException {
    writeFiles(beta, Map.of("P/x", "x", "P/p", "p", "Q/q", "q"));
    disconnectAlpha(false);
    alpha.getDisk().renamePath("P", "R");
    renameSequentially("P/x", "Q/t", "Q/z");
    renameSequentially("Q", "S");
    reconnectAlpha();

    assertEverywhere(Map.of("S/z", "x", "R/p", "p", "S/q", "q"));
  }

  private void renameSequentially(String... paths) throws IOException {
    for (int index = 1; index < paths.length; index++) {
      beta.getDisk().renamePath(paths[index - 1], paths[index]);
      beta.awaitAcknowledged();
    }
  }

  private void disconnectAlpha(boolean isStopped) throws IOException {
    syncAfterDelay();
    if (isStopped) {
      alpha.getNode().crashNode();
    } else {
      setPaused(alpha, true);
    }
  }

  private void reconnectAlpha() throws IOException {
    if (alpha.isRunning()) {
      setPaused(alpha, false);
    } else {
      alpha.startProcess();
    }
    runFor(30);
  }
}
