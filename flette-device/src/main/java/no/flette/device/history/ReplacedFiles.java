package no.flette.device.history;

import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.PathKeys;
import no.flette.core.SmallLists;
import no.flette.core.Version;
import no.flette.grid.history.FileLifetimes;

/**
 * Defers the restore of a file that another has replaced by a move, until that one has its former
 * name again. Otherwise a skip or a crash would leave the moved file only in the history.
 */
final class ReplacedFiles {
  private final IndexTree tree;
  private final FileLifetimes lifetimes;
  private final RestoreRun run;
  private final String root;
  private final NavigableMap<String, List<Version>> deferredVersionsByPath = new TreeMap<>();
  private final Set<FileId> returnedNodes = new HashSet<>();

  ReplacedFiles(IndexTree tree, FileLifetimes lifetimes, RestoreRun run, String root) {
    this.tree = tree;
    this.lifetimes = lifetimes;
    this.run = run;
    this.root = root;
    run.setWriteListener(version -> {
      if (lifetimes.hasReplacedFile(version.node())) {
        returnedNodes.add(version.node());
      }
    });
  }

  /** Removes the deferred paths from {@code versionsByPath}, and returns that. */
  NavigableMap<String, List<Version>> deferPaths(
      NavigableMap<String, List<Version>> versionsByPath) {
    for (String path : List.copyOf(versionsByPath.keySet())) {
      List<Version> versions = versionsByPath.getOrDefault(path, List.of());
      List<FileId> movedNodes = listOverwrittenNodes(path, versions);
      if (movedNodes.isEmpty() || run.isMissingOnly()) {
        continue;
      }
      versionsByPath.remove(path);
      if (movedNodes.stream()
          .map(lifetimes::findPathBeforeReplacement)
          .allMatch(source -> source != null && PathKeys.isWithin(source, root))) {
        deferredVersionsByPath.merge(path, versions, SmallLists::concatLists);
      } else {
        run.skipTakenName(path);
      }
    }
    return versionsByPath;
  }

  /** Call after all other paths are written. */
  CompletableFuture<Void> restoreDeferredPaths() {
    for (String path : List.copyOf(deferredVersionsByPath.keySet())) {
      if (!returnedNodes.containsAll(
          listOverwrittenNodes(path, deferredVersionsByPath.getOrDefault(path, List.of())))) {
        deferredVersionsByPath.remove(path);
        run.skipTakenName(path);
      }
    }
    return deferredVersionsByPath.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : run.restorePaths(deferredVersionsByPath);
  }

  /** Returns the moved files from before the restored time that {@code versions} would replace. */
  private List<FileId> listOverwrittenNodes(String path, List<Version> versions) {
    if (versions.stream().anyMatch(version -> version.item() instanceof Item.Directory)) {
      return List.of();
    }
    return tree.listVersions(path).stream()
        .filter(live -> lifetimes.hasReplacedFile(live.node()))
        .filter(live -> versions.stream().noneMatch(live::hasContentOf))
        .map(Version::node)
        .filter(node -> !lifetimes.isCreatedLater(node))
        .toList();
  }
}
