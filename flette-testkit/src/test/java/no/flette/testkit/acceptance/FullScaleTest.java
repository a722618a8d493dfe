package no.flette.testkit.acceptance;

import static no.flette.testkit.process.CommandResult.runCommand;
import static no.flette.testkit.process.CommandResult.runFlette;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import no.flette.cli.api.DeviceClient;
import no.flette.cli.api.WaitCondition;
import no.flette.cli.cluster.ClusterLayout;
import no.flette.cli.cluster.NodeProcess;
import no.flette.cli.home.Home;
import no.flette.testkit.process.ClusterDevice;
import no.flette.testkit.process.ClusterNode;
import no.flette.testkit.process.ProcessCluster;
import no.flette.testkit.process.TestFiles;
import no.flette.testkit.process.TreeSnapshot;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The main job on 30 servers, run by {@code bin/test --long}. Needs 30 GB of temporary space. */
@Tag("long")
class FullScaleTest {
  private static final String FOLDER = "a";
  private static final int DEVICE_COUNT = 5;
  private static final int SAVE_BYTES = 600_000;
  private static final Duration TRANSFER_TIMEOUT = Duration.ofMinutes(20);
  private static final Duration TIMEOUT = SharedClusterTest.TIMEOUT;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void syncsAJdkAnImportAndALargeFileWithSmallHeaps() throws IOException {
    String path = directory.toString();
    ClusterLayout layout = new ClusterLayout(directory);
    runFlette("cluster", "init", path, "--servers", "30", "--devices", "5").requireSuccess();
    try {
      ProcessBuilder up = new ProcessBuilder(NodeProcess.createCommand("cluster", "up", path));
      up.environment().put("FLETTE_JAVA_OPTS", "-Xmx256m");
      runCommand(up).requireSuccess();

      unpackJdk(getRoot(layout, 0).resolve("jdk"));
      verifyTransfer(layout, 0, "JDK with sources");
      TestFiles.writeImportTree(
          getRoot(layout, 1).resolve("import"), TestFiles.IMPORT_FILE_COUNT, 1);
      verifyTransfer(layout, 1, "import tree");
      TestFiles.writeRandomFile(getRoot(layout, 2).resolve("large.bin"), 2L << 30, 2);
      verifyTransfer(layout, 2, "2 GiB file");

      assertThat(runFlette("cluster", "down", path).requireSuccess()).contains("stopped 35");
    } finally {
      runFlette("cluster", "down", path);
    }
  }

  @Test
  void acknowledgesOnTenServersOrNotAtAll() throws IOException {
    try (ProcessCluster cluster = ProcessCluster.createCluster(directory, 30, 2, FOLDER)) {
      cluster.startAll();
      List<ClusterNode> servers = cluster.getServers();
      ClusterDevice writer = cluster.getDevice(0);
      ClusterDevice reader = cluster.getDevice(1);
      cluster.waitForReachableServers(writer, 30, TIMEOUT);

      servers.subList(0, 7).forEach(ClusterNode::killDaemon);
      // Successive saves use different placements.
      for (int index = 0; index < 10; index++) {
        ShareProbe probe = new ShareProbe(servers);
        TestFiles.writeRandomFile(
            writer.getRoot(FOLDER).resolve("save-" + index), SAVE_BYTES, index);
        writer.waitUntil(WaitCondition.ACKNOWLEDGED, TIMEOUT);
        assertThat(probe.countHolders(SAVE_BYTES)).isGreaterThanOrEqualTo(10);
      }

      servers.subList(7, 21).forEach(ClusterNode::killDaemon);
      TestFiles.writeRandomFile(writer.getRoot(FOLDER).resolve("queued"), SAVE_BYTES, 10);
      TreeSnapshot expected = TreeSnapshot.readTree(writer.getRoot(FOLDER));
      assertThat(writer.getClient().waitUntil(WaitCondition.ACKNOWLEDGED, Duration.ofSeconds(10)))
          .isFalse();
      assertThat(reader.getRoot(FOLDER).resolve("queued")).doesNotExist();

      servers.getFirst().startDaemon();
      writer.waitUntil(WaitCondition.ACKNOWLEDGED, TIMEOUT);
      cluster.startAll();
      reader.waitUntil(WaitCondition.SYNCED, TIMEOUT);
      expected.verifyTree(reader.getRoot(FOLDER));
    }
  }

  private static void unpackJdk(Path target) throws IOException {
    Path jdk = Path.of(System.getProperty("java.home")).toRealPath();
    Path sources = jdk.resolve("lib/src.zip");
    assertThat(sources).as("the JDK must be installed with its sources").exists();
    runCommand(new ProcessBuilder("cp", "-pPR", jdk.toString(), target.toString()))
        .requireSuccess();
    runCommand(
            new ProcessBuilder(jdk.resolve("bin/jar").toString(), "xf", sources.toString())
                .directory(Files.createDirectory(target.resolve("src")).toFile()))
        .requireSuccess();
  }

  private static void verifyTransfer(ClusterLayout layout, int writerIndex, String description)
      throws IOException {
    long startNanos = System.nanoTime();
    TreeSnapshot expected = TreeSnapshot.readTree(getRoot(layout, writerIndex));
    runWaitCommand(layout.getDevice(writerIndex).home(), WaitCondition.ACKNOWLEDGED);
    for (int index = 0; index < DEVICE_COUNT; index++) {
      runWaitCommand(layout.getDevice(index).home(), WaitCondition.SYNCED);
    }
    System.out.printf(
        "%s: on all devices %.1f s after its last write%n",
        description, (System.nanoTime() - startNanos) / 1e9);
    for (int index = 0; index < DEVICE_COUNT; index++) {
      expected.verifyTree(getRoot(layout, index));
      assertThat(new DeviceClient(layout.getDevice(index).home()).listConflicts()).isEmpty();
    }
  }

  private static void runWaitCommand(Home home, WaitCondition condition) throws IOException {
    String timeoutSeconds = Long.toString(TRANSFER_TIMEOUT.toSeconds());
    runFlette(
            "wait",
            "--home",
            home.toString(),
            "--until",
            condition.toString(),
            "--timeout",
            timeoutSeconds)
        .requireSuccess();
  }

  private static Path getRoot(ClusterLayout layout, int deviceIndex) {
    return layout.getDevice(deviceIndex).home().getDefaultFolderRoot(FOLDER);
  }
}
