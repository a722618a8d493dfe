package no.flette.device.capture;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.LogRecord;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import no.flette.core.Version;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.rebuild.Rebuild;
import no.flette.device.reconcile.DiskState;
import no.flette.device.reconcile.HeuristicDelay;
import no.flette.device.reconcile.RebuildPhase;
import no.flette.device.reconcile.Step;
import no.flette.device.recovery.ForgottenSaves;
import no.flette.device.recovery.ForgottenSegments;
import no.flette.device.recovery.FormerContents;
import no.flette.device.recovery.RestoreBurst;
import no.flette.device.recovery.RestoreBurst.Sign;
import no.flette.device.recovery.RestoredBackup;
import no.flette.device.recovery.ShownVersionTable;
import no.flette.device.task.LocalChange;
import no.flette.device.task.PathTask;
import no.flette.device.work.FolderContext;
import no.flette.grid.format.LatestDot;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * Separates a user's changes from those of a restore in progress (I10). Before the restore reaches
 * {@code .flette}, a {@link RestoreBurst} delays them. Afterwards a {@link RestoredBackup} names
 * them.
 */
public final class RestoreDetector {
  /** A larger difference from the change time shows that a tool has set the modification time. */
  private static final long MAX_TIMESTAMP_LAG_NANOS = Duration.ofSeconds(2).toNanos();

  static final Duration LOG_POLL_INTERVAL = Duration.ofMillis(250);
  private static final int MAX_USED_DIRECTORY_COUNT = 1024;
  private static final long DIRECTORY_POLL_NANOS = Duration.ofMillis(500).toNanos();
  private static final Duration REPLAY_POLL_INTERVAL = Duration.ofSeconds(5);

  private static final String BACKUP_REASON = "the change waits for the restore of a backup";
  private static final String SERIES_REASON =
      "the change waits until files stop being overwritten, because a backup may be being restored";

  private final FolderContext context;
  private final Rebuild rebuild;

  private final FormerContents formerContents;
  private final RestoredBackup backup;
  private final ForgottenSaves forgottenSaves;

  /** The directories above recent saves. Others must not see such a save without its directory. */
  private final Set<String> usedDirectories = new HashSet<>();

  /** The withheld files that their user has decided to publish. */
  private final Set<String> releasedPaths = new HashSet<>();

  private final Map<String, Hash> collectedHashesByPath = new HashMap<>();
  private final Map<String, LocalFile> collectedRowsByPath = new HashMap<>();
  private @Nullable RestoreBurst burst;
  private long lastBackupFileNanos = Long.MIN_VALUE;

  public RestoreDetector(FolderContext context, Rebuild rebuild) {
    this.context = context;
    this.rebuild = rebuild;

    this.formerContents = new FormerContents(context);
    this.backup = new RestoredBackup(context);
    this.forgottenSaves = new ForgottenSaves(context);
    context.index().addLocalObserver(this::observeRow);
  }

  /** Takes the log of shown versions of a working copy that was restored. */
  public void expectFiles(ShownVersionTable manifest) {
    backup.expectFiles(manifest);
  }

  /** Notes a segment that is about to be merged. */
  public void observeSegment(CommittedSegment committed) {
    forgottenSaves.addSegment(committed);
  }

  /** Notes a forgotten record whose file is about to be read again. */
  public void addForgottenRecord(LogRecord record, Dot dot) {
    forgottenSaves.addRecord(record, dot);
  }

  /** Notes the latest dots of a checkpoint that is about to be merged. */
  public void observeCheckpoint(Map<String, LatestDot> latestDotsByDevice) {
    forgottenSaves.addCheckpoint(latestDotsByDevice);
    LatestDot latest = latestDotsByDevice.get(context.deviceName());
    if (latest != null) {
      rebuild.records().observeOwnDot(latest.dot());
    }
  }

  /** Notes the segments of this device that the observed checkpoint skips. */
  public void observeSkippedSegments(ForgottenSegments skipped) {
    forgottenSaves.addSkippedSegments(skipped);
  }

  /** Returns whether the file of {@code entry} has a content that was replaced at its path. */
  public boolean hasFormerContent(Entry entry) {
    LocalFile file = entry.local();
    return file != null
        && formerContents.containsContent(
            entry.path(), file.snapshot().stat(), file.snapshot().hash());
  }

  /** Blocking. */
  public void close() {
    formerContents.writeBeforeClose();
  }

  boolean needsHash(String path) {
    return backup.isExpected(path) || forgottenSaves.needsHash(path);
  }

  /** Returns whether a save must wait for the log, because an earlier run may have published it. */
  private boolean awaitsLog(FileStat stat, CatchUp catchUp) {
    return (catchUp.isRunning() && forgottenSaves.predatesRun(stat))
        || forgottenSaves.awaitsCheckpoint(stat);
  }

  /**
   * Returns whether a save of a restored image may have been published in a segment that this run
   * has not read. It was not if its base is still live.
   */
  private boolean mayBePublished(PathTask task, Entry entry, FileStat stat, Hash hash) {
    if (task.getChange().renamedFrom != null
        || releasedPaths.contains(task.path)
        || !(forgottenSaves.mayBeCollected(stat, task.createdNanos)
            || hash.equals(collectedHashesByPath.get(task.path)))) {
      return false;
    }
    LocalFile row = entry.local();
    Version base = row == null ? null : row.version();
    return base == null || !context.index().getHomeState(base.node().homePath()).isLive(base.dot());
  }

  /** Returns the delay of an open file that may be half restored, however long it is idle. */
  HeuristicDelay getOpenFileDelay(PathTask task) {
    RestoreBurst active = findActiveBurst();
    Duration age = context.getElapsed(task.getChange().startNanos);
    if (backup.mayBeWriting(task.path)) {
      return new HeuristicDelay(HeuristicDelay.MAX_DELAY, age, BACKUP_REASON);
    }
    return active != null && active.hasOpenFile(task.path)
        ? new HeuristicDelay(HeuristicDelay.MAX_DELAY, age, findHoldReason(active, task))
        : HeuristicDelay.NONE;
  }

  /** Notes the result of a read of the file that the index knows as {@code indexed}. */
  void observeState(PathTask task, @Nullable LocalFile indexed, DiskState state) {
    LocalChange change = task.getChange();
    RestoreBurst active = findActiveBurst();
    if (state instanceof DiskState.Present) {
      task.absentSinceNanos = null;
    }
    if (state instanceof DiskState.Present && task.saveReadNanos == null) {
      task.saveReadNanos = context.getMonotonicNanos();
    }
    Sign sign =
        state instanceof DiskState.Present present && change.restoreBurst == null
            ? findSign(task, indexed, present)
            : null;
    if (sign != null) {
      long nowNanos = context.getMonotonicNanos();
      active = active != null ? active : new RestoreBurst(nowNanos);
      active.addSign(task.path, sign, nowNanos);
      burst = active;
      change.restoreBurst = sign == Sign.REWRITTEN ? null : active;
      lastBackupFileNanos = sign == Sign.FROM_BACKUP ? nowNanos : lastBackupFileNanos;
    } else if (state instanceof DiskState.Present
        && change.restoreBurst == null
        && (indexed == null || indexed.hasUnknownBase())) {
      addUsedDirectories(task.path);
    }
    if (active != null && state instanceof DiskState.OpenForWriting(FileStat stat)) {
      boolean isTruncated = indexed != null && stat.size() < indexed.snapshot().stat().size();
      active.addOpenFile(task.path, change.startNanos, isTruncated);
    } else if (active != null
        && (state instanceof DiskState.Present || state instanceof DiskState.Absent)) {
      active.removeOpenFile(task.path);
    }
  }

  /** Notes that the user's change of {@code path} was sealed. */
  void observeEdit(String path) {
    backup.removePath(path);
  }

  /**
   * Notes that a queued save was withdrawn, because the grid has probably collected its version.
   */
  public void addCollectedSave(String path) {
    LocalFile row = context.index().getEntry(path).local();
    if (row != null) {
      collectedHashesByPath.put(path, row.snapshot().hash());
      collectedRowsByPath.put(path, LocalFile.ofUnpublished(row.snapshot(), row.diskName()));
    }
  }

  /**
   * Returns the row that lets a running rebuild search the history for such a save. It also
   * withholds the file of a withdrawn KEEP, whose reverted row would let the installer remove it.
   */
  public @Nullable LocalFile takeUnmatchedRow(String path) {
    LocalFile row = collectedRowsByPath.remove(path);
    if (row == null || rebuild.scope().getPhase(path) != RebuildPhase.DONE) {
      return row;
    }
    LocalFile reverted = context.index().getEntry(path).local();
    return reverted != null
            && !reverted.isUnpublished()
            && reverted.snapshot().hasContentOf(row.snapshot())
        ? reverted.withoutVersion()
        : null;
  }

  /** Returns how long the task's save or delete must wait until it is read again. */
  HeuristicDelay getDelay(PathTask task, CatchUp catchUp) {
    LocalChange change = task.getChange();
    RestoreBurst active = findActiveBurst();
    long nowNanos = context.getMonotonicNanos();
    if (!(change.getState() instanceof DiskState.Present present)) {
      long removalNanos = change.getStateStartNanos();
      long endNanos = active == null ? nowNanos : active.getDeleteEndNanos(removalNanos);
      if (backup.isIncomplete() && backup.lacksPath(task.path)) {
        long absenceNanos = Objects.requireNonNullElse(task.absentSinceNanos, removalNanos);
        endNanos = Math.max(endNanos, absenceNanos + RestoreBurst.STALL_NANOS);
      }
      return createDelay(
          endNanos, removalNanos, change.barrierRound == 0 ? findHoldReason(active, task) : null);
    }
    long readNanos = Objects.requireNonNullElse(task.saveReadNanos, nowNanos);
    if (rebuild.replay().isRunning() && findBackupDot(task, present) != null) {
      return createDelay(nowNanos + REPLAY_POLL_INTERVAL.toNanos(), readNanos, BACKUP_REASON);
    } else if (awaitsLog(present.stat(), catchUp)) {
      // The catch-up has its own timeout.
      return createDelay(nowNanos + LOG_POLL_INTERVAL.toNanos(), nowNanos, null);
    } else if (change.restoreBurst != null) {
      long endNanos =
          usedDirectories.contains(task.path) ? nowNanos : change.restoreBurst.getEndNanos();
      return createDelay(
          present.isDirectory() ? Math.min(endNanos, nowNanos + DIRECTORY_POLL_NANOS) : endNanos,
          readNanos,
          findHoldReason(change.restoreBurst, task));
    } else if (active != null && change.renamedFrom == null) {
      boolean hasOldTimestamp = hasOldTimestamp(present.stat());
      return createDelay(
          active.getWriteEndNanos(hasOldTimestamp),
          readNanos,
          hasOldTimestamp ? findHoldReason(active, task) : null);
    }
    return HeuristicDelay.NONE;
  }

  private HeuristicDelay createDelay(long endNanos, long startNanos, @Nullable String holdReason) {
    return new HeuristicDelay(
        Duration.ofNanos(endNanos - context.getMonotonicNanos()),
        context.getElapsed(startNanos),
        holdReason);
  }

  private @Nullable String findHoldReason(@Nullable RestoreBurst series, PathTask task) {
    return series != null && series.holdsPath(task.path, context.getMonotonicNanos())
        ? SERIES_REASON
        : null;
  }

  private static boolean hasOldTimestamp(FileStat stat) {
    return stat.modifiedNanos() < stat.changeNanos() - MAX_TIMESTAMP_LAG_NANOS;
  }

  /** Returns whether the task's file vanished while a restore that lacks it was writing. */
  boolean isRemovedByRestore(PathTask task) {
    return lastBackupFileNanos > task.getChange().startNanos - RestoreBurst.STALL_NANOS
        && backup.lacksPath(task.path);
  }

  @Nullable LocalFile findRestoredFile(PathTask task, Entry entry, DiskState.Present present) {
    LocalFile indexed = entry.local();
    boolean replacesBase = indexed != null && indexed.isUnpublished() && !indexed.hasUnknownBase();
    Dot dot = replacesBase ? null : findBackupDot(task, present);
    if (dot == null) {
      dot = findForgottenDot(task, entry, present);
    }
    Hash hash = present.hash();
    boolean mayBePublished =
        !replacesBase && hash != null && mayBePublished(task, entry, present.stat(), hash);
    if (dot == null && mayBePublished) {
      dot =
          streamEqualVersions(entry, present)
              .filter(version -> version.author().equals(context.deviceName()))
              .map(Version::dot)
              .findFirst()
              .orElse(null);
    }
    for (Version live : entry.getLive()) {
      if (live.dot().equals(dot) && !present.isDirectory()) {
        return LocalFile.ofView(
                null,
                entry.view().selectVersions(DotSet.of(live.dot())),
                live,
                present.toSnapshot(),
                task.getChange().diskName)
            .deferRestriction(Permissions.DEFAULT);
      }
    }
    Step.Match match =
        dot == null
            ? null
            : rebuild
                .matcher()
                .matchReplacedVersion(
                    entry,
                    LocalFile.ofUnpublished(present.toSnapshot(), task.getChange().diskName),
                    dot);
    if (match != null) {
      return match.file();
    }
    return mayBePublished && streamEqualVersions(entry, present).findAny().isEmpty()
        ? LocalFile.ofUnpublished(present.toSnapshot(), task.getChange().diskName).withoutVersion()
        : null;
  }

  private static Stream<Version> streamEqualVersions(Entry entry, DiskState.Present present) {
    return entry.getLive().stream()
        .filter(version -> Snapshot.getHash(version.item()).equals(present.hash()));
  }

  /** Returns the version as which a rolled-back run published the change of {@code entry}. */
  private @Nullable Dot findForgottenDot(PathTask task, Entry entry, DiskState.Present present) {
    LocalFile row = entry.local();
    Dot dot = forgottenSaves.findDot(task.path, row, present.stat(), present.hash());
    // Only a change time shows that a rename predates this run.
    if (dot == null
        || (task.getChange().renamedFrom != null && present.stat().changeNanos() == 0)) {
      return null;
    }
    boolean isPending =
        row != null
            && row.isUnpublished()
            && (row.base().containsDot(dot)
                || entry.getLive().stream()
                    .anyMatch(version -> row.base().containsDot(version.dot())));
    return isPending ? null : dot;
  }

  void addUsedDirectories(String path) {
    if (usedDirectories.size() > MAX_USED_DIRECTORY_COUNT) {
      usedDirectories.clear();
    }
    String directory = PathKeys.getParent(path);
    while (!directory.isEmpty() && usedDirectories.add(directory)) {
      directory = PathKeys.getParent(directory);
    }
  }

  private void observeRow(Entry before, Entry after) {
    LocalFile file = after.local();
    formerContents.recordChange(after.path(), before.local(), file);
    if (file == null) {
      usedDirectories.remove(after.path());
    } else if (file.hasUnknownBase() && before.local() != null && before.local().isWithheld()) {
      releasedPaths.add(after.path());
    }
    // A new directory is indexed before it is read.
    if (file != null
        && !(file.isDirectory() && file.hasUnknownBase())
        && backup.findDot(after.path(), file.snapshot()) != null) {
      backup.removePath(after.path());
    }
  }

  private @Nullable Sign findSign(
      PathTask task, @Nullable LocalFile indexed, DiskState.Present present) {
    FileStat stat = present.stat();
    // 'flette restore' indexes a file with its version, and possibly without a base.
    Snapshot known =
        indexed == null || (indexed.base().isEmpty() && indexed.version() == null)
            ? null
            : indexed.snapshot();
    boolean isNewWrite =
        known != null
            ? !known.matchesStat(stat)
            : rebuild.scope().getPhase(task.path) == RebuildPhase.DONE;
    if (!isNewWrite || task.getChange().renamedFrom != null) {
      return null;
    } else if (findBackupDot(task, present) != null) {
      return Sign.FROM_BACKUP;
    } else if (!context.workingCopy().isRecent(stat, Duration.ofNanos(RestoreBurst.STALL_NANOS))) {
      return null;
    } else if (known != null && known.hash().equals(present.hash())) {
      // The row of a renamed file is racy, and only its change time differs.
      boolean isRenamed =
          known.isRacy() && known.stat().inode() == stat.inode() && known.hasSizeAndTimeOf(stat);
      boolean isChmod =
          known.stat().inode() == stat.inode()
              && known.hasSizeAndTimeOf(stat)
              && !known.stat().permissions().matchesRecorded(stat.permissions());
      return known.isFile() && !isRenamed && !isChmod ? Sign.REWRITTEN : null;
    } else if (known != null
        && stat.modifiedNanos() < known.stat().modifiedNanos()
        && hasOldTimestamp(stat)) {
      return Sign.BACKDATED;
    }
    Sign sign = present.isDirectory() ? Sign.RECREATED : Sign.REVERTED;
    return formerContents.containsContent(task.path, stat, present.hash()) ? sign : null;
  }

  private @Nullable Dot findBackupDot(PathTask task, DiskState.Present present) {
    return present.hash() == null || task.getChange().renamedFrom != null
        ? null
        : backup.findDot(task.path, present.toSnapshot());
  }

  private @Nullable RestoreBurst findActiveBurst() {
    if (burst != null && context.getMonotonicNanos() >= burst.getEndNanos()) {
      burst = null;
    }
    return burst;
  }
}
