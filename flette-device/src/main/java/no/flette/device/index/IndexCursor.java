package no.flette.device.index;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import no.flette.device.index.rows.Entry;

/** One pass over all entries of an index, parents first. The index may change between pages. */
public final class IndexCursor {
  private final FolderIndex index;
  private final int pageSize;
  private String lastPath = "";
  private boolean isExhausted;

  public IndexCursor(FolderIndex index, int pageSize) {
    this.index = index;
    this.pageSize = pageSize;
  }

  public List<Entry> readPage() {
    List<Entry> entries = index.listEntriesAfter(lastPath, pageSize);
    isExhausted = entries.size() < pageSize;
    if (!entries.isEmpty()) {
      lastPath = entries.getLast().path();
    }
    return entries;
  }

  /** Returns whether the last {@link #readPage} reached the end of the index. */
  public boolean isExhausted() {
    return isExhausted;
  }

  /**
   * Passes the remaining entries to {@code visitor}: the first page within this call, and each
   * later page in a task of {@code executor}. Ends early if {@code isNeeded} is false before a
   * page.
   */
  public CompletableFuture<Void> visitEntries(
      Executor executor, BooleanSupplier isNeeded, Consumer<Entry> visitor) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    new Runnable() {
      @Override
      public void run() {
        List<Entry> entries = isNeeded.getAsBoolean() ? readPage() : List.of();
        entries.forEach(visitor);
        if (entries.isEmpty()) {
          done.complete(null);
        } else {
          executor.execute(this);
        }
      }
    }.run();
    return done;
  }
}
