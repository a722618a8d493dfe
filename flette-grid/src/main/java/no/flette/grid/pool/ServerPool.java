package no.flette.grid.pool;

import static no.flette.grid.placement.Placement.HOLDER_COUNT;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import no.flette.core.ServerSet;
import no.flette.grid.placement.QuorumRule;
import no.flette.grid.placement.Sites;
import no.flette.grid.proto.Notification;
import no.flette.grid.rpc.ServerLink;
import no.flette.grid.trust.MembershipStore;
import no.flette.grid.trust.ServerInfo;
import no.flette.platform.Environment;
import no.flette.platform.Lane;
import no.flette.platform.RetryPolicy;
import no.flette.platform.RetryTimer;
import no.flette.platform.net.Fingerprint;
import no.flette.platform.net.Network;

/** The servers of the current membership, as one device sees them. */
public final class ServerPool {
  public static final RetryTimer.Delays RETRY_DELAYS =
      new RetryTimer.Delays(Duration.ofMillis(100), Duration.ofSeconds(20));

  /** Spans about 12 s, several times the longest delay between a link's connection attempts. */
  public static final RetryPolicy READ_RETRY_POLICY =
      new RetryPolicy(new RetryTimer.Delays(Duration.ofMillis(250), Duration.ofSeconds(4)), 6);

  /** Receives the pool's events on the event loop. */
  public interface Listener {
    /** Reports a change of the connections or the membership. */
    void onChange();

    void onNotification(GridServer server, Notification notification);
  }

  /** Longer than the delay between two connection attempts of a link. */
  private static final Duration CONNECTING_PERIOD = Duration.ofSeconds(4);

  /** A server with a request this old is no better for a read than one that was recently late. */
  private static final Duration BUSY_REQUEST_AGE = Duration.ofMillis(250);

  private static final Duration MIN_PROBE_INTERVAL = Duration.ofMillis(250);
  private static final Duration MIN_PROBE_TIMEOUT = Duration.ofMillis(40);

  /** The number of answers whose latency sets the timeout for the other servers. */
  private static final int PROBE_SAMPLE_COUNT = 3;

  private final Environment environment;
  private final Network network;
  private final Fingerprint self;
  private final MembershipStore store;
  private final GridClock gridClock;
  private final GridLayout layout = new GridLayout(this);
  private final TransferScheduler uploads;
  private final TransferScheduler downloads;
  private final Runnable membershipListener = this::applyMembership;
  private final NavigableMap<Integer, GridServer> servers = new TreeMap<>();
  private final List<Listener> listeners = new ArrayList<>();
  private boolean isOnline;
  private boolean isConnected;
  private long connectedNanos;
  private long groupCount;
  private boolean isChangePending;
  private long connectionCount;
  private long lastChangeNanos = Long.MIN_VALUE;
  private long nextProbeNanos = Long.MIN_VALUE;

  public ServerPool(
      Environment environment, Network network, Fingerprint self, MembershipStore store) {
    this.environment = environment;
    this.network = network;
    this.self = self;
    this.store = store;
    this.gridClock = new GridClock(this, environment.clock());
    this.uploads = new TransferScheduler(environment, Direction.UPLOAD, this::isDuplexBusy);
    this.downloads = new TransferScheduler(environment, Direction.DOWNLOAD, this::isDuplexBusy);
  }

  public TransferScheduler getScheduler(Direction direction) {
    return direction == Direction.UPLOAD ? uploads : downloads;
  }

  /** Returns whether the device connected so recently that more servers may be about to answer. */
  public boolean isConnecting() {
    return isConnected
        && environment.clock().getMonotonicNanos() - connectedNanos < CONNECTING_PERIOD.toNanos();
  }

  public GridLayout getLayout() {
    return layout;
  }

  public GridClock getGridClock() {
    return gridClock;
  }

  public Environment getEnvironment() {
    return environment;
  }

  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  public void startLinks() {
    store.addListener(membershipListener);
    applyMembership();
  }

  public void setOnline(boolean isOnline) {
    this.isOnline = isOnline;
    servers.values().forEach(server -> server.setEnabled(isOnline));
    reportChange();
  }

  public void close() {
    store.removeListener(membershipListener);
    listeners.clear();
    servers.values().forEach(GridServer::close);
    servers.clear();
  }

  /** Returns the number of servers in the membership, reachable or not. */
  public int getServerCount() {
    return servers.size();
  }

  public GridServer getServer(int number) {
    return Objects.requireNonNull(servers.get(number));
  }

  public List<GridServer> listReachableServers() {
    return servers.values().stream().filter(GridServer::isReachable).toList();
  }

  /** Returns whether the pool is online and has reported a change since {@code monotonicNanos}. */
  public boolean hasChangedSince(long monotonicNanos) {
    return isOnline && lastChangeNanos >= monotonicNanos;
  }

  public IOException createNoAnswerError() {
    return new IOException(
        "the history is stored on the grid, and none of its %d servers answered"
            .formatted(servers.size()));
  }

  /** An incompatible server is this device's problem only if too few others remain. */
  public Optional<String> findRefusal() {
    return servers.values().stream()
        .flatMap(server ->
            server
                .findRefusal()
                .or(() -> server.findIncompatibility().filter(_ -> findQuorumProblem().isPresent()))
                .stream())
        .findFirst();
  }

  /** Returns the numbers of the reachable servers that accept new shares. */
  public List<Integer> listWritableNumbers() {
    return streamWritableNumbers().toList();
  }

  public QuorumRule getQuorumRule() {
    return new QuorumRule(new ServerSet(List.copyOf(servers.keySet())));
  }

  Sites getSites() {
    return store.getMembership().getSites();
  }

  /**
   * Returns the first 10 of {@code order}, within the site limit if the usable servers allow it.
   */
  public List<Integer> selectHolders(List<Integer> order) {
    long nowNanos = environment.clock().getMonotonicNanos();
    return getSites()
        .selectHolders(
            order,
            number ->
                servers.containsKey(number)
                    && getServer(number).receivesRequests()
                    && getServer(number).getHealth().isUsableAcrossSites(nowNanos));
  }

  private Stream<Integer> streamWritableNumbers() {
    return store.getMembership().listServers().stream()
        .filter(this::isWritable)
        .map(ServerInfo::number);
  }

  private boolean isWritable(ServerInfo info) {
    GridServer server = servers.get(info.number());
    return !info.isDraining() && server != null && server.isReachable();
  }

  public Optional<String> findQuorumProblem() {
    // An import calls this twice per file, so it uses no stream.
    int writableCount = 0;
    for (ServerInfo info : store.getMembership().listServers()) {
      if (isWritable(info) && ++writableCount == HOLDER_COUNT) {
        return Optional.empty();
      }
    }
    int reachableCount = listReachableServers().size();
    String draining =
        reachableCount > writableCount
            ? ", " + (reachableCount - writableCount) + " of them draining"
            : "";
    String hint =
        servers.values().stream()
            .map(GridServer::formatPrivacyHint)
            .distinct()
            .collect(Collectors.joining());
    return Optional.of(
        "%d of %d servers are reachable%s; writing requires %d%s"
            .formatted(reachableCount, servers.size(), draining, HOLDER_COUNT, hint));
  }

  /** Returns the reachable servers by health, then by load on {@code lane}, then randomly. */
  public List<GridServer> rankForReading(Lane lane) {
    long nowNanos = environment.clock().getMonotonicNanos();
    List<GridServer> ranked = new ArrayList<>(listReachableServers());
    // One draw from the secure generator seeds the shuffle.
    Collections.shuffle(ranked, new SplittableRandom(environment.random().nextLong()));
    // The age of a request changes during the sort.
    Set<GridServer> busy =
        ranked.stream()
            .filter(server -> server.getPendingNanos() > BUSY_REQUEST_AGE.toNanos())
            .collect(Collectors.toSet());
    ranked.sort(
        Comparator.comparing((GridServer server) -> server.getHealth().isUnresponsive(nowNanos))
            .thenComparing(server -> server.getHealth().isSlow(nowNanos) || busy.contains(server))
            .thenComparingInt(
                server -> server.countPendingRequests(lane) + downloads.countStalledJobs(server)));
    return ranked;
  }

  /**
   * Pings every server, at a limited rate. One round finds all paused servers at once, which would
   * otherwise cost one timeout each.
   */
  void probeServers() {
    long startNanos = environment.clock().getMonotonicNanos();
    if (startNanos < nextProbeNanos) {
      return;
    }
    nextProbeNanos = startNanos + MIN_PROBE_INTERVAL.toNanos();
    List<GridServer> answered = new ArrayList<>();
    for (GridServer server : listReachableServers()) {
      if (server.getHealth().tryStartProbe()) {
        environment
            .scheduler()
            .observeFuture(
                server.sendPing(server.chooseProbeLane()),
                response -> {
                  server.getHealth().finishProbe();
                  server
                      .getHealth()
                      .setDiskSlow(
                          response.getIsDiskSlow(), environment.clock().getMonotonicNanos());
                  answered.add(server);
                  if (answered.size() == PROBE_SAMPLE_COUNT) {
                    limitProbes(startNanos);
                  }
                },
                _ -> server.getHealth().finishProbe());
      }
    }
  }

  /** Returns the number of interactive connections opened so far. */
  public long getConnectionCount() {
    return connectionCount;
  }

  long assignGroupNumber() {
    return ++groupCount;
  }

  long assignConnectionNumber() {
    return ++connectionCount;
  }

  /** Notifies the listeners in a later task, once for a burst of changes. */
  void reportChange() {
    lastChangeNanos = environment.clock().getMonotonicNanos();
    boolean wasConnected = isConnected;
    isConnected = servers.values().stream().anyMatch(GridServer::isReachable);
    if (isConnected && !wasConnected) {
      connectedNanos = lastChangeNanos;
      uploads.resetController();
      downloads.resetController();
    }
    if (!isChangePending) {
      isChangePending = true;
      environment
          .scheduler()
          .execute(() -> {
            isChangePending = false;
            gridClock.refreshOffset();
            List.copyOf(listeners).forEach(Listener::onChange);
          });
    }
  }

  void dispatchNotification(GridServer server, Notification notification) {
    if (notification.hasSpace()) {
      layout.recordReport(server.getNumber(), notification.getSpace());
    }
    List.copyOf(listeners).forEach(listener -> listener.onNotification(server, notification));
  }

  private boolean isDuplexBusy() {
    return uploads.isSaturated() && downloads.isSaturated();
  }

  private void limitProbes(long startNanos) {
    long nowNanos = environment.clock().getMonotonicNanos();
    long deadlineNanos = nowNanos + Math.max(MIN_PROBE_TIMEOUT.toNanos(), nowNanos - startNanos);
    servers.values().forEach(server -> server.getHealth().limitProbe(deadlineNanos));
  }

  private void applyMembership() {
    for (GridServer server : List.copyOf(servers.values())) {
      Optional<Fingerprint> member =
          store.getMembership().findServer(server.getNumber()).map(ServerInfo::fingerprint);
      if (!member.equals(Optional.of(server.getFingerprint()))) {
        server.close();
        servers.remove(server.getNumber());
      }
    }
    for (ServerInfo info : store.getMembership().listServers()) {
      servers.computeIfAbsent(info.number(), _ -> createServer(info)).setEnabled(isOnline);
    }
    reportChange();
  }

  private GridServer createServer(ServerInfo info) {
    return new GridServer(
        this,
        info,
        (lane, listener) ->
            new ServerLink(
                environment, network.selectLane(lane), self, store, info.number(), listener));
  }
}
