package no.flette.device.publish;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Causality;
import no.flette.core.CommittedSegment;
import no.flette.core.DotSet;
import no.flette.core.Item;
import no.flette.core.LogRecord;
import no.flette.core.SegmentMerge;
import no.flette.core.Version;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.device.index.OutboxCommit;
import no.flette.device.index.SpooledFile;
import no.flette.device.work.FolderContext;
import no.flette.device.work.SaveTrace;
import no.flette.device.work.WorkToken;
import no.flette.device.work.WorkTracker;
import no.flette.grid.content.Upload;
import no.flette.grid.log.FolderLog;
import no.flette.grid.log.SegmentLostException;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Turns drafts into segments, one at a time per lane, and sees each through to its acknowledgement.
 */
final class Sealer {
  /** Bulk changes accumulate for this long, since a segment costs 10 servers two fsyncs each. */
  private static final Duration BULK_LINGER = Duration.ofMillis(100);

  /** One record before sealing. A null item is a delete. */
  private record Edit(@Nullable Item item, DotSet base) {
    Edit combineEdits(Edit other) {
      return new Edit(item != null ? item : other.item, base.computeUnion(other.base));
    }
  }

  private final FolderContext context;
  private final FolderIndex index;
  private final ChangeQueue queue;
  private final Spool spool;
  private final ChangeQueue.Listener listener;
  private final LaneSealer interactive = new LaneSealer(Lane.INTERACTIVE, Duration.ZERO);
  private final LaneSealer bulk = new LaneSealer(Lane.BULK, BULK_LINGER);
  private final WorkTracker commits;

  /** Unlike in {@link #commits}, the token of a lost segment closes before its replacement. */
  private final WorkTracker transmissions;

  private final RecentSaves recentSaves = new RecentSaves();
  private long nextCommitSequence;
  private long unacknowledgedCount;

  Sealer(FolderContext context, ChangeQueue queue, Spool spool, ChangeQueue.Listener listener) {
    this.context = context;
    this.index = context.index();
    this.queue = queue;
    this.spool = spool;
    this.listener = listener;
    this.transmissions = new WorkTracker(context.getScheduler());
    this.commits = new WorkTracker(context.getScheduler());
  }

  void resendCommits() {
    for (OutboxCommit commit : index.getJournal().listCommits()) {
      nextCommitSequence = commit.sequence() + 1;
      unacknowledgedCount += commit.paths().size();
      sendCommit(commit, commits.openToken(), transmissions.openToken());
    }
  }

  /** Completes when every segment sealed so far is acknowledged. */
  CompletableFuture<Void> awaitCommits() {
    return commits.awaitOpenTokens();
  }

  RecentSaves getRecentSaves() {
    return recentSaves;
  }

  long getUnacknowledgedCount() {
    return unacknowledgedCount;
  }

  /** Queues changes that must be in the same segment. */
  void submitUnit(List<Change> unit) {
    (unit.getFirst().lane == Lane.INTERACTIVE ? interactive : bulk).addUnit(unit);
  }

  /** Runs {@code onDone} once the lane's next segment may be sealed. */
  private void sealSegment(Lane lane, List<Change> changes, Runnable onDone) {
    Map<String, Edit> edits = new LinkedHashMap<>();
    changes.forEach(change -> addEdits(change, edits));
    if (edits.isEmpty()) {
      changes.forEach(change -> recordChange(change, DotSet.EMPTY, null));
      onDone.run();
      return;
    }
    edits.keySet().forEach(path -> SaveTrace.SEALED.recordStage(context, path));
    DotSet knowledge = index.getKnowledge();
    long wallMillis = context.environment().clock().getWallMillis();
    List<LogRecord> records = new ArrayList<>(edits.size());
    edits.forEach((path, edit) ->
        records.add(
            Causality.sealRecord(
                path,
                edit.item(),
                edit.base(),
                index.getEntry(path).state(),
                knowledge,
                wallMillis)));
    // By identity: an upload's hash code covers all of its files, so distinct() would be quadratic.
    Set<Upload> seenUploads = Collections.newSetFromMap(new IdentityHashMap<>());
    List<Upload> uploads =
        changes.stream()
            .map(change -> change.getDraft().upload())
            .filter(upload -> upload != null && seenUploads.add(upload))
            .toList();
    context
        .getScheduler()
        .observeFuture(
            context.log().prepareSegment(lane, knowledge, records, uploads),
            prepared -> {
              persistCommit(prepared, changes, edits);
              onDone.run();
            },
            error -> {
              changes.forEach(change -> queue.retryChange(change, error));
              onDone.run();
            });
  }

  /** The base is what the working copy showed at the path, never what the index merely knows. */
  private void addEdits(Change change, Map<String, Edit> edits) {
    Draft draft = change.getDraft();
    LocalFile local = index.getEntry(change.path).local();
    DotSet base = DotSet.EMPTY;
    if (draft.spooled() != null && draft.spooled().rescuedBase() != null) {
      base = draft.spooled().rescuedBase();
    } else if (local != null && local.copy() == null) {
      base = local.base();
    } else if (local != null && local.copy() != null && !local.copy().isIncoming()) {
      // Removing a conflict copy deletes its sibling, unless the main file shows that sibling too.
      LocalFile main = index.getEntry(local.copy().ownerPath()).getMain();
      addEdit(
          edits,
          local.copy().ownerPath(),
          new Edit(
              null, main == null ? local.base() : local.base().computeDifference(main.base())));
    }
    addEdit(edits, change.path, new Edit(draft.item(), base));
  }

  private static void addEdit(Map<String, Edit> edits, String path, Edit edit) {
    if (edit.item() != null || !edit.base().isEmpty()) {
      edits.merge(path, edit, Edit::combineEdits);
    }
  }

  /** Binds the dots: the commit, the merge and the new bases become durable in one transaction. */
  private void persistCommit(
      FolderLog.PreparedSegment prepared, List<Change> changes, Map<String, Edit> edits) {
    edits.keySet().forEach(path -> SaveTrace.PREPARED.recordStage(context, path));
    CommittedSegment committed = prepared.segment();
    List<LogRecord> records = committed.segment().records();
    SegmentMerge merge = new SegmentMerge(committed, index.getKnowledge());
    Map<String, @Nullable Version> versionsByPath = new HashMap<>();
    for (int position = 0; position < records.size(); position++) {
      versionsByPath.put(records.get(position).path(), merge.getVersion(position));
    }
    List<String> mergedPaths = new ArrayList<>();
    index.mergeSegment(committed, mergedPaths::add);
    WorkToken token = commits.openToken();
    WorkToken transmission = transmissions.openToken();
    List<String> spoolPaths =
        changes.stream()
            .map(change -> change.getDraft().spooled())
            .filter(Objects::nonNull)
            .map(SpooledFile::spoolPath)
            .toList();
    Lane lane = changes.getFirst().lane;
    for (Change change : changes) {
      Edit edit = edits.get(change.path);
      recordChange(
          change, edit == null ? DotSet.EMPTY : edit.base(), versionsByPath.get(change.path));
    }
    mergedPaths.forEach(path -> listener.onPathReleased(path, lane));
    OutboxCommit commit =
        new OutboxCommit(nextCommitSequence++, prepared.commit(), List.copyOf(edits.keySet()));
    index.getJournal().putCommit(commit);
    unacknowledgedCount += records.size();
    recentSaves.addCommit(commit.sequence(), records);
    context.syncIndex(
        Lane.INTERACTIVE,
        () -> {
          edits.keySet().forEach(path -> SaveTrace.COMMITTED.recordStage(context, path));
          sendCommit(commit, token, transmission);
          context.discardFiles(spoolPaths);
        });
  }

  private void recordChange(Change change, DotSet sealedBase, @Nullable Version version) {
    Draft draft = change.getDraft();
    SpooledFile spooled = draft.spooled();
    LocalFile previous = index.getEntry(change.path).local();
    if (spooled == null || spooled.rescuedBase() == null) {
      LocalFile next = null;
      if (version != null && draft.snapshot() != null) {
        // A conflict that was resolved after sealing has added dots that still need replacing.
        DotSet unsealedBase =
            previous == null || previous.copy() != null
                ? DotSet.EMPTY
                : previous.base().computeDifference(sealedBase);
        next =
            new LocalFile(
                null,
                unsealedBase.computeUnion(DotSet.of(version.dot())),
                version,
                draft.snapshot(),
                draft.diskName(),
                !unsealedBase.isEmpty());
        queue.rescanIfNeeded(change, previous, draft.snapshot());
      }
      index.setLocal(change.path, next);
      if (previous != null && previous.copy() != null) {
        listener.onPathReleased(previous.copy().ownerPath(), change.lane);
      }
    }
    if (spooled == null) {
      queue.finishChange(change);
    } else {
      spool.removeFile(spooled);
      change.failureCount = 0;
      queue.requeueChange(change);
    }
  }

  private void sendCommit(OutboxCommit commit, WorkToken token, WorkToken transmission) {
    context
        .getScheduler()
        .observeFuture(
            context
                .log()
                .publishCommit(commit.commit())
                .whenComplete((_, _) -> transmission.close())
                .exceptionallyCompose(error -> replaceLostSegment(commit, error)),
            _ -> {
              index.getJournal().removeCommit(commit);
              unacknowledgedCount -= commit.paths().size();
              recentSaves.markAcknowledged(
                  commit.sequence(), context.environment().clock().getWallMillis());
              token.close();
            });
  }

  /** The commit stays in the outbox until the segments that replace it are acknowledged. */
  private CompletableFuture<Void> replaceLostSegment(OutboxCommit commit, Throwable error) {
    return Futures.requireIoException(error) instanceof SegmentLostException lost
        ? new LostSegment(context, queue, lost.getDots(), commit.paths())
            .republishPaths()
            .thenCompose(_ -> transmissions.awaitOpenTokens())
        : CompletableFuture.failedFuture(error);
  }

  /** The queue of one lane, and its one segment in flight. */
  private final class LaneSealer {
    private final Lane lane;
    private final Duration linger;
    private final SealQueue units;
    private boolean isBusy;
    private boolean isLingering;

    LaneSealer(Lane lane, Duration linger) {
      this.lane = lane;
      this.linger = linger;
      this.units = new SealQueue(lane);
    }

    void addUnit(List<Change> unit) {
      units.addUnit(unit);
      scheduleSealing();
    }

    private void scheduleSealing() {
      if (!isBusy && !units.isEmpty() && (!isLingering || units.isFull())) {
        isBusy = true;
        context.getScheduler().execute(this::sealNextSegment);
      }
    }

    private void sealNextSegment() {
      Scheduler scheduler = context.getScheduler();
      if (index.isMergingCheckpoint()) {
        scheduler.observeFuture(index.awaitCheckpointMerge(), _ -> sealNextSegment());
        return;
      }
      if (!isLingering && linger.isPositive()) {
        isLingering = true;
        scheduler.scheduleTask(
            linger,
            () -> {
              isLingering = false;
              scheduleSealing();
            });
      }
      sealSegment(
          lane,
          units.takeSegment(),
          () -> {
            isBusy = false;
            scheduleSealing();
          });
    }
  }
}
