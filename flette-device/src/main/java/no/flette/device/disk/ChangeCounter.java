package no.flette.device.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import no.flette.core.PathKeys;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileOperations;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.FileSystem.OpenMode;

/**
 * A file that counts the changes of the working copy. Its name is constant, so even a backup of a
 * busy folder contains it. The high bits repeat the marker's generation, whose renames are not
 * durable. Blocking.
 */
final class ChangeCounter {
  static final String PATH = PathKeys.METADATA_DIRECTORY + "/change-count";

  private static final int FILE_BYTES = 2 * Long.BYTES;
  private static final int GENERATION_SHIFT = 24;

  private ChangeCounter() {}

  /** Returns the lowest count of a change that is made while the marker has {@code markerName}. */
  static long getFirstCount(String markerName) {
    return MarkerNames.getGeneration(markerName) << GENERATION_SHIFT;
  }

  static boolean isAfterMarker(long count, String markerName) {
    return count >> GENERATION_SHIFT > MarkerNames.getGeneration(markerName);
  }

  /** Returns 0 if the file is missing or damaged. */
  static long readCount(FileSystem fileSystem) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(FILE_BYTES);
    try (FileHandle file = fileSystem.openFile(PATH, OpenMode.READ)) {
      var _ = file.readBytes(0, content.array(), 0, FILE_BYTES);
    } catch (NoSuchFileException _) {
      return 0;
    }
    long count = content.getLong(0);
    return content.equals(encodeCount(count)) ? count : 0;
  }

  /** Replaces the file, which a restore may have left read-only. */
  static void createFile(FileSystem fileSystem, long count) throws IOException {
    FileOperations.deleteIfExists(fileSystem, PATH);
    fileSystem.openFile(PATH, OpenMode.CREATE_NEW).close();
    writeCount(fileSystem, count);
  }

  /** Overwrites one sector, which a power loss does not tear. */
  static void writeCount(FileSystem fileSystem, long count) throws IOException {
    try (FileHandle file = fileSystem.openFile(PATH, OpenMode.READ_WRITE)) {
      if (file.getStat().linkCount() <= 1) {
        file.writeBytes(0, encodeCount(count));
        return;
      }
    }
    // A backup that consists of hard links must keep its count.
    FileOperations.writeAtomically(fileSystem, PATH, encodeCount(count).array());
  }

  private static ByteBuffer encodeCount(long count) {
    return ByteBuffer.allocate(FILE_BYTES).putLong(count).putLong(~count).flip();
  }
}
