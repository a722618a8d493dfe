package no.flette.device.engine;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import no.flette.core.FileId;
import no.flette.core.FileMove;
import no.flette.core.FileState;
import no.flette.core.Item;
import no.flette.core.MoveRules;
import no.flette.core.PathKeys;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.device.index.MergedMoves;
import no.flette.device.index.VacatedPaths;
import no.flette.device.publish.Draft;
import no.flette.device.reconcile.DiskState;
import no.flette.device.reconcile.HeuristicDelay;
import no.flette.device.reconcile.RebuildPhase;
import no.flette.device.reconcile.Step;
import no.flette.device.reconcile.WaitCondition;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link FollowUps} of all devices away from the new entries that must stay at a vacated
 * path. Only the author knows which those are, so it publishes a directory there before the entry.
 */
record ReusedDirectories(EngineState state, FolderIndex index) {
  static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** An entry that changed no later than this after the merge of a rename is concurrent with it. */
  private static final long MAX_CONCURRENT_MILLIS = 1000;

  /** Returns the wait of a stored change, and of its rename's other half, for a directory. */
  Step.@Nullable Wait prepareSeal(PathTask task) {
    if (state
            .context()
            .getElapsed(task.getChange().getStateStartNanos())
            .compareTo(HeuristicDelay.MAX_DELAY)
        >= 0) {
      return null;
    }
    return Stream.concat(Stream.of(task), Stream.ofNullable(task.getChange().partner))
            .allMatch(this::tryPrepareDraft)
        ? null
        : new Step.Wait(WaitCondition.SETTLING, POLL_INTERVAL);
  }

  private boolean tryPrepareDraft(PathTask task) {
    Draft draft = Objects.requireNonNull(task.getChange().draft);
    LocalFile row = index.getEntry(task.path).local();
    return draft.snapshot() == null
        || draft.findDisplacedBase() != null
        || (row != null && !row.hasUnknownBase())
        || (tryClaimAncestors(task.path, draft.snapshot().stat(), task.getChange().generation)
            && !awaitsAncestor(task.path));
  }

  /**
   * Makes the ancestors of the new entry {@code path} new directories, unless it is to follow their
   * rename. Returns false if a step in progress owns the row of one.
   */
  boolean tryClaimAncestors(String path, FileStat stat, long generation) {
    List<String> ancestors = listVersionlessAncestors(path);
    if (ancestors.stream().noneMatch(ancestor -> isReused(ancestor, path, stat))) {
      return true;
    }
    boolean isIdle = true;
    for (String ancestor : ancestors) {
      LocalFile row = index.getEntry(ancestor).getMain();
      PathTask task = state.table().findTask(ancestor);
      if (row == null || !row.isDirectory() || row.isRemoved() || isNewDirectory(row)) {
        continue;
      }
      if (task != null
          && (task.status == PathTask.Status.RUNNING || task.status == PathTask.Status.SWAPPING)) {
        isIdle = false;
      } else {
        markNew(ancestor, row, generation);
      }
    }
    return isIdle;
  }

  /**
   * Makes the directory at the source of a user's {@code move} a new one, if its row still shows
   * {@code id}. A rebuild has then matched it by its name before it recovered the move, unless the
   * rebuild has created it.
   */
  void separateSource(FileId id, FileMove move, long generation) {
    String path = move.sourcePath();
    LocalFile row = move.shownDots().isEmpty() ? null : index.getEntry(path).getMain();
    if (row != null
        && row.isDirectory()
        && !row.isRemoved()
        && row.version() != null
        && row.version().getFileId(path).equals(id)
        && !state.rebuild().createdDirectories().containsPath(path)
        && !state.table().isSwapping(path)) {
      markNew(path, row, generation);
    }
  }

  /** A directory that replaces a file is new too, and its base is that file's pending delete. */
  private static boolean isNewDirectory(LocalFile row) {
    return row.hasUnknownBase()
        || (row.version() != null && !(row.version().item() instanceof Item.Directory));
  }

  private void markNew(String path, LocalFile directory, long generation) {
    state
        .table()
        .setRow(
            state.table().requestRead(path, Lane.INTERACTIVE, generation),
            LocalFile.ofUnpublished(directory.snapshot(), directory.diskName()));
  }

  /** Returns whether a new directory above {@code path} is about to be published first. */
  boolean awaitsAncestor(String path) {
    List<String> ancestors = listVersionlessAncestors(path);
    if (ancestors.stream()
        .map(index.getMoves().vacatedPaths()::findDirectory)
        .allMatch(Objects::isNull)) {
      return false;
    }
    state.restoreDetector().addUsedDirectories(path);
    boolean isPending = false;
    for (String ancestor : ancestors) {
      Entry entry = index.getEntry(ancestor);
      PathTask task = state.table().findTask(ancestor);
      LocalFile row = entry.local();
      // After a row move, a spooled save can precede the read that indexes the new directory.
      if (task != null
          && task.change != null
          && (row == null
              ? task.change.getState() instanceof DiskState.Suspected
              : row.isDirectory() && isNewDirectory(row))) {
        // The directory may itself wait for the moves or, if it was removed, for this entry.
        if (task.isStalled()
            || task.isWaitingFor(WaitCondition.CHILD_CHANGES)
            || new PublishView(state, task, entry).hasUnpublishedMove()) {
          return false;
        }
        isPending = true;
      }
    }
    return isPending;
  }

  /**
   * Returns whether the author of {@code stat}, at {@code entryPath}, saw the rename of its
   * ancestor {@code path}, or used another directory.
   */
  private boolean isReused(String path, String entryPath, FileStat stat) {
    VacatedPaths.Vacancy vacancy = index.getMoves().vacatedPaths().findVacancy(path);
    FileState moved = vacancy == null ? null : index.findFile(vacancy.directoryId());
    LocalFile row = index.getEntry(path).getMain();
    if (vacancy == null
        || moved == null
        || row == null
        || state.rebuild().scope().getPhase(path) != RebuildPhase.DONE) {
      return false;
    }
    if (row.version() != null) {
      FileState shown = index.findFile(row.version().getFileId(path));
      if (shown == null
          || !shown.getPath().equals(moved.getPath())
          || wasRenamedByUser(shown, path)) {
        return true;
      }
    }
    long changeMillis = TimeUnit.NANOSECONDS.toMillis(stat.getLastChangeNanos());
    if (changeMillis >= vacancy.mergeMillis()
        && followsInstalledMove(
            entryPath, stat, PathKeys.replacePrefix(entryPath, path, moved.getPath()))) {
      return true;
    }
    return changeMillis > vacancy.mergeMillis() + MAX_CONCURRENT_MILLIS
        && (index.isLocalDirectory(moved.getPath())
            || !state.plans().needsTask(index.getEntry(moved.getPath())));
  }

  /**
   * Returns whether the entry with {@code stat} took {@code path} after an install had moved the
   * previous file to {@code targetPath}. A follow-up would put it in conflict with that file (P2).
   */
  private boolean followsInstalledMove(String path, FileStat stat, String targetPath) {
    LocalFile row = index.getEntry(targetPath).getMain();
    FileState previous = new MergedMoves(index).findShownFile(targetPath);
    return row != null
        && !row.isDirectory()
        && previous != null
        && previous.listLocations().stream()
            .anyMatch(location -> FileState.getMove(location).sourcePath().equals(path))
        && stat.changeNanos() != 0
        && stat.changeNanos() >= row.snapshot().stat().changeNanos();
  }

  /**
   * What is at {@code path} is then another directory, which a rebuild has matched by its name. A
   * later rename with this device's name that has left the row there is that of a clone.
   */
  private boolean wasRenamedByUser(FileState directory, String path) {
    return directory.listLocations().stream()
        .filter(location -> location.author().equals(state.context().deviceName()))
        .filter(location -> location.timeMillis() < index.getMetadata().getRebuildStartMillis())
        .map(FileState::getMove)
        .anyMatch(move -> move.sourcePath().equals(path) && !move.shownDots().isEmpty());
  }

  /** Returns the ancestors below the nearest live directory, which a follow-up would look up. */
  private List<String> listVersionlessAncestors(String path) {
    List<String> ancestors = new ArrayList<>();
    for (String ancestor = PathKeys.getParent(path);
        !MoveRules.hasDirectory(index, ancestor);
        ancestor = PathKeys.getParent(ancestor)) {
      ancestors.add(ancestor);
    }
    return ancestors;
  }
}
