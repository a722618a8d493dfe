package no.flette.device.engine;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import no.flette.core.PathKeys;
import org.jspecify.annotations.Nullable;

/**
 * The changes of a dry run. A <em>present</em> path is one of the index, and a <em>planned</em>
 * path is one after the renames so far. Without changes, the two are equal.
 */
final class PlannedTree {
  private final Map<String, String> plannedByPresentPath = new HashMap<>();
  private final NavigableMap<String, String> presentByPlannedPath = new TreeMap<>();

  /** Whether a directory is new, by the planned path of each that is new or gets a new entry. */
  private final NavigableMap<String, Boolean> isNewByDirectory = new TreeMap<>();

  /** The present disk paths of the entries that are removed or renamed. Workers read it. */
  private final Set<String> vacatedDiskPaths = ConcurrentHashMap.newKeySet();

  private final Set<String> removedPresentPaths = ConcurrentHashMap.newKeySet();

  Set<String> getVacatedDiskPaths() {
    return vacatedDiskPaths;
  }

  /** Returns where the entry at {@code presentPath} is planned to be; null if it is removed. */
  @Nullable String findPlannedPath(String presentPath) {
    return removedPresentPaths.contains(presentPath)
        ? null
        : mapPath(plannedByPresentPath, presentPath);
  }

  /** Returns the present path of the entry at {@code plannedPath}; null if that was vacated. */
  @Nullable String findPresentPath(String plannedPath) {
    String presentPath = mapPath(presentByPlannedPath, plannedPath);
    return plannedPath.equals(findPlannedPath(presentPath)) ? presentPath : null;
  }

  /** Returns the name of {@code plannedPath} below the present path of its directory. */
  String getPresentLocation(String plannedPath) {
    return PathKeys.joinPath(
        mapPath(presentByPlannedPath, PathKeys.getParent(plannedPath)),
        PathKeys.getName(plannedPath));
  }

  boolean isNewDirectory(String plannedPath) {
    return isNewByDirectory.getOrDefault(plannedPath, false);
  }

  /** Returns whether an entry is created in, or renamed into, the directory {@code plannedPath}. */
  boolean hasAddedChild(String plannedPath) {
    return isNewByDirectory.containsKey(plannedPath)
        || selectDescendants(presentByPlannedPath, plannedPath).values().stream()
            .anyMatch(presentPath -> !removedPresentPaths.contains(presentPath));
  }

  void addEntry(String plannedPath, boolean isDirectory) {
    isNewByDirectory.putIfAbsent(PathKeys.getParent(plannedPath), false);
    if (isDirectory) {
      isNewByDirectory.put(plannedPath, true);
    }
  }

  void removeEntry(String presentPath, String diskPath) {
    removedPresentPaths.add(presentPath);
    vacatedDiskPaths.add(diskPath);
  }

  /** Renames the entry at {@code presentPath} from the planned {@code source} to {@code target}. */
  void renameEntry(String presentPath, String diskPath, String source, String target) {
    vacatedDiskPaths.add(diskPath);
    presentByPlannedPath.put(source, presentPath);
    renameKeys(presentByPlannedPath, source, target);
    renameKeys(isNewByDirectory, source, target);
    plannedByPresentPath.put(presentPath, target);
    selectDescendants(presentByPlannedPath, target)
        .forEach((planned, present) -> plannedByPresentPath.put(present, planned));
  }

  private static <T> void renameKeys(NavigableMap<String, T> values, String source, String target) {
    for (String path : List.copyOf(selectDescendants(values, source).keySet())) {
      values.put(PathKeys.replacePrefix(path, source, target), values.remove(path));
    }
    if (values.containsKey(source)) {
      values.put(target, values.remove(source));
    }
  }

  private static <T> Map<String, T> selectDescendants(NavigableMap<String, T> values, String path) {
    return values.subMap(path + "/", path + "0");
  }

  private static String mapPath(Map<String, String> targetsByRoot, String path) {
    String root =
        targetsByRoot.isEmpty() ? null : PathKeys.findAncestor(path, targetsByRoot::containsKey);
    return root == null
        ? path
        : PathKeys.replacePrefix(path, root, Objects.requireNonNull(targetsByRoot.get(root)));
  }
}
