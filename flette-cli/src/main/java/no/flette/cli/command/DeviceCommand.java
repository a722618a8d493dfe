package no.flette.cli.command;

import java.io.IOException;
import no.flette.cli.daemon.Daemon;
import no.flette.cli.daemon.PendingNode;
import picocli.CommandLine.Command;

@Command(
    name = "device",
    description = "Set up a device and run its daemon.",
    subcommands = {InitCommands.InitDevice.class, DeviceCommand.Run.class})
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
      Daemon.runNode(getHome(), PendingNode.loadDevice(getHome()), this::printLine);
    }
  }
}
