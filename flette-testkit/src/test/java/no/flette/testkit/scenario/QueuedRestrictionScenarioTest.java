package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import no.flette.core.Permissions;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A {@code chmod 600} of a replaced version or of a conflict copy reaches every device. */
class QueuedRestrictionScenarioTest extends BaseSpoolScenarioTest {
  private static final String PATH = "Payroll/salaries.txt";
  private static final Permissions OWNER_ONLY = Permissions.of(Permissions.OWNER_ONLY);

  @ParameterizedTest
  @EnumSource
  void chmodRestrictsAConcurrentEdit(Schedule schedule) throws IOException {
    writeAndSync(alpha, PATH, "first");
    disconnectDevices(schedule);
    alpha.getDisk().setPermissions(PATH, OWNER_ONLY);
    saveTexts(beta, PATH, SAVES);
    reconnectDevices(schedule);

    assertEverywhere(Map.of(PATH, SAVES.getLast()));
    assertOwnerOnlyTexts(SAVES.getLast());

    beta.getDisk().setPermissions(PATH, Permissions.DEFAULT);
    assertOwnerOnlyTexts();
  }

  @ParameterizedTest
  @CsvSource({
    "Payroll, Staff, Staff/salaries.txt, true",
    "Payroll/salaries.txt, Payroll/2027.txt, Payroll/2027.txt, true",
    "Payroll/salaries.txt, Payroll/salaries.csv, Payroll/salaries.csv, false"
  })
  void queuedChmodFollowsARename(String source, String target, String path, boolean isEdited)
      throws IOException {
    writeAndSync(alpha, PATH, "first");
    disconnectDevices(Schedule.ALPHA_OFFLINE);
    alpha.getDisk().setPermissions(PATH, OWNER_ONLY);
    beta.getDisk().renamePath(source, target);
    runFor(SETTLE_SECONDS);
    saveTexts(beta, path, isEdited ? List.of("second") : List.of());
    reconnectDevices(Schedule.ALPHA_OFFLINE);

    assertEverywhere(Map.of(path, isEdited ? "second" : "first"));
    assertOwnerOnlyTexts(isEdited ? "second" : "first");
  }

  @Test
  void queuedChmodRestrictsConflictingEditsAndKeepsTheirNames() throws IOException {
    writeAndSync(alpha, PATH, "first");
    disconnectDevices(Schedule.BETA_RETURNS_FIRST);
    alpha.getDisk().setPermissions(PATH, OWNER_ONLY);
    saveTexts(beta, PATH, List.of("from beta"));
    saveTexts(gamma, PATH, List.of("from gamma"));
    reconnectDevices(Schedule.BETA_RETURNS_FIRST);

    assertConflictEverywhere(PATH, "from beta", "from gamma");
    assertOwnerOnlyTexts("from beta", "from gamma");
    assertThat(beta.readText(PATH)).isEqualTo("from beta");
    assertThat(gamma.readText(PATH)).isEqualTo("from gamma");
  }

  @Test
  void acknowledgementIncludesTheRestrictionOfAnEdit() throws IOException {
    writeAndSync(alpha, PATH, "first");
    runFor(SETTLE_SECONDS);
    alpha.getNode().crashNode();
    alpha.getDisk().setPermissions(PATH, OWNER_ONLY);
    saveTexts(beta, PATH, List.of("second"));

    alpha.startProcess();
    alpha.awaitAcknowledged();
    alpha.getNode().crashNode();

    gamma.awaitSynced();
    assertThat(gamma.listEntries().get(PATH).permissions()).isEqualTo(OWNER_ONLY);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "1, false", "2, false", "2, true"})
  void chmodOfAConflictCopyAppliesToAllVersions(int deviceIndex, boolean isOffline)
      throws IOException {
    createConflict(PATH);
    runFor(SETTLE_SECONDS);
    Map<SimulatedDevice, String> mainTexts = readMainTexts();
    SimulatedDevice device = cluster.getDevice(deviceIndex);
    String copyText = device.readText(PATH).equals("from alpha") ? "from beta" : "from alpha";

    setPaused(device, isOffline);
    device.getDisk().setPermissions(findPath(device, copyText), OWNER_ONLY);
    if (isOffline) {
      runFor(SETTLE_SECONDS);
      device.restartProcess();
      setPaused(device, false);
    }

    assertOwnerOnlyTexts("from alpha", "from beta");
    assertConflictEverywhere(PATH, "from alpha", "from beta");
    assertThat(readMainTexts()).isEqualTo(mainTexts);

    device.getDisk().setPermissions(findPath(device, copyText), Permissions.DEFAULT);

    assertOwnerOnlyTexts();
    assertConflictEverywhere(PATH, "from alpha", "from beta");
  }

  @ParameterizedTest
  @ValueSource(strings = {"from alpha", "from beta"})
  void offlineResolutionFollowsTheChmodOfACopy(String keptText) throws IOException {
    createConflict(PATH);
    disconnectDevices(Schedule.ALPHA_OFFLINE);
    alpha.getDisk().setPermissions(findPath(alpha, "from beta"), OWNER_ONLY);
    runFor(SETTLE_SECONDS);

    resolveConflict(alpha, PATH, findPath(alpha, keptText));
    reconnectDevices(Schedule.ALPHA_OFFLINE);

    assertEverywhere(Map.of(PATH, keptText));
    assertOwnerOnlyTexts(keptText);
  }

  @ParameterizedTest
  @EnumSource
  void chmodOfACopyRestrictsAConcurrentEditOfItsVersion(Schedule schedule) throws IOException {
    createConflict(PATH);
    disconnectDevices(schedule);
    alpha.getDisk().setPermissions(findPath(alpha, "from beta"), OWNER_ONLY);
    saveTexts(beta, PATH, List.of("edited"));
    reconnectDevices(schedule);

    assertConflictEverywhere(PATH, "from alpha", "edited");
    assertOwnerOnlyTexts("from alpha", "edited");
  }

  @ParameterizedTest
  @EnumSource
  void chmodOfACopyOutlivesItsConcurrentDelete(Schedule schedule) throws IOException {
    createConflict(PATH);
    disconnectDevices(schedule);
    alpha.getDisk().setPermissions(findPath(alpha, "from beta"), OWNER_ONLY);
    beta.getDisk().deleteFile(PATH);
    runFor(SETTLE_SECONDS);
    reconnectDevices(schedule);

    assertEverywhere(Map.of(PATH, "from alpha"));
    assertOwnerOnlyTexts("from alpha");
  }

  @Test
  void umaskOfACopySpreadsNowhere() throws IOException {
    gamma.getDisk().restrictUmask();
    createConflict(PATH);
    gamma.restartProcess();
    syncAfterDelay();
    gamma.getNode().wipeStores();
    gamma.startProcess();
    syncAfterDelay();

    assertThat(alpha.listEntries().values()).noneMatch(stat -> stat.permissions().isOwnerOnly());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void chmodOfAWholeConflictFollowsTheRenameOfItsDirectory(boolean isOffline) throws IOException {
    createConflict(PATH);
    runFor(SETTLE_SECONDS);
    setPaused(alpha, isOffline);
    alpha.getDisk().setPermissions(findPath(alpha, "from beta"), OWNER_ONLY);
    alpha.getDisk().setPermissions(PATH, OWNER_ONLY);
    runFor(isOffline ? SETTLE_SECONDS : 0);
    alpha.getDisk().renamePath("Payroll", "Staff");
    runFor(SETTLE_SECONDS);
    setPaused(alpha, false);

    assertOwnerOnlyTexts("from alpha", "from beta");
    assertConflictEverywhere("Staff/salaries.txt", "from alpha", "from beta");
  }

  @ParameterizedTest
  @CsvSource({"delete, false", "delete, true", "rename, false", "rename, true"})
  void copyIsRemovedAfterItsChmod(String action, boolean isOffline) throws IOException {
    for (int delayMillis : isOffline ? List.of(5000) : List.of(0, 1, 2, 4, 8, 16, 32, 64)) {
      startCluster(1, SERVER_COUNT, FileSystemProfile.LINUX);
      createConflict(PATH);
      runFor(SETTLE_SECONDS);
      setPaused(alpha, isOffline);
      alpha.getDisk().setPermissions(findPath(alpha, "from beta"), OWNER_ONLY);
      cluster.getWorld().runFor(Duration.ofMillis(delayMillis));
      if (action.equals("delete")) {
        alpha.getDisk().deleteFile(findPath(alpha, "from beta"));
      } else {
        alpha.getDisk().renamePath(findPath(alpha, "from beta"), "other.txt");
      }
      runFor(SETTLE_SECONDS);
      setPaused(alpha, false);
      syncAfterDelay();

      assertEverywhere(
          action.equals("delete")
              ? Map.of(PATH, "from alpha")
              : Map.of(PATH, "from alpha", "other.txt", "from beta"));
    }
  }

  @ParameterizedTest
  @EnumSource
  void chmodOfACopyYieldsToAConcurrentResolution(Schedule schedule) throws IOException {
    createConflict(PATH);
    disconnectDevices(schedule);
    beta.getDisk().setPermissions(findPath(beta, "from alpha"), OWNER_ONLY);
    resolveConflict(alpha, PATH, findPath(alpha, "from beta"));
    runFor(SETTLE_SECONDS);
    reconnectDevices(schedule);

    assertEverywhere(Map.of(PATH, "from beta"));
  }

  @Test
  void queuedChmodSurvivesAPowerLossAtEachStep() throws IOException {
    for (int step = 1; step <= 25; step++) {
      startCluster(step, SERVER_COUNT, FileSystemProfile.LINUX);
      writeAndSync(alpha, PATH, "first");
      disconnectDevices(Schedule.ALPHA_OFFLINE);
      alpha.getDisk().setPermissions(PATH, OWNER_ONLY);
      alpha.getDisk().syncPaths(List.of(PATH));
      saveTexts(beta, PATH, List.of("second"));
      setPaused(alpha, false);
      losePowerAtStep(alpha, step);
      runFor(SETTLE_SECONDS);
      alpha.getNode().setOperationHook(OperationHook.NONE);
      cluster.startAll();
      setPaused(alpha, false);

      assertOwnerOnlyTexts("second");
      assertEverywhere(Map.of(PATH, "second"));
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void chmodBesideAKeptVersionChangesNoMainFile(boolean isOppositeChoice, boolean isCopy)
      throws IOException {
    createConflict(PATH);
    disconnectDevices(Schedule.BETA_RETURNS_FIRST);
    resolveConflict(beta, PATH, findPath(beta, "from alpha"));
    if (isOppositeChoice) {
      resolveConflict(alpha, PATH, findPath(alpha, "from beta"));
    } else {
      alpha.writeText(PATH, "edited");
    }
    runFor(SETTLE_SECONDS);
    reconnectDevices(Schedule.BETA_RETURNS_FIRST);
    String alphaText = isOppositeChoice ? "from beta" : "edited";
    assertConflictEverywhere(PATH, "from alpha", alphaText);

    for (SimulatedDevice device : List.of(beta, alpha)) {
      String mainText = device.equals(alpha) ? alphaText : "from alpha";
      String copyText = device.equals(alpha) ? "from alpha" : alphaText;
      device.getDisk().setPermissions(findPath(device, isCopy ? copyText : mainText), OWNER_ONLY);
      syncAfterDelay();

      assertThat(alpha.readText(PATH)).isEqualTo(alphaText);
      assertThat(beta.readText(PATH)).isEqualTo("from alpha");
    }
  }

  @Test
  void chmodOfACopyAppliesToAVersionThatAnotherDeviceKept() throws IOException {
    chmodBesideAKeptVersionChangesNoMainFile(true, true);

    assertThat(beta.listEntries().get(PATH).permissions())
        .as("owner-only files on %s", beta)
        .isEqualTo(OWNER_ONLY);
  }

  private Map<SimulatedDevice, String> readMainTexts() throws IOException {
    Map<SimulatedDevice, String> texts = new HashMap<>();
    for (SimulatedDevice device : cluster.getDevices()) {
      texts.put(device, device.readText(PATH));
    }
    return texts;
  }

  /** Asserts that, once synced, only the files with these contents are owner-only. */
  private void assertOwnerOnlyTexts(String... texts) throws IOException {
    syncAfterDelay();
    for (SimulatedDevice device : cluster.getDevices()) {
      assertThat(
              device.readAllTexts().entrySet().stream()
                  .filter(
                      file -> device.listEntries().get(file.getKey()).permissions().isOwnerOnly())
                  .map(Map.Entry::getValue))
          .as("owner-only files on %s", device)
          .containsExactlyInAnyOrder(texts);
    }
  }
}
