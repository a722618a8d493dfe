package no.flette.device.engine;

import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Hash;
import no.flette.device.index.LocalFile;
import no.flette.device.queue.QueueListener;
import no.flette.device.reconcile.WaitCondition;
import no.flette.platform.Lane;

/** Turns the events of the queue into tasks. */
record QueueEvents(EngineState state, IndexSweep sweep) implements QueueListener {
  @Override
  public void onPathChanged(String path, Lane lane) {
    sweep.requestInstall(path, lane, state.context().getGeneration());
    wakeTasks(path); // A seal changes the name of a copy, whose old task nothing else would end.
  }

  @Override
  public void onRowReverted(String path, Lane lane, long generation) {

    if (!state.table().isSwapping(path)) {
      LocalFile unmatched = state.restoreDetector().takeUnmatchedRow(path);
      if (unmatched != null) {
        state.table().setRow(path, unmatched);
      }
      state.table().requestRead(path, lane, generation);
    }
  }

  @Override
  public void onSealed(UnaryOperator<Dot> mapping) {}

  @Override
  public void onAcknowledged(FileId node) {
    state.context().index().listLocalPaths(node).forEach(this::wakeTasks);
  }

  private void wakeTasks(String path) {
    PathTable table = state.table();
    Stream.concat(Stream.ofNullable(table.findTask(path)), table.listCopyTasks(path).stream())
        .filter(task -> task.isWaitingFor(WaitCondition.ACKNOWLEDGEMENT))
        .forEach(table::wakeTask);
  }

  @Override
  public CompletableFuture<Void> republishFiles(DotSet dots) {
    return new LostContent(state, dots).markFiles();
  }

  @Override
  public boolean hasChange(String path) {
    PathTask task = state.table().findTask(path);
    return task != null && task.change != null;
  }

  @Override
  public boolean isMergingReachableLogs() {
    return state.catchUp().isMergingReachableLogs();
  }

  @Override
  public boolean isCatchingUp() {
    return !state.catchUp().isFinished();
  }

  @Override
  public void onSaveCollected(String path, Hash hash) {
    state.restoreDetector().addCollectedSave(path, hash);
  }
}
