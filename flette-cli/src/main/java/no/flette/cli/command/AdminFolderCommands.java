package no.flette.cli.command;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import no.flette.cli.cluster.ClusterSpec;
import no.flette.cli.setup.AdminHome;
import no.flette.cli.setup.AdminSession;
import no.flette.cli.setup.GridEditor;
import no.flette.cli.setup.VerifiedArchive;
import no.flette.grid.milestone.Milestone;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code admin} that change folders and access to them. */
final class AdminFolderCommands {
  private AdminFolderCommands() {}

  @Command(name = "create-folder", description = "Create shared folders.")
  static final class CreateFolder extends AdminChangeCommand {
    @Parameters(paramLabel = "FOLDER", arity = "1..*", description = "The folders' names.")
    List<String> folderNames = List.of();

    @Option(
        names = "--retention",
        paramLabel = "DURATION",
        description = "How long replaced versions stay restorable, in s, m, h or d. Default: 30d.")
    Duration retention = ClusterSpec.DEFAULT_RETENTION;

    @Override
    void editGrid(GridEditor editor, AdminSession session) throws IOException {
      editor.createFolders(folderNames, retention);
    }
  }

  abstract static class FolderChange extends AdminChangeCommand {
    @Parameters(index = "0", paramLabel = "FOLDER", description = "The folder's name.")
    String folderName = "";
  }

  @Command(
      name = "set-retention",
      description = {
        "Change how long a folder's replaced and deleted versions stay restorable.",
        "A shorter retention takes effect after a day. Servers then delete older versions permanently."
      })
  static final class SetRetention extends FolderChange {
    @Parameters(index = "1", paramLabel = "DURATION", description = "In s, m, h or d.")
    Duration retention = ClusterSpec.DEFAULT_RETENTION;

    @Option(names = "--force", description = "Apply a shorter retention at once.")
    boolean isForced;

    @Override
    void editGrid(GridEditor editor, AdminSession session) throws IOException {
      editor.setRetention(
          folderName, retention, isForced, System.currentTimeMillis(), session::isReductionApplied);
    }
  }

  @Command(
      name = "share",
      description = "Give devices access to a folder, or change their access. They then 'join' it.")
  static final class Share extends FolderChange {
    @Parameters(index = "1..*", arity = "1..*", paramLabel = "DEVICE", description = "Their names.")
    List<String> deviceNames = List.of();

    @Option(names = "--read-only", description = "Let the devices read but not write.")
    boolean isReadOnly;

    @Override
    void editGrid(GridEditor editor, AdminSession session) throws IOException {
      editor.shareFolder(folderName, deviceNames, !isReadOnly);
    }
  }

  @Command(
      name = "unshare",
      description = "End devices' access to a folder and rotate its key. They keep their copies.")
  static final class Unshare extends FolderChange {
    @Parameters(index = "1..*", arity = "1..*", paramLabel = "DEVICE", description = "Their names.")
    List<String> deviceNames = List.of();

    @Override
    void editGrid(GridEditor editor, AdminSession session) throws IOException {
      editor.unshareFolder(folderName, deviceNames, session::mayHaveUnseenGrant);
    }
  }

  @Command(
      name = "retire-folder",
      description =
          "Stop all devices from syncing a folder. They keep their copies, and nothing is deleted.")
  static final class RetireFolder extends FolderChange {
    @Option(names = "--cancel", description = "Give the devices their access back.")
    boolean isCancelled;

    @Override
    void editGrid(GridEditor editor, AdminSession session) throws IOException {
      editor.setRetired(folderName, !isCancelled, System.currentTimeMillis());
    }
  }

  @Command(
      name = "archive-folder",
      description = {
        "Stop all devices from syncing a folder, and keep its files as the milestone 'archive'.",
        "Its devices can still list and restore them. 'retire-folder --cancel' reopens the folder."
      })
  static final class ArchiveFolder extends AdminSessionCommand {
    @Parameters(paramLabel = "FOLDER", description = "The folder's name.")
    String folderName = "";

    @Mixin KeepOption keep = new KeepOption();
    @Mixin JsonOption json = new JsonOption();

    @Override
    void runInSession(AdminSession session) throws IOException {
      Milestone milestone = session.openMilestones().archiveFolder(folderName, keep.duration);
      printResult(
          json,
          milestone,
          List.of(
              "folder '%s' is archived".formatted(folderName),
              MilestoneCommand.formatMilestone(folderName, milestone)));
    }
  }

  @Command(
      name = "purge-folder",
      description = {
        "Delete a folder's files and history from the servers. This cannot be undone.",
        "The folder must have been retired or archived for a day. Its milestones stay.",
        "An archived folder's archive is first read completely."
      })
  static final class PurgeFolder extends FolderChange {
    @Option(names = "--force", description = "Purge a folder that was retired less than a day ago.")
    boolean isForced;

    private Optional<VerifiedArchive> archive = Optional.empty();

    @Override
    void prepareSession(AdminHome home) throws IOException {
      archive = VerifiedArchive.verifyForPurge(home, folderName, isForced);
    }

    @Override
    void editGrid(GridEditor editor, AdminSession session) throws IOException {
      editor.purgeFolder(folderName, isForced, session::readRetirementAge, archive);
    }
  }

  @Command(
      name = "rotate-key",
      description = "Encrypt a folder's future versions with a new key. Each call makes another.")
  static final class RotateKey extends FolderChange {
    @Override
    void editGrid(GridEditor editor, AdminSession session) throws IOException {
      editor.rotateKey(folderName);
    }
  }
}
