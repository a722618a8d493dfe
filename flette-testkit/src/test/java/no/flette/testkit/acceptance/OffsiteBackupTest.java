package no.flette.testkit.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import no.flette.cli.api.WaitCondition;
import no.flette.cli.home.Directories;
import no.flette.testkit.process.ClusterDevice;
import no.flette.testkit.process.CommandResult;
import no.flette.testkit.process.ProcessCluster;
import no.flette.testkit.process.TestFiles;
import no.flette.testkit.process.TreeSnapshot;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The backup commands on real processes, through the loss of the whole grid. */
@EnabledOnOs(OS.LINUX)
class OffsiteBackupTest {
  private static final String FOLDER = "Rådhus";
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path directory;

  @Test
  void restoresTwoTreesFromTheKeyBackupAlone() throws IOException {
    Path clusterDirectory = directory.resolve("cluster");
    Files.writeString(directory.resolve("passphrase"), "correct horse battery\n");
    TreeSnapshot earlier;
    TreeSnapshot current;
    Instant earlierTime;
    try (ProcessCluster cluster = ProcessCluster.createCluster(clusterDirectory, 10, 2, FOLDER)) {
      ClusterDevice writer = cluster.getDevice(0);
      ClusterDevice backupDevice = cluster.getDevice(1);
      ProcessCluster.startNodes(cluster.getServers());
      writer.startDaemon();
      runAdmin("backup", getPath("key"), "--passphrase-file=" + getPath("passphrase"));
      Path root = writer.getRoot(FOLDER);
      TestFiles.writeImportTree(root.resolve("Tegninger"), 60, 1);
      TestFiles.writeRandomFile(root.resolve("modell på øya.ifc"), 5_000_000, 2);
      writer.waitUntil(WaitCondition.ACKNOWLEDGED, TIMEOUT);
      earlier = TreeSnapshot.readTree(root);
      earlierTime = Instant.now();
      backupDevice.runFlette("backup", "run", getPath("backup")).requireSuccess();

      runAdmin("rotate-key", FOLDER);
      Files.move(root.resolve("Tegninger"), root.resolve("Arkiv"));
      Files.delete(root.resolve("Arkiv").resolve(TestFiles.getImportPath(0)));
      TestFiles.writeRandomFile(root.resolve("modell på øya.ifc"), 2_000_000, 3);
      writer.waitUntil(WaitCondition.ACKNOWLEDGED, TIMEOUT);
      current = TreeSnapshot.readTree(root);
      assertThat(backupDevice.runFlette("backup", "run", getPath("backup")).requireSuccess())
          .contains("Rådhus: added 1.9 MiB");
      // No daemon has stored the rotated key in this home.
      backupDevice.runFlette("backup", "verify", getPath("backup")).requireSuccess();

      backupDevice.runFlette("backup", "run", getPath("second-backup")).requireSuccess();
      Files.writeString(root.resolve("final.txt"), "saved between the last run and the archive");
      writer.waitUntil(WaitCondition.ACKNOWLEDGED, TIMEOUT);
      runAdmin("archive-folder", FOLDER, "--keep=1y");
      backupDevice.runFlette("backup", "run", getPath("second-backup")).requireSuccess();
      backupDevice
          .runFlette(
              "backup",
              "restore",
              getPath("second-backup"),
              FOLDER,
              "--output=" + getPath("archived"))
          .requireSuccess();
      TreeSnapshot.readTree(root).verifyTree(directory.resolve("archived"));
    }
    Directories.deleteRecursively(clusterDirectory);

    runWithKey("verify").requireSuccess();
    runWithKey("restore", FOLDER, "--output=" + getPath("current")).requireSuccess();
    current.verifyTree(directory.resolve("current"));
    runWithKey("restore", "rådhus", "--at=" + earlierTime, "--output=" + getPath("earlier"))
        .requireSuccess();
    earlier.verifyTree(directory.resolve("earlier"));
    runWithKey("restore", FOLDER, "--path=Arkiv/", "--output=" + getPath("part")).requireSuccess();
    TreeSnapshot.readTree(directory.resolve("current/Arkiv")).verifyTree(directory.resolve("part"));

    try (Stream<Path> files = Files.walk(directory.resolve("backup"))) {
      Files.delete(files.filter(file -> file.endsWith("00000000.volume")).findAny().orElseThrow());
    }
    CommandResult damaged = runWithKey("verify");
    assertThat(damaged.exitCode()).isEqualTo(1);
    assertThat(damaged.output()).contains("00000000.volume: missing", "'Arkiv/");
  }

  private void runAdmin(String... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of("admin", "--home=" + getPath("cluster/admin")));
    command.addAll(1, List.of(arguments));
    CommandResult.runFlette(command.toArray(String[]::new)).requireSuccess();
  }

  private CommandResult runWithKey(String subcommand, String... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of("backup", subcommand, getPath("backup")));
    command.addAll(List.of(arguments));
    command.addAll(
        List.of("--key=" + getPath("key"), "--passphrase-file=" + getPath("passphrase")));
    return CommandResult.runFlette(command.toArray(String[]::new));
  }

  private String getPath(String name) {
    return directory.resolve(name).toString();
  }
}
