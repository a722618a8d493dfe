package no.flette.device.task;

import java.time.Duration;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import no.flette.device.index.IndexCursor;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.rebuild.Rebuild;
import no.flette.device.reconcile.WaitCondition;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/** Gives a task to every path of the index that needs one, as far as the budget allows. */
public final class IndexSweep {
  private static final int PAGE_SIZE = 256;
  private static final int MAX_HIDDEN_SAVE_COUNT = 16_384;

  /** More hidden saves than one batch would delay the new ones. */
  private static final int MAX_INTERACTIVE_SAVE_COUNT = 64;

  private static final Duration RETRY_DELAY = Duration.ofSeconds(15);

  private final PathTable table;
  private final PathPlans plans;
  private final Rebuild rebuild;
  private final FolderContext context;
  private final RemovalSweep removals;
  private final Set<TaskCounts.Group> postponedGroups = EnumSet.noneOf(TaskCounts.Group.class);

  /** The paths of the saves that a replay hides. A sweep would reach them only behind imports. */
  private final Set<String> hiddenSavePaths = new LinkedHashSet<>();

  private @Nullable IndexCursor cursor;
  private long runningGeneration = Generations.NONE;
  private long nextGeneration = Generations.NONE;

  /** The oldest generation of the failed paths that have no task. */
  private long postponedGeneration = Generations.NONE;

  private boolean isScheduled;

  public IndexSweep(FolderContext context, PathTable table, PathPlans plans, Rebuild rebuild) {
    this.table = table;
    this.plans = plans;
    this.rebuild = rebuild;
    this.context = context;
    this.removals = new RemovalSweep(context, table, plans);
  }

  /** Gives {@code path} a task if it needs one, or leaves it to a sweep if the budget is used. */
  public void requestInstall(String path, Lane lane, long generation) {
    if (lane == Lane.INTERACTIVE
        && rebuild.replay().isHidingVersions()
        && hiddenSavePaths.size() < MAX_HIDDEN_SAVE_COUNT) {
      hiddenSavePaths.add(path);
    }
    boolean hasTask = table.findTask(path) != null;
    if (!hasTask && !plans.needsTask(context.index().getEntry(path))) {
      return;
    }
    if (hasTask || lane == Lane.INTERACTIVE || !table.getCounts().getInstalls().isExhausted()) {
      table.requestInstall(path, lane, generation);
    } else {
      requestSweep(
          Math.min(generation, context.getGeneration()),
          table.isRemoval(context.index().getEntry(path)));
    }
  }

  public void requestSweep(long generation) {
    requestSweep(generation, /* mayFindRemovals= */ generation != Generations.NONE);
  }

  private void requestSweep(long generation, boolean mayFindRemovals) {
    if (rebuild.replay().isRunning()) {
      return; // It would find only hidden versions, and the end of the replay requests another.
    }
    if (!hiddenSavePaths.isEmpty() && !rebuild.replay().isHidingVersions()) {
      List<String> paths = List.copyOf(hiddenSavePaths);
      hiddenSavePaths.clear();
      Lane lane = paths.size() <= MAX_INTERACTIVE_SAVE_COUNT ? Lane.INTERACTIVE : Lane.BULK;
      paths.forEach(path -> requestInstall(path, lane, generation));
    }
    if (mayFindRemovals) {
      removals.requestSweep();
    }
    nextGeneration = moveWork(nextGeneration, Math.min(nextGeneration, generation));
    scheduleSlice();
  }

  /** Retries a failed path later. Until then, the tasks of {@code group} stand for it. */
  public void requestLaterSweep(TaskCounts.Group group, long generation) {
    postponedGroups.add(group);
    if (postponedGeneration == Generations.NONE) {
      context.getScheduler().scheduleTask(RETRY_DELAY, this::retryPostponed);
    }
    postponedGeneration =
        Math.min(postponedGeneration, Math.min(generation, context.getGeneration()));
  }

  public void retryPostponed() {
    long generation = postponedGeneration;
    postponedGroups.clear();
    postponedGeneration = Generations.NONE;
    requestSweep(generation);
  }

  /** Returns whether paths without a task may need one. */
  public boolean hasWork() {
    return Math.min(Math.min(runningGeneration, nextGeneration), postponedGeneration)
        != Generations.NONE;
  }

  public void scheduleSlice() {
    TaskCounts counts = table.getCounts();
    if (postponedGeneration != Generations.NONE
        && postponedGroups.stream().anyMatch(group -> counts.getCount(group) == 0)) {
      retryPostponed();
    } else if (!isScheduled && Math.min(runningGeneration, nextGeneration) != Generations.NONE) {
      isScheduled = counts.getInstalls().isMostlyUnused();
      if (isScheduled) {
        context.getScheduler().executeDeferred(this::runSlice);
      } else {
        removals.scheduleSlice();
      }
    }
    rebuild.hashing().setSweeping(isScheduled);
  }

  private void runSlice() {
    if (cursor == null) {
      cursor = new IndexCursor(context.index(), PAGE_SIZE);
      runningGeneration = nextGeneration;
      nextGeneration = Generations.NONE;
    }
    List<Entry> page = cursor.readPage();
    List<Entry> unsettled =
        page.stream().filter(entry -> plans.needsTask(entry) && !plans.awaitsHash(entry)).toList();
    boolean isExhausted = cursor.isExhausted();
    context.index().cacheEntries(unsettled);
    page.forEach(this::markIfOutOfScope);
    unsettled.forEach(entry -> table.requestInstall(entry.path(), Lane.BULK, runningGeneration));
    if (isExhausted) {
      cursor = null;
      // A merge that relies on this sweep may have emptied the entries of these tasks.
      table
          .streamTasks()
          .filter(task -> task.isWaitingFor(WaitCondition.ACKNOWLEDGEMENT))
          .toList()
          .forEach(table::wakeTask);
      runningGeneration = moveWork(runningGeneration, Generations.NONE);
    }
    isScheduled = false;
    scheduleSlice();
  }

  private void markIfOutOfScope(Entry entry) {
    LocalFile file = entry.local();
    if (file != null) {
      LocalFile marked = context.filter().markIfOutOfScope(entry.path(), file);
      if (marked.presence() != file.presence()) {
        context.index().setLocal(entry.path(), marked);
      }
    }
  }

  private long moveWork(long oldGeneration, long newGeneration) {
    return context
        .generations()
        .moveWork(Generations.Kind.INSTALLATION, oldGeneration, newGeneration);
  }
}
