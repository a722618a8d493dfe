package no.flette.device.task;

import java.util.List;
import no.flette.device.index.IndexCursor;
import no.flette.device.index.rows.Entry;
import no.flette.device.work.FolderContext;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/**
 * Finds the deleted files that an {@link IndexSweep} would reach only after an import's downloads.
 * That sweep also covers them, so no wait depends on this one.
 */
final class RemovalSweep {
  private static final int PAGE_SIZE = 256;

  private final FolderContext context;
  private final PathTable table;
  private final PathPlans plans;
  private @Nullable IndexCursor cursor;
  private boolean isRequested;
  private boolean isScheduled;

  RemovalSweep(FolderContext context, PathTable table, PathPlans plans) {
    this.context = context;
    this.table = table;
    this.plans = plans;
  }

  void requestSweep() {
    isRequested = true;
  }

  void scheduleSlice() {
    if (!isScheduled
        && (isRequested || cursor != null)
        && table.getReadyRemovalCount() < PAGE_SIZE) {
      isScheduled = true;
      context.getScheduler().executeDeferred(this::runSlice);
    }
  }

  private void runSlice() {
    if (cursor == null) {
      cursor = new IndexCursor(context.index(), PAGE_SIZE);
      isRequested = false;
    }
    List<Entry> page = cursor.readPage();
    cursor = cursor.isExhausted() ? null : cursor;
    for (Entry entry : page) {
      if (table.isRemoval(entry) && plans.needsTask(entry)) {
        table.requestInstall(entry.path(), Lane.BULK, context.getGeneration());
      }
    }
    isScheduled = false;
    scheduleSlice();
  }
}
