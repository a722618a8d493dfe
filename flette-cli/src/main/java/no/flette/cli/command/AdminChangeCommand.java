package no.flette.cli.command;

import java.io.IOException;
import no.flette.cli.setup.AdminSession;
import no.flette.cli.setup.GridConnection;
import no.flette.cli.setup.GridEditor;
import no.flette.core.Hash;
import no.flette.grid.rpc.MembershipExchange;
import picocli.CommandLine.Option;

/** An administrative command that signs a change and publishes it. Nothing is signed in part. */
abstract class AdminChangeCommand extends AdminSessionCommand {
  @Option(
      names = "--offline",
      description =
          "Sign even if most servers are not reached. The next admin command that reaches them publishes it.")
  boolean isOfflineAllowed;

  abstract void editGrid(GridEditor editor, AdminSession session) throws IOException;

  /** Returns whether the change is sent to any number of servers, but fails without most. */
  boolean needsConfirmation() {
    return false;
  }

  /** Returns whether a server answers at an address that only this command knows. */
  boolean reachesNewAddress(AdminSession session) throws IOException {
    return false;
  }

  /** Returns whether the changes in {@code editor} are refused unless most servers answer. */
  boolean needsMajority(GridEditor editor) {
    return editor.needsMajority();
  }

  @Override
  final void runInSession(AdminSession session) throws IOException {
    boolean isOffline = isOfflineAllowed && !session.isCurrent();
    if (session.isDisconnected() && !isOfflineAllowed && !reachesNewAddress(session)) {
      throw createRefusal(session);
    }
    GridEditor editor = session.createEditor(isOffline);
    Hash baseDigest = editor.getMembership().getDigest();
    editGrid(editor, session);
    if (session.isCurrent()) {
      editor.repairKeys();
    }
    if (isOffline) {
      session.saveOfflineChange(editor.getMembership());
    } else if (needsMajority(editor) && !session.isCurrent()) {
      throw createRefusal(session);
    } else {
      session.publishMembership(editor.getMembership());
    }
    editor.listMessages().forEach(this::printLine);
    if (session.isDisconnected() || (isOffline && !session.isCurrent())) {
      reportIncompleteChange(
          GridConnection.describeFailure(session.getLastExchange())
              + (editor.getMembership().getDigest().equals(baseDigest)
                  ? "; nothing was signed, because the local membership, which may be out of date, already shows this"
                  : "; the change is saved here, but not in effect until 'flette admin publish' succeeds"));
      return;
    }
    reportPublication(session);
    MembershipExchange.Result result = session.getLastExchange();
    if (editor.isEndingAccess() && (!result.hasMajority() || session.mayOthersAcknowledge())) {
      reportIncompleteChange(
          "%d servers were not reached, and the device may keep its access there; repeat this command until it succeeds"
              .formatted(result.failures().size()));
    } else if ((needsMajority(editor) || needsConfirmation()) && !session.isCurrent()) {
      reportIncompleteChange("most servers lack the change; repeat this command until it succeeds");
    }
  }

  private static IOException createRefusal(AdminSession session) {
    if (session.getPublishedMembership().listServers().isEmpty()) {
      return new IOException(
          "this home knows no server, so nothing was changed; run 'flette admin publish --merge FILE' with a node's"
              + " membership file, or 'flette admin init' in a new home if the grid never had a server");
    }
    return new IOException(
        GridConnection.describeFailure(session.getLastExchange())
            + "; nothing was changed. Add --offline to sign the change now and publish it later");
  }

  private void reportIncompleteChange(String message) throws IOException {
    if (!isOfflineAllowed) {
      throw new IOException(message);
    }
    printWarning(message);
  }
}
