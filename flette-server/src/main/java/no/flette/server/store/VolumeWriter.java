package no.flette.server.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem;
import no.flette.server.store.RecordFormat.Entry;
import no.flette.server.store.RecordFormat.StoredRecord;
import org.jspecify.annotations.Nullable;

/**
 * Appends batches to the volumes of one lane. Blocking; one call at a time.
 *
 * <p>Each run starts a new volume, so no record ever follows a torn tail. A volume is also
 * abandoned after any failure: the kernel may mark pages clean when an fsync fails, so a later
 * fsync of the same file proves nothing about them. The same holds after another program has
 * changed it.
 */
final class VolumeWriter {

  private static final int BUFFER_BYTES = 64 << 10;

  /** Durable records, and the stamp of their volume after the write. */
  record Batch(List<StoredRecord> records, VolumeStamp stamp) {}

  private final FileSystem fileSystem;
  private final Lane lane;
  private final RandomGenerator random;
  private final int serverNumber;
  private final long reservedBytes;
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
  private @Nullable FileHandle volume;
  private long volumeId;
  private VolumeStamp durable = VolumeStamp.ABSENT;
  private long writtenSize;

  VolumeWriter(
      FileSystem fileSystem,
      Lane lane,
      RandomGenerator random,
      int serverNumber,
      long reservedBytes)
      throws IOException {
    this.fileSystem = fileSystem;
    this.lane = lane;
    this.random = random;
    this.serverNumber = serverNumber;
    this.reservedBytes = reservedBytes;
    this.volumeId = Volumes.listIds(fileSystem, lane).stream().reduce(0L, Math::max);
  }

  long getUsableBytes() throws IOException {
    return fileSystem.getUsableBytes();
  }

  /**
   * Makes {@code entries} durable with one fsync.
   *
   * @param requiredBytes the free space below which a failure is reported as a full disk
   */
  Batch appendBatch(List<Entry> entries, long requiredBytes) throws IOException {
    boolean startsVolume =
        durable.size() >= Volumes.getTargetBytes(reservedBytes)
            || entries.stream().anyMatch(entry -> entry.metadata().getStartsVolume())
            || (volume != null && !durable.equals(VolumeStamp.readStamp(fileSystem, volumeId)));
    try {
      FileHandle file = volume != null && !startsVolume ? volume : createVolume();
      List<StoredRecord> records = writeEntries(file, entries);
      file.syncFile();
      if (durable.size() == 0) {
        fileSystem.syncPaths(List.of(Volumes.DIRECTORY));
      }
      VolumeStamp stamp = VolumeStamp.readStamp(fileSystem, volumeId);
      if (stamp.size() != writtenSize) {
        throw new IOException(
            "%s has %d bytes after a write; expected %d"
                .formatted(Volumes.getPath(volumeId), stamp.size(), writtenSize));
      }
      durable = stamp;
      return new Batch(records, stamp);
    } catch (IOException failure) {
      abandonVolume(failure);
      DiskFullException.requireSpace(fileSystem, requiredBytes);
      throw failure;
    }
  }

  void close() throws IOException {
    FileHandle file = volume;
    volume = null;
    if (file != null) {
      file.close();
    }
  }

  private FileHandle createVolume() throws IOException {
    close();
    volumeId = Volumes.createNextId(volumeId, lane, random.nextInt());
    durable = VolumeStamp.ABSENT;
    writtenSize = 0;
    volume = fileSystem.openFile(Volumes.getPath(volumeId), FileSystem.OpenMode.CREATE_NEW);
    return volume;
  }

  private List<StoredRecord> writeEntries(FileHandle file, List<Entry> entries) throws IOException {
    List<StoredRecord> records = new ArrayList<>(entries.size());
    buffer.clear();
    for (Entry entry : entries) {
      long position = writtenSize + buffer.position();
      byte[] prefix = RecordFormat.encodePrefix(entry.metadata(), serverNumber, volumeId, position);
      records.add(new StoredRecord(entry.metadata(), volumeId, position + prefix.length));
      writeBuffered(file, ByteBuffer.wrap(prefix));
      writeBuffered(file, entry.data().asReadOnlyByteBuffer());
    }
    flushBuffer(file);
    return records;
  }

  private void writeBuffered(FileHandle file, ByteBuffer bytes) throws IOException {
    if (bytes.remaining() <= buffer.remaining()) {
      buffer.put(bytes);
    } else {
      flushBuffer(file);
      writeBytes(file, bytes);
    }
  }

  private void flushBuffer(FileHandle file) throws IOException {
    writeBytes(file, buffer.flip());
    buffer.clear();
  }

  private void writeBytes(FileHandle file, ByteBuffer bytes) throws IOException {
    int length = bytes.remaining();
    if (length > 0) {
      file.writeBytes(writtenSize, bytes);
      writtenSize += length;
    }
  }

  /** Removes the failed batch, so that a restart cannot index it from the page cache. */
  private void abandonVolume(IOException failure) {
    FileHandle file = volume;
    if (file == null) {
      return;
    }
    volume = null;
    try (file) {
      if (durable.size() == 0) {
        fileSystem.deleteFile(Volumes.getPath(volumeId));
      } else {
        file.truncateFile(durable.size());
      }
    } catch (IOException cleanupFailure) {
      failure.addSuppressed(cleanupFailure);
    }
  }
}
