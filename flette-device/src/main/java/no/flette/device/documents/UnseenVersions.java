package no.flette.device.documents;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import no.flette.core.PathKeys;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.reconcile.DiskState;
import no.flette.device.task.PathTable;
import no.flette.device.task.PathTask;
import no.flette.device.work.FolderContext;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileStat;

/**
 * Makes the next save at a path concurrent with the installed version. The mount requests that
 * before it lets an application replace a version that none has read.
 */
public final class UnseenVersions {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration CAPTURE_TIMEOUT = Duration.ofMinutes(1);

  private final FolderContext context;

  /** What the disk showed at each mark of this run. A capture of it may still be on its way. */
  private final Map<String, FileStat> markedStatsByPath = new HashMap<>();

  UnseenVersions(FolderContext context) {
    this.context = context;
  }

  /**
   * Completes when the mark of {@code diskPath} is durable. A mark applies to a row, so it waits
   * for the capture of a rename to that path. Fails if that takes too long.
   */
  public CompletableFuture<Void> markPath(String diskPath) {
    return pollCapture(diskPath, context.getMonotonicNanos());
  }

  private CompletableFuture<Void> pollCapture(String diskPath, long startNanos) {
    String path = PathKeys.normalizePath(diskPath);
    return context
        .getScheduler()
        .offloadWork(
            Lane.INTERACTIVE, () -> Optional.ofNullable(context.getFileSystem().statPath(diskPath)))
        .thenCompose(stat -> {
          if (stat.isEmpty() || !awaitsCapture(path, stat.get())) {
            return storeMark(path, stat);
          } else if (context.filter().getProblem().isPresent()) {
            return CompletableFuture.failedFuture(
                new IOException(
                    "the rename to '%s' is not recorded until %s is valid"
                        .formatted(path, PathFilter.IGNORE_FILE_PATH)));
          } else if (context.hasElapsed(startNanos, CAPTURE_TIMEOUT)) {
            return CompletableFuture.failedFuture(
                new IOException("the rename to '%s' is still being recorded".formatted(path)));
          }
          return context
              .awaitDelay(POLL_INTERVAL)
              .thenCompose(_ -> pollCapture(diskPath, startNanos));
        });
  }

  private boolean awaitsCapture(String path, FileStat stat) {
    LocalFile row = context.index().getEntry(path).local();
    return (row == null || row.snapshot().stat().inode() != stat.inode())
        && context.writeAccess().isGranted()
        && context.filter().classifyPath(path, false) == PathFilter.Verdict.SYNCED;
  }

  private CompletableFuture<Void> storeMark(String path, Optional<FileStat> stat) {
    FolderIndex index = context.index();
    if (index.getEntry(path).getMain() == null) {
      return CompletableFuture.completedFuture(null);
    }
    stat.ifPresent(marked -> markedStatsByPath.putIfAbsent(path, marked));
    index.getOnDemandTable().putUnseenPath(path);
    return index.getTransactions().syncStore(Lane.INTERACTIVE);
  }

  /** Does not wait for a sync, since a mark that returns only causes a conflict. */
  public CompletableFuture<Void> unmarkPath(String path) {
    var _ = takeMark(path);
    return CompletableFuture.completedFuture(null);
  }

  private boolean takeMark(String path) {
    markedStatsByPath.remove(path);
    return context.index().getOnDemandTable().takeUnseenPath(path);
  }

  /**
   * Returns whether {@code stat} is from a change that the mark has followed, such as an append.
   */
  private boolean precedesMark(String path, FileStat stat) {
    FileStat marked = markedStatsByPath.get(path);
    return marked != null
        && stat.inode() == marked.inode()
        && (stat.changeNanos() < marked.changeNanos()
            || (stat.changeNanos() == marked.changeNanos()
                && stat.size() == marked.size()
                && stat.modifiedNanos() == marked.modifiedNanos()));
  }

  /** Removes the mark with the row, as after a delete that no save has followed. */
  public void observeRow(Entry before, Entry after) {
    LocalFile row = before.local();
    if (row != null && after.local() == null && takeMark(after.path())) {
      // A move stores its two rows in one loop task, in either order.
      context.getScheduler().execute(() -> followMove(row));
    }
  }

  /** Marks the new path of {@code row}, if its file was moved after an uncaptured save. */
  private void followMove(LocalFile row) {
    row.listNodes().stream()
        .flatMap(node -> context.index().listLocalPaths(node).stream())
        .filter(path -> context.index().getEntry(path).getMain() != null && mayBeSaved(path, row))
        .forEach(context.index().getOnDemandTable()::putUnseenPath);
  }

  /** Blocking. */
  private boolean mayBeSaved(String path, LocalFile row) {
    try {
      FileStat stat = context.getFileSystem().statPath(context.index().getDiskPath(path));
      return stat == null || !row.snapshot().hasSizeAndTimeOf(stat);
    } catch (IOException _) {
      return true; // A conflict keeps both versions.
    }
  }

  /** Removes the base of the task's row, if {@code capture} is a save at a marked path. */
  public void observeCapture(PathTable table, PathTask task, DiskState.Present capture) {
    LocalFile installed = context.index().getEntry(task.path).getMain();
    if (installed != null
        && !(installed.snapshot().isSameFile(capture.stat())
            && LoadedDocuments.keepsContent(installed, capture))
        && !precedesMark(task.path, capture.stat())
        && takeMark(task.path)
        && !capture.isDirectory()
        && !installed.snapshot().hash().equals(capture.hash())) {
      table.setRow(task, LocalFile.ofUnpublished(installed.snapshot(), installed.diskName()));
    }
  }
}
