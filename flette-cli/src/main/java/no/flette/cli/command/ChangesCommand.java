package no.flette.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.Map;
import no.flette.cli.home.FolderPath;
import no.flette.cli.home.Sizes;
import no.flette.cli.home.Times;
import no.flette.device.history.ChangePage;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "changes",
    sortOptions = false,
    description = {
      "List what has changed in a folder or directory, newest first.",
      "A file has one row, and so has an import, a directory rename or a mass delete."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class ChangesCommand extends HomeCommand {
  @Parameters(paramLabel = "PATH", description = "A folder, or a directory or file in it.")
  Path path;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description =
          "A time such as '2027-01-07 14:30', '14:30' or '2h'. Default: ${DEFAULT-VALUE}.")
  String since = "7d";

  @Option(names = "--until", paramLabel = "TIME", description = "Omit later changes.")
  @Nullable String until;

  @Option(names = "--device", paramLabel = "NAME", description = "Only this device's changes.")
  String device = "";

  @Option(
      names = "--search",
      paramLabel = "TEXT",
      description = "Words or patterns such as '*.dwg' that a present or former path must match.")
  String searchText = "";

  @Option(names = "--expand", description = "List each file of an import or mass delete.")
  boolean isExpanded;

  @Option(
      names = "--limit",
      paramLabel = "COUNT",
      description = "The number of rows of a page. Default: ${DEFAULT-VALUE}.")
  int limit = 100;

  @Option(
      names = "--after",
      paramLabel = "CURSOR",
      description = "List the next page of an earlier command, with that command's filters.")
  String cursor = "";

  @Mixin JsonOption json = new JsonOption();

  @Override
  void runCommand() throws IOException {
    if (limit < 1 || limit > ChangePage.MAX_ROW_COUNT) {
      throw createUsageError(
          "--limit must be 1 to %d, found %d".formatted(ChangePage.MAX_ROW_COUNT, limit));
    }
    HistoryTimeOption sinceTime = new HistoryTimeOption(this, "--since", since);
    HistoryTimeOption untilTime =
        until == null ? null : new HistoryTimeOption(this, "--until", until);
    FolderPath target = resolveFolderPath(path);
    Map<String, String> parameters = new HashMap<>();
    parameters.put("folder", target.folder());
    parameters.put("path", target.path());
    parameters.put("device", device);
    parameters.put("search", searchText);
    parameters.put("expand", Boolean.toString(isExpanded));
    parameters.put("limit", Integer.toString(limit));
    parameters.put("after", cursor);
    long sinceMillis = Math.max(0, sinceTime.resolveMillis(target.folder()));
    parameters.put("since_millis", Long.toString(sinceMillis));
    if (untilTime != null) {
      long untilMillis = untilTime.resolveMillis(target.folder());
      if (untilMillis < sinceMillis) {
        throw createUsageError("--until '%s' is before --since '%s'".formatted(until, since));
      }
      parameters.put("until_millis", Long.toString(untilMillis));
    }
    ChangePage page =
        createDeviceClient().sendLongRequest("GET", "changes", parameters, ChangePage.class);
    if (json.isEnabled) {
      printJson(page);
      return;
    }
    if (page.changes().isEmpty()) {
      printLine("no matching changes in " + target);
    }
    page.changes().forEach(row -> printLine(formatRow(page.folder(), row)));
    if (page.nextCursor() != null) {
      printLine("for older changes, add --after " + page.nextCursor());
    }
    page.problems().forEach(problem -> printLine("partial view: " + problem));
  }

  private static String formatRow(String folder, ChangePage.Row row) {
    String suffix = row.isDirectory() ? "/" : "";
    String path = row.path().isEmpty() ? "in " + folder : row.path() + suffix;
    String subject =
        switch (row.action()) {
          case IMPORTED ->
              "%s  (%d files, %s)".formatted(path, row.fileCount(), Sizes.formatBytes(row.size()));
          case MASS_DELETED -> "%s  (%d files)".formatted(path, row.fileCount());
          default ->
              row.formerPath() == null
                  ? path
                  : "%s  (was %s%s)".formatted(path, row.formerPath(), suffix);
        };
    String state =
        switch (row.action()) {
          case MASS_DELETED -> "";
          case DELETED -> row.isPresent() ? "  (exists now)" : "";
          default -> row.isPresent() ? "" : "  (deleted since)";
        };
    return "%s  %-12s  %-12s  %s%s"
        .formatted(
            Times.formatTime(row.timeMillis(), ZoneId.systemDefault()),
            row.device(),
            row.action().toString().replace('_', ' '),
            subject,
            state);
  }
}
