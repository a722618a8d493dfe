package no.flette.cli.setup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import no.flette.cli.home.Home;
import no.flette.core.Version;
import no.flette.device.filter.PathFilter;
import no.flette.device.filter.Selection;
import no.flette.grid.FolderId;
import no.flette.grid.client.GridClient;
import no.flette.grid.milestone.FolderMilestones;
import no.flette.grid.milestone.Milestone;
import no.flette.grid.milestone.MilestoneReader;
import no.flette.grid.rpc.MembershipExchange;
import no.flette.grid.trust.Checkpoints;
import no.flette.grid.trust.Membership;
import no.flette.platform.fs.FileSystem;

/** The working copy of an archived folder, compared with its newest archive. Needs no daemon. */
record ArchivedCopy(JoinComparison comparison) {

  /** Fails unless the folder has an archive that is readable and not released. Changes nothing. */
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
      GridClient client = connection.connectClient(/* administrator= */ null, exchange);
      Milestone archive =
          connection
              .runOperation(() -> client.openMilestones(folderId).listMilestones(""))
              .milestones()
              .reversed()
              .stream()
              .filter(milestone ->
                  milestone.device().equals(Checkpoints.ADMINISTRATOR_NAME)
                      && milestone.releaseMillis() == null
                      && milestone.expiryMillis() > System.currentTimeMillis())
              .findFirst()
              .orElseThrow(() ->
                  new IOException(
                      "the archive of folder '%s' is not saved, has expired or is released"
                          .formatted(folderName)));
      FolderMilestones.Match match =
          connection.runOperation(
              () -> client.openMilestones(folderId).findMilestone("", archive.id()));
      MilestoneReader reader =
          connection.runOperation(() ->
              completedFuture(
                  client
                      .openMilestones(folderId)
                      .openReader(match, MilestoneReader.Query.ofSubtree(""))));
      JoinComparison comparison = new JoinComparison(root, new Selection(List.of(), List.of()));
      comparison.addTree("", PathFilter.parseIgnoreFiles(List.of(), root.getRootPath()));
      Map<String, List<Version>> batch;
      do {
        batch = connection.runOperation(reader::readBatch);
        batch.forEach((path, versions) ->
            versions.forEach(version -> comparison.addLiveVersion(path, version)));
      } while (!batch.isEmpty());
      return new ArchivedCopy(comparison);
    }
  }

  /** Deletes the files that the archive has, and returns the paths of the others. */
  List<String> deleteFiles() throws IOException {
    return comparison.deleteSameFiles();
  }
}
