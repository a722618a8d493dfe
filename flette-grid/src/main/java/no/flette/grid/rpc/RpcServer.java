package no.flette.grid.rpc;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import no.flette.grid.proto.Failure;
import no.flette.grid.proto.Hello;
import no.flette.grid.proto.MembershipUpdate;
import no.flette.grid.proto.Notification;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.grid.proto.Signed;
import no.flette.grid.trust.Member;
import no.flette.grid.trust.Membership;
import no.flette.grid.trust.MembershipStore;
import no.flette.grid.trust.ServerStatements;
import no.flette.platform.Environment;
import no.flette.platform.Scheduler;
import no.flette.platform.net.Address;
import no.flette.platform.net.Connection;
import no.flette.platform.net.Fingerprint;
import no.flette.platform.net.Network;
import org.jspecify.annotations.Nullable;

/**
 * Accepts connections, admits the members of the grid, and gossips the membership with them.
 * Confined to the event loop.
 *
 * <p>Any key may complete the TLS handshake, because a new device can know of its enrollment before
 * the server does. Until a statement names the key, the peer can only present statements.
 */
public final class RpcServer implements Closeable {
  static final Duration ADMISSION_TIMEOUT = Duration.ofSeconds(15);
  static final int MAX_UNKNOWN_PEER_COUNT = 32;

  private static final int MAX_UNKNOWN_PEER_FRAME_BYTES = Membership.MAX_STATEMENT_BYTES;
  private static final int MAX_UNADMITTED_HELLO_COUNT = 2;

  /** Creates the state of one connection. */
  @FunctionalInterface
  public interface Acceptor {
    /**
     * Called when {@code peer} is admitted. The handler receives no Hello or Ping, and authorizes
     * each request against the current membership. The channel closes when the peer is revoked or
     * removed.
     */
    RpcChannel.Handler acceptChannel(Member peer, RpcChannel channel);
  }

  private final Environment environment;
  private final Scheduler scheduler;
  private final MembershipStore store;
  private final Acceptor acceptor;
  private final Set<Session> sessions = new LinkedHashSet<>();
  private final Set<Session> unknownSessions = new LinkedHashSet<>();
  private final Runnable membershipListener = this::applyMembership;
  private final Closeable listener;

  /** Starts listening on {@code address}. */
  public RpcServer(
      Environment environment,
      Network network,
      Address address,
      MembershipStore store,
      Acceptor acceptor)
      throws IOException {
    this.environment = environment;
    this.scheduler = environment.scheduler();
    this.store = store;
    this.acceptor = acceptor;
    this.listener = network.listenOnAddress(address, this::acceptConnection);
    store.addListener(membershipListener);
  }

  public int getConnectionCount() {
    return sessions.size();
  }

  @Override
  public void close() throws IOException {
    store.removeListener(membershipListener);
    sessions.forEach(session -> session.channel.close(new IOException("the server is stopping")));
    listener.close();
  }

  private void acceptConnection(Connection connection) {
    Session session = new Session(connection);
    sessions.add(session);
    if (store.getMembership().findMember(connection.getPeer()).isEmpty()) {
      unknownSessions.add(session);
      connection.setMaxFrameBytes(MAX_UNKNOWN_PEER_FRAME_BYTES);
    }
    if (unknownSessions.size() > MAX_UNKNOWN_PEER_COUNT) {
      // Evicting the oldest keeps idle connections from locking out a new device.
      Session oldest = unknownSessions.iterator().next();
      unknownSessions.remove(oldest);
      oldest.channel.close(new IOException("too many connections from unknown keys"));
    }
    session.channel.startChannel();
  }

  private void applyMembership() {
    Membership membership = store.getMembership();
    Notification update =
        Notification.newBuilder()
            .setMembershipUpdate(
                MembershipUpdate.newBuilder().setMembershipDigest(Gossip.encodeDigest(membership)))
            .build();
    for (Session session : sessions) {
      if (session.handler == null) {
        continue;
      }
      if (membership.findMember(session.channel.getPeer()).isPresent()) {
        session.channel.sendNotification(update);
      } else {
        session.channel.close(createRefusal(membership, session.channel.getPeer()));
      }
    }
  }

  private static RemoteException createRefusal(Membership membership, Fingerprint peer) {
    if (!membership.wasEnrolled(peer)) {
      return new RemoteException(
          Failure.Code.UNKNOWN_PEER, "key " + peer.hex() + " is not enrolled in this grid");
    }
    return new RemoteException(
        Failure.Code.FORBIDDEN,
        membership
            .findDevice(peer)
            .map(device -> "device '" + device.name() + "' is revoked")
            .orElse("key " + peer.hex() + " was removed from this grid"));
  }

  private final class Session implements RpcChannel.Handler {
    private final Connection connection;
    private final RpcChannel channel;
    private final Scheduler.Timer admissionTimer;
    private RpcChannel.@Nullable Handler handler;
    private int unadmittedHelloCount;

    Session(Connection connection) {
      this.connection = connection;
      channel = new RpcChannel(environment, connection, this);
      admissionTimer =
          scheduler.scheduleTask(
              ADMISSION_TIMEOUT,
              () ->
                  channel.close(
                      new IOException(
                          "peer was not admitted within " + ADMISSION_TIMEOUT.toSeconds() + " s")));
    }

    @Override
    public CompletableFuture<Response> onRequest(Request request) {
      if (handler == null
          && (!request.hasHello() || ++unadmittedHelloCount > MAX_UNADMITTED_HELLO_COUNT)) {
        IOException cause = new IOException("peer sent a request without being admitted");
        channel.close(cause);
        return CompletableFuture.failedFuture(cause);
      }
      return switch (request.getBodyCase()) {
        case HELLO -> answerHello(request.getHello());
        case PING ->
            CompletableFuture.completedFuture(
                Response.newBuilder()
                    .setWallMillis(environment.clock().getWallMillis())
                    .setIsDiskSlow(Objects.requireNonNull(handler).isDiskSlow())
                    .build());
        case BODY_NOT_SET ->
            RpcChannel.refuseRequest(Failure.Code.MALFORMED, "request has no body of a known type");
        default -> Objects.requireNonNull(handler).onRequest(request);
      };
    }

    @Override
    public void onNotification(Notification notification) {
      if (handler == null) {
        channel.close(new IOException("peer sent a notification without being admitted"));
      } else {
        handler.onNotification(notification);
      }
    }

    @Override
    public void onClose(IOException cause) {
      admissionTimer.cancel();
      sessions.remove(this);
      unknownSessions.remove(this);
      if (handler != null) {
        handler.onClose(cause);
      }
    }

    private CompletableFuture<Response> answerHello(Hello hello) {
      if (hello.getProtocolVersion() != ProtocolVersion.CURRENT) {
        return refuseVersion(hello);
      }
      return store.mergeStatements(hello.getStatementsList()).thenCompose(_ -> admitPeer(hello));
    }

    /**
     * A server of the first protocol counts a peer that fails its Hello as missing, and then
     * replaces its shares and collects without it. So its Hello is echoed, and each later request
     * is refused.
     */
    private CompletableFuture<Response> refuseVersion(Hello hello) {
      RemoteException refusal = ProtocolVersion.createRefusal(hello.getProtocolVersion());
      if (hello.getProtocolVersion() != ProtocolVersion.FIRST
          || store.getMembership().findServer(channel.getPeer()).isEmpty()) {
        return CompletableFuture.failedFuture(refusal);
      }
      if (handler == null) {
        admissionTimer.cancel();
        handler = new RefusingHandler(String.valueOf(refusal.getMessage()));
      }
      Hello.Builder echo = hello.toBuilder().clearStatementIds().clearStatements();
      return CompletableFuture.completedFuture(Response.newBuilder().setHello(echo).build());
    }

    private CompletableFuture<Response> admitPeer(Hello hello) {
      Membership membership = store.getMembership();
      Optional<Member> member = membership.findMember(channel.getPeer());
      if (member.isEmpty()) {
        // A removed server learns of its removal from the first answer, and the second refuses it.
        List<Signed> statements =
            unadmittedHelloCount == 1 && membership.wasEnrolled(channel.getPeer())
                ? ServerStatements.listStatements(membership, channel.getPeer())
                : List.of();
        return statements.isEmpty()
            ? CompletableFuture.failedFuture(createRefusal(membership, channel.getPeer()))
            : CompletableFuture.completedFuture(
                Response.newBuilder()
                    .setHello(Gossip.createRemovalReply().addAllStatements(statements))
                    .build());
      }
      if (handler == null && channel.isOpen()) {
        admissionTimer.cancel();
        unknownSessions.remove(this);
        connection.setMaxFrameBytes(Network.MAX_FRAME_BYTES);
        handler = acceptor.acceptChannel(member.get(), channel);
      }
      return CompletableFuture.completedFuture(
          Response.newBuilder().setHello(Gossip.createReply(membership, hello)).build());
    }
  }
}
