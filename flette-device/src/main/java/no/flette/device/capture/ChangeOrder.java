package no.flette.device.capture;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import no.flette.core.PathKeys;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.reconcile.ChangeFacts;
import no.flette.device.reconcile.DeleteRules;
import no.flette.device.reconcile.DiskState;
import no.flette.device.reconcile.WaitCondition;
import no.flette.device.task.LocalChange;
import no.flette.device.task.PathTable;
import no.flette.device.task.PathTask;
import no.flette.device.task.RenameSource;
import no.flette.device.work.FolderContext;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/** Finds the changes of other paths that must be captured before that of {@code task}. */
public record ChangeOrder(
    FolderContext context,
    PathTable table,
    RenameCandidates renameCandidates,
    RenamePairs renamePairs) {

  ChangeFacts.Origin readOrigin(
      PathTask task, Entry entry, DiskState.Present present, boolean hasPassedBarrier) {
    PathTask partner = task.getChange().partner;
    LocalFile row = entry.local();
    RecreatedDirectories recreations = new RecreatedDirectories(context, table);
    // Invalid rules postpone the rename that may have replaced the directory.
    boolean isReplacedFile =
        context.filter().getProblem().isEmpty()
            && recreations.isReplacedFile(entry, present.stat());
    boolean deletesFile =
        present.isDirectory()
            && row != null
            && row.isUnpublished()
            && !row.view().listFiles().isEmpty();
    // Only a scan of the returned parent shows whether it is another directory.
    LocalFile parent =
        row != null && row.isRemoved() && !row.isDirectory()
            ? context.index().getEntry(PathKeys.getParent(task.path)).local()
            : null;
    boolean hasRemovedParent = parent != null && parent.isRemoved();
    RenameSource renamedFrom = task.getChange().renamedFrom;
    String ownerPath = renamedFrom == null ? null : renamedFrom.findOwnerPathBeside(task.path);
    return new ChangeFacts.Origin(
        task.getChange().isRenamed(present)
            || task.getChange().hasRecreatedAncestor
            || (isReplacedFile
                && row != null
                && present.isUnchanged(row)
                && recreations.findAncestor(task.path) != null),
        partner == null || renamePairs.findSettledSource(task) != null ? null : partner.path,
        Stream.concat(
                streamPredecessorTargets(entry), Stream.ofNullable(findReplacingAncestor(task)))
            .filter(other ->
                !other.equals(task)
                    && !other.equals(partner)
                    && !other.isStalled()
                    && !awaitsCapture(other, task))
            .map(other -> other.path)
            .findFirst()
            .orElse(null),
        (row == null || row.hasUnknownBase())
            ? recreations.mayHaveAncestor(task.path)
            : (isReplacedFile && recreations.mayHaveAncestor(task.path))
                || streamPostponedTargets(
                        task, source -> PathKeys.isWithin(PathKeys.getParent(task.path), source))
                    .findAny()
                    .isPresent(),
        (deletesFile
                || isReplacedFile
                || hasRemovedParent
                || task.getChange().hasUnscannedAncestor
                || ownerPath != null
                || isLateReplacement(task, row))
            && !hasPassedBarrier,
        renamedFrom == null || ownerPath == null
            ? null
            : findMovingOwner(task, renamedFrom, ownerPath));
  }

  /**
   * Like {@link PathTable#awaitsTask}, but it also follows the wait of a replaced directory for the
   * changes of its children, which names no path.
   */
  private boolean awaitsCapture(PathTask waiter, PathTask awaited) {
    Set<PathTask> visited = new HashSet<>();
    Deque<PathTask> pending = new ArrayDeque<>(List.of(waiter));
    while (!pending.isEmpty() && !visited.contains(awaited)) {
      PathTask next = pending.pop();
      if (!visited.add(next)) {
        continue;
      }
      if (next.isWaitingFor(WaitCondition.CHILD_CHANGES)) {
        pending.addAll(table.getRowChanges().listTasks(next.path));
      } else {
        Stream.ofNullable(table.findAwaitedTask(next)).forEach(pending::add);
      }
    }
    return visited.contains(awaited);
  }

  /**
   * Returns whether another file had the name of {@code row} long before a scan found it. The
   * indexed file may then have been renamed even earlier, so that this is no save of it.
   */
  private boolean isLateReplacement(PathTask task, @Nullable LocalFile row) {
    LocalChange change = task.getChange();
    FileStat stat = change.newFileStat;
    return row != null
        && row.isPublished()
        && stat != null
        && stat.inode() != 0
        && change.partner == null
        && !context.index().getMetadata().isRebuilding()
        && !context
            .workingCopy()
            .isRecent(stat, context.getElapsed(change.startNanos).plus(DeleteRules.SETTLE_DELAY));
  }

  /** Returns the uncaptured change that may bring the main file of {@code copy} beside it. */
  private @Nullable String findMovingOwner(PathTask task, RenameSource copy, String ownerPath) {
    Entry formerOwner = context.index().getEntry(copy.file().getOwnerPath(copy.path()));
    return Stream.concat(
            Stream.ofNullable(table.findTask(ownerPath)),
            renameCandidates.listTargets(formerOwner).stream())
        .filter(other ->
            other.change != null
                && PathKeys.getParent(other.path).equals(PathKeys.getParent(task.path))
                && !other.equals(task)
                && !other.isStalled()
                && !table.awaitsTask(/* task= */ other, /* other= */ task))
        .map(other -> other.path)
        .findFirst()
        .orElse(null);
  }

  /** Returns the new name of the task's absent entry. */
  ChangeFacts.@Nullable NewName findNewName(PathTask task, Entry entry) {
    PathTask partner = task.getChange().partner;
    if (partner != null) {
      return new ChangeFacts.NewName(partner.path, true, partner.isExempt);
    }
    RenameCandidates candidates = renameCandidates;
    Stream<PathTask> targets =
        entry.isLocalDirectory()
            ? Stream.concat(
                candidates.listReplacedFileTargets(entry).stream(),
                streamPostponedTargets(task, task.path::equals))
            : candidates.listTargets(entry).stream();
    return targets
        .filter(target -> !awaitsDelete(target, task.path, new HashSet<>()))
        .map(target -> new ChangeFacts.NewName(target.path, false, target.isExempt))
        .findFirst()
        .orElse(null);
  }

  /** Returns the new names of the directories whose renames invalid ignore rules postpone. */
  private Stream<PathTask> streamPostponedTargets(PathTask task, Predicate<String> isSource) {
    if (context.filter().getProblem().isEmpty()) {
      return Stream.empty();
    }
    return table
        .streamTasks()
        .filter(target ->
            !target.equals(task)
                && target.change != null
                && target.change.directoryStat != null
                && renameCandidates
                    .listDirectorySources(
                        target.path, target.change.directoryStat, target.change.startNanos)
                    .stream()
                    .anyMatch(source ->
                        isSource.test(source.path())
                            && !RenameSource.isReusedInode(
                                source.stat(),
                                Objects.requireNonNull(target.change.directoryStat))));
  }

  private @Nullable PathTask findReplacingAncestor(PathTask task) {
    for (String path = PathKeys.getParent(task.path);
        !path.isEmpty();
        path = PathKeys.getParent(path)) {
      PathTask ancestor = table.findTask(path);
      LocalFile row =
          ancestor == null
                  || ancestor.change == null
                  || ancestor.isWaitingFor(WaitCondition.CHILD_CHANGES)
              ? null
              : context.index().getEntry(path).local();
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
  private Stream<PathTask> streamPredecessorTargets(Entry entry) {
    if (entry.isLocalDirectory()) {
      return renameCandidates.listReplacedFileTargets(entry).stream();
    }
    LocalFile file = entry.local();
    return file == null || file.version() == null
        ? Stream.empty()
        : renameCandidates.listTargets(entry).stream()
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
          || table.listDependents(path).stream()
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
