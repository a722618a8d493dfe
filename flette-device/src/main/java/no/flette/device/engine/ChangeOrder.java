package no.flette.device.engine;

import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import no.flette.core.PathKeys;
import no.flette.device.index.Entry;
import no.flette.device.index.LocalFile;
import no.flette.device.reconcile.ChangeFacts;
import no.flette.device.reconcile.DiskState;
import no.flette.device.reconcile.WaitCondition;
import org.jspecify.annotations.Nullable;

/** Finds the changes of other paths that must be captured before that of {@code task}. */
record ChangeOrder(EngineState state, PathTask task, Entry entry) {

  ChangeFacts.Origin readOrigin(DiskState.Present present) {
    PathTask partner = task.getChange().partner;
    return new ChangeFacts.Origin(
        task.getChange().isRenamed(present),
        partner == null || state.getRenamePairs().findSettledSource(task) != null
            ? null
            : partner.path,
        Stream.concat(streamPredecessorTargets(), Stream.ofNullable(findReplacingAncestor()))
            .filter(other ->
                !other.equals(task)
                    && !other.equals(partner)
                    && !other.isStalled()
                    && !state.table().awaitsTask(/* task= */ other, /* other= */ task))
            .map(other -> other.path)
            .findFirst()
            .orElse(null),
        (entry.local() == null || entry.local().hasUnknownBase())
            && new RecreatedDirectories(state.context()).mayHaveAncestor(task.path));
  }

  /** Returns the new name of the task's absent entry. */
  ChangeFacts.@Nullable NewName findNewName() {
    PathTask partner = task.getChange().partner;
    if (partner != null) {
      return new ChangeFacts.NewName(partner.path, true, partner.isExempt);
    }
    RenameCandidates candidates = state.renameCandidates();
    Stream<PathTask> targets =
        entry.isLocalDirectory()
            ? Stream.concat(
                candidates.listReplacedFileTargets(entry).stream(), streamPostponedTargets())
            : candidates.listTargets(entry).stream();
    return targets
        .filter(target -> !awaitsDelete(target, task.path, new HashSet<>()))
        .map(target -> new ChangeFacts.NewName(target.path, false, target.isExempt))
        .findFirst()
        .orElse(null);
  }

  /** Returns the new names of this directory, if invalid ignore rules postpone its rename. */
  private Stream<PathTask> streamPostponedTargets() {
    if (state.context().filter().getProblem().isEmpty()) {
      return Stream.empty();
    }
    return state
        .table()
        .streamTasks()
        .filter(target ->
            !target.equals(task)
                && target.change != null
                && target.change.directoryStat != null
                && state
                    .renameCandidates()
                    .listDirectorySources(
                        target.path, target.change.directoryStat, target.change.startNanos)
                    .stream()
                    .anyMatch(source ->
                        source.path().equals(task.path)
                            && !RenameCandidates.isReusedInode(
                                source.stat(),
                                Objects.requireNonNull(target.change.directoryStat))));
  }

  private @Nullable PathTask findReplacingAncestor() {
    for (String path = PathKeys.getParent(task.path);
        !path.isEmpty();
        path = PathKeys.getParent(path)) {
      PathTask ancestor = state.table().findTask(path);
      LocalFile row =
          ancestor == null
                  || ancestor.change == null
                  || ancestor.isWaitingFor(WaitCondition.CHILD_CHANGES)
              ? null
              : state.context().index().getEntry(path).local();
      if (row != null
          && row.isDirectory()
          && !row.isRemoved()
          && !row.view().listFiles().isEmpty()) {
        return ancestor;
      }
    }
    return null;
  }

  /** Returns the new names of the unchanged file that the task's entry replaces. */
  private Stream<PathTask> streamPredecessorTargets() {
    if (entry.isLocalDirectory()) {
      return state.renameCandidates().listReplacedFileTargets(entry).stream();
    }
    LocalFile file = entry.local();
    return file == null || file.version() == null
        ? Stream.empty()
        : state.renameCandidates().listTargets(entry).stream()
            .filter(target ->
                file.snapshot()
                    .hasSizeAndTimeOf(Objects.requireNonNull(target.getChange().newFileStat)));
  }

  /**
   * A file that replaces a directory waits for the deletes below it, and so for their new names. A
   * child can wait for the delete of its own directory, so the dependencies have cycles.
   */
  private boolean awaitsDelete(PathTask target, String deletedPath, Set<String> visitedPaths) {
    for (String path = PathKeys.getParent(deletedPath);
        !path.isEmpty() && visitedPaths.add(path);
        path = PathKeys.getParent(path)) {
      if (path.equals(target.path)
          || state.table().listDependents(path).stream()
              .filter(other ->
                  other.isWaitingFor(WaitCondition.RENAME_PARTNER)
                      && other.getChange().partner == null)
              .anyMatch(other -> awaitsDelete(target, other.path, visitedPaths))) {
        return true;
      }
    }
    return false;
  }
}
