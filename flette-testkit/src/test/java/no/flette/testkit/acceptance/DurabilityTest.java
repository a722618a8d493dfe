package no.flette.testkit.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Base64;
import java.util.List;
import no.flette.cli.api.WaitCondition;
import no.flette.testkit.process.ClusterDevice;
import no.flette.testkit.process.ClusterNode;
import no.flette.testkit.process.CommandResult;
import no.flette.testkit.process.ProcessCluster;
import no.flette.testkit.process.TestFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P1 and P6: an acknowledged version survives, and an interrupted one is delayed but not lost. */
class DurabilityTest extends SharedClusterTest {
  private static final int ENTROPY_BYTES = 450_000;

  @Test
  void readsFromThreeOfTenServersWithTheWriterGone() throws IOException {
    String content = generateContent(1);
    second.getClient().setPaused(true);
    runOnlyServers(0, 10);
    saveFile(first, "plan.txt", content);

    first.killDaemon();
    runOnlyServers(7, 10);
    second.getClient().setPaused(false);

    waitForContent(second, "plan.txt", content);
    assertThat(second.getClient().getStatus().reachableServerCount()).isEqualTo(3);
  }

  @Test
  void acknowledgesNothingAndDropsNothingWithNineServers() throws IOException {
    saveFile(first, "plan.txt", "old");
    syncAll();
    runOnlyServers(0, 9);
    writeFile(first, "plan.txt", "new");

    CommandResult result = first.runFlette("wait", "--until", "acknowledged", "--timeout", "3");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains("not acknowledged", "9 of 13 servers reachable");
    assertThat(getQueuedCount(first)).isPositive();
    assertThat(listFiles(second)).containsExactly("plan.txt=old");
    runOnlyServers(0, 10);
    assertConverged("plan.txt=new");
  }

  @Test
  void substitutesServersThatStopAnswering() throws IOException {
    List<ClusterNode> suspendedServers = cluster.getServers().subList(0, 3);
    ShareProbe probe = new ShareProbe(cluster.getServers());
    String content = generateContent(3);
    try {
      for (ClusterNode server : suspendedServers) {
        server.suspendProcess();
      }
      saveFile(first, "plan.txt", content);

      assertThat(probe.countHolders(ENTROPY_BYTES)).isEqualTo(10);
      assertConverged("plan.txt=" + content);
    } finally {
      for (ClusterNode server : suspendedServers) {
        server.continueProcess();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 9})
  void keepsThePriorVersionWhenTheWriterIsKilled(int storedShareCount) throws IOException {
    runOnlyServers(0, 10);
    saveFile(first, "plan.txt", "old");
    syncAll();
    String content = generateContent(storedShareCount);
    ShareProbe probe = new ShareProbe(cluster.getServers());

    // The writer still counts suspended servers as reachable, so it starts the upload. Killing them
    // afterwards discards the shares in their socket buffers.
    List<ClusterNode> suspendedServers = cluster.getServers().subList(storedShareCount, 10);
    try {
      for (ClusterNode server : suspendedServers) {
        server.suspendProcess();
      }
      writeFile(first, "plan.txt", content);
      cluster.waitUntil(
          storedShareCount + " servers store a share",
          TIMEOUT,
          () -> probe.countHolders(ENTROPY_BYTES) == storedShareCount);
      first.killDaemon();
    } finally {
      suspendedServers.forEach(ClusterNode::killDaemon);
    }
    ProcessCluster.startNodes(cluster.getServers());

    List<ClusterDevice> readers = devices.subList(1, devices.size());
    cluster.syncDevices(readers, TIMEOUT);
    for (ClusterDevice reader : readers) {
      assertThat(listFiles(reader)).containsExactly("plan.txt=old");
    }
    first.startDaemon();
    assertConverged("plan.txt=" + content);
  }

  @Test
  void keepsAnOfflineQueueAcrossSigkill() throws IOException {
    writeFile(first, "edited.txt", "old");
    saveFile(first, "deleted.txt", "old");
    syncAll();
    first.runFlette("pause").requireSuccess();
    writeFile(first, "edited.txt", "new");
    writeFile(first, "created.txt", "new");
    Files.delete(getPath(first, "deleted.txt"));
    cluster.waitUntil("3 changes are queued", TIMEOUT, () -> getQueuedCount(first) >= 3);

    first.killDaemon();
    first.startDaemon();

    assertThat(first.getClient().getStatus().isPaused()).isTrue();
    cluster.waitUntil("3 changes are queued again", TIMEOUT, () -> getQueuedCount(first) >= 3);
    second.waitUntil(WaitCondition.SYNCED, TIMEOUT);
    assertThat(listFiles(second)).containsExactlyInAnyOrder("edited.txt=old", "deleted.txt=old");
    first.runFlette("resume").requireSuccess();
    assertConverged("edited.txt=new", "created.txt=new");
  }

  private static long getQueuedCount(ClusterDevice device) throws IOException {
    return device.getClient().getStatus().folders().get(FOLDER).queuedCount();
  }

  /** Returns text that cannot be compressed below {@link #ENTROPY_BYTES}. */
  private static String generateContent(long seed) {
    byte[] bytes = TestFiles.generateBytes(ENTROPY_BYTES, seed);
    return Base64.getEncoder().encodeToString(bytes);
  }
}
