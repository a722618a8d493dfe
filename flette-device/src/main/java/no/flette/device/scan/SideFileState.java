package no.flette.device.scan;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import no.flette.core.IgnoreRules;
import no.flette.core.PathKeys;
import no.flette.device.disk.LockNames;
import no.flette.device.filter.PathFilter;
import no.flette.grid.client.OpenNotices;
import no.flette.platform.fs.DirectoryEntry;

/**
 * What applications' side files in the working copy reveal. Each listing replaces its directory's.
 */
public final class SideFileState {
  private final LockNames lockNames;
  private final Consumer<List<String>> onOpenPathsChange;
  private final Consumer<String> onOpenPath;
  private final Map<String, List<String>> openPathsByDirectory = new TreeMap<>();
  private final NavigableSet<String> worksharingDirectories = new TreeSet<>();

  SideFileState(
      LockNames lockNames, Consumer<List<String>> onOpenPathsChange, Consumer<String> onOpenPath) {
    this.onOpenPath = onOpenPath;
    this.lockNames = lockNames;
    this.onOpenPathsChange = onOpenPathsChange;
  }

  /** Returns whether a change of the file {@code path} can change the state of its directory. */
  static boolean isSideFile(PathFilter filter, String path) {
    return filter.isLockFile(path) || isRevitLog(PathKeys.getName(path));
  }

  public Optional<String> findWorksharingWarning() {
    return worksharingDirectories.stream()
        .findFirst()
        .map(directory ->
            directory
                + " belongs to a Revit central model; file-based worksharing needs real locks and is unsupported in a synced folder");
  }

  void updateDirectory(PathFilter filter, String directory, List<DirectoryEntry> entries) {
    if (entries.isEmpty()
        && lockNames.listKnownNames(directory).isEmpty()
        && !openPathsByDirectory.containsKey(directory)
        && !worksharingDirectories.contains(directory)) {
      return;
    }
    Predicate<String> isLock = name -> filter.isLockFile(PathKeys.joinPath(directory, name));
    List<DirectoryEntry> locks =
        entries.stream().filter(entry -> isLock.test(entry.name())).toList();
    lockNames.setNames(directory, locks.stream().map(DirectoryEntry::name).toList());
    List<String> activeNames =
        locks.stream()
            .filter(lock -> lock.stat() == null || !lockNames.isStale(lock.stat()))
            .map(DirectoryEntry::name)
            .toList();
    List<String> openPaths =
        activeNames.isEmpty()
            ? List.of()
            : entries.stream()
                .map(DirectoryEntry::name)
                .filter(name ->
                    !isLock.test(name)
                        && activeNames.stream()
                            .anyMatch(lockName -> IgnoreRules.isLockFor(lockName, name)))
                .map(name -> PathKeys.joinPath(directory, PathKeys.normalizePath(name)))
                .filter(path -> filter.classifyPath(path, false) != PathFilter.Verdict.IGNORED)
                .toList();
    openPaths.forEach(onOpenPath);
    List<String> oldPaths =
        openPaths.isEmpty()
            ? openPathsByDirectory.remove(directory)
            : openPathsByDirectory.put(directory, openPaths);
    if (!openPaths.equals(Objects.requireNonNullElse(oldPaths, List.<String>of()))) {
      onOpenPathsChange.accept(
          openPathsByDirectory.values().stream()
              .flatMap(List::stream)
              .limit(OpenNotices.MAX_PATH_COUNT)
              .toList());
    }
    if (directory.toLowerCase(Locale.ROOT).endsWith("_backup")
        && entries.stream().anyMatch(entry -> isRevitLog(entry.name()))) {
      worksharingDirectories.add(directory);
    } else {
      worksharingDirectories.remove(directory);
    }
  }

  static boolean isRevitLog(String name) {
    return name.toLowerCase(Locale.ROOT).endsWith(".slog");
  }
}
