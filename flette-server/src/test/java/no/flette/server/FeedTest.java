package no.flette.server;

import static no.flette.server.TestGrid.CONFIG;
import static no.flette.server.TestGrid.FIRST_TEN;
import static no.flette.server.TestGrid.listRange;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.grid.format.FeedBatches;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.Announcement;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.grid.proto.Subscribe;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeedTest {
  private static final List<Integer> FIRST_SERVER = List.of(0);

  private TestGrid grid;

  @BeforeEach
  void startGrid() throws IOException {
    grid = TestGrid.startGrid(10, CONFIG);
  }

  @Test
  void backlogHasExactlyTheUnknownCommits() throws IOException {
    List<TestSegment> segments = storeSegments(6);
    DotSet known = DotSet.EMPTY;
    for (int index : List.of(0, 1, 3)) {
      known = known.computeUnion(segments.get(index).commit().getDots());
    }

    grid.reader.subscribeToServer(0, known, 10);
    grid.world.awaitResult(grid.reader.sendBarrier(0));

    assertThat(grid.reader.announcements)
        .extracting(Announcement::getCommit)
        .containsExactly(
            segments.get(2).commit().signed(),
            segments.get(4).commit().signed(),
            segments.get(5).commit().signed());
  }

  @Test
  void fourHoldersAnnounceAtOnceWithSharesAndTheOthersLater() throws IOException {
    subscribeToAll();

    TestSegment segment = grid.writeSegment(5000, FIRST_TEN);
    for (int number : FIRST_TEN) {
      grid.writer.callServer(number, segment.createPutCommit());
    }
    grid.world.runFor(Duration.ofMillis(100));

    assertThat(grid.reader.announcements)
        .extracting(announcement -> announcement.getBodyShare().getData())
        .hasSize(4)
        .doesNotHaveDuplicates()
        .isSubsetOf(
            FIRST_TEN.stream()
                .map(number -> segment.encodeShare(number).getData().substring(0, 100))
                .toList());
    grid.runForSeconds(5);
    assertThat(grid.reader.announcements).hasSize(10);
    assertThat(grid.reader.announcements.subList(4, 10)).noneMatch(Announcement::hasBodyShare);
  }

  @Test
  void barrierSendsDeferredAnnouncements() throws IOException {
    subscribeToAll();
    grid.writeSegment(100, FIRST_TEN);
    long startNanos = grid.world.getNanos();

    for (int number : FIRST_TEN) {
      grid.world.awaitResult(grid.reader.sendBarrier(number));
    }

    assertThat(grid.reader.announcements).hasSize(10);
    assertThat(Duration.ofNanos(grid.world.getNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void oneReachableHolderAnnouncesEveryCommit() throws IOException {
    grid.reader.subscribeToServer(0, DotSet.EMPTY, 10);

    for (int index = 0; index < FIRST_TEN.size(); index++) {
      TestSegment segment = grid.writeSegment(100, FIRST_TEN);
      grid.runForSeconds(3);
      assertThat(grid.reader.hasAnnouncement(segment)).isTrue();
    }
  }

  @Test
  void smallBatchesShareOneCredit() throws IOException {
    grid.reader.subscribeToServer(0, DotSet.EMPTY, 2);

    for (int index = 0; index < 20; index++) {
      storeSegments(1);
      grid.runForSeconds(3);
    }

    assertThat(grid.reader.announcements).hasSize(FeedBatches.UNITS_PER_CREDIT + 1);
  }

  @Test
  void subscriberWithoutCreditMissesNothing() throws IOException {
    grid.crashServers(listRange(1, 10));
    grid.reader.subscribeToServer(0, DotSet.EMPTY, 1);
    List<TestSegment> segments = storeSegments(1);
    grid.runForSeconds(3);
    segments.addAll(storeSegments(599));
    CompletableFuture<Response> barrier = grid.reader.sendBarrier(0);
    grid.runForSeconds(5);
    assertThat(grid.reader.announcements).hasSize(1);
    assertThat(barrier).isNotDone();

    grid.reader.addCredit(0, 3);
    grid.world.awaitResult(barrier);

    assertThat(grid.reader.announcements)
        .extracting(Announcement::getCommit)
        .isEqualTo(segments.stream().map(segment -> segment.commit().signed()).toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void subscriptionDuringConcurrentCommitsMissesNothing(int completedCount) throws IOException {
    List<TestSegment> segments = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      segments.add(grid.createSegment(100, FIRST_TEN));
      grid.prepareSegment(segments.getLast(), FIRST_SERVER);
    }
    grid.reader.callServer(0, segments.getFirst().createGetShares());
    List<CompletableFuture<Response>> commits = new ArrayList<>();
    for (TestSegment segment : segments.reversed()) {
      if (commits.size() == completedCount) {
        commits.add(grid.writer.sendRequest(0, segment.createPutCommit()));
        grid.reader.subscribeToServer(0, DotSet.EMPTY, 100);
      } else {
        commits.add(grid.writer.sendRequest(0, segment.createPutCommit()));
        grid.world.runFor(Duration.ofMillis(1));
      }
    }
    grid.waitUntil(() -> commits.stream().allMatch(CompletableFuture::isDone));

    grid.world.awaitResult(grid.reader.sendBarrier(0));

    assertThat(segments).allMatch(grid.reader::hasAnnouncement);
  }

  @Test
  void newCommitPrecedesTheBacklog() throws IOException {
    grid.crashServers(listRange(1, 10));
    storeSegments(300);
    grid.reader.subscribeToServer(0, DotSet.EMPTY, 0);
    TestSegment segment = storeSegments(1).getFirst();
    grid.reader.addCredit(0, 2);
    grid.world.awaitResult(grid.reader.sendBarrier(0));

    assertThat(grid.reader.announcements).hasSize(301);
    assertThat(grid.reader.announcements.getFirst().getCommit())
        .isEqualTo(segment.commit().signed());
  }

  @Test
  void revokedAccessEndsTheFeed() throws IOException {
    storeSegments(1);
    grid.reader.subscribeToServer(0, DotSet.EMPTY, 10);

    grid.changeMembership(edit -> edit.revokeAccess("reader", grid.folderId));
    storeSegments(1);
    grid.runForSeconds(5);

    assertThat(grid.reader.announcements).hasSize(1);
  }

  private void subscribeToAll() throws IOException {
    for (int number : FIRST_TEN) {
      grid.reader.subscribeToServer(number, DotSet.EMPTY, 10);
    }
  }

  private List<TestSegment> storeSegments(int count) throws IOException {
    List<TestSegment> segments = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      segments.add(grid.createSegment(100, FIRST_TEN));
      grid.storeSegment(segments.getLast(), FIRST_SERVER);
    }
    return segments;
  }

  @Test
  void subscriptionDoesNotCopyTheVectorOfItsCheckpoint() throws IOException {
    int replicaCount = 100_000;
    DotSet vector =
        DotSet.ofDots(grid.random.longs(replicaCount).mapToObj(id -> new Dot(id, 1)).toList());
    TestCheckpoint checkpoint = grid.storeCheckpoint(grid.createCheckpoint(List.of(), vector));
    Request.Builder request =
        Request.newBuilder()
            .setFolderId(grid.folderId.value())
            .setSubscribe(
                Subscribe.newBuilder()
                    .setKnown(WireTypes.toProto(DotSet.ofRange(7, 1, 3)))
                    .setKnownCheckpointId(WireTypes.toProto(checkpoint.checkpoint().id())));
    grid.reader.callServer(0, request);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    long startBytes = threads.getCurrentThreadAllocatedBytes();
    grid.reader.callServer(0, request);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(replicaCount);
  }
}
