package no.flette.device.capture;

import java.util.concurrent.TimeUnit;
import no.flette.core.PathKeys;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.task.LocalChange;
import no.flette.device.task.PathTable;
import no.flette.device.task.PathTask;
import no.flette.device.work.FolderContext;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/** Estimates when the user made a change, which may be long before its detection. */
public record SaveTimes(FolderContext context, PathTable table) {
  /**
   * Returns the time of the change from {@code file} to {@code stat}, which is null for a delete.
   */
  public long estimateSaveMillis(PathTask task, @Nullable LocalFile file, @Nullable FileStat stat) {
    LocalChange change = task.getChange();
    long detectionMillis =
        context.environment().clock().getWallMillis()
            - context.getElapsed(change.startNanos).toMillis();
    if (stat == null) {
      return file != null && file.isRemoved() ? file.removedMillis() : detectionMillis;
    }
    long changeMillis = TimeUnit.NANOSECONDS.toMillis(stat.changeNanos());
    if (changeMillis == 0) {
      return detectionMillis;
    }
    if (file != null && file.isUnpublished() && !file.base().isEmpty()) {
      // A resolution publishes a file that has not changed.
      return Math.max(changeMillis, detectionMillis);
    }
    // A file keeps its change time when its directory is moved into the folder or over another.
    String directory = PathKeys.getParent(task.path);
    long arrivalMillis =
        TimeUnit.NANOSECONDS.toMillis(
            context.index().getMoves().inodes().getReplacementNanos(directory));
    if (arrivalMillis == 0
        && change.renamedFrom != null
        && change.renamedFrom.file().snapshot().stat().changeNanos() == stat.changeNanos()) {
      // It has moved with a directory, and its change time is from before that.
      return Math.max(changeMillis, detectionMillis);
    }
    if (file == null || !file.isPublished() || change.renamedFrom != null) {
      arrivalMillis = Math.max(arrivalMillis, estimateArrivalMillis(directory));
    }
    return Math.max(changeMillis, Math.min(detectionMillis, arrivalMillis));
  }

  /** Returns the latest time at which the entry with {@code stat} can have got {@code path}. */
  long estimateRenameMillis(String path, @Nullable FileStat stat) {
    long wallMillis = context.environment().clock().getWallMillis();
    if (stat == null || !RenameProbe.hasRenameTime(stat)) {
      return wallMillis;
    }
    String directory = PathKeys.getParent(path);
    long changeNanos =
        Math.max(
            stat.changeNanos(), context.index().getMoves().inodes().getReplacementNanos(directory));
    return Math.min(
        wallMillis,
        Math.max(TimeUnit.NANOSECONDS.toMillis(changeNanos), estimateArrivalMillis(directory)));
  }

  /** Returns a time at which {@code directory} was in the folder; the maximum if none is known. */
  private long estimateArrivalMillis(String directory) {
    if (directory.isEmpty()) {
      return 0;
    }
    LocalFile local = context.index().getEntry(directory).local();
    if (local != null && local.version() != null) {
      return local.version().timeMillis();
    }
    PathTask task = table.findTask(directory);
    return task == null || task.change == null
        ? Long.MAX_VALUE
        : estimateSaveMillis(task, null, task.change.directoryStat);
  }
}
