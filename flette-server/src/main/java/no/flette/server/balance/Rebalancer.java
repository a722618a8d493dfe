package no.flette.server.balance;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import no.flette.grid.placement.FillLevels;
import no.flette.grid.placement.HolderSet;
import no.flette.grid.proto.Assignments;
import no.flette.grid.proto.Failure;
import no.flette.grid.proto.GetSpace;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.RequestMove;
import no.flette.grid.proto.SpaceReport;
import no.flette.grid.rpc.RemoteException;
import no.flette.platform.Futures;
import no.flette.platform.Scheduler;
import no.flette.server.repair.Peers;
import no.flette.server.repair.RepairServices;
import no.flette.server.store.Assignment;
import no.flette.server.store.ShareStore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Levels the disks without a coordinator. A server that is too empty asks a fuller one for slots of
 * holder sets. That changes only assignments: repair then copies the shares, and trimming releases
 * them. Each server takes part in one move at a time, so both know their own levels.
 */
public final class Rebalancer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Rebalancer.class);

  /** Between the rounds of a server that is too empty. */
  private static final Duration ACTIVE_DELAY = Duration.ofSeconds(3);

  /** After an event. Servers that are added or restarted together thereby appear together. */
  private static final Duration EVENT_DELAY = Duration.ofSeconds(10);

  /** Notices the space that other programs take from an idle server. */
  private static final Duration IDLE_DELAY = Duration.ofMinutes(10);

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Peers peers;
  private final ShareStore store;
  private final RepairServices repairServices;
  private final SpacePublisher publisher;
  private final boolean isEnabled;
  private final Map<List<HolderSet>, MoveSelection.Size> sizeCache = new HashMap<>();
  private Scheduler.@Nullable Timer idleTimer;
  private int lastRecipient = -1;
  private boolean hasEvent;
  private boolean isSelecting;
  private boolean isExhausted;

  public Rebalancer(
      RandomGenerator random,
      Peers peers,
      ShareStore store,
      RepairServices repairServices,
      boolean isEnabled) {
    this.scheduler = store.getScheduler();
    this.random = random;
    this.peers = peers;
    this.store = store;
    this.repairServices = repairServices;
    this.publisher = new SpacePublisher(store, repairServices.getNotifier(), isEnabled);
    this.isEnabled = isEnabled;
  }

  public void startRebalancing() {
    store.getAssignments().addListener(publisher::publishChanges);
    if (isEnabled) {
      repairServices.addPeerListener(this::requestRound);
      repairServices.addPeerLogListener(this::requestRound);
      scheduler.scheduleTask(EVENT_DELAY, this::startRound);
    }
  }

  public SpacePublisher getPublisher() {
    return publisher;
  }

  /** Returns a report with the flags. */
  public SpaceReport describeSpace() {
    return publisher.getReport().toBuilder()
        .setIsRepairing(!repairServices.trySettle())
        .setIsReceiving(repairServices.isReceivingMove())
        .setIsReleasing(isReleasing())
        .setIsExhausted(isExhausted)
        .build();
  }

  /** A recipient polls once it has copied everything, so its shares can now be released. */
  public CompletableFuture<SpaceReport> answerPoll(int peer) {
    if (peer == lastRecipient) {
      repairServices.handlePinChange();
    }
    return store.getSpaceMonitor().readUsableBytes().thenApply(_ -> describeSpace());
  }

  /** Assigns slots of this server to {@code recipient}; none if no holder set fits. */
  public CompletableFuture<Assignments> grantMove(int recipient, RequestMove request) {
    if (!isEnabled || isReleasing() || !repairServices.trySettle()) {
      return CompletableFuture.failedFuture(
          new RemoteException(
              Failure.Code.UNAVAILABLE, "the server is repairing or releasing shares"));
    }
    isSelecting = true;
    lastRecipient = recipient;
    MoveSelection selection = new MoveSelection(peers, store, sizeCache, recipient, request);
    return selection
        .selectSets(random)
        .thenApply(assignments -> {
          if (!assignments.isEmpty()) {
            LOGGER.info(
                "Passing {} holder sets with {} bytes to server {}",
                assignments.size(),
                selection.getSelectedBytes(),
                recipient);
          }
          return assignments;
        })
        .thenCompose(this::adoptAssignments)
        .whenComplete((_, _) -> isSelecting = false);
  }

  private CompletableFuture<Assignments> adoptAssignments(List<Assignment> assignments) {
    try {
      store.getAssignments().mergeAssignments(assignments);
    } catch (IOException failure) {
      return CompletableFuture.failedFuture(failure);
    }
    return CompletableFuture.completedFuture(
        Assignments.newBuilder()
            .addAllEntries(assignments.stream().map(Assignment::toProto).toList())
            .build());
  }

  /** Released bytes count as used until they are collected. */
  private boolean isReleasing() {
    return isSelecting
        || repairServices.isReleasingMove()
        || (lastRecipient >= 0
            && peers.getMembership().listFolders().stream()
                .anyMatch(folder -> store.getReferences().hasReleasedPacks(folder.id())));
  }

  private void requestRound() {
    hasEvent = true;
    if (idleTimer != null) {
      idleTimer.cancel();
      finishRound(/* isActive= */ false);
    }
  }

  private void startRound() {
    idleTimer = null;
    hasEvent = false;
    scheduler.observeFuture(
        store.getSpaceMonitor().readUsableBytes().thenCompose(_ -> runRound()),
        this::finishRound,
        failure -> {
          LOGGER.debug("A round of rebalancing failed", failure);
          finishRound(/* isActive= */ true);
        });
  }

  private void finishRound(boolean isActive) {
    idleTimer = null;
    if (isActive || hasEvent) {
      scheduler.scheduleTask(isActive ? ACTIVE_DELAY : EVENT_DELAY, this::startRound);
    } else {
      idleTimer = scheduler.scheduleTask(IDLE_DELAY, this::startRound);
    }
  }

  /** Returns whether to continue soon. A level grid costs no request. */
  private CompletableFuture<Boolean> runRound() {
    publisher.publishChanges();
    if (repairServices.isReceivingMove() || isReleasing()) {
      return CompletableFuture.completedFuture(true);
    }
    List<Integer> others = new ArrayList<>(peers.getAvailableServers().numbers());
    if (!others.remove(Integer.valueOf(peers.getSelfNumber()))
        || !peers.listReachable().containsAll(others)
        || listMoves(others).isEmpty()) {
      isExhausted = false;
      return CompletableFuture.completedFuture(false);
    }
    if (!repairServices.trySettle()) {
      return CompletableFuture.completedFuture(true);
    }
    Request.Builder poll = Request.newBuilder().setGetSpace(GetSpace.getDefaultInstance());
    return Futures.awaitAll(
            others.stream()
                .map(peer ->
                    peers
                        .sendRequest(peer, poll)
                        .thenAccept(response -> {
                          peers.setSpace(peer, response.getSpace());
                          repairServices.getPacer().observeSource(response);
                        }))
                .toList())
        .thenCompose(_ -> requestMove(listMoves(others).iterator(), /* hasBusyDonor= */ false))
        .thenApply(isActive -> {
          isExhausted = !isActive;
          return isActive;
        });
  }

  private List<FillLevels.Move> listMoves(List<Integer> others) {
    Map<Integer, SpaceReport> reports = new TreeMap<>();
    others.forEach(peer -> reports.put(peer, peers.getSpace(peer)));
    reports.put(peers.getSelfNumber(), publisher.getReport());
    return new FillLevels(reports, peers.getMembership().getSites())
        .listMoves(peers.getSelfNumber());
  }

  /**
   * Asks the donors in order. Returns false if none has, or may later have, a holder set that fits.
   */
  private CompletableFuture<Boolean> requestMove(
      Iterator<FillLevels.Move> moves, boolean hasBusyDonor) {
    if (!moves.hasNext()) {
      return CompletableFuture.completedFuture(hasBusyDonor);
    }
    FillLevels.Move move = moves.next();
    SpaceReport donor = peers.getSpace(move.donor());
    if (donor.getIsReleasing() || donor.getIsRepairing()) {
      return requestMove(moves, /* hasBusyDonor= */ true);
    }
    RequestMove.Builder request =
        RequestMove.newBuilder().setTargetBytes(move.targetBytes()).setMaxBytes(move.maxBytes());
    return peers
        .sendRequest(move.donor(), Request.newBuilder().setRequestMove(request))
        .thenCompose(response -> {
          Assignments granted = response.getAssignments();
          if (granted.getEntriesCount() == 0) {
            return requestMove(moves, hasBusyDonor);
          }

          return repairServices.acceptMove(move.donor(), granted).thenApply(_ -> true);
        })
        .exceptionallyCompose(error -> {
          LOGGER.debug("Server {} refused a move", move.donor(), Futures.requireIoException(error));
          return requestMove(moves, /* hasBusyDonor= */ true);
        });
  }
}
