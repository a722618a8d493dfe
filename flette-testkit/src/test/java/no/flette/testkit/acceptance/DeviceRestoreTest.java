package no.flette.testkit.acceptance;

import static no.flette.testkit.acceptance.SharedClusterTest.FOLDER;
import static no.flette.testkit.acceptance.SharedClusterTest.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import no.flette.testkit.process.ClusterDevice;
import no.flette.testkit.process.CommandResult;
import no.flette.testkit.process.ProcessCluster;
import no.flette.testkit.process.TreeSnapshot;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Real tools restore a backup into a running daemon, which restarts within its process. */
@EnabledOnOs(OS.LINUX)
class DeviceRestoreTest {
  @TempDir Path directory;
  private ProcessCluster cluster;
  private ClusterDevice device;
  private Path authorRoot;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = ProcessCluster.createCluster(directory.resolve("cluster"), 10, 2, FOLDER);
    cluster.startAll();
    device = cluster.getDevice(0);
    authorRoot = cluster.getDevice(1).getRoot(FOLDER);
    savePlan("version 1");
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void runningDaemonCatchesUpAfterEachRestore() throws IOException {
    assertThat(device.stopDaemon()).isZero();
    runTar("-cf", "folders", "state");
    device.startDaemon();

    for (String part : List.of("folders", "state")) {
      savePlan("newer than " + part);
      runTar("-xf", part);
      Files.writeString(device.getRoot(FOLDER).resolve(part), "own file");

      assertCaughtUp("newer than " + part);
      assertThat(authorRoot.resolve(part)).hasContent("own file");
    }
  }

  @Test
  void backupOfHardLinksRevertsNothing() throws IOException {
    Path root = device.getRoot(FOLDER);
    Path backup = directory.resolve("backup");
    CommandResult.runCommand(new ProcessBuilder("cp", "-al", root.toString(), backup.toString()))
        .requireSuccess();
    savePlan("version 2");
    assertThat(device.stopDaemon()).isZero();
    Files.move(root, directory.resolve("replaced"));
    Files.move(backup, root);
    device.startDaemon();

    assertCaughtUp("version 2");
  }

  private void savePlan(String text) throws IOException {
    Files.writeString(authorRoot.resolve("plan"), text);
    cluster.syncDevices(cluster.getDevices(), TIMEOUT);
  }

  private void assertCaughtUp(String expectedPlan) throws IOException {
    cluster.syncDevices(cluster.getDevices(), TIMEOUT);
    assertThat(authorRoot.resolve("plan")).hasContent(expectedPlan);
    assertThat(device.getClient().listConflicts()).isEmpty();
    TreeSnapshot.readTree(authorRoot).verifyTree(device.getRoot(FOLDER));
  }

  private void runTar(String mode, String... members) throws IOException {
    ProcessBuilder tar =
        new ProcessBuilder(
            "tar", "-C", device.getHome().toString(), mode, directory + "/backup.tar");
    Collections.addAll(tar.command(), members);
    CommandResult.runCommand(tar).requireSuccess();
  }
}
