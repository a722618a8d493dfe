package no.flette.testkit.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import no.flette.cli.home.ServerSettings;
import no.flette.testkit.process.ClusterNode;
import no.flette.testkit.process.CommandResult;
import org.junit.jupiter.api.Test;

/** The output, messages and exit codes of the commands that act on one node. */
class CommandTest extends SharedClusterTest {
  @Test
  void printsStatusAsJson() throws IOException {
    JsonObject status =
        JsonParser.parseString(first.runFlette("status", "--json").requireSuccess())
            .getAsJsonObject();

    assertThat(status.get("reachable_server_count").getAsInt()).isEqualTo(SERVER_COUNT);
    assertThat(status.getAsJsonObject("folders").getAsJsonObject(FOLDER).keySet())
        .contains(
            "queued_count", "download_count", "conflict_count", "blocked_count", "file_count");
  }

  @Test
  void escapesFileNames() throws IOException {
    String name = "plan\033[2J $(id) <b>.txt";
    setPaused(List.of(first, second), true);
    writeFile(first, name, "first");
    writeFile(second, name, "second");
    setPaused(List.of(first, second), false);
    syncAll();

    assertThat(first.runFlette("conflicts").requireSuccess())
        .contains("plan\\u001b[2J $(id) <b>.txt")
        .doesNotContain("\033");
    String path = getPath(first, name).toString();
    first.runFlette("resolve", path, "--keep", path).requireSuccess();
    assertConverged(name + "=first");
  }

  @Test
  void waitFailsAndNamesABlockedLocalChange() throws IOException {
    // An invalid ignore file blocks like a read error, which a test as root cannot provoke.
    Path ignoreFile = first.getRoot(FOLDER).resolve(".fletteignore");
    Files.writeString(ignoreFile, "P\\Scans");
    writeFile(first, "plan.txt", "new");
    CommandResult result = first.runFlette("wait", "--until", "acknowledged", "--timeout", "120");
    Files.delete(ignoreFile);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains("unacknowledged", "plan.txt");
    assertConverged("plan.txt=new");
  }

  @Test
  void refusesASecondDaemonInOneHome() throws IOException {
    CommandResult result = first.runFlette("device", "run");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains("already running", "process " + first.getProcessId());
    assertThat(
            Files.getPosixFilePermissions(first.getHome().getRunDirectory().resolve("daemon.json")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void namesAPortThatIsInUse() throws IOException {
    ClusterNode server = cluster.getServers().getLast();
    int port = ServerSettings.readSettings(server.getHome()).listenAddress().port();
    assertThat(server.stopDaemon()).isZero();

    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      CommandResult result =
          CommandResult.runFlette("server", "run", "--home", server.getHome().toString());

      assertThat(result.exitCode()).isEqualTo(1);
      assertThat(result.errorOutput()).contains("127.0.0.1:" + port, "in use").hasLineCount(1);
      assertThat(server.runFlette("health").errorOutput()).contains("last failed with", "in use");
    }
  }

  @Test
  void waitsForADaemonThatIsStarting() throws IOException {
    assertThat(first.stopDaemon()).isZero();
    CommandResult status = first.runFlette("status");
    assertThat(status.exitCode()).isEqualTo(1);
    assertThat(status.errorOutput()).contains("no daemon is running");
    writeFile(first, "plan.txt", "saved while stopped");

    first.spawnProcess();
    first.runFlette("wait", "--until", "acknowledged", "--timeout", "120").requireSuccess();
    second.runFlette("wait", "--until", "synced", "--timeout", "120").requireSuccess();

    assertThat(listFiles(second)).containsExactly("plan.txt=saved while stopped");
  }
}
