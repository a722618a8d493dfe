package no.flette.testkit.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import no.flette.device.history.HistoryApi.HistoryEntry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A save that is spooled and then removed appears on no other device. */
class RemovedSaveScenarioTest extends BaseHistoryScenarioTest {
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void removedNewFileAppearsNowhere(boolean isExcluded, boolean isCrashed) throws IOException {
    writeAndSync(alpha, "P/shared", "shared");
    grantAlphaAccess(isExcluded);
    setPaused(alpha, true);
    for (String text : List.of("first", "second")) {
      alpha.writeText("P/New/removed", text);
      alpha.writeText("P/kept", text);
      runFor(5);
    }
    alpha.getDisk().deleteRecursively("P/New");
    runFor(5);
    restartWithSelection(alpha, List.of(), isExcluded ? List.of("P") : List.of());
    grantAlphaAccess(true);
    setPaused(alpha, false);
    if (isCrashed) {
      crashAlphaAtNextCommit();
      cluster.startAll();
    }
    syncAfterDelay();
    assertThat(beta.listEntries()).containsOnlyKeys("P", "P/shared", "P/kept");
    assertThat(beta.readAllTexts()).isEqualTo(Map.of("P/shared", "shared", "P/kept", "second"));
    List<HistoryEntry> versions = listVersions(beta, "P/New/removed");
    assertThat(versions).hasSize(3);
    assertThat(readVersion(beta, versions.get(1))).asString(UTF_8).isEqualTo("second");
  }

  @Test
  void newFileThatIsRemovedWhileTheDaemonIsStoppedAppearsNowhere() throws IOException {
    writeAndSync(alpha, "P/shared", "shared");
    setPaused(alpha, true);
    alpha.writeText("P/removed", "first");
    runFor(5);
    alpha.getNode().crashNode();
    alpha.getDisk().deleteFile("P/removed");
    restartWithSelection(alpha, List.of(), List.of("P"));
    setPaused(alpha, false);
    syncAfterDelay();

    assertThat(beta.readAllTexts()).isEqualTo(Map.of("P/shared", "shared"));
    assertThat(listVersions(beta, "P/removed")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void editThatIsRemovedWithoutWriteAccessIsOnlyKeptLocally(boolean isStopped) throws IOException {
    writeAndSync(alpha, "plan", "shared");
    grantAlphaAccess(false);
    alpha.writeText("plan", "withdrawn");
    runFor(5);
    if (isStopped) {
      alpha.getNode().crashNode();
    }
    alpha.getDisk().deleteFile("plan");
    runFor(5);
    grantAlphaAccess(true);
    cluster.startAll();
    assertEverywhere(Map.of("plan", "shared"));
    assertThat(alpha.getDisk().listRecursively().keySet())
        .filteredOn(path -> path.matches("\\.flette/discarded/.*/plan"))
        .map(alpha::readText)
        .containsExactly("withdrawn");
  }

  @Test
  void removedConflictCopyWithdrawsNoEditOfItsOwner() throws IOException {
    createConflict("plan");
    grantAlphaAccess(false);
    for (String text : List.of("first", "second")) {
      alpha.writeText("plan", text);
      runFor(5);
    }
    alpha.getDisk().deleteFile(findPath(alpha, "from beta"));
    runFor(5);

    grantAlphaAccess(true);

    assertConflictEverywhere("plan", "second", "from beta");
    assertThat(readVersion(beta, listVersions(beta, "plan").get(1)))
        .asString(UTF_8)
        .isEqualTo("first");
  }

  private void grantAlphaAccess(boolean canWrite) throws IOException {
    changeMembership(edit -> edit.grantAccess(alpha.getDeviceName(), getFolderId(), canWrite));
  }
}
