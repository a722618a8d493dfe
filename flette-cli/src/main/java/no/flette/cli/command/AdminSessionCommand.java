package no.flette.cli.command;

import java.io.IOException;
import no.flette.cli.setup.AdminHome;
import no.flette.cli.setup.AdminSession;
import no.flette.cli.setup.GridConnection;
import no.flette.grid.rpc.MembershipExchange;

/** An administrative command that starts from the newest membership that the servers have. */
abstract class AdminSessionCommand extends HomeCommand {
  abstract void runInSession(AdminSession session) throws IOException;

  /** Runs before the session, which locks {@code home} against other commands. */
  void prepareSession(AdminHome home) throws IOException {}

  @Override
  final void runCommand() throws IOException {
    AdminHome home = new AdminHome(getHome());
    prepareSession(home);
    try (AdminSession session = new AdminSession(home)) {
      try {
        runInSession(session);
      } finally {
        session
            .listOverrides()
            .forEach(cause -> printWarning("an offline change was dropped: " + cause));
      }
    }
  }

  final void warnIfDisconnected(AdminSession session) {
    if (session.isDisconnected()) {
      printWarning(
          GridConnection.describeFailure(session.getLastExchange())
              + "; the local membership may be out of date");
    }
  }

  final void reportPublication(AdminSession session) {
    MembershipExchange.Result result = session.getLastExchange();
    result
        .failures()
        .forEach((server, cause) ->
            printWarning("server %d was not reached: %s".formatted(server.number(), cause)));
    printLine(
        "published to %d of %d servers%s"
            .formatted(
                result.reachedServers().size(),
                session.getMembership().listServers().size(),
                result.failures().isEmpty() ? "" : "; the others get it from their peers"));
  }
}
