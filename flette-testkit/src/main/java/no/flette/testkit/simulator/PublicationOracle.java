package no.flette.testkit.simulator;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import no.flette.testkit.simulator.Violation.Invariant;

/**
 * Checks that a user's action explains each edit and delete that {@code machine} publishes.
 *
 * @param sequence when the records were sealed
 * @param removedDirectories the directories that its user has deleted or renamed
 */
record PublicationOracle(
    History history, String machine, long sequence, Set<String> removedDirectories) {
  /** Checks a version whose content is one of {@code contentIds}. */
  void checkEdit(String path, List<Integer> contentIds) {
    if (IgnoreActions.isSecret(path) || WorkingCopyReader.isApplicationFile(path)) {
      throw new Violation(Invariant.NO_LEAK, machine + " publishes the ignored " + path);
    }
    requireExplanation(
        "the content " + contentIds,
        path,
        write ->
            contentIds.contains(write.contentId)
                && (isQueued(write)
                    || isRenameAgainstDelete(write)
                    || followsForgottenRename(write, path)));
  }

  /** A save or a resolve also deletes the other files that were shown at its path. */
  void checkDelete(String path) {
    Set<String> paths = new HashSet<>(history.renames.listConnectedPaths(path));
    paths.addAll(history.renames.listConnectedPaths(WorkingCopyReader.removeCopyMarkers(path)));
    if (Collections.disjoint(paths, removedDirectories)) {
      requireExplanation("a delete", path, write -> paths.contains(write.path) && isQueued(write));
    }
  }

  boolean mayBeRepublished(List<Integer> contentIds) {
    return history.getWrites().stream()
        .anyMatch(write -> contentIds.contains(write.contentId) && isRenameAgainstDelete(write));
  }

  private void requireExplanation(String change, String path, Predicate<Write> isExplanation) {
    if (WorkingCopyReader.isRecorded(path)
        && history.getWrites().stream().noneMatch(isExplanation)) {
      throw new Violation(
          Invariant.I10_USER_ACTION,
          "%s publishes %s at %s without a user's action".formatted(machine, change, path));
    }
  }

  private boolean isQueued(Write write) {
    return write.isRepeatable
        || (write.machine.equals(machine) && write.acknowledgedSequence > sequence);
  }

  /**
   * A device installs a concurrent edit at the target of its own rename. If it loses its index
   * before publishing the rename, nothing relates the file at {@code path} to {@code version}.
   */
  private boolean followsForgottenRename(Write version, String path) {
    return history.renames.canAppearAt(version, path)
        && history.getWrites(path).stream()
            .anyMatch(target ->
                target.rename != null && target.isRepeatable && target.machine.equals(machine));
  }

  /** A renamed file survives a concurrent delete, because its device publishes it again. */
  private boolean isRenameAgainstDelete(Write write) {
    return write.rename != null
        && RenameGraph.listAliases(write).stream()
            .flatMap(alias -> alias.possibleChildren.stream())
            .anyMatch(child -> child.isDelete() && !write.equals(child.pairedWrite));
  }
}
