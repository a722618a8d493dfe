package no.flette.device.scan;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import no.flette.core.PathKeys;
import no.flette.device.engine.FolderEngine;
import no.flette.device.filter.PathFilter;
import no.flette.device.filter.PathWarning;
import no.flette.device.work.BlockedPath;
import no.flette.device.work.FolderContext;
import no.flette.platform.fs.DirectoryEntry;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/** The paths that scans found to be unsyncable or unreadable, and their warnings. */
public final class ScanProblems {
  private static final char REPLACEMENT_CHARACTER = 0xFFFD;

  private final FolderContext context;
  private final FolderEngine engine;
  private final DirectoryPoller poller;

  /** By directory, the children that cannot be synced. Each listing replaces its directory's. */
  private final NavigableMap<String, List<BlockedPath>> blockedByDirectory = new TreeMap<>();

  /** By directory and name on disk. Each listing replaces its directory's. */
  private final Map<String, Map<String, PathWarning>> warningsByDirectory = new TreeMap<>();

  ScanProblems(FolderContext context, FolderEngine engine, DirectoryPoller poller) {
    this.engine = engine;
    this.context = context;
    this.poller = poller;
  }

  public long countBlocked() {
    return blockedByDirectory.values().stream().mapToLong(List::size).sum();
  }

  public Stream<BlockedPath> streamBlocked() {
    return blockedByDirectory.values().stream().flatMap(List::stream);
  }

  public long countWarnings() {
    return warningsByDirectory.values().stream().mapToLong(Map::size).sum();
  }

  public Stream<PathWarning> streamWarnings() {
    return warningsByDirectory.values().stream().flatMap(warnings -> warnings.values().stream());
  }

  /** Returns whether a read error in {@code directory} may hide a local change. */
  boolean hasUnsavedPaths(String directory) {
    return blockedByDirectory.getOrDefault(directory, List.of()).stream()
        .anyMatch(blocked -> blocked.kind() == BlockedPath.Kind.UNSAVED);
  }

  /** Returns whether the last listing of {@code directory} failed or had a blocked child. */
  boolean hasBlockedPaths(String directory) {
    return blockedByDirectory.containsKey(directory);
  }

  void recordWarnings(String path, Observation observation) {
    if (observation instanceof Observation.Listing listing) {
      warningsByDirectory.remove(path);
      listing
          .warnings()
          .forEach(warning -> setWarning(path, PathKeys.getName(warning.path()), warning));
    } else if (observation instanceof Observation.Path observed
        && !context.filter().isLockFile(path)) {
      // A lock file is judged by its siblings, and each of its events also causes a listing.
      setWarning(PathKeys.getParent(path), PathKeys.getName(path), observed.warning());
    }
  }

  void recordListing(
      String directory, List<DirectoryEntry> entries, Map<String, String> blockedReasons) {
    List<BlockedPath> blocked = new ArrayList<>();
    Set<String> moveTargets = new TreeSet<>();
    for (DirectoryEntry entry : blockedReasons.isEmpty() ? List.<DirectoryEntry>of() : entries) {
      String path = PathKeys.joinPath(directory, entry.name());
      String reason = blockedReasons.get(path);
      if (reason == null) {
        continue;
      }
      boolean isReadError = entry.stat() == null && isValidName(entry.name());
      boolean isReported =
          isReported(path, entry.stat() != null && entry.stat().type() == FileStat.Type.DIRECTORY);
      blocked.add(
          new BlockedPath(
              path,
              reason,
              isReadError && isReported ? BlockedPath.Kind.UNSAVED : BlockedPath.Kind.NOTICE));
      if (isReported
          && (entry.stat() == null || entry.stat().type() != FileStat.Type.OTHER)
          && context.index().getEntry(path).local() == null) {
        moveTargets.add(path);
      }
      if (isReadError && !isReported) {
        engine.reportIgnored(path);
      }
      if (isReadError) {
        poller.startPolling(directory);
      }
    }
    replaceBlocked(directory, blocked, moveTargets);
  }

  void recordListingFailure(String directory, String reason) {
    boolean isReported = isReported(directory, true);
    if (!isReported) {
      engine.reportIgnored(directory);
    }
    replaceBlocked(
        directory,
        List.of(
            new BlockedPath(
                directory,
                reason,
                isReported ? BlockedPath.Kind.UNSAVED : BlockedPath.Kind.NOTICE)),
        isReported ? Set.of(directory) : Set.of());
    poller.startPolling(directory);
  }

  void forgetDirectory(String directory) {
    warningsByDirectory.remove(directory);
    replaceBlocked(directory, List.of(), Set.of());
    poller.stopPolling(directory);
  }

  private void setWarning(String directory, String name, @Nullable PathWarning warning) {
    Map<String, PathWarning> warnings = warningsByDirectory.get(directory);
    if (warning != null) {
      warningsByDirectory.computeIfAbsent(directory, _ -> new TreeMap<>()).put(name, warning);
    } else if (warnings != null && warnings.remove(name) != null && warnings.isEmpty()) {
      warningsByDirectory.remove(directory);
    }
  }

  /** A listing shows the invalid bytes of a name as replacement characters. */
  boolean isValidName(String name) {
    return name.indexOf(REPLACEMENT_CHARACTER) < 0
        && context.getFileSystem().findNameProblem(name).isEmpty();
  }

  private boolean isReported(String path, boolean isDirectory) {
    return context.filter().classifyPath(path, isDirectory) != PathFilter.Verdict.IGNORED;
  }

  private void replaceBlocked(
      String directory, List<BlockedPath> blocked, Set<String> moveTargets) {
    blockedByDirectory.compute(directory, (_, _) -> blocked.isEmpty() ? null : blocked);
    engine.setBlockedTargets(directory, moveTargets);
  }
}
