package no.flette.device.publish;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.device.index.Counter;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.recovery.ShownVersionTable;
import no.flette.device.work.FolderContext;

/**
 * Matches the files that an adoption has not explained against what they showed before the index
 * was lost. Needs no server, so it precedes the {@link HistoryMatcher}.
 */
public final class ShownVersionMatcher {
  private static final int SLICE_ENTRY_COUNT = 256;

  private final FolderContext context;
  private final FolderIndex index;
  private final ShownVersionTable shown;
  private final FileMatcher files;
  private final CompletableFuture<Void> result = new CompletableFuture<>();

  private ShownVersionMatcher(FolderContext context, ShownVersionTable shown, FileMatcher files) {
    this.context = context;
    this.index = context.index();
    this.shown = shown;
    this.files = files;
  }

  /** Requires the whole log to be merged. */
  public static CompletableFuture<Void> matchIndex(
      FolderContext context, ShownVersionTable shown, FileMatcher files) {
    FolderIndex index = context.index();
    // A conflict copy's version is not live at the copy's own path, and would look replaced.
    for (String path : index.listConflictPaths("", Integer.MAX_VALUE)) {
      files.matchVersions(path, index.getEntry(path).getLive());
    }
    ShownVersionMatcher matcher = new ShownVersionMatcher(context, shown, files);
    matcher.matchSlice("");
    return matcher.result;
  }

  private void matchSlice(String afterPath) {
    List<Entry> entries =
        shown.isEmpty() || index.getCount(Counter.UNPUBLISHED) == 0
            ? List.of()
            : index.listEntriesAfter(afterPath, SLICE_ENTRY_COUNT);
    entries.forEach(files::matchShownVersion);
    if (entries.isEmpty()) {
      result.complete(null);
    } else {
      context.getScheduler().executeDeferred(() -> matchSlice(entries.getLast().path()));
    }
  }
}
