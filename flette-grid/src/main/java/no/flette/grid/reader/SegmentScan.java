package no.flette.grid.reader;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import no.flette.core.CommittedSegment;
import no.flette.core.DotSet;
import no.flette.grid.checkpoint.SegmentSource;
import no.flette.grid.format.FactoredSegment;
import no.flette.grid.format.SignedCommit;
import no.flette.grid.pool.GridServer;
import no.flette.grid.pool.ServerPool;
import no.flette.grid.transfer.ShareTransfer;
import no.flette.grid.trust.Commits;
import no.flette.grid.trust.FolderPermissions;
import no.flette.grid.trust.Membership;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;

/**
 * One {@link SegmentSource#readSegments}. It asks one server after the other for the commits that
 * are still missing, so its cost depends on the requested dots and not on the retained log.
 */
public final class SegmentScan implements SegmentLoader.Listener {
  /**
   * What a scan could not deliver.
   *
   * @param unreadableCommits the commits of {@code dots} that a server has
   * @param hasAllAnswers whether no request for commits failed
   */
  record Gaps(DotSet dots, List<SignedCommit> unreadableCommits, boolean hasAllAnswers) {}

  private final Scheduler scheduler;
  private final FolderPermissions permissions;
  private final SegmentLoader loader;
  private final Consumer<CommittedSegment> consumer;
  private final Queue<GridServer> servers;
  private final Map<AnnouncedSegment, CompletableFuture<Void>> loads = new LinkedHashMap<>();
  private final List<SignedCommit> unreadableCommits = new ArrayList<>();
  private DotSet absentDots;

  /** The absent dots that the first of {@link #servers} may still have. */
  private DotSet unqueriedDots;

  private boolean hasAllAnswers = true;

  /** Whether a segment is also delivered if only some of its dots were requested. */
  private boolean acceptsOverlap;

  SegmentScan(
      ServerPool pool,
      FolderPermissions permissions,
      ShareTransfer transfer,
      DotSet dots,
      Consumer<CommittedSegment> consumer) {
    this.scheduler = pool.getEnvironment().scheduler();
    this.permissions = permissions;
    this.loader = new SegmentLoader(scheduler, transfer, this);
    this.consumer = consumer;
    this.servers = new ArrayDeque<>(pool.rankForReading(Lane.BULK));
    this.absentDots = dots;
    this.unqueriedDots = dots;
  }

  public static SegmentSource createSource(
      ServerPool pool, FolderPermissions permissions, ShareTransfer transfer) {
    return (dots, consumer) ->
        new SegmentScan(pool, permissions, transfer, dots, consumer)
            .runScan()
            .thenApply(Gaps::dots);
  }

  /** Like {@link #createSource}, but a segment needs only one of its dots to be requested. */
  public static SegmentSource createOverlapSource(
      ServerPool pool, FolderPermissions permissions, ShareTransfer transfer) {
    return (dots, consumer) -> {
      SegmentScan scan = new SegmentScan(pool, permissions, transfer, dots, consumer);
      scan.acceptsOverlap = true;
      return scan.runScan().thenApply(Gaps::dots);
    };
  }

  CompletableFuture<Gaps> runScan() {
    return AsyncLoop.repeatStep(scheduler, this::readBatch)
        .thenApply(_ ->
            new Gaps(
                absentDots.computeUnion(SignedCommit.collectDots(unreadableCommits)),
                unreadableCommits,
                hasAllAnswers));
  }

  @Override
  public void onLoaded(AnnouncedSegment announced, FactoredSegment segment) {
    SignedCommit commit = announced.getCommit();
    scheduler.executeDeferred(() -> {
      consumer.accept(new CommittedSegment(segment.toSegment(), commit.device(), commit.holders()));
      finishLoad(announced);
    });
  }

  @Override
  public void onFailure(AnnouncedSegment announced, IOException error) {
    unreadableCommits.add(announced.getCommit());
    finishLoad(announced);
  }

  private void finishLoad(AnnouncedSegment announced) {
    loader.releaseSegment(announced);
    Objects.requireNonNull(loads.remove(announced)).complete(null);
  }

  private CompletableFuture<Boolean> readBatch() {
    if (unqueriedDots.isEmpty()) {
      servers.poll();
      unqueriedDots = absentDots;
    }
    if (absentDots.isEmpty() || servers.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    DotSet page = CommitLookup.getFirstPage(unqueriedDots);
    Membership membership = permissions.getMembership();
    return CommitLookup.requestCommits(servers.element(), permissions.getFolderId(), page)
        .thenCompose(
            batch -> scheduler.offloadWork(Lane.BULK, () -> Commits.verifyBatch(batch, membership)))
        .thenCompose(commits -> loadSegments(page, commits.values()))
        .thenApply(_ -> true)
        .exceptionally(error -> {
          var _ = Futures.requireIoException(error);
          hasAllAnswers = false;
          unqueriedDots = DotSet.EMPTY;
          return true;
        });
  }

  private CompletableFuture<Void> loadSegments(DotSet page, Collection<SignedCommit> commits) {
    List<AnnouncedSegment> segments = new ArrayList<>();
    for (SignedCommit commit : commits) {
      if (commit.folder().equals(permissions.getFolderId())
          && (acceptsOverlap
              ? !absentDots.intersect(commit.getDots()).isEmpty()
              : absentDots.containsAll(commit.getDots()))) {
        absentDots = absentDots.computeDifference(commit.getDots());
        segments.add(new AnnouncedSegment(commit, /* isUrgent= */ false, /* isLive= */ false));
        loads.put(segments.getLast(), new CompletableFuture<>());
      }
    }
    // A response has a size limit, so only one without progress ends the page.
    unqueriedDots =
        segments.isEmpty()
            ? unqueriedDots.computeDifference(page)
            : unqueriedDots.intersect(absentDots);
    CompletableFuture<Void> loaded = Futures.awaitAll(List.copyOf(loads.values()));
    loader.loadSegments(segments);
    return loaded;
  }
}
