package no.flette.platform.fs;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import no.flette.core.Permissions;

/** An open regular file. Thread-safe. */
public interface FileHandle extends Closeable {
  /** Reads {@code length} bytes, or fewer at the end of the file, and returns the count. */
  int readBytes(long position, byte[] buffer, int offset, int length) throws IOException;

  /** Writes all remaining bytes of {@code data}. After a failure any part may have been written. */
  void writeBytes(long position, ByteBuffer data) throws IOException;

  /** Sets the size, extending the file with zeros if it is shorter. */
  void truncateFile(long size) throws IOException;

  FileStat getStat() throws IOException;

  /** Sets the modification time, and the permissions as {@link FileSystem#setPermissions} does. */
  void setAttributes(long modifiedNanos, Permissions permissions) throws IOException;

  default void setAttributes(long modifiedNanos, boolean isExecutable) throws IOException {
    setAttributes(modifiedNanos, Permissions.of(isExecutable, false, false));
  }

  /**
   * Starts to write a range to the disk, so that a later {@link #syncFile} waits less. Only a hint:
   * it makes nothing durable.
   */
  default void startWriteback(long position, long length) throws IOException {}

  /** Makes the content and size durable, but not the directory entry. */
  void syncFile() throws IOException;
}
