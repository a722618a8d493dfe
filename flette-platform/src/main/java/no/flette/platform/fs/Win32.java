package no.flette.platform.fs;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;
import no.flette.platform.os.NativeLibrary;
import no.flette.platform.os.NativeLibrary.Result;
import org.jspecify.annotations.Nullable;

/** Calls to kernel32, and the exceptions for its error codes. */
final class Win32 {
  static final int ERROR_ACCESS_DENIED = 5;
  static final int ERROR_SHARING_VIOLATION = 32;
  static final int ERROR_IO_PENDING = 997;
  private static final int ERROR_INVALID_FUNCTION = 1;
  private static final int ERROR_FILE_NOT_FOUND = 2;
  private static final int ERROR_PATH_NOT_FOUND = 3;
  private static final int ERROR_LOCK_VIOLATION = 33;
  private static final int ERROR_HANDLE_DISK_FULL = 39;
  private static final int ERROR_NOT_SUPPORTED = 50;
  private static final int ERROR_FILE_EXISTS = 80;
  private static final int ERROR_DISK_FULL = 112;
  private static final int ERROR_ALREADY_EXISTS = 183;
  private static final int ERROR_PRIVILEGE_NOT_HELD = 1314;
  private static final int DRIVE_REMOTE = 4;
  private static final NativeLibrary KERNEL32 = NativeLibrary.loadLibrary("kernel32");

  /** Another handle's share mode denies the access. */
  static final class SharingViolationException extends FileSystemException {
    private static final long serialVersionUID = 1;

    SharingViolationException(String file, @Nullable String other) {
      super(file, other, "Another process is using the file");
    }
  }

  private Win32() {}

  static Result callFunction(String name, Object... arguments) {
    return KERNEL32.callFunction(name, arguments);
  }

  /** Throws if a function that returns a BOOL has failed. */
  static void checkSuccess(Result result, Path path) throws IOException {
    if (result.getIntValue() == 0) {
      throw createException(result.errorCode(), path, null);
    }
  }

  /** Returns whether a function that returns a BOOL has failed with {@code errorCode}. */
  static boolean hasError(Result result, int errorCode) {
    return result.getIntValue() == 0 && result.errorCode() == errorCode;
  }

  static boolean isUnsupported(Result result) {
    return hasError(result, ERROR_INVALID_FUNCTION) || hasError(result, ERROR_NOT_SUPPORTED);
  }

  static boolean isOnNetworkDrive(Path path) {
    return callFunction("GetDriveTypeW", Objects.requireNonNull(path.getRoot())).getIntValue()
        == DRIVE_REMOTE;
  }

  /** Adds the prefix that lifts the limit of 260 characters to an absolute path. */
  static String toLongPath(Path absolutePath) {
    String path = absolutePath.toString();
    return path.startsWith("\\\\") ? "\\\\?\\UNC" + path.substring(1) : "\\\\?\\" + path;
  }

  static IOException createException(int errorCode, Path path, @Nullable Path otherPath) {
    String file = path.toString();
    String other = otherPath == null ? null : otherPath.toString();
    return switch (errorCode) {
      case ERROR_FILE_NOT_FOUND, ERROR_PATH_NOT_FOUND ->
          new NoSuchFileException(file, other, FileErrors.MISSING);
      case ERROR_FILE_EXISTS, ERROR_ALREADY_EXISTS ->
          new FileAlreadyExistsException(file, other, FileErrors.EXISTS);
      case ERROR_ACCESS_DENIED -> new AccessDeniedException(file, other, "Access is denied");
      case ERROR_SHARING_VIOLATION, ERROR_LOCK_VIOLATION ->
          new SharingViolationException(file, other);
      case ERROR_DISK_FULL, ERROR_HANDLE_DISK_FULL -> new NoSpaceException(file);
      case ERROR_PRIVILEGE_NOT_HELD ->
          new AccessDeniedException(
              file, other, "A privilege is missing; links need Developer Mode");
      default -> new FileSystemException(file, other, "Windows error " + errorCode);
    };
  }
}
