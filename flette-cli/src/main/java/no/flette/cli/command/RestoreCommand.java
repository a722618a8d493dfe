package no.flette.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import no.flette.cli.api.DeviceClient;
import no.flette.cli.home.DeviceSettings;
import no.flette.cli.home.FolderPath;
import no.flette.cli.home.Times;
import no.flette.device.history.HistoryApi.RestoreStatus;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description = {
      "Restore a file or a directory as new versions, or write it elsewhere.",
      "Open files and unpublished changes stay as they are."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class RestoreCommand extends HomeCommand {
  @Parameters(paramLabel = "PATH", description = "A file or directory, which may be deleted.")
  Path path;

  @Option(names = "--version", paramLabel = "ID", description = "An ID from 'flette history'.")
  @Nullable String version;

  @Option(
      names = "--at",
      paramLabel = "TIME",
      description = "A time such as '2027-01-07 14:30', '2027-01-07T13:30:00Z', '14:30' or '2h'.")
  @Nullable String time;

  @Option(
      names = "--milestone",
      paramLabel = "NAME",
      description = "A name or ID from 'flette milestone list'.")
  @Nullable String milestone;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "Write to this new file or directory, and leave the folder as it is.")
  @Nullable Path output;

  @Option(
      names = "--missing-only",
      description = "With --at or --milestone: restore only deleted paths.")
  boolean isMissingOnly;

  @Option(
      names = "--allow-partial",
      description = "With --at: continue although too few servers answer for a complete history.")
  boolean allowsPartialView;

  @Option(
      names = "--remove-new",
      description =
          "With --at or --milestone: also delete the paths created since. They stay in the history.")
  boolean removesNewPaths;

  @Option(
      names = "--dry-run",
      description = "With --at or --milestone: list the changes, and make none.")
  boolean isDryRun;

  @Override
  void runCommand() throws IOException {
    Map<String, String> parameters = new LinkedHashMap<>();
    String source = addSource(parameters);
    FolderPath target = milestone == null ? resolveFolderPath(path) : resolveMilestonePath(path);
    if (output == null
        && !DeviceSettings.readSettings(getHome())
            .rootsByFolderName()
            .containsKey(target.folder())) {
      throw new IOException(
          "folder '%s' has no working copy on this device; add --output"
              .formatted(target.folder()));
    }
    parameters.put("folder", target.folder());
    parameters.put("path", target.path());
    if (output != null) {
      parameters.put("output", output.toAbsolutePath().toString());
    }
    RestoreStatus status = runRestore(target.folder(), parameters);
    status.warnings().forEach(warning -> printLine("warning: " + warning));
    status
        .planned()
        .forEach(change ->
            printLine(
                "would %s %s/%s"
                    .formatted(
                        change.isRemoval() ? "remove" : "restore",
                        target.folder(),
                        change.path())));
    printSkippedPaths(this, target.folder(), status);
    if (status.totalCount() > 0) {
      printLine(
          "%s %s: %d restored,%s %d unchanged, %d skipped%s"
              .formatted(
                  target,
                  source,
                  status.restoredCount(),
                  removesNewPaths ? " " + status.removedCount() + " removed," : "",
                  status.unchangedCount(),
                  status.skippedCount(),
                  isDryRun ? " (dry run; nothing was changed)" : ""));
    }
    requireSuccess(status);
  }

  static void printSkippedPaths(BaseCommand command, String folder, RestoreStatus status) {
    status
        .skipped()
        .forEach(skipped ->
            command.printLine(
                "skipped %s/%s: %s".formatted(folder, skipped.path(), skipped.reason())));
  }

  static void showProgress(ProgressBar bar, RestoreStatus status) {
    long doneCount =
        status.restoredCount()
            + status.removedCount()
            + status.unchangedCount()
            + status.skippedCount();
    bar.showProgress(
        doneCount,
        status.totalCount(),
        status.totalCount() == 0 ? "reading the history" : doneCount + "/" + status.totalCount());
  }

  static void requireSuccess(RestoreStatus status) throws IOException {
    if (status.error() != null) {
      throw new IOException(status.error());
    }
    if (status.skippedCount() > 0) {
      throw new IOException(
          "%d of %d paths were not restored; %s: %s"
              .formatted(
                  status.skippedCount(),
                  status.totalCount(),
                  status.skipped().getFirst().path(),
                  status.skipped().getFirst().reason()));
    }
  }

  /** Adds the parameters that select the source, and returns their description. */
  private String addSource(Map<String, String> parameters) throws IOException {
    if (version != null
        && time == null
        && milestone == null
        && !(isMissingOnly || allowsPartialView || removesNewPaths || isDryRun)) {
      parameters.put("version", version.strip());
      return "version " + version.strip();
    }
    if (version != null || (time == null) == (milestone == null)) {
      throw createUsageError(
          "give either --version, or --at with its options, or --milestone with its options");
    }
    if (removesNewPaths && (isMissingOnly || allowsPartialView || output != null)) {
      throw createUsageError("--remove-new excludes --missing-only, --allow-partial and --output");
    }

    parameters.put("missing_only", Boolean.toString(isMissingOnly));

    parameters.put("remove_new", Boolean.toString(removesNewPaths));
    parameters.put("dry_run", Boolean.toString(isDryRun));
    if (time == null) {
      parameters.put("milestone", Objects.requireNonNull(milestone));
      return "of milestone '" + milestone + "'";
    }
    long timeMillis =
        new HistoryTimeOption(this, "--at", time).resolveMillis(resolveFolderPath(path).folder());
    parameters.put("time_millis", Long.toString(timeMillis));
    parameters.put("allow_partial", Boolean.toString(allowsPartialView));
    return "at " + Times.formatTime(timeMillis, ZoneId.systemDefault());
  }

  private RestoreStatus runRestore(String folder, Map<String, String> parameters)
      throws IOException {
    DeviceClient client = createDeviceClient();
    RestoreStatus status = client.sendRequest("POST", "restore", parameters, RestoreStatus.class);
    Map<String, String> query = Map.of("folder", folder, "id", status.id());
    try (ProgressBar bar = createProgressBar()) {
      while (!status.isDone()) {
        showProgress(bar, status);
        status = client.sendRequest("GET", "restore", query, RestoreStatus.class);
      }
    }
    return status;
  }
}
