package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import no.flette.device.DeviceConfig;
import no.flette.device.history.HistoryApi;
import no.flette.device.history.HistoryApi.RestoreStatus;
import no.flette.device.ondemand.OnDemandFiles;
import no.flette.server.config.ServerConfig;
import no.flette.testkit.ExpectedFailure;
import no.flette.testkit.simulator.SimulatedCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code beta} has set on an entry follows a restore that gives it its former path. */
class RestoredSourceScenarioTest extends BaseMilestoneScenarioTest {
  private static final Map<String, String> FILES =
      Map.of("A/a.dwg", "a", "A/S/s.dwg", "s", "B/a.dwg", "b");

  @BeforeEach
  @Override
  void startDefaultCluster() throws IOException {
    startGrid(1, SERVER_COUNT, Duration.ofDays(30), ServerConfig.DEFAULT);
  }

  /** The simulated disk has no local rights. A concurrent restriction takes the same sources. */
  @ParameterizedTest
  @CsvSource({
    "time,      mv A Z,                                                  Z,       A",
    "time,      mv A Z,                                                  Z/S,     A/S",
    "time,      mv A Z; write A/n.dwg new,                               Z,       A",
    "time,      mv A T; mv B A; mv T B,                                  B,       A",
    "time,      mv A/a.dwg t.dwg; mv B/a.dwg A/a.dwg; mv t.dwg B/a.dwg,  B/a.dwg, A/a.dwg",
    "time,      mv A Z; mv Z/a.dwg Z/a.dwg.x,                            Z/a.dwg.x, A/a.dwg",
    "time,      mv A/a.dwg A/a.x; mv A/a.x A/a.y; write A/a.y x,         A/a.y,   A/a.dwg",
    "milestone, mv A Z; mv Z/a.dwg Z/a.dwg.x,                            Z/a.dwg.x, A/a.dwg",
    "milestone, mv A Z,                                                  Z,       A",
    "milestone, mv A/a.dwg t.dwg; mv B/a.dwg A/a.dwg; mv t.dwg B/a.dwg,  B/a.dwg, A/a.dwg",
    "expired,   mv A Z,                                                  Z,       A",
    "expired,   mv A/a.dwg A/z.dwg; write A/z.dwg x,                     A/z.dwg, A/a.dwg"
  })
  void restrictionFollows(String kind, String commands, String movedPath, String formerPath)
      throws IOException {
    if (kind.equals("expired")) {
      startGrid(1, SERVER_COUNT, RETENTION, ServerConfig.DEFAULT);
    }
    HistoryApi.Source time = markFormerTree();
    runCommands(commands);
    runFor(COLLECTION_SECONDS);
    runCommand("beta pause");
    runCommand("beta restrict " + movedPath);

    RestoreStatus status =
        restorePath(
            alpha,
            "",
            kind.equals("time")
                ? time
                : new HistoryApi.MilestoneName("issued", false, true, false));

    assertThat(status.skipped()).isEmpty();
    runCommands("beta resume");
    assertEverywhere(FILES);
    assertThat(gamma.listEntries())
        .hasEntrySatisfying(
            formerPath,
            stat -> assertThat(stat.permissions().isOwnerOnly()).as("owner-only flag").isTrue());
  }

  @ParameterizedTest
  @CsvSource({
    "mv A Z,                    A",
    "mv A Z,                    A/S",
    "mv A Z; write A/n.dwg new, A",
    "mv A T; mv B A; mv T B,    A",
    "mv A/a.dwg A/z.dwg,        A/a.dwg"
  })
  void pinFollows(String commands, String pinnedPath) throws IOException {
    beta.setConfig(DeviceConfig.DEFAULT.withCacheBytes(Map.of(SimulatedCluster.FOLDER, 0L)));
    beta.restartProcess();
    HistoryApi.Source time = markFormerTree();
    OnDemandFiles files = beta.getProgram().getOnDemandFiles(SimulatedCluster.FOLDER);
    beta.awaitResult(() -> files.pinPath(pinnedPath));
    runCommands(commands);

    assertThat(restorePath(alpha, "", time).skipped()).isEmpty();

    syncAfterDelay();
    assertThat(files.listPins()).as("pins").containsExactly(pinnedPath);
    assertThat(beta.readAllTexts()).containsKey(pinnedPath.equals("A/S") ? "A/S/s.dwg" : "A/a.dwg");
  }

  @Test
  @ExpectedFailure(messagePart = "pins")
  void pinFollowsASecondExchange() throws IOException {
    String exchange = "mv A T; mv B A; mv T B";
    writeFiles(alpha, FILES);
    long timeMillis = markTime().timeMillis();
    runCommands(exchange);
    restorePath(alpha, "", new HistoryApi.Time(timeMillis, false, false, true, false));
    syncAfterDelay();

    pinFollows(exchange, "A");
  }

  @ParameterizedTest
  @ValueSource(strings = {"mv A Z", "restrict A; mv A Z", "mv A T; mv B A; mv T B"})
  void deviceWithFilesOnDemandRestoresAsItsDryRunSays(String commands) throws IOException {
    beta.setConfig(DeviceConfig.DEFAULT.withCacheBytes(Map.of(SimulatedCluster.FOLDER, 1000L)));
    beta.restartProcess();
    HistoryApi.Time time = markFormerTree();
    runCommands(commands);

    RestoreStatus preview =
        restorePath(beta, "", new HistoryApi.Time(time.timeMillis(), false, false, true, true));
    RestoreStatus status = restorePath(beta, "", time);

    assertThat(status.skipped()).isEmpty();
    assertThat(status.restoredCount()).isEqualTo(preview.restoredCount());
    syncAfterDelay();
    assertThat(alpha.readAllTexts()).isEqualTo(FILES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"restrict A; mv A Z", "mv A T; mv B A; mv T B; restrict B"})
  void restoredDirectoryIsOpenedRenamedAndDeletedAsOne(String commands) throws IOException {
    HistoryApi.Source time = markFormerTree();
    runCommands(commands);
    restorePath(alpha, "", time);
    syncAfterDelay();

    runCommands("unrestrict A; mv A C");

    assertEverywhere(Map.of("C/a.dwg", "a", "C/S/s.dwg", "s", "B/a.dwg", "b"));
    assertThat(alpha.listEntries())
        .hasEntrySatisfying("C", stat -> assertThat(stat.permissions().isOwnerOnly()).isFalse());
    runCommands("rm C");
    assertThat(alpha.listEntries()).doesNotContainKeys("A", "C", "Z");
  }

  @ParameterizedTest
  @CsvSource({
    "write B/n.dwg other,            false, Z",
    "mv Z Y,                         false, Y",
    "mv Z Y,                         true,  Y",
    "mv Z B/Y,                       false, B/Y",
    "mv Z Y; write Z/other.dwg new,  false, Y",
    "mv A Y,                         false, Z",
    "rm A,                           false, Z"
  })
  void directoryThatAnOfflineSaveKeepsCanBePinned(
      String commands, boolean isRestarted, String expectedPath) throws IOException {
    pinDirectoryThatAnOfflineSaveKeeps();

    if (isRestarted) {
      beta.restartProcess();
    }
    runCommands(commands);
    beta.restartProcess();
    runCommands("write " + expectedPath + "/later.dwg later");
    assertThat(beta.getProgram().getOnDemandFiles(SimulatedCluster.FOLDER).listPins())
        .containsExactly(expectedPath);
    assertThat(beta.readAllTexts())
        .containsOnlyKeys(expectedPath + "/n.dwg", expectedPath + "/later.dwg");
  }

  @Test
  void pinOfAKeptDirectoryAppliesWithoutARestart() throws IOException {
    pinDirectoryThatAnOfflineSaveKeeps();

    runCommands("write Z/later.dwg later");
    assertThat(beta.getProgram().getOnDemandFiles(SimulatedCluster.FOLDER).listPins())
        .containsExactly("Z");
    assertThat(beta.readAllTexts()).containsOnlyKeys("Z/n.dwg", "Z/later.dwg");
  }

  private void pinDirectoryThatAnOfflineSaveKeeps() throws IOException {
    beta.setConfig(DeviceConfig.DEFAULT.withCacheBytes(Map.of(SimulatedCluster.FOLDER, 0L)));
    beta.restartProcess();
    HistoryApi.Source time = markFormerTree();
    runCommands("mv A Z");
    runCommandsWithoutSync("pause; write Z/n.dwg new");
    restorePath(alpha, "", time);
    runFor(40);
    runCommands("resume");
    OnDemandFiles files = beta.getProgram().getOnDemandFiles(SimulatedCluster.FOLDER);

    beta.awaitResult(() -> files.pinPath("Z"));
  }

  @Test
  void directoryThatStaysOutsideTheRootKeepsItsPin() throws IOException {
    beta.setConfig(DeviceConfig.DEFAULT.withCacheBytes(Map.of(SimulatedCluster.FOLDER, 0L)));
    beta.restartProcess();
    HistoryApi.Source time = markFormerTree();
    runCommands("mv A/S B/S");
    OnDemandFiles files = beta.getProgram().getOnDemandFiles(SimulatedCluster.FOLDER);
    beta.awaitResult(() -> files.pinPath("B/S"));

    restorePath(alpha, "A", time);

    runCommands("write B/S/n.dwg new");
    assertThat(files.listPins()).containsExactly("B/S");
    assertThat(beta.readAllTexts()).containsKey("B/S/n.dwg");
  }

  @Test
  @ExpectedFailure(messagePart = "pins")
  void pinFollowsAnExchangedFile() throws IOException {
    pinFollows("mv A/a.dwg t.dwg; mv B/a.dwg A/a.dwg; mv t.dwg B/a.dwg", "A/a.dwg");
  }

  @Test
  @ExpectedFailure(messagePart = "pins")
  void pinFollowsAnOwnerOnlyDirectory() throws IOException {
    pinFollows("restrict A; mv A Z", "A");
  }

  @Test
  @ExpectedFailure(messagePart = "selected files")
  void selectionFollows() throws IOException {
    HistoryApi.Source time = markFormerTree();
    restartWithSelection(beta, List.of(), List.of("A"));
    runCommands("mv A Z");

    restorePath(alpha, "", time);

    syncAfterDelay();
    assertThat(beta.readAllTexts()).as("selected files").containsOnlyKeys("B/a.dwg");
  }

  private HistoryApi.Time markFormerTree() throws IOException {
    writeFiles(alpha, FILES);
    createMilestone(alpha, "", "issued", YEAR);
    return new HistoryApi.Time(markTime().timeMillis(), false, false, true, false);
  }
}
