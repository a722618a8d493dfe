package no.flette.cli.command;

import java.io.IOException;
import no.flette.cli.setup.AdminSession;
import no.flette.cli.setup.GridConnection;
import no.flette.cli.setup.GridEditor;
import picocli.CommandLine.Option;

/** An administrative command that signs a change and publishes it. Nothing is signed in part. */
abstract class AdminChangeCommand extends AdminSessionCommand {
  @Option(
      names = "--offline",
      description = "Sign even if no server is reached. The next admin command publishes it.")
  boolean isOfflineAllowed;

  abstract void editGrid(GridEditor editor, AdminSession session) throws IOException;

  @Override
  final void runInSession(AdminSession session) throws IOException {
    if (session.isDisconnected() && !isOfflineAllowed) {
      throw new IOException(
          GridConnection.describeFailure(session.getLastExchange())
              + "; nothing was changed. Add --offline to sign the change now and publish it later");
    }
    GridEditor editor = new GridEditor(session.getAdministrator(), session.getMembership());
    editGrid(editor, session);
    session.publishMembership(editor.getMembership());
    editor.listMessages().forEach(this::printLine);
    if (!session.isDisconnected()) {
      reportPublication(session);
      return;
    }
    String message =
        GridConnection.describeFailure(session.getLastExchange())
            + "; the change is saved here, but not in effect until 'flette admin publish' succeeds";
    if (!isOfflineAllowed) {
      throw new IOException(message);
    }
    printWarning(message);
  }
}
