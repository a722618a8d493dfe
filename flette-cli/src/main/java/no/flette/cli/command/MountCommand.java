package no.flette.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import no.flette.cli.mount.FolderMount;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "mount",
    description = {
      "Show all files of a folder at a mount point, and download each when it is opened.",
      "Needs Linux and FUSE. Runs until it is stopped or unmounted."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class MountCommand extends HomeCommand {
  @Parameters(index = "0", paramLabel = "FOLDER", description = "A folder with files on demand.")
  String folder;

  @Parameters(index = "1", paramLabel = "DIR", description = "An empty or new directory.")
  Path mountPoint;

  @Option(
      names = "--library",
      defaultValue = FolderMount.DEFAULT_LIBRARY,
      paramLabel = "FILE",
      description = "The name or path of libfuse 3.12 or later. Default: ${DEFAULT-VALUE}.")
  String libraryName;

  @Override
  void runCommand() throws IOException {
    FolderMount.runMount(
        getHome(),
        folder,
        mountPoint,
        libraryName,
        () -> printLine("%s is mounted at %s".formatted(folder, mountPoint)),
        this::printWarning);
  }
}
