package no.flette.testkit.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook;
import no.flette.simulation.OperationHook.Operation;
import no.flette.simulation.WatcherFaults;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DetectionScenarioTest extends BaseHistoryScenarioTest {
  @ParameterizedTest
  @EnumSource(FileSystemProfile.class)
  void editWithSameSizeAndMtimeIsPublishedOrConflicts(FileSystemProfile profile)
      throws IOException {
    startCluster(1, SERVER_COUNT, profile);
    writeAndSync(alpha, "f", "aaaa");
    runFor(5);
    overwriteKeepingMtime(beta, "bbbb");
    assertEverywhere(Map.of("f", "bbbb"));
    runFor(5);
    beta.getNode().crashNode();
    overwriteKeepingMtime(beta, "cccc");
    alpha.writeText("f", "dddd");
    alpha.awaitAcknowledged();
    beta.startProcess();
    cluster.awaitSynced();
    assertConflictEverywhere("f", "cccc", "dddd");
  }

  @Test
  void restartFindsOfflineChangesInEveryPageOfALargeDirectory() throws IOException {
    Map<String, String> expected = new TreeMap<>();
    for (int number = 1000; number < 1700; number++) {
      expected.put("d/" + number, "old");
      alpha.writeText("d/" + number, "old");
    }
    assertEverywhere(expected);
    runFor(5);
    beta.getNode().crashNode();
    for (int number = 1000; number < 1700; number += 2) {
      beta.getDisk().renamePath("d/" + number, "d/" + number + "-renamed");
      expected.remove("d/" + number);
      expected.put("d/" + number + "-renamed", "old");
      beta.writeText("d/" + (number + 1), "new");
      expected.put("d/" + (number + 1), "new");
    }
    beta.startProcess();
    assertEverywhere(expected);
  }

  @Test
  void suspendedTimeCountsTowardsTheFullScan() throws IOException {
    alpha
        .getDisk()
        .setWatcherFaults(new WatcherFaults(WatcherFaults.NONE.delay(), 0, 1, Integer.MAX_VALUE));
    alpha.writeText("f", "no event");
    runFor(60);
    assertThat(containsText(beta, "no event")).isFalse();
    alpha.getNode().addSuspendedTime(Duration.ofHours(4));
    runFor(20);
    assertThat(containsText(beta, "no event")).isTrue();
  }

  @Test
  void secondWriteWithinOneTimestampTickIsPublished() throws IOException {
    alpha.getDisk().setTimestampTick(Duration.ofSeconds(2));
    runFor(2);
    alpha.writeText("f", "aaaa");
    waitUntil(() -> containsText(beta, "aaaa"));
    alpha.writeText("f", "bbbb");
    assertEverywhere(Map.of("f", "bbbb"));
  }

  @Test
  void fileThatIsStillBeingWrittenIsNotPublished() throws IOException {
    byte[] content = createRandomBytes(3 << 20, 1);
    try (FileHandle file = alpha.getDisk().openFile("f", OpenMode.CREATE_NEW)) {
      for (int offset = 0; offset < content.length; offset += 1 << 20) {
        file.writeBytes(offset, ByteBuffer.wrap(content, offset, 1 << 20));
        runFor(4);
        assertThat(beta.listEntries()).isEmpty();
      }
    }
    cluster.awaitSynced();
    assertThat(beta.getDisk().readFile("f")).isEqualTo(content);
  }

  @Test
  void rewriteDuringAnUploadNeverPublishesAMixture() throws IOException {
    byte[] first = createRandomBytes(6 << 20, 1);
    byte[] second = createRandomBytes(6 << 20, 2);
    AtomicInteger readCount = new AtomicInteger();
    alpha
        .getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == Operation.READ && path.equals("f") && readCount.incrementAndGet() == 2) {
            alpha.getDisk().writeFile("f", second);
          }
        });
    alpha.getDisk().writeFile("f", first);
    waitUntil(() -> !beta.listEntries().isEmpty());
    assertThat(beta.getDisk().readFile("f")).isEqualTo(second);
  }

  @Test
  void rewriteDuringTheReadOfASmallFileNeverPublishesAPrefix() throws IOException {
    alpha
        .getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == Operation.READ && path.equals("f")) {
            alpha.getNode().setOperationHook(OperationHook.NONE);
            alpha.writeText("f", "second and longer");
          }
        });
    alpha.writeText("f", "first");
    assertEverywhere(Map.of("f", "second and longer"));
    assertThat(listVersions(beta, "f")).hasSize(1);
  }

  @Test
  void burstArrivesDespiteOverflowsAndWatchLimit() throws IOException {
    alpha.getDisk().setWatcherFaults(new WatcherFaults(WatcherFaults.NONE.delay(), 0.2, 0, 5));
    for (int index = 0; index < 500; index++) {
      alpha.writeText("d" + index / 25 + "/f" + index, "text " + index);
    }
    waitUntil(() -> beta.getFolderStatus().fileCount() == 500);
    assertThat(alpha.getFolderStatus().problems())
        .anyMatch(problem -> problem.contains("cannot be watched"));
    // Without further overflows, only polling finds a file in an unwatched directory.
    alpha.getDisk().setWatcherFaults(new WatcherFaults(WatcherFaults.NONE.delay(), 0, 0, 5));
    runFor(5);
    alpha.writeText("d19/late", "late");
    waitUntil(() -> beta.getFolderStatus().fileCount() == 501);
    assertEverywhere(alpha.readAllTexts());
  }

  @Test
  void overflowAloneFindsFilesInWatchedDirectories() throws IOException {
    writeAndSync(alpha, "d/e/old", "old");
    runFor(5);
    alpha
        .getDisk()
        .setWatcherFaults(new WatcherFaults(WatcherFaults.NONE.delay(), 1, 0, Integer.MAX_VALUE));
    alpha.writeText("d/e/new", "new");
    waitUntil(() -> containsText(beta, "new"));
  }

  @Test
  void unscannedLocalFileIsNotOverwritten() throws IOException {
    beta.getDisk()
        .setWatcherFaults(new WatcherFaults(WatcherFaults.NONE.delay(), 0, 1, Integer.MAX_VALUE));
    beta.writeText("x", "from beta");
    alpha.writeText("x", "from alpha");
    waitUntil(() -> containsText(alpha, "from beta"));
    assertConflictEverywhere("x", "from alpha", "from beta");
  }

  @Test
  void attributesAndEmptyDirectoriesAreSynced() throws IOException {
    alpha.getDisk().createDirectories("empty/nested");
    writeAndSync(alpha, "f", "script");
    try (FileHandle file = alpha.getDisk().openFile("f", OpenMode.READ_WRITE)) {
      file.setAttributes(1_234_567_890_123L, true);
    }
    assertEverywhere(Map.of("f", "script"));
    assertThat(beta.listEntries()).containsOnlyKeys("empty", "empty/nested", "f");
    assertThat(beta.getDisk().statPath("f"))
        .extracting(FileStat::modifiedNanos, stat -> stat.permissions().isExecutable())
        .containsExactly(1_234_567_890_123L, true);
  }

  @Test
  void directoryRenameTransfersNoContent() throws IOException {
    for (int index = 0; index < 100; index++) {
      alpha
          .getDisk()
          .writeFile("old/d" + index / 10 + "/f" + index, createRandomBytes(100_000, index));
    }
    alpha.getDisk().writeFile("old/large", createRandomBytes(5 << 20, -1));
    cluster.awaitSynced();
    long sentBytes = cluster.getWorld().getNetwork().getSentBytes();
    alpha.getDisk().renamePath("old", "new");
    cluster.awaitSynced();
    assertThat(cluster.getWorld().getNetwork().getSentBytes() - sentBytes).isLessThan(2_000_000);
    assertEverywhere(alpha.readAllTexts());
    assertThat(beta.listEntries().keySet()).allMatch(path -> path.startsWith("new"));
  }

  @Test
  void saveOfAFileThatIsQueuedInAnImportPrecedesIt() throws IOException {
    cluster.getWorld().getNetwork().limitUplink(alpha.getNode(), 1_000_000);
    for (int index = 0; index < 2000; index++) {
      alpha.getDisk().writeFile("import/f" + (1000 + index), createRandomBytes(30_000, index));
    }
    runFor(15);
    alpha.writeText("import/f2999", "urgent");
    waitUntil(() -> beta.listEntries().containsKey("import/f2999"));
    assertThat(beta.getFolderStatus().fileCount()).isLessThan(1000);
  }

  /** A save is checked again shortly afterwards, and nothing is installed over a pending check. */
  @Test
  void importingDeviceInstallsTheSuccessorOfItsOwnSave() throws IOException {
    cluster.getWorld().getNetwork().limitUplink(alpha.getNode(), 1_000_000);
    for (int index = 0; index < 4000; index++) {
      alpha
          .getDisk()
          .writeFile("import/d" + index / 25 + "/f" + index, createRandomBytes(30_000, index));
    }
    runFor(5);
    alpha.writeText("save", "first");
    waitUntil(() -> beta.listEntries().containsKey("save"));
    runFor(1);

    beta.writeText("save", "second");

    runFor(5);
    assertThat(alpha.readText("save")).isEqualTo("second");
  }

  @Test
  void smallSavePrecedesAnImport() throws IOException {
    cluster.getWorld().getNetwork().limitUplink(alpha.getNode(), 1_000_000);
    for (int index = 0; index < 1000; index++) {
      alpha
          .getDisk()
          .writeFile("import/d" + index / 25 + "/f" + index, createRandomBytes(30_000, index));
    }
    runFor(5);
    alpha.writeText("save", "urgent");
    waitUntil(() -> beta.listEntries().containsKey("save"));
    assertThat(beta.getFolderStatus().fileCount()).isLessThan(500);
  }

  @Test
  void smallSavePrecedesQueuedDownloads() throws IOException {
    beta.getNode().crashNode();
    gamma.getNode().crashNode();
    for (int index = 0; index < 600; index++) {
      alpha
          .getDisk()
          .writeFile("import/d" + index / 25 + "/f" + index, createRandomBytes(100_000, index));
    }
    alpha.awaitAcknowledged();
    cluster
        .getServers()
        .forEach(server -> cluster.getWorld().getNetwork().limitUplink(server.getNode(), 40_000));
    beta.startProcess();
    runFor(15);

    alpha.writeText("save", "urgent");
    waitUntil(() -> beta.listEntries().containsKey("save"));
    assertThat(beta.listEntries()).hasSizeLessThan(500);
  }

  private static void overwriteKeepingMtime(SimulatedDevice device, String text)
      throws IOException {
    try (FileHandle file = device.getDisk().openFile("f", OpenMode.READ_WRITE)) {
      long modifiedNanos = file.getStat().modifiedNanos();
      file.writeBytes(0, ByteBuffer.wrap(text.getBytes(UTF_8)));
      file.setAttributes(modifiedNanos, false);
    }
  }
}
