package no.flette.simulation;

import com.google.protobuf.MessageLite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import no.flette.platform.net.Address;
import org.jspecify.annotations.Nullable;

/** The links between all nodes, and the faults that can be injected into them. */
public final class SimulatedNetwork {
  public static final DelayRange DEFAULT_LATENCY =
      DelayRange.of(Duration.ofNanos(100_000), Duration.ofMillis(5));

  /** Sees each frame before it is sent. It may crash the sender, which suppresses the frame. */
  @FunctionalInterface
  public interface FrameObserver {
    /**
     * Observes one frame.
     *
     * @param connectionId the same in both directions of a connection
     */
    void beforeSend(
        SimulatedNode sender, SimulatedNode receiver, int connectionId, MessageLite message);
  }

  /** Replaces the bytes of each frame that is sent. */
  @FunctionalInterface
  public interface FrameRewriter {
    byte[] rewriteFrame(SimulatedNode sender, MessageLite message, byte[] frame);
  }

  private record Link(SimulatedNode sender, SimulatedNode receiver) {}

  private static final class Bottleneck {
    final long bytesPerSecond;
    long idleAtNanos;
    long byteCount;

    Bottleneck(long bytesPerSecond) {
      this.bytesPerSecond = bytesPerSecond;
    }
  }

  final SplittableRandom random;
  final Map<Address, ProcessNetwork.Acceptor> acceptors = new HashMap<>();
  final Set<SimulatedConnection> connections = new LinkedHashSet<>();
  final List<FrameObserver> frameObservers = new ArrayList<>();
  FrameRewriter frameRewriter = (_, _, frame) -> frame;
  int connectionCount;
  private final SimulatedWorld world;
  private final Set<Link> blockedLinks = new HashSet<>();
  private final Set<SimulatedNode> isolatedNodes = new HashSet<>();
  private final Map<SimulatedNode, Bottleneck> uplinks = new HashMap<>();
  private final Map<SimulatedNode, Bottleneck> downlinks = new HashMap<>();
  private final Map<SimulatedNode, Long> connectionRates = new HashMap<>();
  private DelayRange latency = DEFAULT_LATENCY;
  private long sentBytes;

  SimulatedNetwork(SimulatedWorld world, SplittableRandom random) {
    this.world = world;
    this.random = random;
  }

  public void addFrameObserver(FrameObserver observer) {
    frameObservers.add(observer);
  }

  public void setFrameRewriter(FrameRewriter frameRewriter) {
    this.frameRewriter = frameRewriter;
  }

  /** Sets the one-way delay of each frame. Frames of different connections are reordered. */
  public void setLatency(DelayRange latency) {
    this.latency = latency;
  }

  /** Limits what {@code node} sends. Its connections share the capacity equally. */
  public void limitUplink(SimulatedNode node, long bytesPerSecond) {
    uplinks.put(node, new Bottleneck(bytesPerSecond));
  }

  /** Limits what {@code node} receives. Its connections share the capacity equally. */
  public void limitDownlink(SimulatedNode node, long bytesPerSecond) {
    downlinks.put(node, new Bottleneck(bytesPerSecond));
  }

  /** Returns the bytes that have used the downlink of {@code node} since it was limited. */
  public long getDownlinkBytes(SimulatedNode node) {
    return Objects.requireNonNull(downlinks.get(node)).byteCount;
  }

  /** Limits what {@code node} receives on each connection, as a small TCP window does. */
  public void limitConnections(SimulatedNode node, long bytesPerSecond) {
    connectionRates.put(node, bytesPerSecond);
  }

  /** Holds frames in one direction, as TCP does while packets are lost, and fails new connects. */
  public void blockLink(SimulatedNode sender, SimulatedNode receiver) {
    blockedLinks.add(new Link(sender, receiver));
  }

  public void unblockLink(SimulatedNode sender, SimulatedNode receiver) {
    blockedLinks.remove(new Link(sender, receiver));
    resumeTransmission();
  }

  /** Blocks both directions between two nodes. */
  public void partitionNodes(SimulatedNode first, SimulatedNode second) {
    blockLink(first, second);
    blockLink(second, first);
  }

  /** Blocks or unblocks all traffic of {@code node}, independently of {@link #blockLink}. */
  public void setIsolated(SimulatedNode node, boolean isIsolated) {
    if (isIsolated) {
      isolatedNodes.add(node);
    } else {
      isolatedNodes.remove(node);
      resumeTransmission();
    }
  }

  /** Removes all blocks, isolations and rate limits. Stalled connections stay stalled. */
  public void healPartitions() {
    blockedLinks.clear();
    isolatedNodes.clear();
    uplinks.clear();
    downlinks.clear();
    connectionRates.clear();
    resumeTransmission();
  }

  /** Resets each connection of {@code node} with {@code probability}, losing frames in flight. */
  public void resetConnections(SimulatedNode node, double probability) {
    selectConnections(node, probability).forEach(SimulatedConnection::resetConnection);
  }

  /** Makes each connection of {@code node}, with {@code probability}, drop all later frames. */
  public void stallConnections(SimulatedNode node, double probability) {
    selectConnections(node, probability).forEach(SimulatedConnection::stallConnection);
  }

  /** Returns the total size of the frames that all nodes have sent. */
  public long getSentBytes() {
    return sentBytes;
  }

  void recordFrame(int length) {
    sentBytes += length;
    world.updateDigest(length);
  }

  long sampleLatencyNanos() {
    return latency.sampleNanos(random);
  }

  boolean isBlocked(SimulatedNode sender, SimulatedNode receiver) {
    return isolatedNodes.contains(sender)
        || isolatedNodes.contains(receiver)
        || (!blockedLinks.isEmpty() && blockedLinks.contains(new Link(sender, receiver)));
  }

  /** Returns how long one connection of {@code receiver} takes for {@code length} bytes. */
  long getTransferNanos(SimulatedNode receiver, int length) {
    Long bytesPerSecond = connectionRates.get(receiver);
    return bytesPerSecond == null ? 0 : length * 1_000_000_000L / bytesPerSecond;
  }

  /** Queues {@code length} bytes on the links of both nodes; returns the delay until they pass. */
  long reserveLinks(SimulatedNode sender, SimulatedNode receiver, int length) {
    return Math.max(
        reserveLink(uplinks.get(sender), length), reserveLink(downlinks.get(receiver), length));
  }

  private long reserveLink(@Nullable Bottleneck link, int length) {
    if (link == null) {
      return 0;
    }
    link.byteCount += length;
    long durationNanos = length * 1_000_000_000L / link.bytesPerSecond;
    link.idleAtNanos = Math.max(link.idleAtNanos, world.getNanos()) + durationNanos;
    return link.idleAtNanos - world.getNanos();
  }

  private List<SimulatedConnection> selectConnections(SimulatedNode node, double probability) {
    List<SimulatedConnection> selected = new ArrayList<>();
    for (SimulatedConnection connection : connections) {
      if (connection.getNode().equals(node) && random.nextDouble() < probability) {
        selected.add(connection);
      }
    }
    return selected;
  }

  private void resumeTransmission() {
    connections.forEach(SimulatedConnection::resumeTransmission);
  }
}
