package no.flette.cli.command;

import java.io.IOException;
import no.flette.cli.daemon.Node;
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
  static final class Run extends RunCommand {
    @Override
    Node loadNode() throws IOException {
      return PendingNode.loadDevice(getHome());
    }
  }
}
