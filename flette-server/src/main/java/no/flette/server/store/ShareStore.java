package no.flette.server.store;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import no.flette.core.Hash;
import no.flette.core.PackRange;
import no.flette.grid.FolderId;
import no.flette.grid.format.PackRanges;
import no.flette.grid.format.ShareMessages;
import no.flette.grid.format.WireTypes;
import no.flette.platform.Environment;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.store.KeyValueStore;
import no.flette.server.proto.CheckpointRecord;
import no.flette.server.proto.CommitRecord;
import no.flette.server.proto.PrepareRecord;
import no.flette.server.proto.RecordMetadata;
import no.flette.server.proto.ShareRecord;
import no.flette.server.store.RecordFormat.Entry;
import no.flette.server.store.RecordFormat.StoredRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The durable state of a server: append-only volumes, and an index derived from them. A write
 * completes after its fsync, and only then is it in the index. Confined to the event loop.
 *
 * <p>Records other than shares are always in the interactive lane, so they have one order.
 */
public final class ShareStore implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShareStore.class);

  private static final int MAX_INTERACTIVE_BYTES = 512 << 10;

  // These bound the replay after a power loss.
  private static final long INDEX_SYNC_INTERVAL_BYTES = 256 << 20;
  private static final int INDEX_SYNC_INTERVAL_RECORDS = 20_000;

  private final Scheduler scheduler;
  private final FileSystem fileSystem;
  private final long reservedBytes;
  private final Index index;
  private final RecordIndexer indexer;
  private final GroupCommit bulkQueue;
  private final GroupCommit interactiveQueue;
  private Runnable damageListener = () -> {};
  private long unsyncedBytes;
  private int unsyncedRecordCount;
  private boolean isClosed;

  /** Opens or creates the store and indexes what the last run had not. Blocking. */
  public static ShareStore openStore(
      Environment environment,
      FileSystem fileSystem,
      KeyValueStore.Factory stores,
      int serverNumber,
      long reservedBytes)
      throws IOException {
    if (fileSystem.statPath(Volumes.DIRECTORY) == null) {
      fileSystem.createDirectory(Volumes.DIRECTORY);
    }
    fileSystem.syncPaths(List.of(""));
    Index index = new Index(stores);
    try {
      return new ShareStore(environment, fileSystem, index, serverNumber, reservedBytes);
    } catch (IOException | UncheckedIOException failure) {
      try (var _ = index.getStore()) {
        throw failure;
      }
    }
  }

  private ShareStore(
      Environment environment,
      FileSystem fileSystem,
      Index index,
      int serverNumber,
      long reservedBytes)
      throws IOException {
    this.scheduler = environment.scheduler();
    this.fileSystem = fileSystem;
    this.index = index;
    this.reservedBytes = reservedBytes;
    this.indexer = new RecordIndexer(fileSystem, index, environment.clock(), serverNumber);
    indexer.replayVolumes();
    this.bulkQueue = createQueue(Lane.BULK, environment.random(), serverNumber);
    this.interactiveQueue = createQueue(Lane.INTERACTIVE, environment.random(), serverNumber);
  }

  /** Returns the lane of a transfer. A save of up to 1 MiB has shares of about 350 KiB. */
  public static Lane chooseLane(long shareBytes) {
    return shareBytes <= MAX_INTERACTIVE_BYTES ? Lane.INTERACTIVE : Lane.BULK;
  }

  public Index getIndex() {
    return index;
  }

  public ExtentIndex getExtents() {
    return indexer.getTables().extents();
  }

  public CommitIndex getCommits() {
    return indexer.getTables().commits();
  }

  public RepairQueue getRepairQueue() {
    return indexer.getTables().repairQueue();
  }

  public ReferenceIndex getReferences() {
    return indexer.getTables().references();
  }

  public CheckpointIndex getCheckpoints() {
    return indexer.getTables().checkpoints();
  }

  public GroupIndex getGroups() {
    return indexer.getTables().groups();
  }

  public Pins getPins() {
    return indexer.getTables().pins();
  }

  /** Returns a compactor whose callbacks run on {@code owner}, which stops before this store. */
  public VolumeCompactor createCompactor(Scheduler owner) {
    return new VolumeCompactor(owner, fileSystem, this, indexer, reservedBytes);
  }

  /** Sets the callback that runs after a read has found damage. */
  public void setDamageListener(Runnable listener) {
    damageListener = listener;
  }

  /** Stores the parts of {@code shares} that are missing or damaged. */
  public CompletableFuture<Void> putShares(Lane lane, FolderId folderId, List<ShareData> shares) {
    return putShares(lane, WritePurpose.DATA, folderId, shares);
  }

  public CompletableFuture<Void> putShares(
      Lane lane, WritePurpose purpose, FolderId folderId, List<ShareData> shares) {
    return appendEntries(lane, purpose, createShareEntries(folderId, shares));
  }

  /** Stores {@code shares} and pins a segment; in the interactive lane both share one fsync. */
  public CompletableFuture<Void> putPrepared(
      Lane lane, FolderId folderId, List<ShareData> shares, PrepareRecord record) {
    RecordMetadata.Builder metadata = newMetadata(folderId).setPrepare(record);
    return lane == Lane.BULK
        ? putShares(lane, folderId, shares).thenCompose(_ -> appendMetadata(List.of(), metadata))
        : appendMetadata(createShareEntries(folderId, shares), metadata);
  }

  public CompletableFuture<Void> abortPrepared(FolderId folderId, Hash segmentId) {
    return appendMetadata(
        List.of(), newMetadata(folderId).setAbortedSegmentId(WireTypes.toProto(segmentId)));
  }

  /** Stores a commit that the caller has verified together with its header. */
  public CompletableFuture<Void> putCommit(FolderId folderId, CommitRecord record) {
    return appendMetadata(List.of(), newMetadata(folderId).setCommit(record));
  }

  /** Stores a checkpoint that the caller has verified, or makes a stored one a base. */
  public CompletableFuture<Void> putCheckpoint(FolderId folderId, CheckpointRecord record) {
    Entry entry = new Entry(newMetadata(folderId).setCheckpoint(record).build(), ByteString.EMPTY);
    return appendEntries(Lane.INTERACTIVE, WritePurpose.CHECKPOINT, List.of(entry));
  }

  /**
   * Returns the verified bytes of each range, or no bytes for a range without a whole intact copy.
   * Flags the damage that it finds.
   */
  public CompletableFuture<List<ByteString>> readShares(
      Lane lane, FolderId folderId, List<PackRange> ranges) {
    List<List<Extent>> extents = findExtents(folderId, ranges);
    ExtentReader reader = new ExtentReader(fileSystem);
    return scheduler
        .offloadWork(
            lane,
            () -> {
              try (reader) {
                List<ByteString> shares = new ArrayList<>(ranges.size());
                for (int i = 0; i < ranges.size(); i++) {
                  shares.add(reader.readRange(ranges.get(i), extents.get(i)));
                }
                return shares;
              }
            })
        .thenCompose(shares -> {
          if (isClosed) {
            return new CompletableFuture<>();
          }
          if (!reader.getDamages().isEmpty() && !extents.equals(findExtents(folderId, ranges))) {
            // Compaction may have moved an extent and deleted its volume during the read.
            return readShares(lane, folderId, ranges);
          }
          recordDamages(reader.getDamages());
          return CompletableFuture.completedFuture(shares);
        });
  }

  public CompletableFuture<Long> readUsableBytes() {
    return scheduler.offloadWork(Lane.BULK, fileSystem::getUsableBytes);
  }

  /** Starts making the index durable. A failure costs only a longer replay. */
  public void syncIndex() {
    unsyncedBytes = 0;
    unsyncedRecordCount = 0;
    KeyValueStore keyValueStore = index.getStore();
    scheduler.observeFuture(
        scheduler.offloadWork(
            Lane.BULK,
            () -> {
              keyValueStore.syncCommits();
              return true;
            }),
        _ -> {},
        failure -> LOGGER.warn("Syncing the index failed: {}", failure.toString()));
  }

  /** Unfinished operations never complete, as after a crash. */
  @Override
  public void close() throws IOException {
    isClosed = true;
    bulkQueue.close();
    interactiveQueue.close();
    index.getStore().close();
  }

  private List<List<Extent>> findExtents(FolderId folderId, List<PackRange> ranges) {
    return ranges.stream().map(range -> getExtents().findExtents(folderId, range)).toList();
  }

  private void recordDamages(List<ExtentReader.Damage> damages) {
    if (!damages.isEmpty()) {
      LOGGER.warn("{} ranges are damaged, first {}", damages.size(), damages.getFirst().range());
      damages.forEach(damage -> getExtents().markDamaged(damage.extent(), damage.range()));
      index.commitWrites();
      scheduler.execute(damageListener);
    }
  }

  private CompletableFuture<Void> appendMetadata(
      List<Entry> shareEntries, RecordMetadata.Builder metadata) {
    List<Entry> entries = new ArrayList<>(shareEntries);
    entries.add(new Entry(metadata.build(), ByteString.EMPTY));
    return appendEntries(Lane.INTERACTIVE, WritePurpose.DATA, entries);
  }

  CompletableFuture<Void> appendEntries(Lane lane, WritePurpose purpose, List<Entry> entries) {
    if (entries.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    try {
      if (index.isReadOnly()) {
        restoreIndex();
      }
    } catch (IOException failure) {
      return CompletableFuture.failedFuture(failure);
    }
    return (lane == Lane.BULK ? bulkQueue : interactiveQueue).appendEntries(purpose, entries);
  }

  /** Recovers from a disk that another program filled. Any other cause stops the server. */
  private void restoreIndex() throws IOException {
    DiskFullException.requireSpace(fileSystem, reservedBytes + 1);
    if (bulkQueue.isIdle() && interactiveQueue.isIdle()) {
      try {
        index.reopenStore();
        indexer.replayVolumes();
      } catch (IOException failure) {
        scheduler.execute(() -> {
          throw new UncheckedIOException(failure);
        });
        throw failure;
      }
    }
    index.requireWritable();
  }

  private GroupCommit createQueue(Lane lane, RandomGenerator random, int serverNumber)
      throws IOException {
    VolumeWriter writer = new VolumeWriter(fileSystem, lane, random, serverNumber, reservedBytes);
    return new GroupCommit(scheduler, lane, writer, records -> indexBatch(lane, records));
  }

  private List<Entry> createShareEntries(FolderId folderId, List<ShareData> shares) {
    List<Entry> entries = new ArrayList<>();
    for (ShareData share : shares) {
      List<PackRange> missing = getExtents().findMissingRanges(folderId, List.of(share.range()));
      for (List<PackRange> batch :
          PackRanges.partitionRanges(missing, RecordFormat.MAX_DATA_BYTES, 1)) {
        PackRange range = batch.getFirst();
        int start = range.offset() - share.range().offset();
        entries.add(
            createShareEntry(
                folderId, range, share.data().substring(start, start + range.length())));
      }
    }
    return entries;
  }

  static Entry createShareEntry(FolderId folderId, PackRange range, ByteString data) {
    ShareRecord.Builder record =
        ShareRecord.newBuilder()
            .setPackHigh(range.packId().high())
            .setPackLow(range.packId().low())
            .setOffset(range.offset())
            .setLength(range.length());
    for (int offset = 0; offset < range.length(); offset += RecordFormat.BLOCK_BYTES) {
      int end = Math.min(range.length(), offset + RecordFormat.BLOCK_BYTES);
      record.addBlockChecksums(ShareMessages.computeChecksum(data.substring(offset, end)));
    }
    return new Entry(newMetadata(folderId).setShare(record).build(), data);
  }

  static RecordMetadata.Builder newMetadata(FolderId folderId) {
    return RecordMetadata.newBuilder().setFolderId(folderId.value());
  }

  private void indexBatch(Lane lane, List<StoredRecord> records) throws IOException {
    indexer.indexBatch(lane, records);
    unsyncedRecordCount += records.size();
    unsyncedBytes += records.getLast().getEndPosition() - records.getFirst().dataPosition();
    if (unsyncedBytes > INDEX_SYNC_INTERVAL_BYTES
        || unsyncedRecordCount > INDEX_SYNC_INTERVAL_RECORDS) {
      syncIndex();
    }
  }
}
