package no.flette.device.filter;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.IndexCursor;
import no.flette.device.index.rows.LocalFile;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.Workers;

/**
 * A selection that was replaced, possibly before a daemon had applied it. A file that was removed
 * while it was in force must not become a delete.
 *
 * @param presentPaths the paths outside it that were on disk when it was replaced
 * @param deleteRecord deletes the stored record of this selection
 */
public record FormerSelection(
    Selection selection, Set<String> presentPaths, Workers.Action deleteRecord) {
  private static final int PAGE_SIZE = 256;

  public static PathFilter createFilter(Selection selection) {
    return PathFilter.ofIgnoreFiles(List.of()).withSelection(selection);
  }

  /**
   * Marks the rows that were absent and outside a selection at its end. Must precede the first
   * scan.
   */
  public static CompletableFuture<Void> applySelections(
      List<FormerSelection> selections, Scheduler scheduler, FolderIndex index) {
    if (selections.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    List<PathFilter> filters =
        selections.stream().map(former -> createFilter(former.selection)).toList();
    return new IndexCursor(index, PAGE_SIZE)
        .visitEntries(
            scheduler::executeDeferred,
            () -> true,
            entry -> {
              LocalFile file = entry.local();
              if (file != null) {
                IntStream.range(0, filters.size())
                    .filter(number -> !selections.get(number).presentPaths.contains(entry.path()))
                    .mapToObj(filters::get)
                    .filter(filter -> filter.classifyEntry(entry) == PathFilter.Verdict.UNSELECTED)
                    .map(filter -> filter.markIfOutOfScope(entry.path(), file))
                    .filter(marked -> marked.presence() != file.presence())
                    .findFirst()
                    .ifPresent(marked -> index.setLocal(entry.path(), marked));
              }
            })
        .thenCompose(_ -> index.getTransactions().syncStore(Lane.INTERACTIVE))
        .thenCompose(_ ->
            Workers.runAction(
                scheduler,
                Lane.INTERACTIVE,
                () -> {
                  for (FormerSelection former : selections) {
                    former.deleteRecord.run();
                  }
                }));
  }
}
