package no.flette.testkit.simulator;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import no.flette.testkit.simulator.Violation.Invariant;

/** Judges what a device shows against a {@link History}. Each check throws a {@link Violation}. */
final class Oracle {
  private final History history;

  Oracle(History history) {
    this.history = history;
  }

  /** Checks a working copy after all devices have published everything. */
  void checkConverged(String machine, Set<VersionKey> shown) {
    checkPaths(machine, shown, _ -> true);
  }

  /**
   * Checks a working copy that claims to have everything acknowledged before {@code callSequence}.
   * Paths with later or unacknowledged writes may be in transition and are skipped.
   */
  void checkSynced(
      String machine, Set<VersionKey> shown, long callSequence, Predicate<String> isOpen) {
    List<String> unsettled =
        history.getWrites().stream()
            .filter(write -> write.acknowledgedSequence > callSequence || write.isRepeatable)
            .map(write -> write.path)
            .distinct()
            .toList();
    checkPaths(
        machine,
        shown,
        path -> !isOpen.test(path) && unsettled.stream().noneMatch(p -> areRelated(p, path)));
  }

  /** Checks that each acknowledged version, or something that replaced it, is shown. */
  void checkAcknowledgedReadable(String machine, Set<VersionKey> shown) {
    for (Write write : history.getWrites()) {
      if (write.isAcknowledged() && !isAccountedFor(write, shown)) {
        throw new Violation(Invariant.P1_DURABLE, machine + " cannot read acknowledged " + write);
      }
    }
  }

  /** Checks that no version of a flagged conflict has seen another one. */
  void checkConflictIsConcurrent(String machine, List<VersionKey> siblings) {
    List<Write> versions =
        siblings.stream()
            .map(history::findVersions)
            .filter(candidates -> candidates.size() == 1)
            .map(List::getFirst)
            .toList();
    for (Write older : versions) {
      for (Write newer : versions) {
        if (!older.isRepeatable && newer.hasCertainAncestor(older)) {
          throw new Violation(
              Invariant.P2_REPLACED, machine + " flags " + older + " against successor " + newer);
        }
      }
    }
  }

  /** Checks that a machine still has the bytes of its current writes since {@code sequence}. */
  void checkLocalBytesKept(String machine, long sequence, Predicate<VersionKey> isOnDisk) {
    for (Write write : history.listUnacknowledged(machine)) {
      if (write.sequence > sequence
          && !write.isDelete()
          && !write.isOptional
          && write.possibleChildren.isEmpty()
          && !isOnDisk.test(write.getKey())) {
        throw new Violation(
            Invariant.I8_LOCAL_BYTES_KEPT, "the only copy of " + write + " was destroyed");
      }
    }
  }

  /** Returns whether the paths are equal or one is an ancestor of the other. */
  static boolean areRelated(String first, String second) {
    return (first + "/").startsWith(second + "/") || second.startsWith(first + "/");
  }

  private void checkPaths(String machine, Set<VersionKey> shown, Predicate<String> isChecked) {
    Set<Write> replaced = findCertainlyReplaced();
    for (Write write : history.getWrites()) {
      if (write.isDelete() || !isChecked.test(write.path)) {
        continue;
      }
      if (!write.isOptional && !isAccountedFor(write, shown)) {
        throw new Violation(classifyLoss(write), machine + " lacks " + write);
      }
      if (shown.contains(write.getKey())
          && history.findVersions(write.getKey()).stream()
              .allMatch(version -> replaced.contains(version) && !version.isRepeatable)) {
        throw new Violation(
            Invariant.P2_REPLACED,
            machine + " shows " + write + ", which was replaced by " + write.possibleChildren);
      }
    }
  }

  /** An optional write counts once a write that took effect has seen it. */
  private Set<Write> findCertainlyReplaced() {
    Set<Write> replaced = new HashSet<>();
    for (Write write : history.getWrites().reversed()) {
      if (!write.isOptional || replaced.contains(write)) {
        replaced.addAll(write.certainParents);
      }
    }
    return replaced;
  }

  static boolean isAccountedFor(Write write, Set<VersionKey> shown) {
    return write.isDelete()
        || shown.contains(write.getKey())
        || write.possibleChildren.stream().anyMatch(child -> isAccountedFor(child, shown));
  }

  /** Names the promise by the most likely cause of the loss. */
  private Invariant classifyLoss(Write lost) {
    List<Write> concurrent =
        history.getWrites(lost.path).stream()
            .filter(other -> !other.equals(lost))
            .filter(other -> !lost.hasCertainAncestor(other) && !other.hasCertainAncestor(lost))
            .toList();
    if (concurrent.isEmpty()) {
      return lost.isAcknowledged() ? Invariant.P5_VISIBLE : Invariant.P6_INTACT;
    }
    return concurrent.getLast().isDelete()
        ? Invariant.P4_UNSEEN_KEPT
        : Invariant.P3_CONCURRENT_KEPT;
  }
}
