package no.flette.grid.checkpoint;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import no.flette.core.CheckpointEntry;
import no.flette.core.DotSet;
import no.flette.grid.format.LatestDot;

/** The device's state that checkpoints are written from. Confined to the event loop. */
public interface CheckpointSource {
  /** The state at one instant, read in slices while merges continue. */
  interface View {
    DotSet getKnowledge();

    /** Returns, by device name, the dot of the knowledge that was merged last. */
    Map<String, LatestDot> getLatestDots();

    boolean isExhausted();

    /**
     * Returns the next entries in index order, possibly none, after a bounded amount of work.
     *
     * @throws IOException if too much has changed since the view was opened
     */
    List<CheckpointEntry> readSlice() throws IOException;

    void close();
  }

  /**
   * Opens a view of the current state. At most one is open.
   *
   * @throws IOException if a checkpoint is partly merged
   */
  View openView() throws IOException;

  /** Completes when every segment that this device has sealed so far is acknowledged. */
  CompletableFuture<Void> awaitCommits();

  /**
   * Publishes the live versions {@code dots} again, as far as this device has their content.
   * Completes when the replacements are acknowledged.
   */
  CompletableFuture<Void> republishVersions(DotSet dots);

  /** Reports that the state contradicts the servers' log, so it must be rebuilt. */
  void reportDamage(String reason);
}
