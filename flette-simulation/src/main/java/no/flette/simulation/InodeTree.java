package no.flette.simulation;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import no.flette.platform.Clock;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.NoSpaceException;
import no.flette.platform.fs.ReadMonitor;
import no.flette.platform.fs.Watcher;
import no.flette.simulation.Inode.Location;
import org.jspecify.annotations.Nullable;

/** The state of a disk: path resolution, timestamps, space accounting and change notification. */
final class InodeTree {
  final FileSystemProfile profile;
  final DirectoryJournal journal = new DirectoryJournal();
  final List<SimulatedWatcher> watchers = new ArrayList<>();
  private final Clock clock;
  Inode root;
  boolean recordsReads = true;
  boolean hasHardLinks = true;
  @Nullable SimulatedReadMonitor readMonitor;

  /** While not null, collects each inode that is changed or moved. */
  @Nullable List<Inode> changedInodes;

  Permissions defaultPermissions = Permissions.DEFAULT;
  long timestampTickNanos = 4_000_000;
  long usableBytes = 1L << 40;
  long nextInodeNumber = 2;
  boolean reusesInodeNumbers;

  /** The numbers of durably deleted inodes, if {@code reusesInodeNumbers}. */
  final NavigableSet<Long> freeInodeNumbers = new TreeSet<>();

  /** Counts power losses and root replacements, each of which invalidates open handles. */
  int mountCount;

  InodeTree(FileSystemProfile profile, Clock clock) {
    this.profile = profile;
    this.clock = clock;
    root = new Inode(1, FileStat.Type.DIRECTORY, getTimestampNanos());
  }

  void invalidateHandles() {
    mountCount++;
    freeInodeNumbers.clear();
    root.visitTree(inode -> {
      inode.writerCount = 0;
      inode.foreignHandleCount = 0;
    });
  }

  long getTimestampNanos() {
    long nanos = clock.getWallMillis() * 1_000_000;
    return nanos - Math.floorMod(nanos, timestampTickNanos);
  }

  Inode allocateInode(FileStat.Type type) {
    Inode inode =
        new Inode(
            freeInodeNumbers.isEmpty() ? nextInodeNumber++ : freeInodeNumbers.removeFirst(),
            type,
            getTimestampNanos());
    inode.permissions = type == FileStat.Type.SYMLINK ? Permissions.DEFAULT : defaultPermissions;
    inode.syncInode();
    return inode;
  }

  void setPermissions(Inode inode, Permissions permissions) {
    inode.permissions = Permissions.of(permissions.bits() | defaultPermissions.bits());
    inode.changeNanos = getTimestampNanos();
    notifyWatchers(inode, Watcher.Kind.CHANGED);
  }

  /** Resolves {@code path}. Unless {@code isExact}, any spelling that the profile folds matches. */
  @Nullable Inode findInode(String path, boolean isExact) throws IOException {
    Inode inode = root;
    if (path.isEmpty()) {
      return inode;
    }
    for (String name : path.split("/", -1)) {
      requireValidComponent(path, name);
      requireReadable(inode, path);
      inode = inode.children.get(profile.foldName(name));
      if (inode == null || (isExact && !inode.getName().equals(name))) {
        return null;
      }
    }
    return inode;
  }

  Inode requireInode(String path) throws IOException {
    Inode inode = findInode(path, false);
    if (inode == null) {
      throw new NoSuchFileException(path);
    }
    return inode;
  }

  Inode requireInode(String path, FileStat.Type type) throws IOException {
    Inode inode = requireInode(path);
    if (inode.type != type) {
      throw new FileSystemException(path, null, "is a " + inode.type + ", expected a " + type);
    }
    requireReadable(inode, path);
    return inode;
  }

  /** Returns the entry for {@code path}, which must be unused or belong to {@code owner}. */
  Location requireVacant(String path, @Nullable Inode owner) throws IOException {
    String name = PathKeys.getName(path);
    requireValidComponent(path, name);
    Inode directory = requireInode(PathKeys.getParent(path), FileStat.Type.DIRECTORY);
    Optional<String> problem = profile.findNameProblem(name);
    if (problem.isPresent()) {
      throw new FileSystemException(path, null, problem.get());
    }
    String key = profile.foldName(name);
    Inode existing = directory.children.get(key);
    if (existing != null && !existing.equals(owner)) {
      throw new FileAlreadyExistsException(path);
    }
    return new Location(directory, key, name);
  }

  void moveInode(DirectoryJournal.Transaction transaction, Inode inode, @Nullable Location target) {
    boolean isNewFile = inode.location == null && inode.type == FileStat.Type.FILE;
    Location source = inode.location;
    if (source != null && target != null) {
      watchers.forEach(watcher -> watcher.reportRename(source, target));
    }
    notifyWatchers(inode, Watcher.Kind.REMOVED);
    touchParent(inode);
    if (inode.isDirectory()) {
      inode.visitTree(moved -> watchers.forEach(watcher -> watcher.removeDirectory(moved)));
    }
    transaction.moveInode(inode, target);
    inode.changeNanos = getTimestampNanos();
    touchParent(inode);
    notifyWatchers(inode, isNewFile ? Watcher.Kind.WRITING : Watcher.Kind.CHANGED);
    notifyReadMonitor(inode, ReadMonitor.Kind.WRITTEN);
  }

  void notifyReadMonitor(Inode inode, ReadMonitor.Kind kind) {
    if (readMonitor != null && inode.location != null) {
      readMonitor.reportEvent(inode.location, kind);
    }
  }

  void notifyWatchers(Inode inode, Watcher.Kind kind) {
    if (changedInodes != null) {
      changedInodes.add(inode);
    }
    Location location = inode.location;
    if (location != null) {
      watchers.forEach(watcher -> watcher.reportEvent(location, kind));
    }
  }

  FileStat getStat(Inode inode) {
    boolean isPosix = profile != FileSystemProfile.WINDOWS;
    return new FileStat(
            inode.type,
            inode.data.getSize() + inode.symlinkTarget.length(),
            inode.modifiedNanos,
            isPosix ? inode.changeNanos : 0,
            isPosix ? inode.number : 0,
            isPosix
                ? inode.permissions
                : Permissions.of(false, false, inode.permissions.isReadOnly()),
            isOnOtherMount(inode))
        .withGeneration(
            profile == FileSystemProfile.LINUX || (!isPosix && inode.isDirectory())
                ? FileStat.computeGeneration(inode.birthNanos)
                : 0);
  }

  static FileSystemException createDiskFullException(String path) {
    return new NoSpaceException(path);
  }

  private static boolean isOnOtherMount(@Nullable Inode inode) {
    return inode != null && (inode.isMountPoint || isOnOtherMount(inode.getParent()));
  }

  private void touchParent(Inode inode) {
    Inode parent = inode.getParent();
    if (parent != null) {
      parent.updateTimestamps(getTimestampNanos());
    }
  }

  private static void requireReadable(Inode inode, String path) throws IOException {
    if (inode.isUnreadable) {
      throw new AccessDeniedException(path);
    }
  }

  private static void requireValidComponent(String path, String name) throws IOException {
    if (name.isEmpty() || name.equals(".") || name.equals("..") || name.indexOf(0) >= 0) {
      throw new FileSystemException(path, null, "invalid path component '" + name + "'");
    }
  }
}
