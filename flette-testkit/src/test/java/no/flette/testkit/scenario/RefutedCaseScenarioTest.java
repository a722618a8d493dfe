package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import no.flette.core.Permissions;
import org.junit.jupiter.api.Test;

/** Counterexamples to arguments that a bug was undecidable. */
class RefutedCaseScenarioTest extends BaseHistoryScenarioTest {
  @Test
  void partlyCommittedRenameKeepsEachCommittedFileAgainstADelete() throws IOException {
    int fileCount = 2500;
    for (int index = 0; index < fileCount; index++) {
      alpha.writeText("Draft/" + index % 20 + "/" + index, "");
    }
    syncAfterDelay();
    setPaused(beta, true);
    beta.getDisk().deleteRecursively("Draft");
    runFor(60);
    alpha.getDisk().renamePath("Draft", "Final");
    waitUntil(() -> gamma.getFolderStatus().downloadCount() > 1);
    alpha.getNode().crashNode();
    runFor(42);
    List<String> committedPaths =
        listVersions(gamma, "Final").stream()
            .map(version -> version.path())
            .filter(path -> path.matches("Final/[0-9]+/[0-9]+"))
            .toList();
    assertThat(committedPaths).hasSizeBetween(1, fileCount - 1);

    setPaused(beta, false);

    runFor(60);
    assertThat(gamma.readAllTexts())
        .as("files without the renamer")
        .containsOnlyKeys(committedPaths);
    alpha.startProcess();
    syncAfterDelay();
    assertThat(gamma.readAllTexts().keySet())
        .hasSize(fileCount)
        .allMatch(path -> path.startsWith("Final/"));
  }

  @Test
  void renameOfAColleaguesFileOverAnotherExtensionIsNoSave() throws IOException {
    writeFiles(alpha, Map.of("survey.jpeg", "survey", "site.jpg", "site"));
    runFor(3600);
    setPaused(alpha, true);
    alpha.getDisk().renamePath("site.jpg", "archive.jpg");

    beta.getDisk().renameReplacing("survey.jpeg", "site.jpg");

    runFor(10);
    setPaused(alpha, false);
    assertEverywhere(Map.of("site.jpg", "survey", "archive.jpg", "site"));
  }

  @Test
  void excludedFileStaysRestrictedIfTheDaemonStopsBeforeTheCapture() throws IOException {
    writeFiles(alpha, Map.of("D/plan", "plan", "D/Scans/a", "scan"));
    alpha.getDisk().setPermissions("D", Permissions.of(Permissions.OWNER_ONLY));
    restartWithSelection(beta, List.of(), List.of("D/Scans"));
    syncAfterDelay();
    beta.getNode().crashNode();
    beta.getDisk().renamePath("D", "Old");
    beta.writeText("D/plan", "template");
    runFor(5);

    beta.startProcess();
    cluster.getWorld().runFor(Duration.ofMillis(20));
    // The install makes the index durable, with the inode of the new directory.
    alpha.writeText("other", "other");
    waitUntil(() -> beta.listEntries().containsKey("other"));
    beta.restartProcess();

    syncAfterDelay();
    assertThat(gamma.readAllTexts()).containsKey("D/Scans/a");
    assertThat(gamma.listEntries().get("D").permissions().isOwnerOnly()).isTrue();
  }

  @Test
  void excludedFileStaysRestrictedIfItsDirectorysNameIsReused() throws IOException {
    writeFiles(alpha, Map.of("D/plan", "plan", "D/Scans/a", "scan"));
    alpha.getDisk().setPermissions("D", Permissions.of(Permissions.OWNER_ONLY));
    restartWithSelection(beta, List.of(), List.of("D/Scans"));
    syncAfterDelay();
    assertThat(gamma.listEntries().get("D").permissions().isOwnerOnly()).isTrue();

    beta.getDisk().renamePath("D", "Old");
    beta.writeText("D/plan", "template");

    syncAfterDelay();
    String scanPath = findPath(gamma, "scan") + "/";
    assertThat(gamma.listEntries().entrySet())
        .as("an owner-only ancestor of %s", scanPath)
        .anyMatch(entry ->
            scanPath.startsWith(entry.getKey() + "/")
                && entry.getValue().permissions().isOwnerOnly());
    assertThat(beta.listEntries().get("D").permissions().isOwnerOnly()).isTrue();

    beta.getDisk().setPermissions("D", Permissions.DEFAULT);
    syncAfterDelay();
    assertThat(gamma.listEntries().get("D").permissions()).isEqualTo(Permissions.DEFAULT);
  }
}
