package no.flette.cli.mount;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import no.flette.core.Permissions;
import no.flette.device.ondemand.AbsentEntries.AbsentEntry;
import org.cryptomator.jfuse.api.Stat;
import org.jspecify.annotations.Nullable;

/** The attributes of a real or an absent entry. An absent one has {@code inode} 0. */
record FileStatus(
    int mode, long inode, long size, int userId, int groupId, Instant modified, Instant changed) {
  private static final int BLOCK_COUNT_OFFSET = 64;
  private static final int BLOCK_BYTES = 512;

  /** Returns null if nothing is at {@code file}. */
  static @Nullable FileStatus readStatus(Path file, LinkOption... options) throws IOException {
    try {
      Map<String, Object> values =
          Files.readAttributes(file, "unix:mode,ino,size,uid,gid,lastModifiedTime,ctime", options);
      Function<String, Object> getValue = name -> Objects.requireNonNull(values.get(name));
      return new FileStatus(
          (int) getValue.apply("mode"),
          (long) getValue.apply("ino"),
          (long) getValue.apply("size"),
          (int) getValue.apply("uid"),
          (int) getValue.apply("gid"),
          ((FileTime) getValue.apply("lastModifiedTime")).toInstant(),
          ((FileTime) getValue.apply("ctime")).toInstant());
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  static FileStatus readDescriptor(int descriptor) throws IOException {
    return Objects.requireNonNull(readStatus(getDescriptorPath(descriptor)));
  }

  static Path getDescriptorPath(int descriptor) {
    return Path.of("/proc/self/fd/" + descriptor);
  }

  /** {@code root} supplies the owner, and the time of a directory. */
  static FileStatus ofAbsentEntry(AbsentEntry entry, FileStatus root) {
    Permissions permissions = entry.permissions();
    int access =
        (entry.isDirectory() || permissions.isExecutable() ? 0755 : 0644)
            & (permissions.isOwnerOnly() ? 0700 : 0777)
            & (permissions.isReadOnly() ? 0555 : 0777);
    int mode =
        entry.linkTarget() != null
            ? Stat.S_IFLNK | 0777
            : (entry.isDirectory() ? Stat.S_IFDIR : Stat.S_IFREG) | access;
    Instant time =
        entry.isDirectory() ? root.modified() : Instant.EPOCH.plusNanos(entry.modifiedNanos());
    return new FileStatus(mode, 0, entry.size(), root.userId(), root.groupId(), time, time);
  }

  /** Hides what a download changes, which {@code tar} would report as a concurrent change. */
  FileStatus withDirectoryConstants(FileStatus root) {
    return isDirectory()
        ? new FileStatus(mode, inode, 0, userId, groupId, modified, root.changed())
        : this;
  }

  boolean isDirectory() {
    return Stat.S_ISDIR.test(mode);
  }

  boolean isFile() {
    return Stat.S_ISREG.test(mode);
  }

  boolean hasSizeAndTimeOf(FileStatus other) {
    return isFile() && other.isFile() && size == other.size && modified.equals(other.modified);
  }

  void writeTo(Stat stat) throws ReflectiveOperationException {
    stat.setMode(mode);
    // With 1 for a directory, find does not derive the count of subdirectories from it.
    stat.setNLink((short) 1);
    stat.setSize(size);
    stat.setUid(userId);
    stat.setGid(groupId);
    stat.aTime().set(modified);
    stat.mTime().set(modified);
    stat.cTime().set(changed);
    // jfuse has no setter for st_blocks, and `tar --sparse` stores zeros for a file that has none.
    Method getSegment = stat.getClass().getDeclaredMethod("segment");
    getSegment.setAccessible(true);
    ((MemorySegment) getSegment.invoke(stat))
        .set(ValueLayout.JAVA_LONG, BLOCK_COUNT_OFFSET, Math.ceilDiv(size, BLOCK_BYTES));
  }
}
