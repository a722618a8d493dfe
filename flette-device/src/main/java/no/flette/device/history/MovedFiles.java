package no.flette.device.history;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.NodeView;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.grid.history.FileLifetimes;
import no.flette.grid.history.FileScope;
import no.flette.grid.history.LogSearch;
import no.flette.platform.Futures;
import no.flette.platform.Scheduler;

/** Relates the files of a history query to their present paths in the index. */
record MovedFiles(Scheduler scheduler, FolderIndex index) {
  private static final int SLICE_ENTRY_COUNT = 256;

  private record FormerVersion(String path, Version version) {
    boolean isDirectory() {
      return version.item() instanceof Item.Directory;
    }
  }

  /** Returns the scope of {@code root}. The index has the moves that the log no longer retains. */
  CompletableFuture<FileScope> createScope(String root) {
    FileScope scope = new FileScope(root, new IndexTree(index)::findPath);
    CompletableFuture<FileScope> result = new CompletableFuture<>();
    if (root.isEmpty()) {
      result.complete(scope);
    } else {
      addEntry(scope, index.getEntry(root));
      addDescendants(scope, "", result);
    }
    return result;
  }

  /**
   * Adds to {@code scope} the files that were deleted before their directory was renamed to its
   * root or to an ancestor. None of their records has a path within the root.
   *
   * @return the current paths of the deleted files that were examined
   */
  CompletableFuture<Map<FileId, String>> addDeletedFiles(LogSearch search, FileScope scope) {
    String directory =
        PathKeys.findAncestor(scope.getRoot(), path -> !listDirectories(path).isEmpty());
    List<FileId> movedIds =
        directory == null || index.getEntry(scope.getRoot()).hasLiveFile()
            ? List.of()
            : listDirectories(directory).stream()
                .filter(node ->
                    node.link().moveCount() > 0 || !node.getId().homePath().equals(directory))
                .map(NodeView::getId)
                .toList();
    if (movedIds.isEmpty()) {
      return CompletableFuture.completedFuture(Map.of());
    }
    FileLifetimes lifetimes = new FileLifetimes(new IndexTree(index), Long.MAX_VALUE);
    Set<String> readPaths = new HashSet<>();
    Function<Stream<String>, CompletableFuture<?>> readChanges =
        paths ->
            Futures.awaitAll(
                paths
                    .filter(readPaths::add)
                    .map(path -> lifetimes.readChanges(search, new FileScope(path)))
                    .toList());
    // Each move of a directory is found at its home path.
    return readChanges
        .apply(movedIds.stream().map(FileId::homePath))
        .thenCompose(_ ->
            readChanges.apply(
                movedIds.stream()
                    .flatMap(id -> List.copyOf(lifetimes.getSourcePaths(id)).stream())))
        .thenApply(_ -> {
          Map<FileId, String> pathsByFile = lifetimes.getDeletedPaths();
          pathsByFile.forEach(scope::addMovedFile);
          return pathsByFile;
        });
  }

  private List<NodeView> listDirectories(String path) {
    return index.getEntry(path).view().listDirectories();
  }

  /**
   * Returns the versions {@code former} under the paths to which a restore of {@code root} writes
   * them. It follows each file, or the directory of a deleted file, but not out of the root.
   *
   * @param run receives each file that is omitted, because it has left the root or another one has
   *     moved to its path
   */
  NavigableMap<String, List<Version>> mapRestorePaths(
      Map<String, List<Version>> former, String root, FileLifetimes lifetimes, RestoreRun run) {
    Map<String, List<FormerVersion>> versionsByTarget = new TreeMap<>();
    former.forEach((path, versions) -> {
      for (Version version : versions) {
        String current = lifetimes.findCurrentPath(version, path);
        if (!PathKeys.isWithin(current, root)
            && new IndexTree(index).findPath(version.node()) != null) {
          run.omitMovedEntry(path, version, index.getEntry(current));
          continue;
        }
        if (!PathKeys.isWithin(current, root)
            && PathKeys.findProblem(current).isEmpty()
            && index.getEntry(current).isLive()) {
          // An earlier restore may have returned the deleted file to its directory's present path.
          Entry entry = index.getEntry(current);
          if (entry.getLive().stream().anyMatch(version::hasContentOf)) {
            run.omitMovedEntry(path, version, entry);
            continue;
          } else if (run.isMissingOnly()) {
            run.skipTakenName(current);
            continue;
          }
        }
        String target =
            PathKeys.isWithin(current, root) && PathKeys.findProblem(current).isEmpty()
                ? current
                : path;
        versionsByTarget
            .computeIfAbsent(target, _ -> new ArrayList<>(1))
            .add(new FormerVersion(path, version));
      }
    });
    NavigableMap<String, List<Version>> mapped = new TreeMap<>();
    versionsByTarget.forEach((target, versions) -> {
      if (versions.size() > 1 && removeDisplacedVersions(target, versions)) {
        run.skipTakenName(target);
      }
      mapped.put(target, versions.stream().map(FormerVersion::version).toList());
    });
    return mapped;
  }

  /** Keeps the files that are at {@code target}, if any, and those that shared a path with them. */
  private boolean removeDisplacedVersions(String target, List<FormerVersion> versions) {
    List<String> keptPaths =
        versions.stream()
            .filter(former ->
                !former.isDirectory()
                    && target.equals(new IndexTree(index).findPath(former.version().node())))
            .map(FormerVersion::path)
            .toList();
    return !keptPaths.isEmpty()
        && versions.removeIf(former -> !former.isDirectory() && !keptPaths.contains(former.path()));
  }

  private void addDescendants(
      FileScope scope, String afterPath, CompletableFuture<FileScope> result) {
    List<Entry> entries = index.listDescendants(scope.getRoot(), afterPath, SLICE_ENTRY_COUNT);
    entries.forEach(entry -> addEntry(scope, entry));
    if (entries.size() < SLICE_ENTRY_COUNT) {
      result.complete(scope);
    } else {
      scheduler.executeDeferred(() -> addDescendants(scope, entries.getLast().path(), result));
    }
  }

  private static void addEntry(FileScope scope, Entry entry) {
    for (NodeView node : entry.view().nodes()) {
      if (node.link().moveCount() > 0 || !node.getId().homePath().equals(entry.path())) {
        scope.addMovedFile(node.getId(), entry.path());
      }
    }
  }
}
