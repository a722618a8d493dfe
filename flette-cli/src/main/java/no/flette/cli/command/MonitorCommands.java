package no.flette.cli.command;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import no.flette.cli.api.LocalApiClient;
import no.flette.cli.monitor.Monitor;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The commands that query the daemon of a server or a device for monitoring. */
final class MonitorCommands {
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(15);

  private MonitorCommands() {}

  @Command(
      name = "health",
      description = "Check a server or device. Exit with 1 if it is unhealthy.")
  static final class Health extends HomeCommand {
    @Mixin JsonOption json = new JsonOption();

    @Override
    void runCommand() throws IOException {
      Monitor.Health health =
          LocalApiClient.findInHome(getHome())
              .sendRequest("GET", "health", Map.of(), RESPONSE_TIMEOUT, Monitor.Health.class);
      if (json.isEnabled) {
        printJson(health);
      } else if (health.isHealthy()) {
        printLine("healthy");
      }
      if (!health.isHealthy()) {
        throw new IOException("unhealthy: " + String.join("; ", health.problems()));
      }
    }
  }

  @Command(name = "metrics", description = "Print the Prometheus metrics of a server or device.")
  static final class Metrics extends HomeCommand {
    @Override
    void runCommand() throws IOException {
      LocalApiClient.findInHome(getHome())
          .sendRequest("GET", "metrics", Map.of(), RESPONSE_TIMEOUT, Monitor.Metrics.class)
          .text()
          .lines()
          .forEach(this::printLine);
    }
  }
}
