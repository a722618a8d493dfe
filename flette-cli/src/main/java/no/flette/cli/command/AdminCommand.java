package no.flette.cli.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import no.flette.cli.home.DurableFiles;
import no.flette.cli.setup.AdminHome;
import no.flette.cli.setup.AdminSession;
import no.flette.cli.setup.GridConnection;
import no.flette.cli.setup.GridEditor;
import no.flette.cli.setup.MembershipListing;
import no.flette.cli.setup.SetupFiles;
import no.flette.grid.trust.Membership;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "admin",
    description = {
      "Create a grid and change its servers, devices and folders.",
      "--home is the directory of the administrator key. Each command first fetches the newest"
          + " membership from the servers, and changes nothing that is already in effect."
    },
    subcommands = {
      AdminCommand.Init.class,
      AdminCommand.Invite.class,
      ApproveCommand.class,
      AdminCommand.ListMembers.class,
      AdminDevicesCommand.class,
      AdminCommand.Publish.class,
      AdminFolderCommands.CreateFolder.class,
      AdminFolderCommands.SetRetention.class,
      AdminFolderCommands.Share.class,
      AdminFolderCommands.Unshare.class,
      AdminFolderCommands.RotateKey.class,
      AdminFolderCommands.RetireFolder.class,
      AdminFolderCommands.ArchiveFolder.class,
      AdminFolderCommands.PurgeFolder.class,
      AdminCommand.Revoke.class,
      AdminServerCommands.Drain.class,
      AdminServerCommands.RemoveServer.class,
      AdminServerCommands.SetAddress.class,
      AdminServerCommands.SetSite.class,
      AdminKeyCommands.Backup.class,
      AdminKeyCommands.Recover.class,
    })
final class AdminCommand {
  private AdminCommand() {}

  @Command(name = "init", description = "Create the administrator key of a new grid.")
  static final class Init extends HomeCommand {
    @Override
    void runCommand() throws IOException {
      AdminHome home = new AdminHome(getHome());
      if (home.hasKey()) {
        printLine(getHome() + " already has an administrator key, which is kept");
      } else {
        home.createGrid();
        printLine(
            "created a grid in %s; next, run 'flette admin invite FILE'".formatted(getHome()));
      }
    }
  }

  @Command(
      name = "invite",
      description = {
        "Write the file that 'server init' and 'device init' need.",
        "It holds the administrator's public key and the membership, and no secret. One file serves"
            + " any number of nodes. For devices, write it after the servers are approved."
      })
  @SuppressWarnings("NullAway.Init") // picocli sets the fields.
  static final class Invite extends AdminSessionCommand {
    @Parameters(paramLabel = "FILE", description = "The file to write.")
    Path file;

    @Override
    void runInSession(AdminSession session) throws IOException {
      if (Files.exists(file) && Files.size(file) > 0) {
        try {
          SetupFiles.readInvitation(file);
        } catch (IOException error) {
          throw new IOException(file + " exists and is no invitation; choose another name", error);
        }
      }
      warnIfDisconnected(session);
      Membership membership = session.getPublishedMembership();
      DurableFiles.writeFile(file, membership.toBytes());
      printLine("wrote %s with %d servers".formatted(file, membership.listServers().size()));
    }
  }

  @Command(name = "list", description = "List the servers, devices, folders and their access.")
  static final class ListMembers extends AdminSessionCommand {
    @Mixin JsonOption json = new JsonOption();

    @Override
    void runInSession(AdminSession session) throws IOException {
      warnIfDisconnected(session);
      MembershipListing listing = MembershipListing.createListing(session);
      printResult(json, listing, listing.formatLines());
    }
  }

  @Command(
      name = "publish",
      description =
          "Send changes that no server has received yet. Fail if none is reached, or if a concurrent change has overridden one.")
  static final class Publish extends AdminSessionCommand {
    @Option(
        names = "--merge",
        paramLabel = "FILE",
        description =
            "First ask the servers in an invitation or any node's membership file, if none of"
                + " the servers known here exists any more.")
    @Nullable Path membershipFile;

    @Override
    void runInSession(AdminSession session) throws IOException {
      if (membershipFile != null) {
        session.fetchFromServersOf(SetupFiles.readInvitation(membershipFile));
      }
      session.publishMembership(session.getPublishedMembership());
      if (session.isDisconnected() || session.hasOfflineChanges()) {
        throw new IOException(GridConnection.describeFailure(session.getLastExchange()));
      }
      reportPublication(session);
      List<String> overrides = session.listOverrides();
      if (!overrides.isEmpty()) {
        session.clearOverrides();
        throw new IOException(
            "concurrent changes override these offline changes, which were dropped; repeat those that you still want:\n  "
                + String.join("\n  ", overrides));
      }
    }
  }

  @Command(
      name = "revoke",
      description = {
        "Revoke lost or retired devices permanently, and rotate the keys of their folders.",
        "Their saved files stay. Before retiring a device, run 'flette wait --until acknowledged' on it."
      })
  static final class Revoke extends AdminChangeCommand {
    @Parameters(paramLabel = "DEVICE", arity = "1..*", description = "The devices' names.")
    List<String> deviceNames = List.of();

    @Override
    void editGrid(GridEditor editor, AdminSession session) throws IOException {
      editor.revokeDevices(deviceNames);
    }
  }
}
