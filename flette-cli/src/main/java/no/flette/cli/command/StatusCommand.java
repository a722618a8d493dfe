package no.flette.cli.command;

import java.io.IOException;
import no.flette.device.DeviceApi.Status;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "status",
    description = "Show the reachable servers, and what is queued or blocked in each folder.")
final class StatusCommand extends HomeCommand {
  @Mixin JsonOption json = new JsonOption();

  @Override
  void runCommand() throws IOException {
    Status status = createDeviceClient().getStatus();
    printResult(json, status, StatusText.formatStatus(status));
  }
}
