package no.flette.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import no.flette.core.PackId;
import no.flette.core.PackRange;
import no.flette.grid.FolderId;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileSystems;
import no.flette.platform.store.SqliteStore;
import no.flette.platform.store.StoreDamagedException;
import no.flette.simulation.SimulatedWorld;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The store on a real disk with a real index. Only the scheduler is simulated. */
class ShareStoreTest {
  private static final FolderId FOLDER_ID = new FolderId(-7);
  private static final PackId PACK_ID = new PackId(-1, 1);
  private static final int PACK_BYTES = 3 << 20;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SplittableRandom random = new SplittableRandom(1);
  private final byte[] pack = new byte[PACK_BYTES];
  @TempDir private Path directory;
  private ShareStore store;
  private int openCount;

  @BeforeEach
  void createStore() throws IOException {
    random.nextBytes(pack);
    openStore("index");
  }

  @AfterEach
  void closeStore() throws IOException {
    store.close();
  }

  @Test
  void overlappingWritesMatchAModelAfterRestartAndRebuild() throws IOException {
    BitSet stored = new BitSet();
    for (int round = 0; round < 10; round++) {
      List<PackRange> ranges = Stream.generate(this::createRandomRange).limit(4).toList();
      var writes =
          ranges.stream()
              .map(range -> putRange(random.nextBoolean() ? Lane.BULK : Lane.INTERACTIVE, range))
              .toList();
      for (var write : writes) {
        world.awaitResult(write);
      }
      ranges.forEach(range -> stored.set(range.offset(), range.getEnd()));
    }

    for (String indexName : List.of("index", "empty-index")) {
      store.close();
      openStore(indexName);
      assertThat(store.getExtents().getShareBytes()).isEqualTo(stored.cardinality());
      assertThat(findMissingBytes().intersects(stored)).isFalse();
      assertThat(findMissingBytes().cardinality()).isEqualTo(PACK_BYTES - stored.cardinality());
      for (int read = 0; read < 100; read++) {
        PackRange range = createRandomRange();
        boolean isStored = stored.nextClearBit(range.offset()) >= range.getEnd();
        assertThat(readRange(range).equals(isStored ? getBytes(range) : ByteString.EMPTY)).isTrue();
      }
    }
  }

  @Test
  void corruptionCostsOneBlockAndARewriteRepairsIt() throws IOException {
    PackRange whole = new PackRange(PACK_ID, 0, 100_000);
    world.awaitResult(putRange(Lane.BULK, whole));
    Path volume = getOnlyVolume();
    byte[] bytes = Files.readAllBytes(volume);
    bytes[bytes.length - whole.length() + 20_000] ^= 1;
    Files.write(volume, bytes);

    assertThat(readRange(whole).isEmpty()).isTrue();
    PackRange block = new PackRange(PACK_ID, RecordFormat.BLOCK_BYTES, RecordFormat.BLOCK_BYTES);
    assertThat(store.getExtents().findMissingRanges(FOLDER_ID, List.of(whole)))
        .containsExactly(block);
    world.awaitResult(putRange(Lane.INTERACTIVE, whole));

    assertThat(readRange(whole).equals(getBytes(whole))).isTrue();
    store.close();
    openStore("empty-index");
    assertThat(readRange(whole).equals(getBytes(whole))).isTrue();
  }

  @Test
  void indexOfVersion2IsMigratedInPlace() throws IOException {
    world.awaitResult(putRange(Lane.BULK, new PackRange(PACK_ID, 0, 1000)));
    store.getRepairProgress().markIntact();
    Index index = store.getIndex();
    index.putLong(Table.FORMAT.encodeKey(), 2 << 8 | 3);
    index.deleteKey(Table.SHARE_BYTES.encodeKey(FOLDER_ID.value()));
    index.putLong(Table.SHARE_BYTES.encodeKey(), 1000);
    index.commitWrites();
    store.close();

    openStore("index");

    assertThat(store.getRepairProgress().isIntact()).isTrue();
    assertThat(store.getExtents().getShareBytes(FOLDER_ID)).isEqualTo(1000);
    assertThat(store.getExtents().getShareBytes()).isEqualTo(1000);
  }

  @Test
  void indexThatAnOlderReleaseBeganToRebuildIsRebuilt() throws IOException {
    store.getRepairProgress().markIntact();
    store.getIndex().putLong(Table.FORMAT.encodeKey(), 3 << 8 | 3);
    store.getIndex().commitWrites();
    store.close();
    openStore("later-index");
    world.awaitResult(putRange(Lane.BULK, new PackRange(PACK_ID, 0, 1000)));
    store.close();

    openStore("index");

    assertThat(
            ByteBuffer.wrap(Files.readAllBytes(getOnlyVolume()))
                .getShort(RecordFormat.VERSION_OFFSET))
        .as("the version that releases without milestones refuse")
        .isGreaterThan((short) 1);
    assertThat(store.getRepairProgress().isIntact()).isFalse();
    assertThat(store.getExtents().getShareBytes()).isEqualTo(1000);
  }

  @Test
  void staleRowOfADeletedVolumeConfirmsNothingAndCausesARebuild() throws IOException {
    PackRange range = new PackRange(PACK_ID, 0, 1000);
    world.awaitResult(putRange(Lane.BULK, range));
    Extent extent = store.getExtents().findExtents(FOLDER_ID, range).getFirst();
    store
        .getIndex()
        .putMessage(
            extent.encodeKey(Table.EXTENT), extent.row().toBuilder().setVolumeId(1).build());
    store.getIndex().commitWrites();

    assertThatThrownBy(this::findMissingBytes).hasCauseInstanceOf(StoreDamagedException.class);

    store.close();
    openStore("index");
    assertThat(readRange(range).equals(getBytes(range))).isTrue();
  }

  @Test
  void everyTruncationKeepsTheEarlierRecord() throws IOException {
    PackRange first = new PackRange(PACK_ID, 0, 10);
    PackRange second = new PackRange(PACK_ID, 10, 10);
    world.awaitResult(putRange(Lane.BULK, first));
    Path volume = getOnlyVolume();
    long firstEnd = Files.size(volume);
    world.awaitResult(putRange(Lane.BULK, second));
    byte[] bytes = Files.readAllBytes(volume);

    for (int size = bytes.length - 1; size >= firstEnd; size--) {
      store.close();
      Files.write(volume, Arrays.copyOf(bytes, size));
      openStore("index");
      assertThat(store.getExtents().findMissingRanges(FOLDER_ID, List.of(first, second)))
          .containsExactly(second);
    }
    assertThat(readRange(first).equals(getBytes(first))).isTrue();
  }

  private void openStore(String indexName) throws IOException {
    store =
        ShareStore.openStore(
            world.addNode("run" + openCount++).getEnvironment(),
            FileSystems.openRoot(directory),
            SqliteStore.createFactory(directory.resolve(indexName)),
            3,
            0);
  }

  private Path getOnlyVolume() throws IOException {
    try (Stream<Path> volumes = Files.list(directory.resolve(Volumes.DIRECTORY))) {
      return volumes.findFirst().orElseThrow();
    }
  }

  private PackRange createRandomRange() {
    int length = random.nextInt(1, 1 << random.nextInt(1, 22));
    return new PackRange(PACK_ID, random.nextInt(PACK_BYTES - length), length);
  }

  private CompletableFuture<Void> putRange(Lane lane, PackRange range) {
    return store.putShares(
        lane,
        WriteOrigin.ofServer(WritePurpose.DATA),
        FOLDER_ID,
        List.of(new ShareData(range, getBytes(range))));
  }

  private ByteString readRange(PackRange range) throws IOException {
    return world.awaitResult(store.readShares(Lane.BULK, FOLDER_ID, List.of(range))).getFirst();
  }

  private ByteString getBytes(PackRange range) {
    return ByteString.copyFrom(pack, range.offset(), range.length());
  }

  private BitSet findMissingBytes() {
    BitSet missing = new BitSet();
    store
        .getExtents()
        .findMissingRanges(FOLDER_ID, List.of(new PackRange(PACK_ID, 0, PACK_BYTES)))
        .forEach(range -> missing.set(range.offset(), range.getEnd()));
    return missing;
  }
}
