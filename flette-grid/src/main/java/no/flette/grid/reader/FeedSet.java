package no.flette.grid.reader;

import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import no.flette.core.DotSet;
import no.flette.core.ServerSet;
import no.flette.grid.checkpoint.CheckpointCatalog;
import no.flette.grid.format.FeedBatches;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.format.WireTypes;
import no.flette.grid.pool.GridServer;
import no.flette.grid.pool.ServerPool;
import no.flette.grid.proto.Barrier;
import no.flette.grid.proto.CheckpointStatus;
import no.flette.grid.proto.FeedBatch;
import no.flette.grid.proto.FeedCredit;
import no.flette.grid.proto.GetCommits;
import no.flette.grid.proto.Notification;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.grid.proto.Subscribe;
import no.flette.grid.rpc.RpcChannel;
import no.flette.grid.trust.FolderPermissions;
import no.flette.platform.Lane;
import no.flette.platform.RetryTimer;
import no.flette.platform.Scheduler;

/** One folder's subscriptions, one per reachable server, with credit-based flow control. */
public final class FeedSet {
  /** The number of full batches that a server may send ahead. Credit returns in halves of this. */
  private static final int CREDIT_BATCH_COUNT = 6;

  /** A feed with more announcements than this in the inbox is told to pause its backlog. */
  private static final int MAX_BACKLOG_COUNT = 512;

  /** Above this a feed gets no credit. The backlog that is in flight at a pause stays below it. */
  private static final int MAX_UNSETTLED_COUNT = 3072;

  /** Most backlogs are merged within this time, and in causal order. */
  private static final Duration NEWEST_SAVES_DELAY = Duration.ofSeconds(10);

  private static final Duration HEADER_RETRY_DELAY = Duration.ofSeconds(2);

  /** The subscription on one connection. */
  final class Feed {
    private final GridServer server;
    private final RpcChannel channel;
    private final RetryTimer retryTimer =
        new RetryTimer(scheduler, ServerPool.RETRY_DELAYS, this::openFeed);

    /** Completes when the checkpoints announced so far are in the catalog. */
    private CompletableFuture<Void> announcements = CompletableFuture.completedFuture(null);

    private long announcementCount;
    private boolean isSubscribed;
    private boolean isBacklogPaused;
    private int usedCreditUnits;
    private int unsettledCount;

    private Feed(GridServer server, RpcChannel channel) {
      this.server = server;
      this.channel = channel;
    }

    GridServer getServer() {
      return server;
    }

    /** Sends {@code request} on the feed's own connection, never on a later one. */
    CompletableFuture<Response> sendRequest(Request.Builder request) {
      return channel.sendRequest(request.setFolderId(folderId).build());
    }

    /** Completes when the feed has announced all that the server held at this call. */
    CompletableFuture<BarrierAnswer> awaitBarrier(boolean isPartial) {
      return sendRequest(
              Request.newBuilder().setBarrier(Barrier.newBuilder().setIsPartial(isPartial)))
          .thenCompose(response -> {
            try {
              ServerSet writtenOff = WireTypes.toServerSet(response.getWrittenOffServers());
              return awaitAnnouncements()
                  .thenApply(_ ->
                      new BarrierAnswer(
                          writtenOff,
                          response.getBarrierServerCount(),
                          response.getUnreadRemovalCountsMap()));
            } catch (FormatException e) {
              return CompletableFuture.failedFuture(e);
            }
          });
    }

    /** A checkpoint that is dropped while its header is requested is followed by a newer one. */
    private CompletableFuture<Void> awaitAnnouncements() {
      long awaitedCount = announcementCount;
      return announcements.thenCompose(
          _ -> announcementCount == awaitedCount ? announcements : awaitAnnouncements());
    }

    private void openFeed() {
      if (!channel.isOpen() || !equals(feeds.get(server.getNumber()))) {
        return;
      }
      scheduler.observeFuture(
          CheckpointCatalog.listCheckpoints(this::sendRequest)
              .thenCompose(this::loadNewestCheckpoint)
              .thenCompose(this::sendSubscription),
          _ -> {
            isSubscribed = true;
            returnCredit();
            follower.requestMissingDots();
            onSubscribed.run();
            scheduler.scheduleTask(NEWEST_SAVES_DELAY, this::requestNewestSaves);
          },
          _ -> retryTimer.scheduleRetry());
    }

    /** A long backlog or a checkpoint must not delay the saves that just preceded the feed (P5). */
    private void requestNewestSaves() {
      if (channel.isOpen() && (inbox.isAwaitingCheckpoint() || unsettledCount > 0)) {
        scheduler.observeFuture(
            sendRequest(
                Request.newBuilder()
                    .setGetCommits(GetCommits.newBuilder().setIsForNewestSaves(true))),
            response -> inbox.expediteCommits(server.getNumber(), response.getCommits()),
            _ -> {}); // The backlog has them too.
      }
    }

    /** Returns the server's newest checkpoint, and starts its merge if that is worth it. */
    private CompletableFuture<Optional<ParsedCheckpoint>> loadNewestCheckpoint(
        List<CheckpointStatus> statuses) {
      List<CheckpointStatus> newest =
          statuses.stream().filter(status -> !status.getIsSuperseded()).toList();
      if (newest.isEmpty()) {
        return CompletableFuture.completedFuture(Optional.empty());
      }
      return catalog
          .loadCheckpoint(newest.getLast(), this::sendRequest)
          .thenApply(checkpoint -> {
            checkpoint.ifPresent(
                known -> follower.offerCheckpoint(known, newest.getLast().getIsBase()));
            return checkpoint;
          });
    }

    /** The follower obtains what {@code checkpoint} covers, so the feed need not announce that. */
    private CompletableFuture<Response> sendSubscription(Optional<ParsedCheckpoint> checkpoint) {
      DotSet covered = checkpoint.map(ParsedCheckpoint::vector).orElse(DotSet.EMPTY);
      isBacklogPaused = inbox.isAwaitingCheckpoint();
      Subscribe.Builder subscribe =
          Subscribe.newBuilder()
              .setKnown(WireTypes.toProto(inbox.getKnowledge().computeDifference(covered)))
              .setCredit(CREDIT_BATCH_COUNT)
              .setIsBacklogPaused(isBacklogPaused);
      checkpoint.ifPresent(
          known -> subscribe.setKnownCheckpointId(WireTypes.toProto(known.getId())));
      return sendRequest(Request.newBuilder().setSubscribe(subscribe))
          .thenApply(response -> {
            pool.getLayout().recordReport(server.getNumber(), response.getSpace());
            return response;
          });
    }

    private void acceptCheckpoint(CheckpointStatus status) {
      CompletableFuture<Void> loaded = new CompletableFuture<>();
      announcementCount++;
      announcements = CompletableFuture.allOf(announcements, loaded);
      loadCheckpoint(status, loaded);
    }

    /** Retries, because a checkpoint can arrive before the statement that grants its writer. */
    private void loadCheckpoint(CheckpointStatus status, CompletableFuture<Void> loaded) {
      scheduler.observeFuture(
          catalog.loadCheckpoint(status, this::sendRequest),
          _ -> {
            follower.requestMissingDots();
            loaded.complete(null);
          },
          error -> {
            if (channel.isOpen()) {
              scheduler.scheduleTask(HEADER_RETRY_DELAY, () -> loadCheckpoint(status, loaded));
            } else {
              loaded.completeExceptionally(error);
            }
          });
    }

    private void acceptBatch(FeedBatch batch) {
      usedCreditUnits += FeedBatches.computeCreditUnits(batch);
      unsettledCount += batch.getAnnouncementsCount();
      inbox.acceptBatch(
          server.getNumber(),
          batch,
          () -> {
            unsettledCount--;
            returnCredit();
          });
      returnCredit();
    }

    /** The backlog is paused instead of starved of credit, so that new commits still arrive. */
    private void returnCredit() {
      boolean shouldPause =
          inbox.isAwaitingCheckpoint()
              || unsettledCount > (isBacklogPaused ? MAX_BACKLOG_COUNT / 2 : MAX_BACKLOG_COUNT);
      int credit =
          unsettledCount <= MAX_UNSETTLED_COUNT
              ? usedCreditUnits / FeedBatches.UNITS_PER_CREDIT
              : 0;
      if (credit >= CREDIT_BATCH_COUNT / 2 || shouldPause != isBacklogPaused) {
        isBacklogPaused = shouldPause;
        channel.sendNotification(
            Notification.newBuilder()
                .setFolderId(folderId)
                .setFeedCredit(
                    FeedCredit.newBuilder().setCredit(credit).setIsBacklogPaused(shouldPause))
                .build());
        usedCreditUnits -= credit * FeedBatches.UNITS_PER_CREDIT;
      }
    }
  }

  private final ServerPool pool;
  private final Scheduler scheduler;
  private final FolderPermissions permissions;
  private final long folderId;
  private final SegmentInbox inbox;
  private final CheckpointCatalog catalog;
  private final CheckpointFollower follower;
  private final Runnable onSubscribed;
  private final NavigableMap<Integer, Feed> feeds = new TreeMap<>();

  public FeedSet(
      ServerPool pool,
      FolderPermissions permissions,
      SegmentInbox inbox,
      CheckpointCatalog catalog,
      CheckpointFollower follower,
      Runnable onSubscribed) {
    this.pool = pool;
    this.scheduler = pool.getEnvironment().scheduler();
    this.permissions = permissions;
    this.folderId = permissions.getFolderId().value();
    this.inbox = inbox;
    this.catalog = catalog;
    this.follower = follower;
    this.onSubscribed = onSubscribed;
  }

  /** Drops the feeds of closed connections and subscribes on new ones. */
  public void reconcileFeeds() {
    if (!permissions.canRead()) {
      feeds.clear();
      return;
    }
    feeds.values().removeIf(feed -> !feed.channel.isOpen());
    for (GridServer server : pool.listReachableServers()) {
      if (!feeds.containsKey(server.getNumber())) {
        Feed feed = new Feed(server, server.findChannel(Lane.INTERACTIVE).orElseThrow());
        feeds.put(server.getNumber(), feed);
        feed.openFeed();
      }
    }
  }

  public List<Feed> listSubscribedFeeds() {
    return feeds.values().stream()
        .filter(feed -> feed.isSubscribed && feed.channel.isOpen())
        .toList();
  }

  /** Reports that {@link SegmentInbox#isAwaitingCheckpoint} has changed. */
  void updateBacklogPause() {
    listSubscribedFeeds().forEach(Feed::returnCredit);
  }

  public void acceptNotification(GridServer server, Notification notification) {
    Feed feed = feeds.get(server.getNumber());
    if (feed == null || notification.getFolderId() != folderId) {
      return;
    }
    if (notification.hasFeedBatch()) {
      feed.acceptBatch(notification.getFeedBatch());
    } else if (notification.hasCheckpoint()) {
      feed.acceptCheckpoint(notification.getCheckpoint());
    }
  }
}
