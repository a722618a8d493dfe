package no.flette.server.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.server.store.RecordFormat.Entry;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The write queue of one lane. Everything that arrives during an fsync shares the next one. The
 * queue has a limit of its own, because a write outlives the connection whose budget admitted it.
 */
final class GroupCommit {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupCommit.class);

  private static final long MAX_QUEUED_BYTES = 128 << 20;

  /** Adds durable records to the index. */
  interface Indexer {
    void indexBatch(VolumeWriter.Batch batch) throws IOException;
  }

  private record Append(
      long byteCount, long minFreeBytes, List<Entry> entries, CompletableFuture<Void> result) {
    long getRequiredBytes() {
      return byteCount + minFreeBytes;
    }
  }

  private record Refusal(Append append, DiskFullException cause) {}

  /** What was written, if any append fitted, and the appends that did not. */
  private record Outcome(VolumeWriter.@Nullable Batch written, List<Refusal> refusals) {}

  private final Scheduler scheduler;
  private final Lane lane;
  private final VolumeWriter writer;
  private final Indexer indexer;
  private final DiskMonitor monitor;
  private final Runnable failureListener;
  private final List<Append> appends = new ArrayList<>();
  private boolean isWriting;
  private long queuedBytes;
  private @Nullable IOException lastFailure;
  private boolean isClosed;

  GroupCommit(
      Scheduler scheduler,
      Lane lane,
      VolumeWriter writer,
      Indexer indexer,
      DiskMonitor monitor,
      Runnable failureListener) {
    this.monitor = monitor;
    this.failureListener = failureListener;
    this.scheduler = scheduler;
    this.lane = lane;
    this.writer = writer;
    this.indexer = indexer;
  }

  /**
   * Completes when {@code newEntries} are durable and indexed, or fails if they would leave less
   * than {@code minFreeBytes}.
   */
  CompletableFuture<Void> appendEntries(long minFreeBytes, List<Entry> newEntries) {
    if (isWriting && monitor.isWriteStalled()) {
      return CompletableFuture.failedFuture(DiskMonitor.createStallError());
    }
    if (queuedBytes >= MAX_QUEUED_BYTES) {
      return CompletableFuture.failedFuture(
          new IOException(queuedBytes + " bytes are already waiting for the disk"));
    }
    CompletableFuture<Void> result = new CompletableFuture<>();
    appends.add(new Append(Entry.sumSizes(newEntries), minFreeBytes, newEntries, result));
    queuedBytes += appends.getLast().byteCount();
    startBatch();
    return result;
  }

  /** Returns the failure of the last batch, unless that was for lack of space. */
  Optional<IOException> findFailure() {
    return Optional.ofNullable(lastFailure).filter(error -> !(error instanceof DiskFullException));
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
    List<Append> batch = List.copyOf(appends);
    appends.clear();
    queuedBytes = 0;
    List<CompletableFuture<Void>> waiters = batch.stream().map(Append::result).toList();
    scheduler.observeFuture(
        monitor.trackWrite(scheduler.offloadWork(lane, () -> writeBatch(batch))),
        outcome -> completeBatch(outcome, waiters),
        failure -> failBatch(failure, waiters));
  }

  /** Blocking. Each append has its own limit, so one that does not fit fails no other. */
  private Outcome writeBatch(List<Append> batch) throws IOException {
    long usableBytes = writer.getUsableBytes();
    long acceptedBytes = 0;
    long requiredBytes = 0;
    List<Entry> entries = new ArrayList<>();
    List<Refusal> refusals = new ArrayList<>();
    for (Append append : batch) {
      if (usableBytes - acceptedBytes < append.getRequiredBytes()) {
        refusals.add(
            new Refusal(
                append,
                new DiskFullException(usableBytes - acceptedBytes, append.getRequiredBytes())));
      } else {
        requiredBytes = Math.max(requiredBytes, acceptedBytes + append.getRequiredBytes());
        acceptedBytes += append.byteCount();
        entries.addAll(append.entries());
      }
    }
    return new Outcome(
        entries.isEmpty() ? null : writer.appendBatch(entries, requiredBytes), refusals);
  }

  private void completeBatch(Outcome outcome, List<CompletableFuture<Void>> batch) {
    if (!isClosed && outcome.written() != null) {
      try {
        indexer.indexBatch(outcome.written());
      } catch (IOException failure) {
        failBatch(failure, batch);
        return;
      }
    }
    lastFailure = null;
    if (endBatch()) {
      outcome
          .refusals()
          .forEach(refusal -> refusal.append().result().completeExceptionally(refusal.cause()));
      batch.forEach(waiter -> waiter.complete(null));
    }
  }

  private void failBatch(IOException failure, List<CompletableFuture<Void>> batch) {
    if (lastFailure == null) {
      LOGGER.warn("A write to the {} volume failed: {}", lane, failure.toString());
    }
    lastFailure = failure;
    if (endBatch()) {
      failureListener.run();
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
