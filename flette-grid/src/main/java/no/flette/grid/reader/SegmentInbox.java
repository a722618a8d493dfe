package no.flette.grid.reader;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import no.flette.core.CommittedSegment;
import no.flette.core.DotSet;
import no.flette.grid.format.FactoredSegment;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.SignedCommit;
import no.flette.grid.log.FolderLog;
import no.flette.grid.proto.Announcement;
import no.flette.grid.proto.Commit;
import no.flette.grid.proto.FeedBatch;
import no.flette.grid.proto.Signed;
import no.flette.grid.transfer.AnnouncedShares;
import no.flette.grid.transfer.ItemResult;
import no.flette.grid.transfer.ShareTransfer;
import no.flette.grid.trust.Commits;
import no.flette.grid.trust.FolderPermissions;
import no.flette.grid.trust.Membership;
import no.flette.platform.Environment;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import org.slf4j.LoggerFactory;

/**
 * Takes each announced commit through deduplication, verification, loading and delivery. An entry
 * is <em>settled</em>, and frees its feed credit, when it is merged or when one of those steps
 * fails.
 */
public final class SegmentInbox implements SegmentLoader.Listener {
  /** A new entry is urgent if there are at most this many, or it is one of this many live ones. */
  private static final int MAX_STEADY_STATE_COUNT = 32;

  /** Checking a signature takes about as long as decoding this much content. */
  private static final long VERIFICATION_COST_BYTES = 32 << 10;

  /**
   * Includes the signature, so that a forged copy cannot shadow the real commit. An expedited
   * commit has a second entry, because the read for its first may be queued behind the backlog.
   */
  private record Key(ByteString payload, ByteString signature, boolean isExpedited) {
    Key(Signed signed, boolean isExpedited) {
      this(signed.getPayload(), signed.getSignature(), isExpedited);
    }
  }

  private record Entry(AnnouncedSegment segment, List<Runnable> settleCallbacks) {}

  /** Completes once {@code unsettled} is empty and {@code requiredDots} are merged. */
  private static final class MergeWaiter {
    final CompletableFuture<Void> result;
    final Set<AnnouncedSegment> unsettled = new LinkedHashSet<>();
    DotSet requiredDots;

    final boolean skipsUnreadable;

    MergeWaiter(CompletableFuture<Void> result, DotSet requiredDots, boolean skipsUnreadable) {
      this.skipsUnreadable = skipsUnreadable;
      this.result = result;
      this.requiredDots = requiredDots;
    }
  }

  private final Scheduler scheduler;
  private final FolderPermissions permissions;
  private final FolderLog.Listener listener;
  private final Consumer<Commit> onCommit;
  private final Runnable onMerged;
  private final Consumer<DotSet> onGap;
  private final SegmentLoader loader;
  private final AnnouncedShares announcedShares;
  private final CausalDelivery delivery;
  private final Map<Key, Entry> entries = new LinkedHashMap<>();
  private final List<MergeWaiter> waiters = new ArrayList<>();

  // The dots of announced segments that failed to load, and the subset that never will load.
  private DotSet failedDots = DotSet.EMPTY;
  private DotSet malformedDots = DotSet.EMPTY;

  private int liveEntryCount;

  private boolean isAwaitingCheckpoint;

  /**
   * Creates an empty inbox.
   *
   * @param onCommit receives every announced commit, unverified and even if it is merged already
   * @param onMerged runs after the listener has merged a segment or a checkpoint
   * @param onGap receives dots whose commits should be requested again
   */
  public SegmentInbox(
      Environment environment,
      FolderPermissions permissions,
      ShareTransfer transfer,
      FolderLog.Listener listener,
      Consumer<Commit> onCommit,
      Runnable onMerged,
      Consumer<DotSet> onGap) {
    this.scheduler = environment.scheduler();
    this.permissions = permissions;
    this.listener = listener;
    this.onCommit = onCommit;
    this.onMerged = onMerged;
    this.onGap = onGap;
    this.announcedShares = transfer.getAnnouncedShares();
    this.loader = new SegmentLoader(scheduler, transfer, this);
    this.delivery = new CausalDelivery(environment, listener::getKnowledge, onGap);
  }

  DotSet getKnowledge() {
    return listener.getKnowledge();
  }

  DotSet getFailedDots() {
    return failedDots;
  }

  boolean isCatchingUp() {
    return isAwaitingCheckpoint || entries.size() > MAX_STEADY_STATE_COUNT;
  }

  boolean isAwaitingCheckpoint() {
    return isAwaitingCheckpoint;
  }

  /** While a checkpoint is awaited, segments are still merged, but no waiter completes. */
  void setAwaitingCheckpoint(boolean isAwaitingCheckpoint) {
    if (isAwaitingCheckpoint != this.isAwaitingCheckpoint) {
      delivery.setAwaitingCheckpoint(isAwaitingCheckpoint);
    }
    this.isAwaitingCheckpoint = isAwaitingCheckpoint;
    completeWaiters();
  }

  /** Returns those of {@code dots} that are neither merged nor in a malformed segment. */
  DotSet removeResolvedDots(DotSet dots) {
    return dots.computeDifference(getKnowledge()).computeDifference(malformedDots);
  }

  public long countUnmergedRecords() {
    List<DotSet.Interval> announced = new ArrayList<>(failedDots.listIntervals());
    entries
        .values()
        .forEach(entry -> announced.addAll(entry.segment().getCommit().getDots().listIntervals()));
    return DotSet.ofIntervals(announced).computeDifference(getKnowledge()).listIntervals().stream()
        .mapToLong(interval -> interval.last() - interval.first() + 1)
        .sum();
  }

  /** Reports that the listener has merged a checkpoint with {@code vector}. */
  void acceptCheckpoint(DotSet vector) {
    failedDots = failedDots.computeDifference(vector);
    delivery.wakeItems(vector);
    onMerged.run();
    completeWaiters();
  }

  /**
   * Completes {@code result} once {@code dots} and every valid commit announced so far are merged.
   *
   * @param skipsUnreadable whether one failed attempt to read a segment suffices
   */
  void completeWhenMerged(DotSet dots, boolean skipsUnreadable, CompletableFuture<Void> result) {
    DotSet required = skipsUnreadable ? dots : dots.computeUnion(failedDots);
    MergeWaiter waiter =
        new MergeWaiter(result, required.computeDifference(getKnowledge()), skipsUnreadable);
    entries.values().forEach(entry -> waiter.unsettled.add(entry.segment()));
    waiters.add(waiter);
    completeWaiters();
  }

  /** Accepts a server's announcements and runs {@code onSettled} once for each. */
  void acceptBatch(int serverNumber, FeedBatch batch, Runnable onSettled) {
    boolean isSteadyState =
        entries.size() + batch.getAnnouncementsCount() <= MAX_STEADY_STATE_COUNT;
    List<AnnouncedSegment> added = new ArrayList<>();
    for (Announcement announcement : batch.getAnnouncementsList()) {
      Entry entry = entries.get(new Key(announcement.getCommit(), false));
      if (entry == null) {
        Optional<SignedCommit> commit = parseIfNew(serverNumber, announcement);
        if (commit.isEmpty()) {
          onSettled.run();
          continue;
        }
        boolean isLive = announcement.getIsLive();
        // The large segments of a short backlog would occupy the interactive lane.
        boolean isSmall = commit.get().getDots().countDots() <= FolderLog.MAX_SAVE_RECORD_COUNT;
        boolean isUrgent =
            (isSteadyState && (isLive || isSmall))
                || announcement.hasBodyShare()
                || (isLive && liveEntryCount < MAX_STEADY_STATE_COUNT);
        entry = new Entry(new AnnouncedSegment(commit.get(), isUrgent, isLive), new ArrayList<>());
        liveEntryCount += isLive ? 1 : 0;
        entries.put(new Key(commit.get().signed(), false), entry);
        added.add(entry.segment());
      }
      entry.settleCallbacks().add(onSettled);
      announcement
          .getContentSharesList()
          .forEach(share -> announcedShares.addShare(serverNumber, share));
      if (announcement.hasBodyShare()
          && entry.segment().addInlineShare(serverNumber, announcement.getBodyShare())) {
        loader.notifySharesComplete(entry.segment());
      }
    }
    verifyCommits(Lane.INTERACTIVE, added.stream().filter(AnnouncedSegment::isUrgent).toList());
    verifyCommits(Lane.BULK, added.stream().filter(segment -> !segment.isUrgent()).toList());
  }

  /** Loads the unmerged commits of {@code batch} at once, ahead of the backlog. */
  void expediteCommits(int serverNumber, FeedBatch batch) {
    List<AnnouncedSegment> added = new ArrayList<>();
    for (Announcement announcement : batch.getAnnouncementsList()) {
      Key key = new Key(announcement.getCommit(), true);
      if (!entries.containsKey(key)) {
        parseIfNew(serverNumber, announcement)
            .map(AnnouncedSegment::ofExpedited)
            .ifPresent(segment -> {
              entries.put(key, new Entry(segment, List.of()));
              added.add(segment);
            });
      }
    }
    verifyCommits(Lane.INTERACTIVE, added);
  }

  @Override
  public void onLoaded(AnnouncedSegment announced, FactoredSegment segment) {
    SignedCommit commit = announced.getCommit();
    DotSet dots = commit.getDots();
    Runnable merge =
        () -> {
          if (!getKnowledge().containsAll(dots)) {
            if (permissions.findWriteProblem().isPresent()) {
              saveCommit(commit);
            } else {
              listener.getCommitStore().saveCommit(commit.firstDot(), commit.encodeSummary());
            }
            listener.onSegment(
                new CommittedSegment(
                    segment.toSegment(), commit.device(), commit.holders(), commit.isImport()),
                announced.isLive());
            onMerged.run();
          }
          failedDots = failedDots.computeDifference(dots);
          settleEntry(announced);
        };
    DotSet missing = segment.findMissingContext(getKnowledge());
    var priority = CausalDelivery.Priority.classifySegment(commit.isImport(), announced.isUrgent());
    delivery.addItem(new CausalDelivery.Item(dots, missing, priority, merge));
  }

  @Override
  public void onFailure(AnnouncedSegment announced, IOException error) {
    SignedCommit commit = announced.getCommit();
    DotSet dots = commit.getDots();
    if (error instanceof FormatException && !malformedDots.containsAll(dots)) {
      malformedDots = malformedDots.computeUnion(dots);
      logProblem(
          "segment " + commit.firstDot() + " of device '" + commit.device() + "' is malformed",
          error);
    } else if (failedDots.isEmpty()) {
      // One message per outage: a lost connection fails thousands of segments at once.
      logProblem("segment " + commit.firstDot() + " is unreadable and will be retried", error);
    }
    if (!failedDots.containsAll(dots)) {
      saveCommit(commit);
    }
    failedDots = failedDots.computeUnion(dots);
    for (MergeWaiter waiter : waiters) {
      if (!waiter.skipsUnreadable && waiter.unsettled.contains(announced)) {
        waiter.requiredDots = waiter.requiredDots.computeUnion(dots);
      }
    }
    onGap.accept(dots);
    settleEntry(announced);
  }

  /** Keeps a commit that this device cannot put in a checkpoint, for {@link LostCommitRepair}. */
  private void saveCommit(SignedCommit commit) {
    listener.getCommitStore().saveCommit(commit.firstDot(), commit.signed().toByteString());
  }

  private Optional<SignedCommit> parseIfNew(int serverNumber, Announcement announcement) {
    Optional<Commit> peeked = AnnouncedSegment.peekCommit(announcement);
    peeked.ifPresent(onCommit);
    if (peeked.isPresent() && getKnowledge().containsAll(AnnouncedSegment.getDots(peeked.get()))) {
      return Optional.empty();
    }
    try {
      SignedCommit commit = Commits.parseCommit(announcement.getCommit());
      if (!commit.folder().equals(permissions.getFolderId())) {
        throw new FormatException("the commit belongs to folder " + commit.folder());
      }
      return Optional.of(commit);
    } catch (FormatException e) {
      logProblem("server " + serverNumber + " announced an invalid commit", e);
      return Optional.empty();
    }
  }

  private void verifyCommits(Lane lane, List<AnnouncedSegment> segments) {
    if (segments.isEmpty()) {
      return;
    }
    Membership membership = permissions.getMembership();
    List<SignedCommit> commits = segments.stream().map(AnnouncedSegment::getCommit).toList();
    scheduler.observeFuture(
        scheduler.runComputation(
            lane,
            commits.size() * VERIFICATION_COST_BYTES,
            () -> commits.stream().map(commit -> verifyCommit(commit, membership)).toList()),
        outcomes -> {
          List<AnnouncedSegment> verified = new ArrayList<>();
          for (int index = 0; index < segments.size(); index++) {
            if (outcomes.get(index) instanceof ItemResult.Failure(IOException error)) {
              rejectCommit(segments.get(index), membership, error);
            } else {
              verified.add(segments.get(index));
            }
          }
          loader.loadSegments(verified);
        });
  }

  private static ItemResult<SignedCommit> verifyCommit(SignedCommit commit, Membership membership) {
    return ItemResult.captureResult(() -> {
      Commits.verifyCommit(commit, membership);
      return commit;
    });
  }

  private void rejectCommit(AnnouncedSegment segment, Membership membership, IOException error) {
    SignedCommit commit = segment.getCommit();
    if (membership.wasWriter(commit.device(), commit.folder())
        && membership.findDevice(commit.device()).isPresent()) {
      logProblem("a server announced a forged commit", error);
      settleEntry(segment);
    } else {
      // The author's first commit can arrive before the statement that grants its access.
      onFailure(segment, error);
    }
  }

  private void settleEntry(AnnouncedSegment segment) {
    Entry entry = entries.remove(new Key(segment.getCommit().signed(), segment.isExpedited()));
    liveEntryCount -= segment.isLive() ? 1 : 0;
    loader.releaseSegment(segment);
    Objects.requireNonNull(entry).settleCallbacks().forEach(Runnable::run);
    waiters.forEach(waiter -> waiter.unsettled.remove(segment));
    completeWaiters();
  }

  private void completeWaiters() {
    for (MergeWaiter waiter : List.copyOf(waiters)) {
      if (waiter.result.isDone()
          || (!isAwaitingCheckpoint
              && waiter.unsettled.isEmpty()
              && getKnowledge().containsAll(waiter.requiredDots))) {
        waiters.remove(waiter);
        waiter.result.complete(null);
      }
    }
  }

  private void logProblem(String problem, IOException cause) {
    LoggerFactory.getLogger(SegmentInbox.class)
        .warn("folder {}: {}: {}", permissions.getFolderId(), problem, cause.getMessage());
  }
}
