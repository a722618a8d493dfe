package no.flette.device.scan;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import no.flette.core.PathKeys;
import no.flette.device.filter.PathFilter;
import no.flette.device.filter.PathWarning;
import no.flette.device.filter.WarningFinder;
import no.flette.device.index.local.DirectoryDigests;
import no.flette.device.work.ScanQueue;
import no.flette.platform.Errors;
import no.flette.platform.fs.DirectoryEntry;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.Watcher;
import org.jspecify.annotations.Nullable;

/** What a scan read from disk. It may be stale by the time it is compared with the index. */
sealed interface Observation {

  /** The metadata of one path; null if absent. */
  record Path(@Nullable FileStat stat, @Nullable PathWarning warning) implements Observation {}

  /**
   * The children of a directory, with all that the loop needs if none of them has changed.
   *
   * @param digest the {@linkplain DirectoryDigests digest} of the entries that are not ignored by
   *     default
   * @param subdirectories the directories among those entries
   * @param hasSideFiles whether an entry matters to {@link SideFileState}
   * @param watchProblem why the directory is not watched, if so
   */
  record Listing(
      List<DirectoryEntry> entries,
      long digest,
      List<DirectoryEntry> subdirectories,
      boolean hasSideFiles,
      List<PathWarning> warnings,
      @Nullable String watchProblem)
      implements Observation {
    /** No indexed file has this type, so a digest that includes it differs from the index's. */
    private static final FileStat UNREADABLE_STAT =
        new FileStat(FileStat.Type.OTHER, 0, 0, 0, 0, false, false);

    static Listing summarizeEntries(
        PathFilter filter,
        String directory,
        List<DirectoryEntry> entries,
        WarningFinder finder,
        @Nullable String watchProblem) {
      List<PathWarning> warnings = new ArrayList<>();
      long digest = 0;
      List<DirectoryEntry> subdirectories = new ArrayList<>();
      boolean hasSideFiles = false;
      for (DirectoryEntry entry : entries) {
        FileStat stat = Objects.requireNonNullElse(entry.stat(), UNREADABLE_STAT);
        if (WarningFinder.isOrdinaryFile(entry.name(), stat)) {
          hasSideFiles |= SideFileState.isRevitLog(entry.name());
          digest += DirectoryDigests.hashChild(entry.name(), stat);
          continue;
        }
        String path = PathKeys.joinPath(directory, entry.name());
        finder.findWarning(path, entry.stat(), entries).ifPresent(warnings::add);
        hasSideFiles |= SideFileState.isSideFile(filter, path);
        if (!filter.isIgnoredByDefault(path, stat.type() == FileStat.Type.DIRECTORY)) {
          digest += DirectoryDigests.hashChild(entry.name(), stat);
          if (stat.type() == FileStat.Type.DIRECTORY) {
            subdirectories.add(entry);
          }
        }
      }
      return new Listing(entries, digest, subdirectories, hasSideFiles, warnings, watchProblem);
    }
  }

  /** The path could not be read, which is not evidence of a delete (I7). */
  record Unreadable(String reason) implements Observation {}

  /** Reads one path or directory. Blocking. */
  static Observation readPath(
      FileSystem fileSystem,
      Watcher watcher,
      PathFilter filter,
      String diskPath,
      ScanQueue.Scope scope) {
    WarningFinder finder = new WarningFinder(fileSystem, filter);
    try {
      FileStat stat = fileSystem.statPath(diskPath);
      if (scope == ScanQueue.Scope.PATH
          || stat == null
          || stat.type() != FileStat.Type.DIRECTORY
          || stat.isMountPoint()) {
        return new Path(stat, finder.findWarning(diskPath, stat, List.of()).orElse(null));
      }
      // The watch comes first, so that no change falls between the listing and the first event.
      String watchProblem = null;
      try {
        watcher.addDirectory(diskPath);
      } catch (IOException e) {
        watchProblem = Errors.describeError(e);
      }
      List<DirectoryEntry> entries = fileSystem.listDirectory(diskPath);
      return Listing.summarizeEntries(filter, diskPath, entries, finder, watchProblem);
    } catch (IOException e) {
      return new Unreadable(Errors.describeError(e));
    }
  }
}
