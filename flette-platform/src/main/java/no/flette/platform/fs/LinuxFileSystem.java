package no.flette.platform.fs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.platform.fs.LinuxFileHandle.Read;
import org.jspecify.annotations.Nullable;

/**
 * A directory tree on Linux. Each operation opens a directory with {@code RESOLVE_NO_SYMLINKS} and
 * acts on one name in it, so a link that appears concurrently cannot redirect it.
 */
final class LinuxFileSystem implements FileSystem {
  private static final int AT_REMOVEDIR = 0x200;
  private static final int F_SETFL = 4;
  private static final int O_NOATIME = 01000000;
  private static final int F_SETSIG = 10;
  private static final int F_SETLEASE = 1024;
  private static final int F_RDLCK = 0;
  private static final int F_UNLCK = 2;
  private static final int SIGURG = 23;

  private final LinuxRoot root;

  LinuxFileSystem(String canonicalRoot) {
    root = new LinuxRoot(canonicalRoot);
  }

  @Override
  public @Nullable FileStat statPath(String path) throws IOException {
    if (path.isEmpty()) {
      Statx entry = root.statEntry(path);
      return entry == null ? null : entry.toFileStat(false);
    }
    try (var parent = Descriptor.openIfPresent(root.resolveParent(path), Descriptor.LIST_FLAGS)) {
      Statx entry = parent == null ? null : parent.statChild(PathKeys.getName(path));
      if (parent == null || entry == null) {
        return null;
      }
      LinuxRoot.Mount mount = root.getMount(entry);
      boolean isMountPoint = !mount.containsEntry(entry);
      boolean canFoldNames = isMountPoint || mount.canFoldNames() || parent.hasCasefoldFlag();
      if (canFoldNames && !LinuxSpelling.isExact(root, path)) {
        return null;
      }
      return entry.toFileStat(isMountPoint);
    }
  }

  @Override
  public List<DirectoryEntry> listDirectory(String path) throws IOException {
    List<DirectoryEntry> entries = new ArrayList<>();
    try (Descriptor directory = root.openPath(path, Descriptor.LIST_FLAGS)) {
      for (byte[] encodedName : directory.readNames()) {
        DirectoryEntry entry = readEntry(directory, encodedName);
        if (entry != null) {
          entries.add(entry);
        }
      }
    }
    entries.sort(Comparator.comparing(DirectoryEntry::name));
    return entries;
  }

  @Override
  public List<String> listNames(String path) throws IOException {
    try (Descriptor directory = root.openPath(path, Descriptor.LIST_FLAGS)) {
      return directory.readNames().stream()
          .map(name -> new String(name, StandardCharsets.UTF_8))
          .toList();
    }
  }

  @Override
  public long readTreeChangeNanos(String directory, String listedName) throws IOException {
    try (Descriptor parent = root.openPath(directory, Descriptor.LIST_FLAGS)) {
      return LinuxTreeTimes.readChangeNanos(parent, listedName);
    }
  }

  @Override
  public FileHandle openFile(String path, OpenMode mode) throws IOException {
    if (mode == OpenMode.CREATE_NEW) {
      return new LinuxFileHandle(
          root, root.openPath(path, Descriptor.CREATE_FLAGS), Read::readBytes);
    }
    int flags = mode == OpenMode.READ ? Descriptor.READ_FLAGS : Descriptor.READ_WRITE_FLAGS;
    Descriptor file = root.openPath(path, flags);
    try {
      if (file.getStat().getType() != FileStat.Type.FILE) {
        throw FileErrors.createNotRegularFile(file.path());
      }
      // The access time shows another process's mapping or copy. This fails for another user's
      // file.
      Syscall.FCNTL.invoke(file.number(), F_SETFL, O_NOATIME | Descriptor.O_NONBLOCK);
      return new LinuxFileHandle(
          root, file, read -> root.runOwnCall(ReadMonitor.Kind.READ, path, read::readBytes));
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  @Override
  public String readSymlink(String path) throws IOException {
    NativeBuffers.Region buffer = NativeBuffers.getForThread().secondPath;
    long length =
        callInParent(
            path,
            (directory, name) ->
                Syscall.READLINKAT.invoke(
                    directory, name, buffer.address(), NativeBuffers.MAX_PATH_BYTES));
    String target = PathRules.decodeUtf8(buffer.getStringBytes(0, (int) length));
    if (target == null) {
      throw new InvalidLinkTargetException(root.resolvePath(path));
    }
    return target;
  }

  @Override
  public void createSymlink(String path, String target) throws IOException {
    PathRules.checkSymlinkTarget(path, target);
    long targetAddress = NativeBuffers.getForThread().secondPath.putString(target);
    callInParent(
        path, (directory, name) -> Syscall.SYMLINKAT.invoke(targetAddress, directory, name));
  }

  @Override
  public void createDirectory(String path) throws IOException {
    changeEntry(path, (directory, name) -> Syscall.MKDIRAT.invoke(directory, name, 0777));
  }

  @Override
  public void renamePath(String source, String target) throws IOException {
    LinuxWriteAccess.runChange(
        root, List.of(source, target), () -> LinuxRenames.renameEntry(root, source, target));
  }

  @Override
  public void replaceFile(String source, String target, String displaced) throws IOException {
    LinuxWriteAccess.runChange(
        root, List.of(target), () -> LinuxRenames.replaceEntry(root, source, target, displaced));
  }

  @Override
  public void setOwnerWritable(String path, boolean isWritable) throws IOException {
    try (Descriptor file = root.openPath(path, Descriptor.READ_FLAGS)) {
      LinuxAccess.setOwnerWritable(file, isWritable);
    }
  }

  @Override
  public void setPermissions(String path, Permissions permissions) throws IOException {
    try (Descriptor entry = root.openPath(path, Descriptor.READ_FLAGS)) {
      LinuxAccess.setPermissions(entry, permissions);
    }
  }

  @Override
  public void inheritAccess(String source, String target, Permissions permissions)
      throws IOException {
    LinuxAccess.inheritAccess(root, source, target, permissions);
  }

  @Override
  public boolean hasInheritableAccess(String directory) throws IOException {
    try (Descriptor entry = root.openIfPresent(directory, Descriptor.LOOKUP_FLAGS)) {
      return entry == null || LinuxAccess.hasInheritableAccess(entry);
    }
  }

  @Override
  public void makePrivate(String directory) throws IOException {
    try (Descriptor entry = root.openPath(directory, Descriptor.LIST_FLAGS)) {
      LinuxAccess.makePrivate(entry);
    }
  }

  @Override
  public void deleteFile(String path) throws IOException {
    changeEntry(path, (directory, name) -> Syscall.UNLINKAT.invoke(directory, name, 0));
  }

  @Override
  public void createHardLink(String path, String linkPath) throws IOException {
    try (Descriptor parent = root.openParent(path);
        Descriptor linkParent = root.openParent(linkPath)) {
      NativeBuffers buffers = NativeBuffers.getForThread();
      Errno.checkResult(
          Syscall.LINKAT.invoke(
              parent.number(),
              buffers.firstPath.putString(PathKeys.getName(path)),
              linkParent.number(),
              buffers.secondPath.putString(PathKeys.getName(linkPath)),
              0),
          linkParent.getChildPath(PathKeys.getName(linkPath)));
    }
  }

  @Override
  public void deleteDirectory(String path) throws IOException {
    changeEntry(path, (directory, name) -> Syscall.UNLINKAT.invoke(directory, name, AT_REMOVEDIR));
  }

  @Override
  public void syncPaths(Collection<String> paths) throws IOException {
    LinuxSync.syncPaths(root, paths);
  }

  /**
   * The kernel refuses a read lease on a file that is open for writing. It also refuses, with
   * another error, a lease on another user's file.
   */
  @Override
  public WriterState probeWriters(String path) throws IOException {
    try (Descriptor file = root.openIfPresent(path, Descriptor.READ_FLAGS)) {
      if (file == null) {
        if (root.statEntry(path) == null) {
          throw Errno.createException(-Errno.ENOENT, root.resolvePath(path), null);
        }
        return WriterState.CLOSED;
      }
      if (!root.getMount().type().hasReliableLeases()) {
        return WriterState.UNKNOWN;
      }
      // A writer that opens the file during the lease raises a signal. The default, SIGIO, would
      // terminate the process; SIGURG is ignored.
      file.checkResult(Syscall.FCNTL.invoke(file.number(), F_SETSIG, SIGURG));
      long result = Syscall.FCNTL.invoke(file.number(), F_SETLEASE, F_RDLCK);
      if (result == 0) {
        Syscall.FCNTL.invoke(file.number(), F_SETLEASE, F_UNLCK);
        return root.getMount().type().isLocal() ? WriterState.CLOSED : WriterState.UNKNOWN;
      }
      return result == -Errno.EAGAIN ? WriterState.OPEN : WriterState.UNKNOWN;
    }
  }

  /** FUSE or an unknown type is local only on a block device, whose major number is not 0. */
  @Override
  public boolean isNetworkDrive() throws IOException {
    LinuxRoot.Mount mount = root.getMount();
    int majorNumber = (int) mount.device();
    return mount.type().isNetwork() || (!mount.type().isLocal() && majorNumber == 0);
  }

  @Override
  public Set<String> selectClosedFiles(Collection<String> paths) throws IOException {
    Set<String> closedPaths = new HashSet<>();
    boolean isLocal = root.getMount().type().isLocal();
    Set<Integer> otherUserIds = isLocal ? Set.of() : LinuxDescriptors.listOtherUsers();
    for (String path : paths) {
      Statx entry = root.statEntry(path);
      if (entry == null
          || LinuxDescriptors.isWritableByAny(otherUserIds, entry.userId(), entry.mode())) {
        continue;
      }
      WriterState writers = probeWriters(path);
      if (writers == WriterState.CLOSED || (writers == WriterState.UNKNOWN && !isLocal)) {
        closedPaths.add(path);
      }
    }
    if (!isLocal) {
      // A process can map a file and then close it, so the mappings are listed last.
      closedPaths.removeAll(LinuxDescriptors.listFilesBelow(root.getPath()));
      closedPaths.removeAll(listMappedFiles(Duration.ZERO));
    }
    return closedPaths;
  }

  @Override
  public Optional<String> findNameProblem(String name) {
    return hasWindowsNames()
        ? PathRules.findSyntaxProblem(name).or(() -> WindowsNames.findProblem(name))
        : PathRules.findPosixNameProblem(name);
  }

  @Override
  public long readAccessMillis(String path) throws IOException {
    return Files.readAttributes(
            Path.of(getRootPath(), path), BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS)
        .lastAccessTime()
        .toMillis();
  }

  @Override
  public long readBirthNanos(String path) throws IOException {
    // Closing a descriptor would release all of this process's POSIX locks on the file.
    Statx entry = root.statEntry(path);
    if (entry == null) {
      throw Errno.createException(-Errno.ENOENT, root.resolvePath(path), null);
    }
    return entry.birthNanos();
  }

  @Override
  public boolean hasRestrictedAccess(String path) throws IOException {
    return LinuxAccess.hasRestrictedAccess(root, path);
  }

  @Override
  public boolean hasEqualAccess(String firstPath, String secondPath) throws IOException {
    return LinuxAccess.hasEqualAccess(root, firstPath, secondPath);
  }

  /** Also with {@code relatime}, the first read after a change sets the access time. */
  @Override
  public boolean mayBeReadSinceChange(String path) throws IOException {
    FileStat stat = statPath(path);
    return stat == null
        || !root.getMount().type().hasAccessTimes()
        || readAccessMillis(path) >= TimeUnit.NANOSECONDS.toMillis(stat.changeNanos());
  }

  /** The access time of an unread file is its birth time. */
  @Override
  public boolean showsReadOfVersion(String path, long assignedNanos, long versionNanos)
      throws IOException {
    FileStat stat = statPath(path);
    long birthMillis = TimeUnit.NANOSECONDS.toMillis(readBirthNanos(path));
    long accessMillis = readAccessMillis(path);
    return stat != null
        && birthMillis != 0
        && accessMillis > birthMillis
        && (stat.modifiedNanos() == versionNanos
            || accessMillis < TimeUnit.NANOSECONDS.toMillis(stat.modifiedNanos()));
  }

  @Override
  public String getRootPath() {
    return root.getPath();
  }

  @Override
  public long getUsableBytes() throws IOException {
    try (Descriptor directory = root.openPath("", Descriptor.LOOKUP_FLAGS)) {
      return Statfs.readDescriptor(directory).usableBytes();
    }
  }

  @Override
  public Watcher createWatcher(Scheduler scheduler, Consumer<List<Watcher.Event>> listener)
      throws IOException {
    return InotifyWatcher.startWatcher(root, new EventBatcher(scheduler, listener));
  }

  @Override
  public ReadMonitor createReadMonitor(
      Scheduler scheduler, Predicate<String> pathFilter, Consumer<ReadMonitor.Event> listener) {
    var monitor = new InotifyReadMonitor(root, scheduler, pathFilter, listener);
    root.setReadMonitor(monitor);
    return monitor;
  }

  @Override
  public Set<String> listMappedFiles(Duration maxAge) throws IOException {
    return LinuxMappings.listFilesBelow(root.resolvePath(""), maxAge);
  }

  private boolean hasWindowsNames() {
    try {
      return root.getMount().type().hasWindowsNames();
    } catch (IOException _) {
      // The root is unreadable, which the next operation on the name reports.
      return false;
    }
  }

  /** Returns null if the entry was deleted after its name was listed. */
  private @Nullable DirectoryEntry readEntry(Descriptor directory, byte[] encodedName) {
    String name = PathRules.decodeUtf8(encodedName);
    try {
      Statx entry = Statx.readEntry(directory.number(), encodedName, directory.path());
      if (entry == null) {
        return null;
      }
      return name == null
          ? new DirectoryEntry(new String(encodedName, UTF_8), null, entry.changeNanos())
          : new DirectoryEntry(name, root.toFileStat(entry));
    } catch (IOException _) {
      return new DirectoryEntry(new String(encodedName, UTF_8), null);
    }
  }

  private void changeEntry(String path, EntryCall call) throws IOException {
    LinuxWriteAccess.runChange(root, List.of(path), () -> callInParent(path, call));
  }

  private long callInParent(String path, EntryCall call) throws IOException {
    String name = PathKeys.getName(path);
    try (Descriptor parent = root.openParent(path)) {
      long nameAddress = NativeBuffers.getForThread().firstPath.putString(name);
      return Errno.checkResult(
          call.invoke(parent.number(), nameAddress), parent.getChildPath(name));
    }
  }

  /** A system call on one name in an open directory. */
  private interface EntryCall {
    long invoke(int directory, long nameAddress);
  }
}
