package no.flette.cli.mount;

import static no.flette.cli.mount.ErrnoException.callLibc;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import no.flette.cli.api.Deadline;
import no.flette.core.PathKeys;
import no.flette.device.ondemand.AbsentEntries.AbsentEntry;
import org.cryptomator.jfuse.api.Stat;
import org.jspecify.annotations.Nullable;

/**
 * The working copy, with the absent entries wherever it has none. Every change is an ordinary
 * change of the working copy, which the daemon publishes. Paths are relative to the root.
 * Thread-safe.
 */
final class OverlayTree {
  private static final int O_CREAT = 0100;
  private static final int O_TRUNC = 01000;
  private static final int O_CLOEXEC = 02000000;

  /** The access mode, O_CREAT, O_EXCL, O_TRUNC, O_APPEND and O_SYNC. */
  private static final int FORWARDED_FLAGS = 03 | O_CREAT | 0200 | O_TRUNC | 02000 | 04010000;

  private static final int AT_FDCWD = -100;
  private static final int RENAME_NOREPLACE = 1;

  /** The kernel reports a close after the application's call has returned. */
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);

  /** libfuse renames an open file to such a name instead of deleting it. */
  private static final Pattern HIDDEN_NAME = Pattern.compile("\\.fuse_hidden[0-9a-f]{16}");

  private final Path root;
  private final FileStatus rootStatus;
  private final AbsentTree absent;
  private final OpenFiles openFiles = new OpenFiles();

  OverlayTree(Path root, AbsentTree absent) throws IOException {
    this.root = root;
    this.absent = absent;
    rootStatus = Objects.requireNonNull(FileStatus.readStatus(root));
  }

  /** Returns the path in the working copy, whether or not it exists. */
  Path getRealPath(String path) throws ErrnoException {
    if (path.indexOf('\uFFFD') >= 0) {
      throw new ErrnoException(ErrnoException.EILSEQ);
    } else if (PathKeys.isWithin(path, PathKeys.METADATA_DIRECTORY)) {
      throw new ErrnoException(ErrnoException.ENOENT);
    }
    return root.resolve(path);
  }

  FileStatus getStatus(String path) throws IOException {
    FileStatus current = isHidden(path) ? null : findStatus(path);
    FileStatus open =
        isHidden(path) || (current != null && Stat.S_ISREG.test(current.mode()))
            ? openFiles.findStatus(path)
            : null;
    FileStatus status = open != null ? open : current;
    if (status == null) {
      throw new ErrnoException(ErrnoException.ENOENT);
    }
    return status;
  }

  /** Fails without the daemon, because a partial listing would look like deleted files. */
  SortedSet<String> listNames(String directory) throws IOException {
    SortedSet<String> names = listRealNames(directory);
    names.addAll(absent.listNames(directory));
    // A file that was installed after the first listing is not absent any more.
    names.addAll(listRealNames(directory));
    names.removeIf(name -> PathKeys.joinPath(directory, name).equals(PathKeys.METADATA_DIRECTORY));
    return names;
  }

  String readLink(String path) throws IOException {
    AbsentEntry entry = isReal(path) ? null : absent.findEntry(path);
    return entry != null && entry.linkTarget() != null
        ? entry.linkTarget()
        : Files.readSymbolicLink(getRealPath(path)).toString();
  }

  boolean isReal(String path) throws IOException {
    return Files.exists(getRealPath(path), LinkOption.NOFOLLOW_LINKS);
  }

  /** Returns the path in the working copy, after its download if it is absent. */
  Path fetchPath(String path) throws IOException {
    if (!isReal(path)) {
      absent.fetchPath(path);
    }
    return getRealPath(path);
  }

  /** Returns the path in the working copy, at which an entry can then be created. */
  Path fetchParent(String path) throws IOException {
    fetchPath(PathKeys.getParent(path));
    return getRealPath(path);
  }

  static boolean isTruncating(int flags) {
    return (flags & O_TRUNC) != 0;
  }

  /** A truncated file is not fetched, so its save conflicts with the version that nobody saw. */
  int openFile(String path, int flags) throws IOException {
    return isTruncating(flags) && !isReal(path)
        ? createFile(path, flags | O_CREAT, getStatus(path).mode() & 0777)
        : openDescriptor(path, fetchPath(path), flags, 0);
  }

  int createFile(String path, int flags, int mode) throws IOException {
    return openDescriptor(path, fetchParent(path), flags, mode);
  }

  void closeDescriptor(int descriptor) throws IOException {
    openFiles.removeDescriptor(descriptor);
    callLibc("close", descriptor);
  }

  /** An absent file is fetched first, because a device deletes only the versions that it has. */
  void deleteFile(String path) throws IOException {
    if (!isHidden(path)) {
      callLibc("unlink", fetchPath(path));
      absent.clearCache();
    }
  }

  void deleteDirectory(String path) throws IOException {
    requireNoUnlistedEntry(path);
    callLibc("rmdir", fetchPath(path));
    absent.clearCache();
  }

  /** An absent file at {@code target} is not fetched, so the rename conflicts with it. */
  void renamePath(String source, String target, int flags) throws IOException {
    if ((flags & ~RENAME_NOREPLACE) != 0) {
      throw new ErrnoException(ErrnoException.EINVAL);
    } else if (isHidden(target)) {
      deleteFile(source);
      openFiles.followRename(source, target);
      return;
    }
    boolean isDirectory = getStatus(source).isDirectory();
    if (isDirectory) {
      requireNoUnlistedEntry(target);
      if (!absent.isSynced(target)) {
        // A move to the trash is a delete, and absent files cannot follow it.
        fetchTree(source);
      }
    }
    callLibc("renameat2", AT_FDCWD, fetchPath(source), AT_FDCWD, fetchParent(target), flags);
    openFiles.followRename(source, target);
    try {
      if (isDirectory) {
        absent.awaitRename(source);
      }
    } finally {
      absent.clearCache();
    }
  }

  private void fetchTree(String path) throws IOException {
    if (Files.isDirectory(fetchPath(path), LinkOption.NOFOLLOW_LINKS)) {
      for (String name : listNames(path)) {
        fetchTree(PathKeys.joinPath(path, name));
      }
    }
  }

  private int openDescriptor(String path, Path file, int flags, int mode) throws IOException {
    FileStatus real = FileStatus.readStatus(file, LinkOption.NOFOLLOW_LINKS);
    long inode = real == null ? 0 : real.inode();
    if (new Deadline(CLOSE_TIMEOUT).pollUntil(() -> !openFiles.hasOtherVersion(path, inode))) {
      int descriptor = callLibc("open", file, (flags & FORWARDED_FLAGS) | O_CLOEXEC, mode);
      if (openFiles.tryAddDescriptor(path, descriptor)) {
        return descriptor;
      }
      callLibc("close", descriptor);
    }
    throw new ErrnoException(ErrnoException.EBUSY);
  }

  /** Fails if {@code directory} has an absent entry, or a deleted file that is still open. */
  private void requireNoUnlistedEntry(String directory) throws IOException {
    if (!absent.listNames(directory).isEmpty()
        || !new Deadline(CLOSE_TIMEOUT).pollUntil(() -> !openFiles.hasFileWithin(directory))) {
      throw new ErrnoException(ErrnoException.ENOTEMPTY);
    }
  }

  private @Nullable FileStatus findStatus(String path) throws IOException {
    Path file = getRealPath(path);
    FileStatus real = FileStatus.readStatus(file, LinkOption.NOFOLLOW_LINKS);
    AbsentEntry entry = real != null ? null : absent.findEntry(path);
    if (entry != null) {
      return FileStatus.ofAbsentEntry(entry, rootStatus);
    }
    // A download may have ended before the daemon's answer.
    return real != null ? real : FileStatus.readStatus(file, LinkOption.NOFOLLOW_LINKS);
  }

  private SortedSet<String> listRealNames(String directory) throws IOException {
    try (Stream<Path> files = Files.list(getRealPath(directory))) {
      return files
          .map(file -> file.getFileName().toString())
          .collect(Collectors.toCollection(TreeSet::new));
    } catch (NoSuchFileException _) {
      return new TreeSet<>();
    }
  }

  private static boolean isHidden(String path) {
    return HIDDEN_NAME.matcher(PathKeys.getName(path)).matches();
  }
}
