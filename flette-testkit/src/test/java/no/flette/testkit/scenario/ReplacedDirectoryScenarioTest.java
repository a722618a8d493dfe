package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import no.flette.core.Content;
import no.flette.core.PathKeys;
import no.flette.device.scan.Scanner;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook;
import no.flette.simulation.SimulatedDisk;
import no.flette.testkit.ExpectedFailure;
import no.flette.testkit.simulator.FileBackup;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The name of a deleted or renamed directory is used again before the device has seen it unused.
 */
class ReplacedDirectoryScenarioTest extends BaseHistoryScenarioTest {
  @ParameterizedTest
  @CsvSource({"third, false", "third, true", "first, false", "first, true"})
  void directoryThatLacksAFormerFileIsNew(String text, boolean isStopped) throws IOException {
    renameDirectoryOffline(Map.of("D/a", "first", "D/sub/b", "second"));
    if (isStopped) {
      beta.getNode().crashNode();
    }
    beta.getDisk().deleteRecursively("D");
    beta.writeText("D/a", text);
    beta.getDisk().createDirectory("D/sub");

    resumeDevices();
    assertEverywhere(Map.of("D/a", text, "E/a", "first", "E/sub/b", "second"));
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 400, 600})
  void deletedFileThatReplacedADirectoryStaysDeletedAfterARenameOfItsParent(int delayMillis)
      throws IOException {
    writeFiles(alpha, Map.of("d/a.dwg", "a", "d/e/c.txt", "c"));
    runFor(40);

    beta.getDisk().renamePath("d", "r");
    cluster.getWorld().runFor(Duration.ofMillis(delayMillis));
    alpha.getDisk().deleteRecursively("d/e");
    alpha.writeText("d/e", "deleted file");
    cluster.getWorld().runFor(Duration.ofMillis(100));
    alpha.getDisk().deleteRecursively("d");
    cluster.getWorld().runFor(Duration.ofMillis(100));
    alpha.writeText("d/e", "new file");

    assertThat(
            cluster
                .getWorld()
                .runUntil(() -> containsText(alpha, "deleted file"), Duration.ofSeconds(5)))
        .as("return of the deleted file")
        .isFalse();
    syncAfterDelay();
    assertThat(gamma.readAllTexts()).containsValue("new file").doesNotContainValue("deleted file");
  }

  /**
   * The new {@code d} gets the inode number of {@code d/e}, so it looks like a renamed directory.
   */
  @Test
  void directoryThatReturnsAsItsDeleteSettlesIsNotCapturedWithALaterTouch() throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.MACOS);
    SimulatedDisk disk = beta.getDisk();
    disk.enableInodeReuse();
    writeAndSync(alpha, "d/e/c.txt", "first");
    runFor(40);
    long formerInode = disk.statPath("d/e").inode();
    disk.runDurably(() -> disk.deleteRecursively("d"));
    cluster.getWorld().runFor(Duration.ofMillis(900));
    beta.getNode()
        .setOperationHook((_, _, path) -> {
          if (path.equals("d/e/c.txt") && disk.statPath("d") == null) {
            beta.writeText(path, "second");
          }
        });
    runFor(5);
    assertThat(disk.statPath("d").inode()).isEqualTo(formerInode);

    setPaused(alpha, true);
    alpha.writeText("d/e/c.txt", "third");
    try (FileHandle file = disk.openFile("d/e/c.txt", OpenMode.READ_WRITE)) {
      file.setAttributes(file.getStat().modifiedNanos() + Duration.ofDays(1).toNanos(), false);
    }
    runFor(10);
    setPaused(alpha, false);
    syncAfterDelay();

    assertEverywhere(Map.of("d/e/c.txt", "third"));
  }

  @Test
  void directoryThatLacksOnlyTheLastOfManyFilesIsNew() throws IOException {
    Map<String, String> files = new TreeMap<>(Map.of("D/last", "last"));
    for (int index = 0; index < 40; index++) {
      files.put("D/" + index, "old " + index);
    }
    renameDirectoryOffline(files);
    beta.getDisk().deleteRecursively("D");
    for (int index = 0; index < 40; index++) {
      beta.writeText("D/" + index, "new");
    }

    resumeDevices();
    assertThat(gamma.readAllTexts())
        .hasSize(81)
        .containsEntry("E/last", "last")
        .containsEntry("E/0", "old 0")
        .containsEntry("D/0", "new");
  }

  @Test
  void laterDeleteInASavedBundleDeletesNoRenamedFile() throws IOException {
    renameDirectoryOffline(Map.of("D/a", "first", "D/b", "second"));
    beta.getDisk().deleteRecursively("D");
    beta.writeText("D/a", "third");
    beta.writeText("D/b", "fourth");
    runFor(5);
    beta.getDisk().deleteFile("D/b");

    resumeDevices();
    assertEverywhere(Map.of("D/a", "third", "E/a", "first", "E/b", "second"));
  }

  @Test
  void savedBundleConflictsWithAnEditOnlyInThatFile() throws IOException {
    writeFiles(alpha, Map.of("D/a", "first", "D/b", "second"));
    runFor(5);
    setPaused(alpha, true);
    alpha.writeText("D/a", "edit");
    beta.getDisk().deleteRecursively("D");
    beta.writeText("D/a", "third");
    beta.writeText("D/b", "fourth");

    resumeDevices();
    assertConflictEverywhere("D/a", "edit", "third", "fourth");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void editFollowsADirectoryThatReplacesOneWithTheSameNames(boolean isStopped) throws IOException {
    writeFiles(
        alpha,
        Map.of("Current/a", "old", "Current/s/b", "old b", "Next/a", "next", "Next/s/b", "next b"));
    runFor(5);
    setPaused(alpha, true);
    alpha.writeText("Next/a", "edit");
    alpha.writeText("Next/s/b", "edit b");
    if (isStopped) {
      beta.getNode().crashNode();
    }
    beta.getDisk().deleteRecursively("Current");
    beta.getDisk().renamePath("Next", "Current");

    resumeDevices();
    assertEverywhere(Map.of("Current/a", "edit", "Current/s/b", "edit b"));
    assertThat(gamma.listEntries()).doesNotContainKey("Next");
  }

  @ParameterizedTest
  @CsvSource({
    "0, 1400",
    "300, 1400",
    "100, 9000",
    "300, 9000",
    "600, 9000",
    "900, 700",
    "900, 9000"
  })
  void concurrentChangesFollowAnExchangeOfDirectories(int gapMillis, int crashDelayMillis)
      throws IOException {
    writeFiles(alpha, Map.of("A/a", "a", "A/s/x", "ax", "B/a", "b", "B/s/x", "bx", "B/o", "o"));
    runFor(10);
    setPaused(alpha, true);
    alpha.writeText("A/a", "edit a");
    alpha.writeText("A/new", "new");
    alpha.writeText("B/s/x", "edit bx");
    runFor(3);
    beta.getDisk().renamePath("A", "T");
    cluster.getWorld().runFor(Duration.ofMillis(gapMillis));
    beta.getDisk().renamePath("B", "A");
    cluster.getWorld().runFor(Duration.ofMillis(gapMillis));
    beta.getDisk().renamePath("T", "B");
    cluster.getWorld().runFor(Duration.ofMillis(crashDelayMillis));
    beta.getNode().crashNode();

    resumeDevices();
    assertEverywhere(
        Map.of(
            "A/a", "b", "A/s/x", "edit bx", "A/o", "o", "B/a", "edit a", "B/s/x", "ax", "B/new",
            "new"));
  }

  @Test
  @ExpectedFailure(messagePart = "Next/new")
  void newFileFollowsADirectoryThatReplacesAnother() throws IOException {
    writeFiles(alpha, Map.of("Current/a", "old", "Next/a", "next"));
    runFor(5);
    beta.getNode().crashNode();
    alpha.writeText("Next/new", "new");
    beta.getDisk().deleteRecursively("Current");
    beta.getDisk().renamePath("Next", "Current");

    resumeDevices();
    assertEverywhere(Map.of("Current/a", "next", "Current/new", "new"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 6})
  void directoryThatIsDeletedAtItsArrivalIsNotTakenForTheNextOne(int delayMillis)
      throws IOException {
    SimulatedDisk disk = beta.getDisk();
    disk.setTimestampTick(Duration.ofMillis(10).plusNanos(1));
    disk.enableInodeReuse();
    cluster.getWorld().runFor(Duration.ofMillis(delayMillis));
    alpha.getDisk().createDirectory("D");
    waitUntil(() -> beta.listEntries().containsKey("D"));
    cluster.getWorld().runFor(Duration.ofMillis(1));
    disk.runDurably(() -> disk.deleteRecursively("D"));
    disk.createDirectory("E");
    setPaused(alpha, true);
    alpha.writeText("D/n", "concurrent");

    resumeDevices();
    assertEverywhere(Map.of("D/n", "concurrent"));
  }

  @ParameterizedTest
  @CsvSource({"D, true", "D/s, true", "D, false"})
  void recreatedDirectoryInheritsAConcurrentRestriction(String path, boolean hasAllNames)
      throws IOException {
    runCommands("write D/a first && write D/s/b second");
    runCommandsWithoutSync("pause; restrict " + path);
    runCommandsWithoutSync(
        "beta rm D && beta write D/s/b fourth" + (hasAllNames ? " && beta write D/a third" : ""));
    runCommands("resume");

    syncAfterDelay();
    for (SimulatedDevice device : cluster.getDevices()) {
      assertThat(device.getDisk().statPath(path).permissions().isOwnerOnly())
          .as("owner-only flag of %s on %s", path, device)
          .isTrue();
    }
  }

  @Test
  void unscannedDirectoryIsNotRenamedToAnEmptySiblingWithoutInodes() throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.WINDOWS);
    beta.getDisk().setTimestampTick(Duration.ofSeconds(1));
    alpha.getDisk().createDirectory("A");
    writeAndSync(alpha, "D/a", "first");
    runFor(5);
    FileBackup backup = new FileBackup(beta.getDisk());
    beta.getNode().crashNode();
    for (String name : beta.getDisk().listNames("")) {
      beta.getDisk().deleteRecursively(name);
    }
    backup.restoreFiles(/* keepsTimestamps= */ false);
    beta.startProcess();
    cluster.getWorld().runFor(Duration.ofMillis(2980));

    beta.getDisk().renamePath("D", "F");
    runFor(30);

    assertThat(alpha.readAllTexts()).containsEntry("F/a", "first").doesNotContainKey("A/a");
  }

  @Test
  @ExpectedFailure(messagePart = "Sibling/new")
  void emptyDirectoryIsNotTakenForItsSiblingWithoutInodesAndBirthTimes() throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.WINDOWS);
    beta.getDisk().setTimestampTick(Duration.ofSeconds(1));
    alpha.getDisk().createDirectory("D");
    syncAfterDelay();
    beta.getNode().crashNode();
    beta.getDisk().createDirectory("Parent");
    beta.getDisk().renamePath("D", "Parent/D");
    beta.getDisk().createDirectory("Sibling");
    alpha.writeText("D/new", "concurrent");

    resumeDevices();
    assertThat(gamma.readAllTexts()).containsValue("concurrent").doesNotContainKey("Sibling/new");
  }

  @Test
  @ExpectedFailure(messagePart = "E/a")
  void directoryWithOnlyNewFilesIsNoRecreationWithoutInodes() throws IOException {
    stopWindowsDeviceAfterWriting("D/a");
    setPaused(alpha, true);
    alpha.getDisk().renamePath("D", "E");
    beta.getDisk().deleteFile("D/a");
    beta.writeText("D/n", "second");

    resumeDevices();
    assertEverywhere(Map.of("E/n", "second"));
  }

  @Test
  void copyBesideADirectoryStaysInItsRenamedParentIfBothNamesAreUsedAgain() throws IOException {
    setPaused(beta, true);
    beta.getDisk().createDirectories("D/e");
    alpha.writeText("D/e", "copy");
    runFor(5);
    setPaused(beta, false);
    syncAfterDelay();
    runFor(5);

    beta.getDisk().renamePath("D", "F");
    cluster.getWorld().runFor(Duration.ofMillis(70));
    beta.getDisk().renamePath("F/e", "G");
    cluster.getWorld().runFor(Duration.ofMillis(70));
    beta.writeText("D/e", "new");
    syncAfterDelay();

    assertEverywhere(Map.of("D/e", "new", "F/e", "copy"));
  }

  @Test
  void birthTimeRevealsARecreationWithoutInodesAndEvents() throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.WINDOWS);
    renameDirectoryOffline(Map.of("D/a", "first", "D/b", "second"));
    beta.getNode().crashNode();
    beta.getDisk().deleteRecursively("D");
    beta.writeText("D/c", "third");

    resumeDevices();
    assertEverywhere(Map.of("D/c", "third", "E/a", "first", "E/b", "second"));
  }

  @ParameterizedTest
  @CsvSource({"a, F", "a, A", "sub/a, F", "a, X/Y/F"})
  void renameWithAReusedNameIsFoundWithoutInodesAndEvents(String file, String target)
      throws IOException {
    stopWindowsDeviceAfterWriting("D/" + file);
    beta.getDisk().createDirectories(PathKeys.getParent(target));
    beta.getDisk().renamePath("D", target);
    beta.writeText("D/m", "reuse");
    alpha.writeText("D/n", "concurrent");

    resumeDevices();
    assertEverywhere(
        Map.of("D/m", "reuse", target + "/" + file, "first", target + "/n", "concurrent"));
  }

  @ParameterizedTest
  @CsvSource({"a, F", "a, A", "sub/a, F", "a, X/Y/F"})
  void renameWithAReusedNameIsFoundWithoutARecordedInode(String file, String target)
      throws IOException {
    stopDeviceBeforeItRecordsInodes("D/" + file);
    beta.getDisk().createDirectories(PathKeys.getParent(target));
    beta.getDisk().renamePath("D", target);
    beta.writeText("D/m", "reuse");
    alpha.writeText("D/n", "concurrent");
    resumeDevices();

    assertEverywhere(
        Map.of("D/m", "reuse", target + "/" + file, "first", target + "/n", "concurrent"));
  }

  @Test
  void moveOfAllFilesIsNoRenameWithoutARecordedInode() throws IOException {
    stopDeviceBeforeItRecordsInodes("D/a");
    beta.getDisk().createDirectory("F");
    beta.getDisk().renamePath("D/a", "F/a");
    alpha.writeText("D/n", "concurrent");
    resumeDevices();

    assertEverywhere(Map.of("F/a", "first", "D/n", "concurrent"));
  }

  @ParameterizedTest
  @CsvSource({"A, X", "X, A"})
  void birthTimePairsRenamedEmptyDirectoriesWithoutInodes(String firstTarget, String secondTarget)
      throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.WINDOWS);
    for (String directory : List.of("D", "E")) {
      alpha.getDisk().createDirectory(directory);
      runFor(5);
    }
    setPaused(alpha, true);
    beta.getDisk().renamePath("D", firstTarget);
    beta.getDisk().renamePath("E", secondTarget);
    alpha.writeText("D/n", "first");
    alpha.writeText("E/n", "second");
    resumeDevices();

    assertEverywhere(Map.of(firstTarget + "/n", "first", secondTarget + "/n", "second"));
  }

  @Test
  void olderDirectoryWithTheNameOfADeletedSubdirectoryIsNoRename() throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.WINDOWS);
    beta.getDisk().createDirectories(".Trash-1000/d/e");
    runFor(5);
    alpha.getDisk().createDirectories("r/e");
    runFor(15);
    setPaused(alpha, true);
    beta.getDisk().deleteRecursively("r/e");
    cluster.getWorld().runFor(Duration.ofMillis(100));
    beta.getDisk().renamePath(".Trash-1000/d", "d");
    alpha.writeText("r/n", "concurrent");
    resumeDevices();

    assertEverywhere(Map.of("r/n", "concurrent"));
  }

  @Test
  void moveOfAllFilesIsNoRenameWithoutInodesAndEvents() throws IOException {
    stopWindowsDeviceAfterWriting("D/a");
    beta.getDisk().createDirectory("F");
    beta.getDisk().renamePath("D/a", "F/a");
    alpha.writeText("D/n", "concurrent");

    resumeDevices();
    assertEverywhere(Map.of("F/a", "first", "D/n", "concurrent"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void directoryAtTheNameOfAMovedFileWaitsForItsNewName(boolean isBundle) throws IOException {
    writeFiles(alpha, Map.of("d/a", "other", "d/e", "moved"));
    runFor(5);
    alpha.getDisk().renamePath("d", "r");
    alpha.writeText("d/e/c", "new");
    if (isBundle) {
      alpha.writeText("d/a", "saved");
    }

    assertThat(
            cluster
                .getWorld()
                .runUntil(() -> !containsText(gamma, "moved"), Duration.ofSeconds(10)))
        .as("the moved file has no name")
        .isFalse();
    assertEverywhere(alpha.readAllTexts());
  }

  @Test
  void newLinkThatIsRenamedOverADirectoryPrecedesItsDelete() throws IOException {
    writeAndSync(alpha, "d/c", "first");
    runFor(5);
    beta.getDisk().createSymlink("link", "target");
    waitUntil(() -> alpha.listEntries().containsKey("link"));
    cluster.getWorld().runFor(Duration.ofMillis(100));
    setPaused(alpha, true);
    alpha.getDisk().deleteRecursively("d");
    alpha.getDisk().renamePath("link", "d");
    runFor(5);
    setPaused(alpha, false);

    assertThat(cluster.getWorld().runUntil(() -> !hasLink(), Duration.ofSeconds(10)))
        .as("the link has no name")
        .isFalse();
    assertThat(gamma.listEntries()).containsOnlyKeys("d");
  }

  @Test
  void delayedSaveAtTheOldNameDoesNotFollowTheRename() throws IOException {
    writeAndSync(alpha, "D/a", "first");
    runFor(5);
    alpha.writeText(".fletteignore", "Payroll\\*\n");
    runFor(5);
    alpha.getDisk().renamePath("D", "E");
    runFor(3);
    alpha.writeText("D/a", "second");
    cluster.getWorld().runFor(Duration.ofMillis(700));
    alpha.writeText(".fletteignore", "Payroll");

    resumeDevices();
    assertEverywhere(Map.of("E/a", "first", "D/a", "second", ".fletteignore", "Payroll"));
    assertThat(listVersions(gamma, "E/a"))
        .noneMatch(version -> version.size() == "second".length());
  }

  /** The file waits for the delete of the directory's children, so it has a delayed copy. */
  @Test
  void touchOfALargeFileThatReplacesADirectoryIsNoSecondSave() throws IOException {
    writeAndSync(alpha, "D/a", "first");
    runFor(5);
    byte[] content = createRandomBytes(2 * Content.MAX_CHUNK_BYTES, 1);
    alpha.getDisk().deleteRecursively("D");
    alpha.getDisk().writeFile("D", content);
    cluster.getWorld().runFor(Duration.ofMillis(500));
    try (FileHandle file = alpha.getDisk().openFile("D", OpenMode.READ_WRITE)) {
      file.setAttributes(
          file.getStat().modifiedNanos() + 400_000_000, file.getStat().permissions());
    }

    cluster.awaitSynced();
    assertThat(gamma.listEntries()).containsOnlyKeys("D");
    assertThat(listVersions(gamma, "D"))
        .filteredOn(version -> version.size() == content.length)
        .hasSize(1);
  }

  @Test
  void renameWhoseOldNameGetsOnlySomeOfItsFilesIsAMove() throws IOException {
    writeFiles(alpha, Map.of("D/a", "first", "D/b", "second"));
    runFor(5);
    setPaused(alpha, true);
    alpha.writeText("D/a", "edited");
    beta.getDisk().renamePath("D", "E");
    beta.writeText("D/a", "template");

    resumeDevices();
    assertEverywhere(Map.of("D/a", "template", "E/a", "edited", "E/b", "second"));
  }

  private boolean hasLink() {
    return gamma.listEntries().values().stream()
        .anyMatch(stat -> stat.type() == FileStat.Type.SYMLINK);
  }

  /** Only a scan records the inode of an implied directory, so every scan fails until the crash. */
  private void stopDeviceBeforeItRecordsInodes(String path) throws IOException {
    setPaused(beta, true);
    alpha.getDisk().createDirectory("D");
    runFor(5);
    setPaused(alpha, true);
    alpha.writeText(path, "first");
    gamma.getDisk().deleteRecursively("D");
    runFor(5);
    setPaused(alpha, false);
    runFor(5);
    beta.getNode()
        .setOperationHook((operation, _, _) -> {
          if (operation == OperationHook.Operation.STAT
              || operation == OperationHook.Operation.LIST) {
            failIfCalledByScanner();
          }
        });
    setPaused(beta, false);
    waitUntil(() -> containsText(beta, "first"));
    runFor(1);
    beta.getNode().crashNode();
    beta.getNode().setOperationHook(OperationHook.NONE);
  }

  private static void failIfCalledByScanner() throws IOException {
    if (StackWalker.getInstance()
        .walk(frames ->
            frames.anyMatch(frame -> frame.getClassName().equals(Scanner.class.getName())))) {
      throw new IOException("injected failure of a scan");
    }
  }

  private void stopWindowsDeviceAfterWriting(String path) throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.WINDOWS);
    writeAndSync(alpha, path, "first");
    runFor(5);
    beta.getNode().crashNode();
  }

  private void renameDirectoryOffline(Map<String, String> files) throws IOException {
    writeFiles(alpha, files);
    runFor(5);
    setPaused(alpha, true);
    alpha.getDisk().renamePath("D", "E");
  }

  private void resumeDevices() throws IOException {
    runFor(5);
    cluster.startAll();
    runFor(40);
    setPaused(alpha, false);
    syncAfterDelay();
  }
}
