package no.flette.server.repair;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.grid.format.WireTypes;
import no.flette.grid.placement.HolderSet;
import no.flette.grid.proto.AssignmentProto;
import no.flette.grid.proto.Assignments;
import no.flette.grid.proto.HolderSetPage;
import no.flette.grid.proto.ListAssignments;
import no.flette.grid.proto.ListHolderSet;
import no.flette.grid.proto.LogCursor;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.server.store.Assignment;
import no.flette.server.store.AssignmentLog;
import no.flette.server.store.Availability;
import no.flette.server.store.RepairProgress.SetListing;
import no.flette.server.store.ShareStore;

/**
 * Copies a peer's assignments, and the commits that they bring to this server.
 *
 * <p>A peer filters its log with its own assignments. So each one in its log queues a listing of
 * that holder set on that peer, which finds all that the peer has omitted before adopting it.
 */
record HolderSetImporter(Peers peers, ShareStore store, CommitImporter commitImporter) {
  /**
   * Merges the log of {@code peer} from {@code cursor} to at least {@code head}, and returns the
   * new cursor.
   */
  CompletableFuture<LogCursor> importAssignments(int peer, LogCursor cursor, LogCursor head) {
    if (cursor.equals(head)) {
      return CompletableFuture.completedFuture(cursor);
    }
    return peers
        .sendRequest(
            peer,
            Request.newBuilder().setListAssignments(ListAssignments.newBuilder().setAfter(cursor)))
        .thenApply(Response::getAssignments)
        .thenCompose(page ->
            mergeAssignments(peer, page)
                .thenCompose(_ ->
                    importAssignments(
                        peer,
                        page.getCursor(),
                        page.getEntriesCount() == 0 ? page.getCursor() : head)));
  }

  /** The result is already complete. */
  CompletableFuture<Void> mergeAssignments(int peer, Assignments page) {
    AssignmentLog log = store.getAssignments();
    Availability availability = peers.getAvailability();
    try {
      List<Assignment> assignments = new ArrayList<>();
      for (AssignmentProto entry : page.getEntriesList()) {
        assignments.add(Assignment.fromProto(entry));
      }
      log.mergeAssignments(assignments);
      for (Assignment assignment : assignments) {
        HolderSet set = assignment.set();
        if (log.wasExcluded(set)
            && Holders.shouldHold(peers.getSelfNumber(), set, log, availability)) {
          store.getRepairProgress().saveListing(new SetListing(peer, set, 0));
        }
      }
      return CompletableFuture.completedFuture(null);
    } catch (IOException failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }

  /** Imports the next page of {@code listing}, and advances or removes it. */
  CompletableFuture<Void> importPage(SetListing listing, Availability availability) {
    Request.Builder request =
        Request.newBuilder()
            .setFolderId(listing.set().folderId().value())
            .setListHolderSet(
                ListHolderSet.newBuilder()
                    .setListed(WireTypes.toProto(listing.set().listed()))
                    .setAfterSequence(listing.afterSequence()));
    return peers
        .sendRequest(listing.peer(), request)
        .thenApply(Response::getHolderSetPage)
        .thenCompose(page ->
            commitImporter
                .importEntries(listing.peer(), page.getEntriesList(), availability)
                .thenCompose(_ -> advanceListing(listing, page)));
  }

  private CompletableFuture<Void> advanceListing(SetListing listing, HolderSetPage page) {
    try {
      if (page.getEntriesCount() == 0) {
        store.getRepairProgress().removeListing(listing);
      } else {
        store
            .getRepairProgress()
            .saveListing(new SetListing(listing.peer(), listing.set(), page.getLastSequence()));
      }
      return CompletableFuture.completedFuture(null);
    } catch (IOException failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }
}
