package no.flette.server.store;

import static no.flette.server.store.RecordFormat.newMetadata;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import no.flette.core.Hash;
import no.flette.core.PackRange;
import no.flette.grid.FolderId;
import no.flette.grid.format.PackRanges;
import no.flette.grid.format.ParsedHeader;
import no.flette.grid.format.WireTypes;
import no.flette.platform.Environment;
import no.flette.platform.Errors;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.store.KeyValueStore;
import no.flette.platform.store.StoreDamagedException;
import no.flette.server.proto.CheckpointRecord;
import no.flette.server.proto.CommitRecord;
import no.flette.server.proto.PrepareRecord;
import no.flette.server.proto.RecordMetadata;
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

  // These bound the replay after a power loss.
  private static final long INDEX_SYNC_INTERVAL_BYTES = 256 << 20;
  private static final int INDEX_SYNC_INTERVAL_RECORDS = 20_000;

  private final ClosableScheduler scheduler;
  private final FileSystem fileSystem;
  private final long reservedBytes;
  private final Index index;
  private final RecordIndexer indexer;
  private final SpaceQuota quota;
  private final SpaceMonitor spaceMonitor;
  private final DiskMonitor diskMonitor;
  private final VolumeCompactor compactor;
  private final VolumeVerifier verifier;
  private final GroupCommit bulkQueue;
  private final GroupCommit interactiveQueue;
  private final Map<FolderId, Long> unpinnedDigestsByFolder = new HashMap<>();
  private Runnable damageListener = () -> {};
  private Runnable diskProblemListener = () -> {};
  private long unsyncedBytes;
  private int unsyncedRecordCount;

  /**
   * Opens or creates the store and indexes what the last run had not, or everything if the index is
   * damaged. Blocking.
   */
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
    try {
      return openWithIndex(environment, fileSystem, new Index(stores), serverNumber, reservedBytes);
    } catch (IOException | UncheckedIOException failure) {
      if (Errors.findCause(failure, StoreDamagedException.class).isEmpty()) {
        throw failure;
      }
      LOGGER.warn("Rebuilding the index from the volumes: {}", failure.getMessage());
      stores.deleteStore(Index.STORE_NAME);
      return openWithIndex(environment, fileSystem, new Index(stores), serverNumber, reservedBytes);
    }
  }

  private static ShareStore openWithIndex(
      Environment environment,
      FileSystem fileSystem,
      Index index,
      int serverNumber,
      long reservedBytes)
      throws IOException {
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
    this.scheduler = new ClosableScheduler(environment.scheduler());
    this.fileSystem = fileSystem;
    this.index = index;
    this.reservedBytes = reservedBytes;
    this.indexer = new RecordIndexer(fileSystem, index, environment.clock(), serverNumber);
    indexer.replayVolumes();
    // Inside a future, the exception would fail only one request and cause no restart.
    index.setDamageListener(this::stopServer);
    index.addFailureListener(() -> diskProblemListener.run());
    this.quota =
        new SpaceQuota(index, environment.clock(), indexer.getTables().extents(), reservedBytes);
    this.spaceMonitor =
        new SpaceMonitor(scheduler, fileSystem, indexer.getTables().volumes(), reservedBytes);
    this.diskMonitor = new DiskMonitor(scheduler, environment.clock());
    this.compactor = new VolumeCompactor(scheduler, fileSystem, this, indexer, reservedBytes);
    this.verifier = new VolumeVerifier(scheduler, fileSystem, this, indexer);
    this.bulkQueue = createQueue(Lane.BULK, environment, serverNumber);
    this.interactiveQueue = createQueue(Lane.INTERACTIVE, environment, serverNumber);
    if (getCheckpoints().getMilestones().streamMilestones().findAny().isPresent()
        && indexer.lacksCurrentRecord()) {
      // After a failure, the next write of this lane has the same effect.
      scheduler.observeFuture(startVolume(Lane.INTERACTIVE), _ -> {}, _ -> {});
    }
  }

  /** Returns a scheduler that runs nothing after this store has closed. */
  public Scheduler getScheduler() {
    return scheduler;
  }

  /** Other packages can only end transactions with the result; rows belong to the tables. */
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

  public HolderSetIndex getHolderSets() {
    return indexer.getTables().holderSets();
  }

  public AssignmentLog getAssignments() {
    return indexer.getTables().assignments();
  }

  public RepairProgress getRepairProgress() {
    return new RepairProgress(index);
  }

  public VolumeCompactor getCompactor() {
    return compactor;
  }

  public VolumeVerifier getVerifier() {
    return verifier;
  }

  public SpaceMonitor getSpaceMonitor() {
    return spaceMonitor;
  }

  public DiskMonitor getDiskMonitor() {
    return diskMonitor;
  }

  /** Sets the callback that runs when {@link #findDiskProblem} may have a result. */
  public void setDiskProblemListener(Runnable listener) {
    diskProblemListener = listener;
    diskMonitor.setStallListener(listener);
  }

  /** Returns why the disk does not work. A full disk does. */
  public Optional<String> findDiskProblem() {
    return diskMonitor
        .findStall()
        .or(() ->
            Stream.of(interactiveQueue, bulkQueue)
                .filter(_ -> !spaceMonitor.isFull())
                .flatMap(queue -> queue.findFailure().stream())
                .map(failure -> "writing fails: " + Errors.describeError(failure))
                .findFirst())
        .or(() -> index.findWriteProblem().filter(_ -> !spaceMonitor.isFull()));
  }

  /**
   * Writes to each lane whose last write failed, so that an idle disk can show that it works. Such
   * a write also reopens an index whose commit has failed.
   */
  public void retryFailedLanes() {
    for (Lane lane : Lane.values()) {
      if (getQueue(lane).isIdle()
          && (getQueue(lane).findFailure().isPresent() || index.isReadOnly())) {
        scheduler.observeFuture(startVolume(lane), _ -> {}, _ -> {});
      }
    }
  }

  /** Makes {@code lane} continue in a new volume. */
  CompletableFuture<Void> startVolume(Lane lane) {
    Entry entry =
        new Entry(RecordMetadata.newBuilder().setStartsVolume(true).build(), ByteString.EMPTY);
    return appendEntries(lane, WritePurpose.COMPACTION, List.of(entry));
  }

  /** Sets the callback that runs after a read has found damage. */
  public void setDamageListener(Runnable listener) {
    damageListener = listener;
  }

  /**
   * Returns a digest of the saved milestones whose ranges are unknown here, or 0 without any. Later
   * uploads record it.
   */
  public long refreshUnpinnedDigest(FolderId folderId) {
    long digest = computeUnpinnedDigest(folderId);
    unpinnedDigestsByFolder.put(folderId, digest);
    return digest;
  }

  /** Stores the parts of {@code shares} that are missing or damaged. */
  public CompletableFuture<Void> putShares(
      Lane lane, WriteOrigin origin, FolderId folderId, List<ShareData> shares) {
    return appendWithinQuota(lane, origin, folderId, createShareEntries(folderId, shares));
  }

  /** Stores {@code shares} and pins a segment, with one fsync. */
  public CompletableFuture<Void> putPrepared(
      WriteOrigin origin, FolderId folderId, List<ShareData> shares, PrepareRecord record) {

    List<Entry> entries = new ArrayList<>(createShareEntries(folderId, shares));
    entries.add(new Entry(newMetadata(folderId).setPrepare(record).build(), ByteString.EMPTY));
    return appendWithinQuota(Lane.INTERACTIVE, origin, folderId, entries);
  }

  public CompletableFuture<Void> abortPrepared(FolderId folderId, Hash segmentId) {
    return appendMetadata(
        WritePurpose.COMPLETION,
        newMetadata(folderId).setAbortedSegmentId(WireTypes.toProto(segmentId)));
  }

  /** Stores a commit that the caller has verified together with its {@code header}. */
  public CompletableFuture<Void> putCommit(
      WritePurpose purpose, FolderId folderId, ParsedHeader header, CommitRecord record) {
    return appendMetadata(
        purpose.raiseForSegment(header.references()), newMetadata(folderId).setCommit(record));
  }

  /** Stores a checkpoint that the caller has verified, or makes a stored one a base. */
  public CompletableFuture<Void> putCheckpoint(FolderId folderId, CheckpointRecord record) {
    return appendMetadata(
        WritePurpose.CHECKPOINT_COPY, newMetadata(folderId).setCheckpoint(record));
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
                  diskMonitor.reportProgress();
                }
                return shares;
              }
            })
        .thenCompose(shares -> {
          if (!reader.getDamages().isEmpty() && !extents.equals(findExtents(folderId, ranges))) {
            // Compaction may have moved an extent and deleted its volume during the read.
            return readShares(lane, folderId, ranges);
          }
          recordDamages(reader.getDamages());
          return CompletableFuture.completedFuture(shares);
        });
  }

  /** Starts making the index durable. A failure costs only a longer replay. */
  public void syncIndex() {
    scheduler.observeFuture(
        makeIndexDurable(),
        _ -> {},
        failure -> LOGGER.warn("Syncing the index failed: {}", failure.toString()));
  }

  /** Completes when the index's committed transactions are durable. */
  public CompletableFuture<?> makeIndexDurable() {
    unsyncedBytes = 0;
    unsyncedRecordCount = 0;
    KeyValueStore keyValueStore = index.getStore();
    return scheduler.offloadWork(
        Lane.BULK,
        () -> {
          keyValueStore.syncCommits();
          return true;
        });
  }

  /** Unfinished operations never complete, as after a crash. */
  @Override
  public void close() throws IOException {
    scheduler.close();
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
      scheduler.observeFuture(verifier.startPass(), _ -> {});
    }
  }

  boolean isWriting(Lane lane) {
    return !getQueue(lane).isIdle();
  }

  private GroupCommit getQueue(Lane lane) {
    return lane == Lane.BULK ? bulkQueue : interactiveQueue;
  }

  private CompletableFuture<Void> appendMetadata(
      WritePurpose purpose, RecordMetadata.Builder metadata) {
    return appendEntries(
        Lane.INTERACTIVE, purpose, List.of(new Entry(metadata.build(), ByteString.EMPTY)));
  }

  private CompletableFuture<Void> appendWithinQuota(
      Lane lane, WriteOrigin origin, FolderId folderId, List<Entry> entries) {
    long digest = unpinnedDigestsByFolder.computeIfAbsent(folderId, this::computeUnpinnedDigest);
    return appendEntries(lane, quota.getMinFreeBytes(folderId, origin), entries)
        .thenRun(() -> {
          quota.recordWrite(folderId, origin, Entry.sumSizes(entries));
          if (digest != 0) {
            markLaterShares(origin, folderId, entries, digest);
          }
        });
  }

  private long computeUnpinnedDigest(FolderId folderId) {
    return getCheckpoints().getMilestones().listMilestones(folderId).stream()
        .filter(stored -> stored.isSavedMilestone() && getGroups().findProgress(stored) == null)
        .mapToLong(stored -> stored.getId().word0())
        .reduce(0, (first, second) -> first ^ second);
  }

  /** A milestone lists only earlier uploads, and no deletes or checkpoint pages. */
  private void markLaterShares(
      WriteOrigin origin, FolderId folderId, List<Entry> entries, long digest) {
    entries.stream()
        .filter(entry -> entry.metadata().hasShare())
        .map(entry -> Extent.getRecordRange(entry.metadata().getShare()))
        .filter(range -> !origin.isCopy() || range.packId().isForReclamation())
        .forEach(range -> getExtents().setEarlierMilestones(folderId, range, digest));
    index.commitWrites();
  }

  CompletableFuture<Void> appendEntries(Lane lane, WritePurpose purpose, List<Entry> entries) {
    return appendEntries(lane, purpose.getMinFreeBytes(reservedBytes), entries);
  }

  private CompletableFuture<Void> appendEntries(Lane lane, long minFreeBytes, List<Entry> entries) {
    return queueEntries(lane, minFreeBytes, entries)
        .whenComplete((_, error) -> {
          if (error instanceof DiskFullException refusal) {
            spaceMonitor.recordRefusal(refusal, Entry.sumSizes(entries));
          }
        });
  }

  private CompletableFuture<Void> queueEntries(Lane lane, long minFreeBytes, List<Entry> entries) {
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
    return getQueue(lane).appendEntries(minFreeBytes, entries);
  }

  /** Recovers from a disk that another program filled. Any other cause stops the server. */
  private void restoreIndex() throws IOException {
    DiskFullException.requireSpace(
        fileSystem, WritePurpose.RECLAMATION.getMinFreeBytes(reservedBytes) + 1);
    if (bulkQueue.isIdle() && interactiveQueue.isIdle()) {
      try {
        index.reopenStore();
        indexer.replayVolumes();
      } catch (IOException failure) {
        stopServer(new UncheckedIOException(failure));
        throw failure;
      }
    }
    index.requireWritable();
  }

  private void stopServer(UncheckedIOException cause) {
    scheduler.execute(() -> {
      throw cause;
    });
  }

  private GroupCommit createQueue(Lane lane, Environment environment, int serverNumber)
      throws IOException {
    VolumeWriter writer =
        new VolumeWriter(fileSystem, lane, environment.random(), serverNumber, reservedBytes);
    return new GroupCommit(
        environment.scheduler(),
        lane,
        writer,
        batch -> indexBatch(lane, batch),
        diskMonitor,
        () -> diskProblemListener.run());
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
            RecordFormat.createShareEntry(
                folderId, range, share.data().substring(start, start + range.length())));
      }
    }
    return entries;
  }

  private void indexBatch(Lane lane, VolumeWriter.Batch batch) throws IOException {
    indexer.indexBatch(lane, batch);
    List<StoredRecord> records = batch.records();
    unsyncedRecordCount += records.size();
    unsyncedBytes += records.getLast().getEndPosition() - records.getFirst().dataPosition();
    if (unsyncedBytes > INDEX_SYNC_INTERVAL_BYTES
        || unsyncedRecordCount > INDEX_SYNC_INTERVAL_RECORDS) {
      syncIndex();
    }
  }
}
