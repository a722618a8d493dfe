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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Real tools restore a backup into a running daemon, which restarts within its process. */
@EnabledOnOs(OS.LINUX)
class DeviceRestoreTest {
  @TempDir Path directory;

  @Test
  void runningDaemonCatchesUpAfterEachRestore() throws IOException {
    try (ProcessCluster cluster =
        ProcessCluster.createCluster(directory.resolve("cluster"), 10, 2, FOLDER)) {
      cluster.startAll();
      ClusterDevice device = cluster.getDevice(0);
      Path authorRoot = cluster.getDevice(1).getRoot(FOLDER);
      Files.writeString(authorRoot.resolve("plan"), "version 1");
      cluster.syncDevices(cluster.getDevices(), TIMEOUT);
      assertThat(device.stopDaemon()).isZero();
      runTar(device, "-cf", "folders", "state");
      device.startDaemon();

      for (String part : List.of("folders", "state")) {
        Files.writeString(authorRoot.resolve("plan"), "newer than " + part);
        cluster.syncDevices(cluster.getDevices(), TIMEOUT);
        runTar(device, "-xf", part);
        Files.writeString(device.getRoot(FOLDER).resolve(part), "own file");

        cluster.syncDevices(cluster.getDevices(), TIMEOUT);

        assertThat(authorRoot.resolve("plan")).hasContent("newer than " + part);
        assertThat(authorRoot.resolve(part)).hasContent("own file");
        assertThat(device.getClient().listConflicts()).isEmpty();
        TreeSnapshot.readTree(authorRoot).verifyTree(device.getRoot(FOLDER));
      }
    }
  }

  @Test
  void backupOfHardLinksRevertsNothing() throws IOException {
    try (ProcessCluster cluster =
        ProcessCluster.createCluster(directory.resolve("cluster"), 10, 2, FOLDER)) {
      cluster.startAll();
      ClusterDevice device = cluster.getDevice(0);
      Path root = device.getRoot(FOLDER);
      Path backup = directory.resolve("backup");
      Path plan = cluster.getDevice(1).getRoot(FOLDER).resolve("plan");
      Files.writeString(plan, "version 1");
      cluster.syncDevices(cluster.getDevices(), TIMEOUT);
      CommandResult.runCommand(new ProcessBuilder("cp", "-al", root.toString(), backup.toString()))
          .requireSuccess();
      Files.writeString(plan, "version 2");
      cluster.syncDevices(cluster.getDevices(), TIMEOUT);
      assertThat(device.stopDaemon()).isZero();
      Files.move(root, directory.resolve("replaced"));
      Files.move(backup, root);
      device.startDaemon();

      cluster.syncDevices(cluster.getDevices(), TIMEOUT);

      assertThat(plan).hasContent("version 2");
      assertThat(root.resolve("plan")).hasContent("version 2");
    }
  }

  private void runTar(ClusterDevice device, String mode, String... members) throws IOException {
    ProcessBuilder tar =
        new ProcessBuilder(
            "tar", "-C", device.getHome().toString(), mode, directory + "/backup.tar");
    Collections.addAll(tar.command(), members);
    CommandResult.runCommand(tar).requireSuccess();
  }
}
