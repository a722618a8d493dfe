package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import no.flette.grid.trust.Identity;
import no.flette.platform.net.Address;
import no.flette.server.config.ServerConfig;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import no.flette.testkit.simulator.SimulatedHost;
import no.flette.testkit.simulator.SimulatedServer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A branch has servers 0 to 9, and the office has the other 11. */
class RemovedServerScenarioTest {
  private static final int BRANCH_SERVER_COUNT = 10;

  private SimulatedCluster cluster;
  private SimulatedDevice laptop;
  private SimulatedDevice desktop;
  private SimulatedDevice colleague;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new SimulatedCluster(1, 21, 3);
    cluster
        .getServers()
        .forEach(server ->
            server.setConfig(ServerConfig.DEFAULT.withRepairAfter(Duration.ofSeconds(30))));
    cluster.startAll();
    laptop = cluster.getDevice(0);
    desktop = cluster.getDevice(1);
    colleague = cluster.getDevice(2);
    cluster.awaitSynced();
    listBranchServers().forEach(server -> server.setIsolated(true));
    cluster.getWorld().runFor(Duration.ofSeconds(40));
    desktop.writeText("plan", "version 1");
    desktop.awaitAcknowledged();
    laptop.awaitSynced();
    colleague.awaitSynced();
    colleague.getNode().crashNode();
  }

  @Test
  void removedServersThatReachAMemberAcknowledgeNothing() throws IOException {
    laptop.setIsolated(true);
    removeBranchServers();
    listBranchServers().forEach(server -> server.setIsolated(false));
    cluster.getWorld().runFor(Duration.ofSeconds(20));
    laptop.writeText("plan", "version 2");
    laptop.setIsolated(false);
    listOfficeServers().forEach(server -> partitionNodes(laptop, server));
    cluster.getWorld().runFor(Duration.ofSeconds(30));
    assertThat(laptop.getFolderStatus().queuedCount()).isPositive();

    cluster.getWorld().getNetwork().healPartitions();
    laptop.awaitAcknowledged();
    desktop.awaitSynced();
    assertThat(desktop.readText("plan")).isEqualTo("version 2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void saveThatOnlyTheBranchHoldsIsUploadedAgain(boolean isRemoved) throws IOException {
    saveInBranch(isRemoved);
    moveToOffice();
    if (!isRemoved) {
      assertThat(desktop.readAllTexts()).isEqualTo(Map.of("plan", "version 1"));
      assertThat(laptop.readText("plan")).isEqualTo("version 2");
      assertThat(laptop.getFolderStatus().warnings().toString()).contains("are written off");
      removeBranchServers();
      moveToOffice();
    }

    assertThat(desktop.readAllTexts())
        .isEqualTo(Map.of("plan", "version 2", "survey", "survey"))
        .isEqualTo(laptop.readAllTexts());
  }

  @Test
  void conflictingSaveThatOnlyTheBranchHoldsIsUploadedAgain() throws IOException {
    saveInBranch(true);
    desktop.writeText("plan", "office version");
    desktop.awaitAcknowledged();
    moveToOffice();

    for (SimulatedDevice device : List.of(laptop, desktop)) {
      assertThat(device.readAllTexts().values())
          .containsExactlyInAnyOrder("version 2", "office version", "survey");
    }
  }

  @Test
  void conflictCopyThatOnlyTheBranchHoldsIsUploadedAgain() throws IOException {
    saveInBranch(true);
    listOfficeServers().forEach(server -> partitionNodes(colleague, server));
    colleague.writeText("plan", "version of the colleague");
    colleague.startProcess();
    colleague.awaitAcknowledged();
    cluster.getWorld().runFor(Duration.ofSeconds(10));
    colleague.getNode().crashNode();
    moveToOffice();

    for (SimulatedDevice device : List.of(laptop, desktop)) {
      assertThat(device.readAllTexts().values())
          .containsExactlyInAnyOrder("version 2", "version of the colleague", "survey");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void laptopRevivesNoVersionThatTheBranchHasReplacedSince(int removedCount) throws IOException {
    partitionBranch();
    startColleagueInBranch();
    colleague.writeText("plan", "version 2");
    colleague.writeText("survey", "survey");
    colleague.awaitAcknowledged();
    cluster.getWorld().runFor(Duration.ofSeconds(10));
    assertThat(laptop.readText("survey")).isEqualTo("survey");
    removeServers(removedCount, false);
    moveLaptopToOffice();
    colleague.writeText("plan", "version 3");
    colleague.getDisk().deleteFile("survey");
    colleague.awaitAcknowledged();

    cluster.getWorld().getNetwork().healPartitions();
    cluster.getWorld().runFor(Duration.ofSeconds(60));
    cluster.awaitSynced();
    assertThat(desktop.readAllTexts()).isEqualTo(Map.of("plan", "version 3"));
  }

  @Test
  void ownSaveThatTheBranchHasReplacedSinceIsNoConflict() throws IOException {
    saveInBranch(false);
    startColleagueInBranch();
    cluster.getWorld().runFor(Duration.ofSeconds(10));
    assertThat(colleague.readText("plan")).isEqualTo("version 2");
    moveLaptopToOffice();
    colleague.writeText("plan", "version 3");
    colleague.awaitAcknowledged();

    cluster.getWorld().getNetwork().healPartitions();
    cluster.getWorld().runFor(Duration.ofSeconds(60));
    cluster.awaitSynced();
    assertThat(desktop.readAllTexts())
        .as("files after the return of the branch")
        .isEqualTo(Map.of("plan", "version 3", "survey", "survey"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checkpointReplacesNoVersionByOneThatNobodyCanRead(boolean isRemoved) throws IOException {
    BaseScenarioTest.restartWithSelection(laptop, List.of(), List.of("plan"));
    laptop.awaitSynced();
    partitionBranch();
    startColleagueInBranch();
    colleague.writeText("plan", "version 2");
    colleague.awaitAcknowledged();
    cluster.getWorld().runFor(Duration.ofSeconds(10));
    colleague.getNode().crashNode();
    if (isRemoved) {
      removeBranchServers();
    }
    moveToOffice();

    assertThat(desktop.readAllTexts()).isEqualTo(Map.of("plan", "version 1"));
    assertThat(desktop.getFolderStatus().blocked()).isEmpty();
  }

  @Test
  void renameOfAVersionThatOnlyTheBranchHoldsLeavesThePriorVersion() throws IOException {
    saveInBranch(false);
    moveLaptopToOffice();
    laptop.getDisk().renamePath("plan", "final");
    laptop.awaitAcknowledged();
    cluster.getWorld().runFor(Duration.ofSeconds(60));

    assertThat(desktop.readAllTexts()).containsOnlyKeys("final");

    cluster.getWorld().getNetwork().healPartitions();
    cluster.getWorld().runFor(Duration.ofSeconds(60));
    cluster.awaitSynced();
    assertThat(desktop.readAllTexts()).isEqualTo(Map.of("final", "version 2", "survey", "survey"));
  }

  @Test
  void syncWaitWarnsThatItOmitsWrittenOffServers() throws IOException {
    saveInBranch(false);

    desktop.awaitSynced();
    assertThat(desktop.readText("plan")).isEqualTo("version 1");
    assertThat(desktop.getFolderStatus().warnings().toString()).contains("are written off");

    cluster.getWorld().getNetwork().healPartitions();
    cluster.getWorld().runFor(Duration.ofSeconds(30));
    assertThat(desktop.readText("plan")).isEqualTo("version 2");
    assertThat(desktop.getFolderStatus().warnings()).isEmpty();
  }

  @Test
  void syncWaitSucceedsOnceWrittenOffServersAreRemoved() throws IOException {
    saveInBranch(false);
    desktop.awaitSynced();
    removeBranchServers();

    desktop.awaitResult(desktop.getProgram()::awaitSyncedWithWholeGrid);
    assertThat(desktop.getFolderStatus().warnings()).isEmpty();
  }

  @Test
  void syncWaitIncludesWhatWrittenOffServersHold() throws IOException {
    saveInBranch(false);

    assertThatIOException()
        .isThrownBy(() -> desktop.awaitResult(desktop.getProgram()::awaitSyncedWithWholeGrid))
        .withMessageContaining("may hold further saves");

    cluster.getWorld().getNetwork().healPartitions();
    cluster.getWorld().runFor(Duration.ofSeconds(30));
    desktop.awaitResult(desktop.getProgram()::awaitSyncedWithWholeGrid);
    assertThat(desktop.readText("plan")).as("the plan after a sync wait").isEqualTo("version 2");
  }

  @ParameterizedTest
  @CsvSource({"1,false", "9,false", "1,true"})
  void removedBranchServersStillCountAsHolders(int removedCount, boolean isReplaced)
      throws IOException {
    saveInBranch(false);
    desktop.awaitSynced();
    removeServers(removedCount, isReplaced);
    assertThat(desktop.getFolderStatus().warnings().toString()).contains("are written off");
    for (SimulatedServer server : listOfficeServers()) {
      server.restartProcess();
    }
    cluster.getWorld().runFor(Duration.ofSeconds(30));

    assertThatIOException()
        .isThrownBy(() -> desktop.awaitResult(desktop.getProgram()::awaitSyncedWithWholeGrid))
        .withMessageContaining("may hold further saves");
    assertThat(desktop.getFolderStatus().warnings().toString()).contains("are written off");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void milestoneAndHistoryDoNotOmitTheBranchSilently(int removedCount) throws IOException {
    saveInBranch(false);
    removeServers(removedCount, false);

    assertThatIOException()
        .isThrownBy(() ->
            BaseMilestoneScenarioTest.createMilestone(desktop, "", "permit", Duration.ofDays(1)))
        .withMessageContaining("may hold further saves");
    assertThat(BaseHistoryScenarioTest.readHistory(desktop, "plan").problems())
        .anyMatch(problem -> problem.contains("may hold further saves"));
  }

  private void startColleagueInBranch() throws IOException {
    listOfficeServers().forEach(server -> partitionNodes(colleague, server));
    colleague.startProcess();
  }

  private void moveLaptopToOffice() throws IOException {
    separateBranchServers();
    listOfficeServers().forEach(server -> partitionNodes(colleague, server));
    listBranchServers().forEach(server -> partitionNodes(laptop, server));
    cluster.getWorld().runFor(Duration.ofSeconds(90));
  }

  private void separateBranchServers() {
    cluster.getWorld().getNetwork().healPartitions();
    for (SimulatedServer branchServer : listBranchServers()) {
      partitionNodes(desktop, branchServer);
      listOfficeServers().forEach(server -> partitionNodes(branchServer, server));
    }
  }

  private void partitionBranch() {
    separateBranchServers();
    listOfficeServers().forEach(server -> partitionNodes(laptop, server));
  }

  private void saveInBranch(boolean isRemoved) throws IOException {
    partitionBranch();
    if (isRemoved) {
      removeBranchServers();
    }
    laptop.writeText("plan", "version 2");
    laptop.writeText("survey", "survey");
    laptop.awaitAcknowledged();
  }

  private void moveToOffice() throws IOException {
    listBranchServers().forEach(server -> server.getNode().crashNode());
    cluster.getWorld().getNetwork().healPartitions();
    cluster.getWorld().runFor(Duration.ofSeconds(90));
    laptop.awaitSynced();
    desktop.awaitSynced();
  }

  private void removeBranchServers() throws IOException {
    removeServers(BRANCH_SERVER_COUNT, false);
  }

  /** A replacement is enrolled but never started. */
  private void removeServers(int count, boolean isReplaced) throws IOException {
    desktop.awaitResult(() ->
        cluster
            .changeMembership(
                desktop,
                edit -> {
                  for (int number = 0; number < count; number++) {
                    edit.removeServer(number);
                    if (isReplaced) {
                      edit.addServer(
                          number,
                          new Address("replacement", 7000 + number),
                          Identity.generateIdentity(cluster.getWorld().forkRandom())
                              .getFingerprint());
                    }
                  }
                })
            .thenApply(_ -> true));
  }

  private List<SimulatedServer> listBranchServers() {
    return cluster.getServers().subList(0, BRANCH_SERVER_COUNT);
  }

  private List<SimulatedServer> listOfficeServers() {
    return cluster.getServers().subList(BRANCH_SERVER_COUNT, cluster.getServers().size());
  }

  private void partitionNodes(SimulatedHost<?> first, SimulatedHost<?> second) {
    cluster.getWorld().getNetwork().partitionNodes(first.getNode(), second.getNode());
  }
}
