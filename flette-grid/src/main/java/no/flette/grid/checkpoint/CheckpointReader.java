package no.flette.grid.checkpoint;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import no.flette.core.CheckpointEntry;
import no.flette.core.DotSet;
import no.flette.core.PathKeys;
import no.flette.grid.format.ChunkSalts;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.PageCodec;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.format.SignedCheckpoint;
import no.flette.grid.transfer.ShareTransfer;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;

/**
 * Reads the entry pages of one verified checkpoint on the bulk lane. Confined to the event loop.
 */
public final class CheckpointReader {
  /** The verified plaintext of a page, and its entries in index order. */
  public record Page(ByteString bytes, List<CheckpointEntry> entries) {}

  private static final int READ_AHEAD_PAGE_COUNT = 8;

  private final Scheduler scheduler;
  private final ShareTransfer transfer;
  private final ParsedCheckpoint checkpoint;

  public CheckpointReader(
      Scheduler scheduler, ShareTransfer transfer, ParsedCheckpoint checkpoint) {
    this.scheduler = scheduler;
    this.transfer = transfer;
    this.checkpoint = checkpoint;
  }

  public SignedCheckpoint getCheckpoint() {
    return checkpoint.checkpoint();
  }

  public ParsedCheckpoint getParsedCheckpoint() {
    return checkpoint;
  }

  public DotSet getVector() {
    return checkpoint.vector();
  }

  public int getPageCount() {
    return checkpoint.entryPages().size();
  }

  public CompletableFuture<Page> readPage(int pageIndex) {
    return transfer
        .readConcatenation(
            Lane.BULK, checkpoint.entryPages().get(pageIndex), getCheckpoint().holders())
        .thenCompose(bytes ->
            scheduler.offloadWork(
                Lane.BULK,
                () -> {
                  byte[] page = ChunkSalts.removeSalts(bytes.toByteArray());
                  return new Page(
                      UnsafeByteOperations.unsafeWrap(page),
                      PageCodec.decodeEntries(page, getVector()));
                }));
  }

  public CompletableFuture<List<PageCodec.ReferenceGroup>> readReferences(int pageIndex) {
    return transfer
        .readPublicChunks(checkpoint.referencePages().get(pageIndex), getCheckpoint().holders())
        .thenCompose(bytes ->
            scheduler.offloadWork(
                Lane.BULK, () -> PageCodec.decodeReferences(bytes.toByteArray())));
  }

  /**
   * Passes the pages from {@code firstIndex} on to {@code consumer}, in order and one per loop
   * task. Fails at the first page that is unreadable or out of index order.
   *
   * @param previousPath the last path before that page; empty for the first page
   */
  public CompletableFuture<Void> readPages(
      int firstIndex, String previousPath, Consumer<Page> consumer) {
    Scan scan = new Scan(firstIndex, consumer);
    scan.readNext(previousPath);
    return scan.result;
  }

  private final class Scan {
    private final Consumer<Page> consumer;
    private final Queue<CompletableFuture<Page>> reads = new ArrayDeque<>();
    private final CompletableFuture<Void> result = new CompletableFuture<>();
    private int nextIndex;

    Scan(int firstIndex, Consumer<Page> consumer) {
      this.nextIndex = firstIndex;
      this.consumer = consumer;
    }

    void readNext(String previousPath) {
      while (reads.size() < READ_AHEAD_PAGE_COUNT && nextIndex < getPageCount()) {
        reads.add(readPage(nextIndex++));
      }
      if (reads.isEmpty()) {
        result.complete(null);
        return;
      }
      scheduler.observeFuture(
          reads.remove(), page -> acceptPage(page, previousPath), this::failScan);
    }

    private void acceptPage(Page page, String previousPath) {
      if (PathKeys.compareInIndexOrder(previousPath, page.entries().getFirst().path()) >= 0) {
        failScan(
            new FormatException("checkpoint " + checkpoint.getId() + " is not in index order"));
        return;
      }
      consumer.accept(page);
      readNext(page.entries().getLast().path());
    }

    private void failScan(IOException error) {
      reads.forEach(read -> scheduler.observeFuture(read, _ -> {}, _ -> {}));
      result.completeExceptionally(error);
    }
  }
}
