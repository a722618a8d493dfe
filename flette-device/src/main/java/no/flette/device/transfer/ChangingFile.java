package no.flette.device.transfer;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import no.flette.core.Hash;
import no.flette.device.index.rows.Snapshot;
import no.flette.grid.coding.ContentHasher;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;

/**
 * Finds content that a file held at one instant, although it is being written. Blocking.
 *
 * <p>The file is read up to its end, and then read again. Bytes that are equal in both reads were
 * all there between them. If the end keeps moving, the result is a prefix of an appended file.
 *
 * @param captured a state of the file before it was opened
 */
record ChangingFile(FileSystem fileSystem, String diskPath, FileHandle file, FileStat captured) {
  private static final int MAX_EXTENSION_COUNT = 4;
  private static final int MAX_COPY_PASS_COUNT = 4;
  private static final int BUFFER_BYTES = 1 << 20;

  private interface PrefixReader {
    void extendPrefix(long oldSize, long newSize) throws IOException;
  }

  private boolean isUnchanged() throws IOException {
    FileStat current = file.getStat();
    if (current.inode() != captured.inode()
        || current.size() != captured.size()
        || current.modifiedNanos() != captured.modifiedNanos()) {
      return false;
    }
    // A save that renames the file away changes only its ctime, and leaves the bytes consistent.
    FileStat atPath =
        current.changeNanos() == captured.changeNanos() ? null : fileSystem.statPath(diskPath);
    return atPath == null || atPath.inode() != captured.inode();
  }

  /** Throws unless the reads up to this one have returned the captured state. */
  void verifyRead(long position, long byteCount) throws IOException {
    boolean isLastRead = position + byteCount == captured.size();
    if ((isLastRead && hasWriter()) || !isUnchanged()) {
      throw new FileChangedException(diskPath);
    }
  }

  /** Returns whether the capture has accepted a writer, so that only two reads prove a state. */
  boolean isOpenAndUnchanged() throws IOException {
    return hasWriter() && isUnchanged();
  }

  /** Through a mapping or on NTFS, a writer may change no timestamp before it closes the file. */
  private boolean hasWriter() throws IOException {
    FileStat atPath = fileSystem.statPath(diskPath);
    return atPath != null
        && atPath.inode() == captured.inode()
        && fileSystem.isOpenForWriting(diskPath);
  }

  /** Does the first read. The caller must find the same hash in the second. */
  Snapshot hashContent() throws IOException {
    NavigableMap<Long, Hash> hashes = new TreeMap<>();
    // The last chunk may continue in the bytes that were appended.
    FileStat stat =
        readToEnd(
            0,
            (_, size) ->
                ContentHasher.hashChunks(
                    file,
                    hashes.isEmpty() ? 0 : hashes.lastKey(),
                    size,
                    (hash, position) -> hashes.put(position, hash)));
    return new Snapshot(stat, ContentHasher.combineHashes(List.copyOf(hashes.values())), true);
  }

  /**
   * Fills the empty file {@code copy}, and returns the state that it has.
   *
   * @param needsTwoReads whether to compare the copy with the file, which also accepts a later
   *     state
   */
  FileStat copyContent(FileHandle copy, boolean needsTwoReads) throws IOException {
    if (!needsTwoReads) {
      updateCopy(copy, 0, captured.size());
      verifyRead(0, captured.size());
      return captured;
    }
    long size = 0;
    for (int pass = 0; pass < MAX_COPY_PASS_COUNT; pass++) {
      FileStat stat = readToEnd(size, (start, end) -> updateCopy(copy, start, end));
      size = stat.size();
      if (!updateCopy(copy, 0, size)) {
        return stat;
      }
    }
    throw new FileChangedException(diskPath);
  }

  /** Follows the end of the file from {@code start}, and returns the state that was read last. */
  private FileStat readToEnd(long start, PrefixReader reader) throws IOException {
    long size = start;
    for (int count = 1; ; count++) {
      FileStat stat = file.getStat();
      if (stat.inode() != captured.inode() || stat.size() < Math.max(size, captured.size())) {
        throw new FileChangedException(diskPath);
      }
      if (stat.size() > size) {
        reader.extendPrefix(size, stat.size());
      }
      if (stat.size() == size || count == MAX_EXTENSION_COUNT) {
        return stat;
      }
      size = stat.size();
    }
  }

  /** Makes a range of {@code copy} equal to the file's, and returns whether it differed. */
  private boolean updateCopy(FileHandle copy, long start, long end) throws IOException {
    byte[] expected = new byte[(int) Math.min(BUFFER_BYTES, end - start)];
    byte[] actual = new byte[expected.length];
    boolean hasDiffered = false;
    for (long position = start; position < end; position += BUFFER_BYTES) {
      int length = (int) Math.min(BUFFER_BYTES, end - position);
      if (file.readBytes(position, expected, 0, length) < length) {
        throw new FileChangedException(diskPath);
      }
      if (!Arrays.equals(
          expected, 0, length, actual, 0, copy.readBytes(position, actual, 0, length))) {
        copy.writeBytes(position, ByteBuffer.wrap(expected, 0, length));
        hasDiffered = true;
      }
    }
    return hasDiffered;
  }
}
