package no.flette.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import no.flette.cli.api.HistoryRoutes;
import no.flette.cli.setup.CommandLoop;
import no.flette.core.PathKeys;
import no.flette.device.history.BackupRestore;
import no.flette.device.history.HistoryApi;
import no.flette.device.history.HistoryApi.RestoreStatus;
import no.flette.grid.FolderId;
import no.flette.grid.backup.BackupCatalog;
import no.flette.grid.backup.BackupMilestones;
import no.flette.grid.milestone.Milestone;
import no.flette.grid.trust.Names;
import no.flette.platform.Environment;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description = "Write a folder as it was at one time to a new directory. Needs no server.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class BackupRestoreCommand extends BackupReadCommand {
  private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(50);

  @Parameters(index = "1", paramLabel = "FOLDER", description = "The folder's name or ID.")
  String folder;

  @Option(
      names = "--at",
      paramLabel = "TIME",
      description = "A time such as '2027-01-07 14:30' or '2h'. Default: the last run.")
  @Nullable String time;

  @Option(
      names = "--milestone",
      paramLabel = "NAME",
      description = "A milestone's name or ID, instead of --at.")
  @Nullable String milestone;

  @Option(names = "--output", required = true, paramLabel = "OUT", description = "What to create.")
  Path output;

  @Option(
      names = "--path",
      paramLabel = "PATH",
      description = "Only this file or directory, by its path in the folder at that time.")
  String path = "";

  @Option(names = "--allow-partial", description = "Continue although changes are missing.")
  boolean allowsPartialView;

  @Override
  void runCommand() throws IOException {
    if (milestone != null && time != null) {
      throw createUsageError("--milestone excludes --at");
    }
    long timeMillis = time == null ? Long.MAX_VALUE : parseTimeMillis("--at", time, Instant.now());
    HistoryApi.Time source = new HistoryApi.Time(timeMillis, false, allowsPartialView);
    HistoryApi.Output target = HistoryRoutes.openOutput(output.toAbsolutePath().toString());
    String root = PathKeys.normalizePath(path).replaceAll("^\\.?/+|/+$", "");
    BackupCatalog catalog = loadCatalog(findFolder());
    catalog.listDamage(/* isRepaired= */ false).forEach(this::printWarning);
    if (milestone == null) {
      checkGap(catalog.findUnreadableRun(timeMillis));
    }
    String selector = milestone != null ? milestone : selectArchive(catalog, timeMillis);
    RestoreStatus status;
    try (CommandLoop loop = new CommandLoop();
        ProgressBar bar = createProgressBar()) {
      Environment environment = loop.getEventLoop().createEnvironment();
      status =
          loop.runOperation(() -> {
            HistoryApi.Restore restore =
                selector == null
                    ? BackupRestore.startRestore(environment, catalog, root, source, target)
                    : BackupRestore.startRestore(
                        environment, catalog, root, new HistoryApi.MilestoneName(selector), target);
            showProgress(environment.scheduler(), restore, bar);
            return restore.awaitCompletion();
          });
    }
    String name = catalog.getFolderName();
    status.warnings().forEach(this::printWarning);
    RestoreCommand.printSkippedPaths(this, name, status);
    if (status.totalCount() > 0) {
      printLine(
          "%s: %d restored, %d skipped"
              .formatted(name, status.restoredCount(), status.skippedCount()));
    }
    RestoreCommand.requireSuccess(status);
  }

  /** Returns the ID of the archive that has the tree of {@code timeMillis}, if no run has it. */
  private @Nullable String selectArchive(BackupCatalog catalog, long timeMillis)
      throws IOException {
    BackupMilestones milestones = new BackupMilestones(catalog);
    Milestone archive = milestones.findFinalArchive(timeMillis).orElse(null);
    if (archive == null) {
      return null;
    }
    if (milestones.lacksChangeOfPartialRun(timeMillis)) {
      if (allowsPartialView) {
        return null;
      }
      throw new IOException(
          "the folder was reopened after its archive, and no later run is complete; --allow-partial restores what they copied, and --milestone %s the archive"
              .formatted(archive.id()));
    }
    checkGap(
        Optional.of(
                "the folder was reopened after its archive, and the backup may lack any later change")
            .filter(_ -> milestones.precedesPartialRun(timeMillis)));
    checkGap(milestones.findGap(timeMillis));
    return archive.id();
  }

  private void checkGap(Optional<String> gap) throws IOException {
    if (gap.isPresent() && !allowsPartialView) {
      throw new IOException(gap.get() + "; --allow-partial restores the earlier tree");
    }
    gap.ifPresent(this::printWarning);
  }

  /** A retired folder and a later one can have the same name. */
  private FolderId findFolder() throws IOException {
    String name = Names.normalizeFolderName(folder.strip());
    List<FolderId> matches = new ArrayList<>();
    List<String> descriptions = new ArrayList<>();
    for (FolderId folderId : listReadableFolders()) {
      String storedName = readFolderName(folderId);
      descriptions.add(
          storedName.equals(folderId.toString())
              ? describeUnnamedFolder(folderId)
              : "%s ('%s')".formatted(folderId, storedName));
      if (storedName.equalsIgnoreCase(name) || folderId.toString().equals(name)) {
        matches.add(folderId);
      }
    }
    if (matches.size() != 1) {
      throw new IOException(
          "%d folders have the name '%s'; the backup has %s"
              .formatted(matches.size(), name, String.join(", ", descriptions)));
    }
    return matches.getFirst();
  }

  private String describeUnnamedFolder(FolderId folderId) throws IOException {
    return loadCatalog(folderId).isUnreadable()
        ? folderId + " (no volume is readable with this key)"
        : folderId + " (no run has finished)";
  }

  private static void showProgress(
      Scheduler scheduler, HistoryApi.Restore restore, ProgressBar bar) {
    RestoreCommand.showProgress(bar, restore.getStatus());
    scheduler.scheduleTask(PROGRESS_INTERVAL, () -> showProgress(scheduler, restore, bar));
  }
}
