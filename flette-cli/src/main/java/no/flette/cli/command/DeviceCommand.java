package no.flette.cli.command;

import java.io.IOException;
import no.flette.cli.daemon.Daemon;
import no.flette.cli.daemon.DeviceNode;
import picocli.CommandLine.Command;

@Command(
    name = "device",
    description = "Run a device's daemon.",
    subcommands = DeviceCommand.Run.class)
final class DeviceCommand {
  private DeviceCommand() {}

  @Command(
      name = "run",
      description = {
        "Run the device in the foreground until SIGTERM or SIGINT.",
        "Prints a line containing 'ready' when it is serving. Reads DIR/device.conf."
      })
  static final class Run extends HomeCommand {
    @Override
    void runCommand() throws IOException {
      Daemon.runNode(getHome(), DeviceNode.load(getHome()), this::printLine);
    }
  }
}
