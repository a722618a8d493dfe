package no.flette.testkit.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import no.flette.cli.api.WaitCondition;
import no.flette.testkit.process.ClusterDevice;
import no.flette.testkit.process.ClusterNode;
import no.flette.testkit.process.ProcessCluster;
import no.flette.testkit.process.TestFiles;
import no.flette.testkit.process.TreeSnapshot;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands of milestones and archives, on real processes. */
@Tag("long")
class MilestoneCommandTest {
  private static final String FOLDER = "a";
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Test
  void projectIsKeptArchivedAndReadWithoutAWorkingCopy(@TempDir Path directory) throws IOException {
    try (ProcessCluster cluster =
        ProcessCluster.createCluster(directory.resolve("grid"), 10, 1, FOLDER)) {
      cluster.startAll();
      ClusterDevice device = cluster.getDevice(0);
      Path adminHome = directory.resolve("grid/admin");
      Path drawings = Files.createDirectories(device.getRoot(FOLDER).resolve("Tegninger"));
      TestFiles.writeRandomFile(drawings.resolve("plan å.dwg"), 3_000_000, 1);
      TreeSnapshot expected = TreeSnapshot.readTree(drawings);
      cluster.waitForReachableServers(device, 10, TIMEOUT);

      assertThat(
              device
                  .runFlette(
                      "milestone", "create", "a/Tegninger", "Søknad", "--keep", "10y", "--json")
                  .requireSuccess())
          .contains("\"byte_count\": 3000000");
      Files.delete(drawings.resolve("plan å.dwg"));
      device.runFlette("restore", "a/Tegninger", "--milestone", "Søknad").requireSuccess();
      expected.verifyTree(drawings);

      assertThat(device.runFlette("milestone", "release", FOLDER, "Søknad").errorOutput())
          .contains("not an administrator's home");
      assertThat(
              device
                  .runFlette(adminHome, "milestone", "release", FOLDER, "Søknad", "--json")
                  .requireSuccess())
          .contains("release_millis");
      assertThat(device.runFlette(adminHome, "milestone", "list").requireSuccess())
          .contains("'Søknad' of a/Tegninger", "after its release");
      assertThat(
              device
                  .runFlette(adminHome, "milestone", "release", FOLDER, "Søknad", "--cancel")
                  .requireSuccess())
          .contains("kept until");

      assertThat(device.runFlette("folder", "leave", FOLDER, "--delete-archived").errorOutput())
          .contains("is not archived");
      Files.writeString(drawings.resolveSibling("notes"), "saved");
      device.waitUntil(WaitCondition.ACKNOWLEDGED, TIMEOUT);
      device
          .runFlette(adminHome, "admin", "archive-folder", FOLDER, "--keep", "1y")
          .requireSuccess();
      Files.writeString(drawings.resolveSibling("notes"), "later");
      assertThat(device.runFlette("folder", "leave", FOLDER, "--delete-archived").requireSuccess())
          .contains("kept notes");
      assertThat(drawings).doesNotExist();
      assertThat(device.runFlette("folder", "list").requireSuccess())
          .contains("a: access archived, not joined");
      assertThat(drawings.resolveSibling("notes")).hasContent("later");

      device.runFlette(adminHome, "admin", "purge-folder", FOLDER, "--force").requireSuccess();
      String backup = directory.resolve("backup").toString();
      device.runFlette("backup", "run", backup).requireSuccess();
      cluster.getServers().subList(0, 7).forEach(ClusterNode::killDaemon);
      assertThat(device.runFlette("milestone", "files", FOLDER, "archive").requireSuccess())
          .contains("notes", "Tegninger/plan å.dwg");
      Path output = directory.resolve("output");
      device
          .runFlette(
              "restore", "a/Tegninger", "--milestone", "archive", "--output", output.toString())
          .requireSuccess();
      expected.verifyTree(output);

      Path copy = directory.resolve("copy");
      device.runFlette("backup", "verify", backup).requireSuccess();
      device
          .runFlette(
              "backup",
              "restore",
              backup,
              FOLDER,
              "--milestone",
              "archive",
              "--output",
              copy.toString())
          .requireSuccess();
      expected.verifyTree(copy.resolve("Tegninger"));
      cluster.checkNoCrash();
    }
  }
}
