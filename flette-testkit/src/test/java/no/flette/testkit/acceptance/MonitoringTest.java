package no.flette.testkit.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import no.flette.cli.home.NodeKind;
import no.flette.testkit.process.ClusterNode;
import no.flette.testkit.process.CommandResult;
import org.junit.jupiter.api.Test;

/** Health checks and metrics of real daemons. */
class MonitoringTest extends SharedClusterTest {
  @Test
  void reportsTheHealthOfADevice() throws IOException {
    assertThat(first.runFlette("health").requireSuccess()).isEqualTo("healthy\n");
    first.getClient().setPaused(true);

    assertThat(first.runFlette("health"))
        .isEqualTo(new CommandResult(1, "", "flette: unhealthy: syncing is paused\n"));
    assertThat(first.runFlette("metrics").requireSuccess().lines())
        .contains("flette_healthy 0", "flette_folder_queued_changes{folder=\"a\"} 0");
  }

  @Test
  void servesTheMetricsOfAServerOnTheConfiguredPort() throws IOException, InterruptedException {
    ClusterNode server = cluster.getServers().getLast();
    Path configFile = server.getHome().getConfigFile(NodeKind.SERVER);
    String config = Files.readString(configFile);
    server.killDaemon();
    try {
      int port;
      try (ServerSocket occupant = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"))) {
        port = occupant.getLocalPort();
        Files.writeString(configFile, config + "metrics_listen = " + port + "\n");
        server.startDaemon();
        CommandResult health = CommandResult.runFlette("health", "--home=" + server.getHome());
        assertThat(health.exitCode()).isEqualTo(1);
        assertThat(health.toString())
            .contains("metrics_listen: cannot listen on 127.0.0.1:" + port);
        server.killDaemon();
      }
      server.startDaemon();
      String home = "--home=" + server.getHome();
      cluster.waitUntil(
          "the server is healthy",
          TIMEOUT,
          () -> CommandResult.runFlette("health", home).exitCode() == 0);

      assertThat(sendRequest(port, "/health").statusCode()).isEqualTo(200);
      assertThat(sendRequest(port, "/metrics").body().lines()).contains("flette_server_full 0");
      assertThat(sendRequest(port, "/api/v1/health").statusCode()).isEqualTo(404);
    } finally {
      Files.writeString(configFile, config);
    }
  }

  @Test
  void reloadReportsABusyMetricsPortAndBindsItOnceItIsFree()
      throws IOException, InterruptedException {
    Path configFile = first.getHome().getConfigFile(NodeKind.DEVICE);
    String config = Files.readString(configFile);
    try {
      int port;
      try (ServerSocket occupant = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"))) {
        port = occupant.getLocalPort();
        Files.writeString(configFile, config + "metrics_listen = " + port + "\n");
        CommandResult reload = first.runFlette("reload");
        assertThat(reload.exitCode()).isEqualTo(1);
        assertThat(reload.toString())
            .contains("metrics_listen: cannot listen on 127.0.0.1:" + port);
        first.runFlette("status").requireSuccess();
      }
      first.runFlette("reload").requireSuccess();

      assertThat(sendRequest(port, "/metrics").statusCode()).isEqualTo(200);
    } finally {
      Files.writeString(configFile, config);
      first.runFlette("reload").requireSuccess();
    }
  }

  private static HttpResponse<String> sendRequest(int port, String path)
      throws IOException, InterruptedException {
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(
          HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path)).build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }
}
