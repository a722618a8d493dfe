package no.flette.grid.inspect;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Dot;
import no.flette.core.ServerSet;
import no.flette.grid.FolderId;
import no.flette.grid.inspect.SegmentListing.ListedSegment;
import no.flette.grid.inspect.SegmentVerifier.Findings;
import no.flette.grid.placement.Placement;
import no.flette.grid.trust.SignedCommit;
import no.flette.platform.Scheduler;

/** One pass over the segments of some folders. */
final class Verification {
  private static final int PARALLEL_SEGMENT_COUNT = 8;

  private final Scheduler scheduler;
  private final InspectionLinks links;
  private final SegmentVerifier verifier;
  private final List<FolderId> folderIds;
  private final int skippedFolderCount;
  private final Iterator<FolderId> remainingFolders;
  private final Set<Integer> unreachableServers = new TreeSet<>();
  private final List<VerifyReport.Problem> problems = new ArrayList<>();
  private final CompletableFuture<VerifyReport> result = new CompletableFuture<>();
  private long segmentCount;
  private long problemCount;
  private int minShareCount = Placement.HOLDER_COUNT;

  Verification(
      Scheduler scheduler,
      InspectionLinks links,
      List<FolderId> folderIds,
      int skippedFolderCount) {
    this.scheduler = scheduler;
    this.links = links;
    this.verifier = new SegmentVerifier(scheduler, links);
    this.folderIds = folderIds;
    this.skippedFolderCount = skippedFolderCount;
    this.remainingFolders = folderIds.iterator();
  }

  CompletableFuture<VerifyReport> start() {
    verifyNextFolder();
    return result;
  }

  private void verifyNextFolder() {
    if (remainingFolders.hasNext()) {
      verifyNextSegments(
          new SegmentListing(links, remainingFolders.next(), new Dot(0, 0), unreachableServers));
      return;
    }
    result.complete(
        new VerifyReport(
            folderIds.size(),
            skippedFolderCount,
            segmentCount,
            verifier.getShareBytes(),
            minShareCount,
            toServerSet(unreachableServers),
            problemCount,
            List.copyOf(problems)));
  }

  private void verifyNextSegments(SegmentListing listing) {
    scheduler.observe(
        listing.readSegments(PARALLEL_SEGMENT_COUNT),
        segments -> {
          if (segments.isEmpty()) {
            verifyNextFolder();
          } else {
            scheduler.observe(
                CompletableFuture.allOf(
                    segments.stream()
                        .map(this::verifySegment)
                        .toArray(CompletableFuture<?>[]::new)),
                _ -> verifyNextSegments(listing));
          }
        });
  }

  private CompletableFuture<Void> verifySegment(ListedSegment listed) {
    return refreshHolders(listed)
        .thenCompose(segment ->
            verifier.verifySegment(segment).thenAccept(findings -> addFindings(segment, findings)));
  }

  /** A segment that was written during the listing appears on only some of the pages. */
  private CompletableFuture<ListedSegment> refreshHolders(ListedSegment segment) {
    SignedCommit commit = segment.commit();
    if (segment.holders().size() >= Placement.HOLDER_COUNT
        || problemCount >= VerifyReport.MAX_LISTED_PROBLEM_COUNT) {
      return CompletableFuture.completedFuture(segment);
    }
    Dot before = new Dot(commit.firstDot().replicaId(), commit.firstDot().counter() - 1);
    return new SegmentListing(links, commit.folder(), before, unreachableServers)
        .readSegments(1)
        .thenApply(segments ->
            segments.stream()
                .filter(other -> other.commit().hash().equals(commit.hash()))
                .findFirst()
                .orElse(segment));
  }

  private void addFindings(ListedSegment segment, Findings findings) {
    Set<Integer> intactServers = new TreeSet<>(segment.holders());
    intactServers.removeAll(findings.incompleteServers());
    intactServers.removeAll(findings.inconsistentServers());
    segmentCount++;
    minShareCount = Math.min(minShareCount, intactServers.size());
    if (intactServers.size() >= Placement.HOLDER_COUNT
        && findings.inconsistentServers().isEmpty()) {
      return;
    }
    if (++problemCount <= VerifyReport.MAX_LISTED_PROBLEM_COUNT) {
      problems.add(
          new VerifyReport.Problem(
              segment.commit().folder(),
              segment.commit().device(),
              segment.commit().firstDot(),
              toServerSet(intactServers),
              toServerSet(findings.incompleteServers()),
              toServerSet(findings.inconsistentServers())));
    }
  }

  private static ServerSet toServerSet(Set<Integer> servers) {
    return new ServerSet(List.copyOf(servers));
  }
}
