package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import no.flette.grid.proto.Frame;
import no.flette.grid.proto.RangeProto;
import no.flette.grid.proto.Request;
import no.flette.server.config.ServerConfig;
import no.flette.simulation.FileSystemProfile;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedServer;
import org.junit.jupiter.api.Test;

/** What devices read and write after shares have moved, and on unequal disks. */
class RebalanceScenarioTest extends BaseScenarioTest {
  private static final int FILE_BYTES = 3 << 20;
  private static final long RESERVED_BYTES = ServerConfig.DEFAULT.reservedBytes();

  private final byte[] content = createRandomBytes(FILE_BYTES, 1);
  private final List<Request> requestsToFormerHolders = new ArrayList<>();

  @Test
  void readerAsksTheFormerHoldersOnlyUntilItsFirstMiss() throws IOException {
    moveEveryShare();
    gamma.startProcess();
    waitUntil(() -> gamma.getFolderStatus().fileCount() > 0);
    assertThat(requestsToFormerHolders).anyMatch(Request::hasGetShares);

    cluster.awaitSynced();

    assertThat(gamma.getDisk().readFile("model.rvt")).isEqualTo(content);
    assertThat(
            requestsToFormerHolders.stream()
                .flatMap(request -> request.getGetShares().getRangesList().stream())
                .mapToLong(RangeProto::getLength)
                .sum())
        .isLessThan(FILE_BYTES / 100);
  }

  @Test
  void renameAndEditReuseTheChunksWhereTheyAreNow() throws IOException {
    moveEveryShare();

    alpha.getDisk().renamePath("model.rvt", "final.rvt");
    cluster.awaitSynced();
    content[FILE_BYTES / 2]++;
    alpha.getDisk().writeFile("final.rvt", content);
    cluster.awaitSynced();

    assertThat(beta.getDisk().readFile("final.rvt")).isEqualTo(content);
    assertThat(requestsToFormerHolders)
        .noneMatch(request -> request.hasReplicate() || request.hasPrepare());
  }

  @Test
  void anyThreeOfTheNewHoldersServeTheVersion() throws IOException {
    moveEveryShare();
    cluster.getServers().subList(0, 17).forEach(server -> server.getNode().crashNode());

    gamma.startProcess();

    waitUntil(() -> gamma.listEntries().containsKey("model.rvt"));
    assertThat(gamma.getDisk().readFile("model.rvt")).isEqualTo(content);
  }

  @Test
  void historyListsTheNewHoldersOfAVersionInTheBase() throws IOException {
    moveEveryShare();
    changeMembership(edit -> edit.setRetention(getFolderId(), Duration.ofSeconds(8)));
    runFor(90);

    assertThat(BaseHistoryScenarioTest.listVersions(alpha, "model.rvt").getFirst().servers())
        .hasSize(10)
        .allMatch(number -> number >= 10);
  }

  @Test
  void writersPreferLargeDisks() throws IOException {
    SimulatedCluster stopped = new SimulatedCluster(1, 12, 3);
    List<SimulatedServer> smallServers = stopped.getServers().subList(3, 5);
    smallServers.forEach(server -> server.getDisk().setUsableBytes(2 * RESERVED_BYTES));
    startCluster(stopped, FileSystemProfile.LINUX);

    for (int index = 0; index < 5; index++) {
      alpha.getDisk().writeFile("plan" + index, createRandomBytes(300_000, index));
      runFor(61);
    }

    assertThat(smallServers).allMatch(server -> server.getVolumeBytes() < 100_000);
    assertThat(cluster.getServer(0).getVolumeBytes()).isGreaterThan(500_000);
  }

  /**
   * Stores a file on servers 0 to 9 while {@code gamma} is stopped, and moves it to servers 10 to
   * 19.
   */
  private void moveEveryShare() throws IOException {
    startCluster(1, 10, FileSystemProfile.LINUX);
    gamma.getNode().crashNode();
    alpha.getDisk().writeFile("model.rvt", content);
    cluster.awaitSynced();
    List<SimulatedServer> formerHolders = List.copyOf(cluster.getServers());
    formerHolders.forEach(server -> server.getDisk().setUsableBytes(RESERVED_BYTES + FILE_BYTES));
    for (int index = 0; index < 10; index++) {
      cluster.addServer(cluster.getServer(0)).startProcess();
    }
    gamma.awaitResult(() ->
        gamma
            .getMembershipStore()
            .mergeStatements(
                cluster.getServer(0).getMembershipStore().getMembership().listStatements()));
    runFor(60);
    assertThat(formerHolders).allMatch(server -> server.getVolumeBytes() < FILE_BYTES / 100);
    cluster
        .getWorld()
        .getNetwork()
        .addFrameObserver((_, receiver, _, message) -> {
          if (formerHolders.stream().anyMatch(server -> server.getNode().equals(receiver))) {
            requestsToFormerHolders.add(((Frame) message).getRequest());
          }
        });
  }
}
