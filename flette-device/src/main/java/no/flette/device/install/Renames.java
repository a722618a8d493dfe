package no.flette.device.install;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.LogRecord;
import no.flette.core.Segment;
import no.flette.core.Version;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.device.index.Snapshot;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * Orders the two tasks of a rename, so that the new path gets its content without a download.
 *
 * <p>Normally the file moves. The old path is removed like any other, which puts the file into the
 * private area and verifies it there (I8). That file then becomes the new path's staged file. Both
 * steps are ordinary intents, so a crash between them costs only a download.
 *
 * <p>If the old file must stay for now, or the new version differs from it, the new path copies
 * from it and the removal waits for that. See journal/bulk-throughput.md.
 */
final class Renames {
  private final FolderIndex index;
  private final TaskTable tasks;

  Renames(FolderIndex index, TaskTable tasks) {
    this.index = index;
    this.tasks = tasks;
  }

  /** Pairs the files that a merged segment removes with those that it adds, by content. */
  void linkTasks(Segment segment) {
    Map<Hash, Deque<Task>> sourcesByHash = findSources(segment);
    if (sourcesByHash.isEmpty()) {
      return;
    }
    for (LogRecord record : segment.records()) {
      Deque<Task> sources =
          record.item() instanceof Item.File file ? sourcesByHash.get(file.content().hash()) : null;
      Task target = sources == null ? null : tasks.findTask(record.path());
      if (sources != null && target != null && !index.isLocalDirectory(target.path)) {
        // The last source also serves any further targets, which copy it.
        Task source = sources.size() > 1 ? sources.remove() : sources.element();
        boolean canMove = source.state == Task.State.QUEUED && source.renameTarget == null;
        cancelMove(source);
        source.moveTarget = canMove ? target : null;
        source.renameTarget = target.path;
        target.renameSource = source.path;
      }
    }
  }

  /** Returns true, and makes {@code target} wait, if its file is about to be moved to it. */
  boolean awaitSource(Task target) {
    Task source = target.renameSource == null ? null : tasks.findTask(target.renameSource);
    if (source == null || !target.equals(source.moveTarget)) {
      return false;
    }
    if (target.lane == Lane.INTERACTIVE && source.lane == Lane.BULK) {
      source.moveTarget = null;
      return false;
    }
    tasks.awaitTask(target, source);
    return true;
  }

  /** Returns true, and makes {@code source} wait, if its file must be copied before it goes. */
  boolean awaitTarget(Task source) {
    Task target = source.renameTarget == null ? null : tasks.findTask(source.renameTarget);
    source.renameTarget = null;
    if (target == null && source.moveTarget == null) {
      return false;
    }
    Entry entry = index.getEntry(source.path);
    if (!entry.isLive() && findMovedVersion(source, entry.getMain()) != null) {
      return false;
    }
    cancelMove(source);
    if (target == null || target.token == null || entry.isLive()) {
      return false;
    }
    tasks.awaitTask(source, target);
    return true;
  }

  /** Returns the move that {@code operation} of {@code source} starts, if it starts one. */
  InstallJob.@Nullable Move createMove(Task source, Operation operation) {
    LocalFile removed = operation.previous();
    if (source.moveTarget == null
        || removed == null
        || operation.target() != null
        || !operation.path().equals(source.path)) {
      return null;
    }
    return new InstallJob.Move() {
      @Override
      public boolean offerFile(SwapExecutor.Displaced displaced) {
        return stageFile(source, removed, displaced);
      }

      @Override
      public void abortMove() {
        cancelMove(source);
      }
    };
  }

  /** Ends the wait of the task, if any, that expects the file of {@code source}. */
  void cancelMove(Task source) {
    Task target = source.moveTarget;
    if (target != null) {
      source.moveTarget = null;
      tasks.wakeTask(target);
    }
  }

  /**
   * Makes {@code displaced}, which has the content of {@code removed}, the target's staged file.
   */
  private boolean stageFile(Task source, LocalFile removed, SwapExecutor.Displaced displaced) {
    Task target = source.moveTarget;
    Version version = findMovedVersion(source, removed);
    FileStat expected = removed.snapshot().stat();
    FileStat actual = displaced.snapshot().stat();
    if (target == null
        || version == null
        || actual.modifiedNanos() != expected.modifiedNanos()
        || !expected.permissions().matchesRecorded(actual.permissions())) {
      return false;
    }
    target.staged =
        new InstallJob.StagedFile(
            displaced.path(),
            version.dot(),
            new Snapshot(actual, removed.snapshot().hash(), false),
            false);
    return true;
  }

  private Map<Hash, Deque<Task>> findSources(Segment segment) {
    Map<Hash, Deque<Task>> sourcesByHash = new HashMap<>();
    for (LogRecord record : segment.records()) {
      Task task = record.item() == null ? tasks.findTask(record.path()) : null;
      if (task == null) {
        continue;
      }
      Entry entry = index.getEntry(task.path);
      LocalFile main = entry.getMain();
      if (main != null && main.snapshot().isFile() && !entry.isLive()) {
        sourcesByHash.computeIfAbsent(main.snapshot().hash(), _ -> new ArrayDeque<>(1)).add(task);
      }
    }
    return sourcesByHash;
  }

  /** Returns the version that {@code file} can show at the target of {@code source}, if any. */
  private @Nullable Version findMovedVersion(Task source, @Nullable LocalFile file) {
    Task target = source.moveTarget;
    if (file == null
        || target == null
        || !target.equals(tasks.findTask(target.path))
        || target.state == Task.State.RUNNING
        || target.staged != null) {
      return null;
    }
    Entry entry = index.getEntry(target.path);
    for (Version version : entry.getLive()) {
      // An exchange would leave the replaced file under a private name that is the old path's.
      if (entry.local() == null && Operation.showsItem(file, version.item())) {
        return version;
      }
    }
    return null;
  }
}
