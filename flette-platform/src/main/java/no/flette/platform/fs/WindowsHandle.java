package no.flette.platform.fs;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import no.flette.platform.os.NativeLibrary.Result;

/** An open Windows file or directory. {@code path} is for error messages. */
record WindowsHandle(long value, Path path) implements AutoCloseable {
  static final long GENERIC_READ = 0x80000000L;
  static final long GENERIC_WRITE = 0x40000000L;
  static final long DELETE = 0x10000;
  static final long FILE_READ_ATTRIBUTES = 0x80;
  static final int FILE_SHARE_WRITE = 0x2;
  static final int FILE_SHARE_ALL = 0x7;
  static final int FILE_FLAG_OVERLAPPED = 0x40000000;
  private static final int FILE_FLAG_BACKUP_SEMANTICS = 0x02000000;
  private static final int FILE_FLAG_OPEN_REPARSE_POINT = 0x00200000;
  private static final long FILE_WRITE_ATTRIBUTES = 0x100;
  private static final long SUSPENDED_FILE_TIME = -1;
  private static final int OPEN_EXISTING = 3;
  private static final long INVALID_HANDLE_VALUE = -1;

  /** Opens an entry without following a link, and shares every access. */
  static WindowsHandle openEntry(Path path, long access) throws IOException {
    return openEntry(path, access, FILE_SHARE_ALL);
  }

  static WindowsHandle openEntry(Path path, long access, int shareMode) throws IOException {
    return openPath(path, access, shareMode, FILE_FLAG_OPEN_REPARSE_POINT);
  }

  /** Opens for overlapped reads. Follows reparse points, as a deduplicated file requires. */
  static WindowsHandle openOverlapped(Path path) throws IOException {
    return openPath(path, GENERIC_READ, FILE_SHARE_ALL, FILE_FLAG_OVERLAPPED);
  }

  /** Like {@link #openOverlapped}. Reads keep the access time if this user may set that. */
  static WindowsHandle openKeepingAccessTime(Path path) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      WindowsHandle file =
          openPath(
              path, GENERIC_READ | FILE_WRITE_ATTRIBUTES, FILE_SHARE_ALL, FILE_FLAG_OVERLAPPED);
      Win32.callFunction(
          "SetFileTime", file.value, 0, arena.allocateFrom(JAVA_LONG, SUSPENDED_FILE_TIME), 0);
      return file;
    } catch (AccessDeniedException _) {
      return openOverlapped(path);
    }
  }

  @Override
  public void close() {
    Win32.callFunction("CloseHandle", value);
  }

  private static WindowsHandle openPath(Path path, long access, int shareMode, int flags)
      throws IOException {
    Result result =
        Win32.callFunction(
            "CreateFileW",
            Win32.toLongPath(path),
            access,
            shareMode,
            0,
            OPEN_EXISTING,
            flags | FILE_FLAG_BACKUP_SEMANTICS);
    if (result.value() == INVALID_HANDLE_VALUE) {
      throw Win32.createException(result.errorCode(), path, null);
    }
    return new WindowsHandle(result.value(), path);
  }
}
