package no.flette.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import no.flette.cli.api.WaitCondition;
import no.flette.cli.home.FolderPath;
import no.flette.device.disk.DiscardedFiles;
import no.flette.device.engine.ChangeDiscarder;
import no.flette.platform.Errors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "discard",
    description = {
      "Discard edits and new files in a folder that is read-only on this device.",
      "They move to .flette/discarded, and the folder's versions are downloaded again."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class DiscardCommand extends HomeCommand {
  private static final Duration RESTART_TIMEOUT = Duration.ofSeconds(15);

  @Parameters(paramLabel = "PATH", description = "A file, a directory or a folder.")
  Path path;

  @Override
  void runCommand() throws IOException {
    FolderPath target = resolveFolderPath(path);
    ChangeDiscarder.Result result =
        createDeviceClient()
            .sendRequest(
                "POST",
                "discard",
                Map.of("folder", target.folder(), "path", target.path()),
                ChangeDiscarder.Result.class);
    result
        .discardedPaths()
        .forEach(discarded -> printLine("discarded " + new FolderPath(target.folder(), discarded)));
    result
        .failuresByPath()
        .forEach((skipped, reason) ->
            printLine("skipped %s/%s: %s".formatted(target.folder(), skipped, reason)));
    printLine(
        result.discardedPaths().isEmpty()
            ? "nothing was discarded at " + target
            : "the discarded files are in %s/%s for %d days"
                .formatted(
                    target.folder(), result.backupDirectory(), DiscardedFiles.RETENTION.toDays()));
    if (result.isRestarting()) {
      awaitRestart();
    }
    if (!result.failuresByPath().isEmpty()) {
      throw new IOException(result.failuresByPath().size() + " change(s) were not discarded");
    }
  }

  /** The discarded commit holds the wait until the restart. Other queued changes may outlast it. */
  private void awaitRestart() {
    printLine("a change was already signed, so the daemon restarts and rebuilds its index");
    try {
      createDeviceClient().waitForStatus(WaitCondition.ACKNOWLEDGED, RESTART_TIMEOUT);
    } catch (IOException error) {
      printLine("warning: " + Errors.describeError(error));
    }
  }
}
