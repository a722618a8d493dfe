package no.flette.testkit.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import no.flette.device.history.HistoryApi;
import no.flette.device.history.HistoryApi.History;
import no.flette.device.history.HistoryApi.HistoryEntry;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.SimulatedDisk;
import no.flette.testkit.simulator.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the history lists. */
class HistoryScenarioTest extends BaseHistoryScenarioTest {
  @Test
  void listsVersionsAndDeletesNewestFirst() throws IOException {
    writeAndSync(alpha, "site/plan.dwg", "1");
    writeAndSync(beta, "site/plan.dwg", "22");
    writeAndSync(beta, "site/plan.dwg.bak", "other");
    gamma.getDisk().deleteFile("site/plan.dwg");
    cluster.awaitSynced();
    writeAndSync(alpha, "site/plan.dwg", "4444");

    History history = readHistory(gamma, "site/plan.dwg");

    assertThat(history.isPartial()).isFalse();
    assertThat(history.versions())
        .extracting(
            HistoryEntry::device, HistoryEntry::kind, HistoryEntry::size, HistoryEntry::isLive)
        .containsExactly(
            tuple("d000", "file", 4L, true),
            tuple("d002", "delete", 0L, false),
            tuple("d001", "file", 2L, false),
            tuple("d000", "file", 1L, false));
    assertThat(history.versions()).allSatisfy(entry -> assertThat(entry.servers()).hasSize(10));
    assertThat(listVersions(gamma, "site")).hasSize(6);
    assertThat(listVersions(gamma, "sit")).isEmpty();
    History limited = gamma.awaitResult(() -> getHistory(gamma).readHistory("", 2));
    assertThat(limited.versions()).isEqualTo(listVersions(gamma, "").subList(0, 2));
    assertThat(limited.omittedCount()).isEqualTo(4);
  }

  /** The capture of a file above 1 MiB has no hash. */
  @ParameterizedTest
  @ValueSource(ints = {100, 2 << 20})
  void spooledSaveWhoseInodeChangesIsListedOnce(int size) throws IOException {
    byte[] content = createRandomBytes(size, 1);
    SimulatedDisk disk = alpha.getDisk();
    setPaused(alpha, true);
    disk.writeFile("plan.dwg", content);
    runFor(5);
    alpha.getNode().crashNode();
    // A copy to another disk preserves the modification time, but not the inode or the ctime.
    disk.writeFile("copy", content);
    try (FileHandle copy = disk.openFile("copy", OpenMode.READ_WRITE)) {
      copy.setAttributes(Objects.requireNonNull(disk.statPath("plan.dwg")).modifiedNanos(), false);
    }
    disk.renameReplacing("copy", "plan.dwg");
    alpha.startProcess();
    runFor(5);

    setPaused(alpha, false);
    cluster.awaitSynced();

    assertThat(listVersions(beta, "plan.dwg")).hasSize(1);
    assertThat(beta.getDisk().readFile("plan.dwg")).isEqualTo(content);
  }

  @Test
  void findsAFileInALargeSegment() throws IOException {
    for (int index = 0; index < 300; index++) {
      alpha.writeText("import/part" + index % 3 + "/file" + index, "text " + index);
    }
    cluster.awaitSynced();

    assertThat(listVersions(beta, "import/part1/file298")).hasSize(1);
    assertThat(listVersions(beta, "import/part1")).hasSize(101);
  }

  @Test
  void reportsAPartialViewAndRefusesToRestoreFromIt() throws IOException {
    writeAndSync(alpha, "plan.dwg", "v1");
    HistoryApi.Time time = markTime();
    cluster.getServers().subList(2, SERVER_COUNT).forEach(server -> server.setIsolated(true));
    runFor(60);

    History history = readHistory(beta, "plan.dwg");

    assertThat(history.isPartial()).isTrue();
    assertThat(history.problems().getFirst()).contains("2 of 12 servers", "requires 3");
    assertThat(restorePath(beta, "", time).error()).contains("partial");
    setPaused(beta, true);
    assertThatIOException()
        .isThrownBy(() -> readHistory(beta, "plan.dwg"))
        .withMessageContaining("none of its 12 servers answered");
  }

  @Test
  void isCompleteWhileAServerIsSilent() throws IOException {
    writeAndSync(alpha, "plan.dwg", "v1");
    HistoryEntry expected = listVersions(beta, "plan.dwg").getFirst();
    cluster.getServer(expected.servers().getFirst()).setIsolated(true);

    History history = readHistory(beta, "plan.dwg");

    assertThat(history.isPartial()).isFalse();
    assertThat(history.versions()).containsExactly(expected);
  }

  @Test
  void restoresFromTheBaseAfterTheLogIsTruncated() throws IOException {
    startCluster(
        new SimulatedCluster(1, SERVER_COUNT, 3, Duration.ofSeconds(40)), FileSystemProfile.LINUX);
    writeAndSync(alpha, "site/plan.dwg", "expired");
    HistoryApi.Time expiredTime = markTime();
    HistoryEntry expired = listVersions(beta, "site/plan.dwg").getFirst();
    alpha.writeText("site/notes", "only in the base");
    writeAndSync(alpha, "site/plan.dwg", "in the base");
    runFor(200);
    HistoryApi.Time time = markTime();
    writeAndSync(gamma, "site/plan.dwg", "in the log");
    gamma.getDisk().deleteRecursively("site");
    cluster.awaitSynced();

    History history = readHistory(beta, "site/plan.dwg");

    assertThat(history.problems()).isEmpty();
    assertThat(history.versions()).extracting(HistoryEntry::size).containsExactly(0L, 10L, 11L);
    assertThat(readVersion(beta, history.versions().getLast())).asString().isEqualTo("in the base");
    assertThat(restorePath(beta, "site/plan.dwg", toSource(expired)).error())
        .contains("no retained version");
    assertThat(restorePath(beta, "site", expiredTime).error()).contains("expired");
    assertThat(restorePath(beta, "site", time).restoredCount()).isEqualTo(3);
    Map<String, String> expected =
        Map.of("site/plan.dwg", "in the base", "site/notes", "only in the base");
    assertEverywhere(expected);
    runFor(200);
    gamma.getNode().wipeDisks();
    gamma.startProcess();
    assertEverywhere(expected);
  }

  @Test
  void keepsEveryOfflineSaveAcrossARestart() throws IOException {
    writeAndSync(alpha, "plan.dwg", "online");
    setPaused(alpha, true);
    saveOffline("first");
    saveOffline("second");
    alpha.restartProcess();
    runFor(2);
    saveOffline("third");
    alpha.getDisk().deleteFile("plan.dwg");
    runFor(5);
    setPaused(alpha, false);

    assertEverywhere(Map.of());
    assertThat(readSavedTexts()).containsExactly("third", "second", "first", "online");
  }

  @Test
  void keepsTheNewestOfflineSaveBeyondTheSpoolBudget() throws IOException {
    setPaused(alpha, true);
    saveOffline("spooled");
    alpha.getDisk().setUsableBytes(1L << 29);
    saveOffline("overwritten");
    saveOffline("newest");
    setPaused(alpha, false);

    assertEverywhere(Map.of("plan.dwg", "newest"));
    assertThat(readSavedTexts()).containsExactly("newest", "spooled");
  }

  private void saveOffline(String text) throws IOException {
    alpha.writeText("plan.dwg", text);
    runFor(2);
  }

  private List<String> readSavedTexts() throws IOException {
    List<String> texts = new ArrayList<>();
    for (HistoryEntry entry : listVersions(beta, "plan.dwg")) {
      if (entry.kind().equals("file")) {
        texts.add(new String(readVersion(beta, entry), UTF_8));
      }
    }
    return texts;
  }

  @Test
  void versionThatAStaleBufferReplacedWithoutALockFileStaysReadable() throws IOException {
    writeAndSync(alpha, "poster.psd", "loaded by beta");
    writeAndSync(alpha, "poster.psd", "never loaded by beta");
    writeAndSync(beta, "poster.psd", "saved from memory");

    assertThat(readVersion(gamma, listVersions(gamma, "poster.psd").get(1)))
        .asString(UTF_8)
        .isEqualTo("never loaded by beta");
  }
}
