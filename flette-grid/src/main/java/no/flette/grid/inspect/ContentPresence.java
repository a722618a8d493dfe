package no.flette.grid.inspect;

import java.io.UncheckedIOException;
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
    return checkRanges(links, links.listNumbers(), folderId, ranges)
        .thenApply(answers -> findRareRanges(ranges, answers, ReedSolomon.FRAGMENT_COUNT));
  }

  static CompletableFuture<List<InspectionLinks.Answer>> checkRanges(
      InspectionLinks links, List<Integer> servers, FolderId folderId, List<PackRange> ranges) {
    Request.Builder request =
        Request.newBuilder()
            .setFolderId(folderId.value())
            .setCheckRanges(CheckRanges.newBuilder().addAllRanges(WireTypes.toRangeProtos(ranges)));
    return links.sendToEach(servers, _ -> request);
  }

  /** Returns the parts of {@code ranges} that fewer than {@code minCount} answers hold. */
  static List<PackRange> findRareRanges(
      List<PackRange> ranges, List<InspectionLinks.Answer> answers, int minCount) {
    return PackRanges.findRareRanges(
        ranges, answers.stream().map(answer -> listHeldRanges(ranges, answer)).toList(), minCount);
  }

  /** The same, but an answer counts only for whole ranges: a reader cannot use half of a share. */
  static List<PackRange> findRareWholeRanges(
      List<PackRange> ranges, List<InspectionLinks.Answer> answers, int minCount) {
    return PackRanges.findRareRanges(
        ranges,
        answers.stream()
            .map(answer -> PackRanges.selectDisjointRanges(ranges, parseMissingRanges(answer)))
            .toList(),
        minCount);
  }

  /** Returns all of {@code ranges} if {@code answer} is a failure. */
  static List<PackRange> listHeldRanges(List<PackRange> ranges, InspectionLinks.Answer answer) {
    return PackRanges.subtractRanges(ranges, parseMissingRanges(answer));
  }

  private static List<PackRange> parseMissingRanges(InspectionLinks.Answer answer) {
    try {
      return WireTypes.fromRangeProtos(answer.response().getMissingRanges().getRangesList());
    } catch (FormatException e) {
      throw new UncheckedIOException(e);
    }
  }
}
