package no.flette.grid.history;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static no.flette.core.PathKeys.compareInIndexOrder;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import no.flette.core.CheckpointEntry;
import no.flette.core.PathKeys;
import no.flette.grid.format.ParsedCheckpoint;
import org.jspecify.annotations.Nullable;

/** Reads a checkpoint's entries at and below {@code roots}, by bisection of its pages. */
record SubtreeReader(
    LogSearch search,
    ParsedCheckpoint base,
    List<String> roots,
    Consumer<CheckpointEntry> consumer) {
  CompletableFuture<Void> readEntries() {
    return readPages(0, base.entryPages().size(), null, null);
  }

  /** Reads pages whose paths are all between {@code after} and {@code before}, where known. */
  private CompletableFuture<Void> readPages(
      int fromIndex, int toIndex, @Nullable String after, @Nullable String before) {
    // In index order, the descendants of "a" are between "a/" and the children of "a0".
    if (fromIndex == toIndex
        || roots.stream()
            .noneMatch(root ->
                root.isEmpty()
                    || overlapsRange(root, root, after, before)
                    || overlapsRange(root + "/", root + "0/", after, before))) {
      return completedFuture(null);
    }
    int middleIndex = (fromIndex + toIndex) >>> 1;
    return search
        .readEntryPage(base, middleIndex)
        .thenCompose(entries -> {
          entries.stream()
              .filter(
                  entry -> roots.stream().anyMatch(root -> PathKeys.isWithin(entry.path(), root)))
              .forEach(consumer);
          String lastPath = entries.getLast().path();
          return readPages(fromIndex, middleIndex, after, entries.getFirst().path())
              .thenCompose(_ -> readPages(middleIndex + 1, toIndex, lastPath, before));
        });
  }

  private static boolean overlapsRange(
      String first, String last, @Nullable String after, @Nullable String before) {
    return (after == null || compareInIndexOrder(after, last) < 0)
        && (before == null || compareInIndexOrder(first, before) < 0);
  }
}
