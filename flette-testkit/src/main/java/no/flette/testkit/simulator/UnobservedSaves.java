package no.flette.testkit.simulator;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds one machine's saves that its daemon cannot tell from a stale save in the gap of a lock
 * file, because it was stopped, or a lock file appeared, before their capture. Such a save may
 * conflict with the version that it overwrote. See journal/stale-saves.md.
 */
final class UnobservedSaves {
  /** An application has read {@code key} under a lock file. */
  private static final class Load {
    final VersionKey key;
    long deliveredSequence = Long.MAX_VALUE;
    boolean isLost;

    Load(VersionKey key) {
      this.key = key;
    }
  }

  /** The writes at the path of another machine's version, from its removal until their capture. */
  private static final class Replacement {
    final List<Write> writes = new ArrayList<>();
    boolean mayHaveLock;

    boolean isCaptured() {
      return writes.stream().anyMatch(write -> write.isPublished() || write.isAcknowledged());
    }
  }

  private final History history;
  private final boolean hasAccessTimes;
  private final List<Load> loads = new ArrayList<>();
  private final Map<Write, Replacement> replacementsByVersion = new LinkedHashMap<>();

  /**
   * @param hasAccessTimes whether a read leaves evidence while the daemon is stopped
   */
  UnobservedSaves(History history, boolean hasAccessTimes) {
    this.history = history;
    this.hasAccessTimes = hasAccessTimes;
  }

  /** A clone's index has the lock files that {@code original} has seen. */
  void inheritLoads(UnobservedSaves original) {
    original.loads.forEach(load -> recordLoad(load.key, /* isRunning= */ false));
  }

  /** Returns the task to run once a running daemon must have got the event of this read. */
  Runnable recordLoad(VersionKey key, boolean isRunning) {
    Load load = new Load(key);
    load.isLost = !isRunning && !hasAccessTimes;
    loads.add(load);
    // Without events, a lock file that precedes the capture may have preceded the save too.
    replacementsByVersion.values().removeIf(Replacement::isCaptured);
    replacementsByVersion.values().stream()
        .filter(replacement -> replacement.writes.getFirst().path.equals(key.path()))
        .forEach(replacement -> replacement.mayHaveLock |= hasAccessTimes);
    removeUncertainEdges(isRunning);
    return () -> load.deliveredSequence = history.advanceSequence();
  }

  void recordWrite(Write write, boolean isRunning) {
    replacementsByVersion.values().removeIf(Replacement::isCaptured);
    replacementsByVersion.forEach((version, replacement) -> {
      if (replacement.writes.getFirst().path.equals(write.path)) {
        replacement.writes.add(write);
      }
    });
    for (Write version : write.certainParents) {
      if (!version.machine.equals(write.machine) && followsOtherLoad(version, write.path)) {
        replacementsByVersion.computeIfAbsent(version, _ -> new Replacement()).writes.add(write);
      }
    }
    removeUncertainEdges(isRunning);
  }

  /**
   * Call when the daemon exits. It has stored the reads that were delivered before {@code
   * acknowledgedSequence}.
   */
  void recordExit(long acknowledgedSequence) {
    loads.forEach(
        load -> load.isLost |= !hasAccessTimes && load.deliveredSequence > acknowledgedSequence);
    replacementsByVersion.values().removeIf(Replacement::isCaptured);
    removeUncertainEdges(/* isRunning= */ false);
  }

  private boolean followsOtherLoad(Write version, String path) {
    Set<String> paths = history.renames.listConnectedPaths(path);
    return loads.stream()
        .anyMatch(
            load -> paths.contains(load.key.path()) && load.key.contentId() != version.contentId);
  }

  private void removeUncertainEdges(boolean isRunning) {
    replacementsByVersion.forEach((version, replacement) -> {
      replacement.mayHaveLock |= !isRunning;
      List<Load> reloads =
          loads.stream().filter(load -> load.key.contentId() == version.contentId).toList();
      boolean isUnobserved =
          reloads.isEmpty()
              ? replacement.mayHaveLock
              : reloads.stream().allMatch(load -> load.isLost);
      if (isUnobserved && !replacement.writes.stream().allMatch(Write::isDelete)) {
        replacement.writes.forEach(write -> write.certainParents.remove(version));
      }
    });
  }
}
