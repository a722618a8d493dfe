package no.flette.grid.writer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import no.flette.core.DotSet;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.ParsedHeader;
import no.flette.grid.format.SignedCommit;
import no.flette.grid.pool.GridServer;
import no.flette.grid.proto.ListSegments;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.SegmentKey;
import no.flette.grid.proto.Segments;
import no.flette.grid.trust.Commits;
import no.flette.grid.trust.FolderPermissions;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;

/**
 * Publishes commits of a lost outbox again, from the servers' copies, so that substitutes replace
 * their unreachable holders.
 */
public final class CommitResender {
  private final Scheduler scheduler;
  private final FolderPermissions permissions;
  private final CommitPublisher publisher;
  private DotSet remainingDots = DotSet.EMPTY;
  private boolean isRunning;

  public CommitResender(
      Scheduler scheduler, FolderPermissions permissions, CommitPublisher publisher) {
    this.scheduler = scheduler;
    this.permissions = permissions;
    this.publisher = publisher;
  }

  /**
   * Starts to resend {@code dots}, unless an earlier call still does. The caller repeats the call
   * for the dots that remain unconfirmed.
   */
  public void resendCommits(DotSet dots, Map<GridServer, DotSet> storedDotsByServer) {
    if (isRunning || permissions.findWriteProblem().isPresent()) {
      return;
    }
    isRunning = true;
    remainingDots = dots;
    scheduler.observeFuture(
        AsyncLoop.runForEach(
            scheduler,
            List.copyOf(storedDotsByServer.entrySet()),
            1,
            stored ->
                Futures.ignoreIoFailure(
                    AsyncLoop.repeatStep(
                        scheduler, () -> resendPage(stored.getKey(), stored.getValue())))),
        _ -> isRunning = false);
  }

  /** Returns whether {@code server} may have further commits to resend. */
  private CompletableFuture<Boolean> resendPage(GridServer server, DotSet storedDots) {
    DotSet dots = remainingDots.intersect(storedDots);
    if (dots.isEmpty()) {
      return completedFuture(false);
    }
    DotSet.Interval first = dots.getInterval(0);
    SegmentKey.Builder after =
        SegmentKey.newBuilder().setReplicaId(first.replicaId()).setLastCounter(first.first() - 1);
    Request request =
        Request.newBuilder()
            .setFolderId(permissions.getFolderId().value())
            .setListSegments(ListSegments.newBuilder().setAfter(after))
            .build();
    return server
        .sendRequest(Lane.BULK, request)
        .thenCompose(
            response -> Futures.startOperation(() -> publishEntries(response.getSegments())));
  }

  /** Returns whether {@code segments} had one of the remaining commits. */
  private CompletableFuture<Boolean> publishEntries(Segments segments) throws FormatException {
    List<CompletableFuture<Void>> publications = new ArrayList<>();
    for (Segments.Entry entry : segments.getEntriesList()) {
      SignedCommit commit = Commits.parseCommit(entry.getCommit());
      if (remainingDots.containsAll(commit.getDots())) {
        ParsedHeader.parseHeader(entry.getHeader()).checkCommit(commit);
        remainingDots = remainingDots.computeDifference(commit.getDots());
        publications.add(
            publisher.publishCommit(new PendingCommit(commit, entry.getHeader()).toBytes()));
      }
    }
    return Futures.awaitAll(publications).thenApply(_ -> !publications.isEmpty());
  }
}
