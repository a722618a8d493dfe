package no.flette.device.recovery;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import no.flette.core.Change;
import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Hash;
import no.flette.core.LogRecord;
import no.flette.core.Version;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.merged.IndexMetadata;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.grid.format.LatestDot;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * The versions that this device published, and that its index learns of from the log. After a
 * rollback of both index and working copy, only they show that a queued save is published already.
 * Confined to the event loop.
 */
public final class ForgottenSaves {
  /** Covers the time that the queued saves may wait for a scan or for write access. */
  private static final Duration LIFETIME = Duration.ofHours(1);

  private final FolderContext context;
  private final long startNanos;
  private Map<String, Map<Hash, Dot>> dotsByPath = new HashMap<>();

  /** An edit that followed a colleague's rename was published at another path than it was saved. */
  private Map<FileId, Map<Hash, Dot>> dotsById = new HashMap<>();

  /** A dot of this device that only a checkpoint has shown, without the content of its segment. */
  private @Nullable LatestDot checkpointDot;

  /** Whether some forgotten segments are collected, unreadable or too many. */
  private boolean hasUnreadSegments;

  /** The monotonic time by which every file of the rolled-back disk was detected. */
  private long detectionEndNanos = Long.MAX_VALUE;

  public ForgottenSaves(FolderContext context) {
    this.context = context;
    this.startNanos = TimeUnit.MILLISECONDS.toNanos(context.environment().clock().getWallMillis());
  }

  /** Notes a segment that is about to be merged. */
  public void addSegment(CommittedSegment committed) {
    if (!isForgotten(context, committed)) {
      return;
    }
    if (dotsByPath.isEmpty()) {
      context
          .getScheduler()
          .scheduleTask(
              LIFETIME,
              () -> {
                dotsByPath = new HashMap<>();
                dotsById = new HashMap<>();
              });
    }
    List<LogRecord> records = committed.segment().records();
    if (dotsByPath.size() >= context.budgets().forgottenRecordLimit()) {
      // As after a checkpoint, any file from before this segment may be one of its versions.
      hasUnreadSegments = true;
      addUnreadDot(
          new LatestDot(committed.segment().firstDot(), TimeUnit.NANOSECONDS.toMillis(startNanos)));
      return;
    }
    for (int index = 0; index < records.size(); index++) {
      addRecord(records.get(index), committed.segment().getDot(index));
    }
  }

  /** Notes {@code record}, whatever the limit. */
  public void addRecord(LogRecord record, Dot dot) {
    if (record.change() instanceof Change.Save save) {
      Hash hash = Snapshot.getHash(save.item());
      dotsByPath
          .computeIfAbsent(record.getWrittenPath(), _ -> HashMap.newHashMap(1))
          .put(hash, dot);
      dotsById.computeIfAbsent(record.getNode(), _ -> HashMap.newHashMap(1)).put(hash, dot);
    }
  }

  /** Notes the latest dots of a checkpoint that is about to be merged. */
  public void addCheckpoint(Map<String, LatestDot> latestDotsByDevice) {
    LatestDot latest = findForgottenDot(context, latestDotsByDevice);
    if (latest != null) {
      addUnreadDot(latest);
    }
  }

  /** Notes the segments that the checkpoint of {@link #addCheckpoint} skips. */
  public void addSkippedSegments(ForgottenSegments skipped) {
    skipped.segments().forEach(this::addSegment);
    hasUnreadSegments |= !skipped.isComplete();
  }

  private void addUnreadDot(LatestDot latest) {
    if (checkpointDot == null) {
      checkpointDot = latest;
      context
          .getScheduler()
          .observeFuture(
              context.generations().awaitWork(Generations.Kind.DETECTION),
              _ -> detectionEndNanos = context.getMonotonicNanos());
    }
  }

  /** Returns whether a checkpoint that is not merged yet may cover a version with this file. */
  public boolean awaitsCheckpoint(FileStat stat) {
    return checkpointDot != null
        && !context.index().getKnowledge().containsDot(checkpointDot.dot())
        && predatesCheckpoint(stat);
  }

  /**
   * Returns whether an earlier run may have published this file as a version whose segment this run
   * has not read.
   *
   * @param detectionNanos the monotonic time at which this run found the file
   */
  public boolean mayBeCollected(FileStat stat, long detectionNanos) {
    return hasUnreadSegments && detectionNanos <= detectionEndNanos && predatesCheckpoint(stat);
  }

  private boolean predatesCheckpoint(FileStat stat) {
    return checkpointDot != null
        && stat.type() != FileStat.Type.DIRECTORY
        && TimeUnit.NANOSECONDS.toMillis(stat.getLastChangeNanos())
            < checkpointDot.checkpointMillis()
        && predatesRun(stat);
  }

  /**
   * Returns whether this device wrote {@code committed}, and an index that it has kept lacks it.
   */
  public static boolean isForgotten(FolderContext context, CommittedSegment committed) {
    return committed.author().equals(context.deviceName())
        && isUnknownToDisk(context.index(), committed.segment().firstDot());
  }

  /**
   * Returns the latest dot of this device in a checkpoint, if an index that it has kept lacks that.
   */
  public static @Nullable LatestDot findForgottenDot(
      FolderContext context, Map<String, LatestDot> latestDotsByDevice) {
    LatestDot latest = latestDotsByDevice.get(context.deviceName());
    // The log may have supplied that dot before the checkpoint supplies the earlier ones.
    return latest != null
            && (isUnknownToDisk(context.index(), latest.dot())
                || context.index().getMetadata().getForgottenDots().containsDot(latest.dot()))
        ? latest
        : null;
  }

  /** A rebuild merges every dot again, so only the knowledge of the previous index tells. */
  static boolean isUnknownToDisk(FolderIndex index, Dot dot) {
    if (index.getKnowledge().containsDot(dot)) {
      return false;
    }
    IndexMetadata metadata = index.getMetadata();
    if (metadata.hasKeptLog() || (!metadata.isRebuilding() && !metadata.isAwaitingLog())) {
      return true;
    }
    DotSet previous = metadata.isJoin() ? DotSet.EMPTY : index.getJournal().readPreviousKnowledge();
    return !previous.isEmpty() && !previous.containsDot(dot);
  }

  /** Returns whether the file was written before this run, and so can be part of a rollback. */
  public boolean predatesRun(FileStat stat) {
    return stat.getLastChangeNanos() < startNanos;
  }

  public boolean needsHash(String path) {
    return dotsByPath.containsKey(path)
        || checkpointDot != null
        || (!dotsById.isEmpty() && !getEditDots(context.index().getEntry(path).local()).isEmpty());
  }

  /**
   * Returns the version as which an earlier run published this successor of {@code base}, if it
   * did.
   */
  public @Nullable Dot findDot(
      String path, @Nullable LocalFile base, FileStat stat, @Nullable Hash hash) {
    if (hash == null || !predatesRun(stat)) {
      return null;
    }
    Dot dot = dotsByPath.getOrDefault(path, Map.of()).get(hash);
    return dot != null ? dot : getEditDots(base).get(hash);
  }

  private Map<Hash, Dot> getEditDots(@Nullable LocalFile base) {
    Version version = base == null || base.copy() != null ? null : base.version();
    return version == null ? Map.of() : dotsById.getOrDefault(version.node(), Map.of());
  }
}
