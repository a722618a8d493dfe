package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import no.flette.device.DeviceConfig;
import no.flette.device.filter.LocklessTypes;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Editors that load a document, close it without a lock file, and save it later. */
class LocklessEditorScenarioTest extends BaseScenarioTest {
  private static final String PATH = "P/facade.psd";

  @ParameterizedTest
  @ValueSource(strings = {PATH, "site.SKP", "model.blend"})
  void saveOverAnUnreadVersionIsAConflict(String path) throws IOException {
    installAfterLoad(path);
    beta.writeText(path, "from beta");
    assertConflictEverywhere(path, "second", "from beta");
  }

  @Test
  void pinSurvivesInstallsARestartAndAPreviewOfTheSave() throws IOException {
    installAfterLoad(PATH);
    runFor(5);
    beta.restartProcess();
    writeAndSync(alpha, PATH, "third");
    beta.writeText(PATH + ".tmp", "from beta");
    beta.getDisk().renameReplacing(PATH + ".tmp", PATH);
    loadDocument(PATH);
    assertConflictEverywhere(PATH, "third", "from beta");
  }

  @Test
  void saveWithABackupKeepsTheUnreadVersionAsAConflict() throws IOException {
    installAfterLoad("a.blend");
    beta.writeText("a.blend@", "from beta");
    beta.getDisk().renamePath("a.blend", "a.blend1");
    beta.getDisk().renamePath("a.blend@", "a.blend");
    assertConflictEverywhere("a.blend", "second", "second", "from beta");
  }

  @Test
  void offlineSavesAfterAnEarlierSaveAreOneConflict() throws IOException {
    writeAndSync(alpha, PATH, "first");
    loadDocument(PATH);
    writeAndSync(beta, PATH, "from beta 1");
    writeAndSync(alpha, PATH, "second");
    setPaused(beta, true);
    beta.writeText(PATH, "from beta 2");
    runFor(5);
    beta.restartProcess();
    beta.writeText(PATH, "from beta 3");
    setPaused(beta, false);
    assertConflictEverywhere(PATH, "second", "from beta 3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void saveAfterAReloadReplaces(boolean isRewrittenUnchanged) throws IOException {
    installAfterLoad(PATH);
    if (isRewrittenUnchanged) {
      writeAndSync(beta, PATH, "second");
    }
    loadDocument(PATH);
    assertSaveReplaces(PATH);
  }

  @Test
  void saveWithoutALoadReplaces() throws IOException {
    runFor(5);
    writeAndSync(alpha, PATH, "first");
    writeAndSync(alpha, PATH, "second");
    assertSaveReplaces(PATH);
  }

  @Test
  void saveAfterARebootReplaces() throws IOException {
    installAfterLoad(PATH);
    runFor(60);
    beta.getNode().losePower();
    beta.startProcess();
    cluster.awaitSynced();
    assertSaveReplaces(PATH);
  }

  @Test
  void saveWhileTheDeviceIsStoppedIsAConflict() throws IOException {
    installAfterLoad(PATH);
    runFor(5);
    beta.getNode().crashNode();
    beta.writeText(PATH, "from beta");

    beta.startProcess();
    loadDocument(PATH);

    assertConflictEverywhere(PATH, "second", "from beta");
  }

  /**
   * The reload leaves no evidence, so this cannot be told from a stale save. Both versions stay.
   */
  @Test
  void reloadAndSaveWhileTheDeviceIsStoppedIsAConflictToo() throws IOException {
    installAfterLoad(PATH);
    runFor(5);
    beta.getNode().crashNode();
    loadDocument(PATH);
    beta.writeText(PATH, "from beta");

    beta.startProcess();

    assertConflictEverywhere(PATH, "second", "from beta");
  }

  @Test
  void configuredTypesReplaceTheDefaults() throws IOException {
    beta.setConfig(new DeviceConfig(Map.of(), LocklessTypes.parseList(".kra"), (_, _) -> {}));
    beta.restartProcess();
    installAfterLoad(PATH);
    assertSaveReplaces(PATH);
    installAfterLoad("sketch.kra");
    beta.writeText("sketch.kra", "sketch");
    assertConflictEverywhere("sketch.kra", "from beta", "second", "sketch");
  }

  @Test
  void saveAfterASaveAsIsAConflict() throws IOException {
    writeAndSync(beta, PATH, "first");
    writeAndSync(alpha, PATH, "second");

    beta.writeText(PATH, "from beta");

    assertConflictEverywhere(PATH, "second", "from beta");
  }

  @Test
  void loadWhileTheDeviceIsStoppedCounts() throws IOException {
    writeAndSync(alpha, PATH, "first");
    runFor(5);
    beta.getNode().crashNode();
    loadDocument(PATH);
    beta.startProcess();
    writeAndSync(alpha, PATH, "second");

    beta.writeText(PATH, "from beta");

    assertConflictEverywhere(PATH, "second", "from beta");
  }

  @Test
  void reloadAfterARestartCounts() throws IOException {
    installAfterLoad(PATH);
    runFor(5);
    beta.restartProcess();
    cluster.awaitSynced();
    loadDocument(PATH);

    assertSaveReplaces(PATH);
  }

  @ParameterizedTest
  @CsvSource({"P, Q, Q/facade.psd", "P/facade.psd, P/west.psd, P/west.psd"})
  void loadedVersionFollowsMoves(String source, String target, String movedPath)
      throws IOException {
    for (boolean isLocal : List.of(true, false)) {
      for (boolean isEditedFirst : List.of(true, false)) {
        startDefaultCluster();
        writeAndSync(alpha, PATH, "first");
        loadDocument(PATH);
        if (isEditedFirst) {
          writeAndSync(alpha, PATH, "second");
        }
        renameAndSync(isLocal ? beta : alpha, source, target);
        if (!isEditedFirst) {
          writeAndSync(alpha, movedPath, "second");
        }

        beta.writeText(movedPath, "from beta");

        assertConflictEverywhere(movedPath, "second", "from beta");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"P, Q, Q/facade.psd", "P/facade.psd, P/west.psd, P/west.psd"})
  void reloadAfterAMoveCounts(String source, String target, String movedPath) throws IOException {
    for (boolean isLocal : List.of(true, false)) {
      startDefaultCluster();
      installAfterLoad(PATH);
      (isLocal ? beta : alpha).getDisk().renamePath(source, target);
      waitUntil(() -> beta.listEntries().containsKey(movedPath));
      loadDocument(movedPath);
      syncAfterDelay();

      assertSaveReplaces(movedPath);
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void saveOverTheUnreadSuccessorOfAnArchivedDocumentIsAConflict(
      boolean isArchivedLocally, boolean isSuccessorMoved) throws IOException {
    writeFiles(alpha, Map.of(PATH, "first", "next.psd", "next"));
    loadDocument(PATH);
    renameAndSync(isArchivedLocally ? beta : alpha, PATH, "archived.psd");
    if (isSuccessorMoved) {
      renameAndSync(alpha, "next.psd", PATH);
    } else {
      alpha.getDisk().deleteFile("next.psd");
      syncAfterDelay();
      writeAndSync(alpha, PATH, "next");
    }

    beta.writeText(PATH, "from beta");

    assertConflictEverywhere(PATH, "first", "next", "from beta");
    assertThat(alpha.readText("archived.psd")).isEqualTo("first");
  }

  @Test
  void saveOverAVersionThatFilledTheVacantNameIsAConflict() throws IOException {
    writeAndSync(alpha, PATH, "first");
    loadDocument(PATH);
    beta.getDisk().deleteFile(PATH);
    writeAndSync(alpha, PATH, "second");
    syncAfterDelay();

    beta.writeText(PATH, "from beta");

    assertConflictEverywhere(PATH, "second", "from beta");
  }

  @Test
  void saveStaysInTheDocumentThatItsUserMovedToAPinnedName() throws IOException {
    writeAndSync(alpha, "proposal.psd", "proposal");
    installAfterLoad(PATH);
    loadDocument("proposal.psd");
    renameAndSync(beta, PATH, "retired.psd");
    renameAndSync(beta, "proposal.psd", PATH);

    beta.writeText(PATH, "from beta");

    assertEverywhere(Map.of(PATH, "from beta", "retired.psd", "second"));
  }

  @Test
  void saveAfterAMoveAndItsReversalReplaces() throws IOException {
    writeAndSync(alpha, PATH, "first");
    loadDocument(PATH);
    renameAndSync(alpha, "P", "Q");
    renameAndSync(alpha, "Q", "P");

    assertSaveReplaces(PATH);
  }

  @Test
  void saveThatVacatesTheNameOfAnUnreadVersionIsAConflict() throws IOException {
    installAfterLoad(PATH);
    beta.getDisk().deleteFile(PATH);
    runFor(20);

    beta.writeText(PATH, "from beta");

    assertConflictEverywhere(PATH, "second", "from beta");
  }

  @Test
  void slowSaveWithATildeBackupIsAConflict() throws IOException {
    installAfterLoad("house.skp");
    beta.getDisk().renamePath("house.skp", "house~.skp");
    runFor(4);

    beta.writeText("house.skp", "from beta");

    assertConflictEverywhere("house.skp", "second", "second", "from beta");
  }

  @Test
  void deleteOfAnUnreadVersionIsPublished() throws IOException {
    installAfterLoad(PATH);

    beta.getDisk().deleteFile(PATH);

    assertEverywhere(Map.of());
  }

  private void renameAndSync(SimulatedDevice device, String source, String target)
      throws IOException {
    device.getDisk().renamePath(source, target);
    syncAfterDelay();
  }

  private void installAfterLoad(String path) throws IOException {
    writeAndSync(alpha, path, "first");
    loadDocument(path);
    writeAndSync(alpha, path, "second");
    assertThat(beta.readText(path)).isEqualTo("second");
  }

  /** Reads through a handle, because {@code readText} is not an access of any process. */
  private void loadDocument(String path) throws IOException {
    try (FileHandle file = beta.getDisk().openFile(path, OpenMode.READ)) {
      file.readBytes(0, new byte[1], 0, 1);
    }
  }

  private void assertSaveReplaces(String path) throws IOException {
    beta.writeText(path, "from beta");
    assertEverywhere(Map.of(path, "from beta"));
  }
}
