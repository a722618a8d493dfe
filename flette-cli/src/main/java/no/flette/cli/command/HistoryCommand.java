package no.flette.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneId;
import no.flette.cli.home.FolderPath;
import no.flette.cli.home.Times;
import no.flette.device.history.HistoryApi;
import no.flette.device.history.HistoryApi.History;
import no.flette.device.history.HistoryApi.HistoryEntry;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "history",
    description = {
      "List the retained versions and deletes of a file, or those below a directory, newest first.",
      "Paths are absolute, relative to the current directory, or FOLDER/relative/path."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class HistoryCommand extends HomeCommand {
  @Parameters(paramLabel = "PATH", description = "A file or directory, which may be deleted.")
  Path path;

  @Option(
      names = "--limit",
      paramLabel = "COUNT",
      description = "List at most this many changes. Default: ${DEFAULT-VALUE}.")
  int limit = 1000;

  @Mixin JsonOption json = new JsonOption();

  @Override
  void runCommand() throws IOException {
    if (limit < 1 || limit > HistoryApi.MAX_HISTORY_LIMIT) {
      throw createUsageError(
          "--limit must be 1 to %d, found %d".formatted(HistoryApi.MAX_HISTORY_LIMIT, limit));
    }
    FolderPath target = resolveFolderPath(path);
    History history = createDeviceClient().readHistory(target.folder(), target.path(), limit);
    if (json.isEnabled) {
      printJson(history);
      return;
    }
    if (history.versions().isEmpty()) {
      printLine("no retained version of " + target);
    }
    history.versions().forEach(entry -> printLine(formatEntry(entry, history.path())));
    if (history.omittedCount() > 0) {
      printLine("%d older changes are not shown; raise --limit".formatted(history.omittedCount()));
    }
    history.problems().forEach(problem -> printLine("partial view: " + problem));
  }

  private static String formatEntry(HistoryEntry entry, String root) {
    return "%s  %-24s  %-8s  %-4s  %17s  servers %s%s"
        .formatted(
            Times.formatTime(entry.timeMillis(), ZoneId.systemDefault()),
            entry.version(),
            entry.device(),
            entry.isLive() ? "live" : "",
            entry.kind().equals("file") ? entry.size() + " bytes" : entry.kind(),
            String.join(",", entry.servers().stream().map(String::valueOf).toList()),
            entry.sourcePath() != null
                ? "  " + entry.sourcePath() + " -> " + entry.path()
                : entry.path().equals(root) ? "" : "  " + entry.path());
  }
}
