package no.flette.device.install;

import java.util.Objects;
import no.flette.core.PathKeys;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.device.work.FolderContext;

/** Creates a directory before its children, and removes it after them. */
final class TreeOrder {
  /** The indexed children of a directory that is to be removed. */
  enum Children {
    NONE,
    /** Some are still being removed, and the directory's task waits for them. */
    PENDING,
    /** Some remain, and no task is removing them. */
    RETAINED
  }

  private final FolderContext context;
  private final FolderIndex index;
  private final TaskTable tasks;

  TreeOrder(FolderContext context, TaskTable tasks) {
    this.context = context;
    this.index = context.index();
    this.tasks = tasks;
  }

  /** Makes the task wait for its parent directory. Returns false if that will not be created. */
  boolean awaitParent(Task task) {
    String parentPath = PathKeys.getParent(task.path);
    for (String path = parentPath; !index.isLocalDirectory(path); path = PathKeys.getParent(path)) {
      Task ancestor = tasks.findTask(path);
      if (context.filter().classifyEntry(index.getEntry(path)) != PathFilter.Verdict.SYNCED) {
        return false;
      }
      if (ancestor != null && ancestor.token == null) {
        // Only the blocked directory is reported and retried, however many files it has.
        ancestor.hasSkippedChildren = true;
        return false;
      }
    }
    Task parent = tasks.findTask(parentPath);
    // A parent that waits for a retry keeps its timer; one that waits for a rename must not.
    if (parent == null || parent.timer == null) {
      parent =
          tasks.requireTask(parentPath, task.lane, Objects.requireNonNull(task.token).forkToken());
    }
    tasks.awaitTask(task, parent);
    return true;
  }

  /**
   * Retries the removal of a directory that was not empty, now that {@code child} has left it.
   * Whoever waits for the child then also waits for the directory.
   */
  void retryParentRemoval(Task child) {
    Task parent = tasks.findTask(PathKeys.getParent(child.path));
    if (parent != null
        && parent.hasUnsyncedChildren
        && child.token != null
        && index.getEntry(child.path).local() == null) {
      tasks.requireTask(parent.path, parent.lane, child.token.forkToken());
    }
  }

  /** Makes the task wait if children of its directory are still being removed. */
  Children awaitChildren(Task task) {
    Task pendingChild = null;
    boolean hasChildren = false;
    for (Entry child : index.listChildren(task.path)) {
      LocalFile local = child.local();
      if (local != null) {
        hasChildren = true;
      }
      if (local != null && context.filter().classifyEntry(child) != PathFilter.Verdict.IGNORED) {
        String ownerPath = local.copy() == null ? child.path() : local.copy().ownerPath();
        Task childTask = tasks.findTask(ownerPath);
        childTask =
            childTask != null
                ? childTask
                : tasks.requireTask(
                    ownerPath, task.lane, Objects.requireNonNull(task.token).forkToken());
        pendingChild = childTask.token != null ? childTask : pendingChild;
      }
    }
    if (pendingChild != null) {
      tasks.awaitTask(task, pendingChild);
      return Children.PENDING;
    }
    return hasChildren ? Children.RETAINED : Children.NONE;
  }
}
