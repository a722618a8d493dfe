package no.flette.platform.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileOperations;
import no.flette.platform.fs.FileSystem;

/**
 * A file with the number of a commit that is known to be durable. It tells a torn tail of the log,
 * which recovery drops, from damage to synced commits.
 *
 * <p>It is written after each sync and is not synced itself: a power loss can only lower it.
 */
final class SyncWatermark {
  static final String SUFFIX = "-synced";

  private final FileSystem files;
  private final String name;
  private long commitNumber;

  /** Reads the file. Unless {@code isRequired}, creates it if it is missing or torn. */
  SyncWatermark(FileSystem files, String storeName, boolean isRequired) throws IOException {
    this.files = files;
    this.name = storeName + SUFFIX;
    byte[] content = StoreFiles.readIfExists(files, name);
    commitNumber = content.length < Long.BYTES ? 0 : ByteBuffer.wrap(content).getLong();
    if (!Arrays.equals(content, encodeNumber(commitNumber))) {
      if (isRequired) {
        throw new StoreDamagedException(
            name + " is corrupt, missing, or was deleted after earlier damage");
      }
      commitNumber = 0;
      FileOperations.writeAtomically(files, name, encodeNumber(0));
    }
  }

  synchronized long getCommitNumber() {
    return commitNumber;
  }

  /**
   * Records that {@code durableCommit} is durable. Opening the file by name also detects a backup
   * that was restored over the open store, before its owner acts on what it has read since.
   */
  synchronized void advanceTo(long durableCommit) throws IOException {
    byte[] expected = encodeNumber(commitNumber);
    byte[] actual = new byte[expected.length];
    try (FileHandle file = files.openFile(name, FileSystem.OpenMode.READ_WRITE)) {
      if (file.readBytes(0, actual, 0, actual.length) < actual.length
          || !Arrays.equals(actual, expected)) {
        throw new StoreDamagedException(name + " was overwritten while the store was open");
      }
      if (durableCommit > commitNumber) {
        file.writeBytes(0, ByteBuffer.wrap(encodeNumber(durableCommit)));
        commitNumber = durableCommit;
      }
    } catch (NoSuchFileException e) {
      throw new StoreDamagedException(name + " was deleted while the store was open", e);
    }
  }

  void syncFile() throws IOException {
    files.syncPaths(List.of(name, ""));
  }

  /** Makes the next open fail. Unlike a write, this works on a full disk. */
  synchronized void deleteFile() throws IOException {
    FileOperations.deleteIfExists(files, name);
    syncFile();
  }

  private static byte[] encodeNumber(long number) {
    return ByteBuffer.allocate(2 * Long.BYTES).putLong(number).putLong(~number).array();
  }
}
