package no.flette.device.publish;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import no.flette.core.PathKeys;
import no.flette.core.SharedBudget;
import org.jspecify.annotations.Nullable;

/** The changes of one folder by path and by directory, and their use of the shared budget. */
final class ChangeTable {
  private final Map<String, Set<String>> pathsByDirectory = new HashMap<>();

  /** A parked change waits for scans, so it must not count towards pausing them. */
  private final SharedBudget.Account unparkedChanges;

  private Map<String, Change> changesByPath = new LinkedHashMap<>();

  ChangeTable(SharedBudget budget) {
    this.unparkedChanges = budget.openAccount();
  }

  @Nullable Change findChange(String path) {
    return changesByPath.get(path);
  }

  int getCount() {
    return changesByPath.size();
  }

  /** Returns the changes, oldest first. */
  Stream<Change> streamChanges() {
    return changesByPath.values().stream();
  }

  List<String> listChildPaths(String directory) {
    return List.copyOf(pathsByDirectory.getOrDefault(directory, Set.of()));
  }

  boolean hasChildChanges(String directory) {
    return pathsByDirectory.containsKey(directory);
  }

  boolean isFull() {
    return unparkedChanges.isExhausted();
  }

  boolean hasUsedReserve() {
    return unparkedChanges.hasUsedReserve();
  }

  void addChange(Change change) {
    changesByPath.put(change.path, change);
    unparkedChanges.addUsage(1);
    pathsByDirectory
        .computeIfAbsent(PathKeys.getParent(change.path), _ -> new LinkedHashSet<>())
        .add(change.path);
  }

  /** Removes {@code change}, which must not be parked. */
  void removeChange(Change change) {
    changesByPath.remove(change.path);
    unparkedChanges.addUsage(-1);
    if (changesByPath.isEmpty()) {
      changesByPath = new LinkedHashMap<>(); // A hash table never shrinks.
    }
    String parentPath = PathKeys.getParent(change.path);
    Set<String> siblingPaths = Objects.requireNonNull(pathsByDirectory.get(parentPath));
    siblingPaths.remove(change.path);
    if (siblingPaths.isEmpty()) {
      pathsByDirectory.remove(parentPath);
    }
  }

  /** Sets the state of {@code change} and cancels its timer. */
  void setState(Change change, Change.State state) {
    if (change.timer != null) {
      change.timer.cancel();
      change.timer = null;
    }
    unparkedChanges.addUsage(
        Boolean.compare(change.state == Change.State.PARKED, state == Change.State.PARKED));
    change.state = state;
  }
}
