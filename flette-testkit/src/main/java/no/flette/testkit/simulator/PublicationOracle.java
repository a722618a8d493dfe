package no.flette.testkit.simulator;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import no.flette.core.PathKeys;
import no.flette.testkit.simulator.Violation.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a user's action explains each record that {@code machine} publishes.
 *
 * @param sequence when the records were sealed
 * @param removedDirectories the directories that its user has deleted or renamed
 * @param queuedActions those that no wait has acknowledged
 * @param inheritedWrites see {@link Workstation#inheritedWrites}
 */
record PublicationOracle(
    History history,
    String machine,
    long sequence,
    Set<String> removedDirectories,
    EntryActions queuedActions,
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
    saves.forEach(write -> markPublished(write, path));
    if (markDuplicates(versions, path)
        || markDuplicates(versions, WorkingCopyReader.removeCopyMarkers(path))
        || versions.stream().anyMatch(write -> write.isRepeatable || isDelayedTouch(write, path))) {
      return;
    }
    Write save = assignWrite(saves, path, new HashSet<>());
    if (save == null) {
      throw createViolation("the content " + contentIds, path);
    }
    if (RenameRules.requiresMove(history, save)
        && !removedDirectories.contains(path)
        && history.renames.listConnectedPaths(path).stream().noneMatch(mayBeIgnored)) {
      throw new Violation(
          Invariant.RENAME, "%s publishes the renamed %s as a new file".formatted(machine, save));
    }
  }

  /**
   * Checks the KEEP of a file that has moved to {@code path}, alone or with a directory.
   *
   * @param isGuarded whether the KEEP has an effect only if its directory is deleted
   * @param previousSequence when this machine last sealed a move of that version to {@code path},
   *     or 0
   */
  void checkMove(String path, List<Integer> contentIds, boolean isGuarded, long previousSequence) {
    boolean isRepeated = previousSequence > 0;
    List<Write> targets =
        listWrites(write ->
            write.rename != null
                && isQueued(write)
                && (history.renames.canAppearAt(write, path)
                    || history.renames.canAppearAt(
                        write, WorkingCopyReader.removeCopyMarkers(path))));
    boolean needsNoWrite =
        isWithinRenamedDirectory(path)
            && (isGuarded || mayBeAbsent(path) || reusesDirectoryName(path));
    // Two queued renames to one path both precede the seal of the first.
    Optional<Write> unexplained =
        targets.stream()
            .filter(write -> write.path.equals(path) && !write.hasMoveRecord)
            .findFirst();
    unexplained.ifPresent(write -> write.hasMoveRecord = true);
    if ((isRepeated || !needsNoWrite)
        && unexplained.isEmpty()
        && WorkingCopyReader.isRecorded(path)
        && targets.stream()
            .noneMatch(write ->
                write.sequence > previousSequence || write.isRepeatable || !write.isPublished())) {
      throw createViolation(isRepeated ? "another move" : "a move", path);
    }
    // A later rename over the moved file is not published by its KEEP.
    boolean hasMatch =
        targets.stream()
            .anyMatch(write -> write.path.equals(path) && contentIds.contains(write.contentId));
    targets.stream()
        .filter(write -> write.path.equals(path))
        .filter(write ->
            !hasMatch || contentIds.contains(write.contentId) || !write.isOverwritingRename())
        .forEach(write -> markPublished(write, path));
  }

  /**
   * Checks a delete, after the other records of its segment. A save or a resolve also deletes the
   * other files that were shown at its path, but only once it is published itself.
   */
  void checkDelete(String path, boolean isDirectory) {
    Set<String> paths = listConnectedPaths(path);
    if (!WorkingCopyReader.isRecorded(path)
        || (isDirectory && !Collections.disjoint(paths, removedDirectories))) {
      return;
    }
    List<Write> causes =
        listWrites(write ->
            paths.contains(write.path)
                && isQueued(write)
                && (write.isDelete() || write.isPublished() || isOverwrittenMerge(write)));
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

  /**
   * Checks the delete of a version that a resolution has rejected. Full servers take that without
   * the kept version, if its user has removed that too.
   */
  void checkRejection(String path) {
    Set<String> paths = listConnectedPaths(path);
    if (!hasQueuedWrite(
        write ->
            write.isResolution
                && paths.contains(write.path)
                && write.possibleChildren.stream()
                    .anyMatch(child -> child.isDelete() && child.machine.equals(machine)))) {
      checkDelete(path, false);
    }
  }

  /**
   * The bytes of a write over several versions may be gone, but the other versions stay deleted.
   */
  private boolean isOverwrittenMerge(Write write) {
    return (write.isResolution || write.replacesDuplicates)
        && write.possibleChildren.stream()
            .anyMatch(child -> !child.isDelete() && child.machine.equals(machine));
  }

  /** Checks a KEEP without a move. Its user must have removed another version of a conflict. */
  void checkChoice(String path) {
    Set<String> paths = listConnectedPaths(path);
    List<Write> causes =
        listWrites(write -> paths.contains(write.path) && write.replacesFile && isQueued(write));
    requireCause(!causes.isEmpty(), "a choice", path);
    causes.stream()
        .filter(write -> write.isResolution)
        .forEach(write -> markPublished(write, path));
  }

  /** Checks an ATTRIBUTE. A save of unchanged bytes changes the modification time too. */
  void checkAttribute(String path) {
    Set<String> paths = listConnectedPaths(path);
    requireCause(
        queuedActions.hasAction(EntryActions.Kind.TOUCH_FILE, paths::contains)
            || hasQueuedWrite(write -> !write.isDelete() && paths.contains(write.path)),
        "an attribute",
        path);
  }

  /**
   * Checks a directory's SAVE or KEEP. An action below an implied directory saves that first, also
   * if a colleague's rename has taken its file there, or if it renames a file out of it.
   */
  void checkDirectory(String path, boolean isMove) {
    int contentId =
        ContentRegistry.parseId(PathKeys.getName(path), ContentRegistry.EMPTY_DIRECTORY_PREFIX);
    if (!isMove) {
      var _ = markDuplicates(listWrites(write -> write.contentId == contentId), path);
    }
    Set<String> paths = listConnectedPaths(path);
    Predicate<String> isBelow =
        other ->
            history.renames.listNewPaths(other, "").stream()
                .anyMatch(name -> paths.stream().anyMatch(root -> PathKeys.isWithin(name, root)));
    requireCause(
        isWithinRenamedDirectory(path)
            || (!isMove
                && (queuedActions.hasAction(EntryActions.Kind.USE_DIRECTORY, isBelow)
                    || hasQueuedWrite(write ->
                        isBelow.test(write.path)
                            || (write.rename != null && isBelow.test(write.rename.source)))
                    || !listWrites(write ->
                            write.isRepeatable && !write.isDelete() && isBelow.test(write.path))
                        .isEmpty())),
        isMove ? "a directory's move" : "a directory",
        path);
  }

  /** A directory also moves its unselected files, and those with a queued delete. */
  private boolean mayBeAbsent(String path) {
    Set<String> paths = listConnectedPaths(path);
    return mayBeUnselected.test(path)
        || hasQueuedWrite(write -> write.isDelete() && paths.contains(write.path));
  }

  /** A rename that is found late moves the files that its old name has got since back to there. */
  private boolean reusesDirectoryName(String path) {
    return removedDirectories.contains(PathKeys.getParent(path))
        && history.getWrites(path).stream()
            .anyMatch(write ->
                write.machine.equals(machine)
                    && !write.isDelete()
                    && isQueued(write)
                    && write.renameTargets.isEmpty());
  }

  private boolean isWithinRenamedDirectory(String path) {
    Set<String> paths = listConnectedPaths(path);
    return queuedActions.hasAction(
        EntryActions.Kind.RENAME_DIRECTORY,
        target -> paths.stream().anyMatch(other -> PathKeys.isWithin(other, target)));
  }

  private Set<String> listConnectedPaths(String path) {
    Set<String> paths = new HashSet<>(history.renames.listConnectedPaths(path));
    paths.addAll(history.renames.listConnectedPaths(WorkingCopyReader.removeCopyMarkers(path)));
    return paths;
  }

  private boolean hasQueuedWrite(Predicate<Write> isCause) {
    return history.getWrites().stream().anyMatch(write -> isQueued(write) && isCause.test(write));
  }

  private void requireCause(boolean hasCause, String change, String path) {
    if (!hasCause && WorkingCopyReader.isRecorded(path)) {
      throw createViolation(change, path);
    }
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

  private void markPublished(Write write, String path) {
    write.hasRecordAtPath |= write.path.equals(path);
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

  /** Without an index, a touch is a save. Its delayed copy is published if it is overwritten. */
  private boolean isDelayedTouch(Write version, String path) {
    return queuedActions.hasAction(EntryActions.Kind.TOUCH_FILE, path::equals)
        && version.possibleChildren.stream()
            .anyMatch(child -> child.isRepeatable && child.path.equals(path) && isQueued(child));
  }

  /** Returns whether one of {@code versions} may be published again at {@code path}. */
  private boolean markDuplicates(List<Write> versions, String path) {
    List<Write> duplicates =
        versions.stream().filter(write -> followsForgottenRename(write, path)).toList();
    duplicates.forEach(write -> write.duplicatePaths.add(path));
    return !duplicates.isEmpty();
  }

  /**
   * A device installs a concurrent edit at the target of its own rename. If it loses its index
   * before publishing the rename, nothing relates the file at {@code path} to {@code version}.
   */
  private boolean followsForgottenRename(Write version, String path) {
    return !isQueued(version)
        && history.renames.canAppearAt(version, path)
        && (queuedActions.hasAction(
                EntryActions.Kind.FORGET_RENAME, target -> PathKeys.isWithin(path, target))
            || history.getWrites().stream()
                .anyMatch(target ->
                    target.rename != null
                        && target.isRepeatable
                        && target.machine.equals(machine)
                        && PathKeys.isWithin(path, target.rename.target)));
  }
}
