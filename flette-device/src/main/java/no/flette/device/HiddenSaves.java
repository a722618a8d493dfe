package no.flette.device;

import java.time.Duration;
import no.flette.core.LogRecord;
import no.flette.core.Segment;
import no.flette.device.engine.FolderEngine;
import no.flette.device.rebuild.Rebuild;
import no.flette.device.work.FolderContext;
import no.flette.grid.log.FolderLog;
import no.flette.platform.Lane;

/**
 * Installs the saves from just before a rebuild, if the replay of the log that hides them is slow
 * (P5). A save that precedes the end of the previous index stays hidden, because this working copy
 * may have replaced it.
 */
final class HiddenSaves {
  /** Most replays end within this time, and then no replaced version is installed. */
  private static final Duration MAX_DELAY = Duration.ofSeconds(10);

  private final FolderContext context;
  private final FolderEngine engine;
  private final Rebuild rebuild;
  private final long startNanos;

  HiddenSaves(FolderContext context, FolderEngine engine, Rebuild rebuild) {
    this.context = context;
    this.engine = engine;
    this.rebuild = rebuild;
    this.startNanos = context.getMonotonicNanos();
  }

  /** Reports a merged segment that is no import. */
  void addSegment(Segment segment) {
    if (rebuild.replay().isHidingVersions()
        && segment.records().size() <= FolderLog.MAX_SAVE_RECORD_COUNT
        && segment.records().stream()
            .anyMatch(record -> rebuild.replay().isRecent(record.timeMillis()))) {
      Duration delay = MAX_DELAY.minus(context.getElapsed(startNanos));
      context
          .getScheduler()
          .scheduleTask(delay.isPositive() ? delay : Duration.ZERO, () -> showVersions(segment));
    }
  }

  private void showVersions(Segment segment) {
    long shownMillis = rebuild.records().getTable().getModifiedMillis();
    for (int position = 0; position < segment.records().size(); position++) {
      LogRecord record = segment.records().get(position);
      if (record.timeMillis() > shownMillis
          && rebuild.replay().tryShowVersion(segment.getDot(position))) {
        engine.requestInstall(record.getWrittenPath(), Lane.INTERACTIVE);
      }
    }
  }
}
