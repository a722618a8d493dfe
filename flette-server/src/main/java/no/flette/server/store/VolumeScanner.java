package no.flette.server.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import no.flette.core.PackRange;
import no.flette.grid.format.PackRanges;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem;
import no.flette.server.proto.RecordMetadata;
import no.flette.server.proto.ShareRecord;
import no.flette.server.store.RecordFormat.StoredRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the records of a volume in order. A torn tail, a corrupt region and an unreadable sector
 * are treated alike: the scan continues at the next valid record, because each record is meaningful
 * by itself. Blocking.
 */
final class VolumeScanner {
  private static final Logger LOGGER = LoggerFactory.getLogger(VolumeScanner.class);
  private static final int SEARCH_WINDOW_BYTES = 64 << 10;
  private static final int SECTOR_BYTES = 4 << 10;

  private final FileHandle file;
  private final long volumeId;
  private final int serverNumber;
  private final long size;
  // A disk can take seconds to fail a read, so each of these is tried only once.
  private final Set<Long> unreadableSectors = new HashSet<>();
  private long position;
  private short version;

  VolumeScanner(FileHandle file, long volumeId, int serverNumber, long position)
      throws IOException {
    this.file = file;
    this.volumeId = volumeId;
    this.serverNumber = serverNumber;
    this.size = file.getStat().size();
    this.position = position;
  }

  /**
   * Returns whether the volume starts with a record of the current version. All its records then
   * have it.
   */
  static boolean hasCurrentVersion(FileSystem fileSystem, long volumeId, int serverNumber)
      throws IOException {
    try (FileHandle file =
        fileSystem.openFile(Volumes.getPath(volumeId), FileSystem.OpenMode.READ)) {
      VolumeScanner scanner = new VolumeScanner(file, volumeId, serverNumber, 0);
      return scanner.readNextRecord() != null && scanner.version == RecordFormat.VERSION;
    }
  }

  /** Returns the next record with valid metadata, or null at the end of the volume. */
  @Nullable StoredRecord readNextRecord() throws IOException {
    while (position + RecordFormat.HEADER_BYTES <= size) {
      StoredRecord record = readRecord();
      if (record != null) {
        position = record.getEndPosition();
        return record;
      }
      position = findMagic(position + 1);
    }
    return null;
  }

  /** Returns the ranges of a share record whose blocks match their checksums. */
  List<PackRange> findIntactRanges(StoredRecord record) {
    ShareRecord share = record.metadata().getShare();
    PackRange range = Extent.getRecordRange(share);
    ByteBuffer data = readBytes(record.dataPosition(), range.length());
    List<PackRange> blocks = new ArrayList<>();
    for (int block = 0; block < share.getBlockChecksumsCount(); block++) {
      int offset = block * RecordFormat.BLOCK_BYTES;
      int length = Math.min(RecordFormat.BLOCK_BYTES, range.length() - offset);
      if (record.dataPosition() + offset + length <= size
          && RecordFormat.computeBlockChecksum(data, offset) == share.getBlockChecksums(block)) {
        blocks.add(new PackRange(range.packId(), range.offset() + offset, length));
      }
    }
    return PackRanges.coalesceRanges(blocks);
  }

  private @Nullable StoredRecord readRecord() throws IOException {
    ByteBuffer header = readBytes(position, RecordFormat.HEADER_BYTES);
    int metadataBytes = header.getInt(RecordFormat.METADATA_LENGTH_OFFSET);
    long dataPosition = position + RecordFormat.HEADER_BYTES + metadataBytes;
    if (header.getInt(0) != RecordFormat.MAGIC
        || metadataBytes < 0
        || metadataBytes > RecordFormat.MAX_METADATA_BYTES
        || dataPosition > size) {
      return null;
    }
    byte[] prefix = readBytes(position, RecordFormat.HEADER_BYTES + metadataBytes).array();
    if (header.getInt(RecordFormat.CHECKSUM_OFFSET)
        != RecordFormat.computePrefixChecksum(prefix, volumeId, position)) {
      return null;
    }
    version = header.getShort(RecordFormat.VERSION_OFFSET);
    short owner = header.getShort(RecordFormat.SERVER_NUMBER_OFFSET);
    if (version < RecordFormat.FIRST_VERSION
        || version > RecordFormat.VERSION
        || owner != serverNumber) {
      throw new IOException(
          "%s has format version %d and server number %d; expected at most version %d and server number %d"
              .formatted(
                  Volumes.getPath(volumeId), version, owner, RecordFormat.VERSION, serverNumber));
    }
    RecordMetadata metadata =
        RecordMetadata.parser().parseFrom(prefix, RecordFormat.HEADER_BYTES, metadataBytes);
    return new StoredRecord(metadata, volumeId, dataPosition);
  }

  /** Returns the first position of the magic number from {@code start}, or the volume size. */
  private long findMagic(long start) {
    for (long base = start; base < size; base += SEARCH_WINDOW_BYTES) {
      ByteBuffer window = readBytes(base, SEARCH_WINDOW_BYTES + Integer.BYTES);
      for (int offset = 0; offset < SEARCH_WINDOW_BYTES; offset++) {
        if (window.getInt(offset) == RecordFormat.MAGIC) {
          return base + offset;
        }
      }
    }
    return size;
  }

  /** Unreadable bytes and those past the end of the volume are zero. */
  private ByteBuffer readBytes(long start, int length) {
    byte[] bytes = new byte[length];
    try {
      file.readBytes(start, bytes, 0, length);
    } catch (IOException _) {
      for (int offset = 0; offset < length && start + offset < size; ) {
        int count = (int) Math.min(length - offset, SECTOR_BYTES - (start + offset) % SECTOR_BYTES);
        if (!readWithinSector(start + offset, bytes, offset, count)) {
          Arrays.fill(bytes, offset, offset + count, (byte) 0);
        }
        offset += count;
      }
    }
    return ByteBuffer.wrap(bytes);
  }

  private boolean readWithinSector(long start, byte[] bytes, int offset, int length) {
    if (unreadableSectors.contains(start / SECTOR_BYTES)) {
      return false;
    }
    try {
      file.readBytes(start, bytes, offset, length);
      return true;
    } catch (IOException failure) {
      LOGGER.warn(
          "Skipping the sector at {} of {}: {}",
          start,
          Volumes.getPath(volumeId),
          failure.toString());
      unreadableSectors.add(start / SECTOR_BYTES);
      return false;
    }
  }
}
