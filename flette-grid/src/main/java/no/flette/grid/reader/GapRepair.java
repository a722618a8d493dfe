package no.flette.grid.reader;

import java.util.LinkedHashSet;
import java.util.Set;
import no.flette.core.DotSet;
import no.flette.grid.format.WireTypes;
import no.flette.grid.pool.ServerPool;
import no.flette.grid.proto.FeedBatch;
import no.flette.grid.proto.GetCommits;
import no.flette.grid.proto.Request;
import no.flette.grid.reader.FeedSet.Feed;
import no.flette.platform.RetryTimer;
import no.flette.platform.Scheduler;

/**
 * Requests the commits of dots that a context names or whose segments were unreadable. Only the
 * dots are kept between retries, so any number of unreadable segments takes little memory.
 */
public final class GapRepair {
  private final Scheduler scheduler;
  private final FeedSet feeds;
  private final SegmentInbox inbox;
  private final RetryTimer retryTimer;
  private final Set<Feed> busyFeeds = new LinkedHashSet<>();
  private DotSet missingDots = DotSet.EMPTY;

  public GapRepair(Scheduler scheduler, FeedSet feeds, SegmentInbox inbox) {
    this.scheduler = scheduler;
    this.feeds = feeds;
    this.inbox = inbox;
    this.retryTimer = new RetryTimer(scheduler, ServerPool.RETRY_DELAYS, this::queryFeeds);
  }

  public void addMissingDots(DotSet dots) {
    if (!missingDots.containsAll(dots)) {
      missingDots = missingDots.computeUnion(dots);
      retryTimer.expediteRetry();
    }
  }

  /** Retries early, because a new connection or a new key may make the segments readable. */
  public void expediteRetry() {
    if (!missingDots.isEmpty()) {
      retryTimer.expediteRetry();
    }
  }

  private void queryFeeds() {
    missingDots = inbox.removeResolvedDots(missingDots);
    if (missingDots.isEmpty()) {
      retryTimer.resetTimer();
      return;
    }
    if (feeds.listSubscribedFeeds().isEmpty()) {
      return;
    }
    retryTimer.scheduleRetry();
    // During a catch-up most missing dots are merely later in the feeds.
    if (!inbox.isCatchingUp()) {
      for (Feed feed : feeds.listSubscribedFeeds()) {
        if (busyFeeds.add(feed)) {
          queryPage(feed, missingDots);
        }
      }
    }
  }

  private void queryPage(Feed feed, DotSet dots) {
    DotSet query = inbox.removeResolvedDots(dots);
    if (query.isEmpty()) {
      busyFeeds.remove(feed);
      return;
    }
    GetCommits.Builder getCommits = GetCommits.newBuilder().setDots(WireTypes.toProto(query));
    scheduler.observeFuture(
        feed.sendRequest(Request.newBuilder().setGetCommits(getCommits)),
        response -> new Page(feed, query).acceptBatch(response.getCommits()),
        _ -> busyFeeds.remove(feed));
  }

  /** One response. The next is requested once the inbox has settled all of this one. */
  private final class Page {
    private final Feed feed;
    private DotSet remainingDots;
    private int unsettledCount;

    Page(Feed feed, DotSet query) {
      this.feed = feed;
      this.remainingDots = query;
    }

    void acceptBatch(FeedBatch batch) {
      unsettledCount = batch.getAnnouncementsCount() + 1;
      DotSet remaining = remainingDots.computeDifference(AnnouncedSegment.collectDots(batch));
      remainingDots = remaining.equals(remainingDots) ? DotSet.EMPTY : remaining;
      inbox.acceptBatch(feed.getServer().getNumber(), batch, this::countDown);
      countDown();
    }

    private void countDown() {
      if (--unsettledCount == 0) {
        queryPage(feed, remainingDots);
      }
    }
  }
}
