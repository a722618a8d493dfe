package no.flette.device.journal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import no.flette.device.disk.ChecksummedRecords;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import org.jspecify.annotations.Nullable;

/** Reads the valid prefix of a {@link JournalFile} in batches. Blocking. */
public final class JournalReader {
  private static final int BATCH_BYTES = 256 << 10;

  /** Receives the row changes of one record. */
  public interface Visitor {
    void visitChanges(byte[] changes) throws IOException;
  }

  private final FileSystem root;
  private final String path;
  private final FileStat stat;
  private long offset;
  private long snapshotSize;
  private long sliceByteCount;

  private JournalReader(FileSystem root, String path, FileStat stat) {
    this.root = root;
    this.path = path;
    this.stat = stat;
  }

  /** Returns null if {@code root} has no journal. */
  static @Nullable JournalReader openJournal(FileSystem root) throws IOException {
    // A crash at the end of a rewrite leaves only the replacement.
    for (String path : List.of(JournalFile.PATH, JournalFile.REPLACEMENT_PATH)) {
      FileStat stat = root.statPath(path);
      if (stat != null) {
        return new JournalReader(root, path, stat);
      }
    }
    return null;
  }

  /** Returns a reader at the start of the same file. */
  JournalReader reopenJournal() {
    return new JournalReader(root, path, stat);
  }

  void visitRecords(Visitor visitor) throws IOException {
    for (List<byte[]> batch = readBatch(); !batch.isEmpty(); batch = readBatch()) {
      for (byte[] changes : batch) {
        visitor.visitChanges(changes);
      }
    }
  }

  /** Returns the row changes of the next records; none at the end, or at an invalid record. */
  List<byte[]> readBatch() throws IOException {
    List<byte[]> batch = new ArrayList<>();
    for (byte[] payload : readPayloads()) {
      batch.add(decodePayload(payload));
    }
    return batch;
  }

  /**
   * Verifies all checksums, and decodes only the last record that has the metadata row. That is a
   * transaction, or else the first slice.
   */
  byte[] readLastMetadata() throws IOException {
    byte[] last = new byte[0];
    boolean hasSlice = false;
    for (List<byte[]> batch = readPayloads(); !batch.isEmpty(); batch = readPayloads()) {
      for (byte[] payload : batch) {
        boolean isSlice = SnapshotSlices.isSlice(payload);
        if (isSlice ? !hasSlice : !JournalFile.isSnapshotEnd(payload)) {
          last = payload;
        }
        hasSlice |= isSlice;
      }
    }
    return decodePayload(last);
  }

  private static byte[] decodePayload(byte[] payload) throws IOException {
    if (SnapshotSlices.isSlice(payload)) {
      return SnapshotSlices.decompressSlice(payload);
    }
    return JournalFile.isSnapshotEnd(payload) ? new byte[0] : payload;
  }

  private List<byte[]> readPayloads() throws IOException {
    ByteBuffer input = readBytes(BATCH_BYTES);
    long firstRecordSize = ChecksummedRecords.peekRecordSize(input);
    if (firstRecordSize > BATCH_BYTES && firstRecordSize <= JournalFile.MAX_PENDING_BYTES) {
      input = readBytes(firstRecordSize);
    }
    long startOffset = offset;
    List<byte[]> batch = new ArrayList<>();
    byte[] payload;
    while ((payload = ChecksummedRecords.readPayload(input)) != null) {
      offset = startOffset + input.position();
      snapshotSize = JournalFile.isSnapshotEnd(payload) ? offset : snapshotSize;
      sliceByteCount += SnapshotSlices.isSlice(payload) ? payload.length : 0;
      batch.add(payload);
    }
    return batch;
  }

  FileStat getStat() {
    return stat;
  }

  /** Returns the end of the last record that was read. */
  long getOffset() {
    return offset;
  }

  /** Returns the end of the snapshot, or 0 if that was not read. */
  long getSnapshotSize() {
    return snapshotSize;
  }

  long getSliceByteCount() {
    return sliceByteCount;
  }

  /** Returns whether a record can be appended after the last one that was read. */
  boolean isAppendable() {
    return path.equals(JournalFile.PATH) && snapshotSize > 0 && offset == stat.size();
  }

  private ByteBuffer readBytes(long maxByteCount) throws IOException {
    byte[] bytes = new byte[(int) Math.min(maxByteCount, stat.size() - offset)];
    try (FileHandle file = root.openFile(path, FileSystem.OpenMode.READ)) {
      return ByteBuffer.wrap(bytes, 0, file.readBytes(offset, bytes, 0, bytes.length));
    }
  }
}
