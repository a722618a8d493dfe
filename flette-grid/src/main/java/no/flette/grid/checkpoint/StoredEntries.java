package no.flette.grid.checkpoint;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import no.flette.core.CheckpointEntry;
import no.flette.core.PathKeys;
import no.flette.grid.format.PageCodec;

/**
 * Streams a checkpoint's entries from the servers. Fails with a {@link StateMismatchException} if
 * the pages are out of order, or if the reference pages, which decide what servers keep, do not
 * list exactly the content of the entries.
 */
final class StoredEntries implements EntryStream {
  private static final int READ_AHEAD_PAGE_COUNT = 4;

  /** Reads consecutive pages, some of them in advance. */
  private static final class PageQueue<T> {
    private final Queue<CompletableFuture<T>> reads = new ArrayDeque<>();
    private final int pageCount;
    private final IntFunction<CompletableFuture<T>> reader;
    private int nextIndex;

    PageQueue(int pageCount, IntFunction<CompletableFuture<T>> reader) {
      this.pageCount = pageCount;
      this.reader = reader;
    }

    boolean hasPage() {
      return !reads.isEmpty() || nextIndex < pageCount;
    }

    CompletableFuture<T> readPage() {
      while (reads.size() < READ_AHEAD_PAGE_COUNT && nextIndex < pageCount) {
        reads.add(reader.apply(nextIndex++));
      }
      return reads.remove();
    }
  }

  private final PageQueue<CheckpointReader.Page> entryPages;
  private final PageQueue<List<PageCodec.ReferenceGroup>> referencePages;
  private String previousPath = "";

  StoredEntries(CheckpointReader reader) {
    entryPages = new PageQueue<>(reader.getPageCount(), reader::readPage);
    referencePages =
        new PageQueue<>(
            reader.getParsedCheckpoint().referencePages().size(), reader::readReferences);
  }

  @Override
  public CompletableFuture<List<CheckpointEntry>> readEntries() {
    if (entryPages.hasPage()) {
      return entryPages.readPage().thenCompose(page -> checkPage(page.entries()));
    }
    return referencePages.hasPage()
        ? rejectPages("a reference page has no entry page")
        : CompletableFuture.completedFuture(List.of());
  }

  private CompletableFuture<List<CheckpointEntry>> checkPage(List<CheckpointEntry> entries) {
    if (PathKeys.compareInIndexOrder(previousPath, entries.getFirst().path()) >= 0) {
      return rejectPages("the entry pages are not in index order");
    }
    previousPath = entries.getLast().path();
    List<PageCodec.ReferenceGroup> expected = PageCodec.listReferences(entries);
    CompletableFuture<List<PageCodec.ReferenceGroup>> stored =
        !expected.isEmpty() && referencePages.hasPage()
            ? referencePages.readPage()
            : CompletableFuture.completedFuture(List.of());
    return stored.thenCompose(groups ->
        groups.equals(expected)
            ? CompletableFuture.completedFuture(entries)
            : rejectPages("the references differ from the entries up to '" + previousPath + "'"));
  }

  private static CompletableFuture<List<CheckpointEntry>> rejectPages(String message) {
    return CompletableFuture.failedFuture(new StateMismatchException(message));
  }
}
