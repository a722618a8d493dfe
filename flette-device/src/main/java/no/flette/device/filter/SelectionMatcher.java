package no.flette.device.filter;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import no.flette.core.PathKeys;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;

/** Finds the paths of a selection that exist neither on the grid nor in the working copy. */
final class SelectionMatcher {
  private final FolderIndex index;

  /**
   * The index's spelling of each path that has matched, which saves listing its ancestors again.
   */
  private final Map<String, String> indexPaths = new HashMap<>();

  /** A deleted file stays, so that its delete does not select its siblings. */
  private final Set<String> foldedFileIncludes = new HashSet<>();

  SelectionMatcher(FolderIndex index) {
    this.index = index;
  }

  List<String> listUnmatchedPaths(List<String> paths) {
    return paths.stream().filter(path -> !matchPath(path)).toList();
  }

  /**
   * Finds the includes of {@code selection} that name a file, and returns whether they have
   * changed.
   */
  boolean updateFileIncludes(Selection selection) {
    boolean hasChanged = false;
    for (String path : selection.getIncludedPaths()) {
      Entry entry = index.getEntry(indexPaths.getOrDefault(path, path));
      if (entry.hasLiveDirectory() || entry.childCount() > 0) {
        hasChanged |= foldedFileIncludes.remove(Selection.foldPath(path));
      } else if (entry.hasLiveFile()) {
        hasChanged |= foldedFileIncludes.add(Selection.foldPath(path));
      }
    }
    return hasChanged;
  }

  Selection markFileIncludes(Selection selection) {
    updateFileIncludes(selection);
    return selection.withFileIncludes(foldedFileIncludes);
  }

  boolean matchPath(String path) {
    return findSpelling(path).isPresent();
  }

  /** Returns the path of an entry that {@code path} matches, if there is one. */
  Optional<String> findSpelling(String path) {
    String likelyPath = indexPaths.getOrDefault(path, path);
    if (isPresent(index.getEntry(likelyPath))) {
      return Optional.of(likelyPath);
    }
    Optional<String> indexPath = streamSpellings(Selection.foldPath(path)).findFirst();
    indexPath.ifPresent(spelling -> indexPaths.put(path, spelling));
    return indexPath;
  }

  private Stream<String> streamSpellings(String foldedPath) {
    return foldedPath.isEmpty()
        ? Stream.of("")
        : streamSpellings(PathKeys.getParent(foldedPath))
            .flatMap(parent -> index.listChildren(parent).stream())
            .filter(SelectionMatcher::isPresent)
            .map(Entry::path)
            .filter(path -> Selection.foldPath(path).equals(foldedPath));
  }

  private static boolean isPresent(Entry entry) {
    return entry.isLive() || entry.local() != null;
  }
}
