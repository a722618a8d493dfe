package no.flette.platform.fs;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;
import no.flette.core.Permissions;
import no.flette.platform.os.NativeLibrary.Result;
import org.jspecify.annotations.Nullable;

/**
 * Implements {@link FileSystem#openYielding} on Windows, where any open handle makes an exclusive
 * open, and the rename of an ancestor, fail. The file is therefore open only during a read, and
 * with an oplock, which makes such an operation wait for the close.
 */
final class YieldingFileHandle implements FileHandle {
  private static final int FSCTL_REQUEST_OPLOCK = 0x90240;
  private static final int ERROR_HANDLE_EOF = 38;
  private static final int MAX_TRANSFER_BYTES = 4 << 20;
  private static final int OPLOCK_OUTPUT_BYTES = 24;

  /** REQUEST_OPLOCK_INPUT_BUFFER: version 1, 12 bytes; read and handle caching; a request. */
  private static final int[] OPLOCK_REQUEST = {1 | (12 << 16), 0x3, 0x1};

  private final Path path;

  /** Set if the reads must keep the access time. */
  private final @Nullable OwnReads ownReads;

  private volatile FileStat lastStat;
  private volatile boolean isClosed;

  YieldingFileHandle(Path path, @Nullable OwnReads ownReads) throws IOException {
    this.path = path;
    this.ownReads = ownReads;
    lastStat = WindowsStat.readPath(path);
  }

  @Override
  public int readBytes(long position, byte[] buffer, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, buffer.length);
    int readCount = 0;
    while (readCount < length) {
      int requestBytes = Math.min(length - readCount, MAX_TRANSFER_BYTES);
      int byteCount =
          readWithOplock(position + readCount, buffer, offset + readCount, requestBytes);
      if (byteCount == 0) {
        break;
      }
      readCount += byteCount;
    }
    return readCount;
  }

  /** Once the file has left its path, returns its state after the last read. */
  @Override
  public FileStat getStat() throws IOException {
    try {
      recordStat(WindowsStat.readPath(path));
    } catch (NoSuchFileException _) {
      // No later read succeeds.
    }
    return lastStat;
  }

  @Override
  public void writeBytes(long position, ByteBuffer data) throws IOException {
    throw createNotWritable();
  }

  @Override
  public void truncateFile(long size) throws IOException {
    throw createNotWritable();
  }

  @Override
  public void setAttributes(long modifiedNanos, Permissions permissions) throws IOException {
    throw createNotWritable();
  }

  @Override
  public void syncFile() throws IOException {
    throw createNotWritable();
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private int readWithOplock(long position, byte[] buffer, int offset, int length)
      throws IOException {
    if (isClosed) {
      throw new FileSystemException(path.toString(), null, "the file is closed");
    }
    try (Arena arena = Arena.ofConfined();
        Overlapped oplock = Overlapped.allocateStructure(arena, path, 0);
        Overlapped read = Overlapped.allocateStructure(arena, path, position)) {
      MemorySegment data = arena.allocate(length);
      boolean hasOplock = false;
      try (WindowsHandle file =
          ownReads != null
              ? WindowsHandle.openKeepingAccessTime(path)
              : WindowsHandle.openOverlapped(path)) {
        hasOplock = requestOplock(arena, file, oplock);
        OwnReads.Read call =
            () ->
                read.awaitResult(
                    file,
                    Win32.callFunction(
                        "ReadFile", file.value(), data, length, 0, read.structure()));
        Result result = ownReads == null ? call.run() : ownReads.runRead(file, call);
        recordStat(WindowsStat.readHandle(file));
        if (Win32.hasError(result, ERROR_HANDLE_EOF)) {
          return 0;
        }
        Win32.checkSuccess(result, path);
      } finally {
        if (hasOplock) {
          // The close completes the request, which writes to the arena.
          Win32.callFunction("WaitForSingleObject", oplock.event(), Overlapped.INFINITE);
        }
      }
      MemorySegment.copy(data, JAVA_BYTE, 0, buffer, offset, read.getByteCount());
      return read.getByteCount();
    }
  }

  /** The request stays pending while the oplock is held. Some file systems grant none. */
  private static boolean requestOplock(Arena arena, WindowsHandle file, Overlapped oplock) {
    MemorySegment input = arena.allocateFrom(JAVA_INT, OPLOCK_REQUEST);
    MemorySegment output = arena.allocate(OPLOCK_OUTPUT_BYTES, Long.BYTES);
    Result result =
        Win32.callFunction(
            "DeviceIoControl",
            file.value(),
            FSCTL_REQUEST_OPLOCK,
            input,
            input.byteSize(),
            output,
            output.byteSize(),
            0,
            oplock.structure());
    return Win32.hasError(result, Win32.ERROR_IO_PENDING);
  }

  private void recordStat(FileStat stat) throws NoSuchFileException {
    if (stat.type() != FileStat.Type.FILE || stat.inode() != lastStat.inode()) {
      throw FileErrors.createMovedAway(path.toString());
    }
    lastStat = stat;
  }

  private IOException createNotWritable() {
    return new FileSystemException(path.toString(), null, "the file is not open for writing");
  }
}
