package no.flette.cli.setup;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import no.flette.grid.FolderId;
import no.flette.grid.backup.ArchiveVerifier;
import no.flette.grid.client.GridClient;
import no.flette.grid.format.SignedCheckpoint;
import no.flette.grid.rpc.MembershipExchange;
import no.flette.grid.trust.Administrator;
import no.flette.grid.trust.Membership;
import no.flette.platform.Errors;

/** An archive that could restore all files of its folder, as closed at {@code retirementMillis}. */
public record VerifiedArchive(SignedCheckpoint archive, long retirementMillis) {

  /**
   * Verifies the archive on which a purge of the folder would rely, if there is such a purge. That
   * can take hours, so it takes no lock of {@code home}.
   */
  public static Optional<VerifiedArchive> verifyForPurge(
      AdminHome home, String folderName, boolean isForced) throws IOException {
    Administrator administrator = home.loadKey();
    try (GridConnection connection = new GridConnection(home.home())) {
      MembershipExchange.Result exchange = connection.exchangeStatements(Map.of());
      Membership membership = connection.getMembership();
      if (exchange.reachedServers().isEmpty() || !exchange.hasMajority() || !exchange.hasQuorum()) {
        return Optional.empty();
      }
      GridEditor editor = new GridEditor(administrator, membership);
      FolderId folderId = editor.getAnyFolder(folderName).id();
      if (!membership.isArchived(folderId) || membership.isPurged(folderId)) {
        return Optional.empty();
      }
      if (!isForced) {
        GridEditor.requirePurgeDelay(
            folderName,
            connection.runInspection(inspector -> inspector.readRetirementAge(folderId)));
      }
      GridClient client = connection.connectClient(administrator, exchange);
      try {
        SignedCheckpoint archive =
            connection
                .runOperation(() ->
                    new ArchiveVerifier(
                            connection.createEnvironment().scheduler(), client, folderId)
                        .verifyWholeFolder())
                .signed();
        return Optional.of(new VerifiedArchive(archive, membership.getRetirementMillis(folderId)));
      } catch (IOException error) {
        throw new IOException(
            "folder '%s' is not purged: %s; run 'flette admin archive-folder', or 'flette admin retire-folder' to purge it without an archive"
                .formatted(folderName, Errors.describeError(error)),
            error);
      }
    }
  }

  /** Returns whether the folder was not reopened, and the archive not released, meanwhile. */
  boolean isValidIn(Membership membership, FolderId folderId) {
    return archive.folder().equals(folderId)
        && membership.getRetirementMillis(folderId) == retirementMillis
        && !membership.getMilestoneReleases(folderId).containsKey(archive.id());
  }
}
