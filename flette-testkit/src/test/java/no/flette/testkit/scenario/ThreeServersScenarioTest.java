package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import no.flette.device.history.HistoryApi.HistoryEntry;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedServer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Any 3 of the 10 servers that the history names serve a version to a new device (P1, I4). */
class ThreeServersScenarioTest extends BaseHistoryScenarioTest {
  private static final int LARGE_FILE_BYTES = 1_500_000;

  @BeforeEach
  @Override
  void startDefaultCluster() throws IOException {
    startCluster(1, 16, FileSystemProfile.LINUX);
  }

  @Test
  void servesANewFile() throws IOException {
    byte[] content = createRandomBytes(5000, 1);
    saveFile("site/plan.dwg", content);

    assertReadableFromAnyThree("site/plan.dwg", content);
  }

  @Test
  void servesASaveThatReusesChunks() throws IOException {
    byte[] content = createRandomBytes(LARGE_FILE_BYTES, 2);
    saveFile("model.bin", content);
    stopHolders("model.bin", 2);
    content[LARGE_FILE_BYTES - 1]++;
    saveFile("model.bin", content);

    assertReadableFromAnyThree("model.bin", content);
  }

  @Test
  void servesARenamedFile() throws IOException {
    byte[] content = createRandomBytes(200_000, 3);
    saveFile("draft.dwg", content);

    alpha.getDisk().renamePath("draft.dwg", "plan.dwg");
    alpha.awaitAcknowledged();

    assertReadableFromAnyThree("plan.dwg", content);
  }

  @Test
  void servesAFileThatIsRenamedDuringAnOutage() throws IOException {
    byte[] content = createRandomBytes(5000, 8);
    saveFile("draft.dwg", content);
    stopHolders("draft.dwg", 3);
    alpha.getDisk().renamePath("draft.dwg", "plan.dwg");
    alpha.awaitAcknowledged();

    assertReadableFromAnyThree("plan.dwg", content, 10);
  }

  /** The stopped servers have the same state with and without the rename. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdersOfTheContentThatMissedARenameShowTheOldNameUntilOthersReturn(boolean isRenamed)
      throws IOException {
    saveFile("draft.dwg", createRandomBytes(5000, 9));
    List<Integer> stopped = listVersions(alpha, "draft.dwg").getFirst().servers().subList(0, 3);
    stopHolders("draft.dwg", 3);
    if (isRenamed) {
      alpha.getDisk().renamePath("draft.dwg", "plan.dwg");
    }
    alpha.awaitAcknowledged();
    cluster.getDevices().forEach(device -> device.getNode().crashNode());
    cluster.getServers().forEach(server -> server.getNode().crashNode());
    for (int number : stopped) {
      cluster.getServer(number).startProcess();
    }
    gamma.getNode().wipeDisks();
    gamma.startProcess();
    runFor(60);

    assertThat(gamma.listEntries().keySet()).containsExactly("draft.dwg");
    cluster.startServers();
    runFor(60);
    assertThat(gamma.listEntries().keySet()).containsExactly(isRenamed ? "plan.dwg" : "draft.dwg");
  }

  @Test
  void servesAVersionWrittenDuringAnOutage() throws IOException {
    saveFile("plan.dwg", createRandomBytes(5000, 4));
    for (int number : listVersions(alpha, "plan.dwg").getFirst().servers().subList(0, 6)) {
      cluster.getServer(number).setIsolated(true);
    }
    byte[] content = createRandomBytes(5000, 5);
    saveFile("plan.dwg", content);

    assertReadableFromAnyThree("plan.dwg", content);
  }

  @Test
  void servesAVersionWhoseSegmentIsTruncated() throws IOException {
    startCluster(new SimulatedCluster(1, 16, 3, Duration.ofSeconds(8)), FileSystemProfile.LINUX);
    byte[] content = createRandomBytes(200_000, 6);
    alpha.getDisk().writeFile("deleted.dwg", createRandomBytes(5000, 7));
    saveFile("plan.dwg", content);
    alpha.getDisk().deleteFile("deleted.dwg");
    runFor(90);
    assertThat(alpha.awaitResult(() -> alpha.createInspector().readStatus()).servers())
        .allMatch(server -> server.commitCount() == 0);

    assertReadableFromAnyThree("plan.dwg", content);
  }

  private void saveFile(String path, byte[] content) throws IOException {
    alpha.getDisk().writeFile(path, content);
    alpha.awaitAcknowledged();
  }

  /** Forces the next version onto other servers than its predecessor's. */
  private void stopHolders(String path, int count) throws IOException {
    for (int number : listVersions(alpha, path).getFirst().servers().subList(0, count)) {
      cluster.getServer(number).getNode().crashNode();
    }
    runFor(1);
  }

  private void assertReadableFromAnyThree(String path, byte[] expected) throws IOException {
    assertReadableFromAnyThree(path, expected, 10);
  }

  private void assertReadableFromAnyThree(String path, byte[] expected, int serverCount)
      throws IOException {
    HistoryEntry newest = listVersions(alpha, path).getFirst();
    assertThat(newest.servers()).hasSize(serverCount);
    cluster.getDevices().forEach(device -> device.getNode().crashNode());
    cluster.getServers().forEach(server -> server.getNode().losePower());
    List<SimulatedServer> holders = newest.servers().stream().map(cluster::getServer).toList();
    List<SimulatedNode.Snapshot> snapshots =
        holders.stream().map(server -> server.getNode().takeSnapshot()).toList();
    int[] masks =
        IntStream.range(0, 1 << serverCount).filter(mask -> Integer.bitCount(mask) == 3).toArray();
    assertThat(masks).hasSize(serverCount * (serverCount - 1) * (serverCount - 2) / 6);
    for (int mask : masks) {
      for (int index = 0; index < holders.size(); index++) {
        if ((mask >> index & 1) == 1) {
          holders.get(index).getNode().restoreSnapshot(snapshots.get(index));
          holders.get(index).startProcess();
        }
      }
      gamma.getNode().wipeDisks();
      gamma.startProcess();
      assertThat(
              cluster.getWorld().runUntil(() -> hasContent(path, expected), Duration.ofMinutes(1)))
          .as("read from %s", holders.stream().filter(SimulatedServer::isRunning).toList())
          .isTrue();
      assertThat(listVersions(gamma, path).getFirst().version()).isEqualTo(newest.version());
      gamma.getNode().crashNode();
      holders.forEach(server -> server.getNode().crashNode());
    }
  }

  private boolean hasContent(String path, byte[] expected) {
    try {
      return Arrays.equals(gamma.getDisk().readFile(path), expected);
    } catch (IOException _) {
      return false;
    }
  }
}
