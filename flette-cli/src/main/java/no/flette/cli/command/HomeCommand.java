package no.flette.cli.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import no.flette.cli.api.DeviceClient;
import no.flette.cli.home.DeviceSettings;
import no.flette.cli.home.FolderPath;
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

  /** Returns the path in one of the device's folders that {@code argument} names. */
  final FolderPath resolveFolderPath(Path argument) throws IOException {
    return FolderPath.resolveArgument(
        DeviceSettings.readSettings(getHome()), List.of(Path.of("").toAbsolutePath()), argument);
  }

  /** Like {@link #resolveFolderPath}, but the folder may be archived or not joined. */
  final FolderPath resolveMilestonePath(Path argument) throws IOException {
    if (argument.isAbsolute() || argument.normalize().startsWith("..")) {
      return resolveFolderPath(argument);
    }
    FolderPath named = FolderPath.parseArgument(argument);
    Map<String, Path> roots = DeviceSettings.readSettings(getHome()).rootsByFolderName();
    Path localPath = Path.of(named.folder()).toAbsolutePath();
    boolean isJoined =
        roots.containsKey(named.folder())
            || (Files.exists(localPath) && roots.values().stream().anyMatch(localPath::startsWith));
    return !isJoined && createDeviceClient().listMilestoneFolders().contains(named.folder())
        ? named
        : resolveFolderPath(argument);
  }

  final DeviceClient createDeviceClient() {
    return new DeviceClient(getHome());
  }
}
