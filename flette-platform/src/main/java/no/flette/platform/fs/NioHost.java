package no.flette.platform.fs;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import no.flette.core.Permissions;

/** The operations of {@link NioFileSystem} that differ between macOS and Windows. */
interface NioHost {
  /** Returns the metadata of {@code path}, at or below {@code root}, without following a link. */
  FileStat readStat(Path root, Path path) throws IOException;

  /** Implements {@link FileSystem#setPermissions}. */
  void setPermissions(Path entry, Permissions permissions) throws IOException;

  /** Implements {@link FileSystem#setOwnerWritable}. */
  void setOwnerWritable(Path file, boolean isWritable) throws IOException;

  /** Implements {@link FileSystem#inheritAccess} for a file or directory, without the sync. */
  void inheritAccess(Path source, Path target, Permissions permissions) throws IOException;

  /** Implements {@link FileSystem#hasRestrictedAccess}. */
  boolean hasRestrictedAccess(Path entry) throws IOException;

  /** Implements {@link FileSystem#hasEqualAccess}. */
  default boolean hasEqualAccess(Path first, Path second) throws IOException {
    return false;
  }

  /** Implements {@link FileSystem#makePrivate}. */
  void makePrivate(Path directory) throws IOException;

  /** Implements {@link FileSystem#renamePath}. */
  void renameEntry(Path source, Path target) throws IOException;

  /**
   * Implements {@link FileSystem#replaceFile} for existing entries and a vacant {@code displaced}.
   */
  void replaceEntry(Path source, Path target, Path displaced) throws IOException;

  /** Only Windows distinguishes a link to a directory from one to a file. */
  default void createSymlink(Path link, Path target, BooleanSupplier isDirectory)
      throws IOException {
    Files.createSymbolicLink(link, target);
  }

  default void createDirectory(Path directory) throws IOException {
    Files.createDirectory(directory);
  }

  /** Deletes a file, a link or an empty directory, even a read-only one. */
  default void deleteEntry(Path entry) throws IOException {
    Files.delete(entry);
  }

  /** Implements {@link FileSystem#deleteUnlessBusy}. */
  default boolean deleteUnlessBusy(Path file, FileStat expected) throws IOException {
    deleteEntry(file);
    return true;
  }

  /** Writes a file or directory to the drive, or to its cache. */
  void syncEntry(Path entry, FileStat stat) throws IOException;

  /** Makes the entries durable that {@link #syncEntry} has written. */
  void flushDeviceCache(Path root) throws IOException;

  WriterState probeWriters(Path file, FileStat stat) throws IOException;

  /** Implements {@link FileSystem#isNetworkDrive}. The types are those of macOS. */
  default boolean isNetworkDrive(Path root) throws IOException {
    return Set.of("smbfs", "nfs", "afpfs", "webdav", "macfuse", "osxfuse")
        .contains(Files.getFileStore(root).type());
  }

  /** Implements {@link FileSystem#selectClosedFiles} for existing {@code files}. */
  default Set<Path> selectClosedFiles(Path root, Set<Path> files) throws IOException {
    Set<Path> closedFiles = new HashSet<>();
    for (Path file : files) {
      if (probeWriters(file, readStat(root, file)) == WriterState.CLOSED) {
        closedFiles.add(file);
      }
    }
    return closedFiles;
  }

  /** Like {@link #openYielding}, and the handle's reads do not update the access time. */
  FileHandle openKeepingAccessTime(Path root, Path file) throws IOException;

  /** Implements {@link FileSystem#isRenameBlocked}. */
  default boolean isRenameBlocked(Path file) throws IOException {
    return false;
  }

  /** Implements {@link FileSystem#openYielding} for a regular file. */
  default FileHandle openYielding(Path root, Path file) throws IOException {
    return NioFileHandle.openFile(this, root, file, FileSystem.OpenMode.READ);
  }

  Optional<String> findNameProblem(String name);

  /** Reports every change below {@code root} that is made after the call. */
  TreeWatch watchTree(Path root, Consumer<List<Watcher.Event>> listener) throws IOException;
}
