package no.flette.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import no.flette.cli.api.DeviceClient;
import no.flette.cli.home.DeviceSettings;
import no.flette.cli.home.FolderPath;
import no.flette.device.history.UndoStatus;
import no.flette.device.history.UndoStatus.PathOutcome;
import no.flette.platform.Errors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "undo",
    sortOptions = false,
    description = {
      "Revert one device's edits, creations, renames and deletes, as new versions.",
      "Files that other devices have changed since stay as they are, and are listed."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class UndoCommand extends HomeCommand {
  private record Result(String device, boolean isDryRun, List<UndoStatus> folders) {}

  @Parameters(
      paramLabel = "FOLDER",
      arity = "0..1",
      description = "Default: the folder of the current directory, or the device's only folder.")
  @Nullable Path folder;

  @Option(
      names = "--device",
      required = true,
      paramLabel = "NAME",
      description = "The device whose changes are reverted. It may be revoked.")
  String device;

  @Option(
      names = "--since",
      required = true,
      paramLabel = "TIME",
      description = "A time such as '2027-01-07 14:30', '14:30' or '2h'.")
  String time;

  @Option(
      names = "--all-folders",
      description = "Undo in every folder that this device has joined.")
  boolean isForAllFolders;

  @Option(names = "--dry-run", description = "List the changes, and make none.")
  boolean isDryRun;

  @Mixin JsonOption json = new JsonOption();

  @Override
  void runCommand() throws IOException {
    HistoryTimeOption since = new HistoryTimeOption(this, "--since", time);
    List<UndoStatus> statuses = new ArrayList<>();
    for (String folderName : listFolders()) {
      UndoStatus status;
      try {
        status = runUndo(folderName, since.resolveMillis(folderName));
      } catch (IOException error) {
        status =
            new UndoStatus(
                "",
                folderName,
                true,
                new UndoStatus.Counts(0, 0, 0, 0, 0, 0),
                List.of(),
                Errors.describeError(error));
      }
      statuses.add(status);
      if (!json.isEnabled) {
        printStatus(status);
      }
    }
    if (json.isEnabled) {
      printJson(new Result(device, isDryRun, statuses));
    }
    List<String> problems =
        statuses.stream().flatMap(status -> findProblem(status).stream()).toList();
    if (!problems.isEmpty()) {
      throw new IOException(String.join("; ", problems));
    }
  }

  private List<String> listFolders() throws IOException {
    Map<String, Path> roots = DeviceSettings.readSettings(getHome()).rootsByFolderName();
    if (folder != null) {
      FolderPath target = resolveFolderPath(folder);
      if (isForAllFolders || !target.path().isEmpty()) {
        throw createUsageError("give either one whole folder or --all-folders");
      }
      return List.of(target.folder());
    }
    if (isForAllFolders || roots.size() == 1) {
      return List.copyOf(roots.keySet());
    }
    Path workingDirectory = Path.of("").toRealPath();
    if (roots.values().stream().noneMatch(workingDirectory::startsWith)) {
      throw createUsageError("give --all-folders or one of the folders " + roots.keySet());
    }
    return List.of(resolveFolderPath(workingDirectory).folder());
  }

  private UndoStatus runUndo(String folderName, long sinceMillis) throws IOException {
    DeviceClient client = createDeviceClient();
    UndoStatus status =
        client.sendRequest(
            "POST",
            "undo",
            Map.of(
                "folder",
                folderName,
                "device",
                device,
                "since_millis",
                Long.toString(sinceMillis),
                "dry_run",
                Boolean.toString(isDryRun)),
            UndoStatus.class);
    while (!status.isDone()) {
      status =
          client.sendRequest(
              "GET", "undo", Map.of("folder", folderName, "id", status.id()), UndoStatus.class);
    }
    return status;
  }

  private void printStatus(UndoStatus status) {
    for (PathOutcome path : status.paths()) {
      FolderPath source = new FolderPath(status.folder(), path.path());
      if (isDryRun || path.reason() != null) {
        printLine(
            switch (path.outcome()) {
              case RESTORED -> "would restore " + source;
              case REMOVED -> "would remove " + source;
              case RENAMED ->
                  "would rename %s to %s/%s".formatted(source, status.folder(), path.targetPath());
              case CHANGED_SINCE -> "kept %s: %s".formatted(source, path.reason());
              case SKIPPED -> "skipped %s: %s".formatted(source, path.reason());
            });
      }
    }
    UndoStatus.Counts counts = status.counts();
    if (status.error() == null || !status.paths().isEmpty()) {
      printLine(
          "%s: %d restored, %d removed, %d renamed, %d changed since, %d skipped%s"
              .formatted(
                  status.folder(),
                  counts.restored(),
                  counts.removed(),
                  counts.renamed(),
                  counts.changedSince(),
                  counts.skipped(),
                  isDryRun ? " (dry run; nothing was changed)" : ""));
    }
  }

  private static Optional<String> findProblem(UndoStatus status) {
    long skippedCount = status.counts().skipped();
    return Optional.ofNullable(status.error())
        .or(() ->
            skippedCount == 0
                ? Optional.empty()
                : Optional.of(skippedCount + " paths were skipped"))
        .map(problem -> status.folder() + ": " + problem);
  }
}
