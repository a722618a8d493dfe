package no.flette.device;

import java.time.Duration;
import no.flette.device.filter.PathFilter;
import no.flette.device.work.FolderContext;

/** Keeps a folder's path filter in step with its ignore file. */
final class IgnoreFileLoader {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  private final FolderContext context;
  private final Runnable onRulesChanged;
  private boolean isRetryScheduled;

  IgnoreFileLoader(FolderContext context, Runnable onRulesChanged) {
    this.context = context;
    this.onRulesChanged = onRulesChanged;
  }

  /**
   * Returns whether the rules changed. Polls after a failure, because the end of a read error
   * produces no event.
   */
  boolean loadRules() {
    boolean isIndexed = context.index().getEntry(PathFilter.IGNORE_FILE_PATH).local() != null;
    boolean hasChanged = context.filter().reloadRules(context.getFileSystem(), isIndexed);
    if (context.filter().getProblem().isPresent() && !isRetryScheduled) {
      isRetryScheduled = true;
      context
          .getScheduler()
          .scheduleTask(
              RETRY_DELAY,
              () -> {
                isRetryScheduled = false;
                reloadRules();
              });
    }
    return hasChanged;
  }

  void reloadRules() {
    if (loadRules()) {
      onRulesChanged.run();
    }
  }
}
