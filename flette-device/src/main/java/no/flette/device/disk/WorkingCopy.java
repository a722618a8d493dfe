package no.flette.device.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import no.flette.core.Hash;
import no.flette.device.index.rows.Snapshot;
import no.flette.grid.coding.ContentHasher;
import no.flette.platform.Clock;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import org.jspecify.annotations.Nullable;

/**
 * Blocking, thread-safe reads of a working copy that the scanner, publisher and installer share.
 */
public record WorkingCopy(
    FileSystem fileSystem, Clock clock, RootMarker marker, ProtectedFiles protectedFiles) {
  /** Covers the timestamp ticks of Linux (at most 10 ms) and Windows (15.6 ms). */
  private static final Duration FINE_TICK = Duration.ofMillis(20);

  /** Covers file systems that store whole seconds, of which FAT is the coarsest. */
  private static final Duration COARSE_TICK = Duration.ofMillis(2020);

  private static final int COPY_BUFFER_BYTES = 256 << 10;

  /** Fails unless the root is the directory that the index describes (I7, I10). */
  public void verifyRoot() throws IOException {
    marker.verifyMarker();
  }

  /**
   * Makes {@code diskPaths} durable together with a new change count. It must complete between a
   * change and the commit that records it, so that no snapshot without the change fits the index.
   */
  public void syncChanges(Collection<String> diskPaths) throws IOException {
    long count = marker.countChange();
    fileSystem.syncPaths(Stream.concat(diskPaths.stream(), Stream.of(ChangeCounter.PATH)).toList());
    marker.confirmSync(count);
  }

  /** Returns how long after a write a second write can leave the same timestamps. */
  public static Duration getTimestampTick(FileStat stat) {
    return stat.getLastChangeNanos() % TimeUnit.SECONDS.toNanos(1) == 0 ? COARSE_TICK : FINE_TICK;
  }

  /** Returns whether the entry changed less than {@code duration} ago. */
  public boolean isRecent(FileStat stat, Duration duration) {
    return isRecent(stat.getLastChangeNanos(), duration);
  }

  public boolean isRecent(long timestampNanos, Duration duration) {
    return Math.abs(clock.getWallMillis() - TimeUnit.NANOSECONDS.toMillis(timestampNanos))
        <= duration.toMillis();
  }

  /** Reads and identifies the entry at {@code diskPath}. Returns null if there is none. */
  public @Nullable Snapshot takeSnapshot(String diskPath) throws IOException {
    return readSnapshot(fileSystem, diskPath);
  }

  /** The same for any {@code fileSystem}. */
  public static @Nullable Snapshot readSnapshot(FileSystem fileSystem, String diskPath)
      throws IOException {
    FileStat stat = fileSystem.statPath(diskPath);
    if (stat == null) {
      return null;
    }
    Hash hash =
        switch (stat.type()) {
          case DIRECTORY, OTHER -> Snapshot.DIRECTORY_HASH;
          case SYMLINK -> Snapshot.hashSymlink(fileSystem.readSymlink(diskPath));
          case FILE -> {
            try (FileHandle file = fileSystem.openFile(diskPath, FileSystem.OpenMode.READ)) {
              yield ContentHasher.hashFile(file, stat.size());
            }
          }
        };
    return new Snapshot(stat, hash, false);
  }

  /** Like {@link #takeSnapshot}, and racy if a later write could keep the modification time. */
  public @Nullable Snapshot takeRacySnapshot(String diskPath) throws IOException {
    long startMillis = clock.getWallMillis();
    Snapshot snapshot = takeSnapshot(diskPath);
    return snapshot != null
            && isRecent(
                snapshot.stat().modifiedNanos(),
                getTimestampTick(snapshot.stat()).plusMillis(clock.getWallMillis() - startMillis))
        ? snapshot.markRacy()
        : snapshot;
  }

  /** Copies a regular file's content to the new file {@code targetPath}. */
  public void copyFile(String sourcePath, String targetPath) throws IOException {
    try (FileHandle source = fileSystem.openYielding(sourcePath);
        FileHandle target = fileSystem.openFile(targetPath, FileSystem.OpenMode.CREATE_NEW)) {
      byte[] buffer = new byte[Math.clamp(source.getStat().size(), 1, COPY_BUFFER_BYTES)];
      int count;
      for (long position = 0;
          (count = source.readBytes(position, buffer, 0, buffer.length)) > 0;
          position += count) {
        target.writeBytes(position, ByteBuffer.wrap(buffer, 0, count));
      }
    }
  }

  /** Deletes private files as far as possible. */
  public void discardFiles(Collection<String> privatePaths) {
    PrivateArea.discardFiles(fileSystem, privatePaths);
  }

  /** Returns why an entry of this type cannot be synced, if it cannot. */
  public static Optional<String> findTypeProblem(FileStat stat) {
    if (stat.type() == FileStat.Type.OTHER) {
      return Optional.of("only files, directories and symbolic links are synced");
    }
    if (stat.type() == FileStat.Type.DIRECTORY && stat.isMountPoint()) {
      return Optional.of("the directory is a mount point; share it as a separate folder");
    }
    return Optional.empty();
  }

  /**
   * Returns the snapshot of the file that was {@code before} until its rename to {@code diskPath}.
   */
  public Snapshot observeRenamedFile(String diskPath, Snapshot before) throws IOException {
    FileStat stat = fileSystem.statPath(diskPath);
    // Any later write sets the mtime to the present, so only a recent mtime can hide one.
    return stat == null || !before.isSameFile(stat)
        ? before.markRacy()
        : new Snapshot(stat, before.hash(), isRecent(stat.modifiedNanos(), getTimestampTick(stat)));
  }
}
