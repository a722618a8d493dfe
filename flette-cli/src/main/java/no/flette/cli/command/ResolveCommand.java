package no.flette.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import no.flette.cli.home.DeviceSettings;
import no.flette.cli.home.FolderPath;
import no.flette.cli.home.Times;
import no.flette.core.PathKeys;
import no.flette.device.DeviceApi.Conflict;
import no.flette.device.DeviceApi.ConflictVersion;
import no.flette.platform.Errors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "resolve",
    description = {
      "Keep one version of a conflict and replace the others shown here, on every device.",
      "With a rule instead of --keep, do that for every conflict at or below PATH.",
      "Paths are absolute, relative to the current directory, or FOLDER/relative/path."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class ResolveCommand extends HomeCommand {
  static final class Choice {
    @Option(
        names = "--keep",
        paramLabel = "FILE",
        description =
            "The version to keep: PATH itself or a conflict copy. Its file name suffices.")
    @Nullable Path keepFile;

    @ArgGroup(multiplicity = "1")
    ConflictRule rule;
  }

  @Parameters(
      paramLabel = "PATH",
      description = "The file in conflict or, with a rule, a directory or folder.")
  Path path;

  @ArgGroup(multiplicity = "1")
  Choice choice;

  @Option(names = "--dry-run", description = "With a rule: list its choices, and change nothing.")
  boolean isDryRun;

  @Override
  void runCommand() throws IOException {
    if (choice.keepFile == null) {
      applyRule(resolveFolderPath(path));
    } else if (isDryRun) {
      throw createUsageError("--dry-run needs --keep-newest, --keep-oldest or --keep-device");
    } else {
      keepFile(choice.keepFile);
    }
  }

  private void applyRule(FolderPath root) throws IOException {
    List<Conflict> conflicts =
        createDeviceClient().listConflicts().stream()
            .filter(conflict ->
                conflict.folder().equals(root.folder())
                    && PathKeys.isWithin(conflict.path(), root.path()))
            .toList();
    int resolvedCount = 0;
    for (Conflict conflict : conflicts) {
      FolderPath conflictPath = new FolderPath(conflict.folder(), conflict.path());
      try {
        ConflictVersion kept = choice.rule.selectVersion(conflict.versions());
        createDeviceClient().keepVersion(conflict, kept, isDryRun);
        resolvedCount++;
        printLine(
            "%s: keeping the version by %s of %s"
                .formatted(
                    conflictPath,
                    kept.device(),
                    Times.formatTime(kept.timeMillis(), ZoneId.systemDefault())));
      } catch (IOException error) {
        printLine("skipped %s: %s".formatted(conflictPath, Errors.describeError(error)));
      }
    }
    printLine(
        "%s %d of %d conflicts in %s"
            .formatted(
                isDryRun ? "would resolve" : "resolved", resolvedCount, conflicts.size(), root));
    if (resolvedCount < conflicts.size()) {
      throw new IOException(
          "%d conflict(s) were skipped".formatted(conflicts.size() - resolvedCount));
    }
  }

  private void keepFile(Path keepFile) throws IOException {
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
