package no.flette.server.store;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import no.flette.core.PackRange;
import no.flette.grid.FolderId;
import no.flette.grid.format.ShareMessages;
import no.flette.server.proto.Location;
import no.flette.server.proto.RecordMetadata;
import no.flette.server.proto.ShareRecord;

/** The layout of a volume record: a fixed header, the metadata, and the data of a share. */
final class RecordFormat {
  static final int MAGIC = 0x464c5652; // "FLVR"
  static final short VERSION = 2;

  /**
   * Has the same layout. Releases that know no other may know no milestones, and would free them.
   */
  static final short FIRST_VERSION = 1;

  static final int CHECKSUM_OFFSET = 4;
  static final int VERSION_OFFSET = 8;
  static final int SERVER_NUMBER_OFFSET = 10;
  static final int METADATA_LENGTH_OFFSET = 12;
  static final int HEADER_BYTES = 16;

  static final int MAX_METADATA_BYTES = 32 << 20;
  static final int MAX_DATA_BYTES = 1 << 20;
  static final int BLOCK_BYTES = 16 << 10;

  /** The header and the metadata of a share record, without its block checksums. */
  static final int MAX_SHARE_PREFIX_BYTES = 64;

  /** A record to append. {@code data} is empty unless the record is a share. */
  record Entry(RecordMetadata metadata, ByteString data) {
    static long sumSizes(List<Entry> entries) {
      return entries.stream().mapToLong(Entry::getSize).sum();
    }

    int getSize() {
      return HEADER_BYTES + metadata.getSerializedSize() + data.size();
    }
  }

  /** A record in a volume. */
  record StoredRecord(RecordMetadata metadata, long volumeId, long dataPosition) {
    /** Returns the location of a record that has no data. */
    Location getLocation() {
      int size = HEADER_BYTES + metadata.getSerializedSize();
      return Location.newBuilder()
          .setVolumeId(volumeId)
          .setPosition(dataPosition - size)
          .setSize(size)
          .build();
    }

    long getEndPosition() {
      return dataPosition + metadata.getShare().getLength();
    }
  }

  private RecordFormat() {}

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

  /** Returns the header and the metadata of a record that starts at {@code position}. */
  static byte[] encodePrefix(
      RecordMetadata metadata, int serverNumber, long volumeId, long position) {
    byte[] serialized = metadata.toByteArray();
    ByteBuffer prefix =
        ByteBuffer.allocate(HEADER_BYTES + serialized.length)
            .putInt(MAGIC)
            .putInt(0)
            .putShort(VERSION)
            .putShort((short) serverNumber)
            .putInt(serialized.length)
            .put(serialized);
    return prefix
        .putInt(CHECKSUM_OFFSET, computePrefixChecksum(prefix.array(), volumeId, position))
        .array();
  }

  /** The checksum covers the location, so a misdirected write is not a valid record. */
  static int computePrefixChecksum(byte[] prefix, long volumeId, long position) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(2 * Long.BYTES).putLong(volumeId).putLong(position).flip());
    checksum.update(prefix, VERSION_OFFSET, prefix.length - VERSION_OFFSET);
    return (int) checksum.getValue();
  }

  /** Returns the checksum of the block of {@code data} that starts at {@code offset}. */
  static int computeBlockChecksum(ByteBuffer data, int offset) {
    CRC32C checksum = new CRC32C();
    checksum.update(
        data.slice(data.position() + offset, Math.min(BLOCK_BYTES, data.remaining() - offset)));
    return (int) checksum.getValue();
  }
}
