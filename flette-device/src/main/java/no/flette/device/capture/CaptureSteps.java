package no.flette.device.capture;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import no.flette.core.Capture;
import no.flette.core.Content;
import no.flette.core.DirectoryMove;
import no.flette.core.Item;
import no.flette.core.NodeOperation;
import no.flette.core.PathKeys;
import no.flette.core.PathView;
import no.flette.core.Permissions;
import no.flette.core.Version;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.RowCapture;
import no.flette.device.index.RowTree;
import no.flette.device.index.Save;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.queue.Draft;
import no.flette.device.queue.OperationQueue;
import no.flette.device.queue.SavedContent;
import no.flette.device.queue.UserAction;
import no.flette.device.rebuild.Rebuild;
import no.flette.device.reconcile.DeleteRules;
import no.flette.device.reconcile.DiskState;
import no.flette.device.reconcile.InstallFacts;
import no.flette.device.reconcile.Step;
import no.flette.device.task.LocalChange;
import no.flette.device.task.LocalRows;
import no.flette.device.task.PathPlans;
import no.flette.device.task.PathTable;
import no.flette.device.task.PathTask;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.device.work.SaveTrace;
import no.flette.device.work.ScanQueue;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * Turns detected changes into queued operations. The operations and the rows that have applied them
 * are written in one task of the event loop, and so in one transaction.
 */
public record CaptureSteps(
    FolderContext context,
    PathTable table,
    ScanQueue scans,
    LocalRows localRows,
    PathPlans plans,
    OperationQueue queue,
    RenameCandidates renameCandidates,
    RenamePairs renamePairs,
    RestoreDetector restoreDetector,
    RestoreRemovals restoreRemovals,
    Rebuild rebuild) {

  /** Runs {@link Step.CaptureSave}. */
  public void captureKnownContent(PathTask task, DiskState.Present present) {
    LocalChange change = task.getChange();
    LocalFile row = getRow(task.path);
    LocalFile origin = change.renamedFrom == null ? row : change.renamedFrom.file();
    FileStat stat = present.stat();
    if (present.isDirectory()) {
      // A read can overtake the scan.
      new RecreatedDirectories(context, table).observeDirectory(task.path, stat);
    }
    Permissions permissions =
        origin == null
            ? stat.permissions()
            : origin.snapshot().derivePermissions(origin.version(), stat);
    Version stored = change.findStoredVersion(row, present);
    Item item =
        switch (stat.type()) {
          case FILE ->
              new Item.File(
                  stored == null ? Content.EMPTY : ((Item.File) stored.item()).content(),
                  stat.modifiedNanos(),
                  permissions);
          case SYMLINK ->
              new Item.Symlink(
                  new String(Objects.requireNonNull(present.bytes()), StandardCharsets.UTF_8));
          case DIRECTORY, OTHER -> new Item.Directory(permissions);
        };
    SavedContent content = stored == null ? null : SavedContent.ofStored(stored);
    long saveMillis = new SaveTimes(context, table).estimateSaveMillis(task, row, stat);
    captureSave(
        task, new Draft(item, present.toSnapshot(), change.diskName, content, saveMillis, false));
  }

  /**
   * Ends the task's change with {@code draft}, and that of the file's old name if it has settled.
   */
  public void captureSave(PathTask task, Draft draft) {
    long generation = task.getChange().generation;
    PathTask source = renamePairs.findSettledSource(task);
    scanIndexedState(task, getRow(task.path), draft.snapshot());
    captureDraft(task, draft, source);
    if (source != null) {
      finishCapture(source);
    }
    finishCapture(task);
    LocalFile row = getRow(task.path);
    if (draft.isOutdated() || (row != null && row.isUnpublished())) {
      table.requireChange(task, generation);
    }
  }

  /** Captures {@code draft} although the disk has a later state, so the task's change goes on. */
  void captureOverwrittenSave(PathTask task, Draft draft) {
    LocalFile row = getRow(task.path);
    if (row != null && row.isPublished() && row.snapshot().hasContentOf(draft.snapshot())) {
      // A rebuild has matched the file since it was copied.
      releaseContent(draft.content());
    } else {
      captureDraft(task, draft, null);
    }
  }

  /** Runs {@link Step.CaptureDelete}. */
  public void captureDelete(PathTask task) {
    long timeMillis =
        new SaveTimes(context, table).estimateSaveMillis(task, getRow(task.path), null);
    RowCapture action = beginAction(timeMillis, task.path::equals);
    action.addDelete(task.path);
    addRecreations(action, task.path);
    commitAction(action, task.lane, task.getChange().generation, null, listNewNames(task));
    finishCapture(task);
  }

  /** Runs {@link Step.UpdateRow}. */
  public void updateRow(PathTask task, @Nullable LocalFile file) {
    LocalFile previous = getRow(task.path);
    DiskState diskState = task.getChange().getState();
    long generation = task.getChange().generation;
    boolean isIgnored =
        diskState instanceof DiskState.Present present
            && context.filter().classifyPath(task.path, present.isDirectory())
                == PathFilter.Verdict.IGNORED;
    if (isIgnored) {
      rebuild.scope().addIgnoredPath(task.path);
    } else if (file != null) {
      scanIndexedState(task, previous, file.snapshot());
    }
    RecreatedDirectories recreations = new RecreatedDirectories(context, table);
    if (file != null
        && recreations.isReplacedFile(
            context.index().getEntry(task.path), file.snapshot().stat())) {
      recreations.forgetAncestors(task.path);
    }
    table.setRow(task, file);
    if (previous != null
        && diskState instanceof DiskState.Absent
        && !context.writeAccess().isContinuousSince(generation)) {
      // No delete follows the queued edits of the file, so they would replace it everywhere.
      queue.getWithdrawals().withdrawFile(previous);
    }
    endChange(task);
    // The next read copies an unmatched save, in case it is overwritten before the rebuild ends.
    boolean needsRead =
        file != null
            && !isIgnored
            && (localRows.isUnmatched(task.path)
                ? previous == null && postdatesRebuild(context, file.snapshot().stat())
                : file.isUnpublished());
    if (needsRead) {
      table.requireChange(task, generation);
      task.getChange().hasCreatedRow = previous == null;
    }
    table.wakeTask(task);
  }

  /** Queues {@code draft} as an edit of {@code base} that no row shows, and returns its view. */
  PathView captureDetachedSave(String path, PathView base, Draft draft) {
    RowCapture action = beginDetachedAction(path, base, draft.saveMillis());
    action.getCapture().saveFile(path, draft.item(), base.getVersionDots(), null);
    // The save may be older than a wait that is in progress.
    commitAction(action, Lane.INTERACTIVE, Generations.OLDEST, draft.content(), List.of());
    return action.getView(path).selectVersions(action.getSavedDots());
  }

  private RowCapture beginDetachedAction(String path, PathView base, long saveMillis) {
    RowCapture action = beginAction(saveMillis, _ -> false);
    action.getTree().overrideView(path, base);
    for (String parent = PathKeys.getParent(path);
        !parent.isEmpty();
        parent = PathKeys.getParent(parent)) {
      Entry entry = context.index().getEntry(parent);
      if (entry.local() == null) {
        // A row for the missing directory would make its absence a delete.
        action.getTree().overrideView(parent, entry.view().selectDirectories());
      }
    }
    return action;
  }

  /**
   * Resolves the conflict at {@code entry}, which has no rows.
   *
   * @param kept null for an implied directory
   */
  public void captureUnsyncedChoice(Entry entry, @Nullable Version kept) {
    RowCapture action = beginAction(context.environment().clock().getWallMillis(), _ -> false);
    action.getTree().overrideView(entry.path(), entry.view());
    if (kept == null || kept.item() instanceof Item.Directory) {
      action.getCapture().removeFile(entry.path());
    } else {
      action
          .getCapture()
          .saveFile(entry.path(), kept.item(), entry.view().getVersionDots(), kept.node());
    }
    SavedContent content =
        kept == null || kept.item().getFileSize() == 0 ? null : SavedContent.ofStored(kept);
    commitAction(action, Lane.INTERACTIVE, context.getGeneration(), content, List.of());
  }

  /**
   * Renames the directory that the projection has at {@code sourcePath}. The local directories
   * {@code reusedPaths} at or below it are published as new ones.
   */
  public void captureProjectedRename(
      String sourcePath, String targetPath, List<String> reusedPaths) {
    FolderIndex index = context.index();
    RowCapture action = beginAction(context.environment().clock().getWallMillis(), _ -> false);
    List<Entry> descendants = index.listDescendants(sourcePath, "", Integer.MAX_VALUE);
    action.getTree().overrideView(sourcePath, index.getEntry(sourcePath).view());
    action.getTree().overrideView(targetPath, PathView.EMPTY);
    descendants.forEach(entry -> action.getTree().overrideView(entry.path(), entry.view()));
    DirectoryMove move = action.getCapture().beginDirectoryMove(sourcePath, targetPath);
    descendants.forEach(
        entry -> action.getCapture().keepDescendant(move, sourcePath, entry.path()));
    action.getCapture().finishDirectoryMove(move, sourcePath);
    commitAction(action, Lane.BULK, Generations.OLDEST);

    for (String path : reusedPaths) {
      LocalFile row = Objects.requireNonNull(index.getEntry(path).local());
      table.setRow(path, LocalFile.ofUnpublished(row.snapshot(), row.diskName()));
      table.requestRead(path, Lane.BULK, Generations.OLDEST);
    }
  }

  /**
   * Publishes the version of {@code copy}, the conflict copy at {@code path}, as a new file at its
   * owner's path. It is then in conflict with the owner again.
   */
  public void captureCopiedConflict(String path, LocalFile copy) {
    String ownerPath = copy.getOwnerPath(path);
    Version version = Objects.requireNonNull(copy.version());
    Permissions permissions =
        Permissions.of(
            version.item().permissions().bits() | copy.snapshot().stat().permissions().bits());
    RowCapture action = beginAction(context.environment().clock().getWallMillis(), _ -> false);
    action
        .getCapture()
        .createConflictCopy(ownerPath, version.withPermissions(permissions).item(), copy.view());
    PathView view = action.getView(ownerPath).selectVersions(action.getSavedDots());
    table.setRow(path, copy.withView(view, view.listVersions().getFirst()));
    commitAction(action, Lane.BULK, Generations.OLDEST);
    table.requestInstall(path, Lane.BULK, Generations.OLDEST);
  }

  /** See {@link RowTree} for {@code isActedOn}. No other action may begin before the commit. */
  public RowCapture beginAction(long timeMillis, Predicate<String> isActedOn) {
    RowTree tree = new RowTree(context.index(), isActedOn);
    return new RowCapture(
        tree,
        new Capture(
            tree,
            context.deviceName(),
            queue.getNextSequence(),
            timeMillis,
            context.environment().random()::nextLong));
  }

  /** Adds the {@link RecreatedDirectories} above {@code path}, whose change has settled. */
  void addRecreations(RowCapture action, String path) {
    List<String> directories = new RecreatedDirectories(context, table).takeAncestors(path);
    new AbsentChildren(context, this).listReplacements(directories).forEach(action::addReplacement);
    action.addRecreations(directories);
  }

  /** Stores the rows and the operations of an action that has no new content. */
  public void commitAction(RowCapture action, Lane lane, long generation) {
    commitAction(action, lane, generation, null, List.of());
  }

  private void commitAction(
      RowCapture action,
      Lane lane,
      long generation,
      @Nullable SavedContent content,
      List<Long> dependencies) {
    List<NodeOperation> operations =
        action.listOperations().stream().map(restoreRemovals::markOperation).toList();
    Map<String, @Nullable LocalFile> rowsByPath = action.computeRows();
    operations.forEach(operation -> SaveTrace.recordOperation(context, operation));
    rowsByPath.forEach((path, row) -> storeRow(path, row, lane, generation));
    UserAction queued = UserAction.of(operations, lane, generation).withDependencies(dependencies);
    if (action.getSavedDots().isEmpty()) {
      releaseContent(content);
    } else if (content != null) {
      queued = queued.withContent(content);
    }
    if (!operations.isEmpty()) {
      queue.addAction(queued);
    }
    for (String path : rowsByPath.keySet()) {
      if (!action.isSettled(path)) {
        requestIfUnsettled(path, lane);
      }
    }
    new AbsentChildren(context, this).moveChildren(action.listReplacements(), lane, generation);
  }

  void storeRow(String path, @Nullable LocalFile row, Lane lane, long generation) {
    LocalFile previous = getRow(path);
    PathTask task = table.findTask(path);
    if (task != null) {
      table.setRow(task, row);
      table.wakeTask(task);
    } else if (previous == null || previous.copy() != null) {
      table.setRow(path, row);
    } else {
      context.index().setLocal(path, row);
    }
    if (previous == null && row != null && row.isDirectory()) {
      scans.scanPath(path, lane, generation);
    }
  }

  private void captureDraft(PathTask task, Draft draft, @Nullable PathTask source) {
    SaveTrace.CAPTURED.recordStage(context, task.path);
    detachIfNameHasMoved(task.path);
    List<Long> dependencies = listNewNames(task);
    RowCapture action =
        beginAction(
            draft.saveMillis(),
            path -> path.equals(task.path) || (source != null && path.equals(source.path)));
    PathView parentView = task.getChange().parentView;
    if (parentView != null) {
      action
          .getTree()
          .overrideView(PathKeys.getParent(task.path), parentView.mapDots(queue::resolveDot));
    }
    LocalFile row = getRow(task.path);
    RecreatedDirectories recreations = new RecreatedDirectories(context, table);
    boolean isReplacedFile =
        recreations.isReplacedFile(context.index().getEntry(task.path), draft.snapshot().stat());
    if ((row == null || row.hasUnknownBase() || isReplacedFile)
        && context.hasElapsed(task.getChange().startNanos, DeleteRules.SETTLE_DELAY)) {
      addRecreations(action, task.path);
    }
    if (isReplacedFile) {
      recreations.forgetAncestors(task.path);
    }
    Save save = renameCandidates.describeSave(task, draft).inheritRestriction();
    if (source != null && hasMovedWithDirectory(source.path, save)) {
      action.addDelete(task.path);
      action.addFileMove(source.path, task.path, draft.diskName());
    } else {
      action.addSave(save);
      if (source != null) {
        action.addSourceDelete(source.path, save);
      }
    }
    commitAction(action, task.lane, task.getChange().generation, draft.content(), dependencies);
    if (!action.getSavedDots().isEmpty()) {
      renameCandidates.addCapturedTarget(
          task.path, draft.snapshot().stat(), queue.getNextSequence() - 1);
    }
  }

  /**
   * Returns whether {@code save} is the file of {@code sourcePath}, whose directory has replaced
   * another. Only the rename of an ancestor leaves the change time as it is.
   */
  private boolean hasMovedWithDirectory(String sourcePath, Save save) {
    Entry source = context.index().getEntry(sourcePath);
    FileStat stat = save.snapshot().stat();
    return save.isReplacement()
        && stat.changeNanos() != 0
        && PathKeys.getName(sourcePath).equals(PathKeys.getName(save.path()))
        && isSingleFile(source)
        && isSingleFile(context.index().getEntry(save.path()))
        && Objects.requireNonNull(source.local()).snapshot().matchesStat(stat)
        && source.local().snapshot().hasContentOf(save.snapshot());
  }

  private boolean isSingleFile(Entry entry) {
    LocalFile row = entry.getMain();
    return row != null
        && row.isPublished()
        && row.snapshot().isFile()
        && entry.copyPaths().isEmpty()
        && !RowCapture.isDuplicate(context.index(), entry.path(), row);
  }

  /**
   * Keeps a new file in the old directory of a merged rename, if it takes the name of one that has
   * already moved. Its user never had both, so they must not conflict.
   */
  private void detachIfNameHasMoved(String path) {
    FolderIndex index = context.index();
    String parent = PathKeys.getParent(path);
    String target = parent.isEmpty() || getRow(path) != null ? null : index.findTarget(parent);
    if (target == null || getRow(PathKeys.joinPath(target, PathKeys.getName(path))) == null) {
      return;
    }
    while (!parent.isEmpty() && index.findTarget(parent) != null) {
      index.setLocal(parent, Objects.requireNonNull(getRow(parent)).withoutVersion());
      parent = PathKeys.getParent(parent);
    }
  }

  /** Returns the operations that have given the task's former file another name. */
  private List<Long> listNewNames(PathTask task) {
    return renameCandidates.listCapturedTargets(context.index().getEntry(task.path));
  }

  private void finishCapture(PathTask task) {
    task.sealedLane = task.lane;
    restoreDetector.observeEdit(task.path);
    endChange(task);
    table.finishStep(task);
  }

  private void releaseContent(@Nullable SavedContent content) {
    if (content != null) {
      queue.releaseContent(content);
    }
  }

  private @Nullable LocalFile getRow(String path) {
    return context.index().getEntry(path).local();
  }

  /**
   * Queues the private file {@code privatePath} as an edit of {@code base}, and returns its view.
   */
  public PathView addDisplacedSave(
      String path, String privatePath, Snapshot snapshot, PathView base) {
    Draft draft = Draft.ofPrivateFile(path, privatePath, snapshot, snapshot.stat().permissions());
    return captureDetachedSave(path, base, draft);
  }

  /** Queues the stored content of {@code version} as a new file that no row shows. */
  public void captureStoredVersion(String path, Version version, long saveMillis) {
    Item item = version.item();
    SavedContent content = item.getFileSize() == 0 ? null : SavedContent.ofStored(version);
    RowCapture action = beginDetachedAction(path, PathView.EMPTY, saveMillis);
    action.getCapture().createConflictCopy(path, item, PathView.EMPTY);
    commitAction(action, Lane.INTERACTIVE, Generations.OLDEST, content, List.of());
  }

  /** Ends the task's local change, once the index describes what was read. */
  private void endChange(PathTask task) {
    renamePairs.splitPair(task);
    renameCandidates.removeTask(task);
    if (!localRows.isUnmatched(task.path)) {
      queue.endChange(task.path);
    }
    task.saveReadNanos = null;
    task.absentSinceNanos = null;
    task.change = null;
    task.changeEndNanos = context.getMonotonicNanos();
    task.install.name = InstallFacts.Name.FREE;

    table.repeatScan(task);
    table.wakeDependents(task.path);
    requestIfUnsettled(task.path, task.lane);
  }

  private void requestIfUnsettled(String path, Lane lane) {
    if (plans.needsTask(context.index().getEntry(path))) {
      table.requestInstall(path, lane, context.getGeneration());
    }
  }

  /** Schedules the scan that a state needs after a read has indexed it, if it needs one. */
  private void scanIndexedState(PathTask task, @Nullable LocalFile previous, Snapshot snapshot) {
    if ((snapshot.isDirectory()
            && (previous == null || !previous.isDirectory() || previous.isRemoved()))
        || !context.index().isLocalDirectory(PathKeys.getParent(task.path))) {
      scans.scanPath(task.path, task.lane, task.getChange().generation);
    } else if (snapshot.isRacy()) {
      scans.scanAfterTick(task.path, task.lane, snapshot);
    }
  }

  /** A restore tool gives its files a new change time, but their old modification time. */
  static boolean postdatesRebuild(FolderContext context, FileStat stat) {
    long writeMillis =
        TimeUnit.NANOSECONDS.toMillis(Math.min(stat.modifiedNanos(), stat.getLastChangeNanos()));
    // A time in the future is from before a step of the clock.
    return stat.type() == FileStat.Type.FILE
        && writeMillis > context.index().getMetadata().getRebuildStartMillis()
        && writeMillis <= context.environment().clock().getWallMillis();
  }
}
