package no.flette.device.publish;

import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.LogRecord;
import no.flette.device.capture.CaptureSteps;
import no.flette.device.capture.CatchUp;
import no.flette.device.capture.RestoreDetector;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.queue.QueueListener;
import no.flette.device.reconcile.WaitCondition;
import no.flette.device.task.IndexSweep;
import no.flette.device.task.PathTable;
import no.flette.device.task.PathTask;
import no.flette.device.work.FolderContext;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/** Turns the events of the queue into tasks. */
public record QueueEvents(
    FolderContext context,
    PathTable table,
    CaptureSteps captures,
    CatchUp catchUp,
    RestoreDetector restoreDetector,
    IndexSweep sweep)
    implements QueueListener {
  @Override
  public void onPathChanged(String path, Lane lane) {
    sweep.requestInstall(path, lane, context.getGeneration());
    wakeTasks(path); // A seal changes the name of a copy, whose old task nothing else would end.
  }

  @Override
  public void onRowReverted(String path, Lane lane, long generation) {

    if (!table.isSwapping(path)) {
      LocalFile unmatched = restoreDetector.takeUnmatchedRow(path);
      if (unmatched != null) {
        table.setRow(path, unmatched);
      }
      table.requestRead(path, lane, generation);
    }
  }

  @Override
  public void onSealed(UnaryOperator<Dot> mapping) {}

  @Override
  public void onAcknowledged(FileId node) {
    context.index().listLocalPaths(node).forEach(this::wakeTasks);
  }

  private void wakeTasks(String path) {
    wakeIfAwaiting(table.findTask(path));
    table.listCopyTasks(path).forEach(this::wakeIfAwaiting);
  }

  private void wakeIfAwaiting(@Nullable PathTask task) {
    if (task != null && task.isWaitingFor(WaitCondition.ACKNOWLEDGEMENT)) {
      table.wakeTask(task);
    }
  }

  @Override
  public CompletableFuture<Void> republishFiles(DotSet dots) {
    return new LostContent(context, table, captures, dots).markFiles();
  }

  @Override
  public boolean hasChange(String path) {
    PathTask task = table.findTask(path);
    return task != null && task.change != null;
  }

  @Override
  public boolean isMergingReachableLogs() {
    return catchUp.isMergingReachableLogs();
  }

  @Override
  public boolean isCatchingUp() {
    return !catchUp.isFinished();
  }

  @Override
  public boolean isRowInUse(String path) {
    PathTask task = table.findTask(path);
    return table.isSwapping(path) || (task != null && task.status == PathTask.Status.RUNNING);
  }

  @Override
  public void onSaveCollected(String path) {
    restoreDetector.addCollectedSave(path);
  }

  @Override
  public void onDuplicateWithdrawn(LogRecord record, Dot dot) {
    restoreDetector.addForgottenRecord(record, dot);
  }
}
