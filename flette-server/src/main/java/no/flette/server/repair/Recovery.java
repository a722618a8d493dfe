package no.flette.server.repair;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import no.flette.core.ServerSet;
import no.flette.grid.coding.ReedSolomon;
import no.flette.grid.placement.QuorumRule;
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
  private final WriteOffs writeOffs;
  private final boolean wasNew;
  private final Map<Integer, Evidence> evidence = new TreeMap<>();
  private final Map<Integer, ServerSet> writeOffsByPeer = new TreeMap<>();
  private final Map<Integer, List<Integer>> newServersByPeer = new TreeMap<>();
  private final Set<Runnable> listeners = new LinkedHashSet<>();
  private boolean isRecovering = true;
  private boolean isConnecting = true;
  private boolean hasPeerCheckpoints;

  Recovery(Scheduler scheduler, Peers peers, ShareStore store, WriteOffs writeOffs) {
    this.scheduler = scheduler;
    this.peers = peers;
    this.store = store;
    this.writeOffs = writeOffs;
    wasNew =
        !store.getRepairProgress().isIntact() || store.getCommits().getHead().getSequence() == 0;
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
    List<Integer> skippedPeers =
        peers.listNumbers().stream()
            .filter(peer -> store.getRepairProgress().getPeerCursor(peer).getHasSkippedHistory())
            .toList();
    Map<Integer, Evidence> others = new TreeMap<>(evidence);
    others.keySet().retainAll(peers.listNumbers());
    skippedPeers.forEach(others::remove);
    return !skippedPeers.isEmpty()
        && (skippedPeers.stream().anyMatch(peers::isReachable) || !isCaughtUpWith(others));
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

  /** Records that each commit up to the end of {@code page}, or a checkpoint of it, is durable. */
  void addEvidence(int peer, LogPage page, ServerSet writtenOff) {
    writeOffsByPeer.put(peer, writtenOff);
    Evidence previous = evidence.get(peer);
    if (previous == null && page.getIsIntact()) {
      newServersByPeer.put(peer, page.getNewServersList());
    }
    boolean wasNew =
        previous != null
            ? previous.wasNew()
            : !page.getIsIntact() || page.getCursor().getSequence() == 0;
    evidence.put(peer, new Evidence(page.getIsRecovering(), page.getIsIntact(), wasNew));
    checkCompletion();
  }

  void checkCompletion() {
    if (!isRecovering) {
      return;
    }
    List<Integer> numbers = peers.listNumbers();
    evidence.keySet().retainAll(numbers);
    if (!isCaughtUpWith(evidence)) {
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

  private boolean isCaughtUpWith(Map<Integer, Evidence> evidenceByPeer) {
    List<Integer> numbers = new ArrayList<>(peers.listNumbers());
    numbers.add(peers.getSelfNumber());
    Map<Integer, ServerSet> answers = new TreeMap<>(writeOffsByPeer);
    answers.keySet().retainAll(evidenceByPeer.keySet());
    answers.put(peers.getSelfNumber(), writeOffs.getServers());
    boolean isExhaustive =
        !isConnecting && evidenceByPeer.keySet().containsAll(peers.listReachable());
    return RecoveryRule.isCaughtUp(
            numbers.size(),
            adjustEvidence(peers.getSelfNumber(), new Evidence(isRecovering, isIntact(), wasNew)),
            evidenceByPeer.entrySet().stream()
                .map(entry -> adjustEvidence(entry.getKey(), entry.getValue()))
                .toList(),
            isExhaustive)
        || (isExhaustive && new QuorumRule(new ServerSet(numbers)).areOthersWrittenOff(answers));
  }

  /** A server that has only just joined has lost nothing, unlike a wiped one. */
  private Evidence adjustEvidence(int number, Evidence reported) {
    boolean hasJoined =
        newServersByPeer.size() >= ReedSolomon.FRAGMENT_COUNT
            && newServersByPeer.values().stream().allMatch(list -> list.contains(number));
    return new Evidence(
        reported.isRecovering(), reported.isIntact() || hasJoined, reported.wasNew());
  }
}
