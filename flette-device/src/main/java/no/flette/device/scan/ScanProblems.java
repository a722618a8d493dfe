package no.flette.device.scan;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import no.flette.core.PathKeys;
import no.flette.device.filter.PathFilter;
import no.flette.device.filter.PathWarning;
import no.flette.device.work.BlockedPath;
import no.flette.device.work.BlockedPaths;
import no.flette.device.work.FolderContext;
import no.flette.platform.fs.DirectoryEntry;
import org.jspecify.annotations.Nullable;

/** The paths that scans found to be unsyncable or unreadable, and their warnings. */
public final class ScanProblems {
  private static final char REPLACEMENT_CHARACTER = 0xFFFD;

  private final FolderContext context;
  private final DirectoryPoller poller;

  /** By directory, the children that cannot be synced. Each listing replaces its directory's. */
  private final NavigableMap<String, Map<String, String>> blockedByDirectory = new TreeMap<>();

  /** The subset of those paths that may hide a local change until a read error ends. */
  private final BlockedPaths unreadable = new BlockedPaths();

  /** By directory and name on disk. Each listing replaces its directory's. */
  private final Map<String, Map<String, PathWarning>> warningsByDirectory = new TreeMap<>();

  ScanProblems(FolderContext context, DirectoryPoller poller) {
    this.context = context;
    this.poller = poller;
  }

  public long countBlocked() {
    return blockedByDirectory.values().stream().mapToLong(Map::size).sum();
  }

  public Stream<BlockedPath> streamBlocked() {
    return blockedByDirectory.values().stream()
        .flatMap(reasons -> reasons.entrySet().stream())
        .map(entry -> new BlockedPath(entry.getKey(), entry.getValue()));
  }

  public long countWarnings() {
    return warningsByDirectory.values().stream().mapToLong(Map::size).sum();
  }

  public Stream<PathWarning> streamWarnings() {
    return warningsByDirectory.values().stream().flatMap(warnings -> warnings.values().stream());
  }

  public BlockedPaths getUnreadable() {
    return unreadable;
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
    replaceBlocked(
        directory, blockedReasons, findUnreadableChildren(directory, entries, blockedReasons));
  }

  void recordListingFailure(String directory, String reason) {
    replaceBlocked(
        directory,
        Map.of(directory, reason),
        isReported(directory, true) ? Set.of(directory) : Set.of());
    poller.startPolling(directory);
  }

  void forgetDirectory(String directory) {
    warningsByDirectory.remove(directory);
    replaceBlocked(directory, Map.of(), Set.of());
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

  /** Returns the entries whose metadata is unreadable, and those that wait for the ignore file. */
  private Set<String> findUnreadableChildren(
      String directory, List<DirectoryEntry> entries, Map<String, String> blockedReasons) {
    if (blockedReasons.isEmpty()) {
      return Set.of();
    }
    Set<String> paths = new HashSet<>();
    for (DirectoryEntry entry : entries) {
      String path = PathKeys.joinPath(directory, entry.name());
      if (blockedReasons.containsKey(path) && entry.stat() == null && isValidName(entry.name())) {
        if (isReported(path, false)) {
          paths.add(path);
        }
        poller.startPolling(directory);
      }
    }
    String filterProblem = context.filter().getProblem().orElse(null);
    blockedReasons.forEach((path, reason) -> {
      if (reason.equals(filterProblem)) {
        paths.add(path);
      }
    });
    return paths;
  }

  /** A listing shows the invalid bytes of a name as replacement characters. */
  private boolean isValidName(String name) {
    return name.indexOf(REPLACEMENT_CHARACTER) < 0
        && context.getFileSystem().findNameProblem(name).isEmpty();
  }

  private boolean isReported(String path, boolean isDirectory) {
    return context.filter().classifyPath(path, isDirectory) != PathFilter.Verdict.IGNORED;
  }

  /**
   * A path that stays unreadable is not cleared in between, which waits would take for a recovery.
   */
  private void replaceBlocked(
      String directory, Map<String, String> reasons, Set<String> unreadablePaths) {
    Map<String, String> previous =
        reasons.isEmpty()
            ? blockedByDirectory.remove(directory)
            : blockedByDirectory.put(directory, reasons);
    if (previous != null) {
      previous.keySet().stream()
          .filter(path -> !unreadablePaths.contains(path))
          .forEach(path -> unreadable.setReason(path, null));
    }
    reasons.forEach((path, reason) -> {
      if (unreadablePaths.contains(path)) {
        unreadable.setReason(path, reason);
      }
    });
  }
}
