package no.flette.cli.command;

import java.io.IOException;
import picocli.CommandLine.Command;

@Command(name = "resume", description = "Restore the device's network traffic after a pause.")
final class ResumeCommand extends HomeCommand {
  @Override
  void runCommand() throws IOException {
    createDeviceClient().setPaused(false);
    printLine("resumed");
  }
}
