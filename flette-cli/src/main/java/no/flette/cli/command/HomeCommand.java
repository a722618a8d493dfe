package no.flette.cli.command;

import java.nio.file.Path;
import no.flette.cli.api.DeviceClient;
import no.flette.cli.home.Home;
import picocli.CommandLine.Option;

/** A command that acts on one node's home. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
abstract class HomeCommand extends BaseCommand {
  @Option(
      names = "--home",
      required = true,
      paramLabel = "DIR",
      description = "The node's home directory, such as CLUSTER/devices/d000.")
  Path homeDirectory;

  final Home getHome() {
    return new Home(homeDirectory);
  }

  final DeviceClient createDeviceClient() {
    return new DeviceClient(getHome());
  }
}
