package no.flette.simulation;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import no.flette.core.Permissions;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/** A file, directory or symbolic link. It has at most one directory entry. */
final class Inode {
  /** A directory entry. {@code key} is the folded {@code name}. */
  record Location(Inode directory, String key, String name) {}

  final long number;
  final long birthNanos;
  final FileStat.Type type;
  final FileData data = new FileData();
  final Map<String, Inode> children = new TreeMap<>();
  @Nullable Location location;
  String symlinkTarget = "";
  long modifiedNanos;
  long changeNanos;

  /** Models the access time: the modification time at the last recorded read. */
  @Nullable Long modifiedNanosAtRead;

  /** The modification time that was last set explicitly. */
  @Nullable Long assignedNanos;

  /** Set in a hard link, which is modelled as a file of 1 byte that shares only the access time. */
  @Nullable Inode linkedInode;

  /** Whether this inode has ever had a hard link. */
  boolean isLinked;

  Permissions permissions = Permissions.DEFAULT;
  boolean isUnreadable;
  boolean isMountPoint;
  int writerCount;

  /** Handles of other programs, which block renames and deletes on Windows. */
  int foreignHandleCount;

  private long syncedModifiedNanos;
  private long syncedChangeNanos;
  private Permissions syncedPermissions = Permissions.DEFAULT;

  Inode(long number, FileStat.Type type, long nowNanos) {
    this.number = number;
    this.birthNanos = nowNanos;
    this.type = type;
    updateTimestamps(nowNanos);
    syncInode();
  }

  boolean isDirectory() {
    return type == FileStat.Type.DIRECTORY;
  }

  String getName() {
    return location == null ? "" : location.name;
  }

  @Nullable Inode getParent() {
    return location == null ? null : location.directory;
  }

  void updateTimestamps(long nowNanos) {
    modifiedNanos = nowNanos;
    changeNanos = nowNanos;
  }

  void moveTo(@Nullable Location target) {
    if (location != null) {
      location.directory.children.remove(location.key);
    }
    location = target;
    if (target != null) {
      target.directory.children.put(target.key, this);
    }
  }

  void visitTree(Consumer<Inode> visitor) {
    visitor.accept(this);
    children.values().forEach(child -> child.visitTree(visitor));
  }

  void syncInode() {
    data.syncData();
    syncedModifiedNanos = modifiedNanos;
    syncedChangeNanos = changeNanos;
    syncedPermissions = permissions;
  }

  void losePower(RandomGenerator random) {
    data.losePower(random);
    if (random.nextBoolean()) {
      modifiedNanos = syncedModifiedNanos;
      changeNanos = syncedChangeNanos;
      permissions = syncedPermissions;
    }
    syncInode();
  }

  /** Returns a detached, fully synced copy of this subtree. */
  Inode copyTree() {
    Inode copy = new Inode(number, type, birthNanos);
    copy.changeNanos = changeNanos;
    copy.data.writeBytes(0, ByteBuffer.wrap(data.toByteArray()));
    copy.symlinkTarget = symlinkTarget;
    copy.modifiedNanos = modifiedNanos;
    copy.permissions = permissions;
    copy.isMountPoint = isMountPoint;
    copy.syncInode();
    children.forEach(
        (key, child) -> child.copyTree().moveTo(new Location(copy, key, child.getName())));
    return copy;
  }
}
