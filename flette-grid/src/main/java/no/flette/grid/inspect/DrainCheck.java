package no.flette.grid.inspect;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import no.flette.core.ChunkRef;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.PackRange;
import no.flette.core.ServerSet;
import no.flette.grid.FolderId;
import no.flette.grid.coding.ReedSolomon;
import no.flette.grid.format.PackRanges;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.format.SignedCommit;
import no.flette.grid.format.WireTypes;
import no.flette.grid.inspect.InspectionLinks.Answer;
import no.flette.grid.inspect.SegmentListing.ListedSegment;
import no.flette.grid.placement.Placement;
import no.flette.grid.placement.Sites;
import no.flette.grid.proto.CheckSegments;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.SegmentKey;
import no.flette.grid.trust.Membership;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Futures;
import no.flette.platform.Scheduler;

/**
 * Finds the draining servers that can be removed: for each commit and each range of a checkpoint
 * that such a server holds, 10 servers that are not draining confirm their shares, and 3 of them
 * are outside each site, if the grid has as many. A request that fails confirms nothing.
 *
 * <p>The commits of a folder are checked before its checkpoints, because a server drops a commit
 * only in favor of a base.
 */
final class DrainCheck {
  private static final int BATCH_SEGMENT_COUNT = 256;

  /** Bounds the repetitions for a checkpoint that a new base supersedes during its check. */
  private static final int MAX_CHECKPOINT_PASS_COUNT = 4;

  /** At least {@code minCount} of {@code servers} must confirm what one of {@code bound} holds. */
  private record Requirement(List<Integer> servers, int minCount, List<Integer> bound) {}

  private final Scheduler scheduler;
  private final InspectionLinks links;
  private final List<Integer> activeServers;
  private final List<Requirement> requirements = new ArrayList<>();
  // The draining servers for which all evidence so far is positive.
  private final Set<Integer> candidates;

  DrainCheck(
      Scheduler scheduler,
      InspectionLinks links,
      Membership membership,
      List<Integer> drainingServers,
      List<Integer> activeServers) {
    this.scheduler = scheduler;
    this.links = links;
    this.activeServers = activeServers;
    this.candidates = new TreeSet<>(drainingServers);
    requirements.add(new Requirement(activeServers, Placement.HOLDER_COUNT, drainingServers));
    for (ServerSet site : membership.groupServersBySite().values()) {
      Predicate<Integer> isOutside = number -> !site.numbers().contains(number);
      long outsideCount =
          membership.listServers().stream()
              .filter(server -> !server.isDraining() && isOutside.test(server.number()))
              .count();
      if (site.numbers().size() > Sites.MAX_HOLDER_COUNT) {
        requirements.add(
            new Requirement(
                activeServers.stream().filter(isOutside).toList(),
                (int) Math.min(ReedSolomon.FRAGMENT_COUNT, outsideCount),
                drainingServers.stream().filter(isOutside).toList()));
      }
    }
  }

  /**
   * Returns the drained servers. Of a folder for which {@code isPurged} holds, only milestones
   * count.
   */
  CompletableFuture<Set<Integer>> findDrainedServers(
      List<FolderId> folderIds, Predicate<FolderId> isPurged) {
    if (activeServers.size() < Placement.HOLDER_COUNT) {
      candidates.clear();
    }
    return checkEach(folderIds.stream().filter(isPurged.negate()).toList(), this::checkFolder)
        .thenCompose(_ -> checkEach(folderIds, this::checkMilestones))
        .handle((_, error) -> {
          if (error != null) {
            var _ = Futures.requireIoException(error);
            candidates.clear();
          }
          return candidates;
        });
  }

  private <T> CompletableFuture<Void> checkEach(
      List<T> inputs, Function<T, CompletableFuture<Void>> check) {
    Iterator<T> remaining = inputs.iterator();
    return AsyncLoop.repeatStep(
        scheduler,
        () ->
            candidates.isEmpty() || !remaining.hasNext()
                ? CompletableFuture.completedFuture(false)
                : check.apply(remaining.next()).thenApply(_ -> true));
  }

  private CompletableFuture<Void> checkFolder(FolderId folderId) {
    BaseListing bases = new BaseListing(links, folderId);
    Set<Integer> failedServers = new TreeSet<>();
    SegmentListing listing =
        new SegmentListing(links, List.copyOf(candidates), folderId, new Dot(0, 0), failedServers);
    return AsyncLoop.repeatStep(
            scheduler,
            () ->
                listing
                    .readSegments(BATCH_SEGMENT_COUNT)
                    .thenCompose(segments -> {
                      candidates.removeAll(failedServers);
                      return checkEach(
                              segments.stream()
                                  .gather(Gatherers.windowFixed(BATCH_SEGMENT_COUNT))
                                  .toList(),
                              batch -> checkSegments(folderId, bases, batch))
                          .thenApply(_ -> !segments.isEmpty() && !candidates.isEmpty());
                    }))
        .thenCompose(_ -> checkCheckpoints(bases, 1));
  }

  private CompletableFuture<Void> checkSegments(
      FolderId folderId, BaseListing bases, List<ListedSegment> listed) {
    List<ListedSegment> segments =
        listed.stream()
            .filter(segment -> !Collections.disjoint(segment.holders(), candidates))
            .filter(segment -> !bases.coversDots(segment.commit().getDots()))
            .toList();
    if (segments.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    CheckSegments.Builder check = CheckSegments.newBuilder();
    segments.forEach(segment -> check.addKeys(createKey(segment.commit())));
    Request.Builder request =
        Request.newBuilder().setFolderId(folderId.value()).setCheckSegments(check);
    return links
        .sendToEach(activeServers, _ -> request)
        .thenCompose(answers -> {
          Map<DotSet, List<Integer>> blockedByDots = new LinkedHashMap<>();
          for (int index = 0; index < segments.size(); index++) {
            ListedSegment segment = segments.get(index);
            for (Requirement requirement : requirements) {
              if (countConfirmations(selectAnswers(answers, requirement), index, segment.commit())
                  < requirement.minCount()) {
                blockedByDots
                    .computeIfAbsent(segment.commit().getDots(), _ -> new ArrayList<>())
                    .addAll(
                        requirement.bound().stream().filter(segment.holders()::contains).toList());
              }
            }
          }
          return blockedByDots.isEmpty()
              ? CompletableFuture.<Void>completedFuture(null)
              : bases
                  .refreshBases()
                  .thenRun(() ->
                      blockedByDots.forEach((dots, blocked) -> {
                        if (!bases.coversDots(dots)) {
                          blocked.forEach(candidates::remove);
                        }
                      }));
        });
  }

  /** {@code answers} are those of all active servers. */
  private List<Answer> selectAnswers(List<Answer> answers, Requirement requirement) {
    return requirement.servers().stream()
        .map(number -> answers.get(activeServers.indexOf(number)))
        .filter(answer -> !answer.isFailure())
        .toList();
  }

  private CompletableFuture<Void> checkCheckpoints(BaseListing bases, int passCount) {
    if (candidates.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    Set<Integer> blockedServers = new TreeSet<>();
    return bases
        .refreshBases()
        .thenCompose(_ -> {
          candidates.removeAll(bases.getFailedServers());
          List<ParsedCheckpoint> checked = bases.listNeededCheckpoints();
          return checkEach(checked, checkpoint -> checkCheckpoint(checkpoint, blockedServers))
              .thenCompose(_ ->
                  blockedServers.isEmpty()
                      ? CompletableFuture.completedFuture(false)
                      : bases
                          .refreshBases()
                          .thenApply(_ -> !bases.listNeededCheckpoints().containsAll(checked)));
        })
        .thenCompose(isOutdated -> {
          if (isOutdated && passCount < MAX_CHECKPOINT_PASS_COUNT) {
            return checkCheckpoints(bases, passCount + 1);
          }
          candidates.removeAll(blockedServers);
          return CompletableFuture.completedFuture(null);
        });
  }

  private CompletableFuture<Void> checkMilestones(FolderId folderId) {
    Set<Integer> blockedServers = new TreeSet<>();
    return links
        .collectMilestones(folderId)
        .thenCompose(reports -> {
          candidates.retainAll(reports.listsByServer().keySet());
          return checkEach(
              links.listKeptMilestones(reports),
              milestone ->
                  reports
                      .fetchHeader(milestone, links::sendRequest)
                      .thenCompose(parsed -> checkCheckpoint(parsed, blockedServers)));
        })
        .thenRun(() -> candidates.removeAll(blockedServers));
  }

  /** Adds the candidates that {@code checkpoint} still needs to {@code blockedServers}. */
  private CompletableFuture<Void> checkCheckpoint(
      ParsedCheckpoint checkpoint, Set<Integer> blockedServers) {
    FolderId folderId = checkpoint.checkpoint().folder();
    ReferenceReader reader = links.createReferenceReader(folderId);
    Function<List<ChunkRef>, CompletableFuture<Void>> checkPage =
        page ->
            blockedServers.containsAll(candidates)
                ? CompletableFuture.completedFuture(null)
                : reader
                    .readPage(page)
                    .thenApply(groups ->
                        groups.stream().flatMap(group -> group.ranges().stream()).toList())
                    .thenCompose(ranges -> checkRanges(folderId, ranges, blockedServers));
    return checkRanges(folderId, checkpoint.listPageRanges(), blockedServers)
        .thenCompose(_ -> checkEach(checkpoint.referencePages(), checkPage))
        .exceptionally(error -> {
          var _ = Futures.requireIoException(error);
          blockedServers.addAll(candidates);
          return null;
        });
  }

  private CompletableFuture<Void> checkRanges(
      FolderId folderId, List<PackRange> ranges, Set<Integer> blockedServers) {
    List<PackRange> coalesced = PackRanges.coalesceRanges(ranges);
    return ContentPresence.checkRanges(links, activeServers, folderId, coalesced)
        .thenCompose(answers ->
            checkEach(
                requirements,
                requirement ->
                    blockHolders(
                        folderId,
                        requirement.minCount() == 0
                            ? List.of()
                            : ContentPresence.findRareWholeRanges(
                                ranges,
                                selectAnswers(answers, requirement),
                                requirement.minCount()),
                        requirement.bound().stream().filter(candidates::contains).toList(),
                        blockedServers)));
  }

  /**
   * Adds those of {@code servers} that hold some of {@code unconfirmed} to {@code blockedServers}.
   */
  private CompletableFuture<Void> blockHolders(
      FolderId folderId,
      List<PackRange> unconfirmed,
      List<Integer> servers,
      Set<Integer> blockedServers) {
    if (unconfirmed.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return ContentPresence.checkRanges(links, servers, folderId, unconfirmed)
        .thenAccept(answers -> {
          for (int index = 0; index < answers.size(); index++) {
            if (!ContentPresence.listHeldRanges(unconfirmed, answers.get(index)).isEmpty()) {
              blockedServers.add(servers.get(index));
            }
          }
        });
  }

  private static long countConfirmations(List<Answer> answers, int index, SignedCommit commit) {
    ByteString segmentId = WireTypes.toProto(commit.segmentId());
    return answers.stream()
        .map(answer -> answer.response().getSegmentChecks().getSegmentIdsList())
        .filter(segmentIds -> index < segmentIds.size() && segmentIds.get(index).equals(segmentId))
        .count();
  }

  private static SegmentKey createKey(SignedCommit commit) {
    return SegmentKey.newBuilder()
        .setFolderId(commit.folder().value())
        .setReplicaId(commit.firstDot().replicaId())
        .setLastCounter(commit.firstDot().counter() + commit.recordCount() - 1)
        .build();
  }
}
