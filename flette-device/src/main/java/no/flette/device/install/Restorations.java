package no.flette.device.install;

import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import no.flette.core.DotSet;
import no.flette.core.Item;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.device.work.FolderContext;
import no.flette.grid.content.ContentUnavailableException;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/**
 * Installs former versions as unpublished edits of what the working copy shows. They take the
 * installer's journaled swap, and are then published like saves, reusing their stored content.
 */
public final class Restorations {
  /** The path is being published or updated, so a later attempt may succeed. */
  public static final class BusyException extends IOException {
    private static final long serialVersionUID = 1;

    BusyException(String message) {
      super(message);
    }
  }

  private final FolderContext context;
  private final FolderIndex index;
  private final Installer.LocalChanges localChanges;
  private final TaskTable tasks;
  private final JobRunner runner;

  Restorations(
      FolderContext context,
      Installer.LocalChanges localChanges,
      TaskTable tasks,
      JobRunner runner) {
    this.context = context;
    this.index = context.index();
    this.localChanges = localChanges;
    this.tasks = tasks;
    this.runner = runner;
  }

  /**
   * Puts {@code version} at {@code path}, whose parent exists.
   *
   * @param version null for a directory
   * @param mayReplace whether a published file with other content is replaced
   * @return whether the path changed; fails with an {@link IOException} that names the cause
   */
  public CompletableFuture<Boolean> restorePath(
      String path, @Nullable Version version, boolean mayReplace, Lane lane) {
    Entry entry = index.getEntry(path);
    LocalFile local = entry.local();
    Operation.Target target =
        new Operation.Target(null, local == null ? DotSet.EMPTY : local.base(), version, true);
    try {
      if (local != null && local.isDirectory() && target.isDirectory()) {
        return CompletableFuture.completedFuture(false);
      }
      requireIdle(entry, target);
      if (local != null && hasItem(local, target.getItem())) {
        return CompletableFuture.completedFuture(false);
      }
      requireAllowed(entry, target, mayReplace);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    runner.startUnpublished(
        tasks.requireTask(path, lane, context.remoteWork().openToken()),
        new Operation(path, local, target),
        _ -> index.isLocalDirectory(PathKeys.getParent(path)),
        outcome -> completeResult(result, outcome));
    return result;
  }

  private static boolean hasItem(LocalFile local, Item item) {
    return local.snapshot().hasContentOf(item)
        && (!(item instanceof Item.File file)
            || (local.version() != null
                && local.version().item() instanceof Item.File shown
                && shown.permissions().equals(file.permissions())));
  }

  /** The base must be all that the path has: no unpublished bytes, and no version on its way. */
  private void requireIdle(Entry entry, Operation.Target target) throws IOException {
    String path = entry.path();
    if (context.filter().classifyPath(path, target.isDirectory()) != PathFilter.Verdict.SYNCED) {
      throw new IOException("the path is ignored, or is outside this device's selection");
    }
    if (localChanges.containsPath(path)
        || (entry.local() != null && entry.local().isUnpublished())) {
      throw new BusyException("the path has a local change that is not published yet");
    }
    Task task = tasks.findTask(path);
    boolean isCopy = entry.local() != null && entry.local().copy() != null;
    if (task != null
        || context.swapLocks().isLocked(path)
        || !(entry.isSettled() || entry.isConflict() || isCopy)) {
      throw new BusyException(
          Objects.requireNonNullElse(
              task == null ? null : tasks.getBlocked().findReason(task.path),
              "a newer version is being installed"));
    }
  }

  private void requireAllowed(Entry entry, Operation.Target target, boolean mayReplace)
      throws IOException {
    LocalFile local = entry.local();
    if (local != null && (!mayReplace || local.isDirectory() || local.copy() != null)) {
      throw new IOException(
          "%s is now %s"
              .formatted(
                  entry.path(),
                  local.isDirectory()
                      ? "a directory"
                      : target.isDirectory() ? "a file" : "a file with other content"));
    }
    Optional<String> problem =
        context.getFileSystem().findNameProblem(PathKeys.getName(entry.path()));
    if (problem.isPresent()) {
      throw new IOException(problem.get());
    }
  }

  private static void completeResult(CompletableFuture<Boolean> result, Outcome outcome) {
    switch (outcome.kind()) {
      case APPLIED -> result.complete(true);
      case OPEN ->
          result.completeExceptionally(
              new IOException("the file is open in an application; close it first"));
      // A save that raced with the restore stays, so this is not retried.
      case CHANGED ->
          result.completeExceptionally(
              new IOException(
                  outcome.reason().isEmpty()
                      ? "the file changed during the restore"
                      : outcome.reason()));
      case OBSOLETE ->
          result.completeExceptionally(new BusyException("the path changed during the restore"));
      case UNAVAILABLE ->
          result.completeExceptionally(new ContentUnavailableException(outcome.reason(), null));
      default -> result.completeExceptionally(new IOException(outcome.reason()));
    }
  }
}
