package no.flette.device.queue;

import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.LogRecord;
import no.flette.platform.Lane;

/** What the queue needs from the engine. */
public interface QueueListener {
  /** Reports that the projection or the row of {@code path} may have changed. */
  void onPathChanged(String path, Lane lane);

  /** Reports that the row of {@code path} has lost a withdrawn save, so its file must be read. */
  void onRowReverted(String path, Lane lane, long generation);

  /** Saves the files that show {@code dots} again, and completes when those saves are sealed. */
  CompletableFuture<Void> republishFiles(DotSet dots);

  /** Reports a seal, in its transaction. {@code mapping} substitutes the new dots. */
  void onSealed(UnaryOperator<Dot> mapping);

  /** Reports that {@code node} has no operation left. */
  void onAcknowledged(FileId node);

  /** Returns whether {@code path} has a local change that is not captured yet. */
  boolean hasChange(String path);

  /** Returns whether the reachable servers may have an ignore rule that is not merged yet. */
  boolean isMergingReachableLogs();

  /** Returns whether the log is being merged after an absence. That has a timeout. */
  boolean isCatchingUp();

  /** Returns whether a step is in progress that may overwrite the row of {@code path}. */
  boolean isRowInUse(String path);

  /**
   * Reports a file whose SAVE or KEEP is withdrawn, because an earlier run may have published it.
   */
  void onSaveCollected(String path);

  /** Reports that a creation is withdrawn, because an earlier run has published {@code record}. */
  void onDuplicateWithdrawn(LogRecord record, Dot dot);
}
