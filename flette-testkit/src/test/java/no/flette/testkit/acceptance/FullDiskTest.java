package no.flette.testkit.acceptance;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static no.flette.testkit.acceptance.SharedClusterTest.FOLDER;
import static no.flette.testkit.acceptance.SharedClusterTest.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import no.flette.testkit.process.ClusterDevice;
import no.flette.testkit.process.CommandResult;
import no.flette.testkit.process.ProcessCluster;
import no.flette.testkit.process.TestFiles;
import no.flette.testkit.process.TreeSnapshot;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real device whose home and working copy are on a small tmpfs. Needs the right to mount. */
class FullDiskTest {
  private static final int DISK_BYTES = 128 << 20;
  private static final int REMOTE_FILE_COUNT = 200;

  @TempDir Path directory;

  @Test
  void deviceWaitsForSpaceAndLosesNothing() throws IOException {
    ProcessCluster cluster =
        ProcessCluster.createCluster(directory.resolve("cluster"), 10, 2, FOLDER);
    String home = cluster.getDevice(0).getHome().toString();
    Path original = Files.move(Path.of(home), directory.resolve("original"));
    Files.createDirectory(Path.of(home));
    CommandResult mount =
        runCommand("mount", "-t", "tmpfs", "-o", "size=" + DISK_BYTES, "tmpfs", home);
    assumeTrue(mount.exitCode() == 0, mount::toString);
    try (cluster) {
      runCommand("cp", "-a", original + "/.", home).requireSuccess();
      cluster.startAll();
      assertRecoveryFromFullDisk(cluster);
      assertCommandsWorkOnFullDisk(cluster);
    } finally {
      runCommand("umount", home).requireSuccess();
    }
  }

  private static void assertRecoveryFromFullDisk(ProcessCluster cluster) throws IOException {
    ClusterDevice device = cluster.getDevice(0);
    Path localFile = device.getRoot(FOLDER).resolve("local");
    Path remoteRoot = cluster.getDevice(1).getRoot(FOLDER);
    Path filler = device.getHome().directory().resolve("filler");
    Files.writeString(localFile, "first");
    cluster.syncDevices(cluster.getDevices(), TIMEOUT);

    fillDisk(filler);
    for (int index = 0; index < REMOTE_FILE_COUNT; index++) {
      Files.writeString(remoteRoot.resolve("remote" + index), "text " + index);
    }
    assertDeviceWaitsForSpace(cluster, device, filler);
    // An overwrite needs no new block.
    Files.writeString(localFile, "saved on the full disk", WRITE);
    assertThat(device.stopDaemon()).isZero();
    device.spawnProcess();
    assertDeviceWaitsForSpace(cluster, device, filler);
    Files.delete(filler);

    cluster.syncDevices(cluster.getDevices(), TIMEOUT);
    assertThat(remoteRoot.resolve("local")).hasContent("saved on the full disk");
    assertThat(device.getClient().getStatus().folders().get(FOLDER).fileCount())
        .isEqualTo(REMOTE_FILE_COUNT + 1);
    assertThat(device.getClient().listConflicts()).isEmpty();
    TreeSnapshot.readTree(remoteRoot).verifyTree(device.getRoot(FOLDER));
  }

  private static void assertCommandsWorkOnFullDisk(ProcessCluster cluster) throws IOException {
    ClusterDevice device = cluster.getDevice(0);
    Path root = device.getRoot(FOLDER);
    Path filler = device.getHome().directory().resolve("filler");
    Path archived = Files.createDirectory(root.resolve("Archive")).resolve("large");
    TestFiles.writeRandomFile(archived, 20 << 20, 1);
    cluster.syncDevices(cluster.getDevices(), TIMEOUT);
    assertThat(device.stopDaemon()).isZero();
    fillDisk(filler);
    device.spawnProcess();
    assertDeviceWaitsForSpace(cluster, device, filler);
    device.runFlette("pause").requireSuccess();
    assertThat(device.getClient().getStatus().isPaused()).isTrue();
    device.runFlette("resume").requireSuccess();

    fillDisk(filler);
    device
        .runFlette("folder", "join", FOLDER, root.toString(), "--exclude", "Archive")
        .requireSuccess();
    cluster.waitUntil("the excluded file is evicted", TIMEOUT, () -> !Files.exists(archived));

    fillDisk(filler);
    device.runFlette("folder", "leave", FOLDER, "--force").requireSuccess();
    assertThat(device.getClient().getStatus().folders()).isEmpty();
    assertThat(cluster.getDevice(1).getRoot(FOLDER).resolve("Archive/large")).exists();
  }

  /** Fails if the process exits. */
  private static void assertDeviceWaitsForSpace(
      ProcessCluster cluster, ClusterDevice device, Path filler) throws IOException {
    cluster.waitUntil(
        "the device waits for disk space",
        TIMEOUT,
        () -> {
          // Until the daemon has started, the command fails with the same text.
          CommandResult status = device.runFlette("status");
          return status.exitCode() == 0
              && status.toString().contains("is full; syncing resumes when 16 MiB are free");
        });
    fillDisk(filler);
    assertThat(device.runFlette("health").exitCode()).isOne();
    assertThat(device.runFlette("status").requireSuccess().toString()).contains("is full");
  }

  private static void fillDisk(Path filler) {
    assertThatIOException()
        .isThrownBy(() -> {
          for (int size = 0; size <= DISK_BYTES; size += 1 << 20) {
            Files.write(filler, new byte[1 << 20], CREATE, APPEND);
          }
        });
  }

  private static CommandResult runCommand(String... command) throws IOException {
    return CommandResult.runCommand(new ProcessBuilder(command));
  }
}
