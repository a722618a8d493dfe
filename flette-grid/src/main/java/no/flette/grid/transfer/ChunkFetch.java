package no.flette.grid.transfer;

import static no.flette.grid.coding.ReedSolomon.FRAGMENT_COUNT;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import no.flette.core.ChunkRef;
import no.flette.core.PackRange;
import no.flette.core.ServerSet;
import no.flette.grid.FolderId;
import no.flette.grid.coding.ChunkDecoder;
import no.flette.grid.coding.CorruptChunkException;
import no.flette.grid.coding.FolderKeys;
import no.flette.grid.content.ChunkStore.ChunkRead;
import no.flette.grid.content.ContentUnavailableException;
import no.flette.grid.format.ShareMessages;
import no.flette.grid.format.WireTypes;
import no.flette.grid.placement.HolderSet;
import no.flette.grid.pool.AttemptGroup;
import no.flette.grid.pool.AttemptGroup.Attempt;
import no.flette.grid.pool.Direction;
import no.flette.grid.pool.GridServer;
import no.flette.grid.pool.ServerPool;
import no.flette.grid.pool.TransferOrder;
import no.flette.grid.proto.GetShares;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Share;
import no.flette.grid.transfer.ShareDecoding.ReceivedShare;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Reads a batch of chunks, with one request per server and round. Each chunk is requested from 3 of
 * its hinted holders, from another holder for each miss, overdue request or mismatch, and finally
 * from every other server.
 */
final class ChunkFetch {
  /** The progress of one chunk, or of a stripe: a part of its range. */
  static final class Target {
    private final ChunkRead read;
    private final PackRange range;
    private final CompletableFuture<byte[]> result = new CompletableFuture<>();
    private final BitSet askedNumbers = new BitSet();
    private final List<Attempt> attempts = new ArrayList<>(FRAGMENT_COUNT);
    private final List<ReceivedShare> shares = new ArrayList<>(FRAGMENT_COUNT);
    private ServerSet hintedHolders = ServerSet.EMPTY;
    private int rejectedCount;
    private boolean isDecoding;
    private boolean isCoalescible = true;
    private @Nullable IOException lastFailure;

    /**
     * Creates the target of a stripe, whose result is that of {@link ShareDecoding#decodeStripe}.
     */
    Target(ChunkRead read, PackRange stripe) {
      this.read = read;
      this.range = stripe;
    }

    /** Creates a target that starts with {@code knownShares}, from distinct servers. */
    Target(ChunkRead read, List<ReceivedShare> knownShares) {
      this(read, read.chunk().range());
      shares.addAll(knownShares);
      knownShares.forEach(share -> askedNumbers.set(share.serverNumber()));
    }

    ChunkRead getRead() {
      return read;
    }

    boolean hasShares() {
      return !shares.isEmpty();
    }

    PackRange getRange() {
      return range;
    }

    CompletableFuture<byte[]> getResult() {
      return result;
    }

    /** May run on a worker. */
    private ItemResult<byte[]> decodeShares(ShareDecoding decoding, ChunkDecoder decoder) {
      return ItemResult.captureResult(() ->
          range.equals(read.chunk().range())
              ? decoding.decodeShares(decoder)
              : decoding.decodeStripe());
    }

    private int countMissingShares() {
      return Math.max(FRAGMENT_COUNT, rejectedCount + 1) - shares.size();
    }

    private boolean needsRequest() {
      int timelyCount = 0;
      for (Attempt attempt : attempts) {
        timelyCount += attempt.isOverdue() ? 0 : 1;
      }
      return countMissingShares() > timelyCount;
    }
  }

  /** Adjacent or overlapping targets that are requested as one range. */
  private record Span(PackRange range, List<Target> targets) {}

  private final ServerPool pool;
  private final Scheduler scheduler;
  private final FolderId folderId;
  private final FolderKeys keys;
  private final TransferOrder order;
  private final List<Target> openTargets;
  private final AttemptGroup attempts;

  /**
   * An unanswered request outlives the fetch and its memory permit, so it must retain no target.
   */
  private final Map<Attempt, List<Span>> spansByAttempt = new HashMap<>();

  /** Creates a fetch of {@code targets}, which are ordered by pack and offset. */
  ChunkFetch(
      ServerPool pool,
      FolderId folderId,
      FolderKeys keys,
      TransferOrder order,
      List<Target> targets) {
    this.pool = pool;
    this.scheduler = pool.getEnvironment().scheduler();
    this.folderId = folderId;
    this.keys = keys;
    this.order = order;
    this.openTargets = new ArrayList<>(targets);
    this.attempts = new AttemptGroup(pool, order.getLane(), Direction.DOWNLOAD, this::advanceFetch);
  }

  void startFetch() {
    if (order.getLane() == Lane.BULK && openTargets.stream().anyMatch(Target::needsRequest)) {
      attempts.runWhenScheduled(order, this::advanceFetch);
    } else {
      advanceFetch();
    }
  }

  /** Starts every request and decoding that the current state calls for. */
  private void advanceFetch() {
    openTargets.removeIf(target -> target.result.isDone());
    decodeTargets(
        openTargets.stream()
            .filter(target -> !target.isDecoding && target.countMissingShares() <= 0)
            .toList());
    requestShares(openTargets.stream().filter(Target::needsRequest).toList());
    List<Target> exhausted =
        openTargets.stream()
            .filter(target -> !target.isDecoding && target.attempts.isEmpty())
            .toList();
    exhausted.forEach(target -> target.result.completeExceptionally(describeFailure(target)));
    if (exhausted.size() == openTargets.size()) {
      openTargets.clear();
      spansByAttempt.clear();
      attempts.close();
    }
  }

  private void requestShares(List<Target> deficient) {
    if (deficient.isEmpty()) {
      return;
    }
    deficient.forEach(
        target -> target.hintedHolders = pool.getLayout().getHolders(getHolderSet(target)));
    List<GridServer> servers = pool.rankForReading(order.getLane());
    for (GridServer server : servers) {
      Integer number = server.getNumber();
      sendRequest(
          server,
          deficient.stream()
              .filter(target -> !target.askedNumbers.get(number) && target.needsRequest())
              .filter(target -> target.hintedHolders.numbers().contains(number))
              .toList());
    }
    // Repair or substitution may have moved shares to servers that the hint does not name.
    List<Target> unlocated = deficient.stream().filter(Target::needsRequest).toList();
    if (!unlocated.isEmpty()) {
      for (GridServer server : servers) {
        sendRequest(
            server,
            unlocated.stream()
                .filter(target -> !target.askedNumbers.get(server.getNumber()))
                .toList());
      }
    }
  }

  private void sendRequest(GridServer server, List<Target> targets) {
    if (targets.isEmpty()) {
      return;
    }
    Attempt attempt = attempts.startAttempt(server);
    for (Target target : targets) {
      target.askedNumbers.set(server.getNumber());
      target.attempts.add(attempt);
    }
    List<Span> spans = coalesceTargets(targets);
    spansByAttempt.put(attempt, spans);
    GetShares.Builder getShares = GetShares.newBuilder();
    spans.forEach(span -> getShares.addRanges(WireTypes.toProto(span.range())));
    Request request =
        Request.newBuilder()
            .setFolderId(folderId.value())
            .setPriority(order.priority().toProto())
            .setGetShares(getShares)
            .build();
    int byteCount = spans.stream().mapToInt(span -> span.range().length()).sum();
    attempts.observeResult(
        attempt,
        attempt.scheduleTransfer(
            order, byteCount, (_, _) -> server.sendRequest(order.getLane(), request)),
        response -> finishRequest(attempt, response.getShares().getSharesList(), null),
        error -> finishRequest(attempt, List.of(), error));
  }

  private static List<Span> coalesceTargets(List<Target> targets) {
    List<Span> spans = new ArrayList<>();
    for (int start = 0, next = 1; start < targets.size(); start = next++) {
      PackRange first = targets.get(start).getRange();
      int end = first.getEnd();
      while (next < targets.size()
          && targets.get(start).isCoalescible
          && targets.get(next).isCoalescible
          && targets.get(next).getRange().packId().equals(first.packId())
          && targets.get(next).getRange().offset() <= end) {
        end = Math.max(end, targets.get(next++).getRange().getEnd());
      }
      PackRange range = new PackRange(first.packId(), first.offset(), end - first.offset());
      spans.add(new Span(range, targets.subList(start, next)));
    }
    return spans;
  }

  private HolderSet getHolderSet(Target target) {
    return new HolderSet(folderId, target.read.holders());
  }

  private void acceptShare(int serverNumber, Span span, Share share) {
    boolean isIntact = ShareMessages.isIntact(share, span.range());
    for (Target target : span.targets()) {
      if (isIntact) {
        int start = target.getRange().offset() - span.range().offset();
        ByteString data = share.getData().substring(start, start + target.getRange().length());
        target.shares.add(new ReceivedShare(serverNumber, data));
        continue;
      }
      // The share may have moved. This fetch continues meanwhile, and later ones start there.
      var _ = pool.getLayout().resolveHolders(getHolderSet(target));
      if (span.targets().size() > 1) {
        // The server may still hold this chunk: one missing byte fails a whole range.
        target.isCoalescible = false;
        target.askedNumbers.clear(serverNumber);
      }
    }
  }

  private void finishRequest(Attempt attempt, List<Share> shares, @Nullable IOException error) {
    List<Span> spans = spansByAttempt.remove(attempt);
    if (spans == null) {
      return;
    }
    for (int index = 0; index < spans.size(); index++) {
      if (index < shares.size()) {
        acceptShare(attempt.getServer().getNumber(), spans.get(index), shares.get(index));
      }
      for (Target target : spans.get(index).targets()) {
        target.attempts.remove(attempt);
        target.lastFailure = error == null ? target.lastFailure : error;
      }
    }
    advanceFetch();
  }

  private void decodeTargets(List<Target> targets) {
    if (targets.isEmpty()) {
      return;
    }
    List<ShareDecoding> decodings = new ArrayList<>(targets.size());
    for (Target target : targets) {
      target.isDecoding = true;
      decodings.add(
          new ShareDecoding(target.read.chunk(), List.copyOf(target.shares), target.rejectedCount));
    }
    long byteCount = decodings.stream().mapToLong(ShareDecoding::estimateDecodedBytes).sum();
    scheduler.observeFuture(
        scheduler.runComputation(
            order.getLane(),
            byteCount,
            () -> decodeAll(targets, decodings, new ChunkDecoder(keys))),
        outcomes -> {
          for (int index = 0; index < targets.size(); index++) {
            finishDecoding(targets.get(index), decodings.get(index), outcomes.get(index));
          }
          advanceFetch();
        });
  }

  private static List<ItemResult<byte[]>> decodeAll(
      List<Target> targets, List<ShareDecoding> decodings, ChunkDecoder decoder) {
    return IntStream.range(0, targets.size())
        .mapToObj(index -> targets.get(index).decodeShares(decodings.get(index), decoder))
        .toList();
  }

  private static void finishDecoding(
      Target target, ShareDecoding decoding, ItemResult<byte[]> outcome) {
    target.isDecoding = false;
    switch (outcome) {
      case ItemResult.Success(byte[] bytes) -> target.result.complete(bytes);
      case ItemResult.Failure(CorruptChunkException mismatch) -> {
        target.rejectedCount = decoding.shares().size();
        target.lastFailure = mismatch;
      }
      case ItemResult.Failure(IOException error) -> target.result.completeExceptionally(error);
    }
  }

  private static IOException describeFailure(Target target) {
    ChunkRef chunk = target.read.chunk();
    return new ContentUnavailableException(
        "cannot read the chunk at offset %d of pack %s: %d of %d servers asked returned a share, and 3 intact shares are required%s"
            .formatted(
                chunk.range().offset(),
                chunk.range().packId(),
                target.shares.size(),
                target.askedNumbers.cardinality(),
                target.lastFailure == null ? "" : " (" + target.lastFailure.getMessage() + ")"),
        target.lastFailure);
  }
}
