package no.flette.server.feed;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import no.flette.grid.FolderId;
import no.flette.grid.format.FeedBatches;
import no.flette.grid.format.SignedCommit;
import no.flette.grid.proto.CheckpointStatus;
import no.flette.grid.proto.FeedBatch;
import no.flette.grid.proto.Notification;
import no.flette.grid.rpc.RpcChannel;
import no.flette.platform.Scheduler;
import no.flette.server.feed.CommitLog.Admission;
import no.flette.server.proto.LogRow;
import no.flette.server.store.CommitIndex;
import no.flette.server.store.CommitKey;
import org.jspecify.annotations.Nullable;

/**
 * The feed of one folder on one connection. While it is live it sends commits from memory as they
 * are admitted. A subscriber that falls behind is served from the log, so its memory is bounded.
 * The backlog from before the subscription fills the rest of each batch unless the subscriber
 * pauses it, so it never delays a new commit (P5). A commit may be sent twice.
 *
 * <p>A new commit that other holders announce to this subscriber is <em>deferred</em>: it waits,
 * without its shares, for the next batch, a barrier or {@link #MAX_DEFERRAL}. So any one holder
 * that the subscriber reaches still suffices (P5).
 */
public final class Subscription {
  private static final int MAX_QUEUED_COUNT = 256;
  private static final long MAX_UNSENT_BYTES = 1 << 20;
  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(20);

  private static final Duration MAX_DEFERRAL = Duration.ofSeconds(2);

  private record Barrier(long sequence, CompletableFuture<Void> result) {}

  private final Scheduler scheduler;
  private final CommitLog log;
  private final CommitIndex commits;
  private final RpcChannel channel;
  private final FolderId folderId;
  private final KnownDots known;
  private final AnnouncerRule announcerRule;
  private final Backlog backlog;
  private final Queue<Admission> queue = new ArrayDeque<>();
  private final Queue<Barrier> barriers = new ArrayDeque<>();

  // While the feed is not live, the log after this sequence number is unsent.
  private long logSequence;
  private long creditUnits;
  private Scheduler.@Nullable Timer deferralTimer;
  private boolean isLive;
  private boolean isBacklogPaused;
  private boolean isSendScheduled;
  private boolean isClosed;

  public Subscription(
      Scheduler scheduler,
      CommitLog log,
      CommitIndex commits,
      RpcChannel channel,
      FolderId folderId,
      KnownDots known,
      AnnouncerRule announcerRule) {
    this.scheduler = scheduler;
    this.log = log;
    this.commits = commits;
    this.channel = channel;
    this.folderId = folderId;
    this.known = known;
    this.announcerRule = announcerRule;
    this.backlog = Backlog.findUnknown(commits, folderId, known);
    this.logSequence = commits.getHead().getSequence();
    log.addSubscription(folderId, this);
  }

  /** Adds {@code batchCount}, which is unsigned, to the credit. */
  public void addCredit(int batchCount, boolean isBacklogPaused) {
    this.isBacklogPaused = isBacklogPaused;
    creditUnits =
        Math.min(
            creditUnits + Integer.toUnsignedLong(batchCount) * FeedBatches.UNITS_PER_CREDIT,
            Integer.MAX_VALUE);
    scheduleSend();
  }

  /** Completes when every commit that is durable now has been sent. */
  public CompletableFuture<Void> awaitBarrier() {
    Barrier barrier = new Barrier(commits.getHead().getSequence(), new CompletableFuture<>());
    barriers.add(barrier);
    scheduleSend();
    return barrier.result();
  }

  public void close(IOException cause) {
    isClosed = true;
    log.removeSubscription(folderId, this);
    barriers.forEach(barrier -> barrier.result().completeExceptionally(cause));
  }

  void sendCheckpoint(CheckpointStatus status) {
    channel.sendNotification(
        Notification.newBuilder().setFolderId(folderId.value()).setCheckpoint(status).build());
  }

  void offerCommit(Admission admission) {
    if (isLive && queue.size() >= MAX_QUEUED_COUNT) {
      logSequence = getSentSequence();
      isLive = false;
      queue.clear();
    } else if (isLive) {
      enqueueCommit(admission);
    }
  }

  private void enqueueCommit(Admission admission) {
    SignedCommit commit = admission.commit();
    if (known.containsCommit(commit)) {
      return;
    }
    if (!admission.announcement().getIsLive()
        || announcerRule.isPrompt(commit.firstDot(), commit.holders())) {
      queue.add(admission);
      scheduleSend();
      return;
    }
    queue.add(admission.withoutShares());
    if (queue.size() >= MAX_QUEUED_COUNT / 2) {
      scheduleSend();
    } else if (deferralTimer == null) {
      deferralTimer = scheduler.scheduleTask(MAX_DEFERRAL, this::scheduleSend);
    }
  }

  private boolean hasCredit() {
    return creditUnits >= FeedBatches.UNITS_PER_CREDIT;
  }

  private void scheduleSend() {
    if (deferralTimer != null) {
      deferralTimer.cancel();
      deferralTimer = null;
    }
    if (!isSendScheduled) {
      isSendScheduled = true;
      scheduler.execute(this::sendBatch);
    }
  }

  /** Sends at most one batch per loop task, so that a long backlog delays no other work. */
  private void sendBatch() {
    if (isClosed) {
      return;
    }
    if (channel.getUnsentBytes() > MAX_UNSENT_BYTES) {
      scheduler.scheduleTask(DRAIN_POLL_INTERVAL, this::sendBatch);
      return;
    }
    if (!isLive && commits.listFolderLog(folderId, logSequence + 1, 1).isEmpty()) {
      enterLiveState();
    }
    FeedBatch batch = hasCredit() ? collectBatch() : FeedBatch.getDefaultInstance();
    if (batch.getAnnouncementsCount() > 0) {
      creditUnits -= FeedBatches.computeCreditUnits(batch);
      channel.sendNotification(
          Notification.newBuilder().setFolderId(folderId.value()).setFeedBatch(batch).build());
    }
    while (backlog.isEmpty()
        && !barriers.isEmpty()
        && barriers.element().sequence() <= getSentSequence()) {
      barriers.remove().result().complete(null);
    }
    isSendScheduled = false;
    if (isLive
        ? hasCredit() && !(queue.isEmpty() && (isBacklogPaused || backlog.isEmpty()))
        : hasCredit() || batch.getAnnouncementsCount() > 0) {
      scheduleSend();
    }
  }

  private void enterLiveState() {
    logSequence = commits.getHead().getSequence();
    isLive = true;
    for (Admission admission : log.listAdmissions(folderId)) {
      enqueueCommit(new Admission(admission.commit(), admission.announcement(), logSequence));
    }
  }

  private FeedBatch collectBatch() {
    BatchBuilder batch = new BatchBuilder();
    if (isLive) {
      while (!queue.isEmpty() && !batch.isFull()) {
        batch.addAnnouncement(queue.remove().announcement());
      }
    } else {
      collectFromLog(batch);
    }
    if (!isBacklogPaused) {
      backlog.fillBatch(batch);
    }
    return batch.buildBatch();
  }

  private void collectFromLog(BatchBuilder batch) {
    List<LogRow> rows =
        commits.listFolderLog(folderId, logSequence + 1, FeedBatches.MAX_ANNOUNCEMENT_COUNT);
    for (int index = 0; index < rows.size() && !batch.isFull(); index++) {
      SignedCommit commit = commits.getCommit(CommitKey.of(rows.get(index))).commit();
      if (!known.containsCommit(commit)) {
        batch.addCommit(commit);
      }
      logSequence = rows.get(index).getSequence();
    }
  }

  /** Returns the sequence number up to which every commit outside the backlog is sent or known. */
  private long getSentSequence() {
    if (!isLive) {
      return logSequence;
    }
    return queue.isEmpty() ? commits.getHead().getSequence() : queue.element().priorSequence();
  }
}
