package no.flette.platform.fs;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.methvin.watcher.DirectoryWatcher;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import no.flette.core.Permissions;
import no.flette.platform.os.NativeLibrary;
import no.flette.platform.os.NativeLibrary.Result;
import org.jspecify.annotations.Nullable;

/** The Windows operations of {@link NioFileSystem}. */
final class WindowsHost implements NioHost {
  private static final long GENERIC_READ = 0x80000000L;
  private static final long GENERIC_WRITE = 0x40000000L;
  private static final int FILE_SHARE_READ = 0x1;
  private static final int FILE_SHARE_WRITE = 0x2;
  private static final int FILE_SHARE_DELETE = 0x4;
  private static final int OPEN_EXISTING = 3;
  private static final int FILE_FLAG_BACKUP_SEMANTICS = 0x02000000;
  private static final int FILE_FLAG_OPEN_REPARSE_POINT = 0x00200000;
  private static final long INVALID_HANDLE_VALUE = -1;
  private static final int ERROR_FILE_NOT_FOUND = 2;
  private static final int ERROR_PATH_NOT_FOUND = 3;
  private static final int ERROR_ACCESS_DENIED = 5;
  private static final int ERROR_SHARING_VIOLATION = 32;
  private static final int ERROR_FILE_EXISTS = 80;
  private static final int ERROR_DISK_FULL = 112;
  private static final int ERROR_ALREADY_EXISTS = 183;

  private static final NativeLibrary KERNEL32 = NativeLibrary.loadLibrary("kernel32");

  /** NIO exposes no change time or file ID. A junction or volume mount point is of type OTHER. */
  @Override
  public FileStat readStat(Path root, Path path) throws IOException {
    var attributes = Files.readAttributes(path, BasicFileAttributes.class, NOFOLLOW_LINKS);
    long modifiedNanos = attributes.lastModifiedTime().to(TimeUnit.NANOSECONDS);
    return new FileStat(getType(attributes), attributes.size(), modifiedNanos, 0, 0, false, false);
  }

  @Override
  public void setPermissions(Path entry, Permissions permissions) {
    // Windows has no mode bits.
  }

  @Override
  public void inheritAccess(Path source, Path target, Permissions permissions) {
    // ReplaceFileW carries the access control list over.
  }

  @Override
  public void makePrivate(Path directory) throws IOException {
    Files.setAttribute(directory, "dos:hidden", true);
  }

  /** Without flags, MoveFileExW neither replaces nor copies. */
  @Override
  public void renameEntry(Path source, Path target) throws IOException {
    checkSuccess(callKernel("MoveFileExW", toLongPath(source), toLongPath(target)), source, target);
  }

  /** ReplaceFileW carries the access control list over, but accepts only regular files. */
  @Override
  public void replaceEntry(Path source, Path target, Path displaced) throws IOException {
    if (Files.isRegularFile(source, NOFOLLOW_LINKS)
        && Files.isRegularFile(target, NOFOLLOW_LINKS)) {
      checkSuccess(
          callKernel("ReplaceFileW", toLongPath(target), toLongPath(source), toLongPath(displaced)),
          source,
          target);
    } else {
      renameEntry(target, displaced);
      renameEntry(source, target);
    }
  }

  @Override
  public void syncEntries(Path root, List<Path> paths) throws IOException {
    for (Path path : paths) {
      Result handle = openHandle(path, GENERIC_WRITE, FILE_SHARE_WRITE);
      if (handle.value() != INVALID_HANDLE_VALUE) {
        Result result = callKernel("FlushFileBuffers", handle.value());
        callKernel("CloseHandle", handle.value());
        checkSuccess(result, path, null);
      } else if (!isMissing(handle.errorCode())) {
        throw createException(handle.errorCode(), path, null);
      }
    }
  }

  /** An open that does not share write access fails while another handle has that access. */
  @Override
  public WriterState probeWriters(Path file) throws IOException {
    Result handle = openHandle(file, GENERIC_READ, 0);
    if (handle.value() != INVALID_HANDLE_VALUE) {
      callKernel("CloseHandle", handle.value());
      return WriterState.CLOSED;
    }
    if (handle.errorCode() != ERROR_SHARING_VIOLATION) {
      throw createException(handle.errorCode(), file, null);
    }
    return WriterState.OPEN;
  }

  @Override
  public Optional<String> findNameProblem(String name) {
    return WindowsNames.findProblem(name);
  }

  /** The library uses the JDK's FILE_TREE watch, which needs no walk of the tree. */
  @Override
  public void configureWatcher(DirectoryWatcher.Builder builder) {
    builder.fileTreeVisitor((_, _, _) -> {});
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
      case ERROR_SHARING_VIOLATION ->
          new FileSystemException(file, other, "Another process is using the file");
      case ERROR_DISK_FULL -> new NoSpaceException(file);
      default -> new FileSystemException(file, other, "Windows error " + errorCode);
    };
  }

  private static FileStat.Type getType(BasicFileAttributes attributes) {
    if (attributes.isSymbolicLink()) {
      return FileStat.Type.SYMLINK;
    }
    if (attributes.isOther()) {
      return FileStat.Type.OTHER;
    }
    return attributes.isDirectory() ? FileStat.Type.DIRECTORY : FileStat.Type.FILE;
  }

  private static Result openHandle(Path path, long access, int extraShareMode) {
    int shareMode = FILE_SHARE_READ | FILE_SHARE_DELETE | extraShareMode;
    int flags = FILE_FLAG_BACKUP_SEMANTICS | FILE_FLAG_OPEN_REPARSE_POINT;
    return callKernel("CreateFileW", toLongPath(path), access, shareMode, 0, OPEN_EXISTING, flags);
  }

  private static boolean isMissing(int errorCode) {
    return errorCode == ERROR_FILE_NOT_FOUND || errorCode == ERROR_PATH_NOT_FOUND;
  }

  private static void checkSuccess(Result result, Path path, @Nullable Path otherPath)
      throws IOException {
    if (result.getIntValue() == 0) {
      throw createException(result.errorCode(), path, otherPath);
    }
  }

  static Result callKernel(String name, Object... arguments) {
    return KERNEL32.callFunction(name, arguments);
  }
}
