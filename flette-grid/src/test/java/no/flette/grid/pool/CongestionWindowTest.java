package no.flette.grid.pool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import no.flette.platform.Environment;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.simulation.SimulatedWorld;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CongestionWindowTest {
  private static final Duration ROUND_TRIP = Duration.ofMillis(40);
  private static final int SERVER_COUNT = 10;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final Environment environment = world.addNode("device").getEnvironment();
  private final CongestionWindow window = new CongestionWindow(environment);
  private int linkBytesPerSecond = 2_500_000;
  private long linkIdleNanos;
  private long maxQueueDelayNanos;

  /** A server behind one FIFO link with an unlimited buffer. */
  private class Server implements CongestionWindow.Destination {
    Duration responseDelay = Duration.ZERO;

    @Override
    public long getMinRoundTripNanos() {
      return ROUND_TRIP.toNanos();
    }

    @Override
    public CompletableFuture<?> sendPing(Lane lane) {
      return sendBytes(0);
    }

    CompletableFuture<?> sendBytes(int byteCount) {
      long nowNanos = world.getNanos();
      maxQueueDelayNanos = Math.max(maxQueueDelayNanos, linkIdleNanos - nowNanos);
      linkIdleNanos =
          Math.max(linkIdleNanos, nowNanos) + byteCount * 1_000_000_000L / linkBytesPerSecond;
      CompletableFuture<Void> response = new CompletableFuture<>();
      environment
          .scheduler()
          .scheduleTask(
              ROUND_TRIP.plus(responseDelay).plusNanos(linkIdleNanos - nowNanos),
              () -> response.complete(null));
      return response;
    }
  }

  private final class SuspendedServer extends Server {
    @Override
    CompletableFuture<?> sendBytes(int byteCount) {
      return new CompletableFuture<>();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1_250_000, 2_500_000, 125_000_000})
  void fillsTheLinkWithAShortQueue(int bytesPerSecond) throws IOException {
    linkBytesPerSecond = bytesPerSecond;
    world.awaitResult(uploadToAllServers(3 * bytesPerSecond));
    assertThat(Duration.ofNanos(world.getNanos())).isLessThan(Duration.ofSeconds(31));
    assertThat(Duration.ofNanos(maxQueueDelayNanos)).isLessThan(Duration.ofMillis(110));
  }

  @Test
  void interactiveUploadPrecedesBulkAndLargerUploads() throws IOException {
    Server server = new Server();
    CompletableFuture<Void> bulk = startUpload(server, Lane.BULK, 1 << 20);
    CompletableFuture<Void> large = startUpload(server, Lane.INTERACTIVE, 2 << 20);
    world.awaitResult(startUpload(server, Lane.INTERACTIVE, 100_000));
    assertThat(large).isNotDone();
    world.awaitResult(large);
    assertThat(bulk).isNotDone();
  }

  @Test
  void suspendedServersDoNotOccupyTheWindow() throws IOException {
    for (int index = 0; index < 7; index++) {
      var _ = startUpload(new SuspendedServer(), Lane.BULK, 1 << 20);
    }
    world.awaitResult(uploadToAllServers(linkBytesPerSecond));
    assertThat(Duration.ofNanos(world.getNanos())).isLessThan(Duration.ofSeconds(11));
  }

  @Test
  void busyServersDoNotShrinkTheWindow() throws IOException {
    linkBytesPerSecond = 12_500_000;
    List<CompletableFuture<Void>> uploads = new ArrayList<>();
    for (int index = 0; index < SERVER_COUNT; index++) {
      Server server = new Server();
      server.responseDelay = Duration.ofMillis(index % 3 == 0 ? 0 : 100);
      uploads.add(startUpload(server, Lane.BULK, 3 * linkBytesPerSecond));
    }
    world.awaitResult(Futures.awaitAll(uploads));
    assertThat(Duration.ofNanos(world.getNanos()))
        .as("85% of the link")
        .isLessThan(Duration.ofMillis(30_000 * 100 / 85));
  }

  @Test
  void failedSliceEndsItsUpload() {
    List<Integer> offsets = new ArrayList<>();
    CompletableFuture<Void> upload =
        window.sendInSlices(
            new Server(),
            Lane.BULK,
            8 << 20,
            (offset, _) -> {
              offsets.add(offset);
              return CompletableFuture.failedFuture(new IOException("disk full"));
            });
    assertThatThrownBy(() -> world.awaitResult(upload)).hasMessageContaining("disk full");
    world.runFor(Duration.ofSeconds(10));
    assertThat(offsets).hasSizeLessThan(5);
  }

  private CompletableFuture<Void> uploadToAllServers(int byteCount) {
    return CompletableFuture.allOf(
        Stream.generate(() -> startUpload(new Server(), Lane.BULK, byteCount))
            .limit(SERVER_COUNT)
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> startUpload(Server server, Lane lane, int byteCount) {
    return window.sendInSlices(server, lane, byteCount, (_, length) -> server.sendBytes(length));
  }
}
