package no.flette.server.repair;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import no.flette.core.ServerSet;
import no.flette.grid.proto.DiskState;
import no.flette.grid.proto.Notification;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.grid.proto.SpaceReport;
import no.flette.grid.rpc.RpcChannel;
import no.flette.grid.rpc.ServerLink;
import no.flette.grid.trust.Membership;
import no.flette.grid.trust.MembershipStore;
import no.flette.grid.trust.ServerInfo;
import no.flette.platform.Environment;
import no.flette.platform.Scheduler;
import no.flette.platform.net.Network;
import no.flette.server.store.Availability;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A link to every other server. A peer is <em>missing</em> once it has been unreachable or {@link
 * DiskState#STALLED} for the repair delay while a majority was reachable; a server that is itself
 * cut off misses nobody. A peer of another protocol version is running and keeps its shares, so it
 * is never missing.
 */
public final class Peers {
  private static final Logger LOGGER = LoggerFactory.getLogger(Peers.class);

  /** Receives events on the event loop. */
  interface Listener {
    /** Reports a new connection to {@code number}, or a change of its log. */
    void onLogChange(int number);

    /** Reports a change of the membership, or of the reachable or missing peers. */
    void onPeersChange();
  }

  private final Environment linkEnvironment;
  private final Scheduler scheduler;
  private final Network network;
  private final ServerInfo self;
  private final MembershipStore membership;
  private final Duration repairAfter;
  private final NavigableMap<Integer, Peer> peers = new TreeMap<>();
  private final Runnable membershipListener = this::applyMembership;
  private @Nullable Listener listener;
  private DiskState ownDiskState = DiskState.WRITABLE;

  /**
   * Creates no link before {@link #startLinks}.
   *
   * @param linkEnvironment must outlive {@code scheduler}, so that the links can close
   */
  public Peers(
      Environment linkEnvironment,
      Scheduler scheduler,
      Network network,
      ServerInfo self,
      MembershipStore membership,
      Duration repairAfter) {
    this.linkEnvironment = linkEnvironment;
    this.scheduler = scheduler;
    this.network = network;
    this.self = self;
    this.membership = membership;
    this.repairAfter = repairAfter;
  }

  public void close() {
    listener = null;
    membership.removeListener(membershipListener);
    peers.values().forEach(peer -> peer.link.setEnabled(false));
  }

  void startLinks(Listener newListener) {
    listener = newListener;
    membership.addListener(membershipListener);
    applyMembership();
  }

  public int getSelfNumber() {
    return self.number();
  }

  public Membership getMembership() {
    return membership.getMembership();
  }

  /** Returns whether this server has left the membership. */
  boolean isRemoved() {
    return getMembership().findServer(self.fingerprint()).isEmpty();
  }

  public List<Integer> listNumbers() {
    return List.copyOf(peers.keySet());
  }

  public List<Integer> listReachable() {
    return peers.keySet().stream().filter(this::isReachable).toList();
  }

  /** Returns the peers that refuse this server's protocol version. */
  ServerSet getIncompatibleServers() {
    return selectPeers(peer -> peer.isIncompatible);
  }

  /** Returns the missing peers, and those of {@code missedEarlier} that are still not present. */
  ServerSet findMissingServers(ServerSet missedEarlier) {
    return selectPeers(peer ->
        peer.isMissing || (!peer.isPresent() && missedEarlier.numbers().contains(peer.number)));
  }

  boolean hasMajority() {
    return 2 * (listReachable().size() + 1) > peers.size() + 1;
  }

  boolean isReachable(int number) {
    Peer peer = peers.get(number);
    return peer != null && peer.link.isUp();
  }

  /** Returns the servers, this one included, that are neither missing nor draining. */
  public ServerSet getAvailableServers() {
    return new ServerSet(
        membership.getMembership().listServers().stream()
            .filter(server -> !server.isDraining())
            .map(ServerInfo::number)
            .filter(number -> !peers.containsKey(number) || !peers.get(number).isMissing)
            .toList());
  }

  public Availability getAvailability() {
    ServerSet available = getAvailableServers();
    return new Availability(
        available,
        new ServerSet(
            available.numbers().stream()
                .filter(number -> getDiskState(number) != DiskState.WRITABLE)
                .toList()),
        getMembership().getSites());
  }

  /** Returns the last known state of a peer or of this server. */
  DiskState getDiskState(int number) {
    Peer peer = peers.get(number);
    return peer == null ? ownDiskState : peer.diskState;
  }

  void setDiskState(int number, DiskState state) {
    if (state == getDiskState(number)) {
      return;
    }
    LOGGER.info("The disk of server {} is {}", number, state);
    Peer peer = peers.get(number);
    if (peer != null) {
      peer.diskState = state;
      peer.isMissing = false;
    } else if (number == self.number()) {
      ownDiskState = state;
    }
    applyReachability();
  }

  /** Returns the space that a peer last reported, or an empty report. */
  public SpaceReport getSpace(int number) {
    Peer peer = peers.get(number);
    return peer == null ? SpaceReport.getDefaultInstance() : peer.space;
  }

  public void setSpace(int number, SpaceReport space) {
    Peer peer = peers.get(number);
    if (peer != null) {
      peer.space = space;
    }
  }

  public CompletableFuture<Response> sendRequest(int number, Request.Builder request) {
    Peer peer = peers.get(number);
    if (peer == null) {
      return CompletableFuture.failedFuture(new IOException("no server has number " + number));
    }
    CompletableFuture<Response> result = new CompletableFuture<>();
    scheduler.observeFuture(
        peer.link.sendRequest(request.build()), result::complete, result::completeExceptionally);
    return result;
  }

  private ServerSet selectPeers(Predicate<Peer> filter) {
    return new ServerSet(peers.values().stream().filter(filter).map(peer -> peer.number).toList());
  }

  private void applyMembership() {
    for (int number : listNumbers()) {
      if (membership.getMembership().findServer(number).isEmpty()) {
        Peer removed = Objects.requireNonNull(peers.remove(number));
        removed.link.setEnabled(false);
        removed.cancelTimer();
      }
    }
    for (ServerInfo server : membership.getMembership().listServers()) {
      if (server.number() != self.number() && !peers.containsKey(server.number())) {
        Peer peer = new Peer(server.number());
        peers.put(server.number(), peer);
        peer.link.setEnabled(true);
      }
    }
    applyReachability();
  }

  private void applyReachability() {
    if (listener == null) {
      return;
    }
    boolean hasMajority = hasMajority();
    for (Peer peer : peers.values()) {
      if (!hasMajority || peer.isPresent()) {
        peer.cancelTimer();
      } else if (peer.timer == null && !peer.isMissing) {
        peer.timer = scheduler.scheduleTask(repairAfter, peer::markMissing);
      }
    }
    listener.onPeersChange();
  }

  private final class Peer implements ServerLink.Listener {
    private final int number;
    private final ServerLink link;
    private Scheduler.@Nullable Timer timer;
    private DiskState diskState = DiskState.WRITABLE;
    private SpaceReport space = SpaceReport.getDefaultInstance();
    private boolean isMissing;
    private boolean isIncompatible;

    Peer(int number) {
      this.number = number;
      this.link =
          new ServerLink(linkEnvironment, network, self.fingerprint(), membership, number, this);
    }

    @Override
    public void onUp(RpcChannel channel) {
      isIncompatible = false;
      isMissing &= !isPresent();
      applyReachability();
      reportLogChange();
    }

    @Override
    public void onDown(IOException cause) {
      applyReachability();
    }

    @Override
    public void onConnectFailure(int serverNumber) {
      if (isIncompatible == link.isIncompatible()) {
        return;
      }
      isIncompatible = link.isIncompatible();
      if (isIncompatible) {
        LOGGER.warn("Server {} is incompatible: {}", number, link.getLastFailure().getMessage());
        isMissing = false;
      }
      applyReachability();
    }

    @Override
    public void onNotification(Notification notification) {
      if (notification.hasLogChanged()) {
        reportLogChange();
      }
    }

    boolean isPresent() {
      return isIncompatible || (link.isUp() && diskState != DiskState.STALLED);
    }

    void markMissing() {
      LOGGER.warn(
          "Server {} has been unreachable or unable to repair for {}; replacing its shares",
          number,
          repairAfter);
      timer = null;
      isMissing = true;
      applyReachability();
    }

    void cancelTimer() {
      if (timer != null) {
        timer.cancel();
        timer = null;
      }
    }

    private void reportLogChange() {
      if (listener != null) {
        listener.onLogChange(number);
      }
    }
  }
}
