package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import no.flette.core.PathKeys;
import org.junit.jupiter.api.Test;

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
    waitUntil(
        () -> beta.listEntries().keySet().stream().anyMatch(path -> path.matches("Final/.*dwg")));
    beta.getDisk().renamePath("Draft", "Issued");
    syncAfterDelay();

    assertThat(gamma.readAllTexts().values()).containsExactlyInAnyOrderElementsOf(files.values());
    assertThat(gamma.listEntries().keySet())
        .filteredOn(path -> PathKeys.countLevels(path) == 1)
        .hasSize(1);
  }

  @Test
  void directoryThatReplacesAnotherIsNotTakenForANewOneWithItsSubdirectories() throws IOException {
    writeFiles(alpha, Map.of("Current/notes.txt", "notes", "Next/Plans/plan.dwg", "next"));
    runFor(5);
    setPaused(beta, true);
    beta.writeText("Next/Plans/plan.dwg", "edit");
    alpha.getDisk().deleteRecursively("Current");
    alpha.getDisk().renamePath("Next", "Current");
    cluster.getWorld().runFor(Duration.ofMillis(300));
    alpha.writeText("Other/Plans/plan.dwg", "template");
    runFor(10);
    setPaused(beta, false);
    syncAfterDelay();

    assertThat(gamma.readAllTexts()).containsValue("edit");
    assertThat(gamma.readAllTexts().entrySet())
        .filteredOn(file -> file.getKey().startsWith("Other/"))
        .containsExactly(Map.entry("Other/Plans/plan.dwg", "template"));
  }
}
