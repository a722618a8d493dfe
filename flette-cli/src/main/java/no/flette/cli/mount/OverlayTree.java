package no.flette.cli.mount;

import static no.flette.cli.mount.ErrnoException.callLibc;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import no.flette.cli.api.Deadline;
import no.flette.core.CopyNames;
import no.flette.core.PathKeys;
import no.flette.device.ondemand.AbsentEntries.AbsentEntry;
import no.flette.device.ondemand.AbsentEntries.Lookup;
import no.flette.device.ondemand.AbsentEntries.RenameCheck;
import no.flette.platform.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The working copy, with the absent entries wherever it has none. Every change is an ordinary
 * change of the working copy, which the daemon publishes. Paths are relative to the root.
 * Thread-safe.
 */
final class OverlayTree {
  private static final int O_WRONLY = 01;
  private static final int ACCESS_MODE_MASK = 03;
  private static final int O_CREAT = 0100;
  private static final int O_TRUNC = 01000;

  /**
   * The access mode, O_CREAT, O_EXCL and O_SYNC. A truncation must follow the locks. With O_APPEND,
   * {@code pwrite} would also append the pages of a mapping.
   */
  private static final int FORWARDED_FLAGS = ACCESS_MODE_MASK | O_CREAT | 0200 | 04010000;

  /** Only the superuser can truncate a read-only file, whose mode may be that of a claim. */
  private static final int OWNER_WRITE = 0200;

  private static final int AT_FDCWD = -100;
  private static final int AT_SYMLINK_NOFOLLOW = 0x100;
  private static final int RENAME_NOREPLACE = 1;

  /** A colleague may add files during the download of a tree, and a command may free some. */
  private static final int MAX_FETCH_PASS_COUNT = 4;

  /** The kernel reports a close after the application's call has returned. */
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);

  interface DescriptorCall {
    int execute() throws IOException;
  }

  private final Path root;
  private final FileStatus rootStatus;
  private final AbsentTree absent;
  private final HiddenFiles hiddenFiles;
  private final Consumer<String> reportError;
  private final OpenFiles openFiles = new OpenFiles();
  private final FileLocks locks = new FileLocks();
  private final UnreadFiles unreadFiles = new UnreadFiles();
  private final UnreadBackups unreadBackups;

  /** The absent links that an application has read, which takes no download. */
  private final Set<AbsentEntry> readLinks = ConcurrentHashMap.newKeySet();

  /** The former paths of the versions that an open file hides, and that were renamed to backups. */
  private final Map<Long, String> documentPathsByBackupInode = new ConcurrentHashMap<>();

  OverlayTree(Path root, AbsentTree absent, HiddenFiles hiddenFiles, Consumer<String> reportError)
      throws IOException {
    this.root = root;
    this.absent = absent;
    this.unreadBackups = new UnreadBackups(absent);
    this.hiddenFiles = hiddenFiles;
    this.reportError = reportError;
    rootStatus = Objects.requireNonNull(FileStatus.readStatus(root));
  }

  /** Returns the path in the working copy, whether or not it exists. */
  Path getRealPath(String path) throws ErrnoException {
    if (PathKeys.isWithin(path, PathKeys.METADATA_DIRECTORY)) {
      throw new ErrnoException(ErrnoException.ENOENT);
    } else if (PathKeys.getName(path).getBytes(StandardCharsets.UTF_8).length
        > CopyNames.MAX_NAME_BYTES) {
      throw new ErrnoException(ErrnoException.ENAMETOOLONG);
    }
    return root.resolve(path);
  }

  /** The kernel asks by path for {@code fstat} too, so an open file has precedence. */
  FileStatus getStatus(String path) throws IOException {
    hiddenFiles.observeLookup(path);
    FileStatus open = openFiles.findStatus(path);
    FileStatus real = HiddenFiles.isHidden(path) ? null : findRealStatus(path);
    if (open != null && (real == null || real.isFile())) {
      if (real != null && real.inode() != open.inode() && !real.hasSizeAndTimeOf(open)) {
        unreadFiles.addFile(real);
      }
      return open;
    }
    FileStatus status = real != null || HiddenFiles.isHidden(path) ? real : findAbsentStatus(path);
    if (status == null) {
      throw new ErrnoException(ErrnoException.ENOENT);
    }
    return status.withDirectoryConstants(rootStatus);
  }

  /** Fails without the daemon, because a partial listing would look like deleted files. */
  SortedSet<String> listNames(String directory) throws IOException {
    hiddenFiles.endSystemCall();
    SortedSet<String> names = listRealNames(directory);
    names.addAll(absent.listNames(directory));
    // A file that was installed after the first listing is not absent any more.
    names.addAll(listRealNames(directory));
    names.removeIf(name -> PathKeys.joinPath(directory, name).equals(PathKeys.METADATA_DIRECTORY));
    return names;
  }

  void applyPendingDeletes() throws IOException {
    hiddenFiles.endSystemCall();
  }

  String readLink(String path) throws IOException {
    AbsentEntry entry = isReal(path) ? null : absent.findEntry(path);
    if (entry != null && entry.linkTarget() != null) {
      readLinks.add(entry);
      return entry.linkTarget();
    }
    return Files.readSymbolicLink(getRealPath(path)).toString();
  }

  boolean isReal(String path) throws IOException {
    return Files.exists(getRealPath(path), LinkOption.NOFOLLOW_LINKS);
  }

  /** Returns the path in the working copy, after its download if it is absent. */
  Path fetchPath(String path) throws IOException {
    if (!isReal(path)) {
      Lookup lookup = absent.lookUpPath(path);
      AbsentEntry entry = lookup.entry();
      if (entry == null && !isReal(path)) {
        throw new ErrnoException(ErrnoException.ENOENT);
      }
      absent.fetchPath(path);
      FileStatus real = findRealStatus(path);
      if (real != null
          && !(entry != null
              && lookup.isEvicted()
              && real.hasSizeAndTimeOf(FileStatus.ofAbsentEntry(entry, rootStatus)))) {
        unreadFiles.addFile(real);
      }
    }
    return getRealPath(path);
  }

  /** Returns the path in the working copy, at which an entry can then be created. */
  Path fetchParent(String path) throws IOException {
    if (PathKeys.getName(path).indexOf('\uFFFD') >= 0 && findStatus(path) == null) {
      // jfuse decodes every invalid byte to this character.
      throw new ErrnoException(ErrnoException.EILSEQ);
    }
    fetchPath(PathKeys.getParent(path));
    return getRealPath(path);
  }

  /** A truncated file is not fetched, so its save conflicts with the version that nobody saw. */
  int openFile(String path, int flags) throws IOException {
    return (flags & O_TRUNC) != 0 && !isReal(path)
        ? createFile(path, flags | O_CREAT, (getStatus(path).mode() & 0777) | OWNER_WRITE)
        : openDescriptor(path, fetchPath(path), flags, 0);
  }

  int createFile(String path, int flags, int mode) throws IOException {
    return openDescriptor(path, fetchParent(path), flags, mode);
  }

  void recordRead(int descriptor) {
    long inode = openFiles.getInode(descriptor);
    unreadFiles.removeInode(inode);
    try {
      unreadBackups.removeBackup(inode);
    } catch (IOException error) {
      // The read needs no daemon, and a conflict keeps both versions.
      reportError.accept(Errors.describeError(error));
    }
  }

  /**
   * Runs {@code write}, which changes no byte before {@code offset}. An append replaces nothing, so
   * an unread file stays so.
   */
  int writeDescriptor(String path, int descriptor, long offset, DescriptorCall write)
      throws IOException {
    long inode = openFiles.getInode(descriptor);
    if (!unreadFiles.containsInode(inode)) {
      return write.execute();
    }
    FileStatus before = FileStatus.readDescriptor(descriptor);
    if (offset < before.size()) {
      protectUnreadVersion(path);
      unreadFiles.removeInode(inode);
    }
    int result = write.execute();
    unreadFiles.followChange(before, FileStatus.readDescriptor(descriptor));
    return result;
  }

  int setMode(String path, int mode) throws IOException {
    return HiddenFiles.isHidden(path)
        ? openFiles.callWithDescriptor(path, "fchmod", mode)
        : callLibc("chmod", fetchPath(path), mode);
  }

  int setOwner(String path, int userId, int groupId) throws IOException {
    return HiddenFiles.isHidden(path)
        ? openFiles.callWithDescriptor(path, "fchown", userId, groupId)
        : callLibc("lchown", fetchPath(path), userId, groupId);
  }

  /** A file that no application has read stays so with the new {@code times}. */
  void setTimes(String path, MemorySegment times) throws IOException {
    if (HiddenFiles.isHidden(path)) {
      openFiles.callWithDescriptor(path, "futimens", times);
      return;
    }
    Path file = fetchPath(path);
    FileStatus before = findRealStatus(path);
    callLibc("utimensat", AT_FDCWD, file, times, AT_SYMLINK_NOFOLLOW);
    FileStatus after = findRealStatus(path);
    if (before != null && after != null) {
      unreadFiles.followChange(before, after);
    }
  }

  void truncateFile(String path, long size) throws IOException {
    int descriptor = openFile(path, O_WRONLY);
    try {
      truncateDescriptor(path, descriptor, size);
    } finally {
      closeDescriptor(descriptor);
    }
  }

  void truncateDescriptor(String path, int descriptor, long size) throws IOException {
    FileStatus before = FileStatus.readDescriptor(descriptor);
    if (size < before.size()) {
      protectUnreadVersion(path);
    }
    callLibc("ftruncate", descriptor, size);
    if (size >= before.size()) {
      unreadFiles.followChange(before, FileStatus.readDescriptor(descriptor));
    }
  }

  int closeDescriptor(int descriptor) throws IOException {
    locks.removeWriter(openFiles.getInode(descriptor), descriptor);
    openFiles.removeDescriptor(descriptor);
    return callLibc("close", descriptor);
  }

  /** An absent file is fetched first, because a device deletes only the versions that it has. */
  void deleteFile(String path) throws IOException {
    if (HiddenFiles.isHidden(path)) {
      hiddenFiles.deleteFile(path);
      return;
    }
    Path file = fetchPath(path);
    prepareDelete(path);
    callLibc("unlink", file);
    absent.clearCache();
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
    } else if (HiddenFiles.isHidden(target)) {
      hideOpenFile(source, target);
      return;
    }
    hiddenFiles.restoreTarget(getRealPath(target));
    boolean isDirectory = getStatus(source).isDirectory();
    if (isDirectory) {
      requireNoUnlistedEntry(target);
      fetchUnmovableTree(source, target);
    }
    AbsentEntry replaced =
        readLinks.isEmpty() || isReal(target) ? null : absent.lookUpPath(target).entry();
    Path targetFile =
        replaced != null && readLinks.contains(replaced) ? fetchPath(target) : fetchParent(target);
    Path sourceFile = fetchPath(source);
    // A save may begin by renaming the document to a backup.
    FileStatus moved = findRealStatus(source);
    if (moved != null && hasOtherVersion(source)) {
      absent.markUnseen(source);
      if (!PathKeys.getExtension(source).equals(PathKeys.getExtension(target))) {
        documentPathsByBackupInode.put(moved.inode(), source);
      }
    } else if (moved != null && unreadFiles.containsFile(moved)) {
      unreadBackups.prepareRename(moved.inode(), source, target);
    }
    protectUnreadVersion(target);
    callLibc("renameat2", AT_FDCWD, sourceFile, AT_FDCWD, targetFile, flags);
    openFiles.followRename(source, target);
    absent.clearCache();
    if (isDirectory) {
      awaitRename(source, target);
    }
  }

  /** Deletes only the version that is open. A later one stays, since no application has seen it. */
  private void hideOpenFile(String path, String hiddenPath) throws IOException {
    FileStatus open = openFiles.findStatus(path);
    FileStatus current = findStatus(path);
    if (current != null && (open == null || isReal(path) || open.hasSizeAndTimeOf(current))) {
      Path file = fetchPath(path);
      FileStatus real = findRealStatus(path);
      String documentPath = real == null ? null : documentPathsByBackupInode.remove(real.inode());
      // After a save, the conflict has the version in its backup.
      if (hasOtherVersion(path) && (documentPath == null || !isReal(documentPath))) {
        unreadFiles.addFile(current);
      } else if (real != null) {
        prepareDelete(path);
        hiddenFiles.hideFile(path, file, real.inode(), hiddenPath);
      }
    }
    openFiles.followRename(path, hiddenPath);
    absent.clearCache();
  }

  /** A save may follow, which could not create its file while the daemon does not answer. */
  private void prepareDelete(String path) throws IOException {
    var _ = absent.lookUpPath(path);
    FileStatus real = findRealStatus(path);
    String documentPath = real == null ? null : unreadBackups.recordDelete(real.inode());
    // A mark of the backup would wait for the capture of its rename, which ends the document's
    // mark.
    if (documentPath == null || isReal(documentPath) || !absent.lookUpPath(documentPath).hasRow()) {
      protectUnreadVersion(path);
    }
  }

  /** Call before a change that may be part of a save over the real file at {@code path}. */
  private void protectUnreadVersion(String path) throws IOException {
    FileStatus real = findRealStatus(path);
    if (real != null && (unreadFiles.containsFile(real) || hasOtherVersion(path))) {
      absent.markUnseen(path);
    }
  }

  private boolean hasOtherVersion(String path) throws IOException {
    FileStatus real = findRealStatus(path);
    return real != null && openFiles.hasOtherVersion(path, getRealPath(path), real);
  }

  /**
   * Absent entries follow only a rename that the daemon captures as one: to a synced name that is
   * not in use. A move to the trash is a delete.
   */
  private void fetchUnmovableTree(String source, String target) throws IOException {
    RenameCheck check = absent.checkRename(source, target);
    if (!check.hasAbsentEntries()
        || (check.canFollow() && findStatus(target) == null && absent.awaitRemoval(target))) {
      return;
    }
    for (int passCount = 0; absent.checkRename(source, target).hasAbsentEntries(); passCount++) {
      if (passCount == MAX_FETCH_PASS_COUNT) {
        throw new IOException(
            "its files do not stay on this device; pin it before the move to '%s'"
                .formatted(target));
      }
      fetchTree(source);
    }
  }

  private void fetchTree(String path) throws IOException {
    if (Files.isDirectory(fetchPath(path), LinkOption.NOFOLLOW_LINKS)) {
      for (String name : listNames(path)) {
        fetchTree(PathKeys.joinPath(path, name));
      }
    }
  }

  /**
   * Keeps later changes of either name from being captured with this rename. It has taken effect,
   * so it cannot fail any more, and the daemon lists {@code target} only once that is complete.
   */
  private void awaitRename(String source, String target) {
    try {
      if (absent.awaitRemoval(source)) {
        absent.listNames(target);
      }
    } catch (IOException error) {
      reportError.accept("/%s: %s".formatted(target, Errors.describeError(error)));
    } finally {
      absent.clearCache();
    }
  }

  /** The readers of {@code path} see a save in place, as they do in any file system. */
  private int openDescriptor(String path, Path file, int flags, int mode) throws IOException {
    FileStatus real = findRealStatus(path);
    long inode = real == null ? 0 : real.inode();
    boolean isWritable = (flags & ACCESS_MODE_MASK) != 0;
    boolean isTruncating = isWritable && (flags & O_TRUNC) != 0;
    boolean redirectsReaders =
        isTruncating || (!openFiles.canOpen(path, inode, false) && !hasOtherVersion(path));
    if (!new Deadline(CLOSE_TIMEOUT)
        .pollUntil(() -> openFiles.canOpen(path, inode, redirectsReaders))) {
      throw new ErrnoException(ErrnoException.EBUSY);
    }
    int descriptor = callLibc("open", file, (flags & FORWARDED_FLAGS) | OpenFiles.O_CLOEXEC, mode);
    long openedInode = 0;
    try {
      openedInode = FileStatus.readDescriptor(descriptor).inode();
      if (isWritable) {
        locks.addWriter(openedInode, descriptor);
      }
      if (isTruncating) {
        truncateDescriptor(path, descriptor, 0);
      }
      // An install may have replaced the file since its comparison.
      boolean isCompared = isTruncating || real == null || openedInode == inode;
      if (!openFiles.tryAddDescriptor(
          path, descriptor, isWritable, redirectsReaders && isCompared)) {
        throw new ErrnoException(ErrnoException.EBUSY);
      }
      return descriptor;
    } catch (IOException error) {
      locks.removeWriter(openedInode, descriptor);
      callLibc("close", descriptor);
      throw error;
    }
  }

  /** Fails if {@code directory} has an absent entry, or a deleted file that is still open. */
  private void requireNoUnlistedEntry(String directory) throws IOException {
    if (!absent.listNames(directory).isEmpty()
        || !new Deadline(CLOSE_TIMEOUT).pollUntil(() -> !openFiles.hasFileWithin(directory))) {
      throw new ErrnoException(ErrnoException.ENOTEMPTY);
    }
  }

  private @Nullable FileStatus findStatus(String path) throws IOException {
    FileStatus real = findRealStatus(path);
    return real != null ? real : findAbsentStatus(path);
  }

  private @Nullable FileStatus findRealStatus(String path) throws IOException {
    return FileStatus.readStatus(getRealPath(path), LinkOption.NOFOLLOW_LINKS);
  }

  private @Nullable FileStatus findAbsentStatus(String path) throws IOException {
    AbsentEntry entry = absent.findEntry(path);
    // A download may have ended before the daemon's answer.
    return entry != null ? FileStatus.ofAbsentEntry(entry, rootStatus) : findRealStatus(path);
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
}
