package no.flette.cli.command;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import no.flette.cli.setup.AdminSession;
import no.flette.cli.setup.GridEditor;
import no.flette.grid.inspect.GridStatus;
import no.flette.platform.net.Address;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code admin} that change enrolled servers. */
final class AdminServerCommands {
  private AdminServerCommands() {}

  @Command(
      name = "drain",
      description = {
        "Move servers' shares to the others and give them no new ones.",
        "'flette grid status' shows the progress. Then run 'remove-server'."
      })
  static final class Drain extends AdminChangeCommand {
    @Parameters(paramLabel = "NUMBER", arity = "1..*", description = "The servers' numbers.")
    List<Integer> numbers = List.of();

    @Option(names = "--cancel", description = "Make the servers active again.")
    boolean isCancelled;

    @Override
    void editGrid(GridEditor editor, AdminSession session) throws IOException {
      editor.setDraining(numbers, !isCancelled);
    }

    /** A minority may have missed the drain, which then stays in effect. */
    @Override
    boolean needsConfirmation() {
      return isCancelled;
    }
  }

  @Command(name = "remove-server", description = "Remove drained or lost servers permanently.")
  static final class RemoveServer extends AdminChangeCommand {
    @Parameters(paramLabel = "NUMBER", arity = "1..*", description = "The servers' numbers.")
    List<Integer> numbers = List.of();

    @Option(
        names = "--force",
        description =
            "Remove servers that are not drained. Their shares are rebuilt from the other"
                + " servers, so every version needs 3 shares elsewhere.")
    boolean isForced;

    @Override
    void editGrid(GridEditor editor, AdminSession session) throws IOException {
      if (!isForced) {
        for (GridStatus.Server server : session.readGridStatus().servers()) {
          if (numbers.contains(server.number()) && server.state() != GridStatus.State.DRAINED) {
            throw new IOException(
                "server %d is %s, not drained; drain it and wait, or add --force if it is lost"
                    .formatted(server.number(), server.state().name().toLowerCase(Locale.ROOT)));
          }
        }
      }
      editor.removeServers(numbers);
    }
  }

  @Command(
      name = "set-site",
      description = {
        "Name the room or site of servers that can fail together.",
        "Old and new versions then keep 3 shares outside each site, if the grid allows it."
      })
  static final class SetSite extends AdminChangeCommand {
    @Parameters(index = "0", paramLabel = "SITE", description = "The site's name, or '' for none.")
    String site = "";

    @Parameters(
        index = "1..*",
        paramLabel = "NUMBER",
        arity = "1..*",
        description = "The servers' numbers.")
    List<Integer> numbers = List.of();

    @Override
    void editGrid(GridEditor editor, AdminSession session) throws IOException {
      editor.setSite(numbers, site);
    }
  }

  @Command(name = "set-address", description = "Change where other nodes reach a server.")
  @SuppressWarnings("NullAway.Init") // picocli sets the fields.
  static final class SetAddress extends AdminChangeCommand {
    @Parameters(index = "0", paramLabel = "NUMBER", description = "The server's number.")
    int number;

    @Parameters(index = "1", paramLabel = "HOST:PORT", description = "Its new address.")
    Address address;

    @Override
    void editGrid(GridEditor editor, AdminSession session) throws IOException {
      editor.setServerAddress(number, address);
    }

    @Override
    boolean reachesNewAddress(AdminSession session) throws IOException {
      return session.tryAddress(number, address);
    }
  }
}
