package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import no.flette.device.history.HistoryApi;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.FileSystemProfile;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A new modification time is not an edit, and a version has the time of its save. */
class TimestampScenarioTest extends BaseHistoryScenarioTest {
  private static final String PATH = "P/plan.dwg";

  @BeforeEach
  void createFile() throws IOException {
    writeAndSync(alpha, PATH, "first");
    runFor(10);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void touchLosesToAConcurrentChange(boolean isDelete, boolean isTouchPublishedFirst)
      throws IOException {
    SimulatedDevice offline = isTouchPublishedFirst ? alpha : beta;
    setPaused(offline, true);
    touchFile(beta);
    if (isDelete) {
      alpha.getDisk().deleteRecursively("P");
    } else {
      alpha.writeText(PATH, "second");
    }
    runFor(10);
    setPaused(offline, false);
    assertEverywhere(isDelete ? Map.of() : Map.of(PATH, "second"));
    assertThat(gamma.listEntries().containsKey("P")).isEqualTo(!isDelete);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyWithTheSameBytesLosesToAConcurrentChange(boolean isDelete) throws IOException {
    beta.getNode().crashNode();
    beta.getDisk().deleteRecursively("P");
    beta.writeText(PATH, "first");
    if (isDelete) {
      alpha.getDisk().deleteFile(PATH);
    } else {
      alpha.writeText(PATH, "second");
    }
    alpha.awaitAcknowledged();
    beta.startProcess();
    assertEverywhere(isDelete ? Map.of() : Map.of(PATH, "second"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rewriteWithTheSameBytesSurvivesAPowerLossAfterAWait(boolean keepsTime) throws IOException {
    for (int round = 0; round < 8; round++) {
      FileStat stat = beta.getDisk().statPath(PATH);
      beta.getDisk().deleteFile(PATH);
      beta.writeText(PATH, "first");
      try (FileHandle file = beta.getDisk().openFile(PATH, OpenMode.READ_WRITE)) {
        file.setAttributes(
            stat.modifiedNanos() + (keepsTime ? 0 : 5_000_000_000L), stat.permissions());
      }
      beta.awaitAcknowledged();
      beta.getNode().losePower();
      beta.startProcess();

      assertEverywhere(Map.of(PATH, "first"));
      runFor(5);
    }
  }

  @Test
  void offlineTouchIsNoEditAfterIndexDamage() throws IOException {
    setPaused(beta, true);
    touchFile(beta);
    runFor(5);
    beta.getNode().damageStores();
    beta.restartProcess();
    alpha.writeText(PATH, "second");
    runFor(5);
    setPaused(beta, false);
    assertEverywhere(Map.of(PATH, "second"));
  }

  @Test
  void editAfterATouchStillConflicts() throws IOException {
    setPaused(beta, true);
    touchFile(beta);
    runFor(5);
    beta.writeText(PATH, "fifth");
    runFor(5);
    touchFile(beta);
    alpha.writeText(PATH, "second");
    runFor(5);
    setPaused(beta, false);
    assertConflictEverywhere(PATH, "second", "fifth");
  }

  @Test
  void touchDoesNotReviveAResolvedConflict() throws IOException {
    createConflict(PATH);
    setPaused(beta, true);
    runFor(5);
    touchFile(beta);
    resolveConflict(alpha, PATH, PATH);
    runFor(5);
    setPaused(beta, false);
    assertEverywhere(Map.of(PATH, "from alpha"));
  }

  @Test
  void touchInADirectoryThatWasJustRenamedLosesToAConcurrentEdit() throws IOException {
    beta.getDisk().createDirectory("Archive");
    beta.getDisk().renamePath("P", "Archive/Q");
    cluster.getWorld().runFor(Duration.ofMillis(500));
    setModifiedMillis(beta, "Archive/Q/plan.dwg", getWallMillis());
    alpha.writeText(PATH, "second");
    assertEverywhere(Map.of("Archive/Q/plan.dwg", "second"));
  }

  @Test
  void touchWithoutAConcurrentChangeIsSynced() throws IOException {
    long modifiedNanos = touchFile(beta);
    assertEverywhere(Map.of(PATH, "first"));
    assertThat(alpha.listEntries())
        .hasEntrySatisfying(
            PATH, stat -> assertThat(stat.modifiedNanos()).isEqualTo(modifiedNanos));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void conflictShowsTheTimeOfAnOfflineSave(boolean isStopped) throws IOException {
    setPaused(beta, true);
    if (isStopped) {
      beta.getNode().crashNode();
    }
    long saveMillis = getWallMillis();
    beta.writeText(PATH, "older");
    runFor(300);
    alpha.writeText(PATH, "newer");
    runFor(60);
    beta.restartProcess();
    setPaused(beta, false);
    assertConflictEverywhere(PATH, "older", "newer");
    assertThat(alpha.listConflicts().getFirst().versions())
        .filteredOn(version -> version.device().equals(beta.getDeviceName()))
        .singleElement()
        .satisfies(
            version -> assertThat(version.timeMillis()).isCloseTo(saveMillis, within(3000L)));
  }

  @Test
  void restoreToATimeBetweenTwoOfflineSavesYieldsTheFirst() throws IOException {
    setPaused(beta, true);
    beta.writeText(PATH, "second");
    runFor(60);
    HistoryApi.Time between = new HistoryApi.Time(getWallMillis(), false, false);
    runFor(60);
    beta.writeText(PATH, "third");
    runFor(60);
    beta.restartProcess();
    setPaused(beta, false);
    cluster.awaitSynced();
    restorePath(alpha, PATH, between);
    assertEverywhere(Map.of(PATH, "second"));
  }

  @Test
  void saveThatKeepsAnOldModificationTimeIsNotBackdated() throws IOException {
    long saveMillis = getWallMillis();
    beta.writeText("copied.dwg", "from an archive");
    setModifiedMillis(beta, "copied.dwg", saveMillis - Duration.ofDays(400).toMillis());
    cluster.awaitSynced();
    assertThat(listVersions(alpha, "copied.dwg").getFirst().timeMillis())
        .isCloseTo(saveMillis, within(3000L));
  }

  @Test
  void retentionOfAReplacedVersionStartsAtTheUploadOfAnOfflineSave() throws IOException {
    startCluster(new SimulatedCluster(1, 10, 3, Duration.ofMinutes(10)), FileSystemProfile.LINUX);
    createFile();
    setPaused(beta, true);
    beta.writeText(PATH, "second");
    runFor(1500);
    setPaused(beta, false);
    cluster.awaitSynced();
    runFor(480);
    assertThat(readVersion(alpha, listVersions(alpha, PATH).getLast()))
        .asString()
        .isEqualTo("first");
  }

  private long touchFile(SimulatedDevice device) throws IOException {
    return setModifiedMillis(device, PATH, getWallMillis());
  }

  private long getWallMillis() {
    return alpha.getEnvironment().clock().getWallMillis();
  }

  private static long setModifiedMillis(SimulatedDevice device, String path, long millis)
      throws IOException {
    try (FileHandle file = device.getDisk().openFile(path, OpenMode.READ_WRITE)) {
      file.setAttributes(millis * 1_000_000, file.getStat().permissions());
      return file.getStat().modifiedNanos();
    }
  }
}
