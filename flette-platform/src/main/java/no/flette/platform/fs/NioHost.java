package no.flette.platform.fs;

import io.methvin.watcher.DirectoryWatcher;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import no.flette.core.Permissions;

/** The operations of {@link NioFileSystem} that differ between macOS and Windows. */
interface NioHost {
  /** Returns the metadata of {@code path}, at or below {@code root}, without following a link. */
  FileStat readStat(Path root, Path path) throws IOException;

  /** Implements {@link FileSystem#setPermissions}. */
  void setPermissions(Path entry, Permissions permissions) throws IOException;

  /** Implements {@link FileSystem#inheritAccess} for a file or directory, without the sync. */
  void inheritAccess(Path source, Path target, Permissions permissions) throws IOException;

  /** Implements {@link FileSystem#makePrivate}. */
  void makePrivate(Path directory) throws IOException;

  /** Implements {@link FileSystem#renamePath}. */
  void renameEntry(Path source, Path target) throws IOException;

  /**
   * Implements {@link FileSystem#replaceFile} for existing entries and a vacant {@code displaced}.
   */
  void replaceEntry(Path source, Path target, Path displaced) throws IOException;

  /** Makes regular files and directories at or below {@code root} durable. */
  void syncEntries(Path root, List<Path> paths) throws IOException;

  WriterState probeWriters(Path file) throws IOException;

  Optional<String> findNameProblem(String name);

  /** Selects the event source of a recursive watcher. */
  void configureWatcher(DirectoryWatcher.Builder builder);
}
