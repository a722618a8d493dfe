package no.flette.server.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import no.flette.core.PackRange;
import no.flette.grid.format.PackRanges;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem;
import no.flette.server.proto.ShareRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the ranges of one request and verifies their block checksums. Blocking. */
final class ExtentReader implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExtentReader.class);

  /** A part of an extent that could not be read. */
  record Damage(Extent extent, PackRange range) {}

  private final FileSystem fileSystem;
  private final Map<Long, FileHandle> volumes = new LinkedHashMap<>();
  private final List<Damage> damages = new ArrayList<>();

  ExtentReader(FileSystem fileSystem) {
    this.fileSystem = fileSystem;
  }

  /** Returns {@code range}, or no bytes unless {@code extents} hold all of it intact. */
  ByteString readRange(PackRange range, List<Extent> extents) {
    ByteString data = ByteString.EMPTY;
    for (Extent extent : extents) {
      int start = Math.max(range.offset(), extent.getRange().offset());
      int end = Math.min(range.getEnd(), extent.getRange().getEnd());
      PackRange part = PackRanges.withBounds(range, start, end);
      try {
        data = data.concat(readPart(extent, part));
      } catch (IOException failure) {
        LOGGER.warn("Reading {} failed: {}", part, failure.toString());
        damages.add(new Damage(extent, part));
      }
    }
    return data.size() == range.length() ? data : ByteString.EMPTY;
  }

  List<Damage> getDamages() {
    return damages;
  }

  @Override
  public void close() throws IOException {
    for (FileHandle volume : volumes.values()) {
      volume.close();
    }
  }

  private ByteString readPart(Extent extent, PackRange part) throws IOException {
    ShareRecord record = extent.row().getRecord();
    int start = part.offset() - record.getOffset();
    int alignedStart = start - start % RecordFormat.BLOCK_BYTES;
    int endBlock = Math.ceilDiv(start + part.length(), RecordFormat.BLOCK_BYTES);
    int length = Math.min(record.getLength(), endBlock * RecordFormat.BLOCK_BYTES) - alignedStart;
    ByteBuffer data = ByteBuffer.allocate(length);
    FileHandle volume = openVolume(extent.row().getVolumeId());
    volume.readBytes(extent.row().getDataPosition() + alignedStart, data.array(), 0, length);
    int damageCount = damages.size();
    for (int offset = 0; offset < length; offset += RecordFormat.BLOCK_BYTES) {
      int expected = record.getBlockChecksums((alignedStart + offset) / RecordFormat.BLOCK_BYTES);
      if (RecordFormat.computeBlockChecksum(data, offset) != expected) {
        int blockLength = Math.min(RecordFormat.BLOCK_BYTES, length - offset);
        PackRange block =
            new PackRange(part.packId(), record.getOffset() + alignedStart + offset, blockLength);
        damages.add(new Damage(extent, block));
      }
    }
    if (damages.size() > damageCount) {
      return ByteString.EMPTY;
    }
    // A small part is copied, so that it does not keep whole blocks in memory.
    return 2 * part.length() < length
        ? ByteString.copyFrom(data.array(), start - alignedStart, part.length())
        : UnsafeByteOperations.unsafeWrap(data.array(), start - alignedStart, part.length());
  }

  private FileHandle openVolume(long volumeId) throws IOException {
    FileHandle volume = volumes.get(volumeId);
    if (volume == null) {
      volume = fileSystem.openFile(Volumes.getPath(volumeId), FileSystem.OpenMode.READ);
      volumes.put(volumeId, volume);
    }
    return volume;
  }
}
