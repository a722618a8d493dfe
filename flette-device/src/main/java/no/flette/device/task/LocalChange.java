package no.flette.device.task;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import no.flette.core.Hash;
import no.flette.core.PathView;
import no.flette.core.Version;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.reconcile.DeleteRules;
import no.flette.device.reconcile.DiskState;
import no.flette.device.reconcile.HeuristicDelay;
import no.flette.device.recovery.RestoreBurst;
import no.flette.device.work.Backoff;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * A possible difference between the disk and the index at one path. It needs no storage: the
 * working copy has the bytes and the index has the base, so a scan after a restart finds it again
 * (P6).
 */
public final class LocalChange {
  public final long startNanos;
  public long generation;
  public @Nullable String diskName;

  /** The size at the last observation, which selects the transfer priority. */
  public long size;

  /** Set if the scan found a file that is older than the rebuild of the index. */
  public @Nullable FileStat statBeforeRebuild;

  public int failureCount;

  /** Excludes failures of the grid, so that one read error after an outage ends no wait. */
  public int readFailureCount;

  /** Whether the last read showed new content, and its hash if that is known. */
  public boolean isModified;

  public @Nullable Hash modifiedHash;
  @Nullable FileStat modifiedStat;

  /** What the file was under another name. */
  public @Nullable RenameSource renamedFrom;

  /** What the last scan found, if that is another file than the indexed one. */
  public @Nullable FileStat newFileStat;

  /** The file that the last scan found, which may be the indexed one with other attributes. */
  public @Nullable FileStat scannedStat;

  /** What the last scan found, if that is a directory. */
  public @Nullable FileStat directoryStat;

  /** Whether the delete of the indexed file has settled, and waits for the rebuild or the queue. */
  public boolean hasSettledDelete;

  /** Whether the indexed file was deleted with a directory whose successor is captured. */
  public boolean hasRecreatedAncestor;

  /** Whether the last read found the entry below a directory that no scan has recorded yet. */
  public boolean hasUnscannedAncestor;

  /** Whether the row was created for this change, and so does not predate it. */
  public boolean hasCreatedRow;

  /** The nodes of its directory when it was made, if an install has changed them since. */
  public @Nullable PathView parentView;

  /** The other half of a rename. */
  public @Nullable PathTask partner;

  /** Since when every read and upload has found the file being written. */
  public @Nullable Long unsettledSinceNanos;

  /** Whether the last read did not wait for the file's writers. */
  public boolean ignoresWriters;

  /** The old paths that the {@code RenameDetector} has considered for this new file. */
  public List<String> probedSourcePaths = List.of();

  /** Whether invalid ignore rules have postponed the examination of its rename. */
  public boolean hasPostponedProposal;

  /** Whether this new file was found long after it was written. */
  public boolean mayBeRenamed;

  /** Whether its first event shows that it came from another path: see {@code PreexistingFiles}. */
  public boolean isMovedIn;

  /**
   * Whether it began before the scan of its path: with a delayed copy of an earlier run, or under a
   * rename.
   */
  public boolean isResumed;

  /** The possible restore that this change is part of. */
  public @Nullable RestoreBurst restoreBurst;

  /** When the next upload may start, if the servers have rejected one. */
  public @Nullable Long retryNanos;

  /** The last save that was offered to the spool, without its bytes. */
  public DiskState.@Nullable Present spooledState;

  public int spoolFailureCount;

  /** Whether an upload is running. */
  public boolean isUploading;

  /** Whether the last read had no transfer slot, so that no upload can follow it. */
  public boolean lacksTransferSlot;

  /** The file for which a delayed copy was last attempted. */
  public @Nullable FileStat delayedStat;

  /** Whether the path is reported as blocked by a {@link HeuristicDelay}. */
  public boolean isHeld;

  /** Whether the path is reported only because a wait that ends by itself has been long. */
  public boolean isOverdue;

  /** The round of the {@code DetectionBarrier} that the present state awaits; 0 if none yet. */
  public long barrierRound;

  public boolean isFresh;
  private DiskState state = new DiskState.Suspected();
  private long stateStartNanos;
  private long resultNanos;

  LocalChange(long generation, @Nullable LocalFile file, long nowNanos) {
    this.generation = generation;
    this.diskName = file == null ? null : file.diskName();
    this.size = file == null ? 0 : file.snapshot().stat().size();
    this.startNanos = nowNanos;
    this.stateStartNanos = nowNanos;
    this.resultNanos = nowNanos;
  }

  public DiskState getState() {
    return state;
  }

  /** Returns since when the state is the same. */
  public long getStateStartNanos() {
    return stateStartNanos;
  }

  /** Records what a scan suggests. A scan can be stale, so only a read leads to a commit. */
  public void setHint(DiskState newState, long nowNanos) {
    if (!newState.equals(state)) {
      if (newState instanceof DiskState.Absent || state instanceof DiskState.Absent) {
        barrierRound = 0;
      }
      state = newState;
      stateStartNanos = nowNanos;
    }
    if (newState instanceof DiskState.Absent) {
      size = 0;
      isModified = false;
      modifiedHash = null;
      modifiedStat = null;
    }
    isUploading = false;
    isFresh = false;
  }

  public void setResult(DiskState newState, long nowNanos) {
    setHint(newState, nowNanos);
    isFresh = true;
    resultNanos = nowNanos;
    if (unsettledSinceNanos == null
        && (newState instanceof DiskState.Unsettled
            || newState instanceof DiskState.OpenForWriting)) {
      unsettledSinceNanos = nowNanos;
    }
    readFailureCount += newState instanceof DiskState.Unreadable ? 1 : 0;
    failureCount +=
        newState instanceof DiskState.Unreadable
                || newState instanceof DiskState.Rejected
                || newState instanceof DiskState.RootMissing
            ? 1
            : 0;
    if (newState instanceof DiskState.Rejected) {

      retryNanos = nowNanos + Backoff.getDelay(failureCount - 1).toNanos();
    }
  }

  public void endBackoff(long nowNanos) {
    retryNanos = retryNanos == null ? null : nowNanos;
  }

  /** Returns whether {@code present} has bytes that were not offered to the spool yet. */
  public boolean needsSpoolCopy(DiskState.Present present) {
    return present.stat().type() == FileStat.Type.FILE
        && (spooledState == null || !present.isSameStateAs(spooledState));
  }

  /** Returns whether {@code present} is the unchanged file that another path had. */
  public boolean isRenamed(DiskState.Present present) {
    return renamedFrom != null
        && renamedFrom.matchesFile(present.stat(), present.hash())
        && (present.hash() == null || present.hash().equals(renamedFrom.file().snapshot().hash()));
  }

  /**
   * Returns the version of {@code row} or of the former name that has the bytes of {@code present}.
   */
  public @Nullable Version findStoredVersion(@Nullable LocalFile row, DiskState.Present present) {
    return Stream.of(renamedFrom == null ? null : renamedFrom.file(), row)
        .flatMap(file -> Stream.ofNullable(file == null ? null : file.version()))
        .filter(version ->
            !version.dot().isProvisional()
                && present.stat().type() == FileStat.Type.FILE
                && version.item().getFileSize() > 0
                && Snapshot.getHash(version.item()).equals(present.hash()))
        .findFirst()
        .orElse(null);
  }

  /** Returns the file under its former name, if the grid has its content. */
  public @Nullable Snapshot findStoredSource() {
    LocalFile file = renamedFrom == null ? null : renamedFrom.file();
    return file != null
            && file.version() != null
            && !file.version().dot().isProvisional()
            && file.snapshot().hasContentOf(file.version().item())
        ? file.snapshot()
        : null;
  }

  /** Returns whether a read has confirmed an absence that has lasted long enough for a delete. */
  public boolean isAbsenceSettled() {
    return state instanceof DiskState.Absent
        && resultNanos - stateStartNanos >= DeleteRules.SETTLE_DELAY.toNanos();
  }

  public Duration getBackoff() {
    return Backoff.getDelay(failureCount - 1);
  }

  /** Drops the bytes that were read, and remembers that they are new. */
  public void releaseContent() {
    if (state instanceof DiskState.Present present) {
      isModified = true;
      modifiedHash = present.hash();
      modifiedStat = present.stat();
      state = new DiskState.Suspected();
    }
    isFresh = false;
  }
}
