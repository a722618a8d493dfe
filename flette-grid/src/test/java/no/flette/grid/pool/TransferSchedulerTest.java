package no.flette.grid.pool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import no.flette.grid.Priority;
import no.flette.grid.pool.ModelLink.Server;
import no.flette.grid.proto.Response;
import no.flette.platform.Environment;
import no.flette.platform.Futures;
import no.flette.simulation.SimulatedWorld;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class TransferSchedulerTest {
  private static final int SERVER_COUNT = 10;
  private static final int LINK_SECONDS = 30;
  private static final int MEAN_CHUNK_SHARE_BYTES = 87_000;
  private static final TransferOrder IMPORT = TransferOrder.of(Priority.IMPORT, 0);

  /** One direction of a link. */
  record Conditions(
      Direction direction, int megabitsPerSecond, int roundTripMillis, boolean isFair) {}

  /** A scheduler in front of a link with 10 servers. */
  private static final class Fixture {
    final SimulatedWorld world = new SimulatedWorld(1);
    final SplittableRandom random = world.forkRandom();
    final Environment environment = world.addNode("device").getEnvironment();
    final ModelLink link = new ModelLink(environment.scheduler());
    final List<Server> servers =
        Stream.generate(() -> link.new Server()).limit(SERVER_COUNT).toList();
    final Direction direction;
    final TransferScheduler scheduler;

    Fixture(Conditions conditions) {
      direction = conditions.direction();
      scheduler = new TransferScheduler(environment, direction, () -> false);
      link.bytesPerSecond = 125_000L * conditions.megabitsPerSecond();
      link.roundTrip = Duration.ofMillis(conditions.roundTripMillis());
      link.isFair = conditions.isFair();
    }

    CompletableFuture<Response> submitJob(Server server, TransferOrder order, long byteCount) {
      return scheduler.submitJob(
          server, order, 0, (int) byteCount, (_, length) -> server.sendBytes(length));
    }

    /** An upload goes to all servers, and each part of a download to a random one. */
    CompletableFuture<?> startTransfer(TransferOrder order, int linkSeconds) {
      long totalBytes = linkSeconds * link.bytesPerSecond;
      List<CompletableFuture<Response>> jobs = new ArrayList<>();
      if (direction == Direction.UPLOAD) {
        servers.forEach(server -> jobs.add(submitJob(server, order, totalBytes / SERVER_COUNT)));
      } else {
        long partBytes = Math.max(MEAN_CHUNK_SHARE_BYTES, link.bytesPerSecond / 200);
        for (long position = 0; position < totalBytes; position += partBytes) {
          jobs.add(submitJob(servers.get(random.nextInt(SERVER_COUNT)), order, partBytes));
        }
      }
      return Futures.collectResults(jobs);
    }

    /** Returns the part of the link that a new transfer gets, from its start to its end. */
    double measureShare(TransferOrder order) throws IOException {
      long startNanos = world.getNanos();
      world.awaitResult(startTransfer(order, LINK_SECONDS), Duration.ofHours(1));
      return LINK_SECONDS * 1e9 / (world.getNanos() - startNanos);
    }
  }

  static Stream<Conditions> listConditions() {
    return Stream.of(Direction.values())
        .flatMap(direction ->
            Stream.of(false, true)
                .flatMap(isFair ->
                    Stream.of(10, 20, 100, 1000)
                        .flatMap(rate ->
                            Stream.of(2, 40)
                                .map(roundTrip ->
                                    new Conditions(direction, rate, roundTrip, isFair)))));
  }

  @ParameterizedTest
  @MethodSource("listConditions")
  void fillsTheLinkWithAShortQueue(Conditions conditions) throws IOException {
    Fixture fixture = new Fixture(conditions);

    assertThat(fixture.measureShare(IMPORT)).isGreaterThan(30.0 / 31);
    // A request for a chunk cannot be divided, and the window needs a few of them.
    long requestMillis =
        conditions.direction() == Direction.UPLOAD
            ? 0
            : 3000L * MEAN_CHUNK_SHARE_BYTES / fixture.link.bytesPerSecond;
    assertThat(fixture.link.queueMillis.getMax())
        .isLessThan(
            (conditions.isFair() ? 190 : 150) - conditions.roundTripMillis() + requestMillis);
  }

  /** Servers that stall do not report their delay, which therefore looks like a queue. */
  @ParameterizedTest
  @MethodSource("listConditions")
  void keeps85PercentOfTheLinkWhenSevenOfTenServersAnswerLate(Conditions conditions)
      throws IOException {
    for (int millis : List.of(100, 250)) {
      for (String pattern : List.of("LLLLLLL---", "---LLLLLLL", "-LL-LL-LLL", "random")) {
        Fixture fixture = new Fixture(conditions);
        for (int index = 0; index < SERVER_COUNT; index++) {
          boolean isAlwaysLate = pattern.startsWith("L", index);
          fixture.servers.get(index).unreportedDelay =
              () ->
                  Duration.ofMillis(
                      isAlwaysLate || (pattern.equals("random") && fixture.random.nextInt(10) < 7)
                          ? millis
                          : 0);
        }

        assertThat(fixture.measureShare(IMPORT))
            .as("%s by %d ms", pattern, millis)
            .isGreaterThan(0.85);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listConditions")
  void keeps85PercentOfTheLinkWhenAllServersHaveSlowDisks(Conditions conditions)
      throws IOException {
    Fixture fixture = new Fixture(conditions);
    fixture.servers.forEach(server -> server.serviceTime = Duration.ofMillis(250));

    assertThat(fixture.measureShare(IMPORT)).isGreaterThan(0.85);
  }

  @ParameterizedTest
  @EnumSource
  void queueDrainsAfterTheLinkSlowsDown(Direction direction) {
    Fixture fixture = new Fixture(new Conditions(direction, 200, 2, false));
    var _ = fixture.startTransfer(IMPORT, LINK_SECONDS);
    fixture.world.runFor(Duration.ofSeconds(5));

    fixture.link.bytesPerSecond /= 10;
    fixture.world.runFor(Duration.ofSeconds(10));

    assertThat(fixture.link.getQueueMillis()).isLessThan(200);
  }

  @ParameterizedTest
  @EnumSource
  void saveOvertakesImportsAndLargerSaves(Direction direction) throws IOException {
    Fixture fixture = createSlowLink(direction);
    var _ = fixture.startTransfer(IMPORT, 100);
    var _ = fixture.startTransfer(TransferOrder.of(Priority.LARGE_SAVE, 300_000_000), 100);
    fixture.world.runFor(Duration.ofSeconds(5));

    assertThat(fixture.measureShare(TransferOrder.of(Priority.LARGE_SAVE, 35_000_000)))
        .isGreaterThan(0.85);
    CompletableFuture<?> smallSave =
        fixture.startTransfer(TransferOrder.of(Priority.SMALL_SAVE, 1000), 1);
    fixture.world.runFor(Duration.ofMillis(1250));
    assertThat(smallSave).as("its link time plus 250 ms").isDone();
  }

  @ParameterizedTest
  @CsvSource({"UPLOAD, SMALL_SAVE", "UPLOAD, LARGE_SAVE", "DOWNLOAD, LARGE_SAVE"})
  void importContinuesDuringSaves(Direction direction, Priority savePriority) throws IOException {
    Fixture fixture = createSlowLink(direction);
    var _ = fixture.startTransfer(TransferOrder.of(savePriority, 1), 600);

    assertThat(fixture.measureShare(IMPORT)).isGreaterThan(0.08);
  }

  @Test
  void suspendedServersDoNotOccupyTheWindow() throws IOException {
    Fixture fixture = createSlowLink(Direction.UPLOAD);
    for (int index = 0; index < 7; index++) {
      Server suspended = fixture.link.new Server();
      var _ =
          fixture.scheduler.submitJob(
              suspended, IMPORT, 0, 1 << 20, (_, _) -> new CompletableFuture<>());
    }

    fixture.world.awaitResult(fixture.startTransfer(IMPORT, 10));

    assertThat(Duration.ofNanos(fixture.world.getNanos())).isLessThan(Duration.ofSeconds(11));
  }

  @Test
  void failedSliceEndsItsUpload() {
    Fixture fixture = createSlowLink(Direction.UPLOAD);
    List<Integer> offsets = new ArrayList<>();
    CompletableFuture<Response> upload =
        fixture.scheduler.submitJob(
            fixture.servers.getFirst(),
            IMPORT,
            0,
            8 << 20,
            (offset, _) -> {
              offsets.add(offset);
              return CompletableFuture.failedFuture(new IOException("disk full"));
            });

    assertThatThrownBy(() -> fixture.world.awaitResult(upload)).hasMessageContaining("disk full");
    fixture.world.runFor(Duration.ofSeconds(10));
    assertThat(offsets).hasSizeLessThan(5);
  }

  /** Quadratic work would need several minutes. */
  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void lateAnswersCostNoWorkPerStalledJob() {
    Fixture fixture = createSlowLink(Direction.UPLOAD);
    Deque<CompletableFuture<Response>> requests = new ArrayDeque<>();
    List<CompletableFuture<Response>> jobs = new ArrayList<>();
    for (int index = 0; index < 200_000; index++) {
      jobs.add(
          fixture.scheduler.submitJob(
              fixture.servers.get(index % SERVER_COUNT),
              IMPORT,
              index,
              14,
              (_, _) -> {
                requests.add(new CompletableFuture<>());
                return requests.getLast();
              }));
    }
    fixture.world.runFor(Duration.ofSeconds(30));
    while (!requests.isEmpty()) {
      while (!requests.isEmpty()) {
        requests.remove().complete(Response.getDefaultInstance());
      }
      fixture.world.runFor(Duration.ofMillis(50));
    }
    assertThat(jobs).allMatch(CompletableFuture::isDone);
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void overtakenValueIsFoundWithoutASearchOfTheQueue() {
    FairQueue<Integer> queue = new FairQueue<>();
    int saveCount = 400_000;
    for (int index = 0; index < saveCount; index++) {
      queue.addValue(index, TransferOrder.of(Priority.SMALL_SAVE, 1), index, 1);
    }
    queue.addValue(saveCount, IMPORT, saveCount, 1 << 20);
    List<Integer> values = new ArrayList<>();
    queue.drainValues(_ -> true, values::add);
    assertThat(values).hasSize(saveCount + 1).isSorted();
  }

  private static Fixture createSlowLink(Direction direction) {
    return new Fixture(new Conditions(direction, 20, 40, false));
  }
}
