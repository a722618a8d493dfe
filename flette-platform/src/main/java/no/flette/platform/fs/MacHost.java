package no.flette.platform.fs;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static no.flette.platform.fs.TemporaryWriteAccess.OWNER_WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import no.flette.core.Permissions;
import no.flette.platform.os.NativeLibrary;
import no.flette.platform.os.NativeLibrary.Result;
import org.jspecify.annotations.Nullable;

/** The macOS operations of {@link NioFileSystem}. Tests subclass it to run it on Linux. */
class MacHost implements NioHost {
  static final NativeLibrary LIBC = NativeLibrary.loadLibc();
  static final int RENAME_SWAP = 0x2;
  static final int RENAME_EXCL = 0x4;
  static final int EBUSY = 16;
  static final int ENOTSUP = 45;

  /** O_RDONLY, O_NONBLOCK and O_NOFOLLOW. */
  private static final int SYNC_OPEN_FLAGS = 0x4 | 0x100;

  private static final int O_EVTONLY = 0x8000;
  private static final int IOPOL_TYPE_VFS_ATIME_UPDATES = 2;
  private static final int IOPOL_SCOPE_THREAD = 1;
  private static final int IOPOL_ATIME_UPDATES_DEFAULT = 0;
  private static final int IOPOL_ATIME_UPDATES_OFF = 1;
  private static final int ACL_TYPE_EXTENDED = 0x100;
  private static final int GROUP_AND_OTHER_WRITE = 022;
  private static final int UMASK = readUmask();
  private static final int MAX_NAME_UTF16_UNITS = 255;

  private final WriterTable writers =
      new WriterTable(this::listWrittenFiles, System::currentTimeMillis);

  @Override
  public FileStat readStat(Path root, Path path) throws IOException {
    Map<String, Object> attributes =
        Files.readAttributes(
            path, "unix:mode,size,lastModifiedTime,ctime,ino,dev,nlink", NOFOLLOW_LINKS);
    int mode = (int) getAttribute(attributes, "mode");
    FileStat.Type type = PosixModes.getType(mode);
    return new FileStat(
        type,
        (long) getAttribute(attributes, "size"),
        ((FileTime) getAttribute(attributes, "lastModifiedTime")).to(TimeUnit.NANOSECONDS),
        ((FileTime) getAttribute(attributes, "ctime")).to(TimeUnit.NANOSECONDS),
        (long) getAttribute(attributes, "ino"),
        PosixModes.getPermissions(mode),
        type == FileStat.Type.DIRECTORY
            && !Files.getAttribute(root, "unix:dev").equals(attributes.get("dev")),
        (int) getAttribute(attributes, "nlink"),
        0);
  }

  @Override
  public void setPermissions(Path entry, Permissions permissions) throws IOException {
    writeMode(entry, PosixModes.applyPermissions(readMode(entry), permissions, UMASK));
  }

  @Override
  public void setOwnerWritable(Path file, boolean isWritable) throws IOException {
    writeMode(file, PosixModes.applyOwnerWritable(readMode(file), isWritable));
  }

  /** A new entry always has the group of its directory on macOS. */
  @Override
  public void inheritAccess(Path source, Path target, Permissions permissions) throws IOException {
    int mode = readMode(source);
    Path model = target.resolveSibling("");
    if (Files.exists(target, NOFOLLOW_LINKS)
        && PosixModes.inheritsFromFile(mode, readMode(target), permissions)) {
      model = target;
      mode = PosixModes.getInheritedMode(readMode(target));
    }
    // An owner-only mode does not limit a list, so the old entry's list applies in any case.
    FileStat.Type type = PosixModes.getType(mode);
    MacAcl acl =
        Files.exists(target, NOFOLLOW_LINKS) && PosixModes.getType(readMode(target)) == type
            ? readAcl(target)
            : readAcl(target.resolveSibling("")).deriveChildAcl(type == FileStat.Type.DIRECTORY);
    if (!acl.equals(readAcl(source))) {
      writeAcl(source, acl);
    }
    Object groupId = Files.getAttribute(model, "unix:gid", NOFOLLOW_LINKS);
    if (!groupId.equals(Files.getAttribute(source, "unix:gid", NOFOLLOW_LINKS))
        && LIBC.callFunction("lchown", source, -1, groupId).getIntValue() < 0) {
      mode = PosixModes.restrictGroup(mode);
    }
    writeMode(source, PosixModes.applyPermissions(mode, permissions, 077));
  }

  /** Ignores a failure: SMB has no modes, and only its owner may change a directory. */
  @Override
  public boolean hasRestrictedAccess(Path entry) throws IOException {
    boolean hasDefaultGroup =
        Files.getAttribute(entry, "unix:gid", NOFOLLOW_LINKS)
            .equals(Files.getAttribute(entry.resolveSibling(""), "unix:gid", NOFOLLOW_LINKS));
    return PosixModes.isRestricted(readMode(entry), UMASK, hasDefaultGroup);
  }

  @Override
  public boolean hasEqualAccess(Path first, Path second) throws IOException {
    return PosixModes.haveEqualSharedRights(readMode(first), readMode(second))
        && Files.getAttribute(first, "unix:gid", NOFOLLOW_LINKS)
            .equals(Files.getAttribute(second, "unix:gid", NOFOLLOW_LINKS));
  }

  @Override
  public void makePrivate(Path directory) {
    LIBC.callFunction("chmod", directory, 0700);
  }

  @Override
  public void createDirectory(Path directory) throws IOException {
    runChange(List.of(directory), () -> NioHost.super.createDirectory(directory));
  }

  @Override
  public void deleteEntry(Path entry) throws IOException {
    runChange(List.of(entry), () -> NioHost.super.deleteEntry(entry));
  }

  /** A descriptor with O_EVTONLY is no use of the file, and keeps it readable after the delete. */
  @Override
  public boolean deleteUnlessBusy(Path file, FileStat expected) throws IOException {
    Result opened = LIBC.callFunction("open", file, O_EVTONLY);
    checkResult(opened, file, null);
    try {
      if (tryDelete(file)) {
        Path deleted = Path.of("/dev/fd/" + opened.getIntValue());
        BasicFileAttributes attributes = Files.readAttributes(deleted, BasicFileAttributes.class);
        if (attributes.size() == expected.size()
            && attributes.lastModifiedTime().to(TimeUnit.NANOSECONDS) == expected.modifiedNanos()) {
          return true;
        }
        try (InputStream content = Files.newInputStream(deleted)) {
          Files.copy(content, file);
        }
        return false;
      }
    } finally {
      LIBC.callFunction("close", opened.getIntValue());
    }
    // If a volume counted that descriptor, its files would otherwise never be deleted.
    return tryDelete(file);
  }

  private boolean tryDelete(Path file) throws IOException {
    Result result = callDelete(file);
    if (result.getIntValue() < 0 && result.errorCode() == EBUSY) {
      return false;
    }
    checkResult(result, file, null);
    return true;
  }

  /** The system call {@code delete} fails while the vnode has any descriptor or mapping. */
  Result callDelete(Path file) {
    return LIBC.callFunction("__delete", file);
  }

  @Override
  public void renameEntry(Path source, Path target) throws IOException {
    runChange(List.of(source, target), () -> renameExclusively(source, target));
  }

  private void renameExclusively(Path source, Path target) throws IOException {
    Result result = callRename(source, target, RENAME_EXCL);
    if (isUnsupported(result)) {
      // SMB and exFAT volumes. The JDK checks that the target is absent and then renames.
      Files.move(source, target);
    } else {
      checkResult(result, source, target);
    }
  }

  @Override
  public void replaceEntry(Path source, Path target, Path displaced) throws IOException {
    AtomicBoolean isSwapped = new AtomicBoolean();
    runChange(
        List.of(target),
        () -> {
          Result result = callRename(source, target, RENAME_SWAP);
          if (!isUnsupported(result)) {
            checkResult(result, source, target);
            isSwapped.set(true);
          }
        });
    if (isSwapped.get()) {
      renameEntry(source, displaced);
    } else {
      renameEntry(target, displaced);
      renameEntry(source, target);
    }
  }

  private static void runChange(List<Path> entries, TemporaryWriteAccess.Change change)
      throws IOException {
    TemporaryWriteAccess.runChange(entries, MacHost::allowWrites, change);
  }

  /** Only the owner of a directory can change its mode, so another user's stays as it is. */
  private static void allowWrites(Path entry, List<Closeable> restorations) throws IOException {
    for (Path path : List.of(entry.resolveSibling(""), entry)) {
      if (Files.isDirectory(path, NOFOLLOW_LINKS) && (readMode(path) & OWNER_WRITE) == 0) {
        int mode = readMode(path) & 07777;
        // The descriptor follows the directory through a rename.
        int descriptor = openEntry(path);
        if (LIBC.callFunction("fchmod", descriptor, mode | OWNER_WRITE).getIntValue() < 0) {
          LIBC.callFunction("close", descriptor);
          continue;
        }
        restorations.add(() -> {
          Result result = LIBC.callFunction("fchmod", descriptor, mode);
          LIBC.callFunction("close", descriptor);
          checkResult(result, path, null);
        });
      }
    }
  }

  private static int openEntry(Path entry) throws IOException {
    Result opened = LIBC.callFunction("open", entry, SYNC_OPEN_FLAGS);
    checkResult(opened, entry, null);
    return opened.getIntValue();
  }

  @Override
  public void syncEntry(Path entry, FileStat stat) throws IOException {
    int descriptor = openEntry(entry);
    Result result = LIBC.callFunction("fsync", descriptor);
    LIBC.callFunction("close", descriptor);
    checkResult(result, entry, null);
  }

  /** On macOS, {@link FileChannel#force} issues F_FULLFSYNC. */
  @Override
  public void flushDeviceCache(Path root) throws IOException {
    try (FileChannel directory = FileChannel.open(root)) {
      directory.force(true);
    }
  }

  @Override
  public WriterState probeWriters(Path file, FileStat stat) throws IOException {
    // A write sets both times. A rename sets only one, and the other may be in the future.
    long lastWriteNanos = Math.min(stat.modifiedNanos(), stat.changeNanos());
    return writers.probeWriters(
        readFileId(file, stat), TimeUnit.NANOSECONDS.toMillis(lastWriteNanos));
  }

  /** The listing has only this user's processes, so no other user may have write access. */
  @Override
  public Set<Path> selectClosedFiles(Path root, Set<Path> files) throws IOException {
    Set<WriterTable.FileId> writtenFiles = listWrittenFiles();
    int userId = LIBC.callFunction("geteuid").getIntValue();
    Set<Path> closedFiles = new HashSet<>();
    for (Path file : files) {
      if ((int) Files.getAttribute(file, "unix:uid", NOFOLLOW_LINKS) == userId
          && (readMode(file) & GROUP_AND_OTHER_WRITE) == 0
          && readAcl(file).equals(MacAcl.EMPTY)
          && !writtenFiles.contains(readFileId(file, readStat(root, file)))) {
        closedFiles.add(file);
      }
    }
    return closedFiles;
  }

  @Override
  public FileHandle openKeepingAccessTime(Path root, Path file) throws IOException {
    NioFileHandle handle = NioFileHandle.openFile(this, root, file, FileSystem.OpenMode.READ);
    handle.setReadScope(() -> suspendAccessTimes(file));
    return handle;
  }

  /** Keeps this thread's reads from updating the access time of {@code file} until the close. */
  Closeable suspendAccessTimes(Path file) throws IOException {
    setAccessTimePolicy(IOPOL_ATIME_UPDATES_OFF);
    return () -> setAccessTimePolicy(IOPOL_ATIME_UPDATES_DEFAULT);
  }

  private static void setAccessTimePolicy(int policy) {
    LIBC.callFunction("setiopolicy_np", IOPOL_TYPE_VFS_ATIME_UPDATES, IOPOL_SCOPE_THREAD, policy);
  }

  Set<WriterTable.FileId> listWrittenFiles() {
    return MacDescriptors.listWrittenFiles();
  }

  static WriterTable.FileId readFileId(Path file, FileStat stat) throws IOException {
    long device = (long) Files.getAttribute(file, "unix:dev", NOFOLLOW_LINKS);
    return new WriterTable.FileId((int) device, stat.inode());
  }

  @Override
  public Optional<String> findNameProblem(String name) {
    return name.length() <= MAX_NAME_UTF16_UNITS
        ? Optional.empty()
        : Optional.of(
            "the name has "
                + name.length()
                + " UTF-16 code units, and macOS allows "
                + MAX_NAME_UTF16_UNITS);
  }

  @Override
  public TreeWatch watchTree(Path root, Consumer<List<Watcher.Event>> listener) throws IOException {
    return FsEventStream.startWatch(root, listener);
  }

  Result callRename(Path source, Path target, int flags) {
    return LIBC.callFunction("renamex_np", source, target, flags);
  }

  /** Includes the inherited entries, which {@code copyfile} omits. */
  MacAcl readAcl(Path entry) throws IOException {
    Result acl = LIBC.callFunction("acl_get_link_np", entry, ACL_TYPE_EXTENDED);
    if (acl.value() == 0 && (acl.errorCode() == Errno.ENOENT || acl.errorCode() == ENOTSUP)) {
      return MacAcl.EMPTY;
    }
    long address = requirePointer(acl, entry);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment buffer =
          arena.allocate(LIBC.callFunction("acl_size", address).value(), Integer.BYTES);
      checkResult(
          LIBC.callFunction("acl_copy_ext", buffer, address, buffer.byteSize()), entry, null);
      return MacAcl.decodeAcl(buffer.toArray(JAVA_BYTE));
    } finally {
      LIBC.callFunction("acl_free", address);
    }
  }

  void writeAcl(Path entry, MacAcl acl) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      long address =
          requirePointer(
              LIBC.callFunction("acl_copy_int", arena.allocateFrom(JAVA_BYTE, acl.encodeAcl())),
              entry);
      Result result = LIBC.callFunction("acl_set_link_np", entry, ACL_TYPE_EXTENDED, address);
      LIBC.callFunction("acl_free", address);
      if (!isUnsupported(result)) {
        checkResult(result, entry, null);
      }
    }
  }

  private static long requirePointer(Result result, Path path) throws IOException {
    checkResult(new Result(result.value() == 0 ? -1 : 0, result.errorCode()), path, null);
    return result.value();
  }

  /** The call also sets the umask, so it runs once, before this class creates any file. */
  private static int readUmask() {
    int umask = LIBC.callFunction("umask", 077).getIntValue() & 0777;
    LIBC.callFunction("umask", umask);
    return umask;
  }

  private static boolean isUnsupported(Result result) {
    return result.getIntValue() < 0 && result.errorCode() == ENOTSUP;
  }

  /** Error numbers below 35, except 11, are the same as on Linux. */
  private static void checkResult(Result result, Path path, @Nullable Path otherPath)
      throws IOException {
    if (result.getIntValue() >= 0) {
      return;
    }
    String file = path.toString();
    String otherFile = otherPath == null ? null : otherPath.toString();
    String reason = Errno.readMessage(LIBC.callFunction("strerror", result.errorCode()).value());
    throw switch (result.errorCode()) {
      case Errno.ENOENT -> new NoSuchFileException(file, otherFile, reason);
      case Errno.EEXIST -> new FileAlreadyExistsException(file, otherFile, reason);
      case Errno.EACCES, Errno.EPERM -> new AccessDeniedException(file, otherFile, reason);
      case Errno.ENOSPC -> new NoSpaceException(file);
      default -> new FileSystemException(file, otherFile, reason);
    };
  }

  private static int readMode(Path path) throws IOException {
    return (int) Files.getAttribute(path, "unix:mode", NOFOLLOW_LINKS);
  }

  private static void writeMode(Path path, int mode) throws IOException {
    if (readMode(path) != mode) {
      Files.setAttribute(path, "unix:mode", mode & 07777, NOFOLLOW_LINKS);
    }
  }

  private static Object getAttribute(Map<String, Object> attributes, String name) {
    return Objects.requireNonNull(attributes.get(name));
  }
}
