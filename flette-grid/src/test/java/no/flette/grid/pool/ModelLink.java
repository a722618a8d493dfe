package no.flette.grid.pool;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import no.flette.grid.proto.Response;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;

/** A link with an unlimited buffer, which serves its connections in order of arrival or equally. */
final class ModelLink {
  private static final Duration TICK = Duration.ofMillis(1);

  private static final class Packet {
    final CompletableFuture<Response> response = new CompletableFuture<>();
    final Server server;
    long remainingBytes;

    Packet(Server server, int byteCount) {
      this.server = server;
      this.remainingBytes = byteCount;
    }
  }

  /** A server behind the link. */
  class Server implements TransferScheduler.Destination {
    Supplier<Duration> unreportedDelay = () -> Duration.ZERO;
    Duration serviceTime = Duration.ZERO;

    @Override
    public long getMinRoundTripNanos() {
      return roundTrip.toNanos();
    }

    @Override
    public long getResponseQueueNanos(Lane lane) {
      throw new AssertionError("the link has one direction");
    }

    CompletableFuture<Response> sendBytes(int byteCount) {
      Packet packet = new Packet(this, byteCount);
      queues.computeIfAbsent(isFair ? this : ModelLink.this, _ -> new ArrayDeque<>()).add(packet);
      queuedBytes += byteCount;
      return packet.response;
    }
  }

  long bytesPerSecond = 2_500_000;
  Duration roundTrip = Duration.ofMillis(40);
  boolean isFair;

  /** The length of the queue at each tick. */
  final LongSummaryStatistics queueMillis = new LongSummaryStatistics();

  private final Scheduler scheduler;
  private final SequencedMap<Object, Deque<Packet>> queues = new LinkedHashMap<>();
  private long queuedBytes;

  ModelLink(Scheduler scheduler) {
    this.scheduler = scheduler;
    scheduler.scheduleTask(TICK, this::transmitBytes);
  }

  long getQueueMillis() {
    return 1000 * queuedBytes / bytesPerSecond;
  }

  private void transmitBytes() {
    queueMillis.accept(getQueueMillis());
    long tickBytes = bytesPerSecond / 1000;
    for (long budget = tickBytes; budget > 0 && !queues.isEmpty(); ) {
      Map.Entry<Object, Deque<Packet>> queue = queues.pollFirstEntry();
      Packet packet = queue.getValue().element();
      long length = Math.min(packet.remainingBytes, Math.min(budget, tickBytes / 10));
      budget -= length;
      queuedBytes -= length;
      packet.remainingBytes -= length;
      if (packet.remainingBytes == 0) {
        answerPacket(queue.getValue().remove());
      }
      if (!queue.getValue().isEmpty()) {
        queues.putLast(queue.getKey(), queue.getValue());
      }
    }
    scheduler.scheduleTask(TICK, this::transmitBytes);
  }

  private void answerPacket(Packet packet) {
    Server server = packet.server;
    Response response =
        Response.newBuilder().setServiceMicros((int) (server.serviceTime.toNanos() / 1000)).build();
    scheduler.scheduleTask(
        roundTrip.plus(server.serviceTime).plus(server.unreportedDelay.get()),
        () -> packet.response.complete(response));
  }
}
