package no.flette.cli.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import no.flette.cli.api.LocalApiClient;
import no.flette.cli.api.LocalApiServer;
import no.flette.cli.api.LoopBridge;
import no.flette.device.DeviceApi.FolderStatus;
import no.flette.device.DeviceApi.Status;
import no.flette.grid.proto.ServerStatus;
import org.junit.jupiter.api.Test;

class MonitorTest {
  @Test
  void escapesAFolderNameAndOmitsFileNames() {
    FolderStatus folder =
        new FolderStatus(
            1,
            2,
            3,
            4,
            5,
            List.of("secret.rvt is shared"),
            List.of(),
            0,
            List.of(),
            List.of(),
            List.of());
    Report report =
        NodeReports.describeDevice(new Status(10, 12, false, Map.of("Ø\"} 1\\", folder)));

    assertThat(report.formatMetrics().lines())
        .contains("flette_folder_conflicts{folder=\"Ø\\\"} 1\\\\\"} 3");
    assertThat(report.getProblems()).singleElement().asString().doesNotContain("secret");
  }

  @Test
  void reportsAFullServerAndTooFewServers() {
    assertThat(
            NodeReports.describeServer(ServerStatus.newBuilder().setIsFull(true).build())
                .getProblems())
        .containsExactly("the disk is full");
    assertThat(NodeReports.describeDevice(new Status(9, 12, false, Map.of())).getProblems())
        .containsExactly("9 servers are reachable, and a save needs 10");
  }

  @Test
  void reportsAStalledEventLoop() throws IOException {
    List<Runnable> tasks = Collections.synchronizedList(new ArrayList<>());
    Monitor monitor =
        new Monitor(
            new LoopBridge(tasks::add),
            () -> CompletableFuture.completedFuture(new Report()),
            null);
    try (LocalApiServer server = LocalApiServer.startServer(monitor.createRoutes())) {
      assertThat(
              new LocalApiClient(server.getEndpoint())
                  .sendRequest(
                      "GET", "health", Map.of(), Duration.ofMinutes(1), Monitor.Health.class))
          .isEqualTo(
              new Monitor.Health(false, List.of("the node did not answer within 5 seconds")));
    }
  }
}
