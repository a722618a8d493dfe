package no.flette.grid.pool;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.PackRanges;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.Failure;
import no.flette.grid.proto.Notification;
import no.flette.grid.proto.Ping;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.grid.proto.Share;
import no.flette.grid.rpc.RemoteException;
import no.flette.grid.rpc.RpcChannel;
import no.flette.grid.rpc.ServerLink;
import no.flette.grid.trust.ServerInfo;
import no.flette.platform.Environment;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.net.Fingerprint;
import no.flette.platform.os.MacPrivacy;
import no.flette.platform.os.OperatingSystem;

/** A device's two connections to one server, and that server's health. */
public final class GridServer implements TransferScheduler.Destination {
  private static final Request PING =
      Request.newBuilder().setPing(Ping.getDefaultInstance()).build();

  /**
   * An Abort that is dropped beyond this limit leaves a prepared segment, which only costs space.
   */
  private static final int MAX_QUEUED_CLEANUP_COUNT = 256;

  private final ServerPool pool;
  private final Environment environment;
  private final int number;
  private final Fingerprint fingerprint;
  private final ServerLink interactiveLink;
  private final ServerLink bulkLink;
  private final ServerHealth health = new ServerHealth(this::countReceivedBytes);
  private final Queue<Request> queuedCleanups = new ArrayDeque<>();
  private long connectionNumber;
  private boolean isClosed;

  GridServer(
      ServerPool pool,
      ServerInfo info,
      BiFunction<Lane, ServerLink.Listener, ServerLink> createLink) {
    this.pool = pool;
    this.environment = pool.getEnvironment();
    this.number = info.number();
    this.fingerprint = info.fingerprint();
    this.interactiveLink = createLink.apply(Lane.INTERACTIVE, new LinkListener(Lane.INTERACTIVE));
    this.bulkLink = createLink.apply(Lane.BULK, new LinkListener(Lane.BULK));
  }

  public int getNumber() {
    return number;
  }

  Fingerprint getFingerprint() {
    return fingerprint;
  }

  public ServerHealth getHealth() {
    return health;
  }

  boolean isReachable() {
    return interactiveLink.isUp() && bulkLink.isUp();
  }

  /** Returns why the server refuses this device, if that ended the last connection attempt. */
  Optional<String> findRefusal() {
    IOException failure = interactiveLink.getLastFailure();
    return !isReachable() && RemoteException.hasCode(failure, Failure.Code.FORBIDDEN)
        ? Optional.of(this + " refuses this device: " + failure.getMessage())
        : Optional.empty();
  }

  /** See {@link MacPrivacy#formatHint}. */
  String formatPrivacyHint() {
    return isReachable()
        ? ""
        : MacPrivacy.formatHint(OperatingSystem.CURRENT, interactiveLink.getLastFailure());
  }

  /** Returns the server's refusal of this device's protocol version, if there is one. */
  Optional<String> findIncompatibility() {
    return interactiveLink.isIncompatible()
        ? Optional.of(this + " is incompatible: " + interactiveLink.getLastFailure().getMessage())
        : Optional.empty();
  }

  /** Returns the index of the latest interactive connection among all that the pool has opened. */
  public long getConnectionNumber() {
    return connectionNumber;
  }

  public Optional<RpcChannel> findChannel(Lane lane) {
    return getLink(lane).findChannel();
  }

  int countPendingRequests(Lane lane) {
    return findChannel(lane).map(RpcChannel::getPendingRequestCount).orElse(0);
  }

  /** Returns the age of the oldest unanswered request, or 0. */
  long getPendingNanos() {
    return Math.max(
        findChannel(Lane.INTERACTIVE).map(RpcChannel::getPendingNanos).orElse(0L),
        findChannel(Lane.BULK).map(RpcChannel::getPendingNanos).orElse(0L));
  }

  /** Returns false if the connections are open, but work only from the server to this device. */
  boolean receivesRequests() {
    return Stream.of(Lane.values())
        .flatMap(lane -> findChannel(lane).stream())
        .noneMatch(RpcChannel::isRequestUndelivered);
  }

  /** Returns the lane on which a small request is least likely to queue behind a large one. */
  Lane chooseProbeLane() {
    return countPendingRequests(Lane.BULK) == 0 ? Lane.BULK : Lane.INTERACTIVE;
  }

  /** A response completes the result in the task that received it, and a failure in a new task. */
  public CompletableFuture<Response> sendRequest(Lane lane, Request request) {
    boolean mayEndRefusals = health.hasRefusedShares() && hasDataShares(request);
    return getLink(lane)
        .sendRequest(request)
        .thenApply(response -> {
          if (mayEndRefusals) {
            health.recordStoredShares();
          }
          return response;
        })
        .exceptionallyComposeAsync(
            error -> {
              if (RemoteException.hasCode(
                  Futures.requireIoException(error), Failure.Code.DISK_FULL)) {
                health.recordDiskFull(environment.clock().getMonotonicNanos());
              }
              return CompletableFuture.failedFuture(error);
            },
            environment.scheduler());
  }

  CompletableFuture<Response> sendPing(Lane lane) {
    return sendRequest(lane, PING);
  }

  /** Returns 0 while a connection is down. */
  @Override
  public long getMinRoundTripNanos() {
    return Math.min(
        findChannel(Lane.INTERACTIVE).map(RpcChannel::getMinRoundTripNanos).orElse(0L),
        findChannel(Lane.BULK).map(RpcChannel::getMinRoundTripNanos).orElse(0L));
  }

  @Override
  public long getResponseQueueNanos(Lane lane) {
    return findChannel(lane).map(RpcChannel::getResponseQueueNanos).orElse(0L);
  }

  /** Sends a request that nothing waits for, again after a reconnect unless the server answers. */
  public void sendCleanup(Request request) {
    environment
        .scheduler()
        .observeFuture(
            interactiveLink.sendRequest(request),
            _ -> {},
            error -> {
              if (!(error instanceof RemoteException)
                  && queuedCleanups.size() < MAX_QUEUED_CLEANUP_COUNT) {
                queuedCleanups.add(request);
              }
            });
  }

  void setEnabled(boolean isEnabled) {
    interactiveLink.setEnabled(isEnabled);
    bulkLink.setEnabled(isEnabled);
  }

  /** Returns whether the server has left the membership. */
  public boolean isClosed() {
    return isClosed;
  }

  void close() {
    isClosed = true;
    setEnabled(false);
  }

  @Override
  public String toString() {
    return "server " + number;
  }

  /** Deletes and checkpoints use the reserve, so they say nothing about the space for a save. */
  private static boolean hasDataShares(Request request) {
    try {
      return !PackRanges.isForReclamation(
          WireTypes.fromRangeProtos(
              Stream.of(
                      request.getPutShares().getSharesList(), request.getPrepare().getSharesList())
                  .flatMap(List::stream)
                  .map(Share::getRange)
                  .toList()));
    } catch (FormatException e) {
      throw new IllegalArgumentException("the request has a malformed range", e);
    }
  }

  private long countReceivedBytes() {
    return findChannel(Lane.INTERACTIVE).map(RpcChannel::getReceivedBytes).orElse(0L)
        + findChannel(Lane.BULK).map(RpcChannel::getReceivedBytes).orElse(0L);
  }

  private ServerLink getLink(Lane lane) {
    return lane == Lane.INTERACTIVE ? interactiveLink : bulkLink;
  }

  private final class LinkListener implements ServerLink.Listener {
    private final Lane lane;

    LinkListener(Lane lane) {
      this.lane = lane;
    }

    @Override
    public void onUp(RpcChannel channel) {
      if (lane == Lane.INTERACTIVE) {
        connectionNumber = pool.assignConnectionNumber();
        while (!queuedCleanups.isEmpty()) {
          sendCleanup(queuedCleanups.remove());
        }
      }
      pool.reportChange();
    }

    @Override
    public void onDown(IOException cause) {
      pool.reportChange();
    }

    @Override
    public void onNotification(Notification notification) {
      pool.dispatchNotification(GridServer.this, notification);
    }
  }
}
