package no.flette.device.queue;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.SpooledFile;
import no.flette.device.reconcile.DiskState;
import no.flette.device.work.FolderContext;
import no.flette.grid.Priority;
import no.flette.platform.Futures;

/**
 * Copies the uploaded saves that are still not sealed after {@link #COPY_DELAY}. A failed segment
 * or a restart loses the upload, and the working copy may then have a later save.
 */
final class SpoolCopier {
  static final Duration COPY_DELAY = Duration.ofSeconds(1);
  private static final int MAX_BATCH_FILE_COUNT = 32;

  private record Candidate(QueueEntry entry, long dueNanos) {}

  private final FolderContext context;
  private final EntryStore store;
  private final Spool spool;
  private final Priority priority;
  private Deque<Candidate> candidates = new ArrayDeque<>();
  private boolean isBusy;

  SpoolCopier(FolderContext context, EntryStore store, Spool spool, Priority priority) {
    this.context = context;
    this.store = store;
    this.spool = spool;
    this.priority = priority;
  }

  void addEntry(QueueEntry entry) {
    candidates.add(new Candidate(entry, context.getMonotonicNanos() + COPY_DELAY.toNanos()));
    scheduleBatch();
  }

  private void scheduleBatch() {
    if (candidates.isEmpty()) {
      candidates = new ArrayDeque<>(); // Its array never shrinks.
    } else if (!isBusy) {
      isBusy = true;
      long delayNanos = candidates.element().dueNanos - context.getMonotonicNanos();
      context
          .getScheduler()
          .scheduleTask(Duration.ofNanos(Math.max(0, delayNanos)), this::copyBatch);
    }
  }

  private void copyBatch() {
    List<CompletableFuture<Void>> copies = new ArrayList<>();
    while (copies.size() < MAX_BATCH_FILE_COUNT
        && !candidates.isEmpty()
        && (!candidates.element().entry.isUnsealed()
            || candidates.element().dueNanos - context.getMonotonicNanos() <= 0)) {
      QueueEntry entry = candidates.remove().entry;
      String path = entry.isUnsealed() ? store.findLocalPath(entry) : null;
      if (path != null) {
        copies.add(copyEntry(entry, path));
      }
    }
    context
        .getScheduler()
        .observeFuture(
            Futures.awaitAll(copies),
            _ -> {
              isBusy = false;
              scheduleBatch();
            });
  }

  private CompletableFuture<Void> copyEntry(QueueEntry entry, String path) {
    LocalFile row = Objects.requireNonNull(context.index().getEntry(path).local());
    DiskState.Present expected =
        new DiskState.Present(row.snapshot().stat(), row.snapshot().hash(), true, null);
    return spool
        .copyFile(path, row.diskName(), expected, priority)
        .thenAccept(result -> {
          SpooledFile file = result.file();
          if (file != null && entry.isRemoved) {
            spool.deleteFiles(List.of(file));
          } else if (file != null) {
            store.storeRow(entry, entry.getRow().withSpooled(file));
            spool.scheduleSync();
          } else if (result.isTransient()) {
            addEntry(entry); // The row may be about to follow a rename.
          } else if (entry.isUnsealed()) {
            spool.setProblem(entry.getPath(), result.problem());
          }
        });
  }
}
