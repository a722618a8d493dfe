package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import no.flette.device.journal.RecoveryJournal;
import no.flette.device.work.BlockedPath;
import no.flette.grid.proto.Frame;
import no.flette.grid.proto.Request;
import no.flette.platform.fs.FileStat;
import no.flette.simulation.DelayRange;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.ExpectedFailure;
import no.flette.testkit.simulator.SimulatedCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code gamma} rebuilds its index, and the grid collects the versions that its files show. */
class CollectedVersionScenarioTest extends BaseScenarioTest {
  private static final Duration RETENTION = Duration.ofSeconds(8);
  private static final int COLLECTION_SECONDS = 45;

  @BeforeEach
  void startShortRetentionCluster() throws IOException {
    startCluster(new SimulatedCluster(1, SERVER_COUNT, 3, RETENTION), FileSystemProfile.LINUX);
  }

  @Test
  void collectedDeletesRenamesAndReplacementsAreAppliedAndEditsSurvive() throws IOException {
    alpha.writeText("d/deleted", "1");
    alpha.writeText("renamed", "2");
    alpha.writeText("replaced", "3");
    alpha.writeText("edited", "4");
    gamma.writeText("own", "5");
    loseIndex();
    gamma.writeText("edited", "offline edit");
    alpha.getDisk().deleteRecursively("d");
    alpha.getDisk().renamePath("renamed", "target");
    alpha.writeText("replaced", "6");
    alpha.getDisk().deleteFile("edited");
    alpha.getDisk().deleteFile("own");
    runFor(COLLECTION_SECONDS);

    gamma.startProcess();

    assertEverywhere(Map.of("target", "2", "replaced", "6", "edited", "offline edit"));
    assertThat(alpha.listEntries()).doesNotContainKey("d");
  }

  @Test
  void collectedDeleteOfAFileThatTheDeviceMovedIsApplied() throws IOException {
    writeAndSync(gamma, "old/plan", "text");
    runFor(5);
    gamma.getDisk().renamePath("old", "new");
    loseIndex();
    alpha.getDisk().deleteRecursively("new");
    runFor(COLLECTION_SECONDS);

    gamma.startProcess();

    assertEverywhere(Map.of());
  }

  /** The rename is restorable when the rebuild starts, and collected before the hashing ends. */
  @Test
  void renameThatIsCollectedDuringTheRebuildStaysApplied() throws IOException {
    String deepPath = "d/".repeat(150) + "deep";
    alpha.writeText(deepPath, "deep");
    alpha.writeText("d/".repeat(150) + "renamed", "text");
    loseIndex();
    runFor(COLLECTION_SECONDS);
    alpha.getDisk().renamePath("d/".repeat(150) + "renamed", "target");
    alpha.awaitAcknowledged();
    Duration workDelay = Duration.ofMillis(400);
    gamma.getNode().setWorkDelay(DelayRange.of(workDelay, workDelay));

    gamma.startProcess();
    runFor(COLLECTION_SECONDS);
    gamma.getNode().setWorkDelay(SimulatedNode.DEFAULT_WORK_DELAY);

    assertEverywhere(Map.of(deepPath, "deep", "target", "text"));
  }

  @Test
  void orderlyStopCausesNoRewrite() throws IOException {
    runFor(5);
    writeAndSync(alpha, "plan", "1");
    runFor(1);
    FileStat expected = gamma.getDisk().statPath(RecoveryJournal.PATH);
    byte[] expectedPrefix = gamma.getDisk().readFile(RecoveryJournal.PATH);

    gamma.getProgram().close();
    gamma.getNode().crashNode();
    gamma.startProcess();
    runFor(5);

    // The start appends its own transactions.
    FileStat actual = gamma.getDisk().statPath(RecoveryJournal.PATH);
    assertThat(actual.inode()).isEqualTo(expected.inode());
    assertThat(actual.generation()).isEqualTo(expected.generation());
    assertThat(gamma.getDisk().readFile(RecoveryJournal.PATH)).startsWith(expectedPrefix);
  }

  @Test
  void resolvedConflictDoesNotReturn() throws IOException {
    createConflict("plan");
    loseIndex();
    resolveConflict(alpha, "plan", "plan");
    runFor(COLLECTION_SECONDS);

    gamma.startProcess();

    assertEverywhere(Map.of("plan", "from alpha"));
  }

  @Test
  void directoryThatIsDeletedAndMovedBackIsPublished() throws IOException {
    writeAndSync(alpha, "d/file", "only copy");
    gamma.getDisk().renamePath("d", ".flette/outside");
    loseIndex();
    runFor(COLLECTION_SECONDS);
    gamma.getDisk().renamePath(".flette/outside", "d");

    gamma.startProcess();

    assertEverywhere(Map.of("d/file", "only copy"));
  }

  @Test
  @ExpectedFailure(messagePart = "Deleted")
  void emptyDirectoryWhoseDeleteIsCollectedDoesNotReturnWithoutAJournal() throws IOException {
    alpha.getDisk().createDirectory("Deleted");
    writeAndSync(alpha, "kept", "kept");
    runFor(5);
    gamma.wipeIndexAndJournal();
    alpha.getDisk().deleteRecursively("Deleted");
    runFor(120);

    gamma.startProcess();
    runFor(120);

    assertThat(alpha.listEntries()).containsOnlyKeys("kept");
  }

  @Test
  void copyWithoutItsTimestampLosesToACollectedDelete() throws IOException {
    alpha.writeText("file", "text");
    loseIndex();
    alpha.getDisk().deleteFile("file");
    runFor(COLLECTION_SECONDS);
    gamma.writeText("file", "text");

    gamma.startProcess();

    assertEverywhere(Map.of());
  }

  @Test
  void missingLogIsRewrittenFromTheIndex() throws IOException {
    writeAndSync(alpha, "file", "text");
    runFor(10);
    gamma.getNode().crashNode();
    gamma.getDisk().deleteFile(RecoveryJournal.PATH);
    gamma.startProcess();
    loseIndex();
    alpha.getDisk().deleteFile("file");
    runFor(COLLECTION_SECONDS);

    gamma.startProcess();

    assertEverywhere(Map.of());
  }

  @Test
  void damagedLogDestroysNoFile() throws IOException {
    alpha.writeText("file", "text");
    loseIndex();
    byte[] log = gamma.getDisk().readFile(RecoveryJournal.PATH);
    log[0] ^= 1;
    gamma.getDisk().writeFile(RecoveryJournal.PATH, log);
    alpha.getDisk().deleteFile("file");
    runFor(COLLECTION_SECONDS);

    gamma.startProcess();

    publishWithheldFiles("file");
    assertEverywhere(Map.of("file", "text"));
  }

  /**
   * A damaged last record counts as a torn append, after which the earlier records still give each
   * file its base. The outcome is that of an intact journal, whose {@code flippedBits} are 0.
   */
  @ParameterizedTest
  @ValueSource(bytes = {0, 1})
  void damagedLastRecordChangesNoOutcome(byte flippedBits) throws IOException {
    writeFiles(alpha, Map.of("edited", "1", "file", "text"));
    loseIndex();
    byte[] log = gamma.getDisk().readFile(RecoveryJournal.PATH);
    log[log.length - 1] ^= flippedBits;
    gamma.getDisk().writeFile(RecoveryJournal.PATH, log);
    alpha.getDisk().deleteFile("file");
    runFor(COLLECTION_SECONDS);
    gamma.writeText("edited", "2");
    gamma.writeText("new", "3");

    gamma.startProcess();

    assertEverywhere(Map.of("edited", "2", "new", "3"));
    assertThat(gamma.getDisk().listRecursively().keySet())
        .filteredOn(path -> path.startsWith(".flette/discarded/") && path.endsWith("/file"))
        .map(gamma::readText)
        .containsExactly("text");
  }

  @ParameterizedTest
  @CsvSource({"1, false", "20, false", "34, false", "20, true", "36, true"})
  void tornAppendKeepsTheEarlierRecords(int lostByteCount, boolean isZeroed) throws IOException {
    writeAndSync(alpha, "deleted", "1");
    runFor(5);
    alpha.writeText("kept", "2");
    loseIndex();
    byte[] log = gamma.getDisk().readFile(RecoveryJournal.PATH);
    byte[] written = Arrays.copyOf(log, log.length - lostByteCount);
    gamma
        .getDisk()
        .writeFile(RecoveryJournal.PATH, isZeroed ? Arrays.copyOf(written, log.length) : written);
    alpha.getDisk().deleteFile("deleted");
    runFor(COLLECTION_SECONDS);

    gamma.startProcess();

    assertEverywhere(Map.of("kept", "2"));
  }

  @Test
  void damagedRecordLengthIsNoTornAppend() throws IOException {
    writeAndSync(alpha, "file", "only copy");
    runFor(5);
    int withdrawalOffset = gamma.getDisk().readFile(RecoveryJournal.PATH).length;
    gamma.getDisk().renamePath("file", ".flette/outside");
    runFor(5);
    alpha.writeText("later", "later");
    loseIndex();
    byte[] log = gamma.getDisk().readFile(RecoveryJournal.PATH);
    log[withdrawalOffset] ^= 1;
    gamma.getDisk().writeFile(RecoveryJournal.PATH, log);
    runFor(COLLECTION_SECONDS);
    gamma.getDisk().renamePath(".flette/outside", "file");

    gamma.startProcess();

    publishWithheldFiles("file");
    assertEverywhere(Map.of("file", "only copy", "later", "later"));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void powerLossAfterARebuildUndoesNoRemoval(long seed) throws IOException {
    startCluster(new SimulatedCluster(seed, SERVER_COUNT, 3, RETENTION), FileSystemProfile.LINUX);
    String path = "d/file";
    alpha.writeText(path, "text");
    alpha.writeText("d/e/sibling", "s");
    loseIndex();
    gamma.getDisk().deleteFile(path);
    alpha.getDisk().deleteFile(path);
    runFor(COLLECTION_SECONDS);
    gamma.startProcess();
    gamma.awaitSynced();
    runFor(5);

    gamma.getNode().losePower();
    gamma.startProcess();

    assertEverywhere(Map.of("d/e/sibling", "s"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void joinWithholdsFilesThatAreOlderThanTheHistory(boolean isPublished) throws IOException {
    writeFiles(alpha, Map.of("d/deleted", "deleted", "plan", "first", "same", "same"));
    loseIndex();
    gamma.getDisk().deleteRecursively(".flette");
    alpha.getDisk().deleteRecursively("d");
    alpha.writeText("plan", "second");
    runFor(COLLECTION_SECONDS);
    gamma.writeText("new", "new");
    gamma.startProcess();
    assertWithheld(gamma, "d/deleted", "plan");
    gamma.restartProcess();
    assertWithheld(gamma, "d/deleted", "plan");

    Map<String, String> expected = Map.of("plan", "second", "same", "same", "new", "new");
    assertThat(alpha.listEntries()).containsOnlyKeys(expected.keySet());
    assertThat(gamma.readAllTexts()).containsValues("deleted", "first", "second");

    CompletableFuture<Void> released =
        gamma.getProgram().releaseWithheldFiles(SimulatedCluster.FOLDER, isPublished);
    gamma.awaitResult(() -> released);
    syncAfterDelay();

    assertThat(gamma.getFolderStatus().blocked()).isEmpty();
    if (isPublished) {
      assertConflictEverywhere("plan", "first", "second", "deleted", "same", "new");
    } else {
      assertEverywhere(expected);
      assertThat(gamma.listEntries()).doesNotContainKey("d");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 2 << 20})
  void newTimestampDoesNotPublishAWithheldFile(int size) throws IOException {
    String text = "x".repeat(size);
    writeAndSync(alpha, "deleted", text);
    loseIndex();
    gamma.getDisk().deleteRecursively(".flette");
    alpha.getDisk().deleteFile("deleted");
    runFor(COLLECTION_SECONDS);
    gamma.startProcess();
    assertWithheld(gamma, "deleted");

    gamma.writeText("deleted", text);
    assertWithheld(gamma, "deleted");

    assertThat(alpha.listEntries().keySet()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {".flette", RecoveryJournal.PATH})
  void withheldFileSurvivesAnotherLostIndex(String lostPath) throws IOException {
    writeFiles(alpha, Map.of("d/deleted", "1", "kept", "2"));
    loseIndex();
    gamma.getDisk().deleteRecursively(lostPath);
    alpha.getDisk().deleteRecursively("d");
    runFor(COLLECTION_SECONDS);
    gamma.startProcess();
    assertWithheld(gamma, "d/deleted");
    gamma.wipeIndexOfCopiedRoot();

    gamma.startProcess();

    assertWithheld(gamma, "d/deleted");
    assertThat(alpha.listEntries()).containsOnlyKeys("kept");
    publishWithheldFiles("d/deleted");
    assertEverywhere(Map.of("d/deleted", "1", "kept", "2"));
  }

  @Test
  void joinThatLosesItsIndexWithholdsOnlyFilesThatPredateIt() throws IOException {
    String deepPath = "d/".repeat(200) + "deep";
    writeFiles(alpha, Map.of(deepPath, "1", "deleted", "2"));
    loseIndex();
    gamma.getDisk().deleteRecursively(".flette");
    alpha.getDisk().deleteFile("deleted");
    runFor(COLLECTION_SECONDS);
    Duration workDelay = Duration.ofMillis(400);
    gamma.getNode().setWorkDelay(DelayRange.of(workDelay, workDelay));
    gamma.startProcess();
    runFor(20);
    gamma.wipeIndexOfCopiedRoot();
    gamma.startProcess();
    runFor(10);
    gamma.writeText("new", "3");
    alpha.writeText("later", "4");
    runFor(COLLECTION_SECONDS);
    assertThat(gamma.isAdopting()).isTrue();
    gamma.getNode().setWorkDelay(SimulatedNode.DEFAULT_WORK_DELAY);

    publishWithheldFiles("deleted");
  }

  @Test
  void withheldFileIsReportedOnlyAtItsNewPath() throws IOException {
    writeFiles(alpha, Map.of("d/deleted", "deleted", "d/same", "same"));
    loseIndex();
    gamma.getDisk().deleteRecursively(".flette");
    alpha.getDisk().deleteFile("d/deleted");
    runFor(COLLECTION_SECONDS);
    gamma.startProcess();
    assertWithheld(gamma, "d/deleted");

    gamma.getDisk().renamePath("d", "renamed");
    runFor(10);

    assertThat(gamma.getFolderStatus().blocked())
        .extracting(BlockedPath::path)
        .containsExactly("renamed/deleted");
  }

  @Test
  void checkpointThatMovesAQueuedSaveEndsItsInstall() throws IOException {
    writeAndSync(alpha, "d/plan", "original");
    changeMembership(edit -> edit.grantAccess(gamma.getDeviceName(), getFolderId(), false));
    gamma
        .getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == OperationHook.Operation.REPLACE && path.equals("d/plan")) {
            gamma.getNode().setOperationHook(OperationHook.NONE);
            gamma.writeText(path, "displaced save");
          }
        });
    alpha.writeText("d/plan", "edit");
    runFor(5);
    alpha.getDisk().deleteFile("d/plan");
    runFor(5);
    for (String path : gamma.readAllTexts().keySet()) {
      gamma.getDisk().deleteFile(path);
    }
    runFor(20);
    assertThat(gamma.readAllTexts()).isEmpty();
    gamma.setIsolated(true);
    alpha.getDisk().renamePath("d", "renamed");
    runFor(COLLECTION_SECONDS);
    gamma.setIsolated(false);
    runFor(30);

    changeMembership(edit -> edit.grantAccess(gamma.getDeviceName(), getFolderId(), true));

    assertEverywhere(Map.of("renamed/plan", "displaced save"));
  }

  @Test
  void rebuiltDirectoryKeepsItsNameAfterAColleaguesRenameAndDelete() throws IOException {
    writeAndSync(alpha, "Draft/plan", "plan");
    runFor(COLLECTION_SECONDS);
    gamma.wipeIndexAndJournal();
    alpha.getDisk().createDirectory("Archive");
    alpha.getDisk().renamePath("Draft", "Archive/Final");
    runFor(2);
    alpha.getDisk().deleteRecursively("Archive");
    runFor(2);
    gamma.writeText("Draft/site", "site");

    gamma.startProcess();

    assertEverywhere(Map.of("Draft/site", "site"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runningWaitCoversAFileThatIsReleasedMeanwhile(boolean isCommitted) throws IOException {
    alpha.getDisk().writeFile("deleted", createRandomBytes(2_000_000, 1));
    loseIndex();
    gamma.getDisk().deleteRecursively(".flette");
    alpha.getDisk().deleteFile("deleted");
    runFor(COLLECTION_SECONDS);
    gamma.startProcess();
    assertWithheld(gamma, "deleted");
    AtomicBoolean isCut = new AtomicBoolean();
    cluster
        .getWorld()
        .getNetwork()
        .addFrameObserver((_, _, _, message) -> {
          Request request = ((Frame) message).getRequest();
          if ((isCommitted ? request.hasPutCommit() : request.hasPrepare())
              && !isCut.getAndSet(true)) {
            gamma.setIsolated(true);
          }
        });
    gamma.writeText("new", "new");
    CompletableFuture<Void> wait = gamma.getProgram().awaitAcknowledged();
    runFor(5);
    gamma.awaitResult(() -> gamma.getProgram().releaseWithheldFiles(SimulatedCluster.FOLDER, true));
    cluster.getWorld().getNetwork().limitUplink(gamma.getNode(), 1_000_000);
    gamma.setIsolated(false);

    waitUntil(wait::isDone);

    assertThat(wait).isCompleted();
    assertThat(gamma.getFolderStatus().queuedCount()).isZero();
  }

  private void publishWithheldFiles(String expectedPath) throws IOException {
    assertWithheld(gamma, expectedPath);
    assertThat(alpha.listEntries()).doesNotContainKey(expectedPath);

    gamma.awaitResult(() -> gamma.getProgram().releaseWithheldFiles(SimulatedCluster.FOLDER, true));
  }

  private void loseIndex() throws IOException {
    cluster.awaitSynced();
    runFor(5);
    gamma.wipeIndexOfCopiedRoot();
  }
}
