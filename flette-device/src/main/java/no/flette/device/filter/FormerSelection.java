package no.flette.device.filter;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.IndexCursor;
import no.flette.device.index.LocalFile;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.Workers;

/**
 * A selection that was replaced, possibly before a daemon had applied it. A file that was removed
 * while it was in force must not become a delete.
 *
 * @param deleteRecord deletes the stored record of this selection
 */
public record FormerSelection(Selection selection, Workers.Action deleteRecord) {
  private static final int PAGE_SIZE = 256;

  /** Marks the rows that are outside any of {@code selections}. Must precede the first scan. */
  public static CompletableFuture<Void> applySelections(
      List<FormerSelection> selections, Scheduler scheduler, FolderIndex index) {
    if (selections.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    List<PathFilter> filters =
        selections.stream()
            .map(former -> PathFilter.ofIgnoreFiles(List.of()).withSelection(former.selection))
            .toList();
    return new IndexCursor(index, PAGE_SIZE)
        .visitEntries(
            scheduler::executeDeferred,
            () -> true,
            entry -> {
              LocalFile file = entry.local();
              if (file != null) {
                filters.stream()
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
