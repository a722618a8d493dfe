package no.flette.testkit.content;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Content;
import no.flette.core.Dot;
import no.flette.core.FileId;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.ServerSet;
import no.flette.core.Version;
import no.flette.grid.Priority;
import no.flette.grid.client.GridClient;
import no.flette.grid.content.FileTransfer;
import no.flette.grid.content.FolderContent;
import no.flette.grid.content.FolderContent.SmallFile;
import no.flette.grid.content.Upload;
import no.flette.grid.content.UploadSession;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.SimulatedDisk;
import no.flette.simulation.SimulatedWorld;
import no.flette.testkit.process.TestFiles;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Transfers content between a grid client, without a device around it, and real servers. */
class ContentTransferTest {
  private static final int SERVER_COUNT = 12;
  private static final byte[] ORIGINAL = TestFiles.generateBytes(14 << 20, 1);

  private final SimulatedCluster cluster = new SimulatedCluster(1, SERVER_COUNT, 1);
  private final SimulatedWorld world = cluster.getWorld();
  private final SimulatedDevice host = cluster.getDevice(0);
  private final SimulatedDisk disk = host.getNode().getDisk("content");
  private FolderContent folder;
  private int fileCount;

  @BeforeEach
  void connectClient() throws IOException {
    cluster.startServers();
    GridClient client =
        new GridClient(
            host.getEnvironment(),
            host.getNetwork(),
            host.getIdentity(),
            host.getMembershipStore());
    folder = client.openContent(cluster.getInitialMembership().listFolders().getFirst().id());
    client.setOnline(true);
    assertThat(
            world.runUntil(
                () -> client.getReachableServerCount() == SERVER_COUNT, Duration.ofSeconds(60)))
        .isTrue();
  }

  @Test
  void threeHoldersSufficeAndTwoDoNot() throws IOException {
    Version version = toVersion(world.awaitResult(startUpload(ORIGINAL, null)));
    List<Integer> holders = version.holders().numbers();
    crashAllExcept(holders.subList(7, 10));
    assertThat(downloadFile(version)).isEqualTo(ORIGINAL);
    crashAllExcept(holders.subList(8, 10));
    assertThatThrownBy(() -> downloadFile(version)).isInstanceOf(IOException.class);
  }

  @Test
  void overwriteSendsOnlyChangedChunks() throws IOException {
    Version original = toVersion(world.awaitResult(startUpload(ORIGINAL, null)));
    byte[] edited = overwriteBytes(ORIGINAL);
    long previousSentBytes = world.getNetwork().getSentBytes();
    Version version = toVersion(world.awaitResult(startUpload(edited, original)));
    assertThat(world.getNetwork().getSentBytes() - previousSentBytes)
        .isLessThan(2_000_000 * 10 / 3);
    assertThat(version.holders()).isEqualTo(original.holders());
    assertThat(downloadFile(version)).isEqualTo(edited);
  }

  @Test
  void substitutesReceiveReusedChunks() throws IOException {
    Version original = toVersion(world.awaitResult(startUpload(ORIGINAL, null)));
    original.holders().numbers().subList(0, 2).forEach(this::crashServer);
    byte[] edited = overwriteBytes(ORIGINAL);
    Version version = toVersion(world.awaitResult(startUpload(edited, original)));
    keepOnlySubstitutesAndOneHolder(original.holders(), version.holders());
    assertThat(downloadFile(version)).isEqualTo(edited);
  }

  @Test
  void substitutesReceivePacksStoredBeforeTheCrash() throws IOException {
    ServerSet placement = uploadBatch(new byte[1]).getHolders();
    long previousSentBytes = world.getNetwork().getSentBytes();
    CompletableFuture<Upload> upload = startUpload(ORIGINAL, null);
    world.runUntil(
        () -> world.getNetwork().getSentBytes() - previousSentBytes > 35_000_000,
        Duration.ofSeconds(60));
    assertThat(upload).isNotDone();
    placement.numbers().subList(0, 2).forEach(this::crashServer);
    Version version = toVersion(world.awaitResult(upload));
    keepOnlySubstitutesAndOneHolder(placement, version.holders());
    assertThat(downloadFile(version)).isEqualTo(ORIGINAL);
  }

  @Test
  void uploadFailsWithNineServers() {
    List.of(0, 1, 2).forEach(this::crashServer);
    assertThatThrownBy(() -> world.awaitResult(startUpload(ORIGINAL, null)))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("10");
  }

  @Test
  void batchIsReadableWithAWrongHolderHint() throws IOException {
    byte[][] files = new byte[200][];
    Arrays.setAll(files, index -> TestFiles.generateBytes(1 + 97 * index, index));
    List<Version> versions =
        uploadBatch(files).getContents().stream()
            .map(content -> createVersion(content, ServerSet.EMPTY))
            .toList();
    List<CompletableFuture<byte[]>> results = folder.downloadBatch(Priority.IMPORT, versions);
    for (int index = 0; index < files.length; index++) {
      assertThat(world.awaitResult(results.get(index))).isEqualTo(files[index]);
    }
  }

  private void keepOnlySubstitutesAndOneHolder(ServerSet before, ServerSet after) {
    List<Integer> substitutes =
        after.numbers().stream().filter(number -> !before.numbers().contains(number)).toList();
    assertThat(substitutes).hasSize(2);
    crashAllExcept(List.of(substitutes.get(0), substitutes.get(1), before.numbers().getLast()));
  }

  private void crashAllExcept(List<Integer> survivors) {
    for (int number = 0; number < SERVER_COUNT; number++) {
      if (!survivors.contains(number)) {
        crashServer(number);
      }
    }
  }

  private void crashServer(int number) {
    cluster.getServer(number).getNode().crashNode();
  }

  private Upload uploadBatch(byte[]... files) throws IOException {
    List<SmallFile> batch =
        Arrays.stream(files).map(bytes -> new SmallFile(bytes, Hash.computeHash(bytes))).toList();
    return world.awaitResult(folder.uploadBatch(Priority.IMPORT, batch));
  }

  private CompletableFuture<Upload> startUpload(byte[] bytes, Version predecessor)
      throws IOException {
    String path = "file-" + fileCount++;
    disk.writeFile(path, bytes);
    return folder.uploadFile(
        FileTransfer.of(disk.openFile(path, OpenMode.READ), Priority.LARGE_SAVE),
        bytes.length,
        predecessor,
        new UploadSession());
  }

  private byte[] downloadFile(Version version) throws IOException {
    String path = "file-" + fileCount++;
    try (FileHandle target = disk.openFile(path, OpenMode.CREATE_NEW)) {
      world.awaitResult(
          folder.downloadFile(version, FileTransfer.of(target, Priority.LARGE_SAVE), List.of()));
    }
    return disk.readFile(path);
  }

  private static Version toVersion(Upload upload) {
    return createVersion(upload.getContents().getFirst(), upload.getHolders());
  }

  private static Version createVersion(Content content, ServerSet holders) {
    return new Version(
        new Dot(1, 1),
        "d000",
        0,
        0,
        new Item.File(content, 0, false),
        holders,
        FileId.ofRandom("file", 1),
        0);
  }

  private static byte[] overwriteBytes(byte[] original) {
    byte[] edited = original.clone();
    Arrays.fill(edited, 9_000_000, 9_004_096, (byte) 0);
    return edited;
  }
}
