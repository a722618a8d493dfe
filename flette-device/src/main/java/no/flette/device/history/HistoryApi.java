package no.flette.device.history;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import no.flette.platform.fs.FileSystem;
import org.jspecify.annotations.Nullable;

/**
 * The history of one folder. Call on the device's event loop. Paths are relative to the folder
 * root, which is the empty string.
 */
public interface HistoryApi {
  int MAX_HISTORY_LIMIT = 100_000;

  /**
   * The retained changes at and below a path, newest first.
   *
   * @param omittedCount older changes that exceed the limit
   * @param isPartial whether changes may be missing, for the reasons in {@code problems}
   */
  record History(
      String folder,
      String path,
      List<HistoryEntry> versions,
      long omittedCount,
      boolean isPartial,
      List<String> problems) {}

  /**
   * A version, a move or a delete.
   *
   * @param path the path of the file on {@code device}, after this change
   * @param sourcePath the path before a move
   * @param currentPath where the file is now, or would be if it were not deleted
   * @param originalDevice who first saved this content, if {@code device} kept or restored it
   * @param timeMillis when {@code device} published it
   * @param kind {@code file}, {@code directory}, {@code symlink}, {@code move} or {@code delete}
   * @param modifiedMillis a file's modification time
   * @param servers the numbers of the servers that hold it
   */
  record HistoryEntry(
      String version,
      String path,
      @Nullable String sourcePath,
      String currentPath,
      String device,
      @Nullable String originalDevice,
      long timeMillis,
      String kind,
      long size,
      @Nullable Long modifiedMillis,
      boolean isLive,
      List<Integer> servers) {}

  /** Selects what to restore. */
  sealed interface Source {
    default boolean isMissingOnly() {
      return false;
    }

    default boolean removesNewPaths() {
      return false;
    }

    default boolean isDryRun() {
      return false;
    }

    default void requireOutputSupport() throws IOException {
      if (isDryRun() || removesNewPaths()) {
        throw new IOException("a restore to an output has no dry run, and removes nothing");
      }
    }
  }

  /**
   * What the milestone with the name or ID {@code selector} has. The flags are as in {@link Time}.
   */
  record MilestoneName(
      String selector, boolean isMissingOnly, boolean removesNewPaths, boolean isDryRun)
      implements Source {
    public MilestoneName(String selector) {
      this(selector, false, false, false);
    }
  }

  /** One version, by the ID that {@link HistoryEntry#version} shows. */
  record VersionId(String id) implements Source {}

  /**
   * Everything that was at and below the path at one time.
   *
   * @param isMissingOnly whether paths that exist now are left as they are
   * @param allowsPartialView whether to continue although changes may be missing from the history
   * @param removesNewPaths whether paths that did not exist then are deleted
   * @param isDryRun whether the changes are only listed
   */
  record Time(
      long timeMillis,
      boolean isMissingOnly,
      boolean allowsPartialView,
      boolean removesNewPaths,
      boolean isDryRun)
      implements Source {
    public Time(long timeMillis, boolean isMissingOnly, boolean allowsPartialView) {
      this(timeMillis, isMissingOnly, allowsPartialView, false, false);
    }
  }

  /** The new entry {@code name} in {@code directory}. */
  record Output(FileSystem directory, String name) {}

  /**
   * The progress of a restore, in paths. The total is 0 while the history is being read.
   *
   * @param skipped the first of the {@code skippedCount} paths that could not be restored
   * @param planned the first changes that a dry run found, once it is done
   * @param error why the restore as a whole stopped
   */
  record RestoreStatus(
      String id,
      boolean isDone,
      long totalCount,
      long restoredCount,
      long removedCount,
      long unchangedCount,
      long skippedCount,
      List<SkippedPath> skipped,
      List<PlannedChange> planned,
      List<String> warnings,
      @Nullable String error) {}

  /** A path that a restore would write or remove. */
  record PlannedChange(String path, boolean isRemoval) {}

  /** A path that a restore left as it was. */
  record SkippedPath(String path, String reason) {}

  /** A restore that continues until it is done or the device stops. */
  interface Restore {
    RestoreStatus getStatus();

    /** Completes when the restored files are durable and queued for publishing. Never fails. */
    CompletableFuture<RestoreStatus> awaitCompletion();
  }

  /** The undo of one device's changes. It continues until it is done or this device stops. */
  interface Undo {
    UndoStatus getStatus();

    /** Completes when its changes are durable and queued for publishing. Never fails. */
    CompletableFuture<UndoStatus> awaitCompletion();
  }

  /**
   * Many deletes by one device in quick succession, all at or below {@code directory}.
   *
   * @param deleteCount the number of deleted files
   * @param returnedCount how many of them exist again
   * @param restoreTimeMillis the last time before the first delete
   * @param isRestore whether a restore to an earlier time removed the files, because they were
   *     newer
   */
  record MassDelete(
      String folder,
      String directory,
      String device,
      long deleteCount,
      long returnedCount,
      long restoreTimeMillis,
      boolean isRestore) {}

  /** A child of a mass delete's directory, with the number of its files that are still deleted. */
  record DeletedTree(String name, boolean isDirectory, long fileCount) {}

  /**
   * What an undo would restore. The trees have the first of the {@code fileCount} files.
   *
   * @param unselectedPaths where further files were deleted, which this device does not sync
   */
  record UndoPreview(long fileCount, List<DeletedTree> trees, List<String> unselectedPaths) {}

  /** The present time on the clock of the history, which is that of the servers. */
  record HistoryTime(long timeMillis) {}

  CompletableFuture<HistoryTime> readTime();

  /** Previews the undo of the mass delete with {@code restoreTimeMillis}. */
  CompletableFuture<UndoPreview> previewUndo(long restoreTimeMillis) throws IOException;

  /** Restores what a mass delete removed, except the trees with {@code omittedNames}. */
  Restore startUndo(long restoreTimeMillis, Set<String> omittedNames) throws IOException;

  /** Ends the notice of a mass delete on this device. */
  void dismissMassDelete(long restoreTimeMillis);

  /** Reads at most {@code limit} changes from the grid. The caller may cancel the future. */
  CompletableFuture<History> readHistory(String path, int limit) throws IOException;

  /** Reads the first {@code limit} rows of a new listing. The caller may cancel the future. */
  CompletableFuture<ChangePage> readChanges(ChangeQuery query, int limit) throws IOException;

  /** Continues a listing at a {@link ChangePage#nextCursor}. The caller may cancel the future. */
  CompletableFuture<ChangePage> readMoreChanges(String cursor, int limit) throws IOException;

  /** Starts a restore into the working copy or, if it is not null, into {@code output}. */
  Restore startRestore(String path, Source source, @Nullable Output output) throws IOException;

  /**
   * Starts the restore of the dry run {@code previewId}. It skips each change that was not listed.
   */
  Restore confirmRestore(String previewId) throws IOException;

  /** Returns a running or recent restore. */
  Restore getRestore(String id) throws IOException;

  /** Starts to revert the changes that {@code device} made from {@code sinceMillis} on. */
  Undo startDeviceUndo(String device, long sinceMillis, boolean isDryRun) throws IOException;

  /**
   * Starts the undo that the dry run {@code previewId} has listed. It leaves the device's later
   * changes, and fails without a change if the list is no longer true.
   */
  Undo confirmDeviceUndo(String previewId) throws IOException;

  /** Returns the running or last undo of a device's changes, if it has {@code id}. */
  Undo getDeviceUndo(String id) throws IOException;
}
