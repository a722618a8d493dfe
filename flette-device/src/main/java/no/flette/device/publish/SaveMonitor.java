package no.flette.device.publish;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import no.flette.device.task.PathTask;
import no.flette.device.work.FolderContext;
import no.flette.grid.Priority;
import no.flette.grid.content.FolderContent;
import no.flette.platform.fs.FileStat;

/**
 * Finds the saves that still wait for a transfer slot or for their upload after {@link
 * #COPY_DELAY}. A lost link is detected only after several seconds and a slow one never, so the
 * state of the link is no criterion.
 */
public final class SaveMonitor {
  /** A save that is overwritten sooner may be published as one version with its successor. */
  private static final Duration COPY_DELAY = Duration.ofSeconds(1);

  private static final int MAX_BATCH_FILE_COUNT = 32;

  private final FolderContext context;
  private final BiFunction<Priority, List<PathTask>, CompletableFuture<Void>> copier;
  private final Map<Priority, CopyQueue> queuesByPriority = new EnumMap<>(Priority.class);

  /** Creates a monitor that passes one batch per priority at a time to {@code copier}. */
  public SaveMonitor(
      FolderContext context, BiFunction<Priority, List<PathTask>, CompletableFuture<Void>> copier) {
    this.context = context;
    this.copier = copier;
  }

  /** Notes what a scan has found at the task's path. Only a new state restarts the delay. */
  public void observeScan(PathTask task, FileStat stat) {
    if (stat.type() == FileStat.Type.FILE && !stat.equals(task.savedStat)) {
      task.savedStat = stat;
      observeWrite(task);
    }
  }

  /** Notes a write to the task's file, which may have changed none of its metadata. */
  public void observeWrite(PathTask task) {
    removeTask(task);
    task.hasUncopiedSave = true;
    monitorTask(task);
  }

  /** Call when the task begins to wait for a transfer slot or an upload. */
  public void monitorTask(PathTask task) {
    if (task.hasUncopiedSave && task.savedStat != null) {
      queuesByPriority
          .computeIfAbsent(Priority.of(task.lane, task.savedStat.size()), CopyQueue::new)
          .addTask(task);
    }
  }

  public void removeTask(PathTask task) {
    queuesByPriority.values().forEach(queue -> queue.dueNanosByTask.remove(task));
  }

  /** In any other state the {@code Reconciler} decides about the copy. */
  private static boolean awaitsTransfer(PathTask task) {
    return task.hasUncopiedSave
        && task.change != null
        && (task.change.isUploading || task.status == PathTask.Status.QUEUED);
  }

  private final class CopyQueue {
    private final Priority priority;
    private final SequencedMap<PathTask, Long> dueNanosByTask = new LinkedHashMap<>();
    private boolean isBusy;

    CopyQueue(Priority priority) {
      this.priority = priority;
    }

    void addTask(PathTask task) {
      dueNanosByTask.putIfAbsent(task, context.getMonotonicNanos() + COPY_DELAY.toNanos());
      scheduleBatch();
    }

    private void scheduleBatch() {
      if (!isBusy && !dueNanosByTask.isEmpty()) {
        isBusy = true;
        long delayNanos = dueNanosByTask.firstEntry().getValue() - context.getMonotonicNanos();
        context
            .getScheduler()
            .scheduleTask(Duration.ofNanos(Math.max(0, delayNanos)), this::copyBatch);
      }
    }

    private void copyBatch() {
      List<PathTask> batch = takeBatch();
      context
          .getScheduler()
          .observeFuture(
              batch.isEmpty()
                  ? CompletableFuture.<Void>completedFuture(null)
                  : copier.apply(priority, batch),
              _ -> {
                isBusy = false;
                scheduleBatch();
              });
    }

    private List<PathTask> takeBatch() {
      List<PathTask> batch = new ArrayList<>();
      long batchBytes = 0;
      while (batch.size() < MAX_BATCH_FILE_COUNT
          && batchBytes < FolderContent.MAX_BATCH_BYTES
          && !dueNanosByTask.isEmpty()
          && dueNanosByTask.firstEntry().getValue() - context.getMonotonicNanos() <= 0) {
        PathTask task = dueNanosByTask.pollFirstEntry().getKey();
        if (awaitsTransfer(task)) {
          task.hasUncopiedSave = false;
          batch.add(task);
          batchBytes += task.getChange().size;
        }
      }
      return batch;
    }
  }
}
