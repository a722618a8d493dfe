package no.flette.device;

import java.time.Duration;
import no.flette.core.Segment;
import no.flette.device.install.Installer;
import no.flette.device.work.FolderContext;
import no.flette.device.work.WorkToken;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Leaves the imports of a long backlog in the index until its merge ends or stalls. Their installs
 * would take most of the event loop from the merge, for versions that it may yet replace.
 */
final class PostponedInstalls {
  private static final int MIN_BACKLOG_RECORD_COUNT = 16_384;
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(5);

  private final FolderContext context;
  private final Installer installer;
  private @Nullable WorkToken token;
  private Scheduler.@Nullable Timer timer;

  PostponedInstalls(FolderContext context, Installer installer) {
    this.context = context;
    this.installer = installer;
  }

  /**
   * Returns whether a later sweep installs {@code segment}, a bulk segment of the backlog. One with
   * deletes is never postponed, because a sweep cannot recognize renames.
   */
  boolean tryPostpone(Segment segment) {
    if (context.log().getUnmergedRecordCount() < MIN_BACKLOG_RECORD_COUNT) {
      startSweep();
      return false;
    }
    if (segment.records().stream().anyMatch(record -> record.item() == null)) {
      return false;
    }
    if (timer != null) {
      timer.cancel();
    }
    timer = context.getScheduler().scheduleTask(STALL_TIMEOUT, this::startSweep);
    // The token keeps a wait for the folder's sync open until the sweep ends.
    if (token == null) {
      token = context.remoteWork().openToken();
      context.budgets().merges().startMerge();
    }
    return true;
  }

  private void startSweep() {
    WorkToken held = token;
    if (held != null) {
      token = null;
      context.budgets().merges().finishMerge(() -> installer.requestAll(held));
    }
  }
}
