package no.flette.server.repair;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import no.flette.grid.rpc.RpcChannel;
import no.flette.platform.Scheduler;
import no.flette.server.store.ShareStore;

/**
 * Finds that this server runs and answers, but cannot do its part. Its peers then count it as
 * missing after their repair delay. No timer runs while there is no problem.
 */
public final class FailureMonitor {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);

  /** Each change makes the peers rescan their logs, so a problem must outlast these polls. */
  private static final int MIN_POLL_COUNT = 3;

  private final Scheduler scheduler;
  private final Peers peers;
  private final ShareStore store;
  private final Runnable listener;
  private final Map<RpcChannel, Integer> peerNumbersByClient = new HashMap<>();
  private int pollCount;
  private boolean isPolling;

  /** {@code listener} runs after each poll. */
  FailureMonitor(Scheduler scheduler, Peers peers, ShareStore store, Runnable listener) {
    this.scheduler = scheduler;
    this.peers = peers;
    this.store = store;
    this.listener = listener;
  }

  /** Records that the peer {@code number} has connected to this server. */
  public void addClient(RpcChannel channel, int number) {
    peerNumbersByClient.put(channel, number);
    requestCheck();
  }

  public void removeClient(RpcChannel channel) {
    peerNumbersByClient.remove(channel);
  }

  /** Returns the present problem, if it has lasted. */
  public Optional<String> findFailure() {
    return findProblem().filter(_ -> pollCount >= MIN_POLL_COUNT);
  }

  void requestCheck() {
    if (!isPolling && findProblem().isPresent()) {
      isPolling = true;
      scheduler.scheduleTask(POLL_INTERVAL, this::pollProblem);
    }
  }

  private void pollProblem() {
    isPolling = false;
    pollCount = findProblem().isPresent() ? Math.min(pollCount + 1, MIN_POLL_COUNT) : 0;
    store.retryFailedLanes();
    listener.run();
    requestCheck();
  }

  private Optional<String> findProblem() {
    return store.findDiskProblem().or(this::findConnectionProblem);
  }

  /** A server that is cut off in both directions needs no report: its peers do not reach it. */
  private Optional<String> findConnectionProblem() {
    if (peers.isRemoved() || peers.hasMajority()) {
      return Optional.empty();
    }
    List<Integer> numbers =
        peerNumbersByClient.values().stream()
            .filter(number -> !peers.isReachable(number))
            .distinct()
            .sorted()
            .toList();
    return numbers.isEmpty()
        ? Optional.empty()
        : Optional.of("the server cannot connect to servers " + numbers + ", which reach it");
  }
}
