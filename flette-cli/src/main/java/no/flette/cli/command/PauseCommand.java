package no.flette.cli.command;

import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
    name = "pause",
    description = {
      "Cut the device's network traffic.",
      "Local changes are still captured and queued. The setting survives a restart."
    })
final class PauseCommand extends HomeCommand {
  @Override
  void runCommand() throws IOException {
    createDeviceClient().setPaused(true);
    printLine("paused");
  }
}
