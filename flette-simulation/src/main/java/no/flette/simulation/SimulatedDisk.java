package no.flette.simulation;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import no.flette.platform.Clock;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.DirectoryEntry;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.platform.fs.FlushDeniedException;
import no.flette.platform.fs.ReadMonitor;
import no.flette.platform.fs.Watcher;
import no.flette.platform.fs.WriterState;
import no.flette.simulation.Inode.Location;
import org.jspecify.annotations.Nullable;

/** An in-memory directory tree as other programs see it, with the faults that a disk can have. */
public final class SimulatedDisk implements FileSystem {
  /** An immutable image of a disk, including inode numbers and timestamps. */
  public static final class Snapshot {
    private final Inode root;
    private final long nextInodeNumber;

    private Snapshot(InodeTree tree) {
      root = tree.root.copyTree();
      nextInodeNumber = tree.nextInodeNumber;
    }
  }

  /** Some operations on a disk. */
  @FunctionalInterface
  public interface Action {
    void run() throws IOException;
  }

  private final InodeTree tree;
  private final List<Inode> unreadableInodes = new ArrayList<>();
  private final SplittableRandom random;
  private WatcherFaults watcherFaults = WatcherFaults.NONE;
  private boolean areWritersUnknown;
  private boolean areWritersUnlisted;
  private boolean isNetworkDrive;
  private final Set<String> unflushablePaths = new HashSet<>();

  SimulatedDisk(Clock clock, FileSystemProfile profile, SplittableRandom random) {
    this.tree = new InodeTree(profile, clock);
    this.random = random;
  }

  @Override
  public @Nullable FileStat statPath(String path) throws IOException {
    Inode inode = tree.findInode(path, true);
    return inode == null ? null : tree.getStat(inode);
  }

  @Override
  public long readBirthNanos(String path) throws IOException {
    Inode inode = tree.findInode(path, true);
    return inode == null ? 0 : inode.birthNanos;
  }

  @Override
  public List<DirectoryEntry> listDirectory(String path) throws IOException {
    return tree.requireInode(path, FileStat.Type.DIRECTORY).children.values().stream()
        .map(child -> new DirectoryEntry(child.getName(), tree.getStat(child)))
        .sorted(Comparator.comparing(DirectoryEntry::name))
        .toList();
  }

  /** Opens a file as another program. On Windows the handle blocks renames and deletes. */
  @Override
  public FileHandle openFile(String path, OpenMode mode) throws IOException {
    return openFile(path, mode, true);
  }

  FileHandle openFile(String path, OpenMode mode, boolean isForeign) throws IOException {
    Inode inode =
        mode == OpenMode.CREATE_NEW
            ? createInode(path, FileStat.Type.FILE)
            : tree.requireInode(path, FileStat.Type.FILE);
    return new SimulatedFileHandle(tree, inode, mode != OpenMode.READ, isForeign);
  }

  @Override
  public String readSymlink(String path) throws IOException {
    return tree.requireInode(path, FileStat.Type.SYMLINK).symlinkTarget;
  }

  @Override
  public void createSymlink(String path, String target) throws IOException {
    createInode(path, FileStat.Type.SYMLINK).symlinkTarget = target;
  }

  @Override
  public void createDirectory(String path) throws IOException {
    createInode(path, FileStat.Type.DIRECTORY);
  }

  @Override
  public void renamePath(String source, String target) throws IOException {
    Inode inode = requireMovable(source);
    Location location = tree.requireVacant(target, source.equals(target) ? null : inode);
    for (Inode parent = location.directory(); parent != null; parent = parent.getParent()) {
      if (parent.equals(inode)) {
        throw new FileSystemException(source, target, "the target is inside the source");
      }
    }
    tree.moveInode(tree.journal.beginTransaction(), inode, location);
  }

  @Override
  public void replaceFile(String source, String target, String displaced) throws IOException {
    replaceFile(source, target, displaced, () -> {});
  }

  void replaceFile(String source, String target, String displaced, Action betweenRenames)
      throws IOException {
    Inode newInode = requireMovable(source);
    Inode oldInode = requireMovable(target);
    if (newInode.isDirectory()) {
      throw new FileSystemException(source, null, "is a directory");
    }
    Location sourceLocation = tree.requireVacant(source, newInode);
    Location targetLocation = tree.requireVacant(target, oldInode);
    tree.requireVacant(displaced, null);
    if (tree.profile == FileSystemProfile.WINDOWS) {
      renamePath(target, displaced);
      betweenRenames.run();
      renamePath(source, target);
      return;
    }
    DirectoryJournal.Transaction exchange = tree.journal.beginTransaction();
    tree.moveInode(exchange, oldInode, null);
    tree.moveInode(exchange, newInode, targetLocation);
    tree.moveInode(exchange, oldInode, sourceLocation);
    betweenRenames.run();
    renamePath(source, displaced);
  }

  @Override
  public void setPermissions(String path, Permissions permissions) throws IOException {
    tree.setPermissions(tree.requireInode(path), permissions);
  }

  @Override
  public void inheritAccess(String source, String target, Permissions permissions)
      throws IOException {
    Inode inode = tree.requireInode(source);
    Permissions inherited = Permissions.of(permissions.bits() | tree.defaultPermissions.bits());
    if (inode.type != FileStat.Type.SYMLINK && !inode.permissions.equals(inherited)) {
      tree.setPermissions(inode, inherited);
      inode.syncInode();
    }
  }

  @Override
  public void makePrivate(String directory) throws IOException {
    tree.requireInode(directory).permissions = Permissions.of(Permissions.OWNER_ONLY);
  }

  @Override
  public void deleteFile(String path) throws IOException {
    Inode inode = requireMovable(path);
    if (inode.isDirectory()) {
      throw new FileSystemException(path, null, "is a directory");
    }
    tree.usableBytes += inode.data.getSize();
    tree.moveInode(tree.journal.beginTransaction(), inode, null);
  }

  @Override
  public boolean deleteUnlessBusy(String path, FileStat expected) throws IOException {
    FileStat stat = tree.getStat(tree.requireInode(path));
    boolean isWritten =
        stat.size() != expected.size() || stat.modifiedNanos() != expected.modifiedNanos();
    return !isBusy(path)
        && !(isWritten && tree.profile == FileSystemProfile.MACOS)
        && FileSystem.super.deleteUnlessBusy(path, expected);
  }

  @Override
  public boolean isInUse(String path, String linkPath) throws IOException {
    tree.requireInode(path).changeNanos = tree.getTimestampNanos();
    return tree.hasHardLinks && isBusy(path);
  }

  private boolean isBusy(String path) throws IOException {
    return tree.profile == FileSystemProfile.MACOS && tree.requireInode(path).writerCount > 0;
  }

  @Override
  public void deleteDirectory(String path) throws IOException {
    if (!tree.requireInode(path, FileStat.Type.DIRECTORY).children.isEmpty()) {
      throw new DirectoryNotEmptyException(path);
    }
    tree.moveInode(tree.journal.beginTransaction(), requireMovable(path), null);
  }

  @Override
  public void syncPaths(Collection<String> paths) throws IOException {
    List<Inode> directories = new ArrayList<>();
    for (String path : paths) {
      Inode inode = tree.findInode(path, false);
      if (inode != null) {
        inode.syncInode();
        if (inode.isDirectory()) {
          directories.add(inode);
        }
      }
    }
    if (!directories.isEmpty()) {
      tree.journal.syncDirectories(directories);
    }
  }

  @Override
  public WriterState probeWriters(String path) throws IOException {
    Inode inode = tree.requireInode(path);
    if (areWritersUnknown || areWritersUnlisted) {
      return WriterState.UNKNOWN;
    }
    if (inode.writerCount > 0) {
      return WriterState.OPEN;
    }
    // The cached listing of macOS proves no file closed.
    return tree.profile == FileSystemProfile.MACOS && inode.type == FileStat.Type.FILE
        ? WriterState.UNKNOWN
        : WriterState.CLOSED;
  }

  @Override
  public boolean isNetworkDrive() throws IOException {
    return isNetworkDrive;
  }

  @Override
  public Set<String> selectClosedFiles(Collection<String> paths) throws IOException {
    Set<String> closedPaths = new HashSet<>();
    for (String path : paths) {
      if (!areWritersUnknown
          && statPath(path) != null
          && (areWritersUnlisted || tree.requireInode(path).writerCount == 0)) {
        closedPaths.add(path);
      }
    }
    return closedPaths;
  }

  @Override
  public boolean showsRead(String path) throws IOException {
    Inode inode = tree.requireInode(path, FileStat.Type.FILE);
    return inode.modifiedNanosAtRead != null
        || (inode.assignedNanos != null && inode.assignedNanos != inode.modifiedNanos);
  }

  @Override
  public boolean recordsReads(String scratchPath) throws IOException {
    return tree.recordsReads;
  }

  @Override
  public void createHardLink(String path, String linkPath) throws IOException {
    Inode target = tree.requireInode(path, FileStat.Type.FILE);
    if (!tree.hasHardLinks) {
      throw new FileSystemException(path, linkPath, "hard links are not supported");
    }
    Inode link = createInode(linkPath, FileStat.Type.FILE);
    link.linkedInode = target;
    target.isLinked = true;
    link.data.resizeFile(1);
    tree.usableBytes--;
  }

  @Override
  public boolean showsReadOfVersion(String path, long assignedNanos, long versionNanos)
      throws IOException {
    Inode named = tree.requireInode(path, FileStat.Type.FILE);
    Inode inode = named.linkedInode == null ? named : named.linkedInode;
    return inode.modifiedNanosAtRead != null
        && (inode.modifiedNanos == versionNanos
            || inode.modifiedNanosAtRead != inode.modifiedNanos);
  }

  @Override
  public Optional<String> findNameProblem(String name) {
    return tree.profile.findNameProblem(name);
  }

  @Override
  public long getUsableBytes() {
    return tree.usableBytes;
  }

  @Override
  public Watcher createWatcher(Scheduler scheduler, Consumer<List<Watcher.Event>> listener) {
    return new SimulatedWatcher(tree, () -> watcherFaults, random, scheduler, listener);
  }

  @Override
  public ReadMonitor createReadMonitor(
      Scheduler scheduler, Predicate<String> pathFilter, Consumer<ReadMonitor.Event> listener) {
    if (tree.profile != FileSystemProfile.LINUX) {
      return ReadMonitor.NONE;
    }
    var monitor = new SimulatedReadMonitor(tree, scheduler, pathFilter, listener);
    tree.readMonitor = monitor;
    return monitor;
  }

  /** Creates or overwrites a file in place, without a sync. Creates missing parent directories. */
  public void writeFile(String path, byte[] content) throws IOException {
    createDirectories(PathKeys.getParent(path));
    OpenMode mode = tree.findInode(path, false) == null ? OpenMode.CREATE_NEW : OpenMode.READ_WRITE;
    try (FileHandle handle = openFile(path, mode)) {
      handle.truncateFile(0);
      handle.writeBytes(0, ByteBuffer.wrap(content));
    }
  }

  public byte[] readFile(String path) throws IOException {
    return tree.requireInode(path, FileStat.Type.FILE).data.toByteArray();
  }

  public void createDirectories(String path) throws IOException {
    if (tree.findInode(path, false) == null) {
      createDirectories(PathKeys.getParent(path));
      createDirectory(path);
    }
  }

  /** Moves a file over {@code target} atomically, as an application's save does. */
  public void renameReplacing(String source, String target) throws IOException {
    if (tree.findInode(target, false) == null) {
      renamePath(source, target);
      return;
    }
    Inode newInode = requireMovable(source);
    Inode oldInode = requireMovable(target);
    if (oldInode.isDirectory()) {
      throw new FileSystemException(source, target, "the target is a directory");
    }
    Location location = tree.requireVacant(target, oldInode);
    DirectoryJournal.Transaction transaction = tree.journal.beginTransaction();
    transaction.moveInode(oldInode, null);
    tree.moveInode(transaction, newInode, location);
  }

  public void deleteRecursively(String path) throws IOException {
    if (!tree.requireInode(path).isDirectory()) {
      deleteFile(path);
      return;
    }
    for (DirectoryEntry entry : listDirectory(path)) {
      deleteRecursively(path + "/" + entry.name());
    }
    deleteDirectory(path);
  }

  /** Returns every entry below the root by path, including those in unreadable directories. */
  public SortedMap<String, FileStat> listRecursively() {
    SortedMap<String, FileStat> stats = new TreeMap<>();
    collectStats(tree.root, "", stats);
    return stats;
  }

  /** Makes everything durable, as the operating system's write-back eventually does. */
  public void syncAll() {
    tree.root.visitTree(Inode::syncInode);
    tree.journal.syncAll();
  }

  /** Runs {@code action} as a program that a full disk does not affect. */
  public void runWithUnlimitedSpace(Action action) throws IOException {
    long usableBytes = tree.usableBytes;
    tree.usableBytes = Integer.MAX_VALUE;
    try {
      action.run();
    } finally {
      tree.usableBytes = usableBytes;
    }
  }

  /**
   * Runs {@code action} and makes its changes durable. Unlike a sync of the directory, this leaves
   * unrelated operations of other programs volatile.
   */
  public void runDurably(Action action) throws IOException {
    List<Inode> changed = new ArrayList<>();
    tree.changedInodes = changed;
    try {
      action.run();
    } finally {
      tree.changedInodes = null;
      changed.forEach(Inode::syncInode);
      tree.journal.syncInodes(changed);
      changed.stream()
          .filter(inode ->
              tree.reusesInodeNumbers
                  && inode.location == null
                  && inode.writerCount == 0
                  && !inode.equals(tree.root))
          .forEach(inode -> tree.freeInodeNumbers.add(inode.number));
    }
  }

  /** Gives the number of an inode that {@link #runDurably} deletes to a new one, as ext4 does. */
  public void enableInodeReuse() {
    tree.reusesInodeNumbers = true;
  }

  /** Flips one random bit of a non-empty file without changing its metadata. */
  public void corruptFile(String path) throws IOException {
    FileData data = tree.requireInode(path, FileStat.Type.FILE).data;
    data.flipBit(random.nextInt(data.getSize()), random.nextInt(Byte.SIZE));
  }

  /** Sets the free space. At zero, creations fail and writes cannot extend a file. */
  public void setUsableBytes(long usableBytes) {
    tree.usableBytes = usableBytes;
  }

  /** Denies all access to a file's content or to a directory's entries. */
  public void makeUnreadable(String path) throws IOException {
    Inode inode = tree.requireInode(path);
    inode.isUnreadable = true;
    unreadableInodes.add(inode);
    tree.notifyWatchers(inode, Watcher.Kind.CHANGED);
  }

  /** Includes the deleted entries, which a power loss can bring back. */
  public void makeAllReadable() {
    tree.root.visitTree(inode -> {
      if (inode.isUnreadable) {
        inode.isUnreadable = false;
        tree.notifyWatchers(inode, Watcher.Kind.CHANGED);
      }
    });
    unreadableInodes.forEach(inode -> inode.isUnreadable = false);
    unreadableInodes.clear();
  }

  public void setMountPoint(String path, boolean isMountPoint) throws IOException {
    tree.requireInode(path).isMountPoint = isMountPoint;
  }

  /** Returns the time that an entry would get now. */
  public long getTimestampNanos() {
    return tree.getTimestampNanos();
  }

  /** Sets the granularity of timestamps. The default is 4 ms. */
  public void setTimestampTick(Duration tick) {
    tree.timestampTickNanos = tick.toNanos();
  }

  /** Hides all handles from every probe, as for the files of another user. */
  public void setWritersUnknown(boolean areWritersUnknown) {
    this.areWritersUnknown = areWritersUnknown;
  }

  /** Omits all handles from the listing, as for those of the superuser or of another machine. */
  public void setWritersUnlisted(boolean areWritersUnlisted) {
    this.areWritersUnlisted = areWritersUnlisted;
  }

  /** Makes this a drive on which another machine's handles are neither reported nor listed. */
  public void shareOverNetwork() {
    isNetworkDrive = true;
    areWritersUnlisted = true;
  }

  /** Makes new files and directories owner-only, as a umask of 077 does. */
  public void restrictUmask() {
    tree.defaultPermissions = Permissions.of(Permissions.OWNER_ONLY);
  }

  /** Stops updating access times, like the mount option {@code noatime}. */
  public void disableAccessTimes() {
    tree.recordsReads = false;
  }

  public void disableHardLinks() {
    tree.hasHardLinks = false;
  }

  public void resetUmask() {
    tree.defaultPermissions = Permissions.DEFAULT;
  }

  /** Denies the process's syncs of {@code path}, as Windows does for an open or read-only file. */
  public void denyFlush(String path) {
    unflushablePaths.add(path);
  }

  public void setWatcherFaults(WatcherFaults faults) {
    watcherFaults = faults;
  }

  /** Substitutes an empty directory for the root without any watcher event, as an unmount does. */
  public void replaceRoot() {
    mountRoot(tree.allocateInode(FileStat.Type.DIRECTORY));
  }

  /** Like {@link #replaceRoot}, and returns a task that puts the original root back. */
  public Runnable detachRoot() {
    Inode original = tree.root;
    syncAll();
    replaceRoot();
    return () -> mountRoot(original);
  }

  public Snapshot takeSnapshot() {
    return new Snapshot(tree);
  }

  /** Substitutes a copy of {@code snapshot} for the root without any watcher event. */
  public void restoreSnapshot(Snapshot snapshot) {
    mountRoot(snapshot.root.copyTree());
    tree.nextInodeNumber = Math.max(tree.nextInodeNumber, snapshot.nextInodeNumber);
  }

  void requireFlushable(String path) throws IOException {
    if (unflushablePaths.contains(path)) {
      throw new FlushDeniedException(path);
    }
  }

  void losePower() {
    tree.invalidateHandles();
    tree.journal.losePower(random);
    tree.root.visitTree(inode -> inode.losePower(random));
  }

  private void mountRoot(Inode root) {
    tree.invalidateHandles();
    tree.journal.syncAll();
    tree.root = root;
  }

  private Inode createInode(String path, FileStat.Type type) throws IOException {
    Location location = tree.requireVacant(path, null);
    if (tree.usableBytes == 0) {
      throw InodeTree.createDiskFullException(path);
    }
    Inode inode = tree.allocateInode(type);
    tree.moveInode(tree.journal.beginTransaction(), inode, location);
    return inode;
  }

  private Inode requireMovable(String path) throws IOException {
    Inode inode = tree.requireInode(path);
    if (inode.location == null || inode.isMountPoint) {
      throw new FileSystemException(path, null, "Device or resource busy");
    }
    if (tree.profile == FileSystemProfile.WINDOWS && hasForeignHandle(inode)) {
      throw new FileSystemException(path, null, "sharing violation: in use by another process");
    }
    return inode;
  }

  private static boolean hasForeignHandle(Inode inode) {
    return inode.foreignHandleCount > 0
        || inode.children.values().stream().anyMatch(SimulatedDisk::hasForeignHandle);
  }

  private void collectStats(Inode directory, String prefix, SortedMap<String, FileStat> stats) {
    for (Inode child : directory.children.values()) {
      String path = prefix + child.getName();
      stats.put(path, tree.getStat(child));
      if (child.isDirectory()) {
        collectStats(child, path + "/", stats);
      }
    }
  }
}
