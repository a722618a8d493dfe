package no.flette.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import no.flette.cli.home.DeviceSettings;
import no.flette.cli.home.FolderPath;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "resolve",
    description = {
      "Keep one version of a conflict and replace the others shown here, on every device.",
      "Paths are absolute, relative to the current directory, or FOLDER/relative/path."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class ResolveCommand extends HomeCommand {
  @Parameters(paramLabel = "PATH", description = "The file in conflict.")
  Path path;

  @Option(
      names = "--keep",
      required = true,
      paramLabel = "FILE",
      description = "The version to keep: PATH itself or a conflict copy. Its file name suffices.")
  Path keepFile;

  @Override
  void runCommand() throws IOException {
    DeviceSettings settings = DeviceSettings.readSettings(getHome());
    Path currentDirectory = Path.of("").toAbsolutePath();
    FolderPath conflict = FolderPath.resolveArgument(settings, List.of(currentDirectory), path);
    Path root = Objects.requireNonNull(settings.rootsByFolderName().get(conflict.folder()));
    // Copies are beside the file in conflict, so a bare name is looked up there first.
    Path conflictDirectory = root.resolve(conflict.path()).resolveSibling("");
    FolderPath kept =
        FolderPath.resolveArgument(
            settings, List.of(conflictDirectory, currentDirectory, root), keepFile);
    if (!kept.folder().equals(conflict.folder())) {
      throw new IOException("--keep %s is not in the folder of %s".formatted(kept, conflict));
    }
    createDeviceClient().resolveConflict(conflict.folder(), conflict.path(), kept.path());
    printLine("resolved %s, keeping %s".formatted(conflict, kept));
  }
}
