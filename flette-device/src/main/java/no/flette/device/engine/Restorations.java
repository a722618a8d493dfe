package no.flette.device.engine;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.PathKeys;
import no.flette.core.PathView;
import no.flette.core.Permissions;
import no.flette.core.Version;
import no.flette.device.capture.RestoreRemovals;
import no.flette.device.documents.OpenDocuments;
import no.flette.device.filter.OsMetadata;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.reconcile.LocalState;
import no.flette.device.reconcile.Operation;
import no.flette.device.reconcile.Outcome;
import no.flette.device.task.LocalRows;
import no.flette.device.task.PathTable;
import no.flette.device.task.PathTask;
import no.flette.device.work.FolderContext;
import no.flette.grid.content.ContentUnavailableException;
import no.flette.platform.Errors;
import no.flette.platform.Lane;
import no.flette.platform.RetryPolicy;
import no.flette.platform.RetryTimer;
import no.flette.platform.Workers;
import no.flette.platform.fs.FileStat;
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

  private static final String OPEN_FILE_MESSAGE =
      "the file is open in an application; close it first";

  /** Polls for about a minute. */
  private static final RetryPolicy INSTALL_POLL_POLICY =
      new RetryPolicy(new RetryTimer.Delays(Duration.ofMillis(20), Duration.ofMillis(500)), 120);

  private final LocalRows localRows;
  private final RestoreRemovals restoreRemovals;
  private final FolderContext context;
  private final FolderIndex index;
  private final PathTable table;
  private final Commands commands;
  private final Function<String, CompletableFuture<Void>> fetchPath;
  private final boolean isDryRun;

  /** Stays empty unless this is a dry run. */
  private final PlannedTree planned = new PlannedTree();

  Restorations(
      FolderContext context,
      PathTable table,
      LocalRows localRows,
      RestoreRemovals restoreRemovals,
      Commands commands,
      Function<String, CompletableFuture<Void>> fetchPath,
      boolean isDryRun) {
    this.localRows = localRows;
    this.restoreRemovals = restoreRemovals;
    this.context = context;
    this.index = context.index();
    this.table = table;
    this.commands = commands;
    this.fetchPath = fetchPath;
    this.isDryRun = isDryRun;
  }

  /** Returns an instance that makes the same checks, and changes only its own view of the tree. */
  public Restorations createDryRun() {
    return new Restorations(context, table, localRows, restoreRemovals, commands, fetchPath, true);
  }

  /** Returns the entry at {@code path}, after the removals and renames of this dry run. */
  public Entry getEntry(String path) {
    return getPresentEntry(path).withPath(path);
  }

  /** Like {@link #getEntry}, with the path that the entry has in the index. */
  private Entry getPresentEntry(String path) {
    String presentPath = planned.findPresentPath(path);
    return presentPath == null
        ? Entry.ofEmpty(planned.getPresentLocation(path))
        : index.getEntry(presentPath);
  }

  /** Returns {@code path} as it is without the renames of this dry run. */
  public String getPresentPath(String path) {
    return getPresentEntry(path).path();
  }

  /** Returns the path that this dry run has given {@code presentPath}; null if it removed that. */
  public @Nullable String findPlannedPath(String presentPath) {
    return planned.findPlannedPath(presentPath);
  }

  /** Returns whether this dry run has created the directory {@code path}, which no entry shows. */
  public boolean isPlannedDirectory(String path) {
    return planned.isNewDirectory(path);
  }

  /** Returns whether a rename to {@code path} would replace an entry. */
  public boolean isInUse(String path) {
    Entry entry = getPresentEntry(path);
    return entry.local() != null
        || context.filter().isOnlyOnGrid(entry)
        || planned.isNewDirectory(path);
  }

  /**
   * Puts {@code version} at {@code path}, whose parent exists.
   *
   * @param version null for a directory with the default permissions
   * @param mayReplace whether a published file with other content is replaced, or an existing
   *     directory restricted
   * @return whether the path changed; fails with an {@link IOException} that names the cause
   */
  public CompletableFuture<Boolean> restorePath(
      String path, @Nullable Version version, boolean mayReplace, Lane lane) {
    boolean isDirectory = version == null || version.item() instanceof Item.Directory;
    if (planned.isNewDirectory(path)) {
      return isDirectory
          ? CompletableFuture.completedFuture(false)
          : CompletableFuture.failedFuture(new IOException(path + " is now a directory"));
    }
    Entry entry = getPresentEntry(path);
    return restoreEntry(entry, version, mayReplace, lane)
        .thenApply(isChanged -> {
          if (isDryRun && isChanged && entry.local() == null) {
            planned.addEntry(path, isDirectory);
          }
          return isChanged;
        });
  }

  /**
   * Like {@link #restorePath}, for a directory whose nodes {@code movedNodes} are at other paths.
   * It inherits their local rights and pins before it gets any content.
   */
  public CompletableFuture<Boolean> restoreMovedDirectory(
      String path, @Nullable Version version, List<FileId> movedNodes, Lane lane)
      throws IOException {
    Entry entry = getPresentEntry(path);
    // An owner-only node has no sources, and no local rights are stricter.
    if (isDryRun
        || (version != null && version.item().permissions().isOwnerOnly())
        || isFetchable(entry)
        || (entry.local() != null && !entry.isLocalDirectory())
        || context.filter().classifyPath(path, true) != PathFilter.Verdict.SYNCED
        || entry.view().listDirectories().stream()
            .anyMatch(node -> node.link().sources().contains(movedNodes.getFirst()))) {
      return restorePath(path, version, true, lane);
    }
    requireIdle(entry, true);
    if (index.isProjecting(path) || !localRows.isUsableDirectory(PathKeys.getParent(path))) {
      throw new BusyException("the path changed during the restore");
    }
    requireValidName(path);
    boolean isNew = entry.local() == null;
    commands.deriveDirectory(path, movedNodes, lane);
    return INSTALL_POLL_POLICY
        .runOperation(
            context.getScheduler(), () -> checkInstalled(path), BusyException.class::isInstance)
        .thenApply(_ -> isNew);
  }

  /** Fails unless the working copy has applied every node of the directory {@code path}. */
  private CompletableFuture<Boolean> checkInstalled(String path) {
    Entry entry = index.getEntry(path);
    LocalFile local = entry.local();
    PathTask task = table.findTask(path);
    if (isFetchable(entry)) {
      return fetchAndRetry(path);
    } else if (local != null
        && local.isDirectory()
        && entry.view().listDirectories().stream()
            .allMatch(node -> local.view().findNode(node.getId()) != null)) {
      return CompletableFuture.completedFuture(true);
    }
    return CompletableFuture.failedFuture(
        task == null
            ? new IOException("the directory changed during the restore")
            : task.blockage == null
                ? new BusyException("the directory is not installed yet")
                : new IOException(task.blockage.reason()));
  }

  private CompletableFuture<Boolean> restoreEntry(
      Entry entry, @Nullable Version version, boolean mayReplace, Lane lane) {
    String path = entry.path();
    if (isFetchable(entry)) {
      return restoreAbsentPath(entry, version, mayReplace);
    }
    LocalFile local = entry.local();
    if (version != null && local != null && local.view().getPermissions().isOwnerOnly()) {
      // Only a chmod lifts a restriction.
      version =
          version.withPermissions(
              Permissions.of(version.item().permissions().bits() | Permissions.OWNER_ONLY));
    }
    Operation.Target target =
        new Operation.Target(null, local == null ? PathView.EMPTY : local.view(), version, true);
    try {
      if (local != null && local.isDirectory() && target.isDirectory()) {
        boolean needsChmod =
            mayReplace
                && target.getItem().permissions().isOwnerOnly()
                && !local.snapshot().stat().permissions().isOwnerOnly();
        return needsChmod && !isDryRun
            ? commands.restrictDirectory(path, lane).thenApply(_ -> true)
            : CompletableFuture.completedFuture(needsChmod);
      }
      requireIdle(entry, target.isDirectory());
      if (local != null && local.showsContentAndMode(target.getItem())) {
        return CompletableFuture.completedFuture(false);
      }
      requireAllowed(entry, target, mayReplace);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
    return isDryRun
        ? requireClosed(entry, lane).thenApply(_ -> true)
        : runOperation(new Operation(path, local, target), lane);
  }

  /** Downloads no file that already has the content and mode of {@code version}. */
  private CompletableFuture<Boolean> restoreAbsentPath(
      Entry entry, @Nullable Version version, boolean mayReplace) {
    boolean isDirectory = version == null || version.item() instanceof Item.Directory;
    if (isDirectory && entry.showsDirectory()) {
      return isDryRun ? CompletableFuture.completedFuture(false) : fetchAndRetry(entry.path());
    }
    if (version != null
        && entry.showsContentOnceFetched(version, context.deviceName())
        && entry.view().getPermissions().equals(version.item().permissions())) {
      return CompletableFuture.completedFuture(false);
    }
    if (isDirectory) {
      return CompletableFuture.failedFuture(new IOException(entry.path() + " is now a file"));
    }
    return isDryRun ? CompletableFuture.completedFuture(mayReplace) : fetchAndRetry(entry.path());
  }

  /** A device changes only what it has, and the caller must repeat its checks on that. */
  private CompletableFuture<Boolean> fetchAndRetry(String path) {
    return fetchPath
        .apply(path)
        .thenCompose(
            _ -> CompletableFuture.failedFuture(new BusyException("the path is being downloaded")));
  }

  private boolean hasAbsentChild(Entry entry) {
    return entry.childCount() > 0
        && index.listChildren(entry.path()).stream()
            .anyMatch(child ->
                isFetchable(child)
                    && !planned.getVacatedDiskPaths().contains(index.getDiskPath(child.path())));
  }

  /**
   * Deletes a file whose version the grid has acknowledged, or an empty directory. Returns like
   * {@link #restorePath}.
   */
  public CompletableFuture<Boolean> removePath(String path, Lane lane) {
    Entry entry = getPresentEntry(path);
    LocalFile local = entry.getMain();
    boolean isAbsent = isFetchable(entry);
    try {
      if (!isAbsent) {
        requireIdle(entry, entry.isLocalDirectory());
      }
      if (entry.isConflict()) {
        throw new IOException("the path has a conflict; resolve it first");
      } else if (hasAbsentChild(entry) || planned.hasAddedChild(path)) {
        throw new IOException("the directory is not empty");
      }
      if (localRows.getLocalState(entry) instanceof LocalState.Committed) {
        throw new BusyException("the path has a change that is not acknowledged yet");
      }
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
    if (isAbsent) {
      return isDryRun ? planRemoval(entry, lane) : fetchAndRetry(path);
    } else if (local == null) {
      return CompletableFuture.completedFuture(false);
    }
    if (isDryRun) {
      return requireClosed(entry, lane).thenCompose(_ -> planRemoval(entry, lane));
    }
    return local.isDirectory()
        ? commands.removeDirectory(path, lane).thenApply(_ -> true)
        : restoreRemovals.trackRemoval(
            local.listNodes(), runOperation(new Operation(path, local, null), lane));
  }

  /** Renames an entry, and replaces nothing. Returns like {@link #restorePath}. */
  public CompletableFuture<Boolean> renamePath(String path, String targetPath, Lane lane)
      throws IOException {
    Entry entry = getPresentEntry(path);
    if (context.filter().isOnlyOnGrid(getPresentEntry(targetPath))) {
      throw new IOException("'%s' is in use".formatted(targetPath));
    } else if (isFetchable(entry) && !isDryRun) {
      return fetchAndRetry(path);
    }
    return checkRename(path, targetPath, lane)
        .thenCompose(_ -> {
          if (!isDryRun) {
            return commands.renamePath(path, targetPath, lane).thenApply(_ -> true);
          }
          // The conflict copies follow their file.
          entry.copyPaths().forEach(copy -> planned.removeEntry(copy, index.getDiskPath(copy)));
          planned.renameEntry(entry.path(), index.getDiskPath(entry.path()), path, targetPath);
          return CompletableFuture.completedFuture(true);
        });
  }

  /** Fails as {@link #renamePath} would if {@code targetPath} were vacant. Changes nothing. */
  public CompletableFuture<Boolean> checkRename(String path, String targetPath, Lane lane)
      throws IOException {
    Entry entry = getPresentEntry(path);
    Entry target = getPresentEntry(targetPath);
    if (!isFetchable(entry)) {
      requireIdle(entry, entry.showsDirectory());
    }
    if (!context.filter().isOnlyOnGrid(target)) {
      requireIdle(target, entry.showsDirectory());
    }
    CompletableFuture<Void> check =
        entry.isLocalDirectory()
            ? requireMovableTree(entry, path, targetPath, lane)
            : requireClosed(entry, lane);
    return check.thenApply(_ -> true);
  }

  /** A directory's rename on the disk takes its open and its ignored files along. */
  private CompletableFuture<Void> requireMovableTree(
      Entry directory, String path, String targetPath, Lane lane) {
    MovedTreeCheck check =
        new MovedTreeCheck(
            context.getFileSystem(),
            context.filter().toSharedRules(),
            new OpenDocuments(context.getFileSystem(), context.filter(), context.lockNames()),
            planned.getVacatedDiskPaths());
    String diskPath = index.getDiskPath(directory.path());
    return Workers.runAction(
        context.getScheduler(), lane, () -> check.checkDirectory(diskPath, path, targetPath));
  }

  /** Fails if an application has the file of {@code entry} open. */
  private CompletableFuture<Void> requireClosed(Entry entry, Lane lane) {
    if (entry.local() == null || entry.local().snapshot().stat().type() != FileStat.Type.FILE) {
      return CompletableFuture.completedFuture(null);
    }
    String diskPath = index.getDiskPath(entry.path());
    OpenDocuments documents =
        new OpenDocuments(context.getFileSystem(), context.filter(), context.lockNames());
    return Workers.runAction(
        context.getScheduler(),
        lane,
        () -> {
          if (documents.findHold(diskPath).isPresent()) {
            throw new IOException(OPEN_FILE_MESSAGE);
          }
        });
  }

  /** Resolves the conflict at {@code path} with {@code kept}. Returns like {@link #restorePath}. */
  public CompletableFuture<Boolean> keepVersion(String path, Version kept) throws IOException {
    if (!isDryRun && isFetchable(index.getEntry(path))) {
      return fetchAndRetry(path);
    }

    String keepPath =
        index.getEntry(path).copyPaths().stream()
            .filter(copy -> {
              LocalFile file = index.getEntry(copy).local();
              return file != null && file.snapshot().hasContentOf(kept.item());
            })
            .findFirst()
            .orElse(path);
    CompletableFuture<Void> resolution =
        isDryRun
            ? requireClosed(
                keepPath.equals(path) ? Entry.ofEmpty(path) : index.getEntry(path), Lane.BULK)
            : commands.resolveConflict(
                path, keepPath, kept.dot().toString(), /* isDryRun= */ false);
    return resolution.thenApply(_ -> true);
  }

  /**
   * Fails unless the file at {@code path} can be read, and has the content of {@code version}. The
   * index cannot know of a bad sector.
   */
  public CompletableFuture<Void> verifyContent(String path, Version version, Lane lane) {
    if (index.getEntry(path).local() == null || !(version.item() instanceof Item.File)) {
      return CompletableFuture.completedFuture(null);
    }
    String diskPath = index.getDiskPath(path);
    String advice = "; delete or rename the file, and repeat the restore";
    return Workers.runAction(
        context.getScheduler(),
        lane,
        () -> {
          Snapshot snapshot;
          try {
            snapshot = context.workingCopy().takeSnapshot(diskPath);
          } catch (IOException error) {
            throw new IOException(
                "the file is unreadable: " + Errors.describeError(error) + advice, error);
          }
          if (snapshot == null || !snapshot.hasContentOf(version.item())) {
            throw new IOException("the file has other content than its version" + advice);
          }
        });
  }

  /** A file can count as resident because of another one, although nothing is downloading it. */
  private boolean isFetchable(Entry entry) {
    return context.filter().isAbsentOnDemand(entry);
  }

  private CompletableFuture<Boolean> planRemoval(Entry entry, Lane lane) {
    PathFilter filter = context.filter();
    String diskPath = index.getDiskPath(entry.path());
    CompletableFuture<Void> check =
        entry.isLocalDirectory()
            ? Workers.runAction(
                context.getScheduler(),
                lane,
                () ->
                    OsMetadata.requireOnlyMetadata(
                        context.getFileSystem(), filter, diskPath, planned.getVacatedDiskPaths()))
            : CompletableFuture.completedFuture(null);
    return check.thenRun(() -> planned.removeEntry(entry.path(), diskPath)).thenApply(_ -> true);
  }

  private CompletableFuture<Boolean> runOperation(Operation operation, Lane lane) {
    return commands.runOperation(operation, lane).thenCompose(Restorations::toResult);
  }

  /** The base must be all that the path has: no unpublished bytes, and no version on its way. */
  private void requireIdle(Entry entry, boolean isDirectory) throws IOException {
    String path = entry.path();
    if (context.filter().classifyPath(path, isDirectory) != PathFilter.Verdict.SYNCED) {
      throw new IOException("the path is ignored, or is outside this device's selection");
    }
    PathTask task = table.findTask(path);
    if ((task != null && task.change != null)
        || (entry.local() != null && entry.local().isUnpublished())
        || entry.getLive().stream().anyMatch(version -> version.dot().isProvisional())) {
      throw new BusyException("the path has a local change that is not published yet");
    }

    boolean isCopy = entry.local() != null && entry.local().copy() != null;
    if (task != null || !(entry.isSettled() || entry.isConflict() || isCopy)) {

      throw new BusyException(
          task != null && task.blockage != null
              ? task.blockage.reason()
              : "a newer version is being installed");
    }
  }

  private void requireAllowed(Entry entry, Operation.Target target, boolean mayReplace)
      throws IOException {
    LocalFile local = entry.local();
    if (local != null
        && (!mayReplace || local.isDirectory() || target.isDirectory() || local.copy() != null)) {
      throw new IOException(
          "%s is now %s"
              .formatted(
                  entry.path(),
                  local.isDirectory()
                      ? "a directory"
                      : target.isDirectory() ? "a file" : "a file with other content"));
    }
    requireValidName(entry.path());
  }

  private void requireValidName(String path) throws IOException {
    Optional<String> problem = context.getFileSystem().findNameProblem(PathKeys.getName(path));
    if (problem.isPresent()) {
      throw new IOException(problem.get());
    }
  }

  private static CompletableFuture<Boolean> toResult(Outcome outcome) {
    if (outcome.kind() == Outcome.Kind.APPLIED) {
      return CompletableFuture.completedFuture(true);
    }
    return CompletableFuture.failedFuture(
        switch (outcome.kind()) {
          case OPEN -> new IOException(OPEN_FILE_MESSAGE);
          // A save that raced with the restore stays, so this is not retried.
          case CHANGED ->
              new IOException(
                  outcome.reason().isEmpty()
                      ? "the file changed during the restore"
                      : outcome.reason());
          case OBSOLETE -> new BusyException("the path changed during the restore");
          case UNAVAILABLE -> new ContentUnavailableException(outcome.reason(), null);
          default -> new IOException(outcome.reason());
        });
  }
}
