package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import no.flette.grid.format.ShareMessages;
import no.flette.grid.proto.Frame;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Share;
import no.flette.grid.proto.Shares;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.SimulatedNetwork;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.simulator.SimulatedDevice;
import no.flette.testkit.simulator.SimulatedServer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Large transfers that are interrupted, whose files change, or that compete for a slow link. */
class TransferScenarioTest extends BaseScenarioTest {
  private static final int LINK_BYTES_PER_SECOND = 2_500_000;
  private static final String PATH = "model.pln";
  private static final byte[] CONTENT = createRandomBytes(32_000_000, 1);

  private static final byte[] RENAMED_CONTENT = Arrays.copyOf(CONTENT, 12_000_000);

  enum Interruption {
    NONE,
    PAUSE,
    DISCONNECT,
    KILL
  }

  enum Rename {
    FILE("School/final.pln"),
    DIRECTORY("College/model.pln");

    static final String SOURCE_PATH = "School/model.pln";

    final String targetPath;

    Rename(String targetPath) {
      this.targetPath = targetPath;
    }

    void renameEntry(SimulatedDevice device) throws IOException {
      if (this == FILE) {
        device.getDisk().renamePath(SOURCE_PATH, targetPath);
      } else {
        device.getDisk().renamePath("School", "College");
      }
    }
  }

  private interface UserAction {
    void run() throws IOException;
  }

  static Stream<Arguments> listRenames() {
    return Stream.of(Interruption.values())
        .flatMap(interruption ->
            Stream.of(Rename.values())
                .flatMap(rename ->
                    Stream.of(false, true)
                        .map(isEdit -> Arguments.of(interruption, rename, isEdit))));
  }

  @BeforeEach
  void stopThirdDevice() {
    gamma.getNode().crashNode();
  }

  @ParameterizedTest
  @EnumSource(names = {"PAUSE", "DISCONNECT", "KILL"})
  void interruptedUploadSendsAndStoresItsBytesOnce(Interruption interruption) throws IOException {
    limitUplink();
    AtomicLong sentBytes = countBytes((sender, _) -> sender.equals(alpha.getNode()));
    long shareBytes = CONTENT.length * 10L / 3;
    alpha.getDisk().writeFile(PATH, CONTENT);

    for (int part : List.of(1, 2, 3, 4, 5)) {
      waitUntil(() -> sentBytes.get() > shareBytes * part / 6);
      interruptDevice(alpha, interruption);
    }

    assertArrives(CONTENT);
    assertThat(sentBytes.get()).isLessThan(shareBytes * 11 / 10);
    assertThat(getStoredBytes()).isLessThan(shareBytes * 11 / 10);
  }

  @ParameterizedTest
  @EnumSource(names = {"PAUSE", "DISCONNECT", "KILL"})
  void interruptedDownloadReceivesItsBytesOnce(Interruption interruption) throws IOException {
    startSlowDownload();

    for (int part : List.of(1, 2, 3, 4, 5)) {
      waitUntil(() -> getReceivedBytes() > CONTENT.length / 6L * part);
      interruptDevice(beta, interruption);
    }

    assertArrives(CONTENT);
    assertThat(getReceivedBytes()).isLessThan(CONTENT.length * 11L / 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {35_000, 100_000, 400_000, 1_250_000})
  void downloadUsesTheLinksOfAllSlowHolders(int serverBytesPerSecond) throws IOException {
    setPaused(beta, true);
    alpha.getDisk().writeFile(PATH, CONTENT);
    alpha.awaitAcknowledged();
    for (SimulatedServer server : cluster.getServers()) {
      cluster.getWorld().getNetwork().limitUplink(server.getNode(), serverBytesPerSecond);
    }
    Duration linkTime = Duration.ofSeconds(CONTENT.length).dividedBy(10L * serverBytesPerSecond);
    long startNanos = cluster.getWorld().getNanos();
    setPaused(beta, false);

    cluster.getWorld().runUntil(() -> beta.listEntries().containsKey(PATH), Duration.ofHours(1));

    assertThat(Duration.ofNanos(cluster.getWorld().getNanos() - startNanos))
        .isLessThan(linkTime.multipliedBy(4).dividedBy(3).plusSeconds(1));
    assertArrives(CONTENT);
  }

  @ParameterizedTest
  @MethodSource("listRenames")
  void renameKeepsTheProgressOfAnUpload(Interruption interruption, Rename rename, boolean isEdit)
      throws IOException {
    prepareRename(isEdit);
    limitUplink();
    AtomicLong sentBytes = countBytes((sender, _) -> sender.equals(alpha.getNode()));
    long shareBytes = RENAMED_CONTENT.length * 10L / 3;
    alpha.getDisk().writeFile(Rename.SOURCE_PATH, RENAMED_CONTENT);
    waitUntil(() -> sentBytes.get() > shareBytes / 2);

    interruptDevice(alpha, interruption, () -> rename.renameEntry(alpha));

    assertArrivesRenamed(rename, RENAMED_CONTENT);
    assertThat(sentBytes.get()).isLessThan(shareBytes * 11 / 10);
  }

  @ParameterizedTest
  @MethodSource("listRenames")
  void renameKeepsTheProgressOfADownload(Interruption interruption, Rename rename, boolean isEdit)
      throws IOException {
    prepareRename(isEdit);
    cluster.getWorld().getNetwork().limitDownlink(beta.getNode(), LINK_BYTES_PER_SECOND / 4);
    alpha.getDisk().writeFile(Rename.SOURCE_PATH, RENAMED_CONTENT);
    waitUntil(() -> getReceivedBytes() > RENAMED_CONTENT.length / 2);
    byte[] expected = RENAMED_CONTENT.clone();

    interruptDevice(
        beta,
        interruption,
        () -> {
          rename.renameEntry(alpha);
          alpha.awaitAcknowledged();
          if (isEdit) {
            expected[0]++;
            alpha.getDisk().writeFile(rename.targetPath, expected);
            alpha.awaitAcknowledged();
          }
        });

    assertArrivesRenamed(rename, expected);
    assertThat(getReceivedBytes()).isLessThan(RENAMED_CONTENT.length * 11L / 10);
  }

  @Test
  void stripedDownloadSurvivesServersThatSendWrongShares() throws IOException {
    AtomicLong wrongShareCount = new AtomicLong();
    cluster
        .getWorld()
        .getNetwork()
        .setFrameRewriter((sender, message, bytes) -> {
          Frame.Builder frame = ((Frame) message).toBuilder();
          if (!frame.getResponse().hasShares()
              || cluster.getServers().stream()
                  .limit(3)
                  .noneMatch(server -> server.getNode().equals(sender))) {
            return bytes;
          }
          Shares.Builder shares = Shares.newBuilder();
          for (Share share : frame.getResponse().getShares().getSharesList()) {
            ByteString zeros = ByteString.copyFrom(new byte[share.getData().size()]);
            shares.addShares(
                share.toBuilder().setData(zeros).setCrc32C(ShareMessages.computeChecksum(zeros)));
            wrongShareCount.incrementAndGet();
          }
          return frame
              .setResponse(frame.getResponse().toBuilder().setShares(shares))
              .build()
              .toByteArray();
        });
    startSlowDownload();

    assertArrives(CONTENT);
    assertThat(wrongShareCount).hasPositiveValue();
  }

  @Test
  void uploadSendsNothingWhileTooFewServersAreUp() throws IOException {
    limitUplink();
    AtomicLong sentBytes = countBytes((sender, _) -> sender.equals(alpha.getNode()));
    alpha.getDisk().writeFile(PATH, CONTENT);
    runFor(5);

    cluster.getServers().stream().limit(4).forEach(server -> server.getNode().crashNode());
    sentBytes.set(0);
    runFor(20);

    assertThat(sentBytes.get()).isLessThan(LINK_BYTES_PER_SECOND);
  }

  @Test
  void brieflyLateHolderCausesLittleReplication() throws IOException {
    SimulatedNetwork network = cluster.getWorld().getNetwork();
    cluster.getServers().forEach(server -> network.limitUplink(server.getNode(), 500_000));
    List<SimulatedNode> lateNodes = new ArrayList<>();
    AtomicLong replicatedBytes = new AtomicLong();
    network.addFrameObserver((_, receiver, _, message) -> {
      Request request = ((Frame) message).getRequest();
      request
          .getReplicate()
          .getRangesList()
          .forEach(range -> replicatedBytes.addAndGet(range.getLength()));
      if (request.hasPrepare() && lateNodes.isEmpty()) {
        lateNodes.add(receiver);
        receiver.setPaused(true);
      }
    });
    alpha.getDisk().writeFile(PATH, CONTENT);
    waitUntil(() -> replicatedBytes.get() > 0);

    lateNodes.getFirst().setPaused(false);
    alpha.awaitAcknowledged();

    assertThat(replicatedBytes.get()).isLessThan(1_000_000);
  }

  @Test
  void uploadReturnsToAHolderThatWasLate() throws IOException {
    limitUplink();
    List<SimulatedNode> receivers = new ArrayList<>();
    cluster
        .getWorld()
        .getNetwork()
        .addFrameObserver((_, receiver, _, message) -> {
          if (((Frame) message).getRequest().hasPutShares()) {
            receivers.add(receiver);
          }
        });
    alpha.getDisk().writeFile(PATH, CONTENT);
    runFor(30);

    receivers.getFirst().setPaused(true);
    runFor(8);
    receivers.getFirst().setPaused(false);

    assertArrives(CONTENT);
    assertThat(Set.copyOf(receivers)).hasSizeGreaterThan(10);
    assertThat(getStoredBytes()).isLessThan(CONTENT.length * 10L / 3 * 105 / 100);
  }

  @Test
  void newerVersionUsesThePartialDownload() throws IOException {
    startSlowDownload();
    waitUntil(() -> getReceivedBytes() > CONTENT.length / 2);
    setPaused(beta, true);
    byte[] shifted = Arrays.copyOfRange(CONTENT, 1000, CONTENT.length);
    alpha.getDisk().writeFile(PATH, shifted);
    alpha.awaitAcknowledged();
    // The newer version is merged before the older one can be downloaded again.
    setPaused(beta, false);
    runFor(1);
    interruptDevice(beta, Interruption.KILL);

    assertArrives(shifted);
    assertThat(getReceivedBytes()).isLessThan(CONTENT.length * 11L / 10);
  }

  @Test
  void deleteRemovesThePartialDownload() throws IOException {
    startSlowDownload();
    waitUntil(() -> getReceivedBytes() > CONTENT.length / 6);
    alpha.getDisk().deleteFile(PATH);
    alpha.awaitAcknowledged();
    interruptDevice(beta, Interruption.KILL);
    beta.awaitSynced();

    waitUntil(() -> listSessionFiles(beta).isEmpty());
  }

  @Test
  void sessionOfAFileThatVanishedWhileStoppedExpires() throws IOException {
    limitUplink();
    alpha.getDisk().writeFile(PATH, CONTENT);
    waitUntil(() -> !listSessionFiles(alpha).isEmpty());
    alpha.getNode().crashNode();
    alpha.getDisk().deleteFile(PATH);
    alpha.getNode().shiftWallClock(Duration.ofDays(8));

    alpha.startProcess();

    waitUntil(() -> listSessionFiles(alpha).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fileThatIsRewrittenFasterThanItUploadsIsPublished(boolean isInterrupted) throws IOException {
    limitUplink();
    int size = 12_000_000;
    int saveCount = 0;
    while (saveCount < 15 && !beta.listEntries().containsKey(PATH)) {
      alpha.getDisk().writeFile(PATH, createRandomBytes(size, saveCount++));
      runFor(3);
      if (isInterrupted) {
        cluster.getWorld().getNetwork().resetConnections(alpha.getNode(), 1);
        runFor(1);
      }
    }

    byte[] shown = beta.getDisk().readFile(PATH);
    assertThat(IntStream.range(0, saveCount))
        .anyMatch(seed -> Arrays.equals(shown, createRandomBytes(size, seed)));
    assertArrives(createRandomBytes(size, saveCount - 1));
  }

  @Test
  void growingFileIsPublishedAsPrefixesAndStoredOnce() throws IOException {
    int size = 10_000_000;
    Set<Long> shownSizes = new HashSet<>();
    try (FileHandle file = alpha.getDisk().openFile(PATH, OpenMode.CREATE_NEW)) {
      file.writeBytes(0, ByteBuffer.wrap(CONTENT, 0, size));
      for (int millis = 0; millis < 100_000; millis += 20, size += 10) {
        file.writeBytes(size, ByteBuffer.wrap(CONTENT, size, 10));
        cluster.getWorld().runFor(Duration.ofMillis(20));
        FileStat shown = beta.getDisk().statPath(PATH);
        if (shown != null && shownSizes.add(shown.size())) {
          assertThat(Arrays.mismatch(beta.getDisk().readFile(PATH), CONTENT))
              .isEqualTo(shown.size());
        }
      }
    }

    assertThat(shownSizes).as("one version per 40 s").hasSizeGreaterThanOrEqualTo(2);
    assertArrives(Arrays.copyOf(CONTENT, size));
    assertThat(getStoredBytes()).isLessThan(size * 10L / 3 * 3 / 2);
  }

  @Test
  void largeSaveOvertakesAnImportOnTheUplink() throws IOException {
    limitUplink();
    for (int index = 0; index < 1000; index++) {
      alpha.getDisk().writeFile("import/f" + index, createRandomBytes(30_000, index));
    }
    runFor(10);

    alpha.getDisk().writeFile(PATH, Arrays.copyOf(CONTENT, 1_100_000));
    runFor(3);

    assertThat(beta.listEntries()).containsKey(PATH).hasSizeLessThan(500);
  }

  @Test
  void largeSaveOvertakesLargerDownloads() throws IOException {
    startSlowDownload();
    alpha.getDisk().writeFile("scan.e57", createRandomBytes(CONTENT.length, 2));
    alpha.awaitAcknowledged();
    runFor(2);

    alpha.getDisk().writeFile("plan.dwg", createRandomBytes(4 * LINK_BYTES_PER_SECOND, 3));
    runFor(6);

    assertThat(beta.listEntries()).containsOnlyKeys("plan.dwg");
  }

  @Test
  void queueOnTheUplinkDoesNotThrottleADownload() throws IOException {
    SimulatedNetwork network = cluster.getWorld().getNetwork();
    network.limitUplink(beta.getNode(), LINK_BYTES_PER_SECOND);
    network.limitDownlink(beta.getNode(), CONTENT.length / 2);
    beta.getDisk().writeFile("scan.e57", createRandomBytes(CONTENT.length, 2));
    runFor(3);
    alpha.getDisk().writeFile(PATH, CONTENT);
    alpha.awaitAcknowledged();
    long startNanos = cluster.getWorld().getNanos();

    waitUntil(() -> beta.listEntries().containsKey(PATH));

    assertThat(Duration.ofNanos(cluster.getWorld().getNanos() - startNanos))
        .as("1.5 times the link time")
        .isLessThan(Duration.ofSeconds(3));
  }

  @ParameterizedTest
  @ValueSource(ints = {400_000, 3_000_000})
  void concurrentDownloadsLeaveTheDiskReserve(int fileSize) throws IOException {
    long reserveBytes = 64 << 20;
    beta.getDisk().setUsableBytes(reserveBytes + 8_000_000);
    for (int index = 0; index < 16_000_000 / fileSize; index++) {
      alpha.getDisk().writeFile("f" + index, createRandomBytes(fileSize, index));
    }
    runFor(10);
    AtomicLong receivedBytes = countBytes((_, receiver) -> receiver.equals(beta.getNode()));
    runFor(120);

    assertThat(beta.listEntries()).isNotEmpty();
    assertThat(beta.getDisk().getUsableBytes()).isGreaterThan(reserveBytes - 10_000);
    assertThat(receivedBytes.get()).as("bytes downloaded again").isLessThan(fileSize);
    beta.getDisk().setUsableBytes(1L << 30);
    waitUntil(() -> beta.listEntries().keySet().equals(alpha.listEntries().keySet()));
  }

  private void limitUplink() {
    cluster.getWorld().getNetwork().limitUplink(alpha.getNode(), LINK_BYTES_PER_SECOND);
  }

  private void startSlowDownload() throws IOException {
    cluster.getWorld().getNetwork().limitDownlink(beta.getNode(), LINK_BYTES_PER_SECOND);
    alpha.getDisk().writeFile(PATH, CONTENT);
  }

  private long getReceivedBytes() {
    return cluster.getWorld().getNetwork().getDownlinkBytes(beta.getNode());
  }

  private AtomicLong countBytes(BiPredicate<SimulatedNode, SimulatedNode> isCounted) {
    AtomicLong byteCount = new AtomicLong();
    cluster
        .getWorld()
        .getNetwork()
        .addFrameObserver((sender, receiver, _, message) ->
            byteCount.addAndGet(
                isCounted.test(sender, receiver) ? message.getSerializedSize() : 0));
    return byteCount;
  }

  private void prepareRename(boolean isEdit) throws IOException {
    alpha.writeText(isEdit ? Rename.SOURCE_PATH : "School/notes.txt", "first");
    alpha.awaitAcknowledged();
    beta.awaitSynced();
  }

  private void assertArrivesRenamed(Rename rename, byte[] expected) throws IOException {
    alpha.awaitAcknowledged();
    beta.awaitSynced();
    assertThat(Arrays.mismatch(beta.getDisk().readFile(rename.targetPath), expected)).isEqualTo(-1);
    waitUntil(() -> !beta.listEntries().containsKey(Rename.SOURCE_PATH));
    waitUntil(() -> listSessionFiles(alpha).isEmpty() && listSessionFiles(beta).isEmpty());
  }

  private void interruptDevice(SimulatedDevice device, Interruption interruption)
      throws IOException {
    interruptDevice(device, interruption, () -> {});
  }

  private void interruptDevice(SimulatedDevice device, Interruption interruption, UserAction action)
      throws IOException {
    switch (interruption) {
      case NONE -> action.run();
      case PAUSE -> {
        setPaused(device, true);
        runFor(45);
        action.run();
        runFor(45);
        setPaused(device, false);
      }
      case DISCONNECT -> {
        device.setIsolated(true);
        runFor(45);
        action.run();
        runFor(45);
        device.setIsolated(false);
      }
      case KILL -> {
        device.getNode().crashNode();
        action.run();
        device.startProcess();
      }
    }
  }

  private void assertArrives(byte[] expected) throws IOException {
    alpha.awaitAcknowledged();
    beta.awaitSynced();
    assertThat(Arrays.mismatch(beta.getDisk().readFile(PATH), expected)).isEqualTo(-1);
    waitUntil(() -> listSessionFiles(alpha).isEmpty() && listSessionFiles(beta).isEmpty());
  }

  private long getStoredBytes() {
    return cluster.getServers().stream().mapToLong(SimulatedServer::getVolumeBytes).sum();
  }

  private static List<String> listSessionFiles(SimulatedDevice device) {
    return device.getDisk().listRecursively().keySet().stream()
        .filter(path -> path.matches("\\.flette/(up|down)loads/.*"))
        .toList();
  }
}
