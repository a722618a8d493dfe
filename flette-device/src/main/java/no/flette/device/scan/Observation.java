package no.flette.device.scan;

import java.io.IOException;
import java.util.List;
import no.flette.platform.Errors;
import no.flette.platform.fs.DirectoryEntry;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.Watcher;
import org.jspecify.annotations.Nullable;

/** What a scan read from disk. It may be stale by the time it is compared with the index. */
sealed interface Observation {
  /** The metadata of one path; null if absent. */
  record Path(@Nullable FileStat stat) implements Observation {}

  /** The children of a directory, and why it is not watched, if so. */
  record Listing(List<DirectoryEntry> entries, @Nullable String watchProblem)
      implements Observation {}

  /** The path could not be read, which is not evidence of a delete (I7). */
  record Unreadable(String reason) implements Observation {}

  /** Reads one path or directory. Blocking. */
  static Observation read(
      FileSystem fileSystem, Watcher watcher, String diskPath, ScanQueue.Scope scope) {
    try {
      FileStat stat = fileSystem.stat(diskPath);
      if (scope == ScanQueue.Scope.PATH
          || stat == null
          || stat.type() != FileStat.Type.DIRECTORY
          || stat.isMountPoint()) {
        return new Path(stat);
      }
      // The watch comes first, so that no change falls between the listing and the first event.
      String watchProblem = null;
      try {
        watcher.addDirectory(diskPath);
      } catch (IOException e) {
        watchProblem = Errors.describeError(e);
      }
      return new Listing(fileSystem.list(diskPath), watchProblem);
    } catch (IOException e) {
      return new Unreadable(Errors.describeError(e));
    }
  }
}
