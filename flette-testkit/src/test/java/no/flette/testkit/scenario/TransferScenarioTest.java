package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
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
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Large transfers that are interrupted, whose files change, or that compete for a slow link. */
class TransferScenarioTest extends BaseScenarioTest {
  private static final int LINK_BYTES_PER_SECOND = 2_500_000;
  private static final String PATH = "model.pln";
  private static final byte[] CONTENT = createRandomBytes(32_000_000, 1);

  enum Interruption {
    PAUSE,
    DISCONNECT,
    KILL
  }

  @BeforeEach
  void stopThirdDevice() {
    gamma.getNode().crashNode();
  }

  @ParameterizedTest
  @EnumSource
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
  @EnumSource
  void interruptedDownloadReceivesItsBytesOnce(Interruption interruption) throws IOException {
    startSlowDownload();

    for (int part : List.of(1, 2, 3, 4, 5)) {
      waitUntil(() -> getReceivedBytes() > CONTENT.length / 6L * part);
      interruptDevice(beta, interruption);
    }

    assertArrives(CONTENT);
    assertThat(getReceivedBytes()).isLessThan(CONTENT.length * 11L / 10);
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

  private void interruptDevice(SimulatedDevice device, Interruption interruption)
      throws IOException {
    switch (interruption) {
      case PAUSE -> {
        setPaused(device, true);
        runFor(90);
        setPaused(device, false);
      }
      case DISCONNECT -> {
        device.setIsolated(true);
        runFor(90);
        device.setIsolated(false);
      }
      case KILL -> {
        device.getNode().crashNode();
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
