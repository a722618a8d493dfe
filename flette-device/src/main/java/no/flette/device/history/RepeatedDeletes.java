package no.flette.device.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import no.flette.core.FileId;
import no.flette.core.PathKeys;
import no.flette.grid.history.PathChange;

/**
 * A directory's delete must not arrive after its children's, so each lane that is sealing some of
 * those has a record of it. The records stand for one action. Pure.
 */
final class RepeatedDeletes {
  private RepeatedDeletes() {}

  /** Returns {@code changes}, which are oldest first, with one record per delete of a directory. */
  static List<PathChange> removeRepetitions(List<PathChange> changes) {
    Set<String> directories = new HashSet<>();
    for (PathChange change : changes) {
      String ancestor = PathKeys.getParent(change.getPath());
      while (!ancestor.isEmpty() && directories.add(ancestor)) {
        ancestor = PathKeys.getParent(ancestor);
      }
    }
    Map<FileId, PathChange> lastChangesByFile = new HashMap<>();
    List<PathChange> result = new ArrayList<>();
    for (PathChange change : changes) {
      PathChange previous = lastChangesByFile.put(change.getFileId(), change);
      if (previous == null
          || !directories.contains(change.getPath())
          || !isSameDelete(previous, change)) {
        result.add(change);
      }
    }
    return result;
  }

  private static boolean isSameDelete(PathChange first, PathChange second) {
    return first.item() == null
        && second.item() == null
        && first.author().equals(second.author())
        && first.getPath().equals(second.getPath());
  }
}
