package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import no.flette.core.Permissions;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.DelayRange;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook;
import no.flette.simulation.OperationHook.Operation;
import no.flette.simulation.WatcherFaults;
import org.junit.jupiter.api.Test;

/** Which entries are one file under two names, and which only resemble each other. */
class RenameIdentityScenarioTest extends BaseScenarioTest {
  @Test
  void directoryWithAReusedInodeAndTheSameSubdirectoriesIsNoRename() throws IOException {
    runFor(1);
    writeAndSync(alpha, "other", "other");
    alpha.getDisk().createDirectories("Bridge/CAD");
    syncAfterDelay();
    long inode = getInode("Bridge");
    alpha.getNode().crashNode();
    alpha.getDisk().enableInodeReuse();
    alpha.getDisk().runDurably(() -> alpha.getDisk().deleteRecursively("Bridge"));
    alpha.getDisk().createDirectories("School/CAD");
    assertThat(getInode("School")).isEqualTo(inode);
    beta.writeText("Bridge/plan.dwg", "bridge");
    beta.awaitAcknowledged();
    alpha.startProcess();
    syncAfterDelay();

    assertEverywhere(Map.of("other", "other", "Bridge/plan.dwg", "bridge"));
  }

  @Test
  void directoryWithoutInodesThatSharesOnlyASubdirectoryNameIsNoRename() throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.WINDOWS);
    beta.getDisk().createDirectories("Bridge/CAD");
    writeAndSync(beta, "Bridge/plan.dwg", "original");
    runFor(3);
    setPaused(alpha, true);
    alpha.writeText("Bridge/plan.dwg", "edited");
    beta.getDisk().deleteRecursively("Bridge");
    beta.getDisk().createDirectories("School/CAD");
    runFor(10);
    setPaused(alpha, false);
    syncAfterDelay();

    assertEverywhere(Map.of("Bridge/plan.dwg", "edited"));
  }

  @Test
  void emptyDirectoryWithoutAnIndexedInodeIsNoRename() throws IOException {
    crashBefore(alpha, Operation.LIST, "Bridge"::equals);
    beta.getDisk().createDirectory("Bridge");
    waitUntil(() -> !alpha.isRunning());
    alpha.getDisk().deleteDirectory("Bridge");
    alpha.getDisk().createDirectory("School");
    beta.writeText("Bridge/plan.dwg", "bridge");
    runFor(5);
    alpha.startProcess();
    syncAfterDelay();

    assertEverywhere(Map.of("Bridge/plan.dwg", "bridge"));
  }

  @Test
  void renameOfAnOpenFileWithCoarseTimestampsIsAMove() throws IOException {
    alpha.getDisk().setTimestampTick(Duration.ofSeconds(1));
    writeAndSync(alpha, "a.dwg", "original");
    runFor(5);
    setPaused(beta, true);
    beta.writeText("a.dwg", "edited");
    try (FileHandle file = alpha.getDisk().openFile("a.dwg", OpenMode.READ_WRITE)) {
      file.setAttributes(
          file.getStat().modifiedNanos() + Duration.ofSeconds(5).toNanos(),
          file.getStat().permissions());
      cluster.getWorld().runFor(Duration.ofMillis(100));
      alpha.getDisk().renamePath("a.dwg", "b.dwg");
    }
    runFor(10);
    setPaused(beta, false);

    assertEverywhere(Map.of("b.dwg", "edited"));
  }

  @Test
  void renameOfATouchedFileWithCoarseTimestampsIsAMove() throws IOException {
    alpha.getDisk().setTimestampTick(Duration.ofSeconds(1));
    writeAndSync(beta, "a.dwg", "original");
    runFor(5);
    alpha.getNode().crashNode();
    alpha.getDisk().renamePath("a.dwg", "b.dwg");
    try (FileHandle file = alpha.getDisk().openFile("b.dwg", OpenMode.READ_WRITE)) {
      file.setAttributes(
          file.getStat().modifiedNanos() + Duration.ofSeconds(5).toNanos(),
          file.getStat().permissions());
    }
    beta.writeText("a.dwg", "edited");
    runFor(5);
    alpha.startProcess();
    syncAfterDelay();

    assertEverywhere(Map.of("b.dwg", "edited"));
  }

  @Test
  void emptyDirectoryThatIsRenamedAfterACrashInItsInstallIsAMove() throws IOException {
    runFor(5);
    beta.getDisk().createDirectory("D");
    waitUntil(() -> alpha.listEntries().containsKey("D"));
    alpha.getNode().crashNode();
    runFor(5);
    alpha.getDisk().renamePath("D", "E");
    beta.writeText("D/n", "concurrent");
    runFor(5);
    alpha.startProcess();
    syncAfterDelay();

    assertEverywhere(Map.of("E/n", "concurrent"));
  }

  @Test
  void fileWithALateEventFollowsTheRenameOfAReusedName() throws IOException {
    writeAndSync(alpha, "D/a", "first");
    runFor(5);
    beta.getDisk()
        .setWatcherFaults(
            new WatcherFaults(
                DelayRange.of(Duration.ofSeconds(3), Duration.ofSeconds(4)),
                0,
                0,
                Integer.MAX_VALUE));
    alpha.getDisk().renamePath("D", "F");
    alpha.writeText("D/m", "reuse");
    cluster.getWorld().runFor(Duration.ofMillis(990));
    beta.writeText("D/n", "concurrent");
    runFor(10);

    assertEverywhere(Map.of("D/m", "reuse", "F/a", "first", "F/n", "concurrent"));
  }

  @Test
  void fileThatIsInstalledInTheSuccessorFollowsTheRename() throws IOException {
    writeAndSync(alpha, "D/a", "first");
    runFor(15);
    beta.getDisk()
        .setWatcherFaults(
            new WatcherFaults(
                DelayRange.of(Duration.ofSeconds(3), Duration.ofSeconds(4)),
                0,
                0,
                Integer.MAX_VALUE));
    beta.getDisk().renamePath("D", "F");
    beta.writeText("D/m", "reuse");
    alpha.writeText("D/n", "concurrent");
    waitUntil(() -> beta.listEntries().containsKey("D/n"));
    runFor(10);

    assertEverywhere(Map.of("D/m", "reuse", "F/a", "first", "F/n", "concurrent"));
  }

  @Test
  void settlingRenameSurvivesTheInstallOfAnotherRenameAndACrash() throws IOException {
    createConflict("D/e/a");
    runFor(5);
    boolean isAlphaShown = gamma.readText("D/e/a").equals("from alpha");
    setPaused(gamma, true);
    // The version of gamma's main file becomes a conflict copy at the new path.
    (isAlphaShown ? beta : alpha).writeText("D/e/a", "edited");
    runFor(5);
    alpha.getDisk().renamePath("D", "F");
    runFor(5);
    gamma.getDisk().renamePath("D", "G");
    cluster.getWorld().runFor(Duration.ofMillis(100));
    setPaused(gamma, false);
    cluster.getWorld().runFor(Duration.ofMillis(500));
    gamma.restartProcess();
    syncAfterDelay();

    assertThat(alpha.readAllTexts().values())
        .containsExactlyInAnyOrder(isAlphaShown ? "from alpha" : "from beta", "edited");
  }

  @Test
  void settlingRenameSurvivesTheInstallOfAllItsFilesAndACrash() throws IOException {
    createConflict("D/a");
    runFor(5);
    setPaused(gamma, true);
    alpha.getDisk().renamePath("D", "F");
    runFor(5);
    alpha.getDisk().renamePath("F/a", "b");
    runFor(5);
    // Both of gamma's versions become conflict copies at the new path.
    alpha.writeText("b", "edited");
    runFor(5);
    gamma.getDisk().renamePath("D", "G");
    cluster.getWorld().runFor(Duration.ofMillis(100));
    setPaused(gamma, false);
    cluster.getWorld().runFor(Duration.ofMillis(800));
    gamma.restartProcess();
    syncAfterDelay();

    assertThat(alpha.readAllTexts().values()).as("texts on %s", alpha).doesNotHaveDuplicates();
  }

  @Test
  void uncapturedFileFollowsTheRenameOfAReusedName() throws IOException {
    // With this seed, beta merges the new directory before the rename.
    startCluster(9, SERVER_COUNT, FileSystemProfile.LINUX);
    writeFiles(alpha, Map.of("D/a", "first", "E/b", "second"));
    runFor(5);
    beta.getNode().crashNode();
    // This rename delays the capture of D/n by 1 s.
    beta.getDisk().renamePath("E", "G");
    beta.writeText("D/n", "concurrent");
    alpha.getDisk().renamePath("D", "F");
    alpha.writeText("D/m", "reuse");
    runFor(5);
    beta.startProcess();
    syncAfterDelay();

    assertEverywhere(Map.of("D/m", "reuse", "F/a", "first", "F/n", "concurrent", "G/b", "second"));
  }

  @Test
  void chmodBesideARenameIsNotTakenForARestore() throws IOException {
    writeFiles(alpha, Map.of("Draft/a", "first", "Draft/b", "second", "secret", "third"));
    runFor(10);
    beta.getDisk().renamePath("Draft", "Tender");
    beta.getDisk().setPermissions("secret", Permissions.of(false, true, false));
    runFor(5);

    assertThat(
            Objects.requireNonNull(gamma.getDisk().statPath("secret")).permissions().isOwnerOnly())
        .isTrue();
  }

  @Test
  void reusedInodeWithTheSameSizeAndCoarseTimeIsNoRename() throws IOException {
    alpha.getDisk().setTimestampTick(Duration.ofSeconds(1));
    alpha.getDisk().enableInodeReuse();
    writeAndSync(alpha, "other", "other");
    writeAndSync(alpha, "a.dwg", "first");
    FileStat deleted = Objects.requireNonNull(alpha.getDisk().statPath("a.dwg"));
    setPaused(beta, true);
    beta.writeText("a.dwg", "edited");
    alpha.getDisk().runDurably(() -> alpha.getDisk().deleteFile("a.dwg"));
    alpha.writeText("b.dwg", "fresh");
    assertThat(alpha.getDisk().statPath("b.dwg")).isEqualTo(deleted);
    runFor(10);
    setPaused(beta, false);

    assertEverywhere(Map.of("other", "other", "a.dwg", "edited", "b.dwg", "fresh"));
  }

  @Test
  void editOfAConflictCopyReplacesItsVersionAtTheNewPath() throws IOException {
    createConflict("D/p.dwg");
    String mainText = gamma.readText("D/p.dwg");
    String copyPath = findPath(gamma, mainText.equals("from alpha") ? "from beta" : "from alpha");
    try (FileHandle _ = gamma.getDisk().openFile("D/p.dwg", OpenMode.READ_WRITE);
        FileHandle copy = gamma.getDisk().openFile(copyPath, OpenMode.READ_WRITE)) {
      copy.truncateFile(4);
      alpha.getDisk().renamePath("D", "F");
      // A file that stays open is published after 30 s.
      runFor(45);
    }
    syncAfterDelay();

    assertThat(beta.readAllTexts().values()).containsExactlyInAnyOrder(mainText, "from");
  }

  @Test
  void deleteOfAnEditAtTheOldPathIsPublishedIfTheNewPathShowsAnotherVersion() throws IOException {
    writeAndSync(alpha, "a.dwg", "original");
    runFor(3);
    gamma.writeText(".~lock.a.dwg#", "");

    alpha.getDisk().renamePath("a.dwg", "b.dwg");
    runFor(10);
    assertThat(gamma.listEntries()).containsKeys("a.dwg", "b.dwg");
    gamma
        .getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == Operation.REPLACE && path.equals("b.dwg")) {
            throw new IOException("injected failure of the install at b.dwg");
          }
        });
    gamma.writeText("a.dwg", "edited");
    runFor(5);
    assertThat(beta.readText("b.dwg")).isEqualTo("edited");
    gamma.getDisk().deleteFile("a.dwg");
    runFor(5);
    gamma.getNode().setOperationHook(OperationHook.NONE);
    gamma.getDisk().deleteFile(".~lock.a.dwg#");

    syncAfterDelay();

    assertThat(beta.readAllTexts()).doesNotContainValue("edited");
  }

  private long getInode(String path) throws IOException {
    return Objects.requireNonNull(alpha.getDisk().statPath(path)).inode();
  }
}
