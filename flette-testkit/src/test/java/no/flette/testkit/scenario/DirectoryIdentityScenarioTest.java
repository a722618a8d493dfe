package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import no.flette.core.PathKeys;
import no.flette.simulation.OperationHook.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
}
