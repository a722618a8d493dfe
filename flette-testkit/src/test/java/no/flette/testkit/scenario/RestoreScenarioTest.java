package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import no.flette.device.history.HistoryApi;
import no.flette.device.history.HistoryApi.HistoryEntry;
import no.flette.device.history.HistoryApi.MassDelete;
import no.flette.device.history.HistoryApi.RestoreStatus;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook;
import no.flette.simulation.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a restore writes, and what it leaves as it is. */
class RestoreScenarioTest extends BaseHistoryScenarioTest {
  @Test
  void restoresAVersionAsANewVersionWithoutAConflict() throws IOException {
    writeAndSync(alpha, "plan.dwg", "v1");
    writeAndSync(beta, "plan.dwg", "v2");
    HistoryApi.Source first = toSource(listVersions(gamma, "plan.dwg").getLast());

    assertThat(restorePath(gamma, "plan.dwg", first).restoredCount()).isEqualTo(1);

    assertEverywhere(Map.of("plan.dwg", "v1"));
    assertThat(restorePath(alpha, "plan.dwg", first).unchangedCount()).isEqualTo(1);
    assertThat(listVersions(beta, "plan.dwg"))
        .extracting(HistoryEntry::device)
        .containsExactly("d002", "d001", "d000");
  }

  @ParameterizedTest
  @ValueSource(ints = {900_000, 5_000_000})
  void restoresADeletedFileWithoutStoringItsContentAgain(int size) throws IOException {
    byte[] content = createRandomBytes(size, 1);
    alpha.getDisk().writeFile("site/new/model.bin", content);
    cluster.awaitSynced();
    alpha.getDisk().deleteRecursively("site");
    cluster.awaitSynced();
    long bytesBefore = countStoredBytes();

    restorePath(
        beta, "site/new/model.bin", toSource(listVersions(beta, "site/new/model.bin").getLast()));

    cluster.awaitSynced();
    assertThat(gamma.getDisk().readFile("site/new/model.bin")).isEqualTo(content);
    assertThat(countStoredBytes() - bytesBefore).isLessThan(size / 3);
  }

  @Test
  void restoresADirectoryAndKeepsWhatWasCreatedLater() throws IOException {
    for (String name : List.of("edited", "deleted", "kept", "gone-before", "sub/renamed")) {
      alpha.writeText("site/" + name, "old " + name);
    }
    alpha.writeText("site2", "old");
    alpha.getDisk().createDirectories("site/empty");
    alpha.getDisk().createSymlink("site/link", "kept");
    cluster.awaitSynced();
    beta.getDisk().deleteFile("site/gone-before");
    writeAndSync(gamma, "site/edited", "before");
    HistoryApi.Time time = markTime();
    Map<String, String> expected = new TreeMap<>(alpha.readAllTexts());
    beta.writeText("site/edited", "after");
    beta.writeText("site/created", "later");
    beta.writeText("site2", "later");
    beta.getDisk().renamePath("site/sub", "site/moved");
    for (String name : List.of("deleted", "empty", "link")) {
      beta.getDisk().deleteRecursively("site/" + name);
    }
    beta.awaitAcknowledged();

    RestoreStatus status = restorePath(gamma, "site", time);

    assertThat(status.skipped()).isEmpty();
    assertThat(status.restoredCount()).isEqualTo(4);
    expected.remove("site/sub/renamed");
    expected.putAll(
        Map.of("site/created", "later", "site2", "later", "site/moved/renamed", "old sub/renamed"));
    assertEverywhere(expected);
    assertThat(alpha.listEntries()).containsKeys("site/empty", "site/link");
  }

  @Test
  void restoresAllConcurrentVersions() throws IOException {
    createConflict("plan.dwg");
    HistoryApi.Time time = markTime();
    assertThat(restorePath(alpha, "plan.dwg", time).unchangedCount()).isEqualTo(1);
    assertConflictEverywhere("plan.dwg", "from alpha", "from beta");
    resolveConflict(alpha, "plan.dwg", "plan.dwg");
    writeAndSync(alpha, "plan.dwg", "merged");

    restorePath(gamma, "plan.dwg", time);

    assertEverywhere(gamma.readAllTexts());
    assertThat(gamma.readAllTexts().values()).containsExactlyInAnyOrder("from alpha", "from beta");
  }

  @Test
  void keepsLaterEntriesOfAnotherType() throws IOException {
    alpha.writeText("was-file", "old file");
    alpha.writeText("was-directory/child", "old child");
    HistoryApi.Time time = markTime();
    alpha.getDisk().deleteFile("was-file");
    alpha.getDisk().deleteRecursively("was-directory");
    alpha.writeText("was-file/child", "new child");
    writeAndSync(alpha, "was-directory", "new file");

    RestoreStatus status = restorePath(beta, "", time);

    assertThat(status.skipped())
        .hasSize(2)
        .allSatisfy(path -> assertThat(path.reason()).isEqualTo("was-directory is now a file"));
    assertEverywhere(beta.readAllTexts());
    assertThat(beta.readAllTexts().values())
        .containsExactlyInAnyOrder("old file", "new child", "new file");
  }

  @Test
  void skipsAnUnpublishedChangeAndAnOpenDocument() throws IOException {
    alpha.writeText("edited.dwg", "v1");
    alpha.writeText("open.dwg", "v1");
    HistoryApi.Time time = markTime();
    alpha.writeText("edited.dwg", "v2");
    writeAndSync(alpha, "open.dwg", "v2");
    cluster.getServers().subList(0, 3).forEach(server -> server.setIsolated(true));
    runFor(60);
    beta.writeText("edited.dwg", "unpublished");
    beta.writeText("open.dwl", "lock");

    RestoreStatus status = restorePath(beta, "", time);

    assertThat(status.skipped())
        .extracting(path -> path.path() + ": " + path.reason())
        .containsExactlyInAnyOrder(
            "edited.dwg: the path has a local change that is not published yet",
            "open.dwg: the file is open in an application; close it first");
    beta.getDisk().deleteFile("open.dwl");
    cluster.getServers().forEach(server -> server.setIsolated(false));
    assertEverywhere(Map.of("edited.dwg", "unpublished", "open.dwg", "v2"));
  }

  @Test
  void conflictsWithAConcurrentEdit() throws IOException {
    writeAndSync(alpha, "plan.dwg", "v1");
    HistoryApi.Time time = markTime();
    writeAndSync(alpha, "plan.dwg", "v2");
    setPaused(beta, true);
    beta.writeText("plan.dwg", "offline");

    restorePath(alpha, "plan.dwg", time);

    setPaused(beta, false);
    assertConflictEverywhere("plan.dwg", "v1", "offline");
  }

  @Test
  void writesADirectoryToAnOutputAndNeverOverwrites() throws IOException {
    alpha.writeText("site/sub/plan.dwg", "v1");
    alpha.writeText("site/empty.txt", "");
    HistoryApi.Time time = markTime();
    writeAndSync(alpha, "site/sub/plan.dwg", "v2");
    SimulatedDisk output = beta.getNode().getDisk(OUTPUT_DISK);

    assertThat(restoreToOutput(beta, "site", time, "copy").restoredCount()).isEqualTo(4);
    assertThat(restoreToOutput(beta, "", markTime(), "copy").error()).contains("exists");

    assertThat(output.listRecursively())
        .containsOnlyKeys("copy", "copy/empty.txt", "copy/sub", "copy/sub/plan.dwg");
    assertThat(output.readFile("copy/sub/plan.dwg")).asString().isEqualTo("v1");
    assertEverywhere(Map.of("site/sub/plan.dwg", "v2", "site/empty.txt", ""));
  }

  @Test
  void failedOutputFileIsSkippedAndTheRestOfItsBatchIsWritten() throws IOException {
    for (int number = 0; number < 100; number++) {
      alpha.writeText("site/" + number, "text " + number);
    }
    HistoryApi.Time time = markTime();
    AtomicInteger writeCount = new AtomicInteger();
    beta.getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == OperationHook.Operation.WRITE
              && path.endsWith(".part")
              && writeCount.incrementAndGet() == 50) {
            throw new IOException("injected write error");
          }
        });

    assertThat(restoreToOutput(beta, "site", time, "copy").skippedCount()).isEqualTo(1);

    SimulatedDisk output = beta.getNode().getDisk(OUTPUT_DISK);
    assertThat(output.listNames("copy")).hasSize(99);
    for (String name : output.listNames("copy")) {
      assertThat(output.readFile("copy/" + name)).asString().isEqualTo("text " + name);
    }
  }

  @Test
  void namesTheCauseOfARefusal() throws IOException {
    HistoryApi.Time beforeCreation = markTime();
    writeAndSync(alpha, "site/plan.dwg", "v1");
    alpha.getDisk().deleteFile("site/plan.dwg");
    cluster.awaitSynced();
    List<HistoryEntry> versions = listVersions(beta, "site/plan.dwg");

    assertThat(restorePath(beta, "site", beforeCreation).error()).contains("nothing at 'site'");
    assertThat(restorePath(beta, "site/plan.dwg", toSource(versions.getFirst())).error())
        .contains("is a delete");
    assertThat(restorePath(beta, "site", toSource(versions.getLast())).error())
        .contains("belongs to 'site/plan.dwg'");
    assertThat(restorePath(beta, "other", toSource(versions.getLast())).error())
        .contains("no retained version");
    assertThatIOException()
        .isThrownBy(() -> restorePath(beta, "site", new HistoryApi.VersionId("17")))
        .withMessageContaining("not a version ID");
    assertThatIOException()
        .isThrownBy(() -> restorePath(beta, "../site", beforeCreation))
        .withMessageContaining("invalid path");
  }

  @Test
  void undoesAMassDeleteFromItsNotice() throws IOException {
    writeManyFiles("draft");
    alpha.getDisk().renamePath("draft", "site");
    writeAndSync(alpha, "notes", "old");
    assertThat(beta.getProgram().listMassDeletes()).isEmpty();
    runFor(60);
    Map<String, String> expected = new TreeMap<>(alpha.readAllTexts());
    alpha.getDisk().deleteRecursively("site");
    cluster.awaitSynced();
    writeAndSync(gamma, "notes", "later");
    beta.restartProcess();
    cluster.awaitSynced();

    assertThat(beta.getProgram().listMassDeletes()).hasSize(1);
    MassDelete notice = beta.getProgram().listMassDeletes().getFirst();
    assertThat(notice.directory()).isEqualTo("site");
    assertThat(notice.device()).isEqualTo("d000");
    assertThat(notice.deleteCount()).isEqualTo(150);
    restorePath(beta, "", new HistoryApi.Time(notice.restoreTimeMillis(), true, false));

    expected.put("notes", "later");
    assertEverywhere(expected);
    assertThat(beta.getProgram().listMassDeletes()).isEmpty();
    runFor(1);
    assertThat(gamma.getProgram().listMassDeletes()).isEmpty();
  }

  @Test
  void undoesAMassDeleteOfFilesThatWereSavedAfterItsFirstDelete() throws IOException {
    writeAndSync(alpha, "first", "deleted first");
    writeAndSync(alpha, "plan", "old");
    alpha.getDisk().deleteRecursively("first");
    cluster.awaitSynced();
    writeAndSync(beta, "plan", "new");
    Map<String, String> expected = new TreeMap<>(writeManyFiles("site"));
    alpha.getDisk().deleteRecursively("site");
    alpha.getDisk().deleteRecursively("plan");
    cluster.awaitSynced();

    MassDelete notice = beta.getProgram().listMassDeletes().getFirst();
    restorePath(
        beta, notice.directory(), new HistoryApi.Time(notice.restoreTimeMillis(), true, false));

    expected.put("first", "deleted first");
    assertEverywhere(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void completesAfterAPowerLoss(int seed) throws IOException {
    startCluster(seed, SERVER_COUNT, FileSystemProfile.LINUX);
    Map<String, String> expected = writeManyFiles("site");
    HistoryApi.Time time = markTime();
    alpha.getDisk().deleteRecursively("site/part0");
    for (int index = 1; index < 150; index += 3) {
      alpha.writeText("site/part1/file" + index, "overwritten");
    }
    cluster.awaitSynced();

    HistoryApi.Restore restore = startRestore(beta, "site", time);
    waitUntil(() -> restore.getStatus().totalCount() > 0);
    cluster.getWorld().runFor(Duration.ofMillis(3L * seed * seed));
    beta.getNode().losePower();
    beta.startProcess();
    cluster.awaitSynced();

    assertThat(restorePath(beta, "site", time).skipped()).isEmpty();
    assertEverywhere(expected);
  }

  private Map<String, String> writeManyFiles(String directory) throws IOException {
    for (int index = 0; index < 150; index++) {
      alpha.writeText(directory + "/part" + index % 3 + "/file" + index, "text " + index);
    }
    cluster.awaitSynced();
    return alpha.readAllTexts();
  }

  private long countStoredBytes() {
    return cluster.getServers().stream()
        .flatMap(server -> server.getDisk().listRecursively().values().stream())
        .mapToLong(stat -> stat.size())
        .sum();
  }
}
