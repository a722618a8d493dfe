package no.flette.grid.rpc;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import no.flette.grid.proto.Failure;
import no.flette.grid.proto.Notification;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.grid.trust.MembershipStore;
import no.flette.grid.trust.ServerInfo;
import no.flette.platform.Environment;
import no.flette.platform.RetryTimer;
import no.flette.platform.Scheduler;
import no.flette.platform.net.Connection;
import no.flette.platform.net.Fingerprint;
import no.flette.platform.net.Network;
import org.jspecify.annotations.Nullable;

/**
 * An outgoing channel to the server with one number. It reconnects after any failure, follows
 * changes of the server's address or key, and keeps both memberships equal. Confined to the event
 * loop. A new link is disabled.
 */
public final class ServerLink {
  private static final RetryTimer.Delays FAILURE_DELAYS =
      new RetryTimer.Delays(Duration.ofMillis(50), Duration.ofSeconds(3));
  private static final RetryTimer.Delays REFUSAL_DELAYS =
      new RetryTimer.Delays(FAILURE_DELAYS.min(), Duration.ofMinutes(1));

  /** Receives a link's events on the event loop. Up and down events alternate. */
  public interface Listener {
    /** Reports a new connection. The server has no state of an earlier one. */
    void onUp(RpcChannel channel);

    /** Reports the end of the connection, before its pending requests fail. */
    void onDown(IOException cause);

    /** Reports an attempt that ended before the link was up. */
    default void onConnectFailure(int serverNumber) {}

    default void onNotification(Notification notification) {}
  }

  private final Environment environment;
  private final Network network;
  private final Fingerprint self;
  private final MembershipStore store;
  private final int serverNumber;
  private final Listener listener;
  private final Runnable membershipListener = this::applyMembership;
  private boolean isEnabled;
  private @Nullable Attempt attempt;
  private Scheduler.@Nullable Timer retryTimer;
  private int failureCount;
  private int refusalCount;
  private IOException lastFailure = new IOException("not connected yet");

  /** Creates a link of the node whose key is {@code self}. */
  public ServerLink(
      Environment environment,
      Network network,
      Fingerprint self,
      MembershipStore store,
      int serverNumber,
      Listener listener) {
    this.environment = environment;
    this.network = network;
    this.self = self;
    this.store = store;
    this.serverNumber = serverNumber;
    this.listener = listener;
  }

  /** Starts or stops all traffic. A disabled link holds no timer or listener registration. */
  public void setEnabled(boolean isEnabled) {
    if (this.isEnabled == isEnabled) {
      return;
    }
    this.isEnabled = isEnabled;
    if (isEnabled) {
      store.addListener(membershipListener);
      reconnectNow();
    } else {
      store.removeListener(membershipListener);
      cancelRetry();
      disconnectFromServer(new IOException("the link is disabled"));
    }
  }

  /** Ends the current connection or attempt. An enabled link then connects again. */
  public void disconnectFromServer(IOException cause) {
    if (attempt != null) {
      attempt.abortAttempt(cause);
    }
  }

  public boolean isUp() {
    return findChannel().isPresent();
  }

  /** Returns the channel while the link is up. */
  public Optional<RpcChannel> findChannel() {
    return attempt != null && attempt.isUp
        ? Optional.ofNullable(attempt.channel).filter(RpcChannel::isOpen)
        : Optional.empty();
  }

  /** Returns whether the link is down because the server has another protocol version. */
  public boolean isIncompatible() {
    return !isUp() && ProtocolVersion.isMismatch(lastFailure);
  }

  /** Returns why the last connection or attempt ended. */
  public IOException getLastFailure() {
    return lastFailure;
  }

  /** Sends {@code request}, or fails at once if the link is down. */
  public CompletableFuture<Response> sendRequest(Request request) {
    return findChannel()
        .map(channel -> channel.sendRequest(request))
        .orElseGet(() ->
            CompletableFuture.failedFuture(
                new IOException(
                    "server " + serverNumber + " is unreachable: " + lastFailure.getMessage(),
                    lastFailure)));
  }

  private void applyMembership() {
    if (attempt == null) {
      reconnectNow();
    } else if (store
        .getMembership()
        .findServer(serverNumber)
        .filter(attempt::hasEndpoint)
        .isEmpty()) {
      attempt.abortAttempt(
          new IOException("server " + serverNumber + " was removed or has a new address"));
    } else {
      attempt.synchronizeMembership();
    }
  }

  private void reconnectNow() {
    resetBackoff();
    connectToServer();
  }

  private void resetBackoff() {
    failureCount = 0;
    refusalCount = 0;
  }

  private void connectToServer() {
    cancelRetry();
    if (!isEnabled || attempt != null) {
      return;
    }
    Optional<ServerInfo> server = store.getMembership().findServer(serverNumber);
    if (server.isEmpty()) {
      lastFailure = new IOException("no server has number " + serverNumber);
      return;
    }
    Attempt next = new Attempt(server.get());
    attempt = next;
    environment
        .scheduler()
        .observeFuture(
            network.connectToPeer(server.get().address(), server.get().fingerprint()),
            next::openChannel,
            next::onClose);
  }

  private void scheduleRetry() {
    long backoffMillis =
        RemoteException.hasCode(lastFailure, Failure.Code.FORBIDDEN)
            ? REFUSAL_DELAYS.getDelay(refusalCount++).toMillis()
            : FAILURE_DELAYS.getDelay(failureCount++).toMillis();
    long delayMillis = environment.random().nextLong(backoffMillis / 2, backoffMillis + 1);

    retryTimer =
        environment.scheduler().scheduleTask(Duration.ofMillis(delayMillis), this::connectToServer);
  }

  private void cancelRetry() {
    if (retryTimer != null) {
      retryTimer.cancel();
      retryTimer = null;
    }
  }

  /** One connection, from the connect call to its close. */
  private final class Attempt implements RpcChannel.Handler {
    private final ServerInfo server;
    private @Nullable RpcChannel channel;
    private long upSinceNanos;
    private boolean isUp;
    private boolean isEnded;
    private boolean isSynchronizing;
    private boolean needsSynchronization;

    Attempt(ServerInfo server) {
      this.server = server;
    }

    boolean hasEndpoint(ServerInfo other) {
      return server.address().equals(other.address())
          && server.fingerprint().equals(other.fingerprint());
    }

    void openChannel(Connection connection) {
      channel = new RpcChannel(environment, connection, this);
      channel.startChannel();
      if (isEnded) {
        channel.close(lastFailure);
      } else {
        synchronizeMembership();
      }
    }

    void abortAttempt(IOException cause) {
      if (channel == null) {
        onClose(cause);
      } else {
        channel.close(cause);
      }
    }

    void synchronizeMembership() {
      needsSynchronization = isSynchronizing;
      if (!isSynchronizing && channel != null) {
        isSynchronizing = true;
        environment
            .scheduler()
            .observeFuture(
                Gossip.synchronizeMembership(channel, store, self),
                _ -> finishSynchronization(),
                this::abortAttempt);
      }
    }

    private void finishSynchronization() {
      isSynchronizing = false;
      if (channel == null || !channel.isOpen()) {
        return;
      }
      if (needsSynchronization) {
        synchronizeMembership();
      }
      if (!isUp) {
        isUp = true;
        upSinceNanos = environment.clock().getMonotonicNanos();
        listener.onUp(channel);
      }
    }

    @Override
    public CompletableFuture<Response> onRequest(Request request) {
      return RpcChannel.refuseRequest(Failure.Code.MALFORMED, "a client serves no requests");
    }

    @Override
    public void onNotification(Notification notification) {
      if (notification.hasMembershipUpdate()) {
        if (!Gossip.hasDigest(
            store.getMembership(), notification.getMembershipUpdate().getMembershipDigest())) {
          synchronizeMembership();
        }
      } else if (isUp) {
        listener.onNotification(notification);
      }
    }

    @Override
    public void onClose(IOException cause) {
      if (isEnded) {
        return;
      }
      isEnded = true;
      attempt = null;
      lastFailure = cause;
      // A server that fails right after each handshake must not cause a tight reconnect loop.
      if (isUp
          && Duration.ofNanos(environment.clock().getMonotonicNanos() - upSinceNanos)
                  .compareTo(FAILURE_DELAYS.max())
              >= 0) {
        resetBackoff();
      }
      if (isEnabled) {
        scheduleRetry();
      }
      if (isUp) {
        listener.onDown(cause);
      } else {
        listener.onConnectFailure(serverNumber);
      }
    }
  }
}
