package no.flette.device.queue;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import no.flette.core.Change;
import no.flette.core.LiveRecord;
import no.flette.core.LogRecord;
import no.flette.core.NodeOperation;
import no.flette.core.RecordSealer;
import no.flette.core.Version;
import no.flette.device.index.FolderIndex;
import no.flette.device.work.FolderContext;
import no.flette.device.work.SaveTrace;
import no.flette.grid.content.Upload;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.SegmentCodec;
import no.flette.grid.log.FolderLog;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;

/** Seals the ready units of one lane, one segment at a time. */
final class SegmentLane {
  /** Bulk changes accumulate for this long, since a segment costs 10 servers two fsyncs each. */
  private static final Duration BULK_LINGER = Duration.ofMillis(100);

  /** An operation that is sealed sooner than this gets the segment's time. */
  private static final long MAX_PROMPT_DELAY_MILLIS = 2000;

  /** Receives the stages of each segment. */
  interface Listener {
    /** Returns whether {@code unit}, which has left the lane, may still be sealed. */
    boolean confirmUnit(Unit unit);

    void onPrepared(Lane lane, List<Unit> units, FolderLog.PreparedSegment prepared);

    void onFailed(Unit unit, IOException error);
  }

  private final FolderContext context;
  private final FolderIndex index;
  private final Lane lane;
  private final UnaryOperator<NodeOperation> resolveOperation;
  private final Listener listener;
  private final SealQueue units = new SealQueue();
  private boolean isBusy;
  private boolean isLingering;

  /** Whether the last segment has left units behind, which a linger would only delay. */
  private boolean hasBacklog;

  /** Set once a segment could not be encoded. From then on each unit is checked before its seal. */
  private boolean checksUnits;

  SegmentLane(
      FolderContext context,
      Lane lane,
      UnaryOperator<NodeOperation> resolveOperation,
      Listener listener) {
    this.context = context;
    this.index = context.index();
    this.lane = lane;
    this.resolveOperation = resolveOperation;
    this.listener = listener;
  }

  void addUnit(Unit unit) {
    units.addUnit(unit);
    scheduleSegment();
  }

  void removeUnit(Unit unit) {
    units.removeUnit(unit);
  }

  private void scheduleSegment() {
    if (!isBusy && !units.isEmpty() && (!isLingering || hasBacklog || units.isFull())) {
      isBusy = true;
      context.getScheduler().execute(this::sealSegment);
    }
  }

  private void sealSegment() {
    Scheduler scheduler = context.getScheduler();
    if (index.isMergingCheckpoint()) {
      scheduler.observeFuture(index.awaitCheckpointMerge(), _ -> sealSegment());
      return;
    }
    startLinger();
    List<Unit> taken = units.takeSegment();
    taken.forEach(unit -> unit.state = Unit.State.SEALING);
    List<Unit> sealed =
        taken.stream().filter(unit -> listener.confirmUnit(unit) && checkUnit(unit)).toList();
    hasBacklog = !units.isEmpty();
    if (sealed.isEmpty()) {
      finishSegment();
      return;
    }
    long wallMillis = context.environment().clock().getWallMillis();
    List<LogRecord> records = new ArrayList<>();
    List<Upload> uploads = new ArrayList<>();
    // By identity: an upload's hash code covers all of its files.
    Set<Upload> seenUploads = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Unit unit : sealed) {
      for (QueueEntry entry : unit.entries) {
        records.add(sealEntry(entry, wallMillis));
        if (entry.upload != null && seenUploads.add(entry.upload)) {
          uploads.add(entry.upload);
        }
        SaveTrace.SEALED.recordStage(context, entry.getPath());
      }
    }
    scheduler.observeFuture(
        context.log().prepareSegment(lane, index.getKnowledge(), records, uploads),
        prepared -> {
          listener.onPrepared(lane, sealed, prepared);
          finishSegment();
        },
        error -> {
          checksUnits |= error instanceof FormatException;
          sealed.forEach(unit -> listener.onFailed(unit, error));
          finishSegment();
        });
  }

  private LogRecord sealEntry(QueueEntry entry, long wallMillis) {
    return RecordSealer.sealOperation(
        index, resolveOperation.apply(entry.getOperation()), chooseTime(entry, wallMillis));
  }

  /** Returns false, and reports {@code unit} as failed, if it would invalidate its segment. */
  private boolean checkUnit(Unit unit) {
    if (!checksUnits) {
      return true;
    }
    long wallMillis = context.environment().clock().getWallMillis();
    Optional<String> problem =
        SegmentCodec.findProblem(
            unit.entries.stream().map(entry -> sealEntry(entry, wallMillis)).toList());
    problem.ifPresent(reason ->
        listener.onFailed(
            unit,
            new FileSystemException(
                unit.entries.getFirst().getPath(),
                null,
                "the log format cannot store this change: " + reason)));
    return problem.isEmpty();
  }

  private void finishSegment() {
    isBusy = false;
    scheduleSegment();
  }

  private void startLinger() {
    if (!isLingering && lane == Lane.BULK) {
      isLingering = true;
      context
          .getScheduler()
          .scheduleTask(
              BULK_LINGER,
              () -> {
                isLingering = false;
                scheduleSegment();
              });
    }
  }

  /** A clock that was wrong at the save must not date a version before its predecessor. */
  private long chooseTime(QueueEntry entry, long wallMillis) {
    NodeOperation operation = entry.getOperation();
    long timeMillis = operation.timeMillis();
    if (!operation.base().isEmpty()) {
      for (LiveRecord record : index.getHomeState(entry.getNode().homePath()).live()) {
        if (operation.base().containsDot(record.dot())) {
          // A save can precede the rename that was captured before it, as after a stop.
          Version version =
              Operations.isFileSave(operation) && record.change() instanceof Change.Keep keep
                  ? keep.version()
                  : null;
          timeMillis =
              Math.max(timeMillis, version == null ? record.timeMillis() : version.timeMillis());
        }
      }
    }
    Version previous = entry.findPreviousVersion();
    timeMillis = previous == null ? timeMillis : Math.max(timeMillis, previous.timeMillis());
    return wallMillis - timeMillis < MAX_PROMPT_DELAY_MILLIS ? wallMillis : timeMillis;
  }
}
