package no.flette.server.store;

import java.io.IOException;
import java.util.List;
import no.flette.core.Hash;
import no.flette.core.PackRange;
import no.flette.grid.FolderId;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.ParsedHeader;
import no.flette.grid.format.SignedCommit;
import no.flette.grid.format.WireTypes;
import no.flette.grid.trust.Checkpoints;
import no.flette.grid.trust.Commits;
import no.flette.platform.Clock;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import no.flette.server.proto.CheckpointRecord;
import no.flette.server.proto.CommitRecord;
import no.flette.server.proto.ExtentRow;
import no.flette.server.proto.Location;
import no.flette.server.proto.PrepareRecord;
import no.flette.server.proto.RecordMetadata;
import no.flette.server.proto.VolumePosition;
import no.flette.server.store.RecordFormat.StoredRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Derives the index from volume records. Each transaction includes the position of its last record,
 * so any prefix of the transactions is a consistent index, and a restart replays only the rest.
 */
final class RecordIndexer {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecordIndexer.class);

  private static final int REPLAY_TRANSACTION_RECORDS = 1024;

  private final FileSystem fileSystem;
  private final Index index;
  private final int serverNumber;
  private final IndexTables tables;

  /** Clears {@code index} unless it describes the volumes of {@code fileSystem}. */
  RecordIndexer(FileSystem fileSystem, Index index, Clock clock, int serverNumber)
      throws IOException {
    this.fileSystem = fileSystem;
    this.index = index;
    this.serverNumber = serverNumber;
    this.tables = IndexTables.createTables(index, clock, serverNumber);
    if (isReplayOfOlderRelease()
        || !IndexFormat.upgradeIndex(index, tables, fileSystem, serverNumber)
        || isIndexAhead(Lane.BULK)
        || isIndexAhead(Lane.INTERACTIVE)) {
      IndexFormat.resetIndex(index, serverNumber);
    }
    index.addFailureListener(tables::loadCachedRows);
  }

  /**
   * Returns whether an older release rebuilt the index up to a record that it could not read. It
   * has then skipped the earlier milestones.
   */
  private boolean isReplayOfOlderRelease() throws IOException {
    if (!IndexFormat.precedesMilestones(index, serverNumber)) {
      return false;
    }
    for (Lane lane : Lane.values()) {
      for (long volumeId : Volumes.listIds(fileSystem, lane)) {
        if (volumeId > getActiveVolumeId(lane)
            && VolumeScanner.hasCurrentVersion(fileSystem, volumeId, serverNumber)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns whether a release that reads only older records could replay all volumes. */
  boolean lacksCurrentRecord() throws IOException {
    List<Long> ids = Volumes.listIds(fileSystem, Lane.INTERACTIVE);
    return !ids.isEmpty()
        && !VolumeScanner.hasCurrentVersion(fileSystem, ids.getLast(), serverNumber);
  }

  IndexTables getTables() {
    return tables;
  }

  /** Returns the newest indexed volume of {@code lane}. Older ones are never appended to. */
  long getActiveVolumeId(Lane lane) {
    return getPosition(lane).getVolumeId();
  }

  /** Indexes a batch that was just made durable. */
  void indexBatch(Lane lane, VolumeWriter.Batch batch) throws IOException {
    index.requireWritable();
    for (StoredRecord record : batch.records()) {
      if (record.metadata().getIsCopy()) {
        indexCopy(record);
      } else if (record.metadata().hasShare()) {
        insertExtent(createExtent(record), false);
      } else {
        indexMetadata(record);
      }
    }
    commitPosition(lane, batch.records().getLast().volumeId(), batch.stamp().size(), batch.stamp());
  }

  /** Indexes the records that follow the indexed positions. */
  void replayVolumes() throws IOException {
    tables.loadCachedRows();
    // Bulk shares go first, so that a replayed commit finds its references.
    replayLane(Lane.BULK);
    replayLane(Lane.INTERACTIVE);
  }

  private void replayLane(Lane lane) throws IOException {
    VolumePosition indexed = getPosition(lane);

    for (long volumeId : Volumes.listIds(fileSystem, lane)) {
      if (volumeId >= indexed.getVolumeId()) {
        replayVolume(lane, volumeId, volumeId == indexed.getVolumeId() ? indexed.getPosition() : 0);
      }
    }
  }

  private void replayVolume(Lane lane, long volumeId, long start) throws IOException {
    String path = Volumes.getPath(volumeId);
    try (FileHandle file = fileSystem.openFile(path, FileSystem.OpenMode.READ)) {
      VolumeStamp stamp = VolumeStamp.readStamp(fileSystem, volumeId);
      long size = stamp.size();
      if (start > 0 && size == start) {
        return;
      }
      // After a process crash, the tail can be readable without being durable.
      fileSystem.syncPaths(List.of(path, Volumes.DIRECTORY));
      VolumeScanner scanner = new VolumeScanner(file, volumeId, serverNumber, start);
      long recordCount = 0;
      for (StoredRecord record; (record = scanner.readNextRecord()) != null; ) {
        if (record.metadata().hasShare()) {
          // The record may be a repair, and the index may have lost the damage flag that caused it.
          for (PackRange range : scanner.findIntactRanges(record)) {
            insertExtent(createExtent(record).withRange(range), true);
          }
        } else {
          indexMetadata(record);
        }
        if (++recordCount % REPLAY_TRANSACTION_RECORDS == 0) {
          commitPosition(lane, volumeId, Math.min(size, record.getEndPosition()), stamp);
        }
      }
      commitPosition(lane, volumeId, size, stamp);
      LOGGER.info("Indexed {} records of {} from position {}", recordCount, path, start);
    }
  }

  private void insertExtent(Extent extent, boolean isReplacing) {
    tables.extents().insertExtent(extent, isReplacing);
    tables.references().addOrphan(extent.folderId(), extent.getRange().packId());
  }

  /**
   * Moves rows to a copy, except those that were removed while it was written. A replay indexes a
   * copy like an original, and what that brings back is collected again.
   */
  private void indexCopy(StoredRecord record) throws IOException {
    RecordMetadata metadata = record.metadata();
    FolderId folderId = new FolderId(metadata.getFolderId());
    if (metadata.hasShare()) {
      tables.extents().moveExtent(createExtent(record));
    } else if (metadata.hasCommit()) {
      CommitKey key = CommitKey.of(Commits.parseCommit(metadata.getCommit().getCommit()));
      if (index.containsKey(key.encodeKey(Table.COMMIT))
          && tables.commits().isSubstitute(key) == metadata.getCommit().getIsSubstitute()) {
        tables.commits().moveCommit(key, record.getLocation());
      }
    } else if (metadata.hasPrepare()) {
      Hash segmentId = Hash.computeHash(metadata.getPrepare().getHeader().toByteArray());
      if (tables.commits().getPrepared().findRecord(folderId, segmentId) != null) {
        tables
            .commits()
            .getPrepared()
            .putRecord(folderId, segmentId, metadata.getPrepare(), record.getLocation());
      }
    } else if (tables
            .checkpoints()
            .findCheckpoint(
                folderId,
                Checkpoints.parseCheckpoint(metadata.getCheckpoint().getCheckpoint()).id())
        != null) {
      indexMetadata(record);
    }
  }

  private void indexMetadata(StoredRecord record) throws IOException {
    RecordMetadata metadata = record.metadata();
    FolderId folderId = new FolderId(metadata.getFolderId());
    switch (metadata.getBodyCase()) {
      case PREPARE -> indexPrepare(folderId, metadata.getPrepare(), record.getLocation());
      case ABORTED_SEGMENT_ID ->
          indexAbort(folderId, WireTypes.toHash(metadata.getAbortedSegmentId()));
      case COMMIT -> indexCommit(folderId, metadata.getCommit(), record.getLocation());
      case CHECKPOINT -> indexCheckpoint(metadata.getCheckpoint(), record.getLocation());
      case STARTS_VOLUME -> {}
      default -> throw new FormatException("a volume record has an unknown type");
    }
  }

  private void indexPrepare(FolderId folderId, PrepareRecord record, Location location)
      throws IOException {
    ParsedHeader header = ParsedHeader.parseHeader(record.getHeader());
    if (!tables.checkpoints().getBaseVector(folderId).containsAll(header.getDots())) {
      tables.commits().insertPrepared(folderId, header, record, location);
    }
  }

  private void indexAbort(FolderId folderId, Hash segmentId) throws IOException {
    PrepareRecord record = tables.commits().getPrepared().findRecord(folderId, segmentId);
    if (record != null) {
      tables.commits().releasePrepared(folderId, ParsedHeader.parseHeader(record.getHeader()));
    }
  }

  private void indexCommit(FolderId folderId, CommitRecord record, Location location)
      throws IOException {
    SignedCommit commit = Commits.parseCommit(record.getCommit());
    ParsedHeader header = ParsedHeader.parseHeader(record.getHeader());
    if (!tables.checkpoints().getBaseVector(folderId).containsAll(commit.getDots())
        && tables.commits().insertCommit(commit, header, record, location)
        && tables.commits().isPinned(commit)) {
      queueRepair(PinKey.of(CommitKey.of(commit)), header.references());
    }
  }

  private void indexCheckpoint(CheckpointRecord record, Location location) throws IOException {
    StoredCheckpoint added = tables.checkpoints().insertCheckpoint(record, location);
    if (added != null) {
      queueRepair(
          PinKey.ofPages(added.getFolderId(), added.getId()), added.parsed().listPageRanges());
    }
  }

  private void queueRepair(PinKey key, List<PackRange> ranges) {
    if (!tables.extents().findMissingRanges(key.folderId(), ranges).isEmpty()) {
      tables.repairQueue().addTask(new RepairQueue.Task(RepairQueue.UNRANKED, key));
    }
  }

  private static Extent createExtent(StoredRecord record) {
    RecordMetadata metadata = record.metadata();
    return new Extent(
        new FolderId(metadata.getFolderId()),
        ExtentRow.newBuilder()
            .setOffset(metadata.getShare().getOffset())
            .setLength(metadata.getShare().getLength())
            .setVolumeId(record.volumeId())
            .setDataPosition(record.dataPosition())
            .setRecord(metadata.getShare())
            .build());
  }

  /** Returns whether the volumes were removed or restored without the index. */
  private boolean isIndexAhead(Lane lane) throws IOException {
    VolumePosition indexed = getPosition(lane);
    if (indexed.getVolumeId() == 0) {
      return false;
    }
    FileStat stat = fileSystem.statPath(Volumes.getPath(indexed.getVolumeId()));
    return stat == null || stat.size() < indexed.getPosition();
  }

  private VolumePosition getPosition(Lane lane) {
    VolumePosition position = index.getMessage(encodePositionKey(lane), VolumePosition.parser());
    return position == null ? VolumePosition.getDefaultInstance() : position;
  }

  private void commitPosition(Lane lane, long volumeId, long position, VolumeStamp stamp)
      throws IOException {
    tables.volumes().setStamp(volumeId, stamp);
    index.putMessage(
        encodePositionKey(lane),
        VolumePosition.newBuilder().setVolumeId(volumeId).setPosition(position).build());
    index.commitWrites();
    index.requireWritable();
  }

  private static byte[] encodePositionKey(Lane lane) {
    return Table.INDEXED_POSITION.encodeKey(Volumes.getLaneBit(lane));
  }
}
