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
      defaultValue = "${env:FLETTE_HOME}",
      paramLabel = "DIR",
      description = "The home directory. Default: the variable FLETTE_HOME.")
  Path homeDirectory;

  final Home getHome() {
    return new Home(homeDirectory);
  }

  final DeviceClient createDeviceClient() {
    return new DeviceClient(getHome());
  }
}
