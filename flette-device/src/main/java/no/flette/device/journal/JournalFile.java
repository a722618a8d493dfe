package no.flette.device.journal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import no.flette.core.PathKeys;
import no.flette.device.disk.ChecksummedRecords;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileOperations;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import org.jspecify.annotations.Nullable;

/**
 * Writes the file of a {@link RecoveryJournal} and, during a rewrite, its replacement. Records are
 * written in the order in which they were added, by whichever worker comes first. A file that has
 * missed a record gets no later one. Thread-safe; only the methods that add or get do not block.
 */
final class JournalFile {
  static final String PATH = PathKeys.METADATA_DIRECTORY + "/journal-v1";
  static final String REPLACEMENT_PATH = PATH + ".new";

  /** Bounds the memory while the disk does not respond, and thus the size of a record. */
  static final long MAX_PENDING_BYTES = 128 << 20;

  private static final String OBSOLETE_PATH = PATH + ".old";
  private static final long MIN_WRITEBACK_BYTES = 64 << 10;
  private static final long INVALID_SIZE = -1;

  /** No row change starts with 0, because no key is empty. */
  private static final byte[] SNAPSHOT_END = {0};

  private record PendingRecord(ByteBuffer bytes, boolean isSnapshotSlice) {}

  private final FileSystem root;
  private final Consumer<IOException> onFailure;
  private final Queue<PendingRecord> pending = new ConcurrentLinkedQueue<>();
  private final AtomicLong pendingByteCount = new AtomicLong();
  private volatile boolean hasDroppedRecord;
  private volatile long size = INVALID_SIZE;
  private volatile long snapshotSize;
  private volatile long sliceByteCount;
  private long replacementSliceByteCount;
  private long replacementSize = INVALID_SIZE;

  /** {@code onFailure} is called, on any thread, when the journal stops being current. */
  JournalFile(FileSystem root, Consumer<IOException> onFailure) {
    this.root = root;
    this.onFailure = onFailure;
  }

  static boolean isSnapshotEnd(byte[] payload) {
    return Arrays.equals(payload, SNAPSHOT_END);
  }

  boolean isCurrent() {
    return size != INVALID_SIZE;
  }

  long getSize() {
    return size;
  }

  long getSnapshotSize() {
    return snapshotSize;
  }

  /** Returns the size of the snapshot without the transactions between its slices. */
  long getSliceByteCount() {
    return sliceByteCount;
  }

  long getPendingByteCount() {
    return pendingByteCount.get();
  }

  /**
   * Continues the file that {@code reader} has read to its end. Call before any record is added.
   */
  void resumeFile(JournalReader reader) {
    snapshotSize = reader.getSnapshotSize();
    sliceByteCount = reader.getSliceByteCount();
    size = reader.getOffset();
  }

  /** Queues a transaction for both files, or a slice of the snapshot for the replacement. */
  void addRecord(byte[] changes, boolean isSnapshotSlice) {
    byte[] record =
        ChecksummedRecords.encodeRecord(
            isSnapshotSlice && !isSnapshotEnd(changes)
                ? SnapshotSlices.compressSlice(changes)
                : changes);
    if (hasDroppedRecord || pendingByteCount.get() + record.length > MAX_PENDING_BYTES) {
      hasDroppedRecord = true;
    } else {
      pendingByteCount.addAndGet(record.length);
      pending.add(new PendingRecord(ByteBuffer.wrap(record), isSnapshotSlice));
    }
  }

  synchronized void writeRecords() {
    List<PendingRecord> records = new ArrayList<>();
    for (PendingRecord record; (record = pending.poll()) != null; ) {
      pendingByteCount.addAndGet(-record.bytes().remaining());
      records.add(record);
      replacementSliceByteCount += record.isSnapshotSlice() ? record.bytes().remaining() : 0;
    }
    if (hasDroppedRecord) {
      replacementSize = INVALID_SIZE;
      invalidateFile(
          new IOException("over " + MAX_PENDING_BYTES + " bytes were waiting for the disk"));
      hasDroppedRecord = false;
    }
    try {
      size =
          appendRecords(
              PATH, size, records.stream().filter(record -> !record.isSnapshotSlice()).toList());
    } catch (IOException e) {
      invalidateFile(e);
    }
    try {
      replacementSize = appendRecords(REPLACEMENT_PATH, replacementSize, records);
    } catch (IOException _) {
      replacementSize = INVALID_SIZE; // The next writeReplacement fails.
    }
  }

  /** Makes the earlier transactions durable, if the journal stays current. */
  void syncRecords() {
    try (FileHandle file = openWrittenFile()) {
      if (file != null) {
        file.syncFile();
      }
    } catch (IOException e) {
      invalidateFile(e);
    }
  }

  synchronized void startReplacement() throws IOException {
    writeRecords();
    if (root.statPath(PATH) == null && root.statPath(REPLACEMENT_PATH) != null) {
      root.renamePath(REPLACEMENT_PATH, PATH); // It may be the only journal.
    }
    discardReplacement();
    root.openFile(REPLACEMENT_PATH, FileSystem.OpenMode.CREATE_NEW).close();
    replacementSize = 0;
    replacementSliceByteCount = 0;
  }

  synchronized void writeReplacement() throws IOException {
    writeRecords();
    if (replacementSize == INVALID_SIZE) {
      throw new IOException("cannot append to " + REPLACEMENT_PATH);
    }
  }

  /** The slow parts, the first sync and the delete, do not hold the lock that saves need. */
  void finishReplacement() throws IOException {
    writeReplacement();
    root.syncPaths(List.of(REPLACEMENT_PATH));
    swapFiles();
    FileOperations.deleteIfExists(root, OBSOLETE_PATH);
  }

  synchronized void discardReplacement() throws IOException {
    replacementSize = INVALID_SIZE;
    FileOperations.deleteIfExists(root, REPLACEMENT_PATH);
    FileOperations.deleteIfExists(root, OBSOLETE_PATH);
  }

  private synchronized void swapFiles() throws IOException {
    addRecord(SNAPSHOT_END, true);
    writeReplacement();
    root.syncPaths(List.of(REPLACEMENT_PATH, PathKeys.METADATA_DIRECTORY));
    size = INVALID_SIZE;
    if (root.statPath(PATH) != null) {
      root.renamePath(PATH, OBSOLETE_PATH);
    }
    root.renamePath(REPLACEMENT_PATH, PATH);
    root.syncPaths(List.of(PathKeys.METADATA_DIRECTORY));
    snapshotSize = replacementSize;
    sliceByteCount = replacementSliceByteCount;
    size = replacementSize;
    replacementSize = INVALID_SIZE;
  }

  private synchronized @Nullable FileHandle openWrittenFile() throws IOException {
    writeRecords();
    return isCurrent() ? root.openFile(PATH, FileSystem.OpenMode.READ_WRITE) : null;
  }

  private synchronized void invalidateFile(IOException cause) {
    size = INVALID_SIZE;
    onFailure.accept(cause);
  }

  /** Returns the new size. No handle stays open, so the disk can be unmounted. */
  private long appendRecords(String path, long expectedSize, List<PendingRecord> records)
      throws IOException {
    if (expectedSize == INVALID_SIZE || records.isEmpty()) {
      return expectedSize;
    }
    try (FileHandle file = root.openFile(path, FileSystem.OpenMode.READ_WRITE)) {
      FileStat stat = file.getStat();
      // A restore replaces the file, and a backup that consists of hard links must keep its state.
      if (stat.size() != expectedSize || stat.linkCount() > 1) {
        throw new IOException(
            "%s has %d bytes and %d links; expected %d bytes and 1 link"
                .formatted(path, stat.size(), stat.linkCount(), expectedSize));
      }
      long offset = expectedSize;
      for (PendingRecord record : records) {
        file.writeBytes(offset, record.bytes().duplicate());
        offset += record.bytes().remaining();
      }
      if (offset - expectedSize >= MIN_WRITEBACK_BYTES) {
        file.startWriteback(expectedSize, offset - expectedSize);
      }
      return offset;
    }
  }
}
