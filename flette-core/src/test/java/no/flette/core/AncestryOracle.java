package no.flette.core;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Stores the complete ancestry of every edit. It uses no contexts and none of the merge rules. */
final class AncestryOracle {
  private final Map<Dot, ModelFolder.Edit> edits = new HashMap<>();
  private final Map<Dot, Set<Dot>> ancestors = new HashMap<>();

  void addEdit(Dot dot, ModelFolder.Edit edit) {
    Set<Dot> closure = new HashSet<>(edit.base());
    edit.base().forEach(parent -> closure.addAll(ancestors.get(parent)));
    edits.put(dot, edit);
    ancestors.put(dot, closure);
  }

  Set<Dot> getAllDots() {
    return edits.keySet();
  }

  /**
   * Returns the versions of {@code path} in {@code candidates} with no descendant in {@code by}.
   */
  Set<Dot> findUnreplaced(String path, Set<Dot> candidates, Set<Dot> by) {
    Set<Dot> unreplaced =
        candidates.stream()
            .filter(dot -> edits.get(dot).path().equals(path) && edits.get(dot).item() != null)
            .collect(Collectors.toCollection(HashSet::new));
    by.forEach(dot -> unreplaced.removeAll(ancestors.get(dot)));
    return unreplaced;
  }
}
