package no.flette.testkit.acceptance;

import static no.flette.testkit.process.CommandResult.runFlette;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import no.flette.cli.api.Deadline;
import no.flette.cli.cluster.ClusterLayout;
import no.flette.cli.cluster.NodeProcess;
import no.flette.cli.home.HomeLock;
import no.flette.testkit.process.CommandResult;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands that start and stop whole clusters. */
class ClusterCommandTest {
  @Test
  void passesTheDemo() throws IOException {
    assertThat(runFlette("demo").requireSuccess()).contains("Demo passed");
  }

  @Test
  void startsAndStopsOnlyItsOwnProcesses(@TempDir Path directory) throws IOException {
    String created = directory.resolve("created").toString();
    String moved = directory.resolve("flyttet på Øya").toString();
    String copied = directory.resolve("copied").toString();
    runFlette("cluster", "init", created, "--servers", "10", "--devices", "1").requireSuccess();
    ClusterLayout layout = new ClusterLayout(Files.move(Path.of(created), Path.of(moved)));
    try {
      assertThat(runFlette("cluster", "up", moved).requireSuccess()).contains("started now 11");

      ProcessHandle server = layout.getServer(4).findProcess().orElseThrow();
      server.destroyForcibly();
      new Deadline(SharedClusterTest.TIMEOUT)
          .pollUntil(() -> HomeLock.findDaemon(layout.getServer(4).home()).isEmpty());
      assertThat(runFlette("cluster", "up", moved).requireSuccess()).contains("started now 1;");

      // The copy has the process IDs of the running nodes, but none of their locks.
      CommandResult.runCommand(new ProcessBuilder("cp", "-R", moved, copied)).requireSuccess();
      assertThat(runFlette("cluster", "down", copied).requireSuccess()).contains("stopped 0");
      assertThat(runFlette("cluster", "down", moved).requireSuccess()).contains("stopped 11");
      for (NodeProcess node : layout.listNodes()) {
        assertThat(node.findProcess()).isEmpty();
      }
    } finally {
      runFlette("cluster", "down", moved);
    }
  }
}
