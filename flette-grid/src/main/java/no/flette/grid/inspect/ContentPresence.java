package no.flette.grid.inspect;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.PackRange;
import no.flette.grid.FolderId;
import no.flette.grid.coding.ReedSolomon;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.PackRanges;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.CheckRanges;
import no.flette.grid.proto.Request;

/** Finds content that provably has too few shares, from the servers' indexes alone. */
final class ContentPresence {
  private ContentPresence() {}

  /** A server that does not answer counts as having every range (I7). */
  static CompletableFuture<List<PackRange>> findLostRanges(
      InspectionLinks links, FolderId folderId, List<PackRange> ranges) {
    Request.Builder request =
        Request.newBuilder()
            .setFolderId(folderId.value())
            .setCheckRanges(CheckRanges.newBuilder().addAllRanges(WireTypes.toRangeProtos(ranges)));
    return links
        .sendToEach(links.listNumbers(), _ -> request)
        .thenApply(answers -> {
          // Element i has the ranges of which at most i servers have a share.
          List<List<PackRange>> rare =
              new ArrayList<>(Collections.nCopies(ReedSolomon.FRAGMENT_COUNT, ranges));
          for (InspectionLinks.Answer answer : answers) {
            List<PackRange> held = PackRanges.subtractRanges(ranges, parseMissingRanges(answer));
            for (int count = rare.size() - 1; count >= 0; count--) {
              List<PackRange> promoted =
                  count == 0 ? held : PackRanges.subtractRanges(held, rare.get(count - 1));
              rare.set(count, PackRanges.subtractRanges(rare.get(count), promoted));
            }
          }
          return rare.getLast();
        });
  }

  private static List<PackRange> parseMissingRanges(InspectionLinks.Answer answer) {
    try {
      return WireTypes.fromRangeProtos(answer.response().getMissingRanges().getRangesList());
    } catch (FormatException e) {
      throw new UncheckedIOException(e);
    }
  }
}
