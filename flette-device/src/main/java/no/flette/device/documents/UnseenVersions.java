package no.flette.device.documents;

import java.util.concurrent.CompletableFuture;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.local.OnDemandTable;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.reconcile.DiskState;
import no.flette.device.task.PathTable;
import no.flette.device.task.PathTask;
import no.flette.platform.Lane;

/**
 * Makes the next save at a path concurrent with the installed version. The mount requests that
 * before it lets an application replace a version that none has read.
 */
public record UnseenVersions(FolderIndex index) {

  /** Completes when the mark of {@code path} is durable. */
  public CompletableFuture<Void> markPath(String path) {
    if (index.getEntry(path).getMain() == null) {
      return CompletableFuture.completedFuture(null);
    }
    index.getOnDemandTable().putUnseenPath(path);
    return index.getTransactions().syncStore(Lane.INTERACTIVE);
  }

  /** Does not wait for a sync, since a mark that returns only causes a conflict. */
  public CompletableFuture<Void> unmarkPath(String path) {
    var _ = index.getOnDemandTable().takeUnseenPath(path);
    return CompletableFuture.completedFuture(null);
  }

  /** Removes the mark with the row, as after a delete that no save has followed. */
  public void observeRow(Entry before, Entry after) {
    if (before.local() != null && after.local() == null) {
      var _ = index.getOnDemandTable().takeUnseenPath(after.path());
    }
  }

  /** Removes the base of the task's row, if {@code capture} is a save at a marked path. */
  public void observeCapture(PathTable table, PathTask task, DiskState.Present capture) {
    OnDemandTable marks = index.getOnDemandTable();
    LocalFile installed = index.getEntry(task.path).getMain();
    if (installed != null
        && !installed.snapshot().isSameFile(capture.stat())
        && marks.takeUnseenPath(task.path)
        && !capture.isDirectory()
        && !installed.snapshot().hash().equals(capture.hash())) {
      table.setRow(task, LocalFile.ofUnpublished(installed.snapshot(), installed.diskName()));
    }
  }
}
