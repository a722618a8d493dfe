package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import no.flette.device.work.BlockedPath;
import org.junit.jupiter.api.Test;

/** Actions whose operations the log format would reject. None may stop the daemon. */
class UnencodableOperationScenarioTest extends BaseScenarioTest {
  private static final int FILE_COUNT = 40;

  @Test
  void directoryMovesIntoOneThatIsBeingMovedIntoIt() throws IOException {
    Map<String, String> files = startInstallOfMove("Project/Photos");

    beta.getDisk().renamePath("Project", "Photos/Project");

    assertOneTreeWith(files);
  }

  @Test
  void oldNameOfADirectoryMovesIntoItsNewName() throws IOException {
    Map<String, String> files = startInstallOfMove("Pictures");

    beta.getDisk().renamePath("Photos", "Pictures/Photos");

    assertOneTreeWith(files);
  }

  /** macOS can create such a link. */
  @Test
  void linkWithAnEmptyTargetBlocksOnlyItsPath() throws IOException {
    beta.setIsolated(true);
    beta.getDisk().createSymlink("link", "");
    beta.writeText("plan.dwg", "plan");
    runFor(5);
    beta.restartProcess();
    beta.setIsolated(false);
    runFor(60);
    beta.writeText("notes.txt", "notes");
    runFor(5);

    assertThat(alpha.readAllTexts()).isEqualTo(Map.of("plan.dwg", "plan", "notes.txt", "notes"));
    waitUntil(() -> !beta.getFolderStatus().blocked().isEmpty());
    BlockedPath blocked = beta.getFolderStatus().blocked().getFirst();
    assertThat(blocked.path()).isEqualTo("link");
    assertThat(blocked.reason()).contains("the log format cannot store this change");
  }

  /** Returns the files, once {@code beta} has both {@code Photos} and {@code targetPath}. */
  private Map<String, String> startInstallOfMove(String targetPath) throws IOException {
    Map<String, String> files = new TreeMap<>(Map.of("Project/plan.dwg", "plan"));
    for (int fileIndex = 0; fileIndex < FILE_COUNT; fileIndex++) {
      files.put("Photos/" + fileIndex + ".jpg", "photo " + fileIndex);
    }
    writeFiles(alpha, files);
    runFor(5);
    alpha.getDisk().renamePath("Photos", targetPath);
    waitUntil(() -> beta.listEntries().containsKey(targetPath));
    cluster.getWorld().runFor(Duration.ofMillis(1));
    return files;
  }

  private void assertOneTreeWith(Map<String, String> files) throws IOException {
    syncAfterDelay();
    assertThat(gamma.readAllTexts().values()).containsExactlyInAnyOrderElementsOf(files.values());
    assertEverywhere(gamma.readAllTexts());
  }
}
