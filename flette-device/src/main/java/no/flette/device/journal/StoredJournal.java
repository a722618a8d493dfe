package no.flette.device.journal;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import no.flette.device.disk.RootEvidence;
import no.flette.device.index.IndexReplay;
import no.flette.device.index.MirroredRows;
import no.flette.device.index.rows.RootBinding;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Environment;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileSystem;
import org.jspecify.annotations.Nullable;

/** The recovery journal that an earlier run has left in a working copy, with verified checksums. */
public final class StoredJournal {
  private final JournalReader reader;
  private final MirroredRows rows;
  private final RootBinding binding;

  private StoredJournal(JournalReader reader, MirroredRows rows) throws IOException {
    this.reader = reader;
    this.rows = rows;
    this.binding = rows.readRootBinding();
  }

  /** Returns null unless {@code root} has a journal with a complete snapshot. Blocking. */
  public static @Nullable StoredJournal readJournal(FileSystem root) throws IOException {
    JournalReader reader = JournalReader.openJournal(root);
    if (reader == null) {
      return null;
    }
    MirroredRows rows = new MirroredRows();
    reader.visitRecords(rows::applyChanges);
    return reader.getSnapshotSize() == 0 ? null : new StoredJournal(reader, rows);
  }

  public MirroredRows getRows() {
    return rows;
  }

  public RootBinding getRootBinding() {
    return binding;
  }

  public long getModifiedMillis() {
    return TimeUnit.NANOSECONDS.toMillis(reader.getStat().modifiedNanos());
  }

  /**
   * Returns whether the journal passes the test that an index passes after a crash. It then has
   * every transaction that the device has acted on.
   */
  public boolean describesRoot(RootEvidence evidence) {
    return !evidence.markerNames().isEmpty() && evidence.findRestoreSign(binding).isEmpty();
  }

  /**
   * Returns whether damage or a write error, and no backup, explains that transactions are missing.
   */
  public boolean hasLostTransactions(RootEvidence evidence) {
    return evidence.isNewerThan(binding)
        || (reader.getOffset() < reader.getStat().size() && evidence.hasChangedSince(binding));
  }

  /** Reads the row changes again, in order. Blocking. */
  public void visitRecords(JournalReader.Visitor visitor) throws IOException {
    JournalReader repeated = reader.reopenJournal();
    repeated.visitRecords(visitor);
    requireSameEnd(repeated);
  }

  /**
   * Applies all records to {@code replay}, and finishes it. Unless {@code isOriginal}, the store
   * counts as a restored one.
   */
  public CompletableFuture<Void> replayRecords(
      Environment environment, IndexReplay replay, boolean isOriginal) {
    Scheduler scheduler = environment.scheduler();
    JournalReader repeated = reader.reopenJournal();
    return AsyncLoop.repeatStep(
        scheduler,
        () ->
            scheduler
                .offloadWork(Lane.INTERACTIVE, repeated::readBatch)
                .thenCompose(batch -> {
                  try {
                    replay.applyChanges(batch);
                    if (batch.isEmpty()) {
                      requireSameEnd(repeated);
                      replay.finishReplay(isOriginal ? environment.clock().getWallMillis() : 0);
                    }
                    scheduler.pauseDeferredTasks(replay.getStore().getBackpressure());
                    return CompletableFuture.completedFuture(!batch.isEmpty());
                  } catch (IOException e) {
                    return CompletableFuture.failedFuture(e);
                  }
                }));
  }

  JournalReader getReader() {
    return reader;
  }

  private void requireSameEnd(JournalReader repeated) throws IOException {
    if (repeated.getOffset() != reader.getOffset()) {
      throw new IOException(
          "%s changed during a read: it ends at offset %d instead of %d"
              .formatted(JournalFile.PATH, repeated.getOffset(), reader.getOffset()));
    }
  }
}
