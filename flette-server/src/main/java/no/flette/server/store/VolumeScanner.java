package no.flette.server.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import no.flette.core.PackRange;
import no.flette.grid.format.PackRanges;
import no.flette.platform.fs.FileHandle;
import no.flette.server.proto.RecordMetadata;
import no.flette.server.proto.ShareRecord;
import no.flette.server.store.RecordFormat.StoredRecord;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of a volume in order. A torn tail and a corrupt region are treated alike: the
 * scan continues at the next valid record, because each record is meaningful by itself. Blocking.
 */
final class VolumeScanner {
  private static final int SEARCH_WINDOW_BYTES = 64 << 10;

  private final FileHandle file;
  private final long volumeId;
  private final int serverNumber;
  private final long size;
  private long position;

  VolumeScanner(FileHandle file, long volumeId, int serverNumber, long position)
      throws IOException {
    this.file = file;
    this.volumeId = volumeId;
    this.serverNumber = serverNumber;
    this.size = file.getStat().size();
    this.position = position;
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
  List<PackRange> findIntactRanges(StoredRecord record) throws IOException {
    ShareRecord share = record.metadata().getShare();
    PackRange range = Extent.getRecordRange(share);
    ByteBuffer data = ByteBuffer.allocate(range.length());
    int readBytes = file.readBytes(record.dataPosition(), data.array(), 0, range.length());
    List<PackRange> blocks = new ArrayList<>();
    for (int block = 0; block < share.getBlockChecksumsCount(); block++) {
      int offset = block * RecordFormat.BLOCK_BYTES;
      int length = Math.min(RecordFormat.BLOCK_BYTES, range.length() - offset);
      if (offset + length <= readBytes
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
    short version = header.getShort(RecordFormat.VERSION_OFFSET);
    short owner = header.getShort(RecordFormat.SERVER_NUMBER_OFFSET);
    if (version != RecordFormat.VERSION || owner != serverNumber) {
      throw new IOException(
          "%s has format version %d and server number %d; expected version %d and server number %d"
              .formatted(
                  Volumes.getPath(volumeId), version, owner, RecordFormat.VERSION, serverNumber));
    }
    RecordMetadata metadata =
        RecordMetadata.parser().parseFrom(prefix, RecordFormat.HEADER_BYTES, metadataBytes);
    return new StoredRecord(metadata, volumeId, dataPosition);
  }

  /** Returns the first position of the magic number from {@code start}, or the volume size. */
  private long findMagic(long start) throws IOException {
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

  /** Bytes past the end of the volume are zero. */
  private ByteBuffer readBytes(long start, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    file.readBytes(start, bytes.array(), 0, length);
    return bytes;
  }
}
