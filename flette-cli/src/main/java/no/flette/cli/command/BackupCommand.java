package no.flette.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import no.flette.cli.home.Sizes;
import no.flette.cli.home.Times;
import no.flette.cli.setup.BackupRunner;
import no.flette.cli.setup.CommandLoop;
import no.flette.cli.setup.GridConnection;
import no.flette.grid.FolderId;
import no.flette.grid.backup.BackupCatalog;
import no.flette.grid.backup.BackupMilestones;
import no.flette.grid.backup.BackupVerifier;
import no.flette.grid.backup.BackupWriter;
import no.flette.grid.trust.FolderAccess;
import no.flette.grid.trust.FolderInfo;
import no.flette.grid.trust.Identity;
import no.flette.grid.trust.Membership;
import no.flette.platform.Errors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description = "Keep an encrypted copy of folders and their history outside the grid.",
    subcommands = {BackupCommand.Run.class, BackupCommand.Verify.class, BackupRestoreCommand.class})
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class BackupCommand {
  private BackupCommand() {}

  @Command(
      name = "run",
      description = "Append what is new in every folder that is shared with this device.")
  static final class Run extends HomeCommand {
    @Parameters(paramLabel = "DIR", description = "The backup. Its parent must exist.")
    Path directory;

    @Option(
        names = "--repair",
        description = "Read the whole backup, and copy damaged parts again.")
    boolean isRepair;

    @Override
    void runCommand() throws IOException {
      try (GridConnection connection = new GridConnection(getHome())) {
        List<FolderAccess> folders = BackupRunner.listFolders(connection);
        BackupRunner.saveMembership(connection, getHome());
        Membership membership = connection.getMembership();
        warnOfOmittedFolders(membership, connection.getIdentity());
        List<String> failedNames = new ArrayList<>();
        try (BackupRunner runner = new BackupRunner(connection, directory)) {
          List<FolderAccess> storedFolders = runner.selectStoredFolders(folders);
          runner.registerFolders(storedFolders);
          for (FolderAccess folder : storedFolders) {
            if (!copyFolder(runner, folder)) {
              failedNames.add(folder.name());
            }
          }
        }
        if (!failedNames.isEmpty()) {
          throw new IOException(
              "the backup of %s is incomplete; the next run continues it".formatted(failedNames));
        }
      }
    }

    private void warnOfOmittedFolders(Membership membership, Identity identity) {
      List<FolderAccess> folders = membership.listFoldersWithArchives(identity);
      Predicate<FolderId> isKept = id -> !membership.isRetired(id) || membership.isArchived(id);
      long sharedCount = folders.stream().map(FolderAccess::id).filter(isKept).count();
      long folderCount =
          membership.listFolders().stream().map(FolderInfo::id).filter(isKept).count();
      if (sharedCount < folderCount) {
        printWarning(
            "only %d of the grid's %d folders are shared with this device"
                .formatted(sharedCount, folderCount));
      }
      for (String name : membership.listRetiredNames(identity)) {
        if (folders.stream().noneMatch(folder -> folder.name().equals(name))) {
          printWarning(
              name
                  + ": the folder is retired, so its changes since the previous run cannot be copied");
        }
      }
    }

    /** Returns whether the copy is complete. One folder's failure does not stop the others. */
    private boolean copyFolder(BackupRunner runner, FolderAccess folder) {
      BackupWriter.Report report;
      try (ProgressBar bar = createProgressBar()) {
        report =
            runner.copyFolder(
                folder,
                new BackupWriter.Settings(
                    isRepair,
                    BackupWriter.DEFAULT_VOLUME_BYTES,
                    BackupWriter.DEFAULT_LISTED_COMMIT_COUNT,
                    createProgressListener(bar, folder.name())));
      } catch (IOException error) {
        printLine(folder.name() + ": " + Errors.describeError(error));
        return false;
      }
      String summary = "added " + Sizes.formatBytes(report.addedByteCount());
      printReport(this, folder.name(), summary, report.warnings(), report.problems());
      return report.problems().isEmpty();
    }
  }

  @Command(
      name = "verify",
      description = "Read the whole backup, and name what is damaged. Needs no server.")
  static final class Verify extends BackupReadCommand {
    @Override
    void runCommand() throws IOException {
      List<String> failedNames = new ArrayList<>();
      try (CommandLoop loop = new CommandLoop()) {
        for (FolderId folderId : listReadableFolders()) {
          BackupCatalog catalog = loadCatalog(folderId);
          if (!verifyFolder(loop, catalog)) {
            failedNames.add(catalog.getFolderName());
          }
        }
      }
      if (!failedNames.isEmpty()) {
        throw new IOException("the backup of %s is damaged or incomplete".formatted(failedNames));
      }
    }

    private boolean verifyFolder(CommandLoop loop, BackupCatalog catalog) throws IOException {
      String name = catalog.getFolderName();
      BackupVerifier.Report report;
      try (ProgressBar bar = createProgressBar()) {
        BackupVerifier verifier = new BackupVerifier(loop.getEventLoop(), catalog);
        report = loop.runOperation(() -> verifier.verifyBackup(createProgressListener(bar, name)));
      }
      Long endMillis = report.endMillis();
      String summary =
          "read %s; last run: %s"
              .formatted(
                  Sizes.formatBytes(report.byteCount()),
                  endMillis == null ? "none" : Times.formatTime(endMillis, ZoneId.systemDefault()));
      if (new BackupMilestones(catalog).findFinalArchive(Long.MAX_VALUE).isPresent()) {
        summary += "; the folder's archive is newer";
      }
      printReport(this, name, summary, report.warnings(), report.problems());
      return report.problems().isEmpty();
    }
  }

  private static LongConsumer createProgressListener(ProgressBar bar, String folderName) {
    return byteCount -> bar.showProgress(0, 0, folderName + ": " + Sizes.formatBytes(byteCount));
  }

  private static void printReport(
      BaseCommand command,
      String name,
      String summary,
      List<String> warnings,
      List<String> problems) {
    warnings.forEach(warning -> command.printWarning(name + ": " + warning));
    problems.forEach(problem -> command.printLine(name + ": " + problem));
    command.printLine(name + ": " + summary);
  }
}
