package no.flette.device;

import java.time.Duration;
import no.flette.core.LogRecord;
import no.flette.core.Segment;
import no.flette.device.engine.FolderEngine;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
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
  private final FolderEngine engine;
  private long generation = Generations.NONE;
  private Scheduler.@Nullable Timer timer;

  PostponedInstalls(FolderContext context, FolderEngine engine) {
    this.context = context;
    this.engine = engine;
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
    if (segment.records().stream().anyMatch(LogRecord::isDelete)) {
      return false;
    }
    if (timer != null) {
      timer.cancel();
    }
    timer = context.getScheduler().scheduleTask(STALL_TIMEOUT, this::startSweep);
    // A wait for the folder's sync must cover the sweep.
    if (generation == Generations.NONE) {
      generation = context.getGeneration();
      context.generations().addWork(Generations.Kind.INSTALLATION, generation);
      context.budgets().merges().startMerge();
    }
    return true;
  }

  /** Ends a checkpoint merge, whose changes a sweep installs once no folder is merging. */
  void sweepAfterMerges() {
    context.generations().addWork(Generations.Kind.INSTALLATION, context.getGeneration());
    finishMerge(context.getGeneration());
  }

  private void startSweep() {
    if (generation != Generations.NONE) {
      finishMerge(generation);
      generation = Generations.NONE;
    }
  }

  private void finishMerge(long heldGeneration) {
    context
        .budgets()
        .merges()
        .finishMerge(() -> {
          engine.requestSweep(heldGeneration);
          context.generations().removeWork(Generations.Kind.INSTALLATION, heldGeneration);
        });
  }
}
