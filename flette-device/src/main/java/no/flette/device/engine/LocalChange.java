package no.flette.device.engine;

import java.util.List;
import no.flette.core.Hash;
import no.flette.device.index.LocalFile;
import no.flette.device.publish.Draft;
import no.flette.device.reconcile.DiskState;
import no.flette.device.recovery.RestoreBurst;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * A possible difference between the disk and the index at one path. It needs no storage: the
 * working copy has the bytes and the index has the base, so a scan after a restart finds it again
 * (P6).
 */
final class LocalChange {
  final long startNanos;
  long generation;
  @Nullable String diskName;

  /** The size at the last observation, which selects the transfer priority. */
  long size;

  /** Set if the scan found a file that is older than the rebuild of the index. */
  @Nullable FileStat statBeforeRebuild;

  int failureCount;

  /** Excludes failures of the grid, so that one read error after an outage ends no wait. */
  int readFailureCount;

  /** Whether the last read showed new content, and its hash if that is known. */
  boolean isModified;

  @Nullable Hash modifiedHash;

  /** What the file was under another name. */
  RenameCandidates.@Nullable Source renamedFrom;

  /** What the last scan found, if that is another file than the indexed one. */
  @Nullable FileStat newFileStat;

  /** The file that the last scan found, which may be the indexed one with other attributes. */
  @Nullable FileStat scannedStat;

  /** The other half of a rename. */
  @Nullable PathTask partner;

  /** Set once the servers could not keep the predecessor's content, which is then sent again. */
  boolean isReuseDisabled;

  /** Since when every read and upload has found the file being written. */
  @Nullable Long unsettledSinceNanos;

  /** Whether the last read did not wait for the file's writers. */
  boolean ignoresWriters;

  /** The old paths that the {@link RenameDetector} has considered for this new file. */
  List<String> probedSourcePaths = List.of();

  /** Whether this new file was found long after it was written. */
  boolean mayBeRenamed;

  /** The possible restore that this change is part of. */
  @Nullable RestoreBurst restoreBurst;

  @Nullable Draft draft;
  boolean isFresh;
  private DiskState state = new DiskState.Suspected();
  private long stateStartNanos;

  LocalChange(long generation, @Nullable LocalFile file, long nowNanos) {
    this.generation = generation;
    this.diskName = file == null ? null : file.diskName();
    this.size = file == null ? 0 : file.snapshot().stat().size();
    this.startNanos = nowNanos;
    this.stateStartNanos = nowNanos;
  }

  DiskState getState() {
    return state;
  }

  /** Returns since when the state is the same. */
  long getStateStartNanos() {
    return stateStartNanos;
  }

  /** Records what a scan suggests. A scan can be stale, so only a read leads to a commit. */
  void setHint(DiskState newState, long nowNanos) {
    if (!newState.equals(state)) {
      state = newState;
      stateStartNanos = nowNanos;
    }
    if (newState instanceof DiskState.Absent) {
      size = 0;
      isModified = false;
      modifiedHash = null;
    }
    draft = null;
    isFresh = false;
  }

  void setResult(DiskState newState, long nowNanos) {
    setHint(newState, nowNanos);
    isFresh = true;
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
  }

  /** Drops the bytes that were read, and remembers that they are new. */
  void releaseContent() {
    if (state instanceof DiskState.Present present) {
      isModified = true;
      modifiedHash = present.hash();
    }
    if (state instanceof DiskState.Present || state instanceof DiskState.Spooled) {
      state = new DiskState.Suspected();
    }
    isFresh = false;
  }
}
