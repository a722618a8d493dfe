package no.flette.device.reconcile;

import java.time.Duration;
import java.util.List;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.work.BlockedPath;
import org.jspecify.annotations.Nullable;

/** What happens next at one path. */
public sealed interface Step {
  /** The path needs nothing now. */
  record Done() implements Step {}

  /** Leaves the path in the index until the blocked directory {@code ancestorPath} exists. */
  record Skip(String ancestorPath) implements Step {}

  /**
   * Waits for {@code condition}.
   *
   * @param paths the paths whose steps must come first
   * @param timeout when to decide again at the latest; null if an event ends the wait
   * @param blockage what the status reports meanwhile
   */
  record Wait(
      WaitCondition condition,
      List<String> paths,
      @Nullable Duration timeout,
      @Nullable BlockedPath blockage)
      implements Step {
    public Wait(WaitCondition condition) {
      this(condition, List.of(), null, null);
    }

    public Wait(WaitCondition condition, Duration timeout) {
      this(condition, List.of(), timeout, null);
    }

    Wait(WaitCondition condition, List<String> paths) {
      this(condition, paths, null, null);
    }

    Wait withBlockage(String path, String reason, BlockedPath.Kind kind) {
      return new Wait(condition, paths, timeout, new BlockedPath(path, reason, kind));
    }

    /** Reports {@code path} if its change of {@code age} still waits for {@code cause}. */
    Wait reportIfOverdue(String path, Duration age, String cause) {
      return age.compareTo(HeuristicDelay.MAX_DELAY) < 0
          ? this
          : withBlockage(path, "the change waits for " + cause, BlockedPath.Kind.NOTICE);
    }
  }

  /** Reads the path or its oldest spooled save, and reports a {@link DiskState}. */
  record Observe() implements Step {}

  /** Nominates the indexed children of a directory that is gone, and waits for them. */
  record ObserveChildren() implements Step {}

  /** Ends a local change that has nothing to publish, with {@code file} as the path's row. */
  record UpdateRow(@Nullable LocalFile file) implements Step {}

  /** Records that the file vanished, so that the delete survives a change of the selection. */
  record MarkRemoved() implements Step {}

  /** Copies a save whose capture is delayed, in case it is overwritten meanwhile. */
  record CopyDelayedSave(DiskState.Present content) implements Step {}

  /** Uploads or spools the file that was just read, and then captures it. */
  record Upload() implements Step {}

  /** Captures a directory, a link, new attributes, or a file whose bytes need no upload. */
  record CaptureSave(DiskState.Present content) implements Step {}

  /** Captures the settled absence of the entry, and deletes its row. */
  record CaptureDelete() implements Step {}

  /**
   * Gives an unmatched file the row {@code file}.
   *
   * @param isProven if false, the file must first be found unchanged on disk. The user may have
   *     removed it before another device wrote the same bytes, and the delete would then remove a
   *     version that this device never had (P4).
   */
  record Match(LocalFile file, boolean isProven) implements Step {}

  /** Finds out whether the name of an unscanned path exists, without reading the file. */
  record ProbeName() implements Step {}

  /** Finds out whether the file is still open, or the directory still has unsynced entries. */
  record ProbeHold() implements Step {}

  /** Stages the target of {@code operation}. The path's local changes proceed meanwhile. */
  record Fetch(Operation operation) implements Step {}

  /** Applies {@code operation} to the disk. */
  record Swap(Operation operation) implements Step {}

  /** Renames the file at {@code sourcePath}, which a merged move has given this path. */
  record Move(String sourcePath) implements Step {}

  /** Takes the moved nodes from the row of a directory, so that later entries in it stay there. */
  record DetachDirectory() implements Step {}

  /** Ends an operation that cannot succeed, without an attempt. */
  record Fail(Outcome outcome) implements Step {}
}
