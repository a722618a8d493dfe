package no.flette.device.engine;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import no.flette.core.Capture;
import no.flette.core.Content;
import no.flette.core.DirectoryMove;
import no.flette.core.Dot;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.NodeOperation;
import no.flette.core.PathKeys;
import no.flette.core.PathView;
import no.flette.core.Permissions;
import no.flette.core.Version;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.device.index.RowCapture;
import no.flette.device.index.RowTree;
import no.flette.device.index.Save;
import no.flette.device.queue.Draft;
import no.flette.device.queue.SavedContent;
import no.flette.device.queue.UserAction;
import no.flette.device.reconcile.DeleteRules;
import no.flette.device.reconcile.DiskState;
import no.flette.device.reconcile.Step;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.device.work.SaveTrace;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * Turns detected changes into queued operations. The operations and the rows that have applied them
 * are written in one task of the event loop, and so in one transaction.
 */
record CaptureSteps(EngineState state) {

  /** Runs {@link Step.CaptureSave}. */
  void captureKnownContent(PathTask task, DiskState.Present present) {
    LocalChange change = task.getChange();
    LocalFile row = getRow(task.path);
    LocalFile origin = change.renamedFrom == null ? row : change.renamedFrom.file();
    FileStat stat = present.stat();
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
    long saveMillis = SaveTimes.estimateSaveMillis(state, task, row, stat);
    captureSave(
        task, new Draft(item, present.toSnapshot(), change.diskName, content, saveMillis, false));
  }

  /**
   * Ends the task's change with {@code draft}, and that of the file's old name if it has settled.
   */
  void captureSave(PathTask task, Draft draft) {
    long generation = task.getChange().generation;
    PathTask source = state.getRenamePairs().findSettledSource(task);
    state.scanIndexedState(task, getRow(task.path), draft.snapshot());
    captureDraft(task, draft, source);
    if (source != null) {
      endChange(source);
    }
    endChange(task);
    LocalFile row = getRow(task.path);
    if (draft.isOutdated() || (row != null && row.isUnpublished())) {
      state.table().requireChange(task, generation);
    }
  }

  /** Captures {@code draft} although the disk has a later state, so the task's change goes on. */
  void captureOverwrittenSave(PathTask task, Draft draft) {
    LocalFile row = getRow(task.path);
    if (row != null && row.isPublished() && row.snapshot().hasContentOf(draft.snapshot())) {
      // A rebuild has matched the file since it was copied.
      releaseContent(draft.content());
    } else {
      Dot dot =
          row != null
                  && state.isUnmatched(task.path)
                  && !state.context().locklessTypes().matchesPath(task.path)
              ? state.rebuild().matcher().findRecordedBase(task.path, row)
              : null;
      if (row != null && dot != null) {
        // An offline rebuild cannot match the file that this save has replaced.
        state
            .table()
            .setRow(task, LocalFile.ofReplacedDot(task.path, dot, row.snapshot(), row.diskName()));
      }
      captureDraft(task, draft, null);
    }
  }

  /** Runs {@link Step.CaptureDelete}. */
  void captureDelete(PathTask task) {
    long timeMillis = SaveTimes.estimateSaveMillis(state, task, getRow(task.path), null);
    RowCapture action = beginAction(timeMillis, task.path::equals);
    action.addDelete(task.path);
    addRecreations(action, task.path);
    commitAction(action, task.lane, task.getChange().generation, null, listNewNames(task));
    endChange(task);
  }

  /** Runs {@link Step.UpdateRow}. */
  void updateRow(PathTask task, @Nullable LocalFile file) {
    LocalFile previous = getRow(task.path);
    DiskState diskState = task.getChange().getState();
    long generation = task.getChange().generation;
    boolean isIgnored =
        diskState instanceof DiskState.Present present
            && state.context().filter().classifyPath(task.path, present.isDirectory())
                == PathFilter.Verdict.IGNORED;
    if (isIgnored) {
      state.rebuild().scope().addIgnoredPath(task.path);
    } else if (file != null) {
      state.scanIndexedState(task, previous, file.snapshot());
    }
    state.table().setRow(task, file);
    if (previous != null
        && diskState instanceof DiskState.Absent
        && !state.context().writeAccess().isContinuousSince(generation)) {
      // No delete follows the queued edits of the file, so they would replace it everywhere.
      for (FileId node : previous.listNodes()) {
        state.queue().getWithdrawals().withdrawNode(node);
      }
    }
    state.endChange(task);
    // The next read copies an unmatched save, in case it is overwritten before the rebuild ends.
    boolean needsRead =
        file != null
            && !isIgnored
            && (state.isUnmatched(task.path)
                ? previous == null
                    && FactReader.postdatesRebuild(state.context(), file.snapshot().stat())
                : file.isUnpublished());
    if (needsRead) {
      state.table().requireChange(task, generation);
    }
    state.table().wakeTask(task);
  }

  /** Queues {@code draft} as an edit of {@code base} that no row shows, and returns its view. */
  PathView captureDetachedSave(String path, PathView base, Draft draft) {
    RowCapture action = beginAction(draft.saveMillis(), _ -> false);
    action.getTree().overrideView(path, base);
    for (String parent = PathKeys.getParent(path);
        !parent.isEmpty();
        parent = PathKeys.getParent(parent)) {
      Entry entry = state.context().index().getEntry(parent);
      if (entry.local() == null) {
        // A row for the missing directory would make its absence a delete.
        action.getTree().overrideView(parent, entry.view().selectDirectories());
      }
    }
    action.getCapture().saveFile(path, draft.item(), base.getVersionDots(), null);
    // The save may be older than a wait that is in progress.
    commitAction(action, Lane.INTERACTIVE, Generations.OLDEST, draft.content(), List.of());
    return action.getView(path).selectVersions(action.getSavedDots());
  }

  /**
   * Resolves the conflict at {@code entry}, which has no rows.
   *
   * @param kept null for an implied directory
   */
  void captureUnsyncedChoice(Entry entry, @Nullable Version kept) {
    FolderContext context = state.context();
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

  /** Renames the directory that the projection has at {@code sourcePath}, and changes no row. */
  void captureProjectedRename(String sourcePath, String targetPath) {
    FolderIndex index = state.context().index();
    RowCapture action =
        beginAction(state.context().environment().clock().getWallMillis(), _ -> false);
    List<Entry> descendants = index.listDescendants(sourcePath, "", Integer.MAX_VALUE);
    action.getTree().overrideView(sourcePath, index.getEntry(sourcePath).view());
    action.getTree().overrideView(targetPath, PathView.EMPTY);
    descendants.forEach(entry -> action.getTree().overrideView(entry.path(), entry.view()));
    DirectoryMove move = action.getCapture().beginDirectoryMove(sourcePath, targetPath);
    descendants.forEach(
        entry -> action.getCapture().keepDescendant(move, sourcePath, entry.path()));
    action.getCapture().finishDirectoryMove(move, sourcePath);
    commitAction(action, Lane.BULK, Generations.OLDEST);
  }

  /** See {@link RowTree} for {@code isActedOn}. No other action may begin before the commit. */
  RowCapture beginAction(long timeMillis, Predicate<String> isActedOn) {
    FolderContext context = state.context();
    RowTree tree = new RowTree(context.index(), isActedOn);
    return new RowCapture(
        tree,
        new Capture(
            tree,
            context.deviceName(),
            state.queue().getNextSequence(),
            timeMillis,
            context.environment().random()::nextLong));
  }

  /** Adds the {@link RecreatedDirectories} above {@code path}, whose change has settled. */
  void addRecreations(RowCapture action, String path) {
    action.addRecreations(new RecreatedDirectories(state.context()).takeAncestors(path));
  }

  /** Stores the rows and the operations of an action that has no new content. */
  void commitAction(RowCapture action, Lane lane, long generation) {
    commitAction(action, lane, generation, null, List.of());
  }

  private void commitAction(
      RowCapture action,
      Lane lane,
      long generation,
      @Nullable SavedContent content,
      List<Long> dependencies) {
    List<NodeOperation> operations =
        action.listOperations().stream().map(state.restoreRemovals()::markOperation).toList();
    Map<String, @Nullable LocalFile> rowsByPath = action.computeRows();
    operations.forEach(operation -> SaveTrace.recordOperation(state.context(), operation));
    rowsByPath.forEach((path, row) -> storeRow(path, row, lane, generation));
    UserAction queued = UserAction.of(operations, lane, generation).withDependencies(dependencies);
    if (action.getSavedDots().isEmpty()) {
      releaseContent(content);
    } else if (content != null) {
      queued = queued.withContent(content);
    }
    if (!operations.isEmpty()) {
      state.queue().addAction(queued);
    }
    rowsByPath.keySet().forEach(path -> state.requestIfUnsettled(path, lane));
  }

  private void storeRow(String path, @Nullable LocalFile row, Lane lane, long generation) {
    LocalFile previous = getRow(path);
    PathTask task = state.table().findTask(path);
    if (task != null) {
      state.table().setRow(task, row);
      state.table().wakeTask(task);
    } else if (previous == null || previous.copy() != null) {
      state.table().setRow(path, row);
    } else {
      state.context().index().setLocal(path, row);
    }
    if (previous == null && row != null && row.isDirectory()) {
      state.scans().scanPath(path, lane, generation);
    }
  }

  private void captureDraft(PathTask task, Draft draft, @Nullable PathTask source) {
    SaveTrace.CAPTURED.recordStage(state.context(), task.path);
    detachIfNameHasMoved(task.path);
    List<Long> dependencies = listNewNames(task);
    Save save =
        state
            .renameCandidates()
            .describeSave(task, draft.item(), draft.snapshot(), draft.diskName());
    RowCapture action =
        beginAction(
            draft.saveMillis(),
            path -> path.equals(task.path) || (source != null && path.equals(source.path)));
    LocalFile row = getRow(task.path);
    if ((row == null || row.hasUnknownBase())
        && state.context().hasElapsed(task.getChange().startNanos, DeleteRules.SETTLE_DELAY)) {
      addRecreations(action, task.path);
    }
    action.addSave(save);
    if (source != null) {
      action.addSourceDelete(source.path, save);
    }
    commitAction(action, task.lane, task.getChange().generation, draft.content(), dependencies);
    if (!action.getSavedDots().isEmpty()
        && (save.source() != null || task.getChange().mayBeRenamed)) {
      state
          .renameCandidates()
          .addCapturedTarget(
              task.path, draft.snapshot().stat(), state.queue().getNextSequence() - 1);
    }
  }

  /**
   * Keeps a new file in the old directory of a merged rename, if it takes the name of one that has
   * already moved. Its user never had both, so they must not conflict.
   */
  private void detachIfNameHasMoved(String path) {
    FolderIndex index = state.context().index();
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
    return state
        .renameCandidates()
        .listCapturedTargets(state.context().index().getEntry(task.path));
  }

  private void endChange(PathTask task) {
    task.sealedLane = task.lane;
    state.restoreDetector().observeEdit(task.path);
    state.endChange(task);
    state.table().finishStep(task);
  }

  private void releaseContent(@Nullable SavedContent content) {
    if (content != null) {
      state.queue().releaseContent(content);
    }
  }

  private @Nullable LocalFile getRow(String path) {
    return state.context().index().getEntry(path).local();
  }
}
