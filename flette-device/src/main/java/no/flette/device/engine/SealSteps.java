package no.flette.device.engine;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import no.flette.core.CommittedSegment;
import no.flette.core.Segment;
import no.flette.core.SegmentMerge;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.device.index.LocalFile.Presence;
import no.flette.device.index.SpooledFile;
import no.flette.device.publish.Draft;
import no.flette.device.publish.SealQueue;
import no.flette.device.publish.Sealer;
import no.flette.device.reconcile.DiskState;
import no.flette.device.work.FolderContext;
import no.flette.device.work.SaveTrace;
import no.flette.grid.log.FolderLog;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;

/** Runs {@link Step.Seal}: one segment at a time per lane, until its commit is in the index. */
final class SealSteps {
  /** Bulk changes accumulate for this long, since a segment costs 10 servers two fsyncs each. */
  private static final Duration BULK_LINGER = Duration.ofMillis(100);

  private final EngineState state;
  private final FolderContext context;
  private final FolderIndex index;
  private final PathTable table;
  private final PermissionSubstitutes permissions;
  private final LaneQueue interactive = new LaneQueue(Lane.INTERACTIVE, Duration.ZERO);
  private final LaneQueue bulk = new LaneQueue(Lane.BULK, BULK_LINGER);

  SealSteps(EngineState state) {
    this.state = state;
    this.context = state.context();
    this.index = context.index();
    this.table = state.table();
    this.permissions = new PermissionSubstitutes(state, new VersionPublisher(state, this));
  }

  PermissionSubstitutes getPermissionSubstitutes() {
    return permissions;
  }

  void addChange(PathTask task) {
    if (permissions.tryDeferSeal(task)) {
      return;
    }
    List<Draft> unit = new ArrayList<>(2);
    for (PathTask member : state.getRenamePairs().takePair(task)) {
      new CopyOwners(state).replaceChangedCopy(member);
      table.endWait(member);
      table.startStep(member, PathTask.Status.RUNNING);
      unit.add(Objects.requireNonNull(member.getChange().draft));
    }
    (task.lane == Lane.INTERACTIVE ? interactive : bulk)
        .addUnit(unit, task.getChange().failureCount > 0);
  }

  /**
   * Runs {@code seal}, which ends with a commit or a failure, as the next segment of {@code lane}.
   */
  void addSegment(Lane lane, Supplier<CompletableFuture<Void>> seal) {
    LaneQueue queue = lane == Lane.INTERACTIVE ? interactive : bulk;
    queue.segments.add(seal);
    queue.scheduleSealing();
  }

  /** Ends the seals of {@code paths} without a commit. A segment fails for its other paths too. */
  void interruptSeals(Set<String> paths) {
    for (LaneQueue queue : List.of(interactive, bulk)) {
      queue
          .units
          .removeUnits(draft -> paths.contains(draft.path()))
          .forEach(draft -> table.finishStep(getTask(draft)));
      if (queue.sealingDrafts.stream().anyMatch(draft -> paths.contains(draft.path()))) {
        context.log().cancelPreparation(queue.lane);
      }
    }
  }

  private CompletableFuture<Void> sealSegment(Lane lane, List<Draft> queued) {
    List<Draft> drafts = new ArrayList<>(queued.size());
    for (Draft draft : queued) {
      if (permissions.hasUnrestrictedSuccessor(getTask(draft))) {
        table.finishStep(getTask(draft)); // The successor was merged after addChange.
      } else {
        drafts.add(draft);
      }
    }
    // The rows are created from the original drafts, so that an install applies a restriction.
    Sealer sealer =
        new Sealer(
            index,
            state.spool(),
            drafts.stream().map(permissions::restrictNewName).toList(),
            context.environment().clock().getWallMillis());
    if (sealer.getRecords().size() > Segment.MAX_RECORD_COUNT && drafts.size() > 1) {
      return sealHalves(lane, drafts);
    }
    drafts.forEach(draft -> SaveTrace.SEALED.recordStage(context, draft.path()));
    if (sealer.getRecords().isEmpty()) {
      drafts.forEach(draft -> recordChange(draft, sealer.createRow(draft, null)));
      state.spool().deleteFiles(listSpooled(drafts));
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> done = new CompletableFuture<>();
    context
        .getScheduler()
        .observeFuture(
            context
                .log()
                .prepareSegment(
                    lane, index.getKnowledge(), sealer.getRecords(), sealer.listUploads()),
            prepared -> {
              persistCommit(lane, prepared, drafts, sealer);
              done.complete(null);
            },
            error -> {
              if (!(error instanceof InterruptedIOException)) {
                state.outbox().setLastFailure(error);
              }
              for (Draft draft : drafts) {
                getTask(draft)
                    .getChange()
                    .setResult(new DiskState.Rejected(), context.getMonotonicNanos());
                getTask(draft).getChange().isGridFull = PublishSteps.isDiskFull(error);
                table.finishStep(getTask(draft));
              }
              done.complete(null);
            });
    return done;
  }

  /**
   * A change has a record for each of the equal versions that its file shows. Deletes go last, so
   * that none precedes the other half of its rename.
   */
  private CompletableFuture<Void> sealHalves(Lane lane, List<Draft> drafts) {
    List<Draft> ordered =
        drafts.stream().sorted(Comparator.comparing(draft -> draft.item() == null)).toList();
    int middleIndex = ordered.size() / 2;
    return sealSegment(lane, ordered.subList(0, middleIndex))
        .thenCompose(
            _ -> sealAfterCheckpointMerge(lane, ordered.subList(middleIndex, ordered.size())));
  }

  private CompletableFuture<Void> sealAfterCheckpointMerge(Lane lane, List<Draft> drafts) {
    return index.isMergingCheckpoint()
        ? index
            .awaitCheckpointMerge()
            .thenComposeAsync(_ -> sealAfterCheckpointMerge(lane, drafts), context.getScheduler())
        : sealSegment(lane, drafts);
  }

  /** Binds the dots: the commit, the merge and the new bases become durable in one transaction. */
  private void persistCommit(
      Lane lane, FolderLog.PreparedSegment prepared, List<Draft> drafts, Sealer sealer) {
    drafts.forEach(draft -> SaveTrace.PREPARED.recordStage(context, draft.path()));
    CommittedSegment committed = prepared.segment();

    SegmentMerge merge = new SegmentMerge(committed, index.getKnowledge());

    List<String> mergedPaths = new ArrayList<>();
    index.mergeSegment(committed, mergedPaths::add);
    long generation =
        drafts.stream()
            .mapToLong(draft -> getTask(draft).getChange().generation)
            .min()
            .orElseThrow();
    drafts.forEach(draft -> recordChange(draft, sealer.createRow(draft, merge)));
    for (String path : sealer.listDeletedAncestors()) {
      // If the directory returns before its own task ends, it needs a new version.
      LocalFile directory = index.getEntry(path).getMain();
      if (directory != null) {
        table.setRow(
            table.requestRead(path, lane, generation), directory.markUnpublished(directory.base()));
      }
    }
    mergedPaths.forEach(path -> state.requestIfUnsettled(path, lane));
    state.outbox().addCommit(prepared, listSpooled(drafts));
  }

  private void recordChange(Draft draft, @Nullable LocalFile file) {
    PathTask task = getTask(draft);
    long generation = task.getChange().generation;
    SpooledFile spooled = draft.spooled();
    if (spooled != null && spooled.removal() != null) {
      state.spool().removeFromQueue(spooled);
      if (file != null) {
        state.getQueuedDeletes().recordSave(spooled, file);
      }
      String diskName = task.getChange().diskName;
      state.endChange(task);
      table.requireChange(task, generation).diskName = diskName;
      table.finishStep(task);
      return;
    }
    if (draft.snapshot() != null && draft.findDisplacedBase() == null) {
      state.scanIndexedState(task, index.getEntry(task.path).local(), draft.snapshot());
    }
    if (spooled != null) {
      state.spool().removeFromQueue(spooled);
      state.retainedFiles().recordPublication(draft);
    } else if (draft.snapshot() != null) {
      state.spool().discardCopy(task.path, draft.snapshot());
    } else {
      state.getQueuedDeletes().clearChosenBases(task.path);
    }

    table.setRow(
        task,
        spooled != null && spooled.displacedBase() == null && file != null
            ? inheritPresence(file, index.getEntry(task.path).local())
            : file);
    task.sealedLane = task.lane;
    state.restoreDetector().observeEdit(task.path);
    state.endChange(task);

    if (spooled != null || draft.isOutdated() || (file != null && file.isUnpublished())) {
      table.requireChange(task, generation);
    }
    table.finishStep(task);
  }

  /** A removal may have followed the spooled save, and preceded an exclusion or a grant. */
  private static LocalFile inheritPresence(LocalFile file, @Nullable LocalFile previous) {
    if (previous == null) {
      return file.withPresence(Presence.UNSHARED);
    }
    LocalFile row =
        file.withPresence(previous.base().isEmpty() ? Presence.UNSHARED : previous.presence());
    return previous.isRemoved() ? row.markRemoved(previous.removedMillis()) : row;
  }

  private static List<SpooledFile> listSpooled(List<Draft> drafts) {
    return drafts.stream().map(Draft::spooled).filter(Objects::nonNull).toList();
  }

  private PathTask getTask(Draft draft) {
    return Objects.requireNonNull(table.findTask(draft.path()));
  }

  /** The queue of one lane, and its one segment in flight. */
  private final class LaneQueue {
    private final Lane lane;
    private final Duration linger;
    private final SealQueue units;
    private final Queue<Supplier<CompletableFuture<Void>>> segments = new ArrayDeque<>();

    /** The two sources alternate, so that neither starves. */
    private boolean wereUnitsLast;

    private List<Draft> sealingDrafts = List.of();
    private boolean isBusy;
    private boolean isLingering;

    LaneQueue(Lane lane, Duration linger) {
      this.lane = lane;
      this.linger = linger;
      this.units = new SealQueue(lane);
    }

    void addUnit(List<Draft> unit, boolean isRetry) {
      units.addUnit(unit, isRetry);
      scheduleSealing();
    }

    private void scheduleSealing() {
      if (!isBusy
          && (!segments.isEmpty() || (!units.isEmpty() && (!isLingering || units.isFull())))) {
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
      wereUnitsLast = segments.isEmpty() || (!wereUnitsLast && !units.isEmpty());
      sealingDrafts = wereUnitsLast ? units.takeSegment() : List.of();
      scheduler.observeFuture(
          wereUnitsLast ? sealSegment(lane, sealingDrafts) : segments.remove().get(),
          _ -> {
            sealingDrafts = List.of();
            isBusy = false;
            scheduleSealing();
          });
    }
  }
}
