package no.flette.grid.transfer;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import no.flette.core.PackRange;
import no.flette.core.ServerSet;
import no.flette.grid.FolderId;
import no.flette.grid.Priority;
import no.flette.grid.content.MissingRangesException;
import no.flette.grid.content.PackUpload;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.PackRanges;
import no.flette.grid.format.ShareMessages;
import no.flette.grid.format.WireTypes;
import no.flette.grid.pool.AttemptGroup.Attempt;
import no.flette.grid.pool.TransferOrder;
import no.flette.grid.proto.CheckRanges;
import no.flette.grid.proto.Failure;
import no.flette.grid.proto.Prepare;
import no.flette.grid.proto.PutCheckpoint;
import no.flette.grid.proto.PutCommit;
import no.flette.grid.proto.PutShares;
import no.flette.grid.proto.Replicate;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.grid.proto.Share;
import no.flette.grid.proto.Signed;
import no.flette.grid.rpc.RemoteException;
import no.flette.platform.Futures;
import no.flette.platform.Lane;

/**
 * The request sequences that make one server a holder of a pack, a segment or a commit.
 *
 * @param sources the servers that probably hold the ranges that this server lacks
 * @param onLost receives the ranges that this server lacks and cannot rebuild
 */
public record HolderSteps(
    Attempt attempt,
    FolderId folderId,
    Lane lane,
    ServerSet sources,
    Consumer<List<PackRange>> onLost) {
  private static final int MAX_REQUEST_BYTES = 8 << 20;
  private static final int MAX_REQUEST_RANGE_COUNT = 4096;

  CompletableFuture<Void> putShare(Share share, TransferOrder order) {
    int size = share.getData().size();
    return attempt
        .scheduleTransfer(
            order,
            size,
            (offset, length) ->
                putShares(
                    order.priority(),
                    List.of(
                        length == size ? share : ShareMessages.sliceShare(share, offset, length))))
        .thenAccept(_ -> {});
  }

  /** Makes the server compute its share of the {@code ranges} that it lacks. */
  CompletableFuture<Void> ensureRanges(List<PackRange> ranges) {
    return runSequentially(
        Batches.partitionItems(ranges, MAX_REQUEST_RANGE_COUNT, _ -> 0, 0).iterator(),
        batch -> {
          CheckRanges.Builder check =
              CheckRanges.newBuilder().addAllRanges(WireTypes.toRangeProtos(batch));
          return requestMissingRanges(getPriority(), Request.newBuilder().setCheckRanges(check))
              .thenCompose(this::replicateRanges);
        });
  }

  /** Stores {@code shares} and prepares the segment, in one request unless ranges are missing. */
  public CompletableFuture<Void> prepareSegment(ByteString header, List<Share> shares) {
    List<List<Share>> batches = partitionShares(shares);
    List<Share> inlineShares = batches.isEmpty() ? List.of() : batches.removeLast();
    return runSequentially(batches.iterator(), batch -> putShares(getPriority(), batch))
        .thenCompose(_ -> sendPrepare(header, inlineShares))
        .thenCompose(missing -> supplyRanges(missing, () -> sendPrepare(header, List.of())));
  }

  /** Stores a checkpoint, first replicating the pages that went to other servers. */
  public CompletableFuture<Void> putCheckpoint(Signed checkpoint, ByteString header) {
    Request.Builder request =
        Request.newBuilder()
            .setPutCheckpoint(
                PutCheckpoint.newBuilder().setCheckpoint(checkpoint).setHeader(header));
    return requestMissingRanges(getPriority(), request)
        .thenCompose(
            missing -> supplyRanges(missing, () -> requestMissingRanges(getPriority(), request)));
  }

  /** Stores the commit, first preparing its segment on a substitute or a wiped holder. */
  public CompletableFuture<Void> putCommit(Signed commit, ByteString header) {
    Request.Builder request =
        Request.newBuilder().setPutCommit(PutCommit.newBuilder().setCommit(commit));
    return sendRequest(getPriority(), request)
        .exceptionallyCompose(error -> {
          IOException failure = Futures.requireIoException(error);
          return RemoteException.hasCode(failure, Failure.Code.NOT_PREPARED)
              ? prepareSegment(header, List.of())
                  .thenCompose(_ -> sendRequest(getPriority(), request))
              : CompletableFuture.failedFuture(failure);
        })
        .thenAccept(_ -> {});
  }

  /** If a request reported {@code missing} ranges, replicates them and repeats it. */
  private CompletableFuture<Void> supplyRanges(
      List<PackRange> missing, Supplier<CompletableFuture<List<PackRange>>> request) {
    return missing.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : replicateRanges(missing)
            .thenCompose(_ -> request.get())
            .thenCompose(this::requireNoMissingRanges);
  }

  private static List<List<Share>> partitionShares(List<Share> shares) {
    return Batches.partitionItems(
        shares, MAX_REQUEST_RANGE_COUNT, share -> share.getData().size(), MAX_REQUEST_BYTES);
  }

  /** Returns the priority of the requests that carry metadata. */
  private Priority getPriority() {
    return Priority.of(lane, 0);
  }

  private CompletableFuture<Response> putShares(Priority priority, List<Share> shares) {
    return sendRequest(
        priority, Request.newBuilder().setPutShares(PutShares.newBuilder().addAllShares(shares)));
  }

  private CompletableFuture<List<PackRange>> sendPrepare(ByteString header, List<Share> shares) {
    Prepare.Builder prepare = Prepare.newBuilder().setHeader(header).addAllShares(shares);
    return requestMissingRanges(getPriority(), Request.newBuilder().setPrepare(prepare));
  }

  private CompletableFuture<Void> replicateRanges(List<PackRange> ranges) {
    if (!ranges.isEmpty()) {
      attempt.exemptFromComparison();
    }
    Priority priority = Priority.of(lane, PackRanges.sumLengths(ranges));
    return runSequentially(
        partitionReplication(ranges).iterator(),
        batch -> {
          Replicate.Builder replicate =
              Replicate.newBuilder()
                  .addAllRanges(WireTypes.toRangeProtos(batch))
                  .setSourceServers(WireTypes.toProto(sources));
          return requestMissingRanges(priority, Request.newBuilder().setReplicate(replicate))
              .thenCompose(this::requireNoMissingRanges);
        });
  }

  /**
   * A late holder usually answers soon after its substitute has started, and a request cannot be
   * cancelled. So the first one is no larger than a small save.
   */
  private static List<List<PackRange>> partitionReplication(List<PackRange> ranges) {
    List<List<PackRange>> parts =
        PackRanges.partitionRanges(
            ranges, PackUpload.MAX_DEFERRED_SHARE_BYTES, MAX_REQUEST_RANGE_COUNT);
    List<PackRange> rest =
        PackRanges.coalesceRanges(parts.stream().skip(1).flatMap(List::stream).toList());
    return Stream.concat(
            parts.stream().limit(1),
            PackRanges.partitionRanges(rest, MAX_REQUEST_BYTES, MAX_REQUEST_RANGE_COUNT).stream())
        .toList();
  }

  private CompletableFuture<Void> requireNoMissingRanges(List<PackRange> missing) {
    if (missing.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    onLost.accept(missing);
    return CompletableFuture.failedFuture(
        new MissingRangesException(
            "%s lacks %d ranges and found fewer than 3 shares of them; the first is %s"
                .formatted(attempt.getServer(), missing.size(), missing.getFirst()),
            missing));
  }

  private CompletableFuture<List<PackRange>> requestMissingRanges(
      Priority priority, Request.Builder request) {
    return sendRequest(priority, request)
        .thenCompose(response -> {
          try {
            return CompletableFuture.completedFuture(
                WireTypes.fromRangeProtos(response.getMissingRanges().getRangesList()));
          } catch (FormatException e) {
            return CompletableFuture.failedFuture(e);
          }
        });
  }

  private CompletableFuture<Response> sendRequest(Priority priority, Request.Builder request) {
    if (attempt.isCancelled()) {
      return CompletableFuture.failedFuture(new IOException("the write has already ended"));
    }
    return attempt
        .getServer()
        .sendRequest(
            priority.getLane(),
            request.setFolderId(folderId.value()).setPriority(priority.toProto()).build());
  }

  private static <T> CompletableFuture<Void> runSequentially(
      Iterator<T> inputs, Function<T, CompletableFuture<?>> step) {
    return inputs.hasNext()
        ? step.apply(inputs.next()).thenCompose(_ -> runSequentially(inputs, step))
        : CompletableFuture.completedFuture(null);
  }
}
