package no.flette.device.journal;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import no.flette.device.disk.WorkingCopy;
import no.flette.device.index.IndexMirror;
import no.flette.device.index.MirroredRows;
import no.flette.device.work.Backoff;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Errors;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.Workers;
import no.flette.platform.fs.FileSystem;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Mirrors the transactions of a folder's index to its working copy, so that a lost index is
 * recovered like a crash. See journal/recovery-journal.md. Confined to the event loop.
 *
 * <p>The index never waits for a journal that cannot be written. The root marker then moves beyond
 * the journal, which is therefore not replayed until a rewrite has succeeded.
 */
public final class RecoveryJournal {
  public static final String PATH = JournalFile.PATH;

  /** A transaction that is synced at once needs no worker of its own. */
  private static final Duration WRITE_DELAY = Duration.ofMillis(10);

  private static final long MIN_COMPACTION_BYTES = 256 << 10;
  private static final int MAX_GROWTH_FACTOR = 2;

  /** A journal without a transaction for this long is compacted at a lower threshold. */
  private static final Duration IDLE_DELAY = Duration.ofSeconds(30);

  private static final double MAX_IDLE_GROWTH_FACTOR = 1.25;

  /** Growth by this much per {@link #BURST_INTERVAL} postpones a compaction. */
  private static final long MIN_BURST_BYTES = 1 << 20;

  private static final Duration BURST_INTERVAL = Duration.ofSeconds(2);
  private static final long MAX_BURST_BYTES = 64 << 20;

  private static final long MIN_BACKPRESSURE_BYTES = 16 << 20;
  private static final Duration BACKPRESSURE_PAUSE = Duration.ofMillis(100);

  private final Scheduler scheduler;
  private final FileSystem root;
  private final String folderName;
  private final IndexMirror index;
  private final JournalFile file;

  /** Null until the root has a marker, without which nothing is rewritten in the background. */
  private @Nullable WorkingCopy workingCopy;

  private Scheduler.@Nullable Timer idleTimer;
  private boolean isWriteScheduled;
  private boolean isRewriting;
  private int failureCount;

  public RecoveryJournal(
      Scheduler scheduler, FileSystem root, String folderName, IndexMirror index) {
    this.scheduler = scheduler;
    this.root = root;
    this.folderName = folderName;
    this.index = index;
    this.file = new JournalFile(root, error -> scheduler.execute(() -> reportFailure(error)));
  }

  /** Continues the stored journal if it equals the index, and otherwise writes a new one. */
  public CompletableFuture<Void> resumeMirroring() {
    MirroredRows lastRows = new MirroredRows();
    return scheduler
        .offloadWork(
            Lane.INTERACTIVE,
            () -> {
              try {
                JournalReader reader = JournalReader.openJournal(root);
                if (reader != null) {
                  lastRows.applyChanges(reader.readLastMetadata());
                }
                return Optional.ofNullable(reader).filter(JournalReader::isAppendable);
              } catch (IOException e) {
                LoggerFactory.getLogger(RecoveryJournal.class)
                    .warn("folder {}: rewriting {}: {}", folderName, PATH, Errors.describeError(e));
                return Optional.<JournalReader>empty();
              }
            })
        .thenCompose(reader -> {
          if (reader.isEmpty() || !index.hasSameState(lastRows)) {
            return startMirroring();
          }
          observeIndex();
          file.resumeFile(reader.get());
          return CompletableFuture.completedFuture(null);
        });
  }

  /** Writes a new journal. Completes normally even if that fails. */
  public CompletableFuture<Void> startMirroring() {
    observeIndex();
    return rewriteFile();
  }

  private void observeIndex() {
    index.setCommitListener(this::addTransaction);
    index.setSyncAction(file::syncRecords);
  }

  /** Starts to compact the journal when it has doubled, and to rewrite it after a failure. */
  public void startMaintenance(WorkingCopy verifiedWorkingCopy) {
    workingCopy = verifiedWorkingCopy;
    scheduleRewrite();
  }

  /** Call if the folder has failed to open. */
  public void stopMirroring() {
    index.setCommitListener(null);
    index.setSyncAction(() -> {});
  }

  /**
   * Writes the last transactions, so that the next start need not rewrite the journal. Blocking.
   */
  public void writeAfterClose() {
    file.writeRecords();
  }

  private void addTransaction(byte[] changes) {
    file.addRecord(changes, false);
    if (file.getPendingByteCount() > MIN_BACKPRESSURE_BYTES) {
      scheduler.pauseDeferredTasks(BACKPRESSURE_PAUSE);
    }
    scheduleWrite();
  }

  private void scheduleWrite() {
    if (!isWriteScheduled) {
      isWriteScheduled = true;
      scheduler.scheduleTask(WRITE_DELAY, this::writePendingRecords);
    }
  }

  private void writePendingRecords() {
    scheduleRewrite();
    isWriteScheduled = file.getPendingByteCount() > 0;
    if (isWriteScheduled) {
      scheduler.observeFuture(runAction(file::writeRecords), _ -> writePendingRecords());
    }
  }

  private void scheduleRewrite() {
    // The slices count twice, because they are compressed and the transactions are not.
    rewriteAboveSize(
        Math.max(
            MIN_COMPACTION_BYTES,
            MAX_GROWTH_FACTOR * (file.getSnapshotSize() + file.getSliceByteCount())));
    if (idleTimer != null) {
      idleTimer.cancel();
    }
    idleTimer =
        file.getSize() > getMaxIdleSize()
            ? scheduler.scheduleTask(IDLE_DELAY, () -> rewriteAboveSize(getMaxIdleSize()))
            : null;
  }

  private long getMaxIdleSize() {
    return MIN_COMPACTION_BYTES + (long) (MAX_IDLE_GROWTH_FACTOR * file.getSliceByteCount());
  }

  private void rewriteAboveSize(long maxSize) {
    if (workingCopy != null && !isRewriting && (!file.isCurrent() || file.getSize() > maxSize)) {
      isRewriting = true;
      rewriteAfterBurst(Backoff.getDelay(failureCount), maxSize + MAX_BURST_BYTES);
    }
  }

  /**
   * An import would otherwise read the whole index again each time that it has grown by a third.
   */
  private void rewriteAfterBurst(Duration delay, long maxSize) {
    long previousSize = file.getSize();
    boolean mayBeBurst = previousSize > MIN_BURST_BYTES && previousSize < maxSize;
    scheduler.scheduleTask(
        mayBeBurst ? delay.plus(BURST_INTERVAL) : delay,
        () -> {
          if (mayBeBurst && file.getSize() > previousSize + MIN_BURST_BYTES) {
            rewriteAfterBurst(Duration.ZERO, maxSize);
          } else {
            scheduler.observeFuture(rewriteFile(), _ -> scheduleRewrite());
          }
        });
  }

  private CompletableFuture<Void> rewriteFile() {
    isRewriting = true;
    WorkingCopy verifiedWorkingCopy = workingCopy;
    Supplier<byte[]> slices = index.openSnapshot();
    Workers.Action verifyRoot =
        verifiedWorkingCopy == null ? () -> {} : verifiedWorkingCopy::verifyRoot;
    return runAction(
            () -> {
              verifyRoot.run();
              file.startReplacement();
            })
        .thenCompose(_ ->
            AsyncLoop.repeatStep(scheduler, () -> writeSlice(slices.get()))
                .thenCompose(_ ->
                    runAction(() -> {
                      verifyRoot.run();
                      file.finishReplacement();
                    }))
                .exceptionallyCompose(error ->
                    runAction(file::discardReplacement)
                        .thenCompose(_ -> CompletableFuture.failedFuture(error))))
        .thenRun(() -> failureCount = 0)
        .exceptionally(error -> {
          reportFailure(Futures.requireIoException(error));
          return null;
        })
        .thenRun(() -> isRewriting = false);
  }

  /** Returns whether another slice may follow. */
  private CompletableFuture<Boolean> writeSlice(byte[] slice) {
    if (slice.length == 0) {
      return CompletableFuture.completedFuture(false);
    }
    file.addRecord(slice, true);
    return runAction(file::writeReplacement).thenApply(_ -> true);
  }

  private void reportFailure(IOException error) {
    if (failureCount++ == 0) {
      LoggerFactory.getLogger(RecoveryJournal.class)
          .warn(
              "folder {}: {} will be rewritten: {}", folderName, PATH, Errors.describeError(error));
    }
    scheduleRewrite();
  }

  private CompletableFuture<Void> runAction(Workers.Action action) {
    // The start of a folder waits for its first rewrite.
    return Workers.runAction(scheduler, workingCopy == null ? Lane.INTERACTIVE : Lane.BULK, action);
  }
}
