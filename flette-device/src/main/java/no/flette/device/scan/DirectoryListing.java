package no.flette.device.scan;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import no.flette.core.PathKeys;
import no.flette.device.disk.WorkingCopy;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.rows.LocalFile;
import no.flette.platform.fs.DirectoryEntry;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * The children of a directory, keyed as the index keys them. Pure.
 *
 * @param children the syncable children by path
 * @param blockedReasons by disk path, the children that are present but cannot be synced
 * @param unknownPaths indexed paths about which the listing says nothing
 */
record DirectoryListing(
    SequencedMap<String, Child> children,
    Map<String, String> blockedReasons,
    Set<String> unknownPaths) {
  /** A syncable child, with its name on disk if that is not in NFC. */
  record Child(FileStat stat, @Nullable String diskName) {}

  static DirectoryListing createEmpty() {
    return new DirectoryListing(new LinkedHashMap<>(), new LinkedHashMap<>(), new HashSet<>());
  }

  boolean isAbsent(String path) {
    return !children.containsKey(path) && !unknownPaths.contains(path);
  }

  /**
   * Classifies and adds {@code entries}.
   *
   * @param findIndexed returns what the index has at a path; of two names with the same NFC form,
   *     the indexed one is synced
   */
  void addEntries(
      PathFilter filter,
      String directory,
      List<DirectoryEntry> entries,
      Function<String, @Nullable LocalFile> findIndexed) {
    for (DirectoryEntry entry : entries) {
      String name = PathKeys.normalizePath(entry.name());
      String path = PathKeys.joinPath(directory, name);
      FileStat stat = entry.stat();
      if (filter.isOmitted(path, stat, () -> findIndexed.apply(path))) {
        continue;
      }
      Optional<String> problem =
          stat == null
              ? Optional.of("the name is not valid Unicode, or the entry is unreadable")
              : findProblem(path, stat);
      if (stat == null || problem.isPresent()) {
        blockedReasons.put(PathKeys.joinPath(directory, entry.name()), problem.orElseThrow());
        unknownPaths.add(path);
        continue;
      }
      Child child = new Child(stat, name.equals(entry.name()) ? null : entry.name());
      Child collidingChild = children.putIfAbsent(path, child);
      if (collidingChild != null) {
        Child blocked = child;
        LocalFile indexed = findIndexed.apply(path);
        if (Objects.equals(indexed == null ? null : indexed.diskName(), child.diskName())) {
          children.put(path, child);
          blocked = collidingChild;
        }
        blockedReasons.put(
            PathKeys.joinPath(directory, Objects.requireNonNullElse(blocked.diskName(), name)),
            "another name in this directory differs only in Unicode normalization; rename one of them");
      }
    }
  }

  static Optional<String> findProblem(String path, FileStat stat) {
    return PathKeys.findProblem(path).or(() -> WorkingCopy.findTypeProblem(stat));
  }
}
