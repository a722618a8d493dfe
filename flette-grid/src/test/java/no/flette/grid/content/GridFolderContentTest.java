package no.flette.grid.content;

import static no.flette.core.Content.MAX_CHUNK_BYTES;
import static no.flette.grid.coding.CodingFixtures.createRandomBytes;
import static no.flette.grid.coding.CodingFixtures.insertBytes;
import static no.flette.grid.coding.ContentChunker.BLOCK_BYTES;
import static no.flette.grid.content.FakeChunkStore.FIRST_PLACEMENT;
import static no.flette.grid.content.FakeChunkStore.SECOND_PLACEMENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import no.flette.core.Content;
import no.flette.core.Dot;
import no.flette.core.FileId;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.ServerSet;
import no.flette.core.Version;
import no.flette.grid.Priority;
import no.flette.grid.coding.ContentHasher;
import no.flette.grid.content.FolderContent.LocalCopy;
import no.flette.grid.content.FolderContent.SmallFile;
import no.flette.platform.Environment;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.SimulatedDisk;
import no.flette.simulation.SimulatedNode;
import no.flette.simulation.SimulatedWorld;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GridFolderContentTest {
  private static final byte[] ORIGINAL = createRandomBytes(1, 10 << 20);

  // The position is inside a chunk of maximum size, so the next chunk changes too.
  private static final byte[] EDITED = insertBytes(ORIGINAL, 5_000_000);

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedNode node = world.addNode("device");
  private final Environment environment = node.getEnvironment();
  private final SimulatedDisk disk = node.getDisk("disk");
  private final FakeChunkStore store = new FakeChunkStore(environment);
  private final FolderContent folder =
      new GridFolderContent(environment, store, new BlockMemory(environment, 256 << 20));
  private int fileCount;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, MAX_CHUNK_BYTES, MAX_CHUNK_BYTES + 1, BLOCK_BYTES, BLOCK_BYTES + 1})
  void fileRoundTrips(int size) throws IOException {
    for (byte[] bytes : List.of(createRandomBytes(size, size), new byte[size])) {
      Version version = uploadFile(bytes, null);
      Content content = ChunkLayout.getContent(version);
      assertThat(content.hash()).isEqualTo(ContentHasher.hashFile(createFile(bytes), size));
      assertThat(content.chunks()).hasSizeLessThanOrEqualTo(FileUpload.MAX_INLINE_CHUNK_COUNT);
      assertThat(downloadFile(version, null)).isEqualTo(bytes);
    }
  }

  @Test
  void insertTransfersOnlyChangedChunks() throws IOException {
    Version original = uploadFile(ORIGINAL, null);
    store.sentByteCount = 0;
    Version edited = uploadFile(EDITED, original);
    assertThat(store.sentByteCount).isLessThan(2_000_000);
    assertThat(downloadFile(edited, new LocalCopy(createFile(ORIGINAL), original)))
        .isEqualTo(EDITED);
    assertThat(store.receivedByteCount).isLessThan(2_000_000);
    assertThat(downloadFile(edited, null)).isEqualTo(EDITED);
  }

  @Test
  void modifiedOrClosedLocalCopyIsNotTrusted() throws IOException {
    Version version = uploadFile(ORIGINAL, null);
    byte[] modified = Arrays.copyOf(ORIGINAL, 7_000_000);
    modified[1_000_000] ^= 1;
    LocalCopy localCopy = new LocalCopy(createFile(modified), version);
    assertThat(downloadFile(version, localCopy)).isEqualTo(ORIGINAL);
    localCopy.file().close();
    assertThat(downloadFile(version, localCopy)).isEqualTo(ORIGINAL);
  }

  @Test
  void lostPredecessorChunksAreSentAgain() throws IOException {
    Version original = uploadFile(ORIGINAL, null);
    store.sharesByPack.remove(
        ChunkLayout.getContent(original).manifestRanges().getFirst().packId());
    assertThat(downloadFile(uploadFile(EDITED, original), null)).isEqualTo(EDITED);
  }

  @Test
  void lostPredecessorManifestOnlyPreventsReuse() throws IOException {
    Version original = uploadFile(ORIGINAL, null);
    store.sharesByPack.clear();
    Version edited = uploadFile(EDITED, original);
    assertThat(downloadFile(edited, new LocalCopy(createFile(ORIGINAL), original)))
        .isEqualTo(EDITED);
  }

  @Test
  void substitutionMovesAllPacksToTheSameHolders() throws IOException {
    store.packCountBeforeSubstitution = 2;
    assertThat(uploadFile(ORIGINAL, null).holders()).isEqualTo(SECOND_PLACEMENT);
    assertThat(store.holdersByPack.values()).hasSizeGreaterThan(2).containsOnly(SECOND_PLACEMENT);
  }

  @Test
  void failedTransfersReleaseTheirPermits() throws IOException {
    FileHandle source = createFile(ORIGINAL);
    for (int i = 0; i < 7; i++) {
      store.packCountBeforeFailure = 1;
      assertThatThrownBy(() -> world.awaitResult(startUpload(folder, source, ORIGINAL.length)))
          .hasMessage("too few servers");
      assertThat(store.inFlightByteCount).isZero();
      assertThatThrownBy(() -> uploadBatch(Lane.BULK, new byte[MAX_CHUNK_BYTES]))
          .hasMessage("too few servers");
    }
    store.packCountBeforeFailure = Integer.MAX_VALUE;
    assertThat(downloadFile(uploadFile(ORIGINAL, null), null)).isEqualTo(ORIGINAL);
  }

  @Test
  void truncatedOrOversizedSourceFails() throws IOException {
    FileHandle source = createFile(ORIGINAL);
    assertThatThrownBy(() -> world.awaitResult(startUpload(folder, source, ORIGINAL.length + 1)))
        .isInstanceOf(EOFException.class);
    long size = GridFolderContent.MAX_FILE_BYTES + 1;
    assertThatThrownBy(() -> world.awaitResult(startUpload(folder, source, size)))
        .hasMessageContaining("the limit is 128 GiB");
  }

  @Test
  void contentThatContradictsItsChunksIsRejected() throws IOException {
    Content content = ChunkLayout.getContent(uploadFile(ORIGINAL, null));
    for (Content wrongContent :
        List.of(
            new Content(
                content.size() - 1, content.hash(), content.chunks(), content.manifestRanges()),
            new Content(
                content.size(), Content.EMPTY.hash(), content.chunks(), content.manifestRanges()),
            new Content(content.size(), content.hash(), content.chunks(), List.of()))) {
      assertThatThrownBy(() -> downloadFile(createVersion(wrongContent, FIRST_PLACEMENT), null))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("does not match");
    }
  }

  @Test
  void onlyInteractiveBatchesAreDeferred() throws IOException {
    byte[] bytes = createRandomBytes(1, 5000);
    PackUpload upload = uploadBatch(Lane.INTERACTIVE, bytes, bytes);
    assertThat(store.sentByteCount).isZero();
    assertThat(upload.contents().getFirst()).isEqualTo(upload.contents().getLast());
    store.addPack(upload.deferredPacks().getFirst(), upload.holders());
    Version version = createVersion(upload.contents().getFirst(), upload.holders());
    assertThat(
            world.awaitResult(
                folder.downloadBatch(Priority.SMALL_SAVE, List.of(version)).getFirst()))
        .isEqualTo(bytes);
    assertThat(uploadBatch(Lane.BULK, bytes).deferredPacks()).isEmpty();
  }

  @Test
  void unreadableVersionFailsNoOtherInItsBatch() throws IOException {
    byte[] bytes = createRandomBytes(1, MAX_CHUNK_BYTES);
    Content lost = uploadBatch(Lane.BULK, new byte[1]).contents().getFirst();
    store.sharesByPack.clear();
    Content intact = uploadBatch(Lane.BULK, bytes).contents().getFirst();
    Content mislabeled = new Content(intact.size(), lost.hash(), intact.chunks(), List.of());
    List<Version> versions =
        List.of(lost, mislabeled, Content.EMPTY, intact, intact, intact, intact, intact).stream()
            .map(content -> createVersion(content, FIRST_PLACEMENT))
            .toList();
    List<CompletableFuture<byte[]>> results = folder.downloadBatch(Priority.IMPORT, versions);
    assertThatThrownBy(() -> world.awaitResult(results.get(0))).hasMessage("missing pack");
    assertThatThrownBy(() -> world.awaitResult(results.get(1)))
        .hasMessageContaining("does not match");
    assertThat(world.awaitResult(results.get(2))).isEmpty();
    for (CompletableFuture<byte[]> result : results.subList(3, results.size())) {
      assertThat(world.awaitResult(result)).isEqualTo(bytes);
    }
  }

  @Test
  void reuseSendsNothingAndFailsForLostContent() throws IOException {
    List<Content> contents = List.of(ChunkLayout.getContent(uploadFile(ORIGINAL, null)));
    store.sentByteCount = 0;
    assertThat(
            world
                .awaitResult(folder.reuseContents(Lane.BULK, contents, FIRST_PLACEMENT))
                .getContents())
        .isEqualTo(contents);
    assertThat(store.sentByteCount).isZero();
    store.sharesByPack.clear();
    assertThatThrownBy(
            () -> world.awaitResult(folder.reuseContents(Lane.BULK, contents, FIRST_PLACEMENT)))
        .hasMessage("missing pack");
  }

  @Test
  void concurrentUploadsShareOneBudget() throws IOException {
    FileHandle source = createFile(ORIGINAL);
    CompletableFuture<?>[] uploads = new CompletableFuture<?>[6];
    Arrays.setAll(uploads, _ -> startUpload(folder, source, ORIGINAL.length));
    world.awaitResult(CompletableFuture.allOf(uploads));
    assertThat(store.maxInFlightByteCount).isBetween(3L * BLOCK_BYTES, 6L * BLOCK_BYTES + 65_536);
  }

  @Test
  void resumedUploadLeavesLittleUnfinished() throws IOException {
    UploadSession session = new UploadSession();
    store.packCountBeforeFailure = 1;
    assertThatThrownBy(() -> uploadInSession(ORIGINAL, null, session))
        .hasMessage("too few servers");
    store.packCountBeforeFailure = Integer.MAX_VALUE;
    store.maxInFlightByteCount = 0;

    Version version = uploadInSession(ORIGINAL, null, session);

    assertThat(store.maxInFlightByteCount).isLessThan(3L * Content.MAX_CHUNK_BYTES / 2);
    assertThat(downloadFile(version, null)).isEqualTo(ORIGINAL);
  }

  /** Zeros have no boundary, so each chunk is longer than a resumed block. */
  @Test
  void resumedUploadFindsTheSameChunks() throws IOException {
    byte[] zeros = new byte[5 * Content.MAX_CHUNK_BYTES + 1];
    UploadSession session = new UploadSession();
    Content expected = ChunkLayout.getContent(uploadInSession(zeros, null, session));

    assertThat(ChunkLayout.getContent(uploadInSession(zeros, null, session)).hash())
        .isEqualTo(expected.hash());
  }

  @Test
  void resumedDownloadLeavesLittleUnfinished() throws IOException {
    Version version = uploadFile(ORIGINAL, null);
    FileTransfer target =
        new FileTransfer(
            disk.openFile("partial", OpenMode.CREATE_NEW),
            Priority.LARGE_SAVE,
            (_, _) -> {
              throw new IOException("interrupted");
            },
            () -> false,
            (_, _) -> {});
    target.file().writeBytes(0, ByteBuffer.wrap(ORIGINAL, 0, 2 << 20));

    assertThatThrownBy(() -> world.awaitResult(folder.downloadFile(version, target, List.of())))
        .hasMessage("interrupted");

    assertThat(store.receivedByteCount).isLessThan(3L * Content.MAX_CHUNK_BYTES / 2);
  }

  @Test
  void largerHeapAllowsALargerWindowExceptAfterASave() throws IOException {
    FolderContent content =
        new GridFolderContent(environment, store, new BlockMemory(environment, 8L << 30));
    FileHandle source = createFile(ORIGINAL);
    CompletableFuture<?>[] uploads = new CompletableFuture<?>[12];
    Arrays.setAll(uploads, _ -> startUpload(content, source, ORIGINAL.length));
    world.awaitResult(CompletableFuture.allOf(uploads));
    assertThat(store.maxInFlightByteCount).isBetween(7L * BLOCK_BYTES, 17L * BLOCK_BYTES);

    store.maxInFlightByteCount = 0;
    store.uplinkBytesPerSecond = 500_000_000;
    world.awaitResult(
        content.uploadBatch(
            Priority.SMALL_SAVE,
            List.of(new FolderContent.SmallFile(new byte[1], Hash.computeHash(new byte[1])))));
    Arrays.setAll(uploads, _ -> startUpload(content, source, ORIGINAL.length));
    world.awaitResult(CompletableFuture.allOf(uploads));
    assertThat(store.maxInFlightByteCount).isLessThan(6L * BLOCK_BYTES + 65_536);
  }

  @Test
  void smallTransfersPrecedeALargeOneOnASlowLink() throws IOException {
    store.uplinkBytesPerSecond = 750_000;
    FileHandle largeFile = createFile(createRandomBytes(2, 16 * BLOCK_BYTES));
    CompletableFuture<Upload> largeUpload = startUpload(folder, largeFile, 16L * BLOCK_BYTES);
    world.runFor(Duration.ofSeconds(20));
    int storedPackCount = store.sharesByPack.size();
    uploadBatch(Lane.INTERACTIVE, new byte[100]);
    assertThat(store.sharesByPack).hasSize(storedPackCount);
    assertThat(store.maxInFlightByteCount).isLessThan(2L * BLOCK_BYTES + 65_536);
    store.sentByteCount = 0;
    uploadFile(createRandomBytes(3, 5_000_000), null);
    assertThat(store.sentByteCount).isLessThan(5_000_000 + 4L * BLOCK_BYTES);
    assertThat(largeUpload).isNotDone();
    assertThat(store.maxInFlightByteCount)
        .as("2 blocks per file")
        .isLessThan(2L * BLOCK_BYTES + 5_000_000 + 65_536);
  }

  @Test
  void sessionKeepsStoredPacksForANewerVersion() throws IOException {
    UploadSession session = interruptUpload();
    store.sentByteCount = 0;

    assertThat(downloadFile(uploadInSession(EDITED, null, session), null)).isEqualTo(EDITED);
    assertThat(store.sentByteCount).isLessThan(ORIGINAL.length / 2);
  }

  @Test
  void lostSessionPacksAreSentAgain() throws IOException {
    UploadSession session = interruptUpload();
    store.sharesByPack.clear();

    assertThat(downloadFile(uploadInSession(ORIGINAL, null, session), null)).isEqualTo(ORIGINAL);
  }

  @Test
  void lostPredecessorDoesNotDiscardTheSession() throws IOException {
    Version prefix = uploadFile(Arrays.copyOf(ORIGINAL, 1_500_000), null);
    store.sharesByPack.clear();
    store.sentByteCount = 0;

    assertThat(downloadFile(uploadInSession(ORIGINAL, prefix, new UploadSession()), null))
        .isEqualTo(ORIGINAL);
    assertThat(store.sentByteCount).isLessThan(ORIGINAL.length + 100_000);
  }

  @Test
  void downloadKeepsOnlyTheIntactChunksOfItsTarget() throws IOException {
    Version version = uploadFile(ORIGINAL, null);
    byte[] damaged = Arrays.copyOf(ORIGINAL, ORIGINAL.length + 1000);
    damaged[3_000_000] ^= 1;
    disk.writeFile("partial", damaged);
    FileTransfer target =
        FileTransfer.of(disk.openFile("partial", OpenMode.READ_WRITE), Priority.IMPORT);

    world.awaitResult(folder.downloadFile(version, target, List.of()));

    assertThat(disk.readFile("partial")).isEqualTo(ORIGINAL);
    assertThat(store.receivedByteCount).isLessThan(1_100_000);
  }

  private UploadSession interruptUpload() {
    UploadSession session = new UploadSession();
    store.unitBytes = 1;
    store.packCountBeforeFailure = 30;
    assertThatThrownBy(() -> uploadInSession(ORIGINAL, null, session))
        .hasMessage("too few servers");
    store.packCountBeforeFailure = Integer.MAX_VALUE;
    return session;
  }

  private Version uploadInSession(byte[] bytes, Version predecessor, UploadSession session)
      throws IOException {
    FileTransfer source = FileTransfer.of(createFile(bytes), Priority.LARGE_SAVE);
    Upload upload =
        world.awaitResult(folder.uploadFile(source, bytes.length, predecessor, session));
    return createVersion(upload.getContents().getFirst(), upload.getHolders());
  }

  private static CompletableFuture<Upload> startUpload(
      FolderContent content, FileHandle file, long size) {
    return content.uploadFile(
        FileTransfer.of(file, Priority.LARGE_SAVE), size, null, new UploadSession());
  }

  private FileHandle createFile(byte[] bytes) throws IOException {
    String path = "file-" + fileCount++;
    disk.writeFile(path, bytes);
    return disk.openFile(path, OpenMode.READ);
  }

  private PackUpload uploadBatch(Lane lane, byte[]... files) throws IOException {
    List<SmallFile> batch =
        Arrays.stream(files).map(bytes -> new SmallFile(bytes, Hash.computeHash(bytes))).toList();
    return (PackUpload) world.awaitResult(folder.uploadBatch(Priority.of(lane, 0), batch));
  }

  private Version uploadFile(byte[] bytes, Version predecessor) throws IOException {
    return uploadInSession(bytes, predecessor, new UploadSession());
  }

  private byte[] downloadFile(Version version, LocalCopy localCopy) throws IOException {
    String path = "file-" + fileCount++;
    try (FileHandle target = disk.openFile(path, OpenMode.CREATE_NEW)) {
      world.awaitResult(
          folder.downloadFile(
              version,
              FileTransfer.of(target, Priority.LARGE_SAVE),
              Stream.ofNullable(localCopy).toList()));
    }
    return disk.readFile(path);
  }

  private static Version createVersion(Content content, ServerSet holders) {
    return new Version(
        new Dot(1, 1),
        "device",
        0,
        0,
        new Item.File(content, 0, false),
        holders,
        FileId.ofRandom("file", 1),
        0);
  }
}
