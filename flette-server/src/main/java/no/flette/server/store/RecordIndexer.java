package no.flette.server.store;

import java.io.IOException;
import java.util.List;
import no.flette.core.PackRange;
import no.flette.grid.FolderId;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.ParsedHeader;
import no.flette.grid.format.WireTypes;
import no.flette.grid.trust.Commits;
import no.flette.grid.trust.SignedCommit;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import no.flette.server.proto.CommitRecord;
import no.flette.server.proto.ExtentRow;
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
  private static final long INDEX_VERSION = 1;
  private static final int REPLAY_TRANSACTION_RECORDS = 1024;

  private final FileSystem fileSystem;
  private final Index index;
  private final int serverNumber;
  private final ExtentIndex extents;
  private final CommitIndex commits;
  private final RepairQueue repairQueue;

  /** Clears {@code index} unless it describes the volumes of {@code fileSystem}. */
  RecordIndexer(FileSystem fileSystem, Index index, int serverNumber) throws IOException {
    this.fileSystem = fileSystem;
    this.index = index;
    this.serverNumber = serverNumber;
    long format = INDEX_VERSION << 8 | serverNumber;
    if (index.getLong(Table.FORMAT.encodeKey()) != format
        || isIndexAhead(Lane.BULK)
        || isIndexAhead(Lane.INTERACTIVE)) {
      index.clear();
      index.putLong(Table.FORMAT.encodeKey(), format);
      index.commit();
    }
    this.repairQueue = new RepairQueue(index);
    this.extents = new ExtentIndex(index);
    this.commits = new CommitIndex(index, serverNumber);
  }

  ExtentIndex getExtents() {
    return extents;
  }

  RepairQueue getRepairQueue() {
    return repairQueue;
  }

  CommitIndex getCommits() {
    return commits;
  }

  /** Indexes a batch that was just made durable. */
  void indexBatch(Lane lane, List<StoredRecord> records) throws IOException {
    index.requireWritable();
    for (StoredRecord record : records) {
      if (record.metadata().hasShare()) {
        extents.insertExtent(createExtent(record), false);
      } else {
        indexMetadata(record.metadata());
      }
    }
    commitPosition(lane, records.getLast().volumeId(), records.getLast().getEndPosition());
  }

  /** Indexes the records that follow the indexed positions. */
  void replayVolumes() throws IOException {
    commits.loadHead();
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
    try (FileHandle file = fileSystem.open(path, FileSystem.OpenMode.READ)) {
      long size = file.stat().size();
      if (size == start) {
        return;
      }
      // After a process crash, the tail can be readable without being durable.
      fileSystem.sync(List.of(path, Volumes.DIRECTORY));
      VolumeScanner scanner = new VolumeScanner(file, volumeId, serverNumber, start);
      long recordCount = 0;
      for (StoredRecord record; (record = scanner.readNextRecord()) != null; ) {
        if (record.metadata().hasShare()) {
          // The record may be a repair, and the index may have lost the damage flag that caused it.
          for (PackRange range : scanner.findIntactRanges(record)) {
            extents.insertExtent(createExtent(record).withRange(range), true);
          }
        } else {
          indexMetadata(record.metadata());
        }
        if (++recordCount % REPLAY_TRANSACTION_RECORDS == 0) {
          commitPosition(lane, volumeId, Math.min(size, record.getEndPosition()));
        }
      }
      commitPosition(lane, volumeId, size);
      LOGGER.info("Indexed {} records of {} from position {}", recordCount, path, start);
    }
  }

  private void indexMetadata(RecordMetadata metadata) throws IOException {
    FolderId folderId = new FolderId(metadata.getFolderId());
    switch (metadata.getBodyCase()) {
      case PREPARE -> commits.insertPrepared(folderId, metadata.getPrepare());
      case ABORTED_SEGMENT_ID ->
          commits.deletePrepared(folderId, WireTypes.toHash(metadata.getAbortedSegmentId()));
      case COMMIT -> indexCommit(folderId, metadata.getCommit());
      default -> throw new FormatException("a volume record has an unknown type");
    }
  }

  private void indexCommit(FolderId folderId, CommitRecord record) throws IOException {
    SignedCommit commit = Commits.parse(record.getCommit());
    List<PackRange> references = ParsedHeader.parse(record.getHeader()).references();
    if (commits.insertCommit(commit, record)
        && commits.isPinned(commit)
        && !extents.findMissingRanges(folderId, references).isEmpty()) {
      repairQueue.addTask(new RepairQueue.Task(RepairQueue.UNRANKED, CommitKey.of(commit)));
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
    FileStat stat = fileSystem.stat(Volumes.getPath(indexed.getVolumeId()));
    return stat == null || stat.size() < indexed.getPosition();
  }

  private VolumePosition getPosition(Lane lane) {
    VolumePosition position = index.getMessage(encodePositionKey(lane), VolumePosition.parser());
    return position == null ? VolumePosition.getDefaultInstance() : position;
  }

  private void commitPosition(Lane lane, long volumeId, long position) throws IOException {
    index.putMessage(
        encodePositionKey(lane),
        VolumePosition.newBuilder().setVolumeId(volumeId).setPosition(position).build());
    index.commit();
    index.requireWritable();
  }

  private static byte[] encodePositionKey(Lane lane) {
    return Table.INDEXED_POSITION.encodeKey(Volumes.getLaneBit(lane));
  }
}
