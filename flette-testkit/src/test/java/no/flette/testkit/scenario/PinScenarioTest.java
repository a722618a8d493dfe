package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import no.flette.core.Permissions;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem;
import no.flette.testkit.simulator.SimulatedCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What beta has pinned or is using stays on beta. */
class PinScenarioTest extends BaseOnDemandScenarioTest {
  @BeforeEach
  void joinOnDemand() throws IOException {
    restartWithCache(1000);
    writeFiles(alpha, Map.of("d/plan.dwg", "plan", "x/other.dwg", "other"));
    runFor(5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"d/plan.rev2.dwg", "d/plan.dxf", "x/other.dwg"})
  void pinFollowsARenameToANewNode(String target) throws IOException {
    pinPaths("d/plan.dwg");
    alpha.getDisk().renameReplacing("d/plan.dwg", target);
    syncAfterDelay();
    assertThat(listPins()).containsExactly(target);
    alpha.getDisk().renamePath(target, "final.pdf");
    syncAfterDelay();
    restartWithCache(0);
    runFor(130);

    assertThat(listPins()).containsExactly("final.pdf");
    assertThat(beta.readAllTexts()).isEqualTo(Map.of("final.pdf", "plan"));
  }

  /** A claim's protection also updates the row, by the file's change time. */
  @Test
  void pinFollowsARenameAlthoughTheOldFileIsReadAgain() throws IOException {
    pinPaths("d/plan.dwg");
    beta.writeText("d/plan.dwl", "lock");
    cluster.getWorld().getNetwork().limitDownlink(beta.getNode(), 50_000);
    alpha.getDisk().renamePath("d/plan.dwg", "d/plan.v2.dwg");
    alpha.getDisk().writeFile("d/plan.v2.dwg", createRandomBytes(1_000_000, 1));
    runFor(10);
    beta.getDisk().setPermissions("d/plan.dwg", Permissions.DEFAULT);
    runFor(60);
    beta.getDisk().deleteFile("d/plan.dwl");
    syncAfterDelay();

    assertThat(listPins()).contains("d/plan.v2.dwg");
  }

  @Test
  void documentStaysPinnedAfterASlowSaveWithABackup() throws IOException {
    pinPaths("d/plan.dwg");
    alpha.getDisk().renamePath("d/plan.dwg", "d/plan.bak");
    syncAfterDelay();
    writeAndSync(alpha, "d/plan.dwg", "saved");

    assertThat(listPins()).contains("d/plan.dwg");
    assertThat(beta.readText("d/plan.dwg")).isEqualTo("saved");
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 2", "2, 1", "2, 2"})
  void exchangeKeepsThePinsOfBothDirectories(int permissionBits, int exchangeCount)
      throws IOException {
    for (String directory : List.of("d", "x")) {
      alpha.getDisk().setPermissions(directory, Permissions.of(permissionBits));
    }
    pinPaths("d", "x");
    for (int count = 0; count < exchangeCount; count++) {
      alpha.getDisk().renamePath("d", "t");
      alpha.getDisk().renamePath("x", "d");
      alpha.getDisk().renamePath("t", "x");
      syncAfterDelay();
      runFor(5);
    }
    writeFiles(alpha, Map.of("d/new", "new", "x/new", "new"));

    assertThat(listPins()).containsExactly("d", "x");
    assertThat(beta.readAllTexts()).isEqualTo(alpha.readAllTexts());
  }

  @Test
  void pathThatWasRenamedIsNotReady() throws IOException {
    pinPaths("d");
    alpha.getDisk().renamePath("d", "r");
    syncAfterDelay();

    assertThatThrownBy(() -> runCommand(files -> files.computeCurrentUsage("d")))
        .hasMessageContaining("has no path 'd'");
  }

  @Test
  void ignoredPathIsRefusedAndCounted() throws IOException {
    writeAndSync(alpha, ".fletteignore", "d/\n");

    assertThatThrownBy(() -> pinPaths("d")).hasMessageContaining("ignored, or outside");
    assertThat(runCommand(files -> files.pinPath("")).excludedCount()).isOne();
  }

  @Test
  void readInTheWorkingCopyIsAUse() throws IOException {
    writeFiles(
        alpha,
        Map.of("d/active", "a".repeat(400), "idle", "i".repeat(400), "third", "t".repeat(400)));
    fetchPath("d/active");
    beta.getDisk().disableAccessTimes();
    runFor(10);
    fetchPath("idle");
    runFor(120);
    try (FileHandle file = beta.getDisk().openFile("d/active", FileSystem.OpenMode.READ)) {
      file.readBytes(0, new byte[1], 0, 1);
    }
    fetchPath("third");
    runFor(10);

    assertThat(beta.readAllTexts()).containsOnlyKeys("d/active", "third");
  }

  @Test
  void cacheKeepsFilesWhileTheirHoldersMayBeUnreachable() throws IOException {
    writeFiles(alpha, Map.of("large", "l".repeat(2000)));
    fetchPath("large");
    cluster.getServers().stream().skip(3).forEach(server -> server.getNode().crashNode());
    runFor(200);

    assertThat(beta.readAllTexts()).containsOnlyKeys("large");
  }

  @Test
  void commandsFailWithoutTheRootMarker() throws IOException {
    pinPaths("d");
    beta.getDisk().renamePath(".flette", "unplugged");

    assertThatThrownBy(() -> runCommand(files -> files.freePath("d")))
        .hasMessageContaining("root marker");
    assertThatThrownBy(() -> runCommand(files -> files.pinPath("x")))
        .hasMessageContaining("root marker");
    assertThat(listPins()).containsExactly("d");
  }

  @Test
  void retiredFolderIsNeitherFreedNorEvicted() throws IOException {
    writeFiles(alpha, Map.of("large", "l".repeat(2000)));
    fetchPath("large");
    long wallMillis = alpha.getEnvironment().clock().getWallMillis();
    changeMembership(edit -> edit.retireFolder(getFolderId(), wallMillis));
    runFor(200);

    assertThatThrownBy(() -> runCommand(files -> files.freePath("")))
        .hasMessageContaining("retired");
    assertThatThrownBy(() -> runCommand(files -> files.pinPath("d")))
        .hasMessageContaining("retired");
    assertThat(beta.readAllTexts()).containsOnlyKeys("large");
  }

  @Test
  void usageIncludesADirectoryThatWasJustMovedIn() throws IOException {
    pinPaths("x");
    fetchPath("d");
    beta.getDisk().renamePath("d", "x/d");

    assertThat(runCommand(files -> files.computeCurrentUsage("x")).fileCount()).isEqualTo(2);
  }

  @Test
  void linkIsRefused() throws IOException {
    alpha.getDisk().createSymlink("link", "d");

    assertThatThrownBy(() -> pinPaths("link")).hasMessageContaining("pin its target");
  }

  private void pinPaths(String... paths) throws IOException {
    syncAfterDelay();
    for (String path : paths) {
      runCommand(files -> files.pinPath(path));
    }
    syncAfterDelay();
  }

  private List<String> listPins() throws IOException {
    return beta.getProgram().getOnDemandFiles(SimulatedCluster.FOLDER).listPins();
  }
}
