package no.flette.grid.checkpoint;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Item;
import no.flette.core.LiveRecord;
import no.flette.core.PackRange;
import no.flette.core.Version;
import no.flette.grid.FolderId;
import no.flette.grid.coding.ReedSolomon;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.PackRanges;
import no.flette.grid.format.WireTypes;
import no.flette.grid.pool.ServerPool;
import no.flette.grid.proto.CheckRanges;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Futures;
import no.flette.platform.Lane;

/**
 * Finds the versions whose content the reachable servers cannot serve. A checkpoint copies no
 * content, so it would give other devices versions that they cannot download.
 */
public record UnreadableVersions(ServerPool pool, FolderId folderId) {
  private static final int BATCH_RANGE_COUNT = 4096;

  private record Reference(Dot dot, PackRange range) {}

  /** Returns the dots of those {@code records} that have a range with fewer than 3 shares. */
  public CompletableFuture<DotSet> findDots(List<LiveRecord> records) {
    Iterator<List<Reference>> batches =
        records.stream()
            .flatMap(UnreadableVersions::streamReferences)
            .gather(Gatherers.windowFixed(BATCH_RANGE_COUNT))
            .iterator();
    List<DotSet.Interval> unreadable = new ArrayList<>();
    return AsyncLoop.repeatStep(
            pool.getEnvironment().scheduler(),
            () ->
                !batches.hasNext()
                    ? CompletableFuture.completedFuture(false)
                    : findUnreadable(batches.next())
                        .thenApply(dots -> {
                          dots.forEach(dot -> unreadable.add(DotSet.of(dot).getInterval(0)));
                          return true;
                        }))
        .thenApply(_ -> DotSet.ofIntervals(unreadable));
  }

  private CompletableFuture<List<Dot>> findUnreadable(List<Reference> references) {
    List<PackRange> ranges =
        PackRanges.coalesceRanges(references.stream().map(Reference::range).toList());
    Request request =
        Request.newBuilder()
            .setFolderId(folderId.value())
            .setCheckRanges(CheckRanges.newBuilder().addAllRanges(WireTypes.toRangeProtos(ranges)))
            .build();
    return Futures.collectResults(
            pool.listReachableServers().stream()
                .map(server ->
                    server
                        .sendRequest(Lane.BULK, request)
                        .thenApply(response -> listHeldRanges(ranges, response)))
                .toList())
        .thenApply(heldRanges -> {
          NavigableSet<PackRange> rare = new TreeSet<>(PackRanges.ORDER);
          rare.addAll(PackRanges.findRareRanges(ranges, heldRanges, ReedSolomon.FRAGMENT_COUNT));
          return references.stream()
              .filter(reference -> overlapsAny(reference.range(), rare))
              .map(Reference::dot)
              .toList();
        });
  }

  /** The elements of {@code ranges} are disjoint, so only the neighbors can overlap. */
  private static boolean overlapsAny(PackRange range, NavigableSet<PackRange> ranges) {
    List<PackRange> neighbors =
        Stream.of(ranges.floor(range), ranges.ceiling(range)).filter(Objects::nonNull).toList();
    return !PackRanges.subtractRanges(List.of(range), neighbors).equals(List.of(range));
  }

  private static List<PackRange> listHeldRanges(List<PackRange> ranges, Response response) {
    try {
      return PackRanges.subtractRanges(
          ranges, WireTypes.fromRangeProtos(response.getMissingRanges().getRangesList()));
    } catch (FormatException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Stream<Reference> streamReferences(LiveRecord record) {
    Version version = record.findVersion();
    return version != null && version.item() instanceof Item.File file
        ? file.content().listRanges().stream().map(range -> new Reference(record.dot(), range))
        : Stream.empty();
  }
}
