package no.flette.platform.fs;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import no.flette.core.Permissions;
import no.flette.platform.os.NativeLibrary.Result;

/** The Windows operations of {@link NioFileSystem}. */
final class WindowsHost implements NioHost {
  /** Virus scanners and indexers hold a new file briefly. */
  private static final List<Duration> RENAME_RETRY_DELAYS =
      List.of(Duration.ofMillis(5), Duration.ofMillis(25), Duration.ofMillis(125));

  /** Exceeds the number of files that are staged at one time. */
  private static final int MAX_FLUSHED_FILE_COUNT = 1 << 16;

  private static final int SYMBOLIC_LINK_FLAG_DIRECTORY = 0x1;
  private static final int SYMBOLIC_LINK_FLAG_ALLOW_UNPRIVILEGED_CREATE = 0x2;

  /** The metadata that a rename preserves. */
  private record FileState(long inode, long size, long modifiedNanos) {
    FileState(FileStat stat) {
      this(stat.inode(), stat.size(), stat.modifiedNanos());
    }
  }

  /** The files that were flushed as they were made read-only, oldest first. */
  private final LinkedHashSet<FileState> flushedFiles = new LinkedHashSet<>();

  private final OwnReads ownReads = new OwnReads();

  @Override
  public FileStat readStat(Path root, Path path) throws IOException {
    return WindowsStat.readPath(path);
  }

  @Override
  public FileHandle openYielding(Path root, Path file) throws IOException {
    return new YieldingFileHandle(file, /* ownReads= */ null);
  }

  @Override
  public FileHandle openKeepingAccessTime(Path root, Path file) throws IOException {
    return new YieldingFileHandle(file, ownReads);
  }

  @Override
  public void setOwnerWritable(Path file, boolean isWritable) throws IOException {
    setPermissions(file, Permissions.DEFAULT.withReadOnly(!isWritable));
  }

  /** Windows has only the read-only flag. A read-only file cannot be flushed later. */
  @Override
  public void setPermissions(Path entry, Permissions permissions) throws IOException {
    if (WindowsStat.readPath(entry).permissions().isReadOnly() == permissions.isReadOnly()) {
      return;
    }
    if (!permissions.isReadOnly()) {
      setReadOnly(entry, false);
      return;
    }
    try (WindowsHandle file = WindowsHandle.openEntry(entry, WindowsHandle.GENERIC_WRITE)) {
      setReadOnly(entry, true);
      Win32.checkSuccess(Win32.callFunction("FlushFileBuffers", file.value()), entry);
    }
    recordFlush(WindowsStat.readPath(entry));
  }

  @Override
  public void inheritAccess(Path source, Path target, Permissions permissions) throws IOException {
    if (Files.exists(target, NOFOLLOW_LINKS)
        && (isFile(source) ? isFile(target) : Files.isDirectory(target, NOFOLLOW_LINKS))) {
      WindowsAcl.copyFromFile(target, source);
    } else {
      WindowsAcl.inheritFromDirectory(target.resolveSibling(""), source);
    }
    setPermissions(source, permissions);
  }

  @Override
  public boolean hasRestrictedAccess(Path entry) throws IOException {
    return WindowsAcl.hasExplicitList(entry);
  }

  @Override
  public void makePrivate(Path directory) throws IOException {
    Files.setAttribute(directory, "dos:hidden", true);
  }

  /** Without flags, MoveFileExW neither replaces nor copies. */
  @Override
  public void renameEntry(Path source, Path target) throws IOException {
    callRename("MoveFileExW", source, target);
  }

  /** ReplaceFileW keeps the old file's streams and creation time, but needs two writable files. */
  @Override
  public void replaceEntry(Path source, Path target, Path displaced) throws IOException {
    if (isWritableFile(source) && isWritableFile(target)) {
      callRename("ReplaceFileW", target, source, displaced);
    } else {
      renameEntry(target, displaced);
      renameEntry(source, target);
    }
  }

  /** The JDK would choose the type by resolving {@code target} beside {@code link}. */
  @Override
  public void createSymlink(Path link, Path target, BooleanSupplier isDirectory)
      throws IOException {
    int flags =
        SYMBOLIC_LINK_FLAG_ALLOW_UNPRIVILEGED_CREATE
            | (isDirectory.getAsBoolean() ? SYMBOLIC_LINK_FLAG_DIRECTORY : 0);
    Result result =
        Win32.callFunction("CreateSymbolicLinkW", Win32.toLongPath(link), target, flags);
    // The result is a BOOLEAN, which has one byte.
    if ((byte) result.value() == 0) {
      throw Win32.createException(result.errorCode(), link, target);
    }
  }

  @Override
  public void deleteEntry(Path entry) throws IOException {
    try {
      Files.delete(entry);
    } catch (AccessDeniedException _) {
      setReadOnly(entry, false);
      Files.delete(entry);
    }
  }

  @Override
  public void syncEntry(Path entry, FileStat stat) throws IOException {
    if (stat.permissions().isReadOnly() && wasFlushed(stat)) {
      return;
    }
    boolean isFile = stat.type() == FileStat.Type.FILE;
    try (WindowsHandle handle = WindowsHandle.openEntry(entry, WindowsHandle.GENERIC_WRITE)) {
      Result result = Win32.callFunction("FlushFileBuffers", handle.value());
      // SMB cannot flush a directory.
      if (isFile || !Win32.isUnsupported(result)) {
        Win32.checkSuccess(result, entry);
      }
    } catch (AccessDeniedException | Win32.SharingViolationException e) {
      throw isFile ? new FlushDeniedException(entry.toString()) : e;
    }
  }

  @Override
  public void flushDeviceCache(Path root) {
    // FlushFileBuffers has done it.
  }

  /** An open that does not share write access fails while another handle has that access. */
  @Override
  public boolean isNetworkDrive(Path root) {
    return Win32.isOnNetworkDrive(root);
  }

  @Override
  public WriterState probeWriters(Path file, FileStat stat) throws IOException {
    if (hasSharingViolation(
        file,
        WindowsHandle.GENERIC_READ,
        WindowsHandle.FILE_SHARE_ALL & ~WindowsHandle.FILE_SHARE_WRITE)) {
      return WriterState.OPEN;
    }
    return Win32.isOnNetworkDrive(file) ? WriterState.UNKNOWN : WriterState.CLOSED;
  }

  @Override
  public boolean isRenameBlocked(Path file) throws IOException {
    return hasSharingViolation(file, WindowsHandle.DELETE, WindowsHandle.FILE_SHARE_ALL);
  }

  @Override
  public Optional<String> findNameProblem(String name) {
    return WindowsNames.findProblem(name);
  }

  @Override
  public TreeWatch watchTree(Path root, Consumer<List<Watcher.Event>> listener) throws IOException {
    return WindowsTreeWatch.startWatch(root, listener);
  }

  private synchronized void recordFlush(FileStat stat) {
    flushedFiles.addLast(new FileState(stat));
    if (flushedFiles.size() > MAX_FLUSHED_FILE_COUNT) {
      flushedFiles.removeFirst();
    }
  }

  private synchronized boolean wasFlushed(FileStat stat) {
    return flushedFiles.contains(new FileState(stat));
  }

  private static void callRename(String function, Path... paths) throws IOException {
    Object[] arguments = Arrays.stream(paths).map(Win32::toLongPath).toArray();
    Result result = Win32.callFunction(function, arguments);
    for (Duration delay : RENAME_RETRY_DELAYS) {
      if (Win32.hasError(result, Win32.ERROR_SHARING_VIOLATION)) {
        LockSupport.parkNanos(delay.toNanos());
        result = Win32.callFunction(function, arguments);
      }
    }
    if (result.getIntValue() == 0) {
      throw Win32.createException(result.errorCode(), paths[0], paths[1]);
    }
  }

  private static boolean hasSharingViolation(Path file, long access, int shareMode)
      throws IOException {
    try (var _ = WindowsHandle.openEntry(file, access, shareMode)) {
      return false;
    } catch (Win32.SharingViolationException _) {
      return true;
    }
  }

  private static void setReadOnly(Path entry, boolean isReadOnly) throws IOException {
    Files.setAttribute(entry, "dos:readonly", isReadOnly, NOFOLLOW_LINKS);
  }

  private static boolean isFile(Path entry) throws IOException {
    return WindowsStat.readPath(entry).type() == FileStat.Type.FILE;
  }

  private static boolean isWritableFile(Path entry) throws IOException {
    FileStat stat = WindowsStat.readPath(entry);
    return stat.type() == FileStat.Type.FILE && !stat.permissions().isReadOnly();
  }
}
