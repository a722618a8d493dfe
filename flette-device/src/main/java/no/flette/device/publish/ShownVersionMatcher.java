package no.flette.device.publish;

import java.util.concurrent.CompletableFuture;
import no.flette.device.index.Counter;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.IndexCursor;
import no.flette.device.recovery.ShownVersionTable;
import no.flette.device.work.FolderContext;

/**
 * Matches the files that an adoption has not explained against what they showed before the index
 * was lost. Needs no server, so it precedes the {@link HistoryMatcher}.
 */
public final class ShownVersionMatcher {
  private static final int SLICE_ENTRY_COUNT = 256;

  private ShownVersionMatcher() {}

  /** Requires the whole log to be merged. */
  public static CompletableFuture<Void> matchIndex(
      FolderContext context, ShownVersionTable shown, FileMatcher files) {
    FolderIndex index = context.index();
    // A conflict copy's version is not live at the copy's own path, and would look replaced.
    for (String path : index.listConflictPaths("", Integer.MAX_VALUE)) {
      files.matchVersions(path, index.getEntry(path).getLive());
    }
    return new IndexCursor(index, SLICE_ENTRY_COUNT)
        .visitEntries(
            context.getScheduler()::executeDeferred,
            () -> !shown.isEmpty() && index.getCount(Counter.UNPUBLISHED) > 0,
            files::matchShownVersion);
  }
}
