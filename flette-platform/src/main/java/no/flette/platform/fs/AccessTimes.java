package no.flette.platform.fs;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Interprets the access times of one volume. Thread-safe. See journal/stale-saves.md. */
final class AccessTimes {
  /**
   * A staged file's access time precedes its modification time by this much. APFS updates an access
   * time that is the older of the two, and NTFS one that is over an hour old.
   */
  private static final Duration UNREAD_OFFSET = Duration.ofHours(2);

  /**
   * A {@code path} that names one file, whatever happens to its other names, until {@code release}.
   */
  record Alias(Path path, Closeable release) {}

  private record Probe(Alias alias, FileTime unreadTime, AtomicBoolean isClosed)
      implements AccessProbe {
    @Override
    public boolean isUnread() {
      try {
        return readAttributes(alias.path()).lastAccessTime().equals(unreadTime) && !isClosed.get();
      } catch (IOException _) {
        return false;
      }
    }

    @Override
    public void close() {
      try {
        if (!isClosed.getAndSet(true)) {
          alias.release().close();
        }
      } catch (IOException _) {
        // The next start deletes a remaining link.
      }
    }
  }

  private @Nullable Boolean recordsReads;

  static void setUnreadTimes(Path file, FileTime modifiedTime) throws IOException {
    Files.getFileAttributeView(file, BasicFileAttributeView.class)
        .setTimes(modifiedTime, getUnreadTime(modifiedTime), null);
  }

  static BasicFileAttributes readAttributes(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class);
  }

  /** A creation gives the access time the birth time, and {@code touch} the modification time. */
  static boolean showsRead(BasicFileAttributes file) {
    return file.lastAccessTime().compareTo(file.creationTime()) > 0
        && !file.lastAccessTime().equals(file.lastModifiedTime())
        && !file.lastAccessTime().equals(getUnreadTime(file.lastModifiedTime()));
  }

  /** Implements {@link FileSystem#openAccessProbe}, and takes ownership of {@code alias}. */
  @Nullable AccessProbe openProbe(Alias alias, Path scratchFile) throws IOException {
    AccessProbe probe = null;
    try {
      BasicFileAttributes file = readAttributes(alias.path());
      if (file.lastAccessTime().equals(getUnreadTime(file.lastModifiedTime()))
          && recordsReads(scratchFile)) {
        probe = new Probe(alias, file.lastAccessTime(), new AtomicBoolean());
      }
      return probe;
    } finally {
      if (probe == null) {
        alias.release().close();
      }
    }
  }

  /** Tests the volume once, since mount options, attributes and caches can each hide a read. */
  private synchronized boolean recordsReads(Path scratchFile) throws IOException {
    if (recordsReads == null) {
      try {
        Files.write(scratchFile, new byte[1], StandardOpenOption.CREATE_NEW);
        setUnreadTimes(scratchFile, Files.getLastModifiedTime(scratchFile));
        FileTime unreadTime = readAttributes(scratchFile).lastAccessTime();
        Files.readAllBytes(scratchFile);
        recordsReads = !readAttributes(scratchFile).lastAccessTime().equals(unreadTime);
      } finally {
        Files.deleteIfExists(scratchFile);
      }
    }
    return recordsReads;
  }

  private static FileTime getUnreadTime(FileTime modifiedTime) {
    return FileTime.from(modifiedTime.toInstant().minus(UNREAD_OFFSET));
  }
}
