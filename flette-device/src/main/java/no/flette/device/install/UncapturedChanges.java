package no.flette.device.install;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import no.flette.core.FileId;
import no.flette.core.NodeView;
import no.flette.core.PathKeys;
import no.flette.core.PathView;
import no.flette.device.capture.DetectionBarrier;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.reconcile.DiskState;
import no.flette.device.reconcile.InstallFacts.Uncaptured;
import no.flette.device.reconcile.Operation;
import no.flette.device.task.LocalChange;
import no.flette.device.task.PathTable;
import no.flette.device.task.PathTask;
import no.flette.device.task.Suspensions;
import no.flette.device.work.FolderContext;
import no.flette.device.work.ScanQueue;
import org.jspecify.annotations.Nullable;

/**
 * Finds the user's action that an install must not overtake. A capture reads the rows of the nodes
 * that the action has touched, so those must stay as the user saw them.
 */
public record UncapturedChanges(
    FolderContext context,
    PathTable table,
    ScanQueue scans,
    Suspensions suspensions,
    DetectionBarrier barrier) {

  /** Returns null if {@code operation} may change the disk and the rows at the task's path now. */
  public @Nullable Uncaptured findChange(PathTask task, Operation operation) {
    if (task.install.command != null) {
      return null;
    } else if (!barrier.hasListedFolder()) {
      return new Uncaptured.Unlisted();
    } else if (operation.changesDirectoryNodes()) {
      // A file can take hours, so it gets its parent from recordParents. A subdirectory cannot.
      Uncaptured entry =
          findNewEntry(
              task, child -> !child.isStalled() && context.index().isLocalDirectory(child.path));
      if (entry != null) {
        return entry;
      }
    }
    Uncaptured removal = operation.impliesDirectory() ? findRemovalBelow(task) : null;
    if (removal != null) {
      return removal;
    }
    for (String path : listRelatedPaths(operation)) {
      Uncaptured change = findRemoval(path, operation);
      if (change != null) {
        return change;
      }
    }
    return null;
  }

  /** An action in an implied directory saves it again, so an earlier one would undo its delete. */
  private @Nullable Uncaptured findRemovalBelow(PathTask directory) {
    Long generation = barrier.requestGeneration(directory);
    if (generation == null) {
      return new Uncaptured.Unlisted();
    }
    return table.listTreeTasks(directory.path).stream()
        .filter(task ->
            task.change != null
                && task.change.generation <= generation
                && !task.isStalled()
                && (hasVanished(task.path) || suspensions.containsPath(task.path)))
        .findFirst()
        .map(task -> new Uncaptured.Removal(task.path, /* isStalled= */ false))
        .orElse(null);
  }

  /** Returns a new entry of the task's directory, whose capture takes its parent from that row. */
  public @Nullable Uncaptured findNewEntry(PathTask task, Predicate<PathTask> isAwaited) {
    if (barrier.requestGeneration(task) == null
        || scans.isDeferred(task.path, ScanQueue.ChangeType.PRESENT)) {
      return new Uncaptured.Unlisted();
    }
    return streamNewEntries(task)
        .filter(isAwaited)
        .findFirst()
        .map(child -> new Uncaptured.NewEntry(child.path, child.isStalled()))
        .orElse(null);
  }

  /** Call before {@code operation} starts, so that no new entry changes its directory with it. */
  public void recordParents(PathTask task, Operation operation) {
    if (task.install.command == null && operation.changesDirectoryNodes()) {
      PathView parent = Objects.requireNonNull(operation.previous()).view();
      streamNewEntries(task)
          .map(PathTask::getChange)
          .filter(change -> change.parentView == null)
          .forEach(change -> change.parentView = parent);
    }
  }

  /** Omits the entries that follow the barrier, or steady work would starve the install. */
  private Stream<PathTask> streamNewEntries(PathTask task) {
    long generation = Objects.requireNonNull(barrier.requestGeneration(task));
    return table.getRowChanges().listTasks(task.path).stream()
        .filter(child ->
            child.change != null
                && child.change.generation <= generation
                && mayCreateNode(child.path, child.change));
  }

  private boolean mayCreateNode(String path, LocalChange change) {
    LocalFile row = context.index().getEntry(path).local();
    return row == null || row.hasUnknownBase() || row.copy() != null || change.renamedFrom != null;
  }

  /** Returns the other rows that show a node of {@code operation}, or are in conflict with one. */
  private Set<String> listRelatedPaths(Operation operation) {
    FolderIndex index = context.index();
    List<FileId> nodes = new ArrayList<>();
    if (operation.previous() != null) {
      nodes.addAll(operation.previous().listNodes());
    }
    if (operation.target() != null) {
      operation.target().view().nodes().stream().map(NodeView::getId).forEach(nodes::add);
    }
    Set<String> paths = new LinkedHashSet<>();
    for (FileId node : nodes) {
      for (String path : index.listLocalPaths(node)) {
        String ownerPath = Objects.requireNonNull(index.getEntry(path).local()).getOwnerPath(path);
        paths.add(path);
        paths.add(ownerPath);
        paths.addAll(index.getEntry(ownerPath).copyPaths());
      }
    }
    paths.remove(operation.path());
    return paths;
  }

  /** Returns the rename, delete or replacement of the entry at {@code path}, if it may have one. */
  private @Nullable Uncaptured findRemoval(String path, Operation operation) {
    Entry entry = context.index().getEntry(path);
    LocalFile row = entry.local();
    if (row == null || context.filter().classifyEntry(entry) == PathFilter.Verdict.IGNORED) {
      return null;
    } else if (suspensions.containsPath(path)) {
      return new Uncaptured.Removal(path, /* isStalled= */ false);
    } else if (row.isDirectory() || operation.addsCopyOf(row.getOwnerPath(path))) {
      // The delete of a directory needs no other row, and that of a file omits later copies.
      return null;
    }
    PathTask task = table.findTask(path);
    if (task != null && task.change != null && task.change.renamedFrom != null) {
      return new Uncaptured.Removal(path, task.isStalled());
    }
    String vanishedPath = PathKeys.findAncestor(path, this::hasVanished);
    if (vanishedPath != null) {
      PathTask vanished = table.findTask(vanishedPath);
      return new Uncaptured.Removal(vanishedPath, vanished != null && vanished.isStalled());
    }
    return scans.isDeferred(PathKeys.getParent(path), ScanQueue.ChangeType.ABSENT)
        ? new Uncaptured.Unlisted()
        : null;
  }

  private boolean hasVanished(String path) {
    PathTask task = table.findTask(path);
    LocalFile row = path.isEmpty() ? null : context.index().getEntry(path).local();
    return row != null
        && (row.isRemoved()
            || (task != null
                && task.change != null
                && task.change.getState() instanceof DiskState.Absent));
  }
}
