package no.flette.simulation;

import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.util.ArrayDeque;
import no.flette.platform.net.Connection;
import no.flette.platform.net.Fingerprint;
import no.flette.platform.net.Network;
import org.jspecify.annotations.Nullable;

/** One end of a connection. It owns the frames that are in flight towards it. */
final class SimulatedConnection implements Connection, SimulatedProcess.Resource {
  private static final int SOCKET_BUFFER_BYTES = 256 << 10;
  private static final int SEGMENT_BYTES = 32 << 10;
  private static final int FRAME_HEADER_BYTES = 4;

  /** A frame, or the end of the stream if {@code frame} is null. */
  private static final class Packet {
    final byte @Nullable [] frame;
    final long earliestArrivalNanos;
    int remainingBytes;

    Packet(byte @Nullable [] frame, long earliestArrivalNanos) {
      this.frame = frame;
      this.earliestArrivalNanos = earliestArrivalNanos;
      remainingBytes = frame == null ? 0 : frame.length + FRAME_HEADER_BYTES;
    }
  }

  private final SimulatedWorld world;
  private final SimulatedNetwork network;
  private final SimulatedProcess process;
  private final Fingerprint peerFingerprint;
  private final ArrayDeque<Packet> inFlight = new ArrayDeque<>();
  private final ArrayDeque<Packet> arrived = new ArrayDeque<>();
  private SimulatedConnection peer = this;
  private @Nullable Listener listener;
  private @Nullable IOException closeCause;
  private int id;
  private boolean isReading = true;
  private boolean isTransmitting;
  private boolean isStalled;
  private boolean isInputShutDown;
  private int maxFrameBytes = Network.MAX_FRAME_BYTES;
  private long unreadBytes;
  private long receivedBytes;

  SimulatedConnection(SimulatedWorld world, SimulatedProcess process, Fingerprint peerFingerprint) {
    this.world = world;
    this.network = world.getNetwork();
    this.process = process;
    this.peerFingerprint = peerFingerprint;
    process.addResource(this);
    network.connections.add(this);
  }

  static void pairEndpoints(SimulatedConnection first, SimulatedConnection second) {
    first.peer = second;
    second.peer = first;
    first.id = first.network.connectionCount++;
    second.id = first.id;
  }

  @Override
  public Fingerprint getPeer() {
    return peerFingerprint;
  }

  @Override
  public void startReceiving(Listener listener) {
    if (this.listener != null) {
      throw new IllegalStateException("connection is already started");
    }
    this.listener = listener;
    IOException cause = closeCause;
    process.execute(cause == null ? this::deliverArrived : () -> listener.onClose(cause));
  }

  @Override
  public void sendMessage(MessageLite message) {
    if (closeCause != null) {
      return;
    }
    for (SimulatedNetwork.FrameObserver observer : network.frameObservers) {
      observer.beforeSend(getNode(), peer.getNode(), id, message);
      process.requireAlive();
    }
    byte[] frame = message.toByteArray();
    if (frame.length > Network.MAX_FRAME_BYTES) {
      throw new IllegalArgumentException(
          "frame of " + frame.length + " bytes exceeds " + Network.MAX_FRAME_BYTES);
    }
    network.recordFrame(frame.length);
    if (peer.closeCause == null) {
      peer.enqueueFrame(network.frameRewriter.rewriteFrame(getNode(), message, frame));
    } else {
      // The peer's host answers data for an unknown connection with a reset.
      enqueueFrame(null);
    }
  }

  @Override
  public void setMaxFrameBytes(int maxFrameBytes) {
    this.maxFrameBytes = maxFrameBytes;
  }

  @Override
  public void setReading(boolean isReading) {
    boolean isResumed = isReading && !this.isReading;
    this.isReading = isReading;
    if (isResumed) {
      process.execute(this::deliverArrived);
    }
  }

  @Override
  public long getUnsentBytes() {
    return Math.max(0, peer.unreadBytes - SOCKET_BUFFER_BYTES);
  }

  @Override
  public long getReceivedBytes() {
    return receivedBytes;
  }

  @Override
  public void close() {
    if (closeCause == null) {
      while (getUnsentBytes() > 0 && !peer.inFlight.isEmpty()) {
        peer.dropLastPacket();
      }
      peer.enqueueFrame(null);
      markClosed(new IOException("connection closed locally"));
    }
  }

  @Override
  public void releaseResource(boolean isPowerLoss) {
    peer.dropSuffix();
    if (!isPowerLoss) {
      peer.enqueueFrame(null);
    }
    markClosed(new IOException("process killed"));
  }

  SimulatedNode getNode() {
    return process.node;
  }

  void resetConnection() {
    dropSuffix();
    enqueueFrame(null);
    peer.dropSuffix();
    peer.enqueueFrame(null);
  }

  void stallConnection() {
    isStalled = true;
    peer.isStalled = true;
  }

  void resumeTransmission() {
    Packet packet = inFlight.peek();
    if (packet == null || isTransmitting || isInterrupted()) {
      return;
    }
    isTransmitting = true;
    int length = Math.min(packet.remainingBytes, SEGMENT_BYTES);
    long delayNanos =
        Math.max(
            packet.earliestArrivalNanos - world.getNanos(),
            network.reserveLinks(peer.getNode(), getNode(), length)
                + network.getTransferNanos(getNode(), length));
    world.scheduleNanos(delayNanos, () -> receiveSegment(packet, length));
  }

  private void enqueueFrame(byte @Nullable [] frame) {
    if (closeCause == null && !isInputShutDown) {
      isInputShutDown = frame == null;
      Packet packet = new Packet(frame, world.getNanos() + network.sampleLatencyNanos());
      unreadBytes += frame == null ? 0 : frame.length;
      inFlight.add(packet);
      resumeTransmission();
    }
  }

  private void dropSuffix() {
    int droppedCount = isInputShutDown ? 0 : network.random.nextInt(inFlight.size() + 1);
    for (int i = 0; i < droppedCount; i++) {
      dropLastPacket();
    }
  }

  private void dropLastPacket() {
    byte[] frame = inFlight.removeLast().frame;
    if (frame == null) {
      isInputShutDown = false;
    } else {
      unreadBytes -= frame.length;
    }
  }

  private boolean isInterrupted() {
    return isStalled || network.isBlocked(peer.getNode(), getNode());
  }

  private void receiveSegment(Packet packet, int length) {
    isTransmitting = false;
    if (packet.equals(inFlight.peek()) && !isInterrupted()) {
      receivedBytes += length;
      packet.remainingBytes -= length;
      if (packet.remainingBytes == 0) {
        arrived.add(inFlight.remove());
        process.dispatchTask(this::deliverArrived);
      }
    }
    resumeTransmission();
  }

  private void deliverArrived() {
    while (listener != null && isReading && !arrived.isEmpty()) {
      byte[] frame = arrived.remove().frame;
      if (frame == null) {
        peer.enqueueFrame(null);
        markClosed(new IOException("connection closed by the peer"));
      } else if (frame.length > maxFrameBytes) {
        peer.enqueueFrame(null);
        markClosed(
            new IOException("frame has " + frame.length + " bytes; the limit is " + maxFrameBytes));
      } else {
        unreadBytes -= frame.length;
        listener.onFrame(frame);
      }
    }
  }

  private void markClosed(IOException cause) {
    closeCause = cause;
    inFlight.clear();
    arrived.clear();
    unreadBytes = 0;
    network.connections.remove(this);
    process.removeResource(this);
    Listener started = listener;
    if (started != null) {
      process.execute(() -> started.onClose(cause));
    }
  }
}
