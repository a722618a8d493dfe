package no.flette.grid.checkpoint;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.CheckpointEntry;

/** The entries of one folder state, in index order. Confined to the event loop. */
interface EntryStream {
  EntryStream EMPTY = () -> CompletableFuture.completedFuture(List.of());

  /** Returns the next entries, or none at the end. At most one call is in progress. */
  CompletableFuture<List<CheckpointEntry>> readEntries();
}
