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

  /** Returns whether the command ends access, which 10 servers without it would still give. */
  boolean isEndingAccess() {
    return false;
  }

  @Override
  final void runInSession(AdminSession session) throws IOException {
    if (session.isDisconnected() && !isOfflineAllowed) {
      throw new IOException(
          GridConnection.describeFailure(session.getLastExchange())
              + "; nothing was changed. Add --offline to sign the change now and publish it later");
    }
    GridEditor editor = session.createEditor();
    editGrid(editor, session);
    boolean isSigned =
        !editor.getMembership().getDigest().equals(session.getMembership().getDigest());
    session.publishMembership(editor.getMembership());
    editor.listMessages().forEach(this::printLine);
    if (!session.isDisconnected()) {
      reportPublication(session);
      if (isEndingAccess() && !session.getLastExchange().hasQuorum()) {
        reportIncompleteChange(
            "%d servers were not reached, and the device can use them until they get the change; repeat this command until it succeeds"
                .formatted(session.getLastExchange().failures().size()));
      }
      return;
    }
    reportIncompleteChange(
        GridConnection.describeFailure(session.getLastExchange())
            + (isSigned
                ? "; the change is saved here, but not in effect until 'flette admin publish' succeeds"
                : "; nothing was signed, because the local membership, which may be out of date, already shows this"));
  }

  private void reportIncompleteChange(String message) throws IOException {
    if (!isOfflineAllowed) {
      throw new IOException(message);
    }
    printWarning(message);
  }
}
