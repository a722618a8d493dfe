package no.flette.device.filter;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import no.flette.core.FileId;
import no.flette.core.FileState;
import no.flette.device.index.FolderIndex;
import no.flette.platform.Scheduler;

/**
 * Applies the directory moves of one merge to a selection simultaneously. A merge is in path order,
 * so a directory can take a name before the previous one has left it.
 */
final class SelectionMoves {
  private final Scheduler scheduler;
  private final FolderIndex index;
  private final Map<FileId, Selection.Move> movesById = new LinkedHashMap<>();

  /** The selection before {@code movesById}. */
  private Selection original = Selection.ALL;

  SelectionMoves(Scheduler scheduler, FolderIndex index) {
    this.scheduler = scheduler;
    this.index = index;
  }

  /** Returns {@code current} after {@code directory} has moved away from {@code source}. */
  Selection addMove(Selection current, String source, FileState directory) {
    original = movesById.isEmpty() ? current : original;
    Selection.Move earlier = movesById.get(directory.id());
    Selection.Move move =
        new Selection.Move(earlier == null ? source : earlier.source(), directory.getPath());
    if (earlier == null && original.followMoves(List.of(move)).equals(original)) {
      return current;
    }
    if (movesById.isEmpty() && index.isMergingCheckpoint()) {
      scheduler.observeFuture(index.awaitCheckpointMerge(), _ -> movesById.clear());
    } else if (movesById.isEmpty()) {
      scheduler.execute(movesById::clear);
    }
    movesById.put(directory.id(), move);
    return original.followMoves(movesById.values());
  }
}
