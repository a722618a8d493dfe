package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem.OpenMode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Saves during which an open document lacks its lock file, its descriptor or its name. */
class LockGapScenarioTest extends BaseScenarioTest {
  private static final String PATH = "plan.dwg";
  private static final String LOCK_PATH = "plan.dwl";

  @BeforeEach
  void createFile() throws IOException {
    writeAndSync(alpha, PATH, "first");
    runFor(5);
  }

  @Test
  void heldVersionIsNotInstalledInAGapOfTheLockFile() throws IOException {
    writeAndSync(beta, LOCK_PATH, "lock");
    writeAndSync(alpha, PATH, "second");

    beta.getDisk().deleteFile(LOCK_PATH);
    runFor(1);
    beta.writeText(LOCK_PATH, "lock");
    runFor(5);

    assertSaveConflictsWith("second");
  }

  /** The index has not recorded the install, so the file differs from its row as after a save. */
  @Test
  void saveAfterAPowerLossReplacesTheVersionThatWasBeingInstalled() throws IOException {
    writeAndSync(beta, LOCK_PATH, "lock");
    beta.getDisk().runDurably(() -> beta.getDisk().deleteFile(LOCK_PATH));
    runFor(10);
    alpha.writeText(PATH, "second");
    waitUntil(() -> containsText(beta, "second"));
    beta.getDisk().syncAll();
    beta.getNode().losePower();
    runFor(5);
    beta.startProcess();
    runFor(5);

    beta.writeText(LOCK_PATH, "lock");
    runFor(1);
    beta.writeText(PATH, "third");
    runFor(2);
    beta.getDisk().deleteFile(LOCK_PATH);

    assertEverywhere(Map.of(PATH, "third"));
  }

  @Test
  void versionThatArrivesInAGapOfTheLockFileIsHeld() throws IOException {
    writeAndSync(beta, LOCK_PATH, "lock");

    beta.getDisk().deleteFile(LOCK_PATH);
    alpha.writeText(PATH, "second");
    cluster.getWorld().runFor(Duration.ofMillis(1500));
    beta.writeText(LOCK_PATH, "lock");
    runFor(5);

    assertSaveConflictsWith("second");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void saveAfterALongGapOfTheLockFileIsAConflict(boolean isHeldFirst) throws IOException {
    installInLongGap(isHeldFirst);

    beta.writeText(LOCK_PATH, "lock");

    assertSaveConflictsWith("second");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void saveAfterALongGapConflictsWithANewFileAtItsPath(boolean isRenamed) throws IOException {
    writeAndSync(beta, LOCK_PATH, "lock");
    beta.getDisk().deleteFile(LOCK_PATH);
    runFor(10);
    if (isRenamed) {
      alpha.getDisk().renamePath(PATH, "site.dwg");
    } else {
      alpha.getDisk().deleteFile(PATH);
    }
    syncAfterDelay();
    writeAndSync(alpha, PATH, "second");

    beta.writeText(LOCK_PATH, "lock");
    beta.writeText(PATH, "from beta");
    beta.getDisk().deleteFile(LOCK_PATH);
    cluster.awaitSynced();

    assertThat(alpha.readAllTexts().values()).contains("second", "from beta");
  }

  @Test
  void saveAfterReopeningReplaces() throws IOException {
    installInLongGap(true);

    beta.writeText(LOCK_PATH, "lock");
    try (FileHandle file = beta.getDisk().openFile(PATH, OpenMode.READ)) {
      file.readBytes(0, new byte[1], 0, 1);
    }
    beta.writeText(PATH, "from beta");
    beta.getDisk().deleteFile(LOCK_PATH);

    assertEverywhere(Map.of(PATH, "from beta"));
  }

  @Test
  void overwriteOfAClosedDocumentReplaces() throws IOException {
    installInLongGap(true);

    beta.writeText(PATH, "from beta");
    beta.writeText(LOCK_PATH, "lock");
    runFor(5);
    beta.getDisk().deleteFile(LOCK_PATH);

    assertEverywhere(Map.of(PATH, "from beta"));
  }

  private void installInLongGap(boolean isHeldFirst) throws IOException {
    writeAndSync(beta, LOCK_PATH, "lock");
    if (isHeldFirst) {
      writeAndSync(alpha, PATH, "second");
    }
    beta.getDisk().deleteFile(LOCK_PATH);
    runFor(600);
    if (!isHeldFirst) {
      writeAndSync(alpha, PATH, "second");
    }
    assertThat(beta.readText(PATH)).isEqualTo("second");
  }

  @Test
  void heldVersionIsNotInstalledBetweenACloseAndItsSave() throws IOException {
    try (FileHandle _ = beta.getDisk().openFile(PATH, OpenMode.READ_WRITE)) {
      writeAndSync(alpha, PATH, "second");
    }
    runFor(1);

    beta.writeText(PATH, "from beta");

    assertConflictEverywhere(PATH, "second", "from beta");
  }

  @Test
  void waitAfterACloseCoversTheHeldVersion() throws IOException {
    writeAndSync(beta, LOCK_PATH, "lock");
    writeAndSync(alpha, PATH, "second");

    beta.getDisk().deleteFile(LOCK_PATH);

    assertEverywhere(Map.of(PATH, "second"));
  }

  @Test
  void resolutionAfterACloseSucceeds() throws IOException {
    createConflict(PATH);
    writeAndSync(beta, LOCK_PATH, "lock");
    beta.getDisk().deleteFile(LOCK_PATH);

    resolveConflict(beta, PATH, findPath(beta, "from alpha"));

    assertEverywhere(Map.of(PATH, "from alpha"));
  }

  @Test
  void editIsNotInstalledUnderTheVacantNameOfALockedDocument() throws IOException {
    vacateLockedName();
    alpha.writeText(PATH, "second");
    runFor(10);

    assertSaveConflictsWith("second");
  }

  @Test
  void moveIsNotInstalledUnderTheVacantNameOfALockedDocument() throws IOException {
    writeAndSync(alpha, "site.dwg", "site");
    vacateLockedName();
    runFor(5);
    alpha.getDisk().renamePath("site.dwg", PATH);
    runFor(10);

    assertSaveConflictsWith("site");
  }

  @Test
  void vacantNameIsFilledWhenItsLockFileIsDeleted() throws IOException {
    vacateLockedName();
    alpha.writeText(PATH, "second");
    runFor(10);
    assertThat(beta.readAllTexts()).doesNotContainKey(PATH).containsValue("second");

    beta.getDisk().deleteFile(LOCK_PATH);

    assertEverywhere(Map.of(PATH, "second"));
  }

  @Test
  void newFileWhoseNameALockMatchesIsInstalled() throws IOException {
    writeAndSync(beta, LOCK_PATH, "lock");

    writeAndSync(alpha, "plan.dxf", "export");

    assertThat(beta.readAllTexts()).containsEntry("plan.dxf", "export");
  }

  @Test
  void editIsNotInstalledWhileTheDocumentIsOpenUnderATemporaryName() throws IOException {
    try (FileHandle _ = beta.getDisk().openFile(PATH, OpenMode.READ_WRITE)) {
      beta.getDisk().renamePath(PATH, "old.tmp");
      alpha.writeText(PATH, "second");
      runFor(60);
      beta.writeText(PATH, "from beta");
    }
    beta.getDisk().deleteFile("old.tmp");

    assertConflictEverywhere(PATH, "second", "from beta");
  }

  private void vacateLockedName() throws IOException {
    writeAndSync(beta, LOCK_PATH, "lock");
    beta.getDisk().deleteFile(PATH);
  }

  private void assertSaveConflictsWith(String text) throws IOException {
    beta.writeText(PATH, "from beta");
    beta.getDisk().deleteFile(LOCK_PATH);
    assertConflictEverywhere(PATH, text, "from beta");
  }
}
