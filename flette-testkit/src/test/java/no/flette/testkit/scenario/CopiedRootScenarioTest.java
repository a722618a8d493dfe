package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import no.flette.core.Permissions;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.DelayRange;
import no.flette.simulation.SimulatedDisk;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.simulator.FileBackup;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The working copy of {@code gamma} is replaced by a copy, with or without its index. */
class CopiedRootScenarioTest extends BaseSpoolScenarioTest {
  @Test
  void editFollowsAColleaguesRename() throws IOException {
    writeFiles(alpha, Map.of("Draft/plan", "plan", "Draft/section", "section", "notes", "notes"));
    runFor(SETTLE_SECONDS);
    FileBackup files = new FileBackup(gamma.getDisk());
    gamma.getNode().restoreStores(gamma.getNode().takeSnapshot());
    restoreRoot(gamma, files);
    gamma.writeText("Draft/plan", "edited plan");
    gamma.writeText("notes", "edited notes");
    alpha.getDisk().renamePath("Draft", "Final");
    alpha.getDisk().renamePath("notes", "minutes");
    alpha.awaitAcknowledged();
    gamma.startProcess();
    syncAfterDelay();
    assertEverywhere(
        Map.of("Final/plan", "edited plan", "Final/section", "section", "minutes", "edited notes"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void editAfterARestoredHomeFollowsAColleaguesRename(boolean isRestricted) throws IOException {
    runCommands("write Draft/plan plan && write Draft/section section && write notes notes");
    gamma.getNode().crashNode();
    FileBackup files = new FileBackup(gamma.getDisk());
    SimulatedNode.Snapshot state = gamma.getNode().takeSnapshot();
    gamma.startProcess();
    syncAfterDelay();
    gamma.getNode().restoreStores(state);
    restoreRoot(gamma, files);
    runCommandsWithoutSync(
        "write Draft/plan edit && write notes draft; alpha mv Draft Final && alpha mv notes minutes"
            + (isRestricted ? "; alpha restrict minutes" : ""));
    gamma.startProcess();
    syncAfterDelay();
    assertEverywhere(Map.of("Final/plan", "edit", "Final/section", "section", "minutes", "draft"));
    assertThat(isOwnerOnly(alpha, "minutes")).isEqualTo(isRestricted);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void newFilesAndEditsFollowTheRenamesOfTheirDirectories(int renameCount) throws IOException {
    Map<String, String> expected = new TreeMap<>();
    for (int index = 0; index < 2; index++) {
      for (String name : List.of("plan", "section")) {
        alpha.writeText("p" + index + "/v0/" + name, name + index);
        expected.put("p" + index + "/v" + renameCount + "/" + name, name + index);
      }
    }
    syncAfterDelay();
    gamma.getNode().restoreStores(gamma.getNode().takeSnapshot());
    restoreRoot(gamma, new FileBackup(gamma.getDisk()));
    for (int number = 0; number < renameCount; number++) {
      for (int index = 0; index < 2; index++) {
        alpha.getDisk().renamePath("p" + index + "/v" + number, "p" + index + "/v" + (number + 1));
      }
      alpha.awaitAcknowledged();
    }
    for (int index = 0; index < 2; index++) {
      String name = index % 2 == 0 ? "new" : "plan";
      gamma.writeText("p" + index + "/v0/" + name, "changed" + index);
      expected.put("p" + index + "/v" + renameCount + "/" + name, "changed" + index);
    }
    // The renames are installed long before the search of the history ends.
    cluster
        .getWorld()
        .getNetwork()
        .setLatency(DelayRange.of(Duration.ofMillis(500), Duration.ofMillis(600)));
    gamma.startProcess();
    syncAfterDelay();
    assertEverywhere(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "alpha restrict fees; write fees last",
        "alpha write fees second; alpha write fees last; restrict fees"
      })
  void restrictionAppliesToAConcurrentEdit(String commands) throws IOException {
    writeFiles(alpha, Map.of("fees", "first", "other", "other"));
    runFor(SETTLE_SECONDS);
    runChmodDuringCopy(commands, "fees");
    assertEverywhere(Map.of("fees", "last", "other", "other"));
    assertThat(cluster.getDevices()).allMatch(device -> isOwnerOnly(device, "fees"));
  }

  @Test
  void savesAfterTheCopyMayRepeatFormerContents() throws IOException {
    runCommands("write sheet template && write settings mm; rm sheet && write settings inch");
    gamma.getNode().restoreStores(gamma.getNode().takeSnapshot());
    restoreRoot(gamma, new FileBackup(gamma.getDisk()));
    runCommandsWithoutSync("write sheet template && write settings mm");
    gamma.startProcess();
    syncAfterDelay();
    assertEverywhere(Map.of("sheet", "template", "settings", "mm"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"tool", "moved"})
  void colleaguesNewPermissionIsInstalled(String path) throws IOException {
    runCommands("write tool text");
    runChmodDuringCopy(
        (path.equals("tool") ? "" : "alpha mv tool moved; ") + "alpha executable " + path, "tool");
    assertThat(gamma.listEntries().get(path).permissions())
        .isEqualTo(alpha.listEntries().get(path).permissions());
  }

  @ParameterizedTest
  @CsvSource({
    "write tool text; executable tool, alpha unrestrict tool, tool",
    "write tool text; restrict tool, alpha unrestrict tool, tool",
    "write tool/a text; restrict tool, alpha unrestrict tool, tool",
    "write tool text; restrict tool, alpha mv tool moved; alpha unrestrict moved, moved",
    "write tool text; restrict tool, alpha unrestrict tool; alpha write tool edit, tool"
  })
  void colleaguesRemovalOfAPermissionIsInstalled(String setup, String commands, String path)
      throws IOException {
    runCommands(setup);
    runChmodDuringCopy(commands, "tool");
    for (SimulatedDevice device : cluster.getDevices()) {
      assertThat(device.listEntries().get(path).permissions())
          .as("permissions of %s on %s", path, device)
          .isEqualTo(Permissions.DEFAULT);
    }
  }

  /** The rebuild merges the version long before its restriction. */
  @Test
  void restoredFileStaysRestrictedDuringTheReplay() throws IOException {
    runCommands("write fees text");
    for (int index = 0; index < 150; index++) {
      writeAndSync(alpha, "notes", "text " + index);
    }
    runCommands("restrict fees");
    FileBackup files = new FileBackup(gamma.getDisk());
    runCommands("write later text");
    gamma.getNode().crashNode();
    files.replaceRoot(gamma.getDisk());
    cluster.getWorld().getNetwork().limitConnections(gamma.getNode(), 1 << 10);
    gamma.startProcess();

    assertThat(
            cluster.getWorld().runUntil(() -> !isOwnerOnly(gamma, "fees"), Duration.ofMinutes(5)))
        .as("whether the restriction was lifted")
        .isFalse();
  }

  @Test
  void exchangeWithAFormerVersionKeepsBothContents() throws IOException {
    runCommands("write plan.dwg first; write plan.bak first && write plan.dwg second");
    gamma.getNode().crashNode();
    restoreRoot(gamma, new FileBackup(gamma.getDisk()));
    runCommandsWithoutSync("mv plan.dwg t && mv plan.bak plan.dwg && mv t plan.bak");
    gamma.startProcess();
    syncAfterDelay();
    assertThat(alpha.readAllTexts().values()).contains("first", "second");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1024})
  void partOfAnInterruptedCopyReplacesNothing(int copiedBytes) throws IOException {
    String text = "x".repeat(4096);
    writeAndSync(alpha, "plan", text);
    runFor(SETTLE_SECONDS);
    gamma.getNode().crashNode();
    restoreRoot(gamma, new FileBackup(gamma.getDisk()));
    gamma.writeText("plan", text.substring(0, copiedBytes));
    runFor(SETTLE_SECONDS);
    gamma.startProcess();
    syncAfterDelay();
    assertThat(alpha.readAllTexts()).containsValue(text);
  }

  @Test
  void copyAtTheSourceOfAQueuedRenameIsPublished() throws IOException {
    runCommands("write Draft/plan plan");
    runCommandsWithoutSync("pause; mv Draft Issued");
    gamma.getNode().crashNode();
    restoreRoot(gamma, new FileBackup(gamma.getDisk()));
    gamma.writeText("Draft/plan", "plan");
    try (FileHandle file = gamma.getDisk().openFile("Draft/plan", OpenMode.READ_WRITE)) {
      file.setAttributes(gamma.listEntries().get("Issued/plan").modifiedNanos(), false);
    }
    gamma.startProcess();
    runCommands("resume");
    assertEverywhere(Map.of("Draft/plan", "plan", "Issued/plan", "plan"));
  }

  @Test
  void saveOfThePublishedContentReplacesAQueuedSave() throws IOException {
    runCommands("write plan issued");
    runCommandsWithoutSync("pause; write plan draft");
    runFor(SETTLE_SECONDS);
    gamma.getNode().crashNode();
    restoreRoot(gamma, new FileBackup(gamma.getDisk()));
    runFor(1);
    gamma.writeText("plan", "issued");
    gamma.startProcess();
    runCommands("resume");
    assertEverywhere(Map.of("plan", "issued"));
  }

  @Test
  void formerVersionInAnIncrementalMirrorReplacesNothing() throws IOException {
    runCommands("write plan first; write plan second");
    gamma.getNode().crashNode();
    restoreRoot(gamma, new FileBackup(gamma.getDisk()));
    gamma.writeText("plan", "first");
    long modifiedNanos = gamma.listEntries().get("plan").modifiedNanos();
    runFor(1);
    try (FileHandle file = gamma.getDisk().openFile("plan", OpenMode.READ_WRITE)) {
      file.setAttributes(modifiedNanos, false);
    }
    gamma.startProcess();
    syncAfterDelay();
    assertEverywhere(Map.of("plan", "second"));
  }

  @Test
  void exchangeThatPrecedesTheCopyIsNoConflict() throws IOException {
    writeFiles(alpha, Map.of("east", "first", "west", "second"));
    runFor(SETTLE_SECONDS);
    gamma.getNode().crashNode();
    for (String command : List.of("mv east t", "mv west east", "mv t west")) {
      runCommand(command);
    }
    restoreRoot(gamma, new FileBackup(gamma.getDisk()));
    gamma.startProcess();
    syncAfterDelay();
    assertEverywhere(Map.of("east", "second", "west", "first"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void offlineRenameTakesAlongAnEditThatWasNotInstalled(boolean hasIndex) throws IOException {
    writeAndSync(alpha, "plan", "first");
    runFor(SETTLE_SECONDS);
    try (FileHandle _ = gamma.getDisk().openFile("plan", OpenMode.READ_WRITE)) {
      saveTexts(alpha, "plan", List.of("second"));
      gamma.getNode().crashNode();
    }
    gamma.setIsolated(true);
    if (!hasIndex) {
      gamma.getNode().wipeStores();
    }
    gamma.getDisk().deleteFile(findPath(gamma, "second"));
    restoreRoot(gamma, new FileBackup(gamma.getDisk()));
    gamma.startProcess();
    runFor(30);
    runCommandsWithoutSync("mv plan ground");
    gamma.setIsolated(false);
    syncAfterDelay();
    assertEverywhere(Map.of("ground", "second"));
  }

  @Test
  void restoredDirectoryGetsItsQueuedRestriction() throws IOException {
    writeAndSync(alpha, "Payroll/salaries", "first");
    runFor(SETTLE_SECONDS);
    FileBackup files = new FileBackup(gamma.getDisk());
    setPaused(gamma, true);
    gamma.getDisk().setPermissions("Payroll", Permissions.of(Permissions.OWNER_ONLY));
    runFor(SETTLE_SECONDS);
    saveTexts(gamma, "Payroll/salaries", List.of("second"));
    gamma.getNode().crashNode();
    files.restoreFiles(true);
    gamma.getDisk().setPermissions("Payroll", Permissions.DEFAULT);
    gamma.startProcess();
    runFor(15);
    setPaused(gamma, false);
    syncAfterDelay();
    assertThat(cluster.getDevices()).allMatch(device -> isOwnerOnly(device, "Payroll"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restrictionIsPublishedUnlessTheCopyRestrictedEverything(boolean hasUmask)
      throws IOException {
    writeFiles(alpha, Map.of("fees", "fees"));
    runFor(SETTLE_SECONDS);
    gamma.getNode().crashNode();
    gamma.getDisk().setPermissions("fees", Permissions.of(Permissions.OWNER_ONLY));
    restoreRoot(gamma, new FileBackup(gamma.getDisk()));
    for (String path : hasUmask ? gamma.getDisk().listRecursively().keySet() : Set.<String>of()) {
      gamma.getDisk().setPermissions(path, Permissions.of(Permissions.OWNER_ONLY));
    }
    gamma.startProcess();
    syncAfterDelay();
    assertThat(isOwnerOnly(alpha, "fees")).isEqualTo(!hasUmask);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "edit",
        "delete",
        "rename",
        "deleteChild",
        "reuseName",
        "renameBack",
        "renameAndEdit"
      })
  void laterChangeOfAnEntryWithAQueuedRenameIsPublished(String change) throws IOException {
    writeFiles(alpha, Map.of("plan", "plan", "Draft/old", "old", "Draft/kept", "kept"));
    setPaused(gamma, true);
    SimulatedDisk disk = gamma.getDisk();
    disk.renamePath("plan", "ground");
    disk.renamePath("Draft", "Final");
    runFor(SETTLE_SECONDS);
    gamma.getNode().crashNode();
    restoreRoot(gamma, new FileBackup(disk));
    gamma.startProcess();
    runFor(20);
    switch (change) {
      case "edit" -> gamma.writeText("ground", "edit");
      case "delete" -> disk.deleteFile("ground");
      case "rename" -> disk.renamePath("ground", "north");
      case "deleteChild" -> disk.deleteFile("Final/old");
      case "renameBack" -> disk.renamePath("Final", "Draft");
      case "renameAndEdit" -> {
        disk.renamePath("Final", "Issued");
        runFor(SETTLE_SECONDS);
        gamma.writeText("Issued/kept", "edit");
      }
      default -> disk.createDirectory("Draft");
    }
    runFor(8);
    Map<String, String> expectedTexts = gamma.readAllTexts();
    Set<String> expectedPaths = gamma.listEntries().keySet();
    setPaused(gamma, false);
    syncAfterDelay();
    assertEverywhere(expectedTexts);
    assertThat(alpha.listEntries().keySet()).isEqualTo(expectedPaths);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupOfAnotherDeviceRevertsNothing(boolean hasIndex) throws IOException {
    writeFiles(alpha, Map.of("plan", "first", "notes", "first", "offer", "offer"));
    saveTexts(beta, "diary", IntStream.range(0, 30).mapToObj(Integer::toString).toList());
    setPaused(beta, true);
    beta.writeText("plan", "second");
    beta.writeText("notes", "second");
    beta.getDisk().renamePath("offer", "bid");
    runFor(SETTLE_SECONDS);
    Map<String, byte[]> files = BackupScenarioTest.readFiles(beta);
    setPaused(beta, false);
    cluster.awaitSynced();
    alpha.getDisk().deleteFile("notes");
    alpha.getDisk().deleteFile("bid");
    writeAndSync(alpha, "plan", "third");
    gamma.getNode().crashNode();
    if (!hasIndex) {
      gamma.getNode().wipeStores();
    }
    gamma.getDisk().replaceRoot();
    for (Map.Entry<String, byte[]> file : files.entrySet()) {
      gamma.getDisk().writeFile(file.getKey(), file.getValue());
    }
    gamma.startProcess();
    syncAfterDelay();
    assertEverywhere(Map.of("plan", "third", "diary", "29"));
  }

  @Test
  void restrictionThatAnotherDeviceHadQueuedIsPublished() throws IOException {
    writeFiles(alpha, Map.of("salaries", "salaries", "Payroll/march", "march"));
    setPaused(beta, true);
    List<String> paths = List.of("salaries", "Payroll");
    for (String path : paths) {
      beta.getDisk().setPermissions(path, Permissions.of(Permissions.OWNER_ONLY));
    }
    runFor(SETTLE_SECONDS);
    gamma.getNode().wipeStores();
    gamma.getDisk().replaceRoot();
    for (Map.Entry<String, byte[]> file : BackupScenarioTest.readFiles(beta).entrySet()) {
      gamma.getDisk().writeFile(file.getKey(), file.getValue());
    }
    for (String path : paths) {
      gamma.getDisk().setPermissions(path, Permissions.of(Permissions.OWNER_ONLY));
    }
    gamma.startProcess();
    runFor(60);
    assertThat(paths).allMatch(path -> isOwnerOnly(alpha, path));
  }

  /** The merge of {@code commands} overtakes the hashing of {@code path}. */
  private void runChmodDuringCopy(String commands, String path) throws IOException {
    gamma.getNode().restoreStores(gamma.getNode().takeSnapshot());
    restoreRoot(gamma, new FileBackup(gamma.getDisk()));
    runCommandsWithoutSync(commands);
    gamma.getDisk().makeUnreadable(path);
    gamma.startProcess();
    waitUntil(gamma::isAdopting);
    cluster.getWorld().runFor(Duration.ofMillis(200));
    gamma.getDisk().makeAllReadable();
    syncAfterDelay();
  }

  private void restoreRoot(SimulatedDevice device, FileBackup files) throws IOException {
    runFor(1);
    device.getDisk().replaceRoot();
    files.restoreFiles(true);
    runFor(SETTLE_SECONDS);
  }

  private static boolean isOwnerOnly(SimulatedDevice device, String path) {
    return Objects.requireNonNull(device.listEntries().get(path)).permissions().isOwnerOnly();
  }
}
