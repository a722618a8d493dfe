package no.flette.grid.rpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import no.flette.grid.proto.Failure;
import no.flette.grid.proto.Frame;
import no.flette.grid.proto.Heartbeat;
import no.flette.grid.proto.Notification;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.platform.Clock;
import no.flette.platform.Environment;
import no.flette.platform.Scheduler;
import no.flette.platform.net.Connection;
import no.flette.platform.net.Fingerprint;
import no.flette.platform.net.Network;
import org.jspecify.annotations.Nullable;

/**
 * Requests, responses and notifications over one connection. Confined to the event loop.
 *
 * <p>A request has no timeout of its own: it fails when the peer refuses it, or when the connection
 * closes or stalls. The byte fields of a received message alias its frame, so a caller that keeps a
 * small field of a large message must copy it.
 */
public final class RpcChannel {
  static final int MAX_PENDING_REQUEST_COUNT = 65_536;
  static final long MAX_UNSENT_BYTES = 256 << 20;

  private static final int MAX_REQUEST_BYTES = Network.MAX_FRAME_BYTES - 32;
  private static final int LARGE_REQUEST_BYTES = 16 << 10;
  private static final Frame HEARTBEAT =
      Frame.newBuilder().setHeartbeat(Heartbeat.getDefaultInstance()).build();
  private static final Frame LARGE_REQUEST_PREFIX =
      Frame.newBuilder().setHeartbeat(Heartbeat.newBuilder().setPrecedesRequest(true)).build();

  /** Receives a channel's events on the event loop, in the order in which the peer sent them. */
  public interface Handler {
    /** Returns the response. A future that fails with an {@link IOException} sends a refusal. */
    CompletableFuture<Response> onRequest(Request request);

    void onNotification(Notification notification);

    /** Returns whether requests are waiting for the disk, which the answer to a Ping reports. */
    default boolean isDiskSlow() {
      return false;
    }

    /** Called once, as the last event and in a task of its own, before pending requests fail. */
    void onClose(IOException cause);
  }

  private record PendingRequest(CompletableFuture<Response> result, long startNanos) {}

  private final Scheduler scheduler;
  private final Clock clock;
  private final Connection connection;
  private final Handler handler;
  private final InboundRequests inbound;
  private final StallDetector stallDetector;
  private final SequencedMap<Long, PendingRequest> pendingRequests = new LinkedHashMap<>();
  private final PathDelays delays = new PathDelays();
  private long nextRequestId = 1;

  private boolean isRequestAnnounced;
  private @Nullable IOException closeCause;

  public RpcChannel(Environment environment, Connection connection, Handler handler) {
    this.scheduler = environment.scheduler();
    this.clock = environment.clock();
    this.connection = connection;
    this.handler = handler;
    this.inbound = new InboundRequests(environment, connection, handler);
    this.stallDetector = new StallDetector(environment, new Monitor());
  }

  /** Returns the result with which a handler refuses a request. */
  public static <T> CompletableFuture<T> refuseRequest(Failure.Code code, String message) {
    return CompletableFuture.failedFuture(new RemoteException(code, message));
  }

  /** Starts delivery to the handler. Called once. */
  public void startChannel() {
    stallDetector.startTimer();
    connection.startReceiving(
        new Connection.Listener() {
          @Override
          public void onFrame(byte[] frame) {
            receiveFrame(frame);
          }

          @Override
          public void onClose(IOException cause) {
            close(cause);
          }
        });
  }

  /** Sends {@code request}. A refusal fails the future with a {@link RemoteException}. */
  public CompletableFuture<Response> sendRequest(Request request) {
    if (closeCause != null) {
      return CompletableFuture.failedFuture(closeCause);
    }
    int size = request.getSerializedSize();
    if (size > MAX_REQUEST_BYTES) {
      return CompletableFuture.failedFuture(
          new IOException("request has " + size + " bytes; the limit is " + MAX_REQUEST_BYTES));
    }
    if (pendingRequests.size() >= MAX_PENDING_REQUEST_COUNT
        || getUnsentBytes() > MAX_UNSENT_BYTES) {
      return CompletableFuture.failedFuture(
          new IOException(
              "connection is overloaded: %s pending requests, %s unsent bytes"
                  .formatted(pendingRequests.size(), getUnsentBytes())));
    }
    long requestId = nextRequestId++;
    CompletableFuture<Response> result = new CompletableFuture<>();
    pendingRequests.put(requestId, new PendingRequest(result, clock.getMonotonicNanos()));
    stallDetector.markBusy();
    if (size > LARGE_REQUEST_BYTES) {
      // On a slow link the request can take longer to arrive than the response timeout.
      connection.sendMessage(LARGE_REQUEST_PREFIX);
    }
    connection.sendMessage(Frame.newBuilder().setRequestId(requestId).setRequest(request).build());
    return result;
  }

  /** Sends {@code notification}, or closes the channel if the peer has stopped reading. */
  public void sendNotification(Notification notification) {
    if (getUnsentBytes() > MAX_UNSENT_BYTES) {
      close(new IOException("peer has not read " + getUnsentBytes() + " queued bytes"));
    } else if (isOpen()) {
      connection.sendMessage(Frame.newBuilder().setNotification(notification).build());
    }
  }

  public Fingerprint getPeer() {
    return connection.getPeer();
  }

  public boolean isOpen() {
    return closeCause == null;
  }

  public long getUnsentBytes() {
    return connection.getUnsentBytes();
  }

  /** Returns the bytes received so far, including those of an incomplete frame. */
  public long getReceivedBytes() {
    return connection.getReceivedBytes();
  }

  /** Returns the shortest time that the peer has taken to answer a request. */
  public long getMinRoundTripNanos() {
    return delays.getMinRoundTripNanos();
  }

  /** Returns how long the latest response, but not its request, waited in queues. */
  public long getResponseQueueNanos() {
    return delays.getResponseQueueNanos();
  }

  /** Returns the time that the peer reports to have spent on the request of {@code response}. */
  public static long getServiceNanos(Response response) {
    return 1000 * Integer.toUnsignedLong(response.getServiceMicros());
  }

  /** Returns the age of the oldest unanswered request, or 0. */
  public long getPendingNanos() {
    return pendingRequests.isEmpty()
        ? 0
        : clock.getMonotonicNanos() - pendingRequests.firstEntry().getValue().startNanos();
  }

  /** Returns whether the peer shows no sign of having received the oldest pending request. */
  public boolean isRequestUndelivered() {
    return getPendingNanos() >= StallDetector.RESPONSE_TIMEOUT.toNanos()
        && stallDetector.hasOnlyIdleHeartbeats();
  }

  public int getPendingRequestCount() {
    return pendingRequests.size();
  }

  /** Closes the connection and fails all pending requests with {@code cause}. Idempotent. */
  public void close(IOException cause) {
    if (closeCause != null) {
      return;
    }
    closeCause = cause;
    stallDetector.stopTimer();
    inbound.close();
    connection.close();
    scheduler.execute(() -> {
      handler.onClose(cause);
      pendingRequests.values().forEach(request -> request.result().completeExceptionally(cause));
      pendingRequests.clear();
    });
  }

  private void receiveFrame(byte[] bytes) {
    if (!isOpen()) {
      return;
    }
    Frame frame;
    try {
      CodedInputStream input = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
      input.enableAliasing(true);
      frame = Frame.parseFrom(input);
    } catch (IOException e) {
      close(new IOException("peer sent a malformed frame: " + e.getMessage(), e));
      return;
    }
    switch (frame.getBodyCase()) {
      case REQUEST -> {
        isRequestAnnounced = false;
        stallDetector.markBusy();
        inbound.addFrame(frame, bytes.length);
      }
      case NOTIFICATION -> inbound.addFrame(frame, bytes.length);
      case RESPONSE ->
          receiveResponse(frame.getRequestId(), frame.getResponse(), frame.getClockNanos());
      case HEARTBEAT -> {
        if (frame.getHeartbeat().getPrecedesRequest()) {
          isRequestAnnounced = true;
          stallDetector.markBusy();
        }
      }
      case BODY_NOT_SET -> close(new IOException("peer sent a frame without a body"));
    }
  }

  private void receiveResponse(long requestId, Response response, long peerNanos) {
    PendingRequest request = pendingRequests.remove(requestId);
    if (request == null) {
      close(new IOException("peer answered request " + requestId + ", which is not pending"));
      return;
    }
    long nowNanos = clock.getMonotonicNanos();
    delays.addResponse(
        nowNanos - request.startNanos(), getServiceNanos(response), nowNanos - peerNanos);
    if (response.hasFailure()) {
      request.result().completeExceptionally(RemoteException.fromFailure(response.getFailure()));
    } else {
      request.result().complete(response);
    }
  }

  private final class Monitor implements StallDetector.Target {
    @Override
    public long getProgress() {
      return getReceivedBytes() + inbound.getAdmittedCount();
    }

    @Override
    public Duration getTimeout() {
      if (!inbound.isReading()) {
        return StallDetector.SUSPENDED_TIMEOUT;
      }
      return pendingRequests.isEmpty()
          ? StallDetector.IDLE_TIMEOUT
          : StallDetector.RESPONSE_TIMEOUT;
    }

    @Override
    public boolean isBusy() {
      return !pendingRequests.isEmpty() || isRequestAnnounced || inbound.isActive();
    }

    @Override
    public void sendHeartbeat() {
      if (getUnsentBytes() == 0) {
        connection.sendMessage(HEARTBEAT);
      }
    }

    @Override
    public void reportStall(Duration silence) {
      close(new IOException("no bytes received for " + silence.toSeconds() + " s"));
    }
  }
}
