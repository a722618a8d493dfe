package no.flette.grid.inspect;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import no.flette.core.PackId;
import no.flette.core.PackRange;
import no.flette.core.ServerSet;
import no.flette.grid.FolderId;
import no.flette.grid.coding.ShareConsensus;
import no.flette.grid.coding.ShareSlice;
import no.flette.grid.format.PackRanges;
import no.flette.grid.format.ShareMessages;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.GetShares;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Shares;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;

/**
 * Reads the references of a segment or a checkpoint from its holders, and compares their shares.
 */
final class SegmentVerifier {
  private static final int TRANSFER_BYTES = 512 << 10;
  private static final int TRANSFER_RANGE_COUNT = 256;
  private static final int MAX_REMEMBERED_PACK_COUNT = 65_536;

  /** The holders that failed a check. */
  record Findings(Set<Integer> incompleteServers, Set<Integer> inconsistentServers) {
    Findings() {
      this(new TreeSet<>(), new TreeSet<>());
    }

    Set<Integer> listIntactServers(Collection<Integer> servers) {
      Set<Integer> intact = new TreeSet<>(servers);
      intact.removeAll(incompleteServers);
      intact.removeAll(inconsistentServers);
      return intact;
    }

    boolean isEmpty() {
      return incompleteServers.isEmpty() && inconsistentServers.isEmpty();
    }
  }

  private record PackCopies(FolderId folderId, PackId packId, ServerSet holders) {}

  private final Scheduler scheduler;
  private final InspectionLinks links;

  // Many segments reference the same content; ranges without a finding are read once.
  private final SequencedMap<PackCopies, List<PackRange>> verifiedRanges = new LinkedHashMap<>();
  private long shareBytes;

  SegmentVerifier(Scheduler scheduler, InspectionLinks links) {
    this.scheduler = scheduler;
    this.links = links;
  }

  long getShareBytes() {
    return shareBytes;
  }

  CompletableFuture<Findings> verifyRanges(
      FolderId folderId, ServerSet holders, List<PackRange> ranges) {
    List<PackRange> unverified = new ArrayList<>();
    for (PackRange range : ranges) {
      PackCopies key = new PackCopies(folderId, range.packId(), holders);
      unverified.addAll(
          PackRanges.subtractRanges(List.of(range), verifiedRanges.getOrDefault(key, List.of())));
    }
    Check check =
        new Check(
            folderId,
            holders,
            PackRanges.partitionRanges(unverified, TRANSFER_BYTES, TRANSFER_RANGE_COUNT)
                .iterator());
    check.verifyNextBatch();
    return check.result;
  }

  private static Findings compareShares(
      List<Integer> servers, List<Shares> answers, List<PackRange> ranges) {
    Findings findings = new Findings();
    for (int index = 0; index < ranges.size(); index++) {
      PackRange range = ranges.get(index);
      List<ShareSlice> slices = ShareMessages.collectSlices(servers, answers, index, range);
      List<Integer> present = slices.stream().map(ShareSlice::serverNumber).toList();
      List<Integer> consistent =
          ShareConsensus.findConsistentShares(slices, range.length()).stream()
              .map(ShareSlice::serverNumber)
              .toList();
      for (int server : servers) {
        if (!present.contains(server)) {
          findings.incompleteServers().add(server);
        } else if (!consistent.contains(server)) {
          findings.inconsistentServers().add(server);
        }
      }
    }
    return findings;
  }

  /** The verification of one segment, one transfer at a time. */
  private final class Check {
    private final FolderId folderId;
    private final ServerSet holders;
    private final Iterator<List<PackRange>> batches;
    private final Findings findings = new Findings();
    private final CompletableFuture<Findings> result = new CompletableFuture<>();

    Check(FolderId folderId, ServerSet holders, Iterator<List<PackRange>> batches) {
      this.folderId = folderId;
      this.holders = holders;
      this.batches = batches;
    }

    void verifyNextBatch() {
      if (!batches.hasNext()) {
        result.complete(findings);
        return;
      }
      List<PackRange> ranges = batches.next();
      Request.Builder request =
          Request.newBuilder()
              .setFolderId(folderId.value())
              .setGetShares(GetShares.newBuilder().addAllRanges(WireTypes.toRangeProtos(ranges)));
      scheduler.observeFuture(
          links
              .sendToEach(holders.numbers(), _ -> request)
              .thenCompose(answers -> {
                List<Shares> shares =
                    answers.stream().map(answer -> answer.response().getShares()).toList();
                shareBytes += sumDataBytes(shares);
                return scheduler.offloadWork(
                    Lane.BULK, () -> compareShares(holders.numbers(), shares, ranges));
              }),
          batchFindings -> finishBatch(ranges, batchFindings));
    }

    private void finishBatch(List<PackRange> ranges, Findings batchFindings) {
      findings.incompleteServers().addAll(batchFindings.incompleteServers());
      findings.inconsistentServers().addAll(batchFindings.inconsistentServers());
      if (batchFindings.isEmpty()) {
        ranges.forEach(this::rememberRange);
      }
      verifyNextBatch();
    }

    private void rememberRange(PackRange range) {
      PackCopies key = new PackCopies(folderId, range.packId(), holders);
      List<PackRange> ranges = new ArrayList<>(verifiedRanges.getOrDefault(key, List.of()));
      ranges.add(range);
      verifiedRanges.putLast(key, PackRanges.coalesceRanges(ranges));
      if (verifiedRanges.size() > MAX_REMEMBERED_PACK_COUNT) {
        verifiedRanges.pollFirstEntry();
      }
    }
  }

  private static long sumDataBytes(List<Shares> answers) {
    return answers.stream()
        .flatMap(shares -> shares.getSharesList().stream())
        .mapToLong(share -> share.getData().size())
        .sum();
  }
}
