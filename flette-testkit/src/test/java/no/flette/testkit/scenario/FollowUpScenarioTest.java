package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import no.flette.core.Permissions;
import no.flette.device.DeviceConfig;
import no.flette.device.filter.LocklessTypes;
import no.flette.device.filter.Selection;
import no.flette.device.history.HistoryApi;
import no.flette.grid.proto.Frame;
import no.flette.simulation.DelayRange;
import no.flette.simulation.FileSystemProfile;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An entry or a selection follows only the rename of its own directory, and only an unseen one. */
class FollowUpScenarioTest extends BaseScenarioTest {
  @Test
  void filesThatAreMovedIntoAReusedNameStay() throws IOException {
    writeFiles(alpha, Map.of("Current/plan", "old", "Inbox/plan", "new", "a", "a", "b", "b"));
    runFor(3);
    renameAndSettle(alpha, "Current", "Archive");
    // Rewrites of equal bytes look like a restore, which delays the recreated directory.
    beta.writeText("a", "a");
    beta.writeText("b", "b");
    runFor(1);
    beta.getDisk().createDirectory("Current");
    runFor(1);
    renameAndSettle(beta, "Inbox/plan", "Current/plan");
    syncAfterDelay();
    assertEverywhere(Map.of("Archive/plan", "old", "Current/plan", "new", "a", "a", "b", "b"));
  }

  @Test
  void renamersMoveStaysIfItStopsBeforeItPublishesTheNewDirectory() throws IOException {
    writeFiles(alpha, Map.of("Current/plan", "old", "Inbox/plan", "new"));
    runFor(3);
    setPaused(alpha, true);
    renameAndSettle(alpha, "Current", "Archive");
    alpha.getDisk().createDirectory("Current");
    renameAndSettle(alpha, "Inbox/plan", "Current/plan");
    alpha.getNode().setWorkDelay(DelayRange.of(Duration.ofSeconds(1), Duration.ofSeconds(1)));
    setPaused(alpha, false);
    waitUntil(() -> beta.listEntries().containsKey("Archive"));
    alpha.getNode().crashNode();
    runFor(40);
    alpha.startProcess();
    syncAfterDelay();
    assertEverywhere(Map.of("Archive/plan", "old", "Current/plan", "new"));
  }

  @Test
  void renamersMoveStaysWhileTheNewDirectoryIsUnreadable() throws IOException {
    writeFiles(alpha, Map.of("Current/plan", "old", "Inbox/plan", "new"));
    runFor(3);
    setPaused(alpha, true);
    renameAndSettle(alpha, "Current", "Archive");
    alpha.getDisk().createDirectory("Current");
    renameAndSettle(alpha, "Inbox/plan", "Current/plan");
    alpha.getDisk().makeUnreadable("Current");
    setPaused(alpha, false);
    runFor(40);
    alpha.getDisk().makeAllReadable();
    syncAfterDelay();
    assertEverywhere(Map.of("Archive/plan", "old", "Current/plan", "new"));
  }

  @Test
  void moveByACloneOfTheRenamerFollowsTheRename() throws IOException {
    writeFiles(alpha, Map.of("Draft/plan", "plan", "Draft/notes", "notes"));
    SimulatedDevice clone = cluster.cloneDevice(alpha);
    cluster.startAll();
    syncAfterDelay();
    setPaused(clone, true);
    renameAndSettle(alpha, "Draft", "Final");
    renameAndSettle(clone, "Draft/plan", "Draft/site");
    setPaused(clone, false);
    syncAfterDelay();
    assertEverywhere(Map.of("Final/site", "plan", "Final/notes", "notes"));
  }

  @Test
  void newFileOfACloneOfTheRenamerFollowsTheRename() throws IOException {
    writeAndSync(alpha, "Draft/plan", "plan");
    SimulatedDevice clone = cluster.cloneDevice(alpha);
    cluster.startAll();
    syncAfterDelay();
    setPaused(clone, true);
    clone.writeText("Draft/notes", "notes");
    renameAndSettle(alpha, "Draft", "Final");
    setPaused(clone, false);
    syncAfterDelay();
    assertEverywhere(Map.of("Final/plan", "plan", "Final/notes", "notes"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newFileInARetainedDirectoryStays(boolean isStopped) throws IOException {
    retainDraftOnBeta();
    if (isStopped) {
      beta.getNode().crashNode();
    }
    beta.writeText("Draft/CAD/plan.dwg", "next");
    cluster.startAll();
    syncAfterDelay();
    beta.getDisk().deleteFile("Draft/CAD/plan.sv$");
    assertEverywhere(
        Map.of("Final/CAD/plan.dwg", "issued", "Draft/CAD/plan.dwg", "next", "Inbox/x", "x"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Inbox", "Inbox/x"})
  void entryThatIsMovedIntoARetainedDirectoryStays(String source) throws IOException {
    retainDraftOnBeta();
    renameAndSettle(beta, source, "Draft/moved");
    syncAfterDelay();
    beta.getDisk().deleteFile("Draft/CAD/plan.sv$");
    assertEverywhere(
        Map.of(
            "Final/CAD/plan.dwg",
            "issued",
            source.equals("Inbox") ? "Draft/moved/x" : "Draft/moved",
            "x"));
  }

  @Test
  void queuedChangeOfARetainedDirectorySuspendsNoRenameIntoIt() throws IOException {
    retainDraftOnBeta();
    setPaused(beta, true);
    beta.getDisk().setPermissions("Draft", Permissions.of(Permissions.OWNER_ONLY));
    beta.writeText("Draft/new/y", "y");
    renameAndSettle(beta, "Inbox/x", "Draft/x");
    for (String text : List.of("22", "333")) {
      beta.writeText("Draft/x", text);
      runFor(4);
    }
    setPaused(beta, false);
    syncAfterDelay();
    assertThat(alpha.readAllTexts())
        .isEqualTo(Map.of("Final/CAD/plan.dwg", "issued", "Draft/x", "333", "Draft/new/y", "y"));
    assertThat(
            alpha
                .awaitResult(() ->
                    alpha
                        .getProgram()
                        .getHistory(SimulatedCluster.FOLDER)
                        .readHistory("Draft/x", 10))
                .versions())
        .extracting(HistoryApi.HistoryEntry::size)
        .contains(2L, 3L);
  }

  @Test
  void backupsOfAnOpenDocumentCauseNoConflict() throws IOException {
    writeFiles(beta, Map.of("Draft/plan.dwg", "v1", "Draft/plan.bak", "v0"));
    beta.writeText("Draft/plan.dwl", "lock");
    runFor(3);
    renameAndSettle(alpha, "Draft", "Final");
    for (String text : List.of("v2", "v3", "v4")) {
      beta.writeText("Draft/save.tmp", text);
      beta.getDisk().renameReplacing("Draft/plan.dwg", "Draft/plan.bak");
      beta.getDisk().renamePath("Draft/save.tmp", "Draft/plan.dwg");
      runFor(25);
    }
    beta.getDisk().deleteFile("Draft/plan.dwl");
    syncAfterDelay();
    assertEverywhere(
        Map.of("Final/plan.dwg", "v4", "Final/plan.bak", "v0", "Draft/plan.bak", "v3"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"plan.tmp", "plan.bak"})
  void slowSaveOfAnOpenDocumentFollowsTheRename(String backupName) throws IOException {
    writeAndSync(beta, "Draft/plan.dwg", "v1");
    beta.writeText("Draft/plan.dwl", "lock");
    runFor(3);
    renameAndSettle(alpha, "Draft", "Final");
    renameAndSettle(beta, "Draft/plan.dwg", "Draft/" + backupName);
    beta.writeText("Draft/plan.dwg", "v2");
    runFor(4);
    beta.getDisk().deleteFile("Draft/" + backupName);
    beta.getDisk().deleteFile("Draft/plan.dwl");
    syncAfterDelay();
    assertEverywhere(Map.of("Final/plan.dwg", "v2"));
  }

  @Test
  void excludedFilesFollowARenameWhoseOldNameGetsTheSameChildren() throws IOException {
    writeFiles(alpha, Map.of("Current/brief", "old", "Current/Scans/site", "scan"));
    restartWithSelection(beta, List.of(), List.of("Current/Scans"));
    syncAfterDelay();
    beta.getNode().crashNode();
    renameAndSettle(beta, "Current", "Archive");
    beta.writeText("Current/brief", "new");
    beta.startProcess();
    syncAfterDelay();
    assertThat(alpha.readAllTexts())
        .isEqualTo(
            Map.of("Archive/brief", "old", "Archive/Scans/site", "scan", "Current/brief", "new"));
    assertThat(alpha.listConflicts()).isEmpty();
  }

  @Test
  void fileThatIsPublishedWithoutTwoRenamesDoesNotFollowTheSecond() throws IOException {
    writeAndSync(alpha, "Current/first", "first");
    runFor(3);
    // The commit is signed now, and reaches the servers after both renames.
    beta.writeText("Current/offline", "offline");
    AtomicBoolean isCut = new AtomicBoolean();
    cluster
        .getWorld()
        .getNetwork()
        .addFrameObserver((sender, _, _, message) -> {
          if (((Frame) message).getRequest().hasPutCommit() && !isCut.getAndSet(true)) {
            sender.crashNode();
          }
        });
    waitUntil(isCut::get);
    renameAndSettle(alpha, "Current", "Issue 1");
    alpha.writeText("Current/second", "second");
    runFor(4);
    renameAndSettle(alpha, "Current", "Issue 2");
    assertThat(containsText(alpha, "offline")).isFalse();
    beta.startProcess();
    syncAfterDelay();
    assertEverywhere(
        Map.of("Issue 1/first", "first", "Issue 2/second", "second", "Issue 1/offline", "offline"));
  }

  @Test
  void fileDoesNotFollowALaterDirectoryOfTheSameName() throws IOException {
    writeAndSync(alpha, "Current/first", "first");
    runFor(3);
    setPaused(beta, true);
    beta.writeText("Current/offline", "offline");
    renameAndSettle(alpha, "Current", "Issue 1");
    alpha.writeText("Current/second", "second");
    runFor(4);
    renameAndSettle(alpha, "Current", "Issue 2");
    setPaused(beta, false);
    syncAfterDelay();
    assertEverywhere(
        Map.of("Issue 1/first", "first", "Issue 2/second", "second", "Issue 1/offline", "offline"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"missed rename", "merged rename", "new device"})
  void checkpointCausesNoFollowUp(String variant) throws IOException {
    startCluster(
        new SimulatedCluster(1, SERVER_COUNT, 3, Duration.ofSeconds(8)), FileSystemProfile.LINUX);
    writeAndSync(alpha, "Draft/first", "first");
    runFor(3);
    setPaused(gamma, variant.equals("missed rename"));
    renameAndSettle(alpha, "Draft", "Final");
    gamma.getNode().crashNode();
    alpha.writeText("Draft/second", "second");
    runFor(4);
    setPaused(beta, true);
    beta.writeText("Draft/third", "third");
    alpha.getDisk().deleteRecursively("Draft");
    runFor(10);
    setPaused(beta, false);
    runFor(90);
    if (variant.equals("new device")) {
      gamma.getNode().wipeDisks();
    }
    gamma.startProcess();
    setPaused(gamma, false);
    syncAfterDelay();
    assertEverywhere(Map.of("Final/first", "first", "Draft/third", "third"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void renameThatArrivesAfterALaterDirectoryCausesNoFollowUp(boolean isLaterDirectoryRenamed)
      throws IOException {
    // Random names do not compress, so later segments overtake the rename on the slow link.
    for (int index = 0; index < 300; index++) {
      alpha.writeText("Draft/" + HexFormat.of().formatHex(createRandomBytes(120, index)), "");
    }
    syncAfterDelay();
    gamma.getNode().crashNode();
    renameAndSettle(alpha, "Draft", "Final");
    alpha.writeText("Draft/second", "second");
    runFor(4);
    setPaused(beta, true);
    beta.writeText("Draft/third", "third");
    if (isLaterDirectoryRenamed) {
      alpha.getDisk().renamePath("Draft", "Issued");
    } else {
      alpha.getDisk().deleteRecursively("Draft");
    }
    runFor(10);
    alpha.getNode().crashNode();
    setPaused(beta, false);
    beta.awaitAcknowledged();
    beta.getNode().crashNode();
    cluster.getWorld().getNetwork().limitConnections(gamma.getNode(), 4 << 10);

    gamma.startProcess();
    runFor(120);

    assertThat(findPath(gamma, "third"))
        .isEqualTo(isLaterDirectoryRenamed ? "Issued/third" : "Draft/third");
  }

  @Test
  void subdirectorysRenameSurvivesTwoRenamesOfItsParent() throws IOException {
    writeFiles(alpha, Map.of("Project/Draft/plan", "plan", "Project/notes", "notes"));
    runFor(3);
    alpha.getDisk().renamePath("Project/Draft", "Project/Final");
    renameAndSettle(beta, "Project", "Tinghus");
    renameAndSettle(alpha, "Tinghus", "2027");
    syncAfterDelay();
    assertEverywhere(Map.of("2027/Final/plan", "plan", "2027/notes", "notes"));
    assertThat(gamma.listEntries()).doesNotContainKey("2027/Draft");
  }

  @Test
  void newDeviceKeepsTheSelectedNameOfAnEarlierRename() throws IOException {
    writeAndSync(alpha, "Current/old", "old");
    runFor(3);
    renameAndSettle(alpha, "Current", "Issued");
    writeAndSync(alpha, "Current/plan", "plan");
    gamma.getNode().wipeDisks();
    List<Selection> written = startGammaWithIncludes("Current");
    syncAfterDelay();
    assertThat(written).isEmpty();
    assertThat(gamma.readAllTexts()).containsOnlyKeys("Current/plan");

    renameAndSettle(alpha, "Current", "Issued 2");
    syncAfterDelay();
    assertThat(gamma.readAllTexts()).containsOnlyKeys("Issued 2/plan");
  }

  @Test
  void rebuildFollowsOnlyTheRenamesOfTheDirectoryThatItShowed() throws IOException {
    writeAndSync(alpha, "Current/old", "old");
    runFor(3);
    renameAndSettle(alpha, "Current", "Old");
    writeAndSync(alpha, "Current/plan", "plan");
    startGammaWithIncludes("Current");
    syncAfterDelay();
    // A move to another disk causes a rebuild.
    gamma.getNode().crashNode();
    Map<String, byte[]> files = BackupScenarioTest.readFiles(gamma);
    gamma.getDisk().replaceRoot();
    for (Map.Entry<String, byte[]> file : files.entrySet()) {
      gamma.getDisk().writeFile(file.getKey(), file.getValue());
    }
    renameAndSettle(alpha, "Current", "Checked");
    renameAndSettle(alpha, "Checked", "Issued");
    gamma.startProcess();
    syncAfterDelay();
    assertThat(gamma.readAllTexts()).containsOnlyKeys("Issued/plan");
  }

  @Test
  void selectionFollowsARenameThatPrecedesTheJoinAndIsPublishedAfterIt() throws IOException {
    writeAndSync(alpha, "Draft/plan", "plan");
    runFor(3);
    setPaused(alpha, true);
    renameAndSettle(alpha, "Draft", "Final");
    gamma.getNode().wipeDisks();
    startGammaWithIncludes("Draft");
    gamma.awaitSynced();
    runFor(10);
    gamma.getNode().crashNode();
    setPaused(alpha, false);
    alpha.awaitAcknowledged();
    gamma.startProcess();
    syncAfterDelay();
    assertThat(gamma.readAllTexts()).containsOnlyKeys("Final/plan");
  }

  @Test
  void selectionFollowsARenameDuringAMoveToAnotherDisk() throws IOException {
    writeAndSync(alpha, "Draft/plan", "plan");
    startGammaWithIncludes("Draft");
    syncAfterDelay();
    gamma.getNode().crashNode();
    renameAndSettle(alpha, "Draft", "Final");
    Map<String, byte[]> files = BackupScenarioTest.readFiles(gamma);
    gamma.getDisk().replaceRoot();
    for (Map.Entry<String, byte[]> file : files.entrySet()) {
      gamma.getDisk().writeFile(file.getKey(), file.getValue());
    }
    gamma.startProcess();
    syncAfterDelay();
    assertThat(gamma.readAllTexts()).containsOnlyKeys("Final/plan");
  }

  @Test
  void newFileInAReusedNameStaysAfterALostIndex() throws IOException {
    writeAndSync(alpha, "Current/plan", "old");
    runFor(3);
    setPaused(gamma, true);
    renameAndSettle(gamma, "Current", "Archive");
    gamma.writeText("Current/plan", "new plan");
    runFor(8);
    gamma.getNode().wipeStores();
    gamma.startProcess();
    setPaused(gamma, false);
    syncAfterDelay();
    assertEverywhere(Map.of("Archive/plan", "old", "Current/plan", "new plan"));
  }

  @Test
  void selectionDoesNotFollowTheDirectoryWhoseNameItsOwnTakes() throws IOException {
    writeFiles(alpha, Map.of("Current/a", "a", "Next/b", "b"));
    List<Selection> written = startGammaWithIncludes("Next");
    syncAfterDelay();
    setPaused(alpha, true);
    renameAndSettle(alpha, "Current", "Old");
    renameAndSettle(alpha, "Next", "Current");
    setPaused(alpha, false);
    syncAfterDelay();
    assertThat(written.getLast().getIncludedPaths()).containsExactly("Current");
    assertThat(gamma.readAllTexts()).containsOnlyKeys("Current/b");
  }

  /** Returns the selections that the device writes to its configuration. */
  private List<Selection> startGammaWithIncludes(String... paths) throws IOException {
    List<Selection> written = new ArrayList<>();
    gamma.setConfig(
        new DeviceConfig(
            Map.of(SimulatedCluster.FOLDER, new Selection(List.of(paths), List.of())),
            LocklessTypes.DEFAULT,
            (_, selection) -> written.add(selection)));
    gamma.restartProcess();
    return written;
  }

  private void retainDraftOnBeta() throws IOException {
    writeFiles(alpha, Map.of("Draft/CAD/plan.dwg", "issued", "Inbox/x", "x"));
    beta.writeText("Draft/CAD/plan.sv$", "autosave");
    runFor(3);
    renameAndSettle(alpha, "Draft", "Final");
    syncAfterDelay();
  }

  private void renameAndSettle(SimulatedDevice device, String source, String target)
      throws IOException {
    device.getDisk().renamePath(source, target);
    runFor(4);
  }
}
