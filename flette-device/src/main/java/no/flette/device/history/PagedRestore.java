package no.flette.device.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import no.flette.core.Item;
import no.flette.core.SmallLists;
import no.flette.core.Version;
import no.flette.grid.history.PointInTime;
import no.flette.grid.history.RestrictedPaths;

/**
 * Restores a tree that is read in pages. The pages go by home path, so a moved file can precede its
 * directory. With several pages, a first pass therefore restores all directories. It also finds the
 * owner-only files, whose restriction applies to the other nodes of their conflicts.
 *
 * @param readPage reads the page that starts at a home path
 * @param mapPaths returns the versions of the last page that was read under the paths to write
 */
record PagedRestore(
    RestoreRun run,
    HistoryApi.Time time,
    Function<String, CompletableFuture<PointInTime.Page>> readPage,
    UnaryOperator<NavigableMap<String, List<Version>>> mapPaths) {
  /** Fails if the tree has nothing at or below {@code root}. */
  CompletableFuture<Void> restoreTree(String root) {
    return readCheckedPage("")
        .thenCompose(page ->
            page.nextPath() == null
                ? run.restorePaths(mapPaths.apply(page.mergeImpliedVersions()))
                : restorePages(page))
        .thenCompose(_ -> run.checkNotEmpty(root, time));
  }

  private CompletableFuture<PointInTime.Page> readCheckedPage(String firstPath) {
    return readPage
        .apply(firstPath)
        .thenCompose(page -> run.checkView(page.problems(), time).thenApply(_ -> page));
  }

  private CompletableFuture<Void> restorePages(PointInTime.Page firstPage) {
    RestrictedPaths restricted = new RestrictedPaths();
    return restoreDirectories(firstPage, new TreeMap<>(), restricted)
        .thenCompose(_ -> restoreFiles("", restricted));
  }

  private CompletableFuture<Void> restoreDirectories(
      PointInTime.Page page,
      NavigableMap<String, List<Version>> directories,
      RestrictedPaths restricted) {
    restricted.addPage(page);
    selectVersions(page, true)
        .forEach((path, versions) -> directories.merge(path, versions, SmallLists::concatLists));
    String nextPath = page.nextPath();
    return nextPath == null
        ? run.restorePaths(mapPaths.apply(directories))
        : readCheckedPage(nextPath)
            .thenCompose(next -> restoreDirectories(next, directories, restricted));
  }

  private CompletableFuture<Void> restoreFiles(String firstPath, RestrictedPaths restricted) {
    return readCheckedPage(firstPath)
        .thenCompose(page -> {
          String nextPath = page.nextPath();
          NavigableMap<String, List<Version>> files = selectVersions(page, false);
          restricted.restrictFiles(files);
          return run.restorePaths(mapPaths.apply(files))
              .thenCompose(_ ->
                  nextPath == null ? completedFuture(null) : restoreFiles(nextPath, restricted));
        });
  }

  private static NavigableMap<String, List<Version>> selectVersions(
      PointInTime.Page page, boolean isDirectory) {
    NavigableMap<String, List<Version>> selected = page.mergeImpliedVersions();
    selected.replaceAll((_, versions) ->
        versions.stream()
            .filter(version -> version.item() instanceof Item.Directory == isDirectory)
            .toList());
    selected.values().removeIf(List::isEmpty);
    return selected;
  }
}
