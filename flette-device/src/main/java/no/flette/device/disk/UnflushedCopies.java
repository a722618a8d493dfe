package no.flette.device.disk;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UTFDataFormatException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import no.flette.core.PathKeys;
import no.flette.device.index.rows.Snapshot;
import no.flette.platform.Clock;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileOperations;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.platform.fs.FlushDeniedException;
import no.flette.platform.fs.PartialSyncException;

/**
 * Durable copies of the files that Windows refused to flush, kept until it has written them back
 * itself. After a power loss they restore what the index describes. Blocking and thread-safe.
 */
final class UnflushedCopies {
  static final String DIRECTORY = PathKeys.METADATA_DIRECTORY + "/unflushed";
  private static final String RECORD_SUFFIX = ".record";
  private static final long RESERVED_BYTES = 256 << 20;

  /** Windows's lazy writer writes an eighth of the dirty pages each second. */
  private static final Duration MAX_WRITEBACK_TIME = Duration.ofMinutes(2);

  /** The state of the file at {@code path} when it was copied. */
  private record Copy(
      String copyPath,
      String path,
      long inode,
      long changeNanos,
      long modifiedNanos,
      long hashWord) {}

  private record Retained(String copyPath, long createdNanos) {}

  private final WorkingCopy workingCopy;
  private final FileSystem fileSystem;
  private final Clock clock;

  /** By the path of the original, oldest first. */
  private final LinkedHashMap<String, Retained> copies = new LinkedHashMap<>();

  private final AtomicLong copyCount = new AtomicLong();

  UnflushedCopies(WorkingCopy workingCopy) {
    this.workingCopy = workingCopy;
    this.fileSystem = workingCopy.fileSystem();
    this.clock = workingCopy.clock();
  }

  /** Makes the present content of the files recoverable, and returns the failures by path. */
  Map<String, IOException> protectFiles(List<String> paths) throws IOException {
    FileOperations.ensureDirectory(fileSystem, DIRECTORY);
    Map<String, String> copyPaths = new LinkedHashMap<>();
    Map<String, IOException> failures =
        PartialSyncException.collectFailures(
            paths,
            path -> {
              FileStat stat = fileSystem.statPath(path);
              if (stat != null && workingCopy.isRecent(stat, MAX_WRITEBACK_TIME)) {
                copyPaths.put(path, writeCopy(path, stat));
              }
            });
    List<String> newPaths = listFiles(copyPaths.values());
    try {
      // Also flushes the drive's cache, which may hold the files that needed no copy.
      fileSystem.syncPaths(Stream.concat(newPaths.stream(), Stream.of(DIRECTORY)).toList());
    } catch (IOException e) {
      workingCopy.discardFiles(newPaths);
      paths.forEach(path -> failures.put(path, e));
      return failures;
    }
    releaseCopies(copyPaths.keySet());
    synchronized (this) {
      copyPaths.forEach(
          (path, copyPath) -> copies.put(path, new Retained(copyPath, clock.getMonotonicNanos())));
    }
    return failures;
  }

  /** Deletes the expired copies, and those of {@code durablePaths}. Call after a sync. */
  void releaseCopies(Collection<String> durablePaths) {
    List<String> copyPaths = new ArrayList<>();
    synchronized (this) {
      durablePaths.stream()
          .map(copies::remove)
          .filter(Objects::nonNull)
          .forEach(copy -> copyPaths.add(copy.copyPath()));
      while (!copies.isEmpty()
          && clock.getMonotonicNanos() - copies.firstEntry().getValue().createdNanos()
              > MAX_WRITEBACK_TIME.toNanos()) {
        copyPaths.add(copies.pollFirstEntry().getValue().copyPath());
      }
    }
    workingCopy.discardFiles(listFiles(copyPaths));
  }

  /** Repairs the files that lost writes before this boot. Call before the first scan. */
  void recoverFiles() throws IOException {
    if (fileSystem.statPath(DIRECTORY) == null) {
      return;
    }
    Set<String> unusedPaths = new TreeSet<>();
    List<Copy> found = new ArrayList<>();
    for (String name : fileSystem.listNames(DIRECTORY)) {
      String path = PathKeys.joinPath(DIRECTORY, name);
      unusedPaths.add(path);
      if (!name.endsWith(RECORD_SUFFIX)) {
        readCopy(path).ifPresent(found::add);
      }
    }
    // A restored file is newer than the older copies of its path.
    found.sort(Comparator.comparingLong(Copy::changeNanos).reversed());
    for (Copy copy : found) {
      if (TimeUnit.NANOSECONDS.toMillis(copy.changeNanos()) <= clock.getBootWallMillis()) {
        restoreIfDamaged(copy);
      } else if (retainCopy(copy)) {
        listFiles(List.of(copy.copyPath())).forEach(unusedPaths::remove);
      }
    }
    workingCopy.discardFiles(unusedPaths);
  }

  private synchronized boolean retainCopy(Copy copy) {
    return copies.putIfAbsent(copy.path(), new Retained(copy.copyPath(), clock.getMonotonicNanos()))
        == null;
  }

  /**
   * An edit has a later change time. In case the clock misleads, the old content stays as an
   * orphan.
   */
  private void restoreIfDamaged(Copy copy) throws IOException {
    String orphanRoot = Orphans.formatRoot(PathKeys.getName(copy.copyPath()));
    String orphanPath = PathKeys.joinPath(orphanRoot, PathKeys.getName(copy.path()));
    FileStat stat = fileSystem.statPath(copy.path());
    if (stat == null && fileSystem.statPath(orphanPath) != null) {
      // An earlier start stopped between the two renames of the replace.
      fileSystem.renamePath(copy.copyPath(), copy.path());
    } else if (stat != null
        && stat.type() == FileStat.Type.FILE
        && stat.inode() == copy.inode()
        && stat.getLastChangeNanos() <= copy.changeNanos()
        && !hasContent(copy.path(), copy)) {
      try (FileHandle file = fileSystem.openFile(copy.copyPath(), OpenMode.READ)) {
        file.setAttributes(copy.modifiedNanos(), stat.permissions());
      }
      fileSystem.inheritAccess(copy.copyPath(), copy.path(), stat.permissions());
      FileOperations.ensureDirectory(fileSystem, orphanRoot);
      fileSystem.replaceFile(copy.copyPath(), copy.path(), orphanPath);
    } else {
      return;
    }
    fileSystem.syncPaths(List.of(PathKeys.getParent(copy.path()), orphanRoot, DIRECTORY));
  }

  private String writeCopy(String path, FileStat stat) throws IOException {
    String copyPath =
        PathKeys.joinPath(DIRECTORY, clock.getWallMillis() + "-" + copyCount.incrementAndGet());
    try {
      if (fileSystem.getUsableBytes() - stat.size() < RESERVED_BYTES) {
        // A retry succeeds without a copy once the file is old enough.
        throw new FlushDeniedException(path);
      }
      workingCopy.copyFile(path, copyPath);
      Snapshot content = workingCopy.takeSnapshot(copyPath);
      if (content == null || !stat.equals(fileSystem.statPath(path))) {
        throw new IOException(path + " changed while it was copied");
      }
      var bytes = new ByteArrayOutputStream();
      var record = new DataOutputStream(bytes);
      record.writeUTF(path);
      record.writeLong(stat.inode());
      record.writeLong(stat.getLastChangeNanos());
      record.writeLong(stat.modifiedNanos());
      record.writeLong(content.hash().word0());
      try (FileHandle file = fileSystem.openFile(copyPath + RECORD_SUFFIX, OpenMode.CREATE_NEW)) {
        file.writeBytes(0, ByteBuffer.wrap(bytes.toByteArray()));
      }
      return copyPath;
    } catch (IOException e) {
      workingCopy.discardFiles(listFiles(List.of(copyPath)));
      throw e;
    }
  }

  /** Returns nothing for a copy whose own sync did not complete. */
  private Optional<Copy> readCopy(String copyPath) throws IOException {
    try {
      var record =
          new DataInputStream(
              new ByteArrayInputStream(
                  FileOperations.readAll(fileSystem, copyPath + RECORD_SUFFIX)));
      Copy copy =
          new Copy(
              copyPath,
              record.readUTF(),
              record.readLong(),
              record.readLong(),
              record.readLong(),
              record.readLong());
      return PathKeys.findProblem(PathKeys.normalizePath(copy.path())).isEmpty()
              && hasContent(copyPath, copy)
          ? Optional.of(copy)
          : Optional.empty();
    } catch (NoSuchFileException | EOFException | UTFDataFormatException _) {
      return Optional.empty();
    }
  }

  private boolean hasContent(String path, Copy copy) throws IOException {
    Snapshot snapshot = workingCopy.takeSnapshot(path);
    return snapshot != null && snapshot.hash().word0() == copy.hashWord();
  }

  private static List<String> listFiles(Collection<String> copyPaths) {
    return copyPaths.stream().flatMap(path -> Stream.of(path + RECORD_SUFFIX, path)).toList();
  }
}
