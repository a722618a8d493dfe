package no.flette.grid.history;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import no.flette.core.Chain;
import no.flette.core.CheckpointEntry;
import no.flette.core.FileId;
import no.flette.core.LiveRecord;
import no.flette.core.LogRecord;
import no.flette.core.PathKeys;
import no.flette.core.Segment;
import org.jspecify.annotations.Nullable;

/**
 * The files that a history query is about: those created at or below a root, and those that moved
 * there. The history of the latter is under other paths, which the query must search as well.
 */
public final class FileScope {
  /** Each search scans all commits on every server, so more roots are merged into an ancestor. */
  private static final int MAX_SEARCH_ROOT_COUNT = 8;

  private final String root;
  private final Function<FileId, @Nullable String> findPresentPath;

  /** The root and its former paths. */
  private final Set<String> roots = new HashSet<>();

  private final Set<FileId> rootFiles = new LinkedHashSet<>();
  private final List<String> searchRoots = new ArrayList<>();
  private final Set<FileId> movedFiles = new HashSet<>();
  private final Set<FileId> impliedDirectories = new HashSet<>();
  private final Set<String> contextHomes = new HashSet<>();
  private final LegacyPredecessors legacyPredecessors = new LegacyPredecessors();
  private final Map<FileId, FileId> legacySuccessors = new HashMap<>();
  private long revision;

  public FileScope(String root) {
    this(root, _ -> null);
  }

  /** {@code findPresentPath} returns the path that shows a node now, if any. */
  public FileScope(String root, Function<FileId, @Nullable String> findPresentPath) {
    this.findPresentPath = findPresentPath;
    this.root = root;
    roots.add(root);
    searchRoots.add(root);
  }

  public String getRoot() {
    return root;
  }

  /** Returns whether {@code change} belongs to a file that is or was at exactly the root. */
  public boolean isAtRoot(PathChange change) {
    return change.getPath().equals(root)
        || containsNode(rootFiles, change.getNode())
        || root.equals(findPresentPath.apply(change.getNode()));
  }

  /** Returns the files that moved to exactly the root, in the order of their addition. */
  Set<FileId> getRootFiles() {
    return Collections.unmodifiableSet(rootFiles);
  }

  /** Adds the moved file {@code id} if {@code path}, where it is or was, is within the root. */
  public void addMovedFile(FileId id, String path) {
    String enclosingRoot = PathKeys.findAncestor(path, roots::contains);
    if (root.isEmpty() || enclosingRoot == null) {
      return;
    }
    if (path.equals(root) && rootFiles.add(id)) {
      revision++;
    }
    if (containsMovedFile(id)) {
      return;
    }
    revision++;
    legacyPredecessors.addMovedFile(id);
    movedFiles.add(id);
    String suffix = path.substring(enclosingRoot.length());
    String home = id.homePath();
    addSearchRoot(
        home.endsWith(suffix) ? home.substring(0, home.length() - suffix.length()) : home);
  }

  /** Adds the files that were deleted below {@code path} before it moved to the root. */
  void addFormerRoot(String path) {
    if (roots.add(path)) {
      revision++;
      addSearchRoot(path);
    }
  }

  void addMovedFiles(Segment segment) {
    for (int index = 0; index < segment.records().size(); index++) {
      LogRecord record = segment.records().get(index);
      FileId node = record.getNode();
      String path = record.getWrittenPath();
      if (record.sourcePath() != null || !path.equals(node.homePath())) {
        addMovedFile(node, path);
      }
      legacyPredecessors.addRecord(
          segment.getDot(index), record, segment.context(), movedFiles.contains(node));
      // The move into the root may be in a base, where only the home path leads to it.
      if (record.sourcePath() != null && !containsPath(node.homePath())) {
        addMovedFile(node, record.sourcePath());
      }
    }
  }

  /** Adds the home path of a node on which the projection of another one depends. */
  void addContextHome(String homePath) {
    if (contextHomes.add(homePath)) {
      revision++;
      addSearchRoot(homePath);
    }
  }

  /** Adds a directory whose name and parent come from the chains of its descendants. */
  void addImpliedDirectory(FileId directory) {
    if (impliedDirectories.add(directory)) {
      revision++;
    }
  }

  /** Adds the home path of {@code chain} if that may rename an implied directory. */
  void addImplyingChain(Chain chain) {
    for (Chain ancestor = chain.parent(); ancestor != null; ancestor = ancestor.parent()) {
      if (impliedDirectories.contains(ancestor.getNode()) && ancestor.link().moveCount() > 0) {
        addContextHome(chain.getNode().homePath());
      }
    }
  }

  boolean isContextHome(String homePath) {
    return contextHomes.contains(homePath);
  }

  void addBaseEntry(CheckpointEntry entry) {
    for (LiveRecord record : entry.state().live()) {
      legacyPredecessors.addBaseRecord(record);
    }
  }

  /** Adds the {@link LegacyPredecessors} that a pass over the history has found. */
  void finishPass() {
    legacyPredecessors
        .takeSuccessors()
        .forEach((id, successor) -> {
          if (legacySuccessors.putIfAbsent(id, successor) == null) {
            revision++;
            if (rootFiles.contains(successor)) {
              rootFiles.add(id);
            }
          }
        });
  }

  /** Returns the moved file that succeeds each of its {@link LegacyPredecessors}. */
  public Map<FileId, FileId> getLegacySuccessors() {
    return Collections.unmodifiableMap(legacySuccessors);
  }

  /** The records of a file can have another path than any tree gave it, as after crossed moves. */
  boolean containsPresentFile(FileId id) {
    String path = findPresentPath.apply(id);
    return path != null && PathKeys.isWithin(path, root);
  }

  boolean containsMovedFile(FileId id) {
    return containsNode(movedFiles, id) || legacySuccessors.containsKey(id);
  }

  /** The old records of a directory have their own ID, and the later ones that of its path. */
  private static boolean containsNode(Set<FileId> nodes, FileId id) {
    return nodes.contains(id)
        || (id.hasCreationDot() && nodes.contains(FileId.ofLegacyDirectory(id.homePath())));
  }

  boolean containsPath(String path) {
    return PathKeys.findAncestor(path, roots::contains) != null;
  }

  /** Returns disjoint subtrees that contain the root and the home path of every moved file. */
  List<String> listSearchRoots() {
    return List.copyOf(searchRoots);
  }

  /** Returns a number that increases whenever the scope grows. */
  long getRevision() {
    return revision;
  }

  void addSearchRoot(String path) {
    if (PathKeys.findAncestor(path, searchRoots::contains) == null) {
      searchRoots.removeIf(other -> PathKeys.isWithin(other, path));
      searchRoots.add(path);
    }
    if (searchRoots.size() > MAX_SEARCH_ROOT_COUNT) {
      addSearchRoot(
          PathKeys.getParent(
              Collections.max(searchRoots, Comparator.comparingInt(PathKeys::countLevels))));
    }
  }
}
