package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import no.flette.device.history.HistoryApi;
import no.flette.device.history.HistoryApi.HistoryEntry;
import no.flette.device.history.HistoryApi.RestoreStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** History and restore identify a file across the renames of it and of its directories. */
class RenamedHistoryScenarioTest extends BaseHistoryScenarioTest {
  @ParameterizedTest
  @ValueSource(strings = {"draft/plan", "draft"})
  void restoreSkipsAFileThatIsRenamedAfterTheRequest(String renamedPath) throws IOException {
    writeAndSync(alpha, "draft/plan", "v1");
    HistoryApi.Source source = toSource(listVersions(gamma, "draft/plan").getFirst());
    writeAndSync(alpha, "draft/plan", "v2");
    runFor(5);
    setPaused(gamma, true);
    alpha.getDisk().renamePath(renamedPath, "final");
    alpha.awaitAcknowledged();
    HistoryApi.Restore restore =
        gamma.awaitResult(() -> {
          var _ = gamma.getProgram().setPaused(false);
          return CompletableFuture.completedFuture(
              getHistory(gamma).startRestore("draft/plan", source, null));
        });

    RestoreStatus status = gamma.awaitResult(restore::awaitCompletion);

    assertThat(status.skipped())
        .singleElement()
        .satisfies(skipped -> assertThat(skipped.reason()).contains("final"));
    assertEverywhere(Map.of(renamedPath.equals("draft") ? "final/plan" : "final", "v2"));
    assertThat(gamma.listEntries()).doesNotContainKey(renamedPath);
  }

  @ParameterizedTest
  @ValueSource(strings = {"final/sub/plan", "final"})
  void historyListsADeletedFileBelowItsRenamedDirectory(String path) throws IOException {
    writeAndSync(alpha, "draft/sub/kept", "kept");
    renameAndSync("draft", "review");
    writeAndSync(alpha, "review/sub/plan", "v1");
    writeAndSync(alpha, "review/sub/plan", "v2");
    alpha.getDisk().deleteFile("review/sub/plan");
    cluster.awaitSynced();
    renameAndSync("review", "approved");
    renameAndSync("approved", "final");

    assertThat(listVersions(gamma, path))
        .filteredOn(entry -> entry.currentPath().equals("final/sub/plan"))
        .extracting(HistoryEntry::kind)
        .containsExactly("delete", "file", "file");
  }

  @Test
  void deletedFileStaysInItsDirectoryAfterAReuseOfTheName() throws IOException {
    writeAndSync(alpha, "current/plan", "plan");
    alpha.getDisk().deleteFile("current/plan");
    cluster.awaitSynced();
    renameAndSync("current", "first");
    writeAndSync(alpha, "current/site", "site");
    renameAndSync("current", "second");

    assertThat(listVersions(gamma, "second")).noneMatch(entry -> entry.path().endsWith("plan"));
    HistoryEntry oldest = listVersions(gamma, "first/plan").getLast();
    assertThat(oldest.currentPath()).isEqualTo("first/plan");
    assertThat(restorePath(gamma, "first/plan", toSource(oldest)).error()).isNull();
    assertEverywhere(Map.of("first/plan", "plan", "second/site", "site"));
  }

  private void renameAndSync(String source, String target) throws IOException {
    alpha.getDisk().renamePath(source, target);
    syncAfterDelay();
  }
}
