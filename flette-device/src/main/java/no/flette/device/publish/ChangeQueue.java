package no.flette.device.publish;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Hash;
import no.flette.core.PathKeys;
import no.flette.device.index.Entry;
import no.flette.device.index.LocalFile;
import no.flette.device.index.Snapshot;
import no.flette.device.publish.Activity.QueuedPath;
import no.flette.device.transfer.TransferQueue;
import no.flette.device.transfer.TransferSlots;
import no.flette.device.work.Backoff;
import no.flette.device.work.BlockedPaths;
import no.flette.device.work.FolderContext;
import no.flette.device.work.SaveTrace;
import no.flette.device.work.WorkToken;
import no.flette.grid.Priority;
import no.flette.platform.Errors;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * The local changes of one folder that are not committed yet, and their state transitions.
 *
 * <p>The queue needs no storage of its own. The working copy has the bytes and the index has the
 * base, so a scan after a restart finds every change again with the same base (P6).
 */
public final class ChangeQueue {
  /** Read failures are reported, and no longer awaited, after this many attempts. */
  private static final int BLOCKED_FAILURE_COUNT = 4;

  /** What the queue needs from the rest of the folder. */
  public interface Listener {
    /** Reports that the index changed at {@code path}, or that its change ended. */
    void onPathReleased(String path, Lane lane);

    /** Requests another scan of {@code path}, and passes ownership of {@code token}. */
    void onRescanNeeded(String path, Lane lane, WorkToken token);

    void onRootMissing(IOException error);

    void onCapacityAvailable();

    /** Returns whether the scanner may still find the target of a rename. */
    boolean isScanning();

    Adoption.Phase getAdoptionPhase(String path);

    /** Completes when bulk captures no longer compete with more urgent work. */
    CompletableFuture<Void> awaitBulkCaptures();
  }

  private final FolderContext context;
  private final Listener listener;
  private final Spool spool;
  private final Sealer sealer;
  private final Capturer capturer;
  private final TransferQueue<Change> captures;
  private final RenameTracker renames = new RenameTracker();
  private final RenamePairs renamePairs;
  private final ChangeTable table;
  private final BlockedPaths blocked = new BlockedPaths();
  private final BlockedPaths unreadable = new BlockedPaths();
  private @Nullable String lastFailure;

  public ChangeQueue(FolderContext context, TransferSlots limits, Spool spool, Listener listener) {
    this.context = context;
    this.listener = listener;
    this.spool = spool;
    this.table = new ChangeTable(context.budgets().changes());
    this.sealer = new Sealer(context, this, spool, listener);
    this.renamePairs = new RenamePairs(table, renames, sealer);
    this.capturer = new Capturer(context, this, table, renamePairs, spool, listener);
    this.captures = limits.createQueue(this::captureBatch);
  }

  /** Resumes the commits and spooled files of earlier runs. */
  public void loadChanges() {
    sealer.resendCommits();
    spool.listPaths().forEach(this::addChange);
  }

  /** Queues a capture of a path for a reason other than a scan. */
  public void addChange(String path) {
    addChange(path, context.localWork().openToken());
  }

  private void addChange(String path, WorkToken token) {
    Entry entry = context.index().getEntry(path);
    LocalFile local = entry.local();
    addChange(
        entry,
        local == null ? null : local.snapshot().stat(),
        local == null ? null : local.diskName(),
        Lane.INTERACTIVE,
        token);
  }

  /** Queues a capture of a path that an install may hold, and takes ownership of {@code token}. */
  void addWhenUnlocked(String path, WorkToken token) {
    if (context.swapLocks().isLocked(path)) {
      context.swapLocks().awaitUnlock(path, () -> addWhenUnlocked(path, token));
    } else {
      addChange(path, token);
    }
  }

  /**
   * Queues a capture of a path, which must not be swap-locked, and takes ownership of {@code
   * token}.
   *
   * @param stat what the scan saw; null if the path was absent
   */
  public void addChange(
      Entry entry, @Nullable FileStat stat, @Nullable String diskName, Lane lane, WorkToken token) {
    Change change = table.findChange(entry.path());
    boolean isNew = change == null;
    if (change == null) {
      change = new Change(entry.path(), lane, context.getMonotonicNanos());
      table.addChange(change);
      SaveTrace.DETECTED.recordStage(context, change.path);
      renames.recordRenameSource(change.path, entry.local(), stat);
    }
    if (stat != null) {
      change.size = stat.size();
      change.diskName = diskName;
    } else if (entry.local() != null) {
      change.diskName = entry.local().diskName();
    }
    // A save must not inherit the lane of a background check of the same file.
    boolean isPromoted = lane == Lane.INTERACTIVE && change.lane == Lane.BULK;
    change.lane = isPromoted ? lane : change.lane;
    if (!isNew
        && (change.state == Change.State.ACTIVE
            || (change.state == Change.State.AWAITING_PARTNER
                && change.getDraft().item() == null
                && stat == null))) {
      change.rescanToken = WorkToken.mergeTokens(change.rescanToken, token);
      return;
    }
    change.token = WorkToken.mergeTokens(change.token, token);
    if (stat != null && stat.type() == FileStat.Type.FILE) {
      renamePairs.findRenameSource(change, stat);
    }
    if (isNew && stat == null && lane == Lane.BULK && entry.local() != null) {
      // The scan is the first of the two observations that a delete needs.
      change.absentSinceNanos = change.createdNanos;
      delayChange(change, Capturer.DELETE_SETTLE_DELAY);
    } else if (change.state != Change.State.QUEUED || isPromoted) {
      requeueChange(change);
    }
  }

  /** Moves the path's change to the interactive lane if it waits for a bulk capture. */
  public void promoteCapture(String path) {
    Change change = table.findChange(path);
    if (change != null && change.state == Change.State.QUEUED && change.lane == Lane.BULK) {
      change.lane = Lane.INTERACTIVE;
      requeueChange(change);
    }
  }

  public boolean containsPath(String path) {
    return table.findChange(path) != null;
  }

  /** Returns whether new content waits to be published at {@code path}. */
  public boolean isModified(String path) {
    Change change = table.findChange(path);
    return change != null && (change.modification != null || spool.findOldest(path) != null);
  }

  /** Returns the hash of the new content at {@code path}, if it is known. */
  public @Nullable Hash findModifiedHash(String path) {
    Change change = table.findChange(path);
    return change == null || change.modification == null ? null : change.modification.hash();
  }

  /**
   * Completes when the changes that hold a token now are acknowledged. The commits are awaited
   * separately, because a scan that began later may be the one that found and sealed a change.
   */
  public CompletableFuture<Void> awaitAcknowledged() {
    return Futures.composeCancellable(
        context.localWork().awaitOpenTokens(), _ -> sealer.awaitCommits());
  }

  /** Completes when every segment sealed so far is acknowledged. */
  public CompletableFuture<Void> awaitCommits() {
    return sealer.awaitCommits();
  }

  /** Returns whether scans must pause. Changes not yet found stay in the working copy. */
  public boolean isFull() {
    return table.isFull();
  }

  /** Returns the number of changes that are not acknowledged, excluding blocked ones. */
  public long getQueuedCount() {
    return table.getCount() - blocked.getCount() + sealer.getUnacknowledgedCount();
  }

  public BlockedPaths getBlocked() {
    return blocked;
  }

  /** Returns the subset of the blocked paths that a read error blocks. */
  public BlockedPaths getUnreadable() {
    return unreadable;
  }

  /** Returns the oldest changes that are neither acknowledged nor blocked, and the latest saves. */
  public Activity getActivity() {
    List<QueuedPath> queued = new ArrayList<>(sealer.getRecentSaves().listUnacknowledged());
    table
        .streamChanges()
        .filter(change -> !blocked.containsPath(change.path))
        .limit(RecentSaves.MAX_PATH_COUNT - queued.size())
        .forEach(change -> queued.add(new QueuedPath(change.path, change.getQueueReason())));
    return new Activity(queued, sealer.getRecentSaves().listSaved());
  }

  public Optional<String> findProblem() {
    return context.log().findWriteProblem().or(() -> Optional.ofNullable(lastFailure));
  }

  /** Retries the changes that are stalled or have failed, if the folder can be written. */
  public void retryWaiting() {
    if (context.log().findWriteProblem().isEmpty()) {
      table
          .streamChanges()
          .filter(change ->
              change.state == Change.State.STALLED
                  || (change.state == Change.State.DELAYED && change.failureCount > 0))
          .forEach(this::requeueChange);
    }
  }

  /** Returns the children of {@code directory} that have a change, whether indexed or not. */
  public List<String> listChildPaths(String directory) {
    return table.listChildPaths(directory);
  }

  RenamePairs getRenamePairs() {
    return renamePairs;
  }

  void requeueChange(Change change) {
    table.setState(change, Change.State.QUEUED);
    change.draft = null;
    if (change.rescanToken != null || change.token == null) {
      change.token =
          WorkToken.mergeTokens(
              change.token,
              Objects.requireNonNullElseGet(change.rescanToken, context.localWork()::openToken));
      change.rescanToken = null;
    }
    captures.addElement(change, Priority.of(change.lane, change.size), change.size);
  }

  /** Captures again after {@code delay}, or at once if the path was nominated meanwhile. */
  void delayChange(Change change, Duration delay) {
    suspendChange(change, Change.State.DELAYED, delay);
  }

  /** Waits for the children of a directory. A rename's halves never wait for a parked change. */
  void suspendForChildren(Change change) {
    renamePairs.splitRename(change);
    suspendChange(
        change,
        Change.State.PARKED,
        table.hasChildChanges(change.path) ? null : Backoff.getDelay(change.failureCount++));
  }

  void stallChange(Change change) {
    suspendChange(change, Change.State.STALLED, null);
  }

  /** Retries after a failure of the grid. */
  void retryChange(Change change, IOException error) {
    lastFailure = Errors.describeError(error);
    renamePairs.splitRename(change);
    delayChange(change, Backoff.getDelay(change.failureCount++));
  }

  /** Retries after a failure to read the path. */
  void blockChange(Change change, String reason, boolean isReadError) {
    renamePairs.splitRename(change);
    delayChange(change, Backoff.getDelay(change.failureCount++));
    if (++change.readFailureCount >= BLOCKED_FAILURE_COUNT
        && change.state == Change.State.DELAYED) {
      blocked.setReason(change.path, reason);
      unreadable.setReason(change.path, isReadError ? reason : null);
      closeToken(change);
    }
  }

  void unblockChange(Change change) {
    blocked.setReason(change.path, null);
    unreadable.setReason(change.path, null);
  }

  /** Ends a change, once the index describes what was captured. */
  void finishChange(Change change) {
    context.transfers().getUploader().forgetUpload(change.path);
    renamePairs.splitRename(change);
    if (spool.findOldest(change.path) != null) {
      // An orphan was queued after the capture.
      requeueChange(change);
      return;
    }
    boolean mayHaveBeenFull = table.hasUsedReserve();
    table.removeChange(change);
    unblockChange(change);
    lastFailure = null;
    Change parent = table.findChange(PathKeys.getParent(change.path));
    if (parent != null
        && parent.state == Change.State.PARKED
        && !table.hasChildChanges(parent.path)) {
      requeueChange(parent);
    }
    if (change.rescanToken != null) {
      listener.onRescanNeeded(change.path, change.lane, change.rescanToken);
    }
    listener.onPathReleased(change.path, change.lane);
    closeToken(change);
    if (mayHaveBeenFull && !isFull()) {
      listener.onCapacityAvailable();
    }
    if (table.getCount() == 0 && !listener.isScanning()) {
      renames.clearRenames();
    }
  }

  /** Schedules the scan that a newly indexed state needs, if it needs one. */
  void rescanIfNeeded(Change change, @Nullable LocalFile previous, Snapshot snapshot) {
    if (snapshot.isDirectory() && (previous == null || !previous.isDirectory())) {
      listener.onRescanNeeded(change.path, change.lane, change.forkToken());
    } else if (snapshot.isRacy()) {
      context.scheduleRacyRescan(
          snapshot, token -> listener.onRescanNeeded(change.path, change.lane, token));
    }
  }

  /** A postponed batch returns its permit, which other folders share. */
  private CompletableFuture<Void> captureBatch(Priority priority, List<Change> batch) {
    CompletableFuture<Void> allowed = listener.awaitBulkCaptures();
    if (allowed.isDone() || batch.stream().anyMatch(change -> change.lane == Lane.INTERACTIVE)) {
      return capturer.processBatch(priority.getLane(), batch);
    }
    context
        .getScheduler()
        .observeFuture(
            allowed,
            _ ->
                batch.stream()
                    .filter(change -> change.state == Change.State.QUEUED)
                    .forEach(this::requeueChange));
    return CompletableFuture.completedFuture(null);
  }

  private void suspendChange(Change change, Change.State state, @Nullable Duration delay) {
    if (change.rescanToken != null) {
      requeueChange(change);
      return;
    }
    table.setState(change, state);
    if (state == Change.State.PARKED) {
      listener.onCapacityAvailable();
    }
    change.draft = null;
    if (delay != null) {
      change.timer = context.getScheduler().scheduleTask(delay, () -> requeueChange(change));
    }
  }

  private static void closeToken(Change change) {
    if (change.token != null) {
      change.token.close();
      change.token = null;
    }
  }
}
