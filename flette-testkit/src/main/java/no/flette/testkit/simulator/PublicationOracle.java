package no.flette.testkit.simulator;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import no.flette.testkit.simulator.Violation.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a user's action explains each edit, move and delete that {@code machine} publishes.
 *
 * @param sequence when the records were sealed
 * @param removedDirectories the directories that its user has deleted or renamed
 * @param inheritedWrites see {@link Workstation#inheritedWrites}
 */
record PublicationOracle(
    History history,
    String machine,
    long sequence,
    Set<String> removedDirectories,
    List<Write> inheritedWrites,
    Predicate<String> mayBeIgnored,
    Predicate<String> mayBeUnselected) {

  /** Checks a version whose content is one of {@code contentIds}. A save explains only one. */
  void checkEdit(String path, List<Integer> contentIds) {
    if (IgnoreActions.isSecret(path) || WorkingCopyReader.isApplicationFile(path)) {
      throw new Violation(Invariant.NO_LEAK, machine + " publishes the ignored " + path);
    }
    if (!WorkingCopyReader.isRecorded(path)) {
      return;
    }
    List<Write> versions = listWrites(write -> contentIds.contains(write.contentId));
    List<Write> saves = versions.stream().filter(this::isQueued).toList();
    saves.forEach(this::markPublished);
    if (versions.stream()
        .anyMatch(write -> write.isRepeatable || followsForgottenRename(write, path))) {
      return;
    }
    Write save = assignWrite(saves, path, new HashSet<>());
    if (save == null) {
      throw createViolation("the content " + contentIds, path);
    }
    if (RenameRules.requiresMove(history, save)
        && !removedDirectories.contains(path)
        && !RenameRules.isRenameAgainstDelete(save)
        && history.renames.listConnectedPaths(path).stream().noneMatch(mayBeIgnored)) {
      throw new Violation(
          Invariant.RENAME, "%s publishes the renamed %s as a new file".formatted(machine, save));
    }
  }

  /**
   * Checks a user's move to {@code path}, as opposed to a follow-up.
   *
   * @param previousSequence when this machine last sealed a move of that file to {@code path}, or 0
   */
  void checkMove(String path, int depth, long previousSequence) {
    boolean isRepeated = previousSequence > 0;
    List<Write> targets =
        listWrites(write ->
            write.rename != null
                && isQueued(write)
                && (history.renames.canAppearAt(write, path)
                    || history.renames.canAppearAt(
                        write, WorkingCopyReader.removeCopyMarkers(path))));

    if ((isRepeated || (depth == 0 && !isAbsentFileInRenamedDirectory(path)))
        && WorkingCopyReader.isRecorded(path)
        && targets.stream()
            .noneMatch(write ->
                write.sequence > previousSequence || write.isRepeatable || !write.isPublished())) {
      throw createViolation(isRepeated ? "another move" : "a move", path);
    }
    targets.stream().filter(write -> write.path.equals(path)).forEach(this::markPublished);
  }

  /**
   * Checks a delete, after the other records of its segment. A save or a resolve also deletes the
   * other files that were shown at its path, but only once it is published itself.
   */
  void checkDelete(String path, boolean isDirectory) {
    Set<String> paths = new HashSet<>(history.renames.listConnectedPaths(path));
    paths.addAll(history.renames.listConnectedPaths(WorkingCopyReader.removeCopyMarkers(path)));
    if (!WorkingCopyReader.isRecorded(path)
        || (isDirectory && !Collections.disjoint(paths, removedDirectories))) {
      return;
    }
    List<Write> causes =
        listWrites(write ->
            paths.contains(write.path)
                && isQueued(write)
                && (write.isDelete() || write.isPublished()));
    if (causes.isEmpty()) {
      throw createViolation("a delete", path);
    }
    if (causes.stream().allMatch(write -> RenameRules.awaitsNewName(write, mayBeIgnored))) {
      throw new Violation(
          Invariant.RENAME,
          "%s publishes a delete at %s before the new name %s"
              .formatted(machine, path, causes.getFirst().pairedWrite));
    }
  }

  /** Checks a record that publishes a deleted version again. */
  void checkRepublication(String path, List<Integer> contentIds) {
    // A recovered move protects what its target showed, which may be a concurrent edit.
    List<Write> followingEdits =
        listWrites(write ->
            contentIds.contains(write.contentId)
                && !write.path.equals(path)
                && followsForgottenRename(write, path));
    followingEdits.forEach(edit -> edit.isRepeatable = true);
    if (WorkingCopyReader.isRecorded(path)
        && followingEdits.isEmpty()
        && listWrites(write ->
                contentIds.contains(write.contentId)
                    && (RenameRules.isRenameAgainstDelete(write)
                        || RenameRules.precedesMovedEdit(write, sequence)
                        || RenameRules.mayReturnAsCopy(history, write, path)))
            .isEmpty()) {
      throw createViolation("the deleted content " + contentIds, path);
    }
  }

  /**
   * A directory also moves its unselected files and those with a queued delete, and at depth 0 if
   * it has no version of its own.
   */
  private boolean isAbsentFileInRenamedDirectory(String path) {
    if (history.renames.isInDirectoryRenamedBy(machine, path) && mayBeUnselected.test(path)) {
      return true;
    }
    Set<String> paths = history.renames.listConnectedPaths(path);
    return history.renames.isInRenamedDirectory(path)
        && history.getWrites().stream()
            .anyMatch(write -> write.isDelete() && isQueued(write) && paths.contains(write.path));
  }

  /**
   * Assigns one of {@code writes} to a record, if necessary by assigning another write to an
   * earlier record. Segments are not checked in the order of their seals.
   */
  private static @Nullable Write assignWrite(List<Write> writes, String path, Set<Write> visited) {
    Comparator<Write> order =
        Comparator.comparing((Write write) -> !write.recordCandidates.isEmpty())
            .thenComparing(write -> !write.path.equals(path));
    for (Write write : writes.stream().sorted(order).toList()) {
      if (visited.add(write)
          && (write.recordCandidates.isEmpty()
              || assignWrite(write.recordCandidates, write.path, visited) != null)) {
        write.recordCandidates = writes;
        return write;
      }
    }
    return null;
  }

  private void markPublished(Write write) {
    write.publishedSequence = Math.min(write.publishedSequence, history.advanceSequence());
  }

  private List<Write> listWrites(Predicate<Write> isIncluded) {
    return history.getWrites().stream().filter(isIncluded).toList();
  }

  private Violation createViolation(String change, String path) {
    return new Violation(
        Invariant.I10_USER_ACTION,
        "%s publishes %s at %s without a user's action".formatted(machine, change, path));
  }

  private boolean isQueued(Write write) {
    return inheritedWrites.contains(write)
        || (write.machine.equals(machine)
            && write.sequence < sequence
            && (write.isRepeatable || write.acknowledgedSequence > sequence));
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
}
