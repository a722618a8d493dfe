package no.flette.server.repair;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.Failure;
import no.flette.grid.proto.LogCursor;
import no.flette.grid.proto.LogPage;
import no.flette.grid.proto.ReadLog;
import no.flette.grid.proto.Request;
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
 * Reads one peer's log and imports its checkpoints and the commits that this server should hold.
 *
 * <p>The cursor is stored on this server's disk and advances only past durable commits, so a wipe
 * or a rollback rewinds it exactly as far as needed. When a server stops being available or becomes
 * full, or the sites change, older entries are read again with a second cursor, behind any new
 * entries.
 */
final class LogFollower {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogFollower.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);
  private static final Duration RESCAN_PAGE_DELAY = Duration.ofMillis(50);

  private final Scheduler scheduler;
  private final Peers peers;
  private final RepairProgress progress;
  private final CommitImporter importer;
  private final CheckpointImporter checkpointImporter;
  private final Recovery recovery;
  private final int peer;
  private PeerCursorRow state;
  private long checkpointDigest;
  private boolean isBehind;
  private boolean isRunning;

  LogFollower(
      Scheduler scheduler,
      Peers peers,
      RepairProgress progress,
      CommitImporter importer,
      CheckpointImporter checkpointImporter,
      Recovery recovery,
      int peer) {
    this.scheduler = scheduler;
    this.peers = peers;
    this.progress = progress;
    this.importer = importer;
    this.checkpointImporter = checkpointImporter;
    this.recovery = recovery;
    this.peer = peer;
    this.state = progress.getPeerCursor(peer);
  }

  void markBehind() {
    isBehind = true;
    resumeFollowing();
  }

  /** Returns whether some entries were not yet filtered with the servers that are available now. */
  boolean isRescanning() {
    return state.hasRescanCursor() || !isFilteredWith(peers.getAvailability());
  }

  /** Starts the next step, if there is one and none is running. */
  void resumeFollowing() {
    if (isRunning || !peers.isReachable(peer)) {
      return;
    }
    Availability availability = peers.getAvailability();
    applyAvailability(availability);
    if (isBehind || state.hasRescanCursor()) {
      isRunning = true;
      boolean isRescan = !isBehind;
      isBehind = false;
      readPage(isRescan, availability);
    }
  }

  private boolean isFilteredWith(Availability availability) {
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
    if (needsRescan && state.getCursor().getSequence() > 0) {
      next.setRescanCursor(LogCursor.getDefaultInstance());
    }
    state = next.build();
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
    scheduler.observeFuture(
        peers
            .sendRequest(peer, Request.newBuilder().setReadLog(request))
            .thenCompose(response -> importPage(response.getLogPage(), availability)),
        page -> finishPage(isRescan, page),
        this::retryLater);
  }

  private CompletableFuture<LogPage> importPage(LogPage page, Availability availability) {
    peers.setDiskState(peer, page.getDiskState());
    return importCheckpoints(page)
        .thenCompose(_ -> importer.importPage(peer, page, availability))
        .thenApply(_ -> page);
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

  private void finishPage(boolean isRescan, LogPage page) {
    PeerCursorRow.Builder next = state.toBuilder();
    if (!isRescan) {
      next.setCursor(page.getCursor());
    } else if (page.getIsComplete()) {
      next.clearRescanCursor();
    } else {
      next.setRescanCursor(page.getCursor());
    }
    if (!state.equals(next.build())) {
      state = next.build();
      progress.savePeerCursor(peer, state);
    }
    if (isRescan) {
      scheduler.scheduleTask(RESCAN_PAGE_DELAY, this::finishStep);
      return;
    }
    if (page.getIsComplete()) {
      recovery.addEvidence(peer, page);
    } else {
      isBehind = true;
    }
    finishStep();
  }

  private void retryLater(IOException failure) {
    // A peer may drop a checkpoint between listing and sending it.
    if (peers.isReachable(peer)
        && !(failure instanceof DiskFullException)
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
