package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import no.flette.grid.inspect.GridInspector;
import no.flette.grid.proto.Announcement;
import no.flette.grid.proto.Frame;
import no.flette.grid.proto.Request;
import no.flette.simulation.DelayRange;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook;
import no.flette.simulation.OperationHook.Operation;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import no.flette.testkit.simulator.SimulatedServer;
import org.junit.jupiter.api.Test;

class CheckpointScenarioTest extends BaseScenarioTest {
  private static final Duration SHORT_RETENTION = Duration.ofSeconds(8);

  /** Long enough for a checkpoint to be written, to become the base, and to truncate the log. */
  private static final int TRUNCATION_SECONDS = 45;

  /** Makes a checkpoint of several pages from few files. */
  private static final String LONG_DIRECTORY = ("d".repeat(200) + "/").repeat(10);

  private record Sent(SimulatedNode sender, SimulatedNode receiver, Frame frame) {}

  private final List<Sent> frames = new ArrayList<>();

  @Test
  void newDeviceStartsFromACheckpointAndIsSentNoCoveredCommit() throws IOException {
    startRecordedCluster(1, SERVER_COUNT, SimulatedCluster.DEFAULT_RETENTION);
    gamma.getNode().wipeDisks();
    Map<String, String> expected = writeFiles(alpha, 400);
    cluster.awaitSynced();
    runFor(200);
    writeAndSync(beta, "after", "after");
    expected.put("after", "after");
    frames.clear();

    gamma.startProcess();

    assertEverywhere(expected);
    assertThat(
            frames.stream()
                .filter(sent -> sent.receiver().equals(gamma.getNode()))
                .flatMap(sent ->
                    sent.frame().getNotification().getFeedBatch().getAnnouncementsList().stream())
                .map(Announcement::getCommit)
                .distinct())
        .hasSize(1);
    assertThat(listRequests(gamma, Request::hasGetCheckpointHeader)).hasSize(1);
    assertThat(listRequests(gamma, Request::hasGetCommits)).isEmpty();
  }

  @Test
  void idleFolderGetsOneFinalCheckpointAndThenNoRequest() throws IOException {
    startRecordedCluster(1, SERVER_COUNT, SHORT_RETENTION);
    writeAndSync(alpha, "f", "text");
    runFor(TRUNCATION_SECONDS);
    assertThat(
            frames.stream()
                .map(sent -> sent.frame().getRequest())
                .filter(Request::hasPutCheckpoint)
                .map(request -> request.getPutCheckpoint().getCheckpoint())
                .distinct())
        .hasSize(1);

    frames.clear();
    runFor(300);
    cluster.getDevices().forEach(device -> assertThat(listRequests(device, _ -> true)).isEmpty());
  }

  @Test
  void subscriptionListsOnlyTheReplicasBeyondTheCheckpoint() throws IOException {
    startRecordedCluster(1, SERVER_COUNT, SHORT_RETENTION);
    for (int run = 0; run < 20; run++) {
      alpha.restartProcess();
      writeAndSync(alpha, "f", "run " + run);
    }
    runFor(5);
    frames.clear();

    beta.restartProcess();

    assertEverywhere(Map.of("f", "run 19"));
    assertThat(listRequests(beta, Request::hasSubscribe))
        .isNotEmpty()
        .allMatch(request -> request.getSubscribe().getKnown().getReplicaIdsCount() == 0);
  }

  @Test
  void laptopThatMissedTheTruncatedLogKeepsItsEditsAndResurrectsNothing() throws IOException {
    startRecordedCluster(1, SERVER_COUNT, SHORT_RETENTION);
    for (String path : List.of("deleted", "replaced", "edited", "both", "removed", "d/deleted")) {
      alpha.writeText(path, "old " + path);
    }
    cluster.awaitSynced();
    gamma.setIsolated(true);
    gamma.writeText("edited", "laptop edit");
    gamma.writeText("both", "laptop both");
    gamma.getDisk().deleteFile("removed");
    alpha.getDisk().deleteFile("deleted");
    alpha.getDisk().deleteRecursively("d");
    alpha.writeText("replaced", "office replacement");
    alpha.writeText("both", "office both");
    runFor(TRUNCATION_SECONDS);
    assertLogIsTruncated();

    gamma.setIsolated(false);

    assertConflictEverywhere(
        "both", "laptop edit", "laptop both", "office both", "office replacement");
    assertThat(gamma.listEntries()).doesNotContainKey("d");
  }

  @Test
  void deviceWithoutAnIndexMatchesTheBaseAndTheRetainedLog() throws IOException {
    Duration retention = Duration.ofSeconds(80);
    startRecordedCluster(1, SERVER_COUNT, retention);
    alpha.writeText("in base, deleted", "1");
    writeAndSync(alpha, "in base, replaced", "2");
    runFor(200);
    assertLogIsTruncated();
    alpha.writeText("in log, deleted", "3");
    writeAndSync(alpha, "in log, replaced", "4");
    gamma.wipeIndexOfCopiedRoot();
    gamma.writeText("unexplained", "5");
    alpha.getDisk().deleteFile("in base, deleted");
    alpha.getDisk().deleteFile("in log, deleted");
    alpha.writeText("in base, replaced", "6");
    alpha.writeText("in log, replaced", "7");
    Map<String, String> expected = writeFiles(alpha, 300);
    runFor(30);

    gamma.startProcess();

    expected.putAll(Map.of("unexplained", "5", "in base, replaced", "6", "in log, replaced", "7"));
    assertEverywhere(expected);
  }

  @Test
  void unreadablePageLeavesEveryFileInPlace() throws IOException {
    startRecordedCluster(1, 10, SHORT_RETENTION);
    Map<String, String> before = writeFiles(alpha, 1200);
    cluster.awaitSynced();
    gamma.getNode().crashNode();
    writeAndSync(alpha, "new", "new");
    runFor(TRUNCATION_SECONDS);
    assertLogIsTruncated();
    frames.clear();

    gamma.startProcess();
    waitUntil(() ->
        frames.stream()
                .filter(sent -> sent.receiver().equals(gamma.getNode()))
                .filter(sent -> sent.frame().getResponse().hasShares())
                .count()
            >= 12);
    gamma.setIsolated(true);
    runFor(60);

    assertThat(gamma.readAllTexts()).isEqualTo(before);
    gamma.setIsolated(false);
    before.put("new", "new");
    assertEverywhere(before);
  }

  /** The laptop saves after each restart, so a sealed half-merged state would show. */
  @Test
  void powerLossAtEveryStepOfAMergeLosesNothing() throws IOException {
    startRecordedCluster(1, 10, SHORT_RETENTION);
    Map<String, String> expected = writeFiles(alpha, 400);
    cluster.awaitSynced();
    beta.getNode().crashNode();
    // Slow workers spread the merge over many index transactions.
    gamma.getNode().setWorkDelay(DelayRange.of(Duration.ofMillis(120), Duration.ofMillis(121)));
    boolean hasCrashed = true;
    for (int step = 1; hasCrashed; step++) {
      gamma.getNode().crashNode();
      for (int index = step; index < 400; index += 99) {
        alpha.getDisk().deleteFile(getPath(index));
        expected.remove(getPath(index));
      }
      expected.putAll(Map.of("first", "v" + step, LONG_DIRECTORY + "last", "v" + step));
      alpha.writeText("first", "v" + step);
      alpha.writeText(LONG_DIRECTORY + "last", "v" + step);
      runFor(TRUNCATION_SECONDS);
      losePowerAtCommit(gamma, step);
      gamma.startProcess();
      runFor(20);
      hasCrashed = !gamma.isRunning();
      gamma.getNode().setOperationHook(OperationHook.NONE);
      gamma.writeText("laptop", "v" + step);
      expected.put("laptop", "v" + step);
      if (hasCrashed) {
        gamma.startProcess();
      }
      cluster.awaitSynced();
      assertThat(gamma.readAllTexts()).as("step %d", step).isEqualTo(expected);
    }
    beta.startProcess();
    assertEverywhere(expected);
  }

  @Test
  void writerThatDiesAtAnyRequestLeavesAUsableGrid() throws IOException {
    boolean hasCrashed = true;
    for (int step = 1; hasCrashed; step++) {
      startRecordedCluster(step, 10, SHORT_RETENTION);
      beta.getNode().crashNode();
      gamma.getNode().crashNode();
      writeAndSync(alpha, "f", "text");
      frames.clear();
      int requestCount = step;
      hasCrashed =
          cluster
              .getWorld()
              .runUntil(
                  () -> frames.stream().filter(this::isCheckpointResponse).count() >= requestCount,
                  Duration.ofSeconds(3));
      alpha.getNode().wipeDisks();
      beta.startProcess();
      runFor(TRUNCATION_SECONDS);
      assertLogIsTruncated();
      cluster.startAll();
      assertEverywhere(Map.of("f", "text"));
    }
  }

  @Test
  void segmentOfACrashedWriterIsAbortedOnlyWhenOld() throws IOException {
    startRecordedCluster(1, 10, SimulatedCluster.DEFAULT_RETENTION);
    alpha.writeText("f", "text");
    waitUntil(() -> listRequests(alpha, Request::hasPrepare).size() == 10);
    alpha.getNode().setPaused(true);
    runFor(1);
    alpha.restartProcess();
    assertEverywhere(Map.of("f", "text"));
    runFor(700);
    assertThat(listRequests(alpha, Request::hasListPrepared)).hasSize(10);
    assertThat(listRequests(alpha, Request::hasAbort)).isEmpty();

    cluster.getServers().forEach(server -> server.getNode().shiftWallClock(Duration.ofDays(31)));
    alpha.restartProcess();
    runFor(700);

    assertThat(listRequests(alpha, Request::hasAbort)).hasSize(10);
    gamma.getNode().wipeDisks();
    gamma.startProcess();
    assertEverywhere(Map.of("f", "text"));
  }

  private void startRecordedCluster(long seed, int serverCount, Duration retention)
      throws IOException {
    startCluster(new SimulatedCluster(seed, serverCount, 3, retention), FileSystemProfile.LINUX);
    frames.clear();
    Set<SimulatedNode> devices = new HashSet<>();
    cluster.getDevices().forEach(device -> devices.add(device.getNode()));
    cluster
        .getWorld()
        .getNetwork()
        .addFrameObserver((sender, receiver, _, message) -> {
          Frame frame = (Frame) message;
          if ((devices.contains(sender) || devices.contains(receiver)) && !frame.hasHeartbeat()) {
            frames.add(new Sent(sender, receiver, frame));
          }
        });
  }

  /** Matches the answers to an otherwise idle {@code alpha}: its barrier, pages and header. */
  private boolean isCheckpointResponse(Sent sent) {
    return sent.receiver().equals(alpha.getNode()) && sent.frame().hasResponse();
  }

  private List<Request> listRequests(SimulatedDevice device, Predicate<Request> filter) {
    return frames.stream()
        .filter(sent -> sent.sender().equals(device.getNode()) && sent.frame().hasRequest())
        .map(sent -> sent.frame().getRequest())
        .filter(filter)
        .toList();
  }

  private void assertLogIsTruncated() throws IOException {
    SimulatedServer host = cluster.getServer(0);
    GridInspector inspector =
        new GridInspector(
            host.getEnvironment(),
            host.getNetwork(),
            host.getIdentity(),
            host.getMembershipStore());
    assertThat(host.awaitResult(inspector::readStatus).servers())
        .allMatch(server -> server.failure().isEmpty() && server.commitCount() == 0);
  }

  private static void losePowerAtCommit(SimulatedDevice device, int commitNumber) {
    AtomicInteger remaining = new AtomicInteger(commitNumber);
    device
        .getNode()
        .setOperationHook((operation, _, _) -> {
          if (operation == Operation.STORE_COMMIT && remaining.decrementAndGet() == 0) {
            if (commitNumber % 2 == 0) {
              device.getNode().losePower();
            } else {
              device.getNode().crashNode();
            }
          }
        });
  }

  private static String getPath(int index) {
    return LONG_DIRECTORY + "file" + index;
  }

  private static Map<String, String> writeFiles(SimulatedDevice device, int count)
      throws IOException {
    Map<String, String> texts = new TreeMap<>();
    for (int index = 0; index < count; index++) {
      texts.put(getPath(index), "text " + index);
      device.writeText(getPath(index), "text " + index);
    }
    return texts;
  }
}
