package no.flette.grid.inspect;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import no.flette.core.Dot;
import no.flette.core.PackRange;
import no.flette.core.ServerSet;
import no.flette.grid.FolderId;
import no.flette.grid.coding.ReedSolomon;
import no.flette.grid.format.PackRanges;
import no.flette.grid.format.PageCodec;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.format.SignedCheckpoint;
import no.flette.grid.format.SignedCommit;
import no.flette.grid.inspect.GridInspector.Progress;
import no.flette.grid.inspect.SegmentListing.ListedSegment;
import no.flette.grid.inspect.SegmentVerifier.Findings;
import no.flette.grid.milestone.MilestoneReports;
import no.flette.grid.placement.Placement;
import no.flette.grid.placement.UnreadRemovals;
import no.flette.platform.Futures;
import no.flette.platform.Scheduler;

/** One pass over the milestones, the base checkpoints and the segments of some folders. */
final class Verification {
  private static final int PARALLEL_SEGMENT_COUNT = 8;

  /** Asks the servers whether they may have collected what was found incomplete. */
  private interface GarbageCheck {
    CompletableFuture<Boolean> isCollectable();
  }

  private final Scheduler scheduler;
  private final InspectionLinks links;
  private final SegmentVerifier verifier;
  private final List<FolderId> folderIds;
  private final int skippedFolderCount;
  private final Map<String, ServerSet> serversBySite;
  private final Map<String, Long> dependentCountsBySite = new TreeMap<>();
  private final Consumer<Progress> onProgress;
  private final ListIterator<FolderId> remainingFolders;
  private final Set<Integer> unreachableServers = new TreeSet<>();
  private final List<VerifyReport.Problem> problems = new ArrayList<>();
  private final CompletableFuture<VerifyReport> result = new CompletableFuture<>();
  private UnreadRemovals removals = UnreadRemovals.NONE;
  private long segmentCount;
  private int checkpointCount;
  private long problemCount;
  private int minShareCount = Placement.HOLDER_COUNT;

  Verification(
      Scheduler scheduler,
      InspectionLinks links,
      List<FolderId> folderIds,
      int skippedFolderCount,
      Map<String, ServerSet> serversBySite,
      Consumer<Progress> onProgress) {
    this.serversBySite = serversBySite;
    this.onProgress = onProgress;
    this.scheduler = scheduler;
    this.links = links;
    this.verifier = new SegmentVerifier(scheduler, links);
    this.folderIds = folderIds;
    this.skippedFolderCount = skippedFolderCount;
    this.remainingFolders = folderIds.listIterator();
  }

  CompletableFuture<VerifyReport> startVerification(List<FolderId> milestoneFolderIds) {
    scheduler.observeFuture(
        links
            .readUnreadRemovals()
            .thenAccept(counts -> removals = counts)
            .thenCompose(_ -> runInSequence(milestoneFolderIds, this::verifyMilestones)),
        _ -> verifyNextFolder(),
        result::completeExceptionally);
    return result;
  }

  private CompletableFuture<Void> verifyMilestones(FolderId folderId) {
    return links
        .collectMilestones(folderId)
        .thenCompose(reports ->
            runInSequence(
                links.listKeptMilestones(reports),
                milestone -> verifyMilestone(reports, milestone)));
  }

  private CompletableFuture<Void> verifyMilestone(
      MilestoneReports reports, SignedCheckpoint milestone) {
    GarbageCheck check =
        () ->
            links
                .collectMilestones(milestone.folder())
                .thenApply(current -> !links.listKeptMilestones(current).contains(milestone));
    return reports
        .fetchHeader(milestone, links::sendRequest)
        .thenCompose(parsed -> verifyPinnedPages(check, parsed))
        .exceptionallyCompose(error ->
            addBaseResult(
                check,
                milestone,
                "Header (" + Futures.requireIoException(error).getMessage() + ")",
                new TreeSet<>(),
                new Findings()));
  }

  private void verifyNextFolder() {
    if (remainingFolders.hasNext()) {
      FolderId folderId = remainingFolders.next();
      BaseListing bases = new BaseListing(links, folderId);
      scheduler.observeFuture(
          bases
              .refreshBases()
              .thenCompose(
                  _ -> runInSequence(bases.listCurrentBases(), base -> verifyBase(bases, base)))
              .thenCompose(_ ->
                  runInSequence(
                      bases.listNewerCheckpoints(), newer -> checkContentExists(bases, newer))),
          _ ->
              verifyNextSegments(
                  bases, new SegmentListing(links, folderId, new Dot(0, 0), unreachableServers)),
          result::completeExceptionally);
      return;
    }
    boolean mayMissSegments = removals.mayHideCommit(unreachableServers);
    result.complete(
        new VerifyReport(
            folderIds.size(),
            skippedFolderCount,
            segmentCount,
            checkpointCount,
            verifier.getShareBytes(),
            mayMissSegments ? 0 : minShareCount,
            dependentCountsBySite,
            toServerSet(unreachableServers),
            mayMissSegments,
            problemCount,
            List.copyOf(problems)));
  }

  /** The base has the versions whose segments are dropped. Any server may hold their content. */
  private CompletableFuture<Void> verifyBase(BaseListing bases, ParsedCheckpoint base) {
    checkpointCount++;
    return verifyPinnedPages(createGarbageCheck(bases, () -> bases.isSuperseded(base)), base);
  }

  /** Verifies the pages and the content of a base or a milestone. */
  private CompletableFuture<Void> verifyPinnedPages(GarbageCheck check, ParsedCheckpoint base) {
    ReferenceReader reader = links.createReferenceReader(base.checkpoint().folder());
    return verifyGroup(
            check,
            base,
            "Pages",
            new PageCodec.ReferenceGroup(new ServerSet(links.listNumbers()), base.listPageRanges()))
        .thenCompose(_ ->
            runInSequence(
                base.referencePages(), page -> verifyPage(check, base, reader.readPage(page))));
  }

  /**
   * Finds content that a newer checkpoint lists, and that neither the base nor the log has kept.
   * Unreadable pages are no problem, because no version depends on them.
   */
  private CompletableFuture<Void> checkContentExists(BaseListing bases, ParsedCheckpoint newer) {
    SignedCheckpoint checkpoint = newer.checkpoint();
    ReferenceReader reader = links.createReferenceReader(checkpoint.folder());
    Function<List<PackRange>, CompletableFuture<Void>> reportLoss =
        lost ->
            lost.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : addResult(
                    createGarbageCheck(bases, () -> !bases.isAboveBases(newer)),
                    createProblem(
                        checkpoint.folder(),
                        checkpoint.device(),
                        "Lost content %s in checkpoint %s"
                            .formatted(lost.getFirst(), checkpoint.id()),
                        new TreeSet<>(),
                        new Findings()));
    return runInSequence(
        newer.referencePages(),
        page ->
            Futures.ignoreIoFailure(
                reader
                    .readPage(page)
                    .thenApply(groups ->
                        groups.stream().flatMap(group -> group.ranges().stream()).toList())
                    .thenCompose(ranges ->
                        ContentPresence.findLostRanges(
                            links, checkpoint.folder(), PackRanges.coalesceRanges(ranges)))
                    .thenCompose(reportLoss)));
  }

  private CompletableFuture<Void> verifyPage(
      GarbageCheck check,
      ParsedCheckpoint base,
      CompletableFuture<List<PageCodec.ReferenceGroup>> page) {
    return page.exceptionallyCompose(error ->
            addBaseResult(
                    check,
                    base.checkpoint(),
                    "Reference page (" + Futures.requireIoException(error).getMessage() + ")",
                    new TreeSet<>(),
                    new Findings())
                .thenApply(_ -> List.of()))
        .thenCompose(groups ->
            runInSequence(
                groups,
                group ->
                    verifyGroup(
                        check, base, "Content of holders " + group.holders().numbers(), group)));
  }

  private CompletableFuture<Void> verifyGroup(
      GarbageCheck check, ParsedCheckpoint base, String part, PageCodec.ReferenceGroup group) {
    ServerSet servers = new ServerSet(links.listNumbers());
    return checkUntilStable(
            () -> verifier.verifyRanges(base.checkpoint().folder(), servers, group.ranges()),
            findings -> findings.listIntactServers(servers.numbers()),
            List.of())
        .thenCompose(findings -> {
          Set<Integer> intactServers = findings.listIntactServers(servers.numbers());
          findings.incompleteServers().retainAll(group.holders().numbers());
          return addBaseResult(check, base.checkpoint(), part, intactServers, findings);
        });
  }

  private CompletableFuture<Void> addBaseResult(
      GarbageCheck check,
      SignedCheckpoint checkpoint,
      String part,
      Set<Integer> intactServers,
      Findings findings) {
    return addResult(
        check,
        createProblem(
            checkpoint.folder(),
            checkpoint.device(),
            part
                + (checkpoint.isMilestone() ? " in milestone " : " in checkpoint ")
                + checkpoint.id(),
            intactServers,
            findings));
  }

  private <T> CompletableFuture<Void> runInSequence(
      List<T> inputs, Function<T, CompletableFuture<Void>> step) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    runRemaining(inputs.iterator(), step, done);
    return done;
  }

  private <T> void runRemaining(
      Iterator<T> inputs, Function<T, CompletableFuture<Void>> step, CompletableFuture<Void> done) {
    if (inputs.hasNext()) {
      scheduler.observeFuture(
          step.apply(inputs.next()),
          _ -> runRemaining(inputs, step, done),
          done::completeExceptionally);
    } else {
      done.complete(null);
    }
  }

  private void verifyNextSegments(BaseListing bases, SegmentListing listing) {
    onProgress.accept(
        new Progress(
            remainingFolders.previousIndex(),
            folderIds.size(),
            segmentCount,
            verifier.getShareBytes()));
    scheduler.observeFuture(
        listing.readSegments(PARALLEL_SEGMENT_COUNT),
        segments -> {
          if (segments.isEmpty()) {
            verifyNextFolder();
          } else {
            scheduler.observeFuture(
                CompletableFuture.allOf(
                    segments.stream()
                        .filter(segment -> !bases.coversDots(segment.commit().getDots()))
                        .map(segment -> verifySegment(bases, segment))
                        .toArray(CompletableFuture<?>[]::new)),
                _ -> verifyNextSegments(bases, listing),
                result::completeExceptionally);
          }
        });
  }

  private CompletableFuture<Void> verifySegment(BaseListing bases, ListedSegment listed) {
    segmentCount++;
    SignedCommit commit = listed.commit();
    // Without holders, a repetition lists them again.
    Iterator<ListedSegment> listings =
        Stream.iterate(listed, _ -> new ListedSegment(commit, listed.header(), Set.of()))
            .iterator();
    return checkUntilStable(
            () -> refreshHolders(listings.next()).thenCompose(this::readSegment),
            problem -> problem.intactServers().numbers(),
            List.of())
        .thenCompose(problem ->
            addResult(
                createGarbageCheck(bases, () -> bases.coversDots(commit.getDots())), problem));
  }

  private CompletableFuture<VerifyReport.Problem> readSegment(ListedSegment segment) {
    SignedCommit commit = segment.commit();
    return verifier
        .verifyRanges(
            commit.folder(), toServerSet(segment.holders()), segment.header().references())
        .thenApply(findings ->
            createProblem(
                commit.folder(),
                commit.device(),
                "Segment " + commit.firstDot(),
                findings.listIntactServers(segment.holders()),
                findings));
  }

  /**
   * Repeats a {@code check} that finds too few shares until it finds the same servers twice. A
   * share that moves meanwhile can be missed on both of its servers.
   */
  private <T> CompletableFuture<T> checkUntilStable(
      Supplier<CompletableFuture<T>> check,
      Function<T, Collection<Integer>> listIntactServers,
      List<Integer> previousServers) {
    return check
        .get()
        .thenCompose(outcome -> {
          List<Integer> servers = List.copyOf(listIntactServers.apply(outcome));
          return servers.size() >= Placement.HOLDER_COUNT
                  || servers.equals(previousServers)
                  || problemCount > 0
              ? CompletableFuture.completedFuture(outcome)
              : checkUntilStable(check, listIntactServers, servers);
        });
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

  private GarbageCheck createGarbageCheck(BaseListing bases, BooleanSupplier isCollectable) {
    return () ->
        (problemCount < VerifyReport.MAX_LISTED_PROBLEM_COUNT
                ? bases.refreshBases()
                : CompletableFuture.<Void>completedFuture(null))
            .thenApply(_ -> isCollectable.getAsBoolean());
  }

  /** Records {@code candidate} if it is a problem, unless it has become garbage. */
  private CompletableFuture<Void> addResult(GarbageCheck check, VerifyReport.Problem candidate) {
    int intactCount = candidate.intactServers().numbers().size();
    if (intactCount >= Placement.HOLDER_COUNT
        && candidate.inconsistentServers().numbers().isEmpty()) {
      recordSiteDependence(candidate.intactServers());
      return CompletableFuture.completedFuture(null);
    }
    return check
        .isCollectable()
        .thenAccept(isCollectable -> {
          if (!isCollectable) {
            recordSiteDependence(candidate.intactServers());
            minShareCount = Math.min(minShareCount, intactCount);
            if (++problemCount <= VerifyReport.MAX_LISTED_PROBLEM_COUNT) {
              problems.add(candidate);
            }
          }
        });
  }

  private void recordSiteDependence(ServerSet intactServers) {
    serversBySite.forEach((site, servers) -> {
      List<Integer> outside = new ArrayList<>(intactServers.numbers());
      if (outside.removeAll(servers.numbers()) && outside.size() < ReedSolomon.FRAGMENT_COUNT) {
        dependentCountsBySite.merge(site, 1L, Long::sum);
      }
    });
  }

  private static VerifyReport.Problem createProblem(
      FolderId folderId,
      String device,
      String subject,
      Set<Integer> intactServers,
      Findings findings) {
    return new VerifyReport.Problem(
        folderId,
        device,
        subject,
        toServerSet(intactServers),
        toServerSet(findings.incompleteServers()),
        toServerSet(findings.inconsistentServers()));
  }

  private static ServerSet toServerSet(Set<Integer> servers) {
    return new ServerSet(List.copyOf(servers));
  }
}
