package no.flette.platform.fs;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/** Interprets the access times of one volume. Thread-safe. See journal/stale-saves.md. */
final class AccessTimes {
  /**
   * A staged file's access time precedes its modification time by this much. APFS updates an access
   * time that is the older of the two, and NTFS one that is over an hour old.
   */
  private static final Duration UNREAD_OFFSET = Duration.ofHours(2);

  /**
   * Marks a file whose evidence this process's read has destroyed. It counts as unread, so a save
   * keeps both versions. Linux under Wine leaves a future access time alone.
   */
  static final FileTime UNKNOWN_TIME = FileTime.from(Instant.parse("2099-01-01T00:00:00Z"));

  /** {@link OwnReads} holds the write lock while an access time may show this process's read. */
  static final ReadWriteLock LOCK = new ReentrantReadWriteLock();

  private @Nullable Boolean recordsReads;

  static void setUnreadTimes(Path file, FileTime modifiedTime) throws IOException {
    Files.getFileAttributeView(file, BasicFileAttributeView.class)
        .setTimes(modifiedTime, getUnreadTime(modifiedTime), null);
  }

  static BasicFileAttributes readAttributes(Path file) throws IOException {
    LOCK.readLock().lock();
    try {
      return Files.readAttributes(file, BasicFileAttributes.class);
    } finally {
      LOCK.readLock().unlock();
    }
  }

  /** A creation gives the access time the birth time, and {@code touch} the modification time. */
  static boolean showsRead(BasicFileAttributes file) {
    int unreadOrder = file.lastAccessTime().compareTo(getUnreadTime(file.lastModifiedTime()));
    return unreadOrder < 0
        || (unreadOrder > 0
            && file.lastAccessTime().compareTo(file.creationTime()) > 0
            && !file.lastAccessTime().equals(file.lastModifiedTime()));
  }

  /** Implements {@link FileSystem#showsReadOfVersion}. */
  static boolean showsReadOfVersion(
      BasicFileAttributes file, long assignedNanos, long versionNanos) {
    return !file.lastAccessTime().equals(getUnreadTime(FileTime.from(assignedNanos, NANOSECONDS)))
        && !file.lastAccessTime().equals(UNKNOWN_TIME)
        && (file.lastModifiedTime().to(NANOSECONDS) == versionNanos || predatesWrite(file));
  }

  /**
   * Returns whether a read by this process would destroy what {@link #showsReadOfVersion} needs.
   */
  static boolean needsAccessTime(Path path) throws IOException {
    BasicFileAttributes file = readAttributes(path);
    return file.lastAccessTime().equals(getUnreadTime(file.lastModifiedTime()))
        || (predatesWrite(file) && showsRead(file));
  }

  private static boolean predatesWrite(BasicFileAttributes file) {
    return file.lastAccessTime().compareTo(file.lastModifiedTime()) < 0;
  }

  /** Tests the volume once, since mount options, attributes and caches can each hide a read. */
  synchronized boolean recordsReads(Path scratchFile) throws IOException {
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
