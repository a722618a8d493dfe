package no.flette.grid.reader;

import static no.flette.grid.coding.ReedSolomon.FRAGMENT_COUNT;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import no.flette.core.DotSet;
import no.flette.core.SharedBudget;
import no.flette.grid.coding.ChunkDecoder;
import no.flette.grid.coding.FolderKeys;
import no.flette.grid.content.ChunkStore.ChunkRead;
import no.flette.grid.format.ChunkSalts;
import no.flette.grid.format.FactoredSegment;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.SegmentCodec;
import no.flette.grid.format.SignedCommit;
import no.flette.grid.pool.TransferOrder;
import no.flette.grid.transfer.ShareDecoding;
import no.flette.grid.transfer.ShareDecoding.ReceivedShare;
import no.flette.grid.transfer.ShareTransfer;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Reads and decodes the bodies of verified commits. Urgent ones start at once, on the interactive
 * lane. The others are read in batches, live ones first, within a memory budget.
 */
public final class SegmentLoader {
  /** The holders announce a commit at nearly the same time, so a third share is prompt or lost. */
  private static final Duration INLINE_SHARE_TIMEOUT = Duration.ofMillis(15);

  // The limits on the encoded size of the backlog bodies that are being read or await delivery.
  private static final int DEVICE_BACKLOG_BYTES = 16 << 20;
  private static final int RESERVED_BACKLOG_BYTES = 1 << 20;

  private static final int MAX_BATCH_COUNT = 512;

  /** Receives each segment's result. */
  public interface Listener {
    void onLoaded(AnnouncedSegment announced, FactoredSegment segment);

    /** Reports a failure. A {@link FormatException} is permanent; any other is transient. */
    void onFailure(AnnouncedSegment announced, IOException error);
  }

  private record Body(SegmentCodec.Parsed parsed, @Nullable FactoredSegment decoded) {}

  private final Scheduler scheduler;
  private final ShareTransfer transfer;
  private final Listener listener;
  private final Map<AnnouncedSegment, Scheduler.Timer> awaitingShares = new LinkedHashMap<>();
  private final SegmentBacklog liveQueue = new SegmentBacklog();
  private final SegmentBacklog backlog = new SegmentBacklog();
  private final Set<AnnouncedSegment> charged = new LinkedHashSet<>();
  private final SharedBudget.Account chargedBytes;

  public SegmentLoader(Scheduler scheduler, ShareTransfer transfer, Listener listener) {
    this.scheduler = scheduler;
    this.transfer = transfer;
    this.listener = listener;
    this.chargedBytes = transfer.getBacklogBudget().openAccount();
  }

  /** Creates the budget that all loaders of a device share. */
  public static SharedBudget createBacklogBudget() {
    return new SharedBudget(DEVICE_BACKLOG_BYTES, RESERVED_BACKLOG_BYTES);
  }

  public void loadSegments(List<AnnouncedSegment> segments) {
    List<AnnouncedSegment> withoutShares = new ArrayList<>();
    for (AnnouncedSegment segment : segments) {
      int shareCount = segment.listInlineShares().size();
      if (!segment.isUrgent()) {
        (segment.isLive() ? liveQueue : backlog).addSegment(segment);
      } else if (shareCount == 0) {
        withoutShares.add(segment);
      } else if (shareCount == FRAGMENT_COUNT) {
        decodeInlineShares(segment);
      } else {
        awaitingShares.put(
            segment,
            scheduler.scheduleTask(
                INLINE_SHARE_TIMEOUT,
                () -> {
                  awaitingShares.remove(segment);
                  readBodies(Lane.INTERACTIVE, List.of(segment));
                }));
      }
    }
    readBodies(Lane.INTERACTIVE, withoutShares);
    readBacklog();
  }

  /** Reports that the third inline share of {@code segment} has arrived. */
  void notifySharesComplete(AnnouncedSegment segment) {
    Scheduler.Timer timer = awaitingShares.remove(segment);
    if (timer != null) {
      timer.cancel();
      decodeInlineShares(segment);
    }
  }

  /** Returns the memory of a segment that was merged or dropped to the budget. */
  public void releaseSegment(AnnouncedSegment segment) {
    if (charged.remove(segment)) {
      chargedBytes.addUsage(-segment.getBodyBytes());
      // Refilling only a half-empty budget keeps the batches large.
      if (chargedBytes.isMostlyUnused()) {
        readBacklog();
      }
    }
  }

  private boolean canReadBacklog() {
    return !(liveQueue.isEmpty() && backlog.isEmpty()) && !chargedBytes.isExhausted();
  }

  private void readBacklog() {
    while (canReadBacklog()) {
      List<AnnouncedSegment> batch = new ArrayList<>();
      while (canReadBacklog() && batch.size() < MAX_BATCH_COUNT) {
        AnnouncedSegment segment = (liveQueue.isEmpty() ? backlog : liveQueue).removeSegment();
        charged.add(segment);
        chargedBytes.addUsage(segment.getBodyBytes());
        batch.add(segment);
      }
      readBodies(Lane.BULK, batch);
    }
  }

  private void decodeInlineShares(AnnouncedSegment segment) {
    FolderKeys keys;
    try {
      keys = transfer.getKeys();
    } catch (IOException e) {
      listener.onFailure(segment, e);
      return;
    }
    SignedCommit commit = segment.getCommit();
    List<ReceivedShare> shares = segment.listInlineShares();
    ShareDecoding decoding = new ShareDecoding(commit.body().getFirst(), shares, 0);
    scheduler.observeFuture(
        scheduler
            .runComputation(
                Lane.INTERACTIVE,
                segment.getBodyBytes(),
                () -> parseBody(commit, decoding.decodeShares(new ChunkDecoder(keys))))
            .thenCompose(body -> completeBody(Lane.INTERACTIVE, commit, body)),
        decoded -> listener.onLoaded(segment, decoded),
        _ -> readBodies(Lane.INTERACTIVE, List.of(segment)));
  }

  private void readBodies(Lane lane, List<AnnouncedSegment> segments) {
    List<ChunkRead> reads = new ArrayList<>();
    for (AnnouncedSegment segment : segments) {
      SignedCommit commit = segment.getCommit();
      commit.body().forEach(chunk -> reads.add(new ChunkRead(chunk, commit.holders())));
    }
    Iterator<CompletableFuture<byte[]>> chunks =
        transfer.readChunks(TransferOrder.ofMetadata(lane), reads).iterator();
    for (AnnouncedSegment segment : segments) {
      SignedCommit commit = segment.getCommit();
      scheduler.observeFuture(
          ShareTransfer.concatenateChunks(chunks, commit.body().size())
              .thenCompose(bytes ->
                  scheduler.offloadWork(lane, () -> parseBody(commit, bytes.toByteArray())))
              .thenCompose(body -> completeBody(lane, commit, body)),
          decoded -> listener.onLoaded(segment, decoded),
          error -> listener.onFailure(segment, error));
    }
  }

  /** Also decodes a segment without a base vector, which saves a second step on a worker. */
  private static Body parseBody(SignedCommit commit, byte[] bytes) throws FormatException {
    SegmentCodec.Parsed parsed = SegmentCodec.parseSegment(ChunkSalts.removeSalts(bytes));
    return new Body(
        parsed, parsed.baseChunks().isEmpty() ? decodeBody(commit, parsed, DotSet.EMPTY) : null);
  }

  private CompletableFuture<FactoredSegment> completeBody(
      Lane lane, SignedCommit commit, Body body) {
    return body.decoded() != null
        ? CompletableFuture.completedFuture(body.decoded())
        : transfer
            .getBaseVectors()
            .loadVector(lane, body.parsed().baseChunks(), commit.holders())
            .thenCompose(base ->
                scheduler.offloadWork(lane, () -> decodeBody(commit, body.parsed(), base.dots())));
  }

  /** Decodes a body whose base vector is {@code base}, and checks it against {@code commit}. */
  public static FactoredSegment decodeBody(
      SignedCommit commit, SegmentCodec.Parsed parsed, DotSet base) throws FormatException {
    FactoredSegment segment = SegmentCodec.decodeSegment(parsed, base);
    DotSet dots = segment.additions().getDots();
    if (!dots.equals(commit.getDots())) {
      throw new FormatException(
          "the body has dots " + dots + " but its commit has " + commit.getDots());
    }
    return segment;
  }
}
