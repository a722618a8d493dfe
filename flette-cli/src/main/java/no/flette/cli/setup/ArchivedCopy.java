package no.flette.cli.setup;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import no.flette.cli.home.Home;
import no.flette.device.filter.PathFilter;
import no.flette.device.filter.Selection;
import no.flette.grid.FolderId;
import no.flette.grid.backup.ArchiveVerifier;
import no.flette.grid.client.GridClient;
import no.flette.grid.rpc.MembershipExchange;
import no.flette.grid.trust.Membership;
import no.flette.platform.Errors;
import no.flette.platform.fs.FileSystem;

/** The working copy of an archived folder, compared with its archive. Needs no daemon. */
record ArchivedCopy(JoinComparison comparison) {

  /** Fails unless the archive can restore each file that may equal a local one. Changes nothing. */
  static ArchivedCopy compareWithArchive(Home home, String folderName, FileSystem root)
      throws IOException {
    try (GridConnection connection = new GridConnection(home)) {
      MembershipExchange.Result exchange = connection.exchangeStatements(Map.of());
      Membership membership = connection.getMembership();
      FolderId folderId =
          membership.listFoldersWithArchives(connection.getIdentity()).stream()
              .filter(
                  folder -> folder.name().equals(folderName) && membership.isArchived(folder.id()))
              .findFirst()
              .orElseThrow(
                  () -> new IOException("folder '%s' is not archived".formatted(folderName)))
              .id();
      JoinComparison comparison = new JoinComparison(root, new Selection(List.of(), List.of()));
      comparison.addTree("", PathFilter.parseIgnoreFiles(List.of(), root.getRootPath()));
      try {
        // Servers that are no majority may not know that the archive is released.
        if (!exchange.hasMajority()) {
          throw new IOException(GridConnection.describeFailure(exchange));
        }
        GridClient client = connection.connectClient(/* administrator= */ null, exchange);
        connection.runOperation(() ->
            new ArchiveVerifier(connection.createEnvironment().scheduler(), client, folderId)
                .verifyVersions(comparison::addLiveVersion));
      } catch (IOException error) {
        throw new IOException(
            "folder '%s' was not left, and no file was deleted: %s"
                .formatted(folderName, Errors.describeError(error)),
            error);
      }
      return new ArchivedCopy(comparison);
    }
  }

  /** Deletes the files that the archive has, and returns the paths of the others. */
  List<String> deleteFiles() throws IOException {
    return comparison.deleteSameFiles();
  }
}
