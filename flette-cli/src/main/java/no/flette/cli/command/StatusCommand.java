package no.flette.cli.command;

import java.io.IOException;
import no.flette.device.DeviceApi.Status;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description = "Show the reachable servers, and what is queued or blocked in each folder.")
final class StatusCommand extends HomeCommand {
  @Option(names = "--json", description = "Print JSON.")
  boolean isJson;

  @Override
  void runCommand() throws IOException {
    Status status = createDeviceClient().getStatus();
    if (isJson) {
      printJson(status);
    } else {
      StatusText.formatStatus(status).forEach(this::printLine);
    }
  }
}
