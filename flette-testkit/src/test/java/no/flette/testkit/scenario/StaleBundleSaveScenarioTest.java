package no.flette.testkit.scenario;

import java.io.IOException;
import java.util.Map;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem.OpenMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A save in a new directory causes no event, because that directory has no watch yet. */
class StaleBundleSaveScenarioTest extends BaseScenarioTest {
  private static final String PATH = "D/a.psd";

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void saveThatReplacesItsDirectoryConflictsWithAnUnreadVersion(boolean isSwap, boolean isReloaded)
      throws IOException {
    writeAndSync(alpha, PATH, "loaded");
    readDocument();
    writeAndSync(alpha, PATH, "unread");
    runFor(5);
    if (isReloaded) {
      readDocument();
    }

    if (isSwap) {
      beta.writeText("new.tmp/a.psd", "saved");
      beta.getDisk().renamePath("D", "old.tmp");
      beta.getDisk().renamePath("new.tmp", "D");
      beta.getDisk().deleteRecursively("old.tmp");
    } else {
      beta.getDisk().deleteRecursively("D");
      beta.writeText(PATH, "saved");
    }
    syncAfterDelay();

    if (isReloaded) {
      assertEverywhere(Map.of(PATH, "saved"));
    } else {
      assertConflictEverywhere(PATH, "unread", "saved");
    }
  }

  private void readDocument() throws IOException {
    runFor(5);
    try (FileHandle file = beta.getDisk().openFile(PATH, OpenMode.READ)) {
      file.readBytes(0, new byte[1], 0, 1);
    }
    runFor(5);
  }
}
