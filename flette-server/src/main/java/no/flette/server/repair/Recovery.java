package no.flette.server.repair;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import no.flette.grid.proto.LogPage;
import no.flette.platform.Scheduler;
import no.flette.server.repair.RecoveryRule.Evidence;
import no.flette.server.store.ShareStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The recovering state. Every run starts in it, because a rollback of the disk leaves no trace. */
public final class Recovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(Recovery.class);

  /** How long after the start a peer without a connection is not yet counted as unreachable. */
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

  private final Scheduler scheduler;
  private final Peers peers;
  private final ShareStore store;
  private final Map<Integer, Evidence> evidence = new TreeMap<>();
  private final Set<Runnable> listeners = new LinkedHashSet<>();
  private boolean isRecovering = true;
  private boolean isConnecting = true;
  private boolean hasPeerCheckpoints;

  Recovery(Scheduler scheduler, Peers peers, ShareStore store) {
    this.scheduler = scheduler;
    this.peers = peers;
    this.store = store;
  }

  public boolean isRecovering() {
    return isRecovering;
  }

  /** Returns whether this disk has completed a recovery, in this run or an earlier one. */
  public boolean isIntact() {
    return !isRecovering || store.getRepairProgress().isIntact();
  }

  /**
   * Returns whether a base that this disk has lost would be back by now. It does not need the end
   * of recovery, which a full disk prevents.
   */
  public boolean knowsBases() {
    return hasPeerCheckpoints || !isRecovering;
  }

  /**
   * Returns whether this server may lack commits that it should hold, because it has caught up from
   * checkpoints that cover them.
   */
  public boolean hasSkippedHistory() {
    List<Integer> skippedPeers = peers.listNumbers().stream().filter(peer -> store.getRepairProgress().getPeerCursor(peer).getHasSkippedHistory()).toList();
    Map<Integer, Evidence> others = new TreeMap<>(evidence);
    skippedPeers.forEach(others::remove);
    return skippedPeers.stream().anyMatch(peers::isReachable)
        || (!skippedPeers.isEmpty() && !RecoveryRule.hasQuorum(peers.getMembership().getQuorumRule(), others, Evidence::isIntact));
  }

  /** Records that the checkpoints of an intact peer are durable on this server. */
  void confirmCheckpoints() {
    hasPeerCheckpoints = true;
  }

  /** Runs {@code listener} when recovery ends, or now if it has ended. */
  public void addListener(Runnable listener) {
    if (isRecovering) {
      listeners.add(listener);
    } else {
      listener.run();
    }
  }

  public void removeListener(Runnable listener) {
    listeners.remove(listener);
  }

  void startRecovery() {
    scheduler.scheduleTask(
        CONNECT_TIMEOUT,
        () -> {
          isConnecting = false;
          checkCompletion();
        });
  }

  /** Returns whether this server still needs every commit of {@code peer}, not only its own. */
  boolean needsUnfilteredLog(int peer) {
    return isRecovering && !evidence.containsKey(peer);
  }

  /** Records that this server has each commit of {@code peer}, or a checkpoint that covers it. */
 void addEvidence(int peer, Evidence latest) {
    Evidence previous = evidence.get(peer);
    boolean wasNew =
        previous != null ? previous.wasNew() : latest.wasNew();
    evidence.put(peer, new Evidence(latest.isRecovering(), latest.isIntact(), wasNew, latest.coveredSites()));
    checkCompletion();
  }

  void checkCompletion() {
    if (!isRecovering) {
      return;
    }
    List<Integer> numbers = peers.listNumbers();
    evidence.keySet().retainAll(numbers);
    boolean isExhaustive = !isConnecting && evidence.keySet().containsAll(peers.listReachable());
    if (!RecoveryRule.isCaughtUp(peers.getMembership().getQuorumRule(), evidence, isExhaustive)) {
      return;
    }
    LOGGER.info("Caught up with {} of {} peers", evidence.size(), numbers.size());
    if (!isIntact()) {
      store.getRepairProgress().markIntact();
      store.syncIndex();
    }
    isRecovering = false;
    List.copyOf(listeners).forEach(Runnable::run);
    listeners.clear();
  }
}
