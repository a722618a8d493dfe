package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import no.flette.device.history.HistoryApi;
import no.flette.device.history.HistoryApi.RestoreStatus;
import no.flette.grid.proto.Frame;
import no.flette.grid.proto.Request.BodyCase;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.SimulatedDisk;
import no.flette.simulation.SimulatedNetwork;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.simulator.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The connections of {@code beta} fail while it reads the history or restores from it. */
class RestoreFaultScenarioTest extends BaseHistoryScenarioTest {
  private static final byte[] LARGE_CONTENT = createRandomBytes(1_500_000, 1);
  private static final List<BodyCase> READ_REQUESTS =
      List.of(
          BodyCase.LIST_CHECKPOINTS,
          BodyCase.GET_CHECKPOINT_HEADER,
          BodyCase.FIND_COMMITS,
          BodyCase.GET_COMMITS,
          BodyCase.GET_SHARES);

  enum Fault {
    RESET_ONE_SERVER,
    RESET_ALL_SERVERS,
    STALL_ONE_SERVER,
    STALL_ALL_SERVERS
  }

  private interface Check {
    void runCheck() throws IOException;
  }

  /** A phase is a run of requests of one type. */
  private final List<BodyCase> phases = new ArrayList<>();

  private Consumer<SimulatedNode> onPhaseStart = _ -> {};

  @ParameterizedTest
  @EnumSource
  void historyIsCompleteAfterAFaultInAnyPhase(Fault fault) throws IOException {
    writeBaseAndLog();
    HistoryApi.History expected = readHistory(beta, "site");
    assertThat(expected.problems()).isEmpty();

    checkWithFaultInEachPhase(
        fault,
        () ->
            assertThat(readHistory(beta, "site"))
                .usingRecursiveComparison()
                .ignoringFields("versions.servers")
                .isEqualTo(expected));
  }

  @ParameterizedTest
  @EnumSource
  void restoreToAnOutputSurvivesAFaultInAnyPhase(Fault fault) throws IOException {
    HistoryApi.Time time = writeBaseAndLog();

    checkWithFaultInEachPhase(
        fault,
        () -> {
          assertRestored(
              restoreToOutput(beta, "site", time, "site"), beta.getNode().getDisk(OUTPUT_DISK));
          beta.getNode().getDisk(OUTPUT_DISK).deleteRecursively("site");
        });
  }

  @ParameterizedTest
  @EnumSource
  void restoreToTheWorkingCopySurvivesAFaultInAnyPhase(Fault fault) throws IOException {
    HistoryApi.Time time = writeBaseAndLog();

    checkWithFaultInEachPhase(
        fault,
        () -> {
          assertRestored(restorePath(beta, "site", time), beta.getDisk());
          beta.getDisk().deleteRecursively("site");
        });
  }

  @Test
  void restoreOfManyFilesWaitsOnlyOnceForServersThatStayDown() throws IOException {
    int fileCount = 1000;
    for (int index = 0; index < fileCount; index++) {
      alpha.writeText("site/file" + index, "text " + index);
    }
    HistoryApi.Time time = markTime();
    recordPhases();
    restoreToOutput(beta, "site", time, "first");
    int downloadPhaseNumber = phases.size();
    phases.clear();
    onPhaseStart =
        _ -> {
          if (phases.size() == downloadPhaseNumber) {
            cluster
                .getServers()
                .subList(2, SERVER_COUNT)
                .forEach(server -> server.setIsolated(true));
          }
        };
    long startNanos = cluster.getWorld().getNanos();

    RestoreStatus status = restoreToOutput(beta, "site", time, "second");

    assertThat(status.skippedCount()).isEqualTo(fileCount);
    assertThat(status.skipped().getFirst().reason()).contains("3 intact shares are required");
    assertThat(Duration.ofNanos(cluster.getWorld().getNanos() - startNanos))
        .as("simulated time")
        .isLessThan(Duration.ofSeconds(40));
  }

  /** Returns a time at which one file was in the base and one in the log. Both are now deleted. */
  private HistoryApi.Time writeBaseAndLog() throws IOException {
    startCluster(
        new SimulatedCluster(1, SERVER_COUNT, 3, Duration.ofMinutes(10)), FileSystemProfile.LINUX);
    writeAndSync(alpha, "site/small", "in the base");
    runFor(900);
    alpha.getDisk().writeFile("site/large", LARGE_CONTENT);
    HistoryApi.Time time = markTime();
    alpha.getDisk().deleteRecursively("site");
    cluster.awaitSynced();
    return time;
  }

  private static void assertRestored(RestoreStatus status, SimulatedDisk disk) throws IOException {
    assertThat(status.error()).isNull();
    assertThat(status.skipped()).isEmpty();
    assertThat(disk.readFile("site/small")).asString().isEqualTo("in the base");
    assertThat(disk.readFile("site/large")).isEqualTo(LARGE_CONTENT);
  }

  /** Runs {@code check} once per phase, with {@code fault} at the first request of that phase. */
  private void checkWithFaultInEachPhase(Fault fault, Check check) throws IOException {
    recordPhases();
    List<BodyCase> failedPhases = new ArrayList<>();
    for (int runCount = 0; runCount == failedPhases.size(); runCount++) {
      onPhaseStart = _ -> {};
      runFor(15);
      phases.clear();
      int phaseNumber = runCount + 1;
      onPhaseStart =
          server -> {
            if (phases.size() == phaseNumber) {
              failedPhases.add(phases.getLast());
              injectFault(fault, server);
            }
          };
      check.runCheck();
    }
    assertThat(failedPhases).containsAll(READ_REQUESTS);
  }

  private void injectFault(Fault fault, SimulatedNode server) {
    SimulatedNetwork network = cluster.getWorld().getNetwork();
    switch (fault) {
      case RESET_ONE_SERVER -> network.resetConnections(server, 1);
      case RESET_ALL_SERVERS -> network.resetConnections(beta.getNode(), 1);
      case STALL_ONE_SERVER -> network.stallConnections(server, 1);
      case STALL_ALL_SERVERS -> network.stallConnections(beta.getNode(), 1);
    }
  }

  private void recordPhases() {
    cluster
        .getWorld()
        .getNetwork()
        .addFrameObserver((sender, receiver, _, message) -> {
          BodyCase type = ((Frame) message).getRequest().getBodyCase();
          if (sender.equals(beta.getNode())
              && READ_REQUESTS.contains(type)
              && (phases.isEmpty() || phases.getLast() != type)) {
            phases.add(type);
            onPhaseStart.accept(receiver);
          }
        });
  }
}
