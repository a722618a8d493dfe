package no.flette.server.store;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import no.flette.core.PackRange;
import no.flette.grid.FolderId;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.store.KeyValueStore;
import no.flette.server.proto.CheckpointRow;
import no.flette.server.proto.CommitRecord;
import no.flette.server.proto.CommitRow;
import no.flette.server.proto.ExtentRow;
import no.flette.server.proto.PreparedRow;
import no.flette.server.proto.RecordMetadata;
import no.flette.server.store.RecordFormat.Entry;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The steps that empty and delete a volume. Each is safe by itself: a copy is an ordinary record,
 * and a volume is deleted only after a durable index has no row that depends on it.
 */
public final class VolumeCompactor {
  private static final Logger LOGGER = LoggerFactory.getLogger(VolumeCompactor.class);
  private static final int BATCH_ROW_COUNT = 256;
  private static final int BATCH_BYTES = 512 << 10;

  /** The outcome of one batch. It is the end of the volume if {@code byteCount} is 0. */
  public record Batch(long nextPosition, long byteCount) {}

  /** The live ranges and the other live records of one batch. */
  private record Contents(
      Batch batch, Map<FolderId, List<PackRange>> shares, List<Entry> records) {}

  private final Scheduler scheduler;
  private final FileSystem fileSystem;
  private final ShareStore store;
  private final Index index;
  private final RecordIndexer indexer;
  private final VolumeIndex volumes;
  private final long reservedBytes;

  VolumeCompactor(
      Scheduler scheduler,
      FileSystem fileSystem,
      ShareStore store,
      RecordIndexer indexer,
      long reservedBytes) {
    this.scheduler = scheduler;
    this.fileSystem = fileSystem;
    this.store = store;
    this.index = store.getIndex();
    this.indexer = indexer;
    this.volumes = indexer.getTables().volumes();
    this.reservedBytes = reservedBytes;
  }

  /** Sets the callback that runs, inside the transaction, when stored bytes become garbage. */
  public void setGarbageListener(Runnable listener) {
    volumes.setListener(listener);
  }

  public List<VolumeIndex.Usage> listUsages() {
    return volumes.listUsages();
  }

  public long getTargetVolumeBytes() {
    return Volumes.getTargetBytes(reservedBytes);
  }

  /** Returns whether the free space is less than a volume above the reserve. */
  public CompletableFuture<Boolean> isNearlyFull() {
    return scheduler.offloadWork(
        Lane.BULK, () -> fileSystem.getUsableBytes() < reservedBytes + getTargetVolumeBytes());
  }

  /** Returns whether records may still be appended to the volume. */
  public boolean isActive(long volumeId) {
    return volumeId >= indexer.getActiveVolumeId(Volumes.getLane(volumeId));
  }

  /** Makes the lane of an active volume continue in a new one. */
  public CompletableFuture<Void> endVolume(long volumeId) {
    return store.startVolume(Volumes.getLane(volumeId));
  }

  /** Copies the next live records. An unreadable share stays until it is repaired or collected. */
  public CompletableFuture<Batch> copyBatch(long volumeId, long fromPosition) {
    Contents contents = listContents(volumeId, fromPosition);
    List<CompletableFuture<Void>> writes = new ArrayList<>();
    writes.add(store.appendEntries(Lane.INTERACTIVE, WritePurpose.COMPACTION, contents.records()));
    contents.shares().forEach((folderId, ranges) -> writes.add(copyShares(folderId, ranges)));
    return Futures.awaitAll(writes).thenApply(_ -> contents.batch());
  }

  /**
   * Reads the next live shares, which flags their damage, and writes the other records again from
   * the index. That write may fail, because a rebuilt index gets what it lacks from the peers.
   */
  CompletableFuture<Batch> verifyBatch(long volumeId, long fromPosition) {
    Contents contents = listContents(volumeId, fromPosition);
    List<CompletableFuture<Void>> steps = new ArrayList<>();
    steps.add(
        store
            .appendEntries(Lane.INTERACTIVE, WritePurpose.DATA, contents.records())
            .exceptionally(error -> {
              LOGGER.debug(
                  "Rewriting records of {} failed",
                  Volumes.getPath(volumeId),
                  Futures.requireIoException(error));
              return null;
            }));
    contents
        .shares()
        .forEach((folderId, ranges) ->
            steps.add(store.readShares(Lane.BULK, folderId, ranges).thenAccept(_ -> {})));
    return Futures.awaitAll(steps).thenApply(_ -> contents.batch());
  }

  private Contents listContents(long volumeId, long fromPosition) {
    Map<FolderId, List<PackRange>> shares = new LinkedHashMap<>();
    List<Entry> records = new ArrayList<>();
    long nextPosition = fromPosition;
    long byteCount = 0;
    for (VolumeIndex.Dependent dependent :
        volumes.listDependents(volumeId, fromPosition, BATCH_ROW_COUNT)) {
      byte[] key = dependent.key();
      FolderId folderId = new FolderId(Table.readWord(key, 0));
      if (Table.EXTENT.containsKey(key)) {
        PackRange range =
            new Extent(folderId, index.requireMessage(key, ExtentRow.parser())).getRange();
        shares.computeIfAbsent(folderId, _ -> new ArrayList<>()).add(range);
        byteCount += range.length();
      } else {
        records.add(
            new Entry(createMetadata(folderId, key).setIsCopy(true).build(), ByteString.EMPTY));
        byteCount += records.getLast().getSize();
      }
      nextPosition = dependent.position() + 1;
      if (byteCount >= BATCH_BYTES) {
        break;
      }
    }
    return new Contents(new Batch(nextPosition, byteCount), shares, records);
  }

  /** Deletes an ended volume, or fails if a row still depends on it. */
  public CompletableFuture<Void> deleteVolume(long volumeId) {
    String path = Volumes.getPath(volumeId);
    if (index.isReadOnly()
        || isActive(volumeId)
        || !volumes.listDependents(volumeId, 0, 1).isEmpty()) {
      return CompletableFuture.failedFuture(
          new IOException(path + " has records that could not be copied"));
    }
    KeyValueStore keyValueStore = index.getStore();
    return scheduler
        .offloadWork(
            Lane.BULK,
            () -> {
              keyValueStore.syncCommits();
              if (fileSystem.statPath(path) != null) {
                fileSystem.deleteFile(path);
              }
              fileSystem.syncPaths(List.of(Volumes.DIRECTORY));
              return true;
            })
        .thenRun(() -> {
          volumes.removeVolume(volumeId);
          index.commitWrites();
        });
  }

  private CompletableFuture<Void> copyShares(FolderId folderId, List<PackRange> ranges) {
    return store
        .readShares(Lane.BULK, folderId, ranges)
        .thenCompose(data -> {
          List<Entry> entries = new ArrayList<>();
          for (int i = 0; i < ranges.size(); i++) {
            if (!data.get(i).isEmpty()) {
              Entry entry = RecordFormat.createShareEntry(folderId, ranges.get(i), data.get(i));
              entries.add(
                  new Entry(entry.metadata().toBuilder().setIsCopy(true).build(), entry.data()));
            }
          }
          return store.appendEntries(Lane.BULK, WritePurpose.COMPACTION, entries);
        });
  }

  /** The index has the whole content of every record that is not a share. */
  private RecordMetadata.Builder createMetadata(FolderId folderId, byte[] key) {
    RecordMetadata.Builder metadata = RecordFormat.newMetadata(folderId);
    if (Table.PREPARED.containsKey(key)) {
      return metadata.setPrepare(index.requireMessage(key, PreparedRow.parser()).getRecord());
    }
    if (Table.CHECKPOINT.containsKey(key)) {
      return metadata.setCheckpoint(index.requireMessage(key, CheckpointRow.parser()).getRecord());
    }
    CommitKey commitKey = CommitKey.decodeKey(key, 0);
    return metadata.setCommit(
        CommitRecord.newBuilder()
            .setCommit(index.requireMessage(key, CommitRow.parser()).getCommit())
            .setHeader(store.getCommits().getHeader(commitKey))
            .setIsSubstitute(store.getCommits().isSubstitute(commitKey)));
  }
}
