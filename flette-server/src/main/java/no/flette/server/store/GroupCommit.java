package no.flette.server.store;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.server.store.RecordFormat.Entry;
import no.flette.server.store.RecordFormat.StoredRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The write queue of one lane. Everything that arrives during an fsync shares the next one. The
 * queue is bounded by its callers, which limit the bytes of their unanswered requests.
 */
final class GroupCommit {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupCommit.class);

  /** Adds durable records to the index. */
  interface Indexer {
    void indexBatch(List<StoredRecord> records) throws IOException;
  }

  private record Append(
      WritePurpose purpose, List<Entry> entries, CompletableFuture<Void> result) {}

  private final Scheduler scheduler;
  private final Lane lane;
  private final VolumeWriter writer;
  private final Indexer indexer;
  private final Queue<Append> appends = new ArrayDeque<>();
  private boolean isWriting;
  private boolean isFailing;
  private boolean isClosed;

  GroupCommit(Scheduler scheduler, Lane lane, VolumeWriter writer, Indexer indexer) {
    this.scheduler = scheduler;
    this.lane = lane;
    this.writer = writer;
    this.indexer = indexer;
  }

  /** Completes when {@code newEntries} are durable and indexed. */
  CompletableFuture<Void> appendEntries(WritePurpose purpose, List<Entry> newEntries) {
    CompletableFuture<Void> result = new CompletableFuture<>();

    appends.add(new Append(purpose, newEntries, result));
    startBatch();
    return result;
  }

  boolean isIdle() {
    return !isWriting;
  }

  /** Unfinished appends never complete, as after a crash. */
  void close() {
    isClosed = true;
    if (!isWriting) {
      closeWriter();
    }
  }

  private void startBatch() {
    if (isWriting || isClosed || appends.isEmpty()) {
      return;
    }
    isWriting = true;
    // A batch has one purpose, so that a full disk refuses data without failing a compaction.
    WritePurpose purpose = appends.element().purpose();
    List<Entry> batch = new ArrayList<>();
    List<CompletableFuture<Void>> batchWaiters = new ArrayList<>();
    while (!appends.isEmpty() && appends.element().purpose() == purpose) {
      batch.addAll(appends.element().entries());
      batchWaiters.add(appends.remove().result());
    }
    scheduler.observeFuture(
        scheduler.offloadWork(lane, () -> writer.appendBatch(purpose, batch)),
        records -> completeBatch(records, batchWaiters),
        failure -> failBatch(failure, batchWaiters));
  }

  private void completeBatch(List<StoredRecord> records, List<CompletableFuture<Void>> batch) {
    if (!isClosed) {
      try {
        indexer.indexBatch(records);
      } catch (IOException failure) {
        failBatch(failure, batch);
        return;
      }
    }
    isFailing = false;
    if (endBatch()) {
      batch.forEach(waiter -> waiter.complete(null));
    }
  }

  private void failBatch(IOException failure, List<CompletableFuture<Void>> batch) {
    if (!isFailing) {
      LOGGER.warn("A write to the {} volume failed: {}", lane, failure.toString());
    }
    isFailing = true;
    if (endBatch()) {
      batch.forEach(waiter -> waiter.completeExceptionally(failure));
    }
  }

  /** Returns whether the queue is still open. */
  private boolean endBatch() {
    isWriting = false;
    if (isClosed) {
      closeWriter();
    }
    startBatch();
    return !isClosed;
  }

  private void closeWriter() {
    try {
      writer.close();
    } catch (IOException failure) {
      LOGGER.warn("Closing the {} volume failed: {}", lane, failure.toString());
    }
  }
}
