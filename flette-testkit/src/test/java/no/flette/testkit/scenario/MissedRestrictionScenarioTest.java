package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import no.flette.core.CopyNames;
import no.flette.core.Permissions;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem;
import no.flette.simulation.DelayRange;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A device that did not install a colleague's chmod neither keeps nor spreads the wider mode. */
class MissedRestrictionScenarioTest extends BaseSpoolScenarioTest {
  private static final Permissions OWNER_ONLY = Permissions.of(Permissions.OWNER_ONLY);

  @ParameterizedTest
  @ValueSource(strings = {"payroll/salaries", "payroll"})
  void joinRestrictsACopyWithAWiderMode(String path) throws IOException {
    gamma.getNode().wipeDisks();
    alpha.writeText("payroll/salaries", "salaries");
    alpha.getDisk().setPermissions(path, OWNER_ONLY);
    cluster.awaitSynced();
    int versionCount = listVersions(alpha, "").size();
    gamma.writeText("payroll/salaries", "salaries");
    gamma.startProcess();
    gamma.awaitSynced();
    gamma.getNode().losePower();
    gamma.startProcess();
    syncAfterDelay();

    assertOwnerOnlyEverywhere(path);
    assertThat(listVersions(alpha, "")).hasSize(versionCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void savesKeepARestrictionThatTheirDeviceDidNotInstall(boolean isOpen) throws IOException {
    writeAndSync(alpha, "salaries.dwg", "first");
    if (isOpen) {
      beta.writeText("salaries.dwl", "lock");
    } else {
      setPaused(beta, true);
    }
    runFor(SETTLE_SECONDS);
    alpha.getDisk().setPermissions("salaries.dwg", OWNER_ONLY);
    runFor(SETTLE_SECONDS);
    saveTexts(beta, "salaries.dwg", SAVES);
    if (isOpen) {
      beta.getDisk().deleteFile("salaries.dwl");
    } else {
      setPaused(beta, false);
    }
    syncAfterDelay();
    gamma.getNode().wipeDisks();
    gamma.startProcess();

    assertEverywhere(Map.of("salaries.dwg", SAVES.getLast()));
    assertOwnerOnlyEverywhere("salaries.dwg");

    beta.getDisk().setPermissions("salaries.dwg", Permissions.DEFAULT);
    syncAfterDelay();
    assertThat(alpha.listEntries().get("salaries.dwg").permissions())
        .isEqualTo(Permissions.DEFAULT);
  }

  @ParameterizedTest
  @CsvSource({"offer.txt,false", "offer.txt,true", "offer.md,false", "offer.md,true"})
  void colleagueLiftsARestrictionTogetherWithAnotherChange(String path, boolean isPaused)
      throws IOException {
    writeAndSync(alpha, "offer.txt", "draft");
    alpha.getDisk().setPermissions("offer.txt", OWNER_ONLY);
    syncAfterDelay();
    setPaused(alpha, isPaused);
    if (path.equals("offer.txt")) {
      beta.writeText(path, "second");
    } else {
      beta.getDisk().renamePath("offer.txt", path);
    }
    beta.getDisk().setPermissions(path, Permissions.DEFAULT);
    runFor(SETTLE_SECONDS);
    saveTexts(beta, path, List.of("final"));
    setPaused(alpha, false);

    assertEverywhere(Map.of(path, "final"));
    assertThat(alpha.listEntries().get(path).permissions()).isEqualTo(Permissions.DEFAULT);
    assertThat(gamma.listEntries().get(path).permissions()).isEqualTo(Permissions.DEFAULT);
  }

  @Test
  void liftThatIsMergedBeforeARestartIsInstalledAfterIt() throws IOException {
    writeAndSync(alpha, "offer.dwg", "draft");
    alpha.getDisk().setPermissions("offer.dwg", OWNER_ONLY);
    alpha.writeText("offer.dwl", "lock");
    syncAfterDelay();
    beta.writeText("offer.dwg", "final");
    beta.getDisk().setPermissions("offer.dwg", Permissions.DEFAULT);
    runFor(60);
    alpha.restartProcess();
    alpha.getDisk().deleteFile("offer.dwl");
    syncAfterDelay();

    assertEverywhere(Map.of("offer.dwg", "final"));
    assertThat(alpha.listEntries().get("offer.dwg").permissions())
        .as("permissions after the restart")
        .isEqualTo(Permissions.DEFAULT);
  }

  @Test
  void newExtensionKeepsARestrictionThatItsDeviceDidNotInstall() throws IOException {
    writeAndSync(alpha, "salaries.txt", "salaries");
    runFor(SETTLE_SECONDS);
    setPaused(beta, true);
    alpha.getDisk().setPermissions("salaries.txt", OWNER_ONLY);
    beta.getDisk().renamePath("salaries.txt", "salaries.csv");
    runFor(SETTLE_SECONDS);
    setPaused(beta, false);
    syncAfterDelay();

    assertEverywhere(Map.of("salaries.csv", "salaries"));
    assertOwnerOnlyEverywhere("salaries.csv");
  }

  @Test
  void delayedSaveWithANewExtensionKeepsARestrictionAfterARestart() throws IOException {
    writeAndSync(alpha, "a/b/c/d/e/salaries.txt", "first");
    setPaused(beta, true);
    alpha.getDisk().setPermissions("a/b/c/d/e/salaries.txt", OWNER_ONLY);
    beta.writeText(".fletteignore", "Payroll\\*\n");
    runFor(SETTLE_SECONDS);
    beta.getDisk().renamePath("a/b/c/d/e/salaries.txt", "a/b/c/d/e/salaries.csv");
    saveTexts(beta, "a/b/c/d/e/salaries.csv", List.of("second"));
    beta.getNode().losePower();
    beta.getDisk().deleteFile(".fletteignore");
    beta.startProcess();
    runFor(SETTLE_SECONDS);
    setPaused(beta, false);
    syncAfterDelay();

    assertEverywhere(Map.of("a/b/c/d/e/salaries.csv", "second"));
    assertOwnerOnlyEverywhere("a/b/c/d/e/salaries.csv");
  }

  @Test
  void editedFileWithANewExtensionKeepsARestrictionAfterARestart() throws IOException {
    editedFileWithANewExtensionKeepsARestriction("edit first", true);
  }

  @ParameterizedTest
  @CsvSource({"edit first,false", "rename first,false", "rename first,true", "backup,false"})
  void editedFileWithANewExtensionKeepsARestriction(String order, boolean isRestarted)
      throws IOException {
    writeAndSync(alpha, "salaries.txt", "first");
    disconnectDevices(Schedule.BETA_OFFLINE);
    alpha.getDisk().setPermissions("salaries.txt", OWNER_ONLY);
    saveTexts(beta, "salaries.txt", order.equals("edit first") ? List.of("second") : List.of());
    beta.getDisk().renamePath("salaries.txt", "salaries.csv");
    if (order.equals("backup")) {
      saveTexts(beta, "salaries.txt", List.of("second"));
    } else {
      runFor(SETTLE_SECONDS);
      saveTexts(beta, "salaries.csv", order.equals("rename first") ? SAVES : List.of());
    }
    beta.writeText("menu.txt", "menu");
    if (isRestarted) {
      beta.restartProcess();
    }
    reconnectDevices(Schedule.BETA_OFFLINE);

    assertEverywhere(beta.readAllTexts());
    assertOwnerOnlyEverywhere("salaries.csv");
    assertThat(alpha.listEntries().get("menu.txt").permissions()).isEqualTo(Permissions.DEFAULT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void editThatIsSealedBeforeTheMergeOfAChmodBecomesOwnerOnly(boolean isAuthorStopped)
      throws IOException {
    writeAndSync(alpha, "salaries", "first");
    runFor(SETTLE_SECONDS);
    cluster
        .getWorld()
        .getNetwork()
        .setLatency(DelayRange.of(Duration.ofMillis(50), Duration.ofMillis(60)));
    alpha.getDisk().setPermissions("salaries", OWNER_ONLY);
    beta.writeText("salaries", "second");
    if (isAuthorStopped) {
      alpha.awaitAcknowledged();
      alpha.getNode().crashNode();
      runFor(60);
      alpha.startProcess();
    }
    syncAfterDelay();

    assertEverywhere(Map.of("salaries", "second"));
    assertOwnerOnlyEverywhere("salaries");
    beta.writeText("salaries", "third");
    assertEverywhere(Map.of("salaries", "third"));
  }

  @Test
  void restoreOfAnOlderVersionKeepsAColleaguesRestriction() throws IOException {
    writeAndSync(alpha, "salaries", "first");
    writeAndSync(alpha, "salaries", "second");
    alpha.getDisk().setPermissions("salaries", OWNER_ONLY);
    syncAfterDelay();
    restorePath(beta, "salaries", toSource(listVersions(beta, "salaries").getLast()));

    assertEverywhere(Map.of("salaries", "first"));
    assertOwnerOnlyEverywhere("salaries");
  }

  @ParameterizedTest
  @CsvSource({"plan.txt,true", "plan.rst,true", "plan.txt,false", "plan.rst,false"})
  void restrictionBeforeANewExtensionAppliesToAConcurrentChange(
      String concurrentPath, boolean isChmodCapturedFirst) throws IOException {
    writeAndSync(alpha, "plan.txt", "first");
    disconnectDevices(Schedule.BETA_OFFLINE);
    alpha.getDisk().setPermissions("plan.txt", OWNER_ONLY);
    if (isChmodCapturedFirst) {
      runFor(SETTLE_SECONDS);
    }
    alpha.getDisk().renamePath("plan.txt", "plan.md");
    if (concurrentPath.equals("plan.txt")) {
      beta.writeText(concurrentPath, "second");
    } else {
      beta.getDisk().renamePath("plan.txt", concurrentPath);
    }
    String expectedText = beta.readText(concurrentPath);
    runFor(SETTLE_SECONDS);
    reconnectDevices(Schedule.BETA_OFFLINE);

    assertEverywhere(Map.of("plan.md", "first", concurrentPath, expectedText));
    assertOwnerOnlyEverywhere("plan.md");
    assertOwnerOnlyEverywhere(concurrentPath);
  }

  @Test
  void restrictionOfAFileThatChangesAgainAppliesToANewExtension() throws IOException {
    writeAndSync(alpha, "plan.txt", "first");
    runFor(SETTLE_SECONDS);
    try (FileHandle file = gamma.getDisk().openFile("plan.txt", FileSystem.OpenMode.READ_WRITE)) {
      gamma.getDisk().setPermissions("plan.txt", OWNER_ONLY);
      beta.getDisk().renamePath("plan.txt", "plan.md");
      waitUntil(() -> gamma.listEntries().containsKey("plan.md"));
      runFor(1);
      file.truncateFile(3);
    }
    syncAfterDelay();

    assertEverywhere(Map.of("plan.md", "first", "plan.txt", "fir"));
    assertOwnerOnlyEverywhere("plan.md");
  }

  @Test
  void restrictionOnAPausedDeviceAppliesToAnEditAndANewExtension() throws IOException {
    writeAndSync(alpha, "plan.txt", "first");
    runFor(SETTLE_SECONDS);
    for (SimulatedDevice device : cluster.getDevices()) {
      setPaused(device, true);
    }
    alpha.writeText("plan.txt", "second");
    beta.getDisk().renamePath("plan.txt", "plan.md");
    gamma.getDisk().setPermissions("plan.txt", OWNER_ONLY);
    runFor(SETTLE_SECONDS);
    for (SimulatedDevice device : List.of(alpha, beta, gamma)) {
      setPaused(device, false);
      device.awaitAcknowledged();
    }
    syncAfterDelay();

    assertEverywhere(Map.of("plan.md", "first", "plan.txt", "second"));
    assertOwnerOnlyEverywhere("plan.txt");
    assertOwnerOnlyEverywhere("plan.md");
  }

  @ParameterizedTest
  @ValueSource(strings = {"save", "rename", "delete copy", "save and delete copy"})
  void restrictionOfACopyIsInstalledOnAMainFileWithQueuedChanges(String action) throws IOException {
    writeAndSync(alpha, "plan.txt", "first");
    disconnectDevices(Schedule.BETA_OFFLINE);
    saveTexts(alpha, "plan.txt", List.of("alpha"));
    saveTexts(beta, "plan.txt", List.of("beta"));
    reconnectDevices(Schedule.BETA_OFFLINE);
    syncAfterDelay();
    String copyPath =
        beta.readAllTexts().keySet().stream().filter(CopyNames::hasMarker).findAny().orElseThrow();
    setPaused(beta, true);
    saveTexts(beta, "plan.txt", List.of("second"));
    beta.getDisk().setPermissions(copyPath, OWNER_ONLY);
    runFor(SETTLE_SECONDS);
    String mainPath = action.equals("rename") ? "final.txt" : "plan.txt";
    if (action.equals("rename")) {
      beta.getDisk().renamePath("plan.txt", mainPath);
    }
    if (action.startsWith("save")) {
      saveTexts(beta, mainPath, List.of("third", "fourth"));
    }
    if (action.endsWith("delete copy")) {
      beta.getDisk().deleteFile(copyPath);
    }
    runFor(SETTLE_SECONDS);
    setPaused(beta, false);
    syncAfterDelay();

    assertOwnerOnlyEverywhere(mainPath);
  }

  @Test
  void deletedDirectoryThatANewFileImpliesKeepsItsRestriction() throws IOException {
    writeAndSync(alpha, "payroll/a", "first");
    disconnectDevices(Schedule.BETA_OFFLINE);
    alpha.getDisk().setPermissions("payroll", OWNER_ONLY);
    runFor(SETTLE_SECONDS);
    alpha.getDisk().deleteFile("payroll/a");
    alpha.getDisk().deleteDirectory("payroll");
    saveTexts(beta, "payroll/b", List.of("second"));
    reconnectDevices(Schedule.BETA_OFFLINE);

    assertEverywhere(Map.of("payroll/b", "second"));
    assertOwnerOnlyEverywhere("payroll");
  }

  private void assertOwnerOnlyEverywhere(String path) {
    for (SimulatedDevice device : cluster.getDevices()) {
      assertThat(device.listEntries().get(path).permissions())
          .as("permissions of %s on %s", path, device)
          .isEqualTo(OWNER_ONLY);
    }
  }
}
