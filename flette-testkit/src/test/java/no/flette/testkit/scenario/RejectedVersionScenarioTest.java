package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import no.flette.core.CopyNames;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import no.flette.simulation.FileSystemProfile;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A version that a user has rejected or replaced does not return by itself. */
class RejectedVersionScenarioTest extends BaseScenarioTest {
  private static final String PATH = "Draft/plan.dwg";
  private static final String MOVED_PATH = "Final/plan.dwg";
  private static final Duration RETENTION = Duration.ofSeconds(8);

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 100, 500})
  void copyThatIsDeletedDuringItsDirectorysRenameStaysDeleted(int delayMillis) throws IOException {
    createSettledConflict();
    setPaused(gamma, true);
    SimulatedDevice editor = findMainAuthor();
    String copyName = PathKeys.getName(findCopyPath(gamma));
    editor.getDisk().renamePath("Draft", "Final");
    editor.awaitAcknowledged();
    editor.writeText(MOVED_PATH, "edit");
    editor.awaitAcknowledged();

    gamma.getDisk().deleteFile("Draft/" + copyName);
    runForMillis(delayMillis);
    setPaused(gamma, false);

    assertNever(() -> gamma.listEntries().containsKey("Final/" + copyName));
    assertEverywhere(Map.of(MOVED_PATH, "edit"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 900, 1100, 2000})
  void replacedVersionsStayAbsentAfterRacingRenamesAndDeletesOfCopies(int delayMillis)
      throws IOException {
    createSettledConflict();
    String mainText = gamma.readText(PATH);
    String copyPath = findCopyPath(gamma);
    String copyText = gamma.readText(copyPath);
    setPaused(gamma, true);

    gamma.getDisk().deleteFile(copyPath);
    gamma.writeText(PATH, "edit");
    alpha.getDisk().renamePath("Draft", "Final");
    beta.getDisk().renamePath(PATH, "Draft/other.dwg");
    runForMillis(delayMillis);
    setPaused(gamma, false);

    assertNever(() -> containsText(gamma, mainText) || containsText(gamma, copyText));
    assertEverywhere(Map.of("Final/other.dwg", "edit"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 900})
  void editIsNotShownBesideItsPredecessorWhileACopysDeleteSettles(int delayMillis)
      throws IOException {
    createSettledConflict();
    String predecessor = gamma.readText(PATH);

    gamma.getDisk().deleteFile(findCopyPath(gamma));
    runForMillis(delayMillis);
    findMainAuthor().writeText(PATH, "edit");

    assertNever(() -> containsText(gamma, predecessor) && containsText(gamma, "edit"));
    assertEverywhere(Map.of(PATH, "edit"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void offlineRenameRevivesNoCollectedCopy(boolean hasCommonPredecessor) throws IOException {
    startCluster(new SimulatedCluster(1, SERVER_COUNT, 3, RETENTION), FileSystemProfile.LINUX);
    if (hasCommonPredecessor) {
      writeAndSync(alpha, "plan.dwg", "original");
    }
    alpha.writeText("plan.dwg", "from alpha");
    beta.writeText("plan.dwg", "from beta");
    assertConflictEverywhere("plan.dwg", "from alpha", "from beta");
    setPaused(gamma, true);
    String keptText = gamma.readText("plan.dwg");
    SimulatedDevice author = keptText.equals("from alpha") ? alpha : beta;

    gamma.getDisk().renamePath("plan.dwg", "site.dwg");
    author.getDisk().deleteFile(findCopyPath(author));
    cluster.getWorld().runFor(RETENTION.multipliedBy(25));
    setPaused(gamma, false);
    syncAfterDelay();

    assertEverywhere(Map.of("site.dwg", keptText));
  }

  @ParameterizedTest
  @CsvSource({"900, false", "1100, false", "900, true", "1100, true"})
  void versionWhoseCopyWasDeletedDoesNotReturnBesideItsSuccessor(int delayMillis, boolean isMoved)
      throws IOException {
    createSettledConflict();
    setPaused(beta, true);

    alpha.getDisk().deleteFile(findPath(alpha, "from beta"));
    if (isMoved) {
      gamma.getDisk().renamePath("Draft", "Final");
    }
    runForMillis(delayMillis);
    beta.writeText(PATH, "edit by beta");
    setPaused(beta, false);
    syncAfterDelay();

    assertConflictEverywhere(isMoved ? MOVED_PATH : PATH, "from alpha", "edit by beta");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void offlineSavesOfBothVersionsReviveNeither(boolean isCopySavedFirst) throws IOException {
    createSettledConflict();
    setPaused(gamma, true);
    String copyPath = findCopyPath(gamma);

    for (String path : isCopySavedFirst ? List.of(copyPath, PATH) : List.of(PATH, copyPath)) {
      gamma.writeText(path, path.equals(PATH) ? "main edit" : "copy edit");
      runFor(5);
    }
    alpha.getDisk().renamePath("Draft", "Final");
    runFor(5);
    setPaused(gamma, false);

    assertNever(() -> containsText(gamma, "from alpha") || containsText(gamma, "from beta"));
    assertEverywhere(
        Map.of(MOVED_PATH, "main edit", copyPath.replace("Draft", "Final"), "copy edit"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyStaysDeletedAfterTwoConcurrentRenamesOrChmods(boolean isRename) throws IOException {
    createSettledConflict();
    setAllPaused(true);

    alpha.getDisk().deleteFile(findCopyPath(alpha));
    for (SimulatedDevice device : List.of(beta, gamma)) {
      if (isRename) {
        device.getDisk().renamePath(PATH, device.getDeviceName() + ".dwg");
      } else {
        device.getDisk().setPermissions(PATH, Permissions.of(Permissions.OWNER_ONLY));
      }
      runFor(5);
    }
    setAllPaused(false);
    syncAfterDelay();

    assertEverywhere(Map.of(isRename ? gamma.getDeviceName() + ".dwg" : PATH, "from alpha"));
  }

  @Test
  void editReplacesAVersionThatTwoUsersKept() throws IOException {
    createSettledConflict();
    setAllPaused(true);

    for (SimulatedDevice device : List.of(findMainAuthor(), gamma)) {
      device.getDisk().deleteFile(findCopyPath(device));
    }
    runFor(5);
    gamma.writeText(PATH, "edit");
    runFor(5);
    setAllPaused(false);
    syncAfterDelay();

    assertEverywhere(Map.of(PATH, "edit"));
  }

  @Test
  void delayedDeleteKeepsNoCopyThatWasInstalledMeanwhile() throws IOException {
    writeFiles(alpha, Map.of(".fletteignore", "", "plan.dwg", "original"));
    setPaused(beta, true);
    beta.writeText("plan.dwg", "from beta");
    alpha.writeText("plan.dwg", "from alpha");
    runFor(5);
    // The invalid rule holds back the new name, and so the delete of the old one.
    alpha.writeText(".fletteignore", "Payroll\\*\n");
    runFor(1);
    alpha.getDisk().renamePath("plan.dwg", "plan.txt");
    runFor(1);
    setPaused(beta, false);
    waitUntil(() -> containsText(alpha, "from beta"));

    setPaused(beta, true);
    beta.getDisk().deleteFile(findCopyPath(beta));
    beta.getDisk().deleteFile("plan.dwg");
    alpha.writeText(".fletteignore", "");
    runFor(5);
    setPaused(beta, false);
    syncAfterDelay();

    assertEverywhere(Map.of(".fletteignore", "", "plan.txt", "from alpha"));
  }

  /** P5. */
  @Test
  void renamesOfAResolvedConflictsDirectoryDelayNoEdit() throws IOException {
    createConflict("D0/S/plan.dwg");
    runFor(5);
    setPaused(gamma, true);
    beta.getDisk().deleteFile(findCopyPath(beta));
    for (int index = 0; index < 3; index++) {
      runFor(3);
      if (index == 2) {
        beta.writeText("D2/S/plan.dwg", "edit");
        runForMillis(100);
      }
      beta.getDisk().renamePath("D" + index, "D" + (index + 1));
    }
    beta.awaitAcknowledged();

    setPaused(gamma, false);
    runFor(5);

    assertThat(gamma.readAllTexts()).isEqualTo(Map.of("D3/S/plan.dwg", "edit"));
  }

  private void setAllPaused(boolean isPaused) throws IOException {
    for (SimulatedDevice device : cluster.getDevices()) {
      setPaused(device, isPaused);
    }
  }

  private void createSettledConflict() throws IOException {
    createConflict(PATH);
    runFor(5);
  }

  /** Returns the author of the version that {@code gamma} has under the file's name. */
  private SimulatedDevice findMainAuthor() throws IOException {
    return gamma.readText(PATH).equals("from alpha") ? alpha : beta;
  }

  private static String findCopyPath(SimulatedDevice device) {
    return device.listEntries().keySet().stream()
        .filter(path -> CopyNames.hasMarker(PathKeys.getName(path)))
        .findFirst()
        .orElseThrow();
  }

  private void assertNever(BooleanSupplier condition) {
    assertThat(cluster.getWorld().runUntil(condition, Duration.ofSeconds(40))).isFalse();
  }

  private void runForMillis(int millis) {
    cluster.getWorld().runFor(Duration.ofMillis(millis));
  }
}
