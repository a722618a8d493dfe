package no.flette.server.repair;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import no.flette.core.ServerSet;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.Failure;
import no.flette.grid.proto.ListRecentCommits;
import no.flette.grid.proto.LogCursor;
import no.flette.grid.proto.LogPage;
import no.flette.grid.proto.ReadLog;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.grid.rpc.RemoteException;
import no.flette.platform.Scheduler;
import no.flette.server.proto.PeerCursorRow;
import no.flette.server.proto.PeerCursorRowOrBuilder;
import no.flette.server.store.Availability;
import no.flette.server.store.DiskFullException;
import no.flette.server.store.RepairProgress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one peer's log and imports its checkpoints, its assignments and the commits that this
 * server should hold.
 *
 * <p>The cursor is stored on this server's disk and advances only past durable commits, so a wipe
 * or a rollback rewinds it exactly as far as needed. When a server stops being available or becomes
 * full, or the sites change, older entries are read again with a second cursor, behind any new
 * entries.
 *
 * <p>A recovering server that is far behind imports only the commits beyond its checkpoints, and
 * moves the cursor to the end. The second cursor then reads what it has skipped.
 */
final class LogFollower {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogFollower.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);
  private static final Duration RESCAN_PAGE_DELAY = Duration.ofMillis(50);

  /** A recovering server reads up to this many further entries instead of skipping any. */
  private static final int MAX_REPLAYED_COUNT = 256;

  /** A page whose entries are durable here. */
  private record ImportedPage(LogPage page, ServerSet writtenOff) {}

  private final Scheduler scheduler;
  private final Peers peers;
  private final RepairProgress progress;
  private final CommitImporter importer;
  private final CheckpointImporter checkpointImporter;
  private final MilestoneImporter milestoneImporter;
  private final HolderSetImporter setImporter;
  private final Recovery recovery;
  private final int peer;
  private PeerCursorRow state;
  private long checkpointDigest;
  private boolean isBehind;
  private boolean isRunning;
  private boolean lacksSpace;

  LogFollower(
      Scheduler scheduler,
      Peers peers,
      RepairProgress progress,
      CommitImporter importer,
      CheckpointImporter checkpointImporter,
      MilestoneImporter milestoneImporter,
      HolderSetImporter setImporter,
      Recovery recovery,
      int peer) {
    this.scheduler = scheduler;
    this.peers = peers;
    this.progress = progress;
    this.importer = importer;
    this.checkpointImporter = checkpointImporter;
    this.milestoneImporter = milestoneImporter;
    this.setImporter = setImporter;
    this.recovery = recovery;
    this.peer = peer;
    this.state = progress.getPeerCursor(peer);
    if (!state.hasReadRemovalCount()) {
      saveState(
          state.toBuilder()
              .setReadRemovalCount(Math.max(0, countRemovals() - listRemovedServers().size()))
              .build());
    }
  }

  void markBehind() {
    isBehind = true;
    resumeFollowing();
  }

  /** Returns whether some entries were not yet filtered with the servers that are available now. */
  boolean isRescanning() {
    return state.hasRescanCursor() || !isFilteredWith(peers.getAvailability());
  }

  /** Returns whether some holder set remains to be listed on the peer. */
  boolean isListing() {
    return progress.findFirstListing(peer) != null;
  }

  boolean wasIntact() {
    return state.getWasIntact();
  }

  /** Returns whether the last import failed because this server's disk is full. */
  boolean lacksSpace() {
    return lacksSpace;
  }

  /** Returns whether the peer's own log was read to its end while that peer was unavailable. */
  boolean isPeerReplaced() {
    List<Integer> filterServers = listFilterServers();
    return !filterServers.isEmpty() && !filterServers.contains(peer) && !state.hasRescanCursor();
  }

  /** Returns the removed servers that were still available when some entries were last filtered. */
  List<Integer> listRemovedServers() {
    return listFilterServers().stream()
        .filter(number -> peers.getMembership().findServer(number).isEmpty())
        .toList();
  }

  /**
   * Returns the servers that were removed while the peer was a member, and since its log was read.
   */
  List<Integer> listUnreadRemovals() {
    List<Integer> numbers = peers.getMembership().listRemovedNumbers();
    int firstIndex = Math.max(state.getReadRemovalCount(), numbers.lastIndexOf(peer) + 1);
    return numbers.subList(Math.min(firstIndex, numbers.size()), numbers.size());
  }

  private int countRemovals() {
    return peers.getMembership().listRemovedNumbers().size();
  }

  /** Starts the next step, if there is one and none is running. */
  void resumeFollowing() {
    if (isRunning || !peers.isReachable(peer)) {
      return;
    }
    Availability availability = peers.getAvailability();
    applyAvailability(availability);
    isBehind |= !state.hasRescanCursor() && state.getReadRemovalCount() != countRemovals();
    if (isBehind || state.hasRescanCursor()) {
      isRunning = true;
      boolean isRescan = !isBehind;
      isBehind = false;
      readPage(isRescan, availability);
      return;
    }
    RepairProgress.SetListing listing = progress.findFirstListing(peer);
    if (listing != null) {
      isRunning = true;
      scheduler.observeFuture(
          setImporter.importPage(listing, availability),
          _ -> {
            lacksSpace = false;
            finishStep();
          },
          this::retryLater);
    }
  }

  boolean isFilteredWith(Availability availability) {
    return availability.equalsEncoded(
        state.getAvailableServers(), state.getFullServers(), state.getSiteIds());
  }

  /**
   * This server becomes a substitute only if it can hold more than before, another one less, or the
   * sites change.
   */
  private void applyAvailability(Availability availability) {
    if (isFilteredWith(availability)) {
      return;
    }
    PeerCursorRow.Builder next =
        state.toBuilder()
            .setAvailableServers(WireTypes.toProto(availability.available()))
            .setFullServers(WireTypes.toProto(availability.full()))
            .setSiteIds(availability.sites().ids());
    byte self = (byte) peers.getSelfNumber();
    boolean needsRescan =
        getHoldingLevel(next, self) > getHoldingLevel(state, self)
            || !next.getSiteIds().equals(state.getSiteIds());
    for (byte number : state.getAvailableServers()) {
      needsRescan |=
          number != self && getHoldingLevel(next, number) < getHoldingLevel(state, number);
    }
    // A log that was empty may have grown unnoticed, which matters to barriers after a removal.
    if (needsRescan && (state.getCursor().getSequence() > 0 || !listRemovedServers().isEmpty())) {
      next.setRescanCursor(LogCursor.getDefaultInstance())
          .setScannedServers(WireTypes.toProto(new ServerSet(listFilterServers())));
    }
    saveState(next.build());
  }

  private List<Integer> listFilterServers() {
    ByteString servers = state.getAvailableServers().concat(state.getScannedServers());
    return IntStream.range(0, servers.size())
        .mapToObj(index -> Byte.toUnsignedInt(servers.byteAt(index)))
        .distinct()
        .toList();
  }

  private void readPage(boolean isRescan, Availability availability) {
    ReadLog.Builder request =
        ReadLog.newBuilder()
            .setAfter(isRescan ? state.getRescanCursor() : state.getCursor())
            // A lost disk may have held a commit as a substitute, which no peer can know.
            .setIsUnfiltered(!isRescan && recovery.needsUnfilteredLog(peer))
            .setAvailableServers(state.getAvailableServers())
            .setFullServers(state.getFullServers())
            .setSiteIds(state.getSiteIds());
    int removalCount = countRemovals();
    scheduler.observeFuture(
        peers
            .sendRequest(peer, Request.newBuilder().setReadLog(request))
            .thenCompose(response -> importPage(response.getLogPage(), availability)),
        imported -> finishPage(isRescan, imported, availability, removalCount),
        this::retryLater);
  }

  private CompletableFuture<ImportedPage> importPage(LogPage page, Availability availability) {
    ImportedPage imported;
    try {
      imported = new ImportedPage(page, WireTypes.toServerSet(page.getWrittenOffServers()));
    } catch (FormatException e) {
      return CompletableFuture.failedFuture(e);
    }
    peers.setDiskState(peer, page.getDiskState());
    peers.setSpace(peer, page.getSpace());
    // Milestones precede the bases, under which this server could collect their content.
    return milestoneImporter
        .importMilestones(peer, page.getMilestoneDigest())
        .thenCompose(_ -> importCheckpoints(page))
        .thenCompose(_ ->
            setImporter.importAssignments(
                peer, state.getAssignmentCursor(), page.getAssignmentHead()))
        .thenAccept(cursor -> {
          if (!cursor.equals(state.getAssignmentCursor())) {
            saveState(state.toBuilder().setAssignmentCursor(cursor).build());
          }
        })
        .thenCompose(_ -> importer.importEntries(peer, page.getEntriesList(), availability))
        .thenApply(_ -> imported);
  }

  /** Precedes the commits, because the peer omits those that its base covers. */
  private CompletableFuture<Void> importCheckpoints(LogPage page) {
    return (page.getCheckpointDigest() == checkpointDigest
            ? CompletableFuture.<Void>completedFuture(null)
            : checkpointImporter.importCheckpoints(peer))
        .thenRun(() -> {
          checkpointDigest = page.getCheckpointDigest();
          if (page.getIsIntact()) {
            recovery.confirmCheckpoints();
          }
        });
  }

  private void finishPage(
      boolean isRescan, ImportedPage imported, Availability availability, int removalCount) {
    lacksSpace = lacksSpace && isListing();
    LogPage page = imported.page();
    PeerCursorRow.Builder next = state.toBuilder();
    if (!isRescan) {
      next.setCursor(page.getCursor()).setWasIntact(state.getWasIntact() || page.getIsIntact());
      if (page.getIsComplete() && !state.hasRescanCursor()) {
        next.setReadRemovalCount(removalCount);
      }
    } else if (page.getIsComplete()) {
      next.clearRescanCursor().clearHasSkippedHistory().clearScannedServers();
    } else {
      next.setRescanCursor(page.getCursor());
    }
    saveState(next.build());
    if (isRescan) {
      scheduler.scheduleTask(RESCAN_PAGE_DELAY, this::finishStep);
      return;
    }
    if (page.getIsComplete()) {
      recovery.addEvidence(peer, page, imported.writtenOff());
    } else {
      isBehind = true;
    }
    if (recovery.needsUnfilteredLog(peer)
        && page.getHead().getSequence() - page.getCursor().getSequence() > MAX_REPLAYED_COUNT
        && !checkpointImporter.listConfirmedIds().isEmpty()) {
      importRecentCommits(
          ListRecentCommits.newBuilder().setAfter(state.getCursor()), page.getHead(), availability);
    } else {
      finishStep();
    }
  }

  /**
   * The peer had every commit up to {@code head} before the listing began. If it is rolled back
   * meanwhile, it rejects {@code head} as a cursor.
   */
  private void importRecentCommits(
      ListRecentCommits.Builder request, LogCursor head, Availability availability) {
    if (recovery.isRecovering()) {
      request.clearCheckpointIds().addAllCheckpointIds(checkpointImporter.listConfirmedIds());
    }
    scheduler.observeFuture(
        peers
            .sendRequest(peer, Request.newBuilder().setListRecentCommits(request))
            .thenApply(Response::getRecentCommits)
            .thenCompose(page ->
                importer
                    .importEntries(peer, page.getEntriesList(), availability)
                    .thenApply(_ -> page)),
        page -> {
          if (page.hasScannedKey()) {
            importRecentCommits(request.setAfterKey(page.getScannedKey()), head, availability);
          } else {
            skipHistory(head);
          }
        },
        this::retryLater);
  }

  private void skipHistory(LogCursor head) {
    PeerCursorRow.Builder next = state.toBuilder().setCursor(head).setHasSkippedHistory(true);
    // An unfinished rescan may be ahead of the cursor or behind it.
    next.setRescanCursor(
        state.hasRescanCursor() ? LogCursor.getDefaultInstance() : state.getCursor());
    saveState(next.build());
    finishStep();
  }

  private void saveState(PeerCursorRow next) {
    if (!state.equals(next)) {
      state = next;
      progress.savePeerCursor(peer, state);
    }
  }

  private void retryLater(IOException failure) {
    lacksSpace = failure instanceof DiskFullException;
    // A peer may drop a checkpoint between listing and sending it.
    if (peers.isReachable(peer)
        && !lacksSpace
        && !RemoteException.hasCode(failure, Failure.Code.UNKNOWN_CHECKPOINT)) {
      LOGGER.warn("Importing the log of server {} failed: {}", peer, failure.toString());
    }
    isBehind = true;
    scheduler.scheduleTask(RETRY_DELAY, this::finishStep);
  }

  private void finishStep() {
    isRunning = false;
    resumeFollowing();
  }

  /** Returns 0 for an unavailable server, 1 for a full one, and 2 for a possible substitute. */
  private static int getHoldingLevel(PeerCursorRowOrBuilder row, byte number) {
    if (!containsServer(row.getAvailableServers(), number)) {
      return 0;
    }
    return containsServer(row.getFullServers(), number) ? 1 : 2;
  }

  private static boolean containsServer(ByteString servers, byte number) {
    return IntStream.range(0, servers.size()).anyMatch(index -> servers.byteAt(index) == number);
  }
}
