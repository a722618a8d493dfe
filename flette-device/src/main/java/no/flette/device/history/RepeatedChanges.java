package no.flette.device.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import no.flette.core.Change;
import no.flette.core.FileId;
import no.flette.grid.history.PathChange;

/**
 * Lists one record per action. The rename of a conflict has a KEEP for each version. In log format
 * 2, each lane that sealed the deletes of a directory's children also had that of the directory.
 * Pure.
 */
final class RepeatedChanges {
  private RepeatedChanges() {}

  /** Both lists are oldest first. */
  static List<PathChange> removeRepetitions(List<PathChange> changes) {
    Map<FileId, PathChange> lastChangesByFile = new HashMap<>();
    List<PathChange> result = new ArrayList<>();
    for (PathChange change : changes) {
      PathChange previous = lastChangesByFile.put(change.getNode(), change);
      if (previous == null
          || !(isSameAction(previous, change) || keepsVersionOf(change, previous))) {
        result.add(change);
      }
    }
    return result;
  }

  /** A choice directly after the SAVE of its version would list that version twice in a row. */
  private static boolean keepsVersionOf(PathChange choice, PathChange save) {
    return choice.sourcePath() == null
        && choice.record().change() instanceof Change.Keep keep
        && keep.version().dot().equals(save.getDot());
  }

  private static boolean isSameAction(PathChange first, PathChange second) {
    boolean isSameMove =
        first.sourcePath() != null && first.sourcePath().equals(second.sourcePath());
    return (isSameMove || (first.isDelete() && second.isDelete()))
        && first.record().author().equals(second.record().author())
        && first.getPath().equals(second.getPath());
  }
}
