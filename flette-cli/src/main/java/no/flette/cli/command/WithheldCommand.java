package no.flette.cli.command;

import java.io.IOException;
import java.util.List;
import no.flette.cli.api.DeviceClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "withheld",
    description = {
      "List, publish or discard the files that this device has withheld.",
      "They predate a join and the folder's history, so colleagues may have deleted or replaced them,",
      "or they were ignored until their rule ended without an edit. The latter are never discarded."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class WithheldCommand extends HomeCommand {
  static final class Action {
    @Option(names = "--publish", description = "Publish them. They overwrite no other version.")
    boolean isPublished;

    @Option(
        names = "--discard",
        description = "Delete them from this device. This cannot be undone.")
    boolean isDiscarded;
  }

  @Parameters(paramLabel = "FOLDER", description = "The folder's name.")
  String folderName;

  @ArgGroup @Nullable Action action;

  @Override
  void runCommand() throws IOException {
    DeviceClient client = createDeviceClient();
    List<String> paths = client.listWithheldPaths(folderName);
    if (action == null) {
      paths.forEach(this::printLine);
    } else {
      client.releaseWithheldFiles(folderName, action.isPublished);
      printLine(
          "%s %d file(s)".formatted(action.isDiscarded ? "discarded" : "queued", paths.size()));
    }
  }
}
