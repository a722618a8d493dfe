package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Without write access, {@code beta} replaces a file and then vacates its path. That deletes
 * nothing.
 */
class ReadOnlyOverwriteScenarioTest extends BaseSpoolScenarioTest {
  private static final Map<String, String> FILES =
      Map.of("plan.txt", "plan", "site.txt", "site", "site.dwg", "drawing");

  @ParameterizedTest
  @CsvSource({
    "draft.txt,false",
    "draft.txt,true",
    "site.txt,false",
    "site.txt,true",
    "site.dwg,false",
    "site.dwg,true",
    "draft.txt second.txt,false",
    "directory,false",
    "directory,true"
  })
  void removedSuccessorDeletesNothing(String sources, boolean isOffline) throws IOException {
    writeFiles(alpha, FILES);
    setPaused(beta, isOffline);
    setWriteAccess(false);
    for (String source : sources.split(" ", -1)) {
      replacePlan(source);
    }
    beta.getDisk().deleteRecursively("plan.txt");
    runFor(SETTLE_SECONDS);
    setPaused(beta, false);
    runFor(30);
    assertThat(beta.readAllTexts()).isEqualTo(FILES);
    setWriteAccess(true);
    assertEverywhere(FILES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"other.txt", "other.bak"})
  void renamedSuccessorDeletesNothing(String target) throws IOException {
    writeAndSync(alpha, "plan.txt", "plan");
    setWriteAccess(false);
    replacePlan("draft.txt");
    beta.getDisk().renamePath("plan.txt", target);
    runFor(30);
    setWriteAccess(true);
    assertEverywhere(Map.of("plan.txt", "plan", target, "draft.txt"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void directoryWithAFileDeletesNothingOnceItIsGone(boolean isRenamed) throws IOException {
    writeAndSync(alpha, "Notes", "notes");
    setWriteAccess(false);
    beta.getDisk().deleteFile("Notes");
    saveTexts(beta, "Notes/mine", List.of("mine"));
    if (isRenamed) {
      beta.getDisk().renamePath("Notes", "Mine");
    } else {
      beta.getDisk().deleteRecursively("Notes");
    }
    runFor(30);
    setWriteAccess(true);
    syncAfterDelay();
    assertEverywhere(
        isRenamed ? Map.of("Notes", "notes", "Mine/mine", "mine") : Map.of("Notes", "notes"));
  }

  private void replacePlan(String source) throws IOException {
    if (source.equals("directory")) {
      beta.getDisk().deleteFile("plan.txt");
      beta.getDisk().createDirectory("plan.txt");
    } else {
      saveTexts(beta, source, FILES.containsKey(source) ? List.of() : List.of(source));
      beta.getDisk().renameReplacing(source, "plan.txt");
    }
    runFor(SETTLE_SECONDS);
  }

  private void setWriteAccess(boolean canWrite) throws IOException {
    changeMembership(edit -> edit.grantAccess(beta.getDeviceName(), getFolderId(), canWrite));
    runFor(SETTLE_SECONDS);
  }
}
