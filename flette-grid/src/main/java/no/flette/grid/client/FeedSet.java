package no.flette.grid.client;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.FeedBatch;
import no.flette.grid.proto.FeedCredit;
import no.flette.grid.proto.Notification;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.grid.proto.Subscribe;
import no.flette.grid.rpc.RpcChannel;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;

/** One folder's subscriptions, one per reachable server, with credit-based flow control. */
final class FeedSet {
  /** The number of batches that a server may send ahead. Credit returns in halves of this. */
  private static final int CREDIT_BATCH_COUNT = 6;

  /** A feed with more announcements than this in the inbox gets no credit. */
  private static final int MAX_UNSETTLED_COUNT = 512;

  /** The subscription on one connection. */
  final class Feed {
    private final GridServer server;
    private final RpcChannel channel;
    private final RetryTimer retryTimer = new RetryTimer(scheduler, this::subscribe);
    private boolean isSubscribed;
    private int usedCredit;
    private int unsettledCount;

    private Feed(GridServer server, RpcChannel channel) {
      this.server = server;
      this.channel = channel;
    }

    GridServer getServer() {
      return server;
    }

    /** Sends {@code request} on the feed's own connection, never on a later one. */
    CompletableFuture<Response> send(Request.Builder request) {
      return channel.sendRequest(request.setFolderId(folderId).build());
    }

    private void subscribe() {
      if (!channel.isOpen() || !equals(feeds.get(server.getNumber()))) {
        return;
      }
      Subscribe.Builder subscribe =
          Subscribe.newBuilder()
              .setKnown(WireTypes.toProto(inbox.getKnowledge()))
              .setCredit(CREDIT_BATCH_COUNT);
      scheduler.observe(
          send(Request.newBuilder().setSubscribe(subscribe)),
          _ -> {
            isSubscribed = true;
            onSubscribed.run();
          },
          _ -> retryTimer.schedule());
    }

    private void acceptBatch(FeedBatch batch) {
      usedCredit++;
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

    private void returnCredit() {
      if (usedCredit >= CREDIT_BATCH_COUNT / 2 && unsettledCount <= MAX_UNSETTLED_COUNT) {
        channel.sendNotification(
            Notification.newBuilder()
                .setFolderId(folderId)
                .setFeedCredit(FeedCredit.newBuilder().setCredit(usedCredit))
                .build());
        usedCredit = 0;
      }
    }
  }

  private final ServerPool pool;
  private final Scheduler scheduler;
  private final FolderPermissions permissions;
  private final long folderId;
  private final SegmentInbox inbox;
  private final Runnable onSubscribed;
  private final NavigableMap<Integer, Feed> feeds = new TreeMap<>();

  FeedSet(
      ServerPool pool, FolderPermissions permissions, SegmentInbox inbox, Runnable onSubscribed) {
    this.pool = pool;
    this.scheduler = pool.getEnvironment().scheduler();
    this.permissions = permissions;
    this.folderId = permissions.getFolderId().value();
    this.inbox = inbox;
    this.onSubscribed = onSubscribed;
  }

  /** Drops the feeds of closed connections and subscribes on new ones. */
  void reconcile() {
    if (!permissions.canRead()) {
      feeds.clear();
      return;
    }
    feeds.values().removeIf(feed -> !feed.channel.isOpen());
    for (GridServer server : pool.listReachableServers()) {
      if (!feeds.containsKey(server.getNumber())) {
        Feed feed = new Feed(server, server.findChannel(Lane.INTERACTIVE).orElseThrow());
        feeds.put(server.getNumber(), feed);
        feed.subscribe();
      }
    }
  }

  List<Feed> listSubscribedFeeds() {
    return feeds.values().stream()
        .filter(feed -> feed.isSubscribed && feed.channel.isOpen())
        .toList();
  }

  void acceptNotification(GridServer server, Notification notification) {
    Feed feed = feeds.get(server.getNumber());
    if (feed != null && notification.getFolderId() == folderId && notification.hasFeedBatch()) {
      feed.acceptBatch(notification.getFeedBatch());
    }
  }
}
