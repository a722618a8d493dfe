package no.flette.device.publish;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Content;
import no.flette.core.DotSet;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.device.index.SpooledFile;
import no.flette.device.recovery.RestoreBurst;
import no.flette.device.work.Backoff;
import no.flette.device.work.FolderContext;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Reads queued paths and decides what each needs: nothing, more time, the spool or an upload. */
final class Capturer {
  /** Applications save by renaming the old file away, so a delete must last this long. */
  static final Duration DELETE_SETTLE_DELAY = Duration.ofSeconds(1);

  /** How long a delete waits for a running scan to find the file under a new name. */
  private static final Duration MAX_RENAME_SEARCH_TIME = Duration.ofSeconds(5);

  private static final Duration RENAME_POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration RULES_POLL_INTERVAL = Duration.ofSeconds(1);

  /** A file that is written continuously is still captured after this long. */
  static final Duration MAX_WRITER_WAIT = Duration.ofSeconds(40);

  /**
   * A file that stays open for writing is captured once it has not changed for this long. The time
   * is monotonic, because file timestamps look old after a jump of the wall clock (I6).
   */
  private static final Duration QUIET_PERIOD = Duration.ofSeconds(10);

  private static final Duration MIN_WRITER_POLL_INTERVAL = Duration.ofMillis(2);
  private static final Duration MAX_WRITER_POLL_INTERVAL = Duration.ofSeconds(1);

  private record CaptureJob(
      Change change,
      @Nullable SpooledFile spooled,
      @Nullable String diskName,
      CaptureReader.Request request) {}

  private final FolderContext context;
  private final FolderIndex index;
  private final ChangeQueue queue;
  private final ChangeTable table;
  private final RenamePairs renamePairs;
  private final Spool spool;
  private final RestoreBurst restoreBurst;
  private final ChangeQueue.Listener listener;

  Capturer(
      FolderContext context,
      ChangeQueue queue,
      ChangeTable table,
      RenamePairs renamePairs,
      Spool spool,
      ChangeQueue.Listener listener) {
    this.context = context;
    this.index = context.index();
    this.queue = queue;
    this.table = table;
    this.renamePairs = renamePairs;
    this.spool = spool;
    this.restoreBurst = new RestoreBurst(context.environment().clock());
    this.listener = listener;
  }

  CompletableFuture<Void> processBatch(Lane lane, List<Change> queued) {
    // A promoted change is in two queues, and the later one skips it.
    List<Change> changes =
        queued.stream().filter(change -> change.state == Change.State.QUEUED).distinct().toList();
    boolean isWritable = context.log().findWriteProblem().isEmpty();
    List<CaptureJob> jobs = changes.stream().map(change -> createJob(change, isWritable)).toList();
    List<CaptureReader.Request> requests = jobs.stream().map(CaptureJob::request).toList();
    PathFilter filter = context.filter();
    CompletableFuture<Void> done = new CompletableFuture<>();
    Scheduler scheduler = context.getScheduler();
    scheduler.observeFuture(
        scheduler.offloadWork(
            lane, () -> CaptureReader.readBatch(context.workingCopy(), filter, requests)),
        captures ->
            scheduler.observeFuture(handleCaptures(lane, jobs, captures), _ -> done.complete(null)),
        error -> {
          listener.onRootMissing(error);
          changes.forEach(change -> {
            change.absentSinceNanos = null;
            queue.delayChange(change, Backoff.getDelay(change.failureCount++));
          });
          done.complete(null);
        });
    return done;
  }

  private CaptureJob createJob(Change change, boolean isWritable) {
    table.setState(change, Change.State.ACTIVE);
    LocalFile local = index.getEntry(change.path).local();
    SpooledFile spooled = isWritable ? spool.findOldest(change.path) : null;
    if (spooled != null && (spooled.rescuedBase() != null || !awaitsAdoption(change.path, local))) {
      return new CaptureJob(
          change,
          spooled,
          spooled.diskName(),
          new CaptureReader.Request(spooled.spoolPath(), null, null, false, true, null));
    }
    boolean needsHash = listener.getAdoptionPhase(change.path) == Adoption.Phase.HASHING;
    return new CaptureJob(
        change,
        null,
        change.diskName,
        new CaptureReader.Request(
            index.getDiskPath(change.path, change.diskName),
            local,
            change.renamedFrom == null || change.isReuseDisabled
                ? null
                : change.renamedFrom.snapshot(),
            needsHash,
            context.hasElapsed(change.createdNanos, MAX_WRITER_WAIT) && change.modification == null,
            context.hasElapsed(change.openStatSinceNanos, QUIET_PERIOD) ? change.openStat : null));
  }

  private CompletableFuture<Void> handleCaptures(
      Lane lane, List<CaptureJob> jobs, List<Capture> captures) {
    UploadBatch batch = new UploadBatch(context, queue, lane);
    List<CompletableFuture<Void>> futures = new ArrayList<>();
    boolean isWritable = context.log().findWriteProblem().isEmpty();
    for (int position = 0; position < jobs.size(); position++) {
      CaptureJob job = jobs.get(position);
      Change change = job.change();
      Capture capture = captures.get(position);
      if (!needsPublishing(job, capture)) {
        continue;
      }
      Capture.Present present = capture instanceof Capture.Present value ? value : null;
      LocalFile local = job.request().local();
      if (job.spooled() != null
          || (isWritable
              && !awaitsAdoption(change.path, local)
              && spool.findOldest(change.path) == null)) {
        batch.addSource(
            new UploadBatch.Source(
                change, job.request().diskPath(), job.diskName(), present, job.spooled()));
      } else if (present != null && isSave(change, present, local)) {
        futures.add(spool.copySave(change, present, lane).thenRun(() -> stallOrRequeue(change)));
      } else {
        stallOrRequeue(change);
      }
    }
    futures.add(batch.startUpload());
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  /** Returns true if the capture is a change to publish; otherwise moves the change on. */
  private boolean needsPublishing(CaptureJob job, Capture capture) {
    Change change = job.change();
    LocalFile local = index.getEntry(change.path).local();
    if (!(capture instanceof Capture.Unreadable)) {
      queue.unblockChange(change);
    }
    if (capture instanceof Capture.Unreadable(String reason, boolean isReadError)) {
      queue.blockChange(change, reason, isReadError);
    } else if (capture instanceof Capture.Unsettled(Duration delay)) {
      awaitSettling(change, delay);
    } else if (capture instanceof Capture.OpenForWriting(FileStat stat)) {
      if (change.openStat == null) {
        change.openSinceNanos = context.getMonotonicNanos();
      }
      if (!stat.equals(change.openStat)) {
        change.openStat = stat;
        change.openStatSinceNanos = context.getMonotonicNanos();
      }
      // Linux reports a close slightly before the file stops counting as open, and no event
      // follows.
      long openNanos = context.getMonotonicNanos() - change.openSinceNanos;
      awaitSettling(
          change,
          Duration.ofNanos(
              Math.clamp(
                  openNanos,
                  MIN_WRITER_POLL_INTERVAL.toNanos(),
                  MAX_WRITER_POLL_INTERVAL.toNanos())));
    } else if (capture instanceof Capture.Present present && isInWrongClass(change, present)) {
      change.size = present.stat().size();
      queue.requeueChange(change);
    } else if (job.spooled() != null) {
      return checkSpooled(change, job.spooled(), capture);
    } else if (!Objects.equals(local, job.request().local())
        || !Objects.equals(change.diskName, job.diskName())) {
      queue.requeueChange(change);
    } else if (capture instanceof Capture.Present present) {
      return checkPresent(change, local, present);
    } else {
      return checkAbsent(change, local);
    }
    return false;
  }

  private void awaitSettling(Change change, Duration delay) {
    change.absentSinceNanos = null;
    renamePairs.splitRename(change);
    queue.delayChange(change, delay);
  }

  /** A large file must be alone in its batch. The class follows a size that can be stale. */
  private static boolean isInWrongClass(Change change, Capture.Present present) {
    return present.stat().size() > Content.MAX_CHUNK_BYTES
        && present.stat().type() == FileStat.Type.FILE
        && change.size <= Content.MAX_CHUNK_BYTES;
  }

  private boolean checkSpooled(Change change, SpooledFile spooled, Capture capture) {
    renamePairs.splitRename(change);
    if (capture instanceof Capture.Present present
        && (present.hash() == null
            || present.hash().equals(spooled.snapshot().hash())
            || spooled.rescuedBase() != null)) {
      return true;
    }
    LoggerFactory.getLogger(Capturer.class)
        .warn("the spooled copy {} of {} is missing or damaged", spooled.spoolPath(), change.path);
    spool.removeFile(spooled);
    queue.requeueChange(change);
    return false;
  }

  private boolean checkPresent(Change change, @Nullable LocalFile local, Capture.Present present) {
    change.absentSinceNanos = null;
    if (change.partner != null && change.renamedFrom == null) {
      renamePairs.splitRename(change);
    }
    if (present.stat().type() != FileStat.Type.DIRECTORY && parkForChildren(change, local)) {
      return false;
    }
    boolean isDirectory = present.stat().type() == FileStat.Type.DIRECTORY;
    if (context.filter().classifyPath(change.path, isDirectory) == PathFilter.Verdict.IGNORED) {
      // The rule arrived after the scan. What was never published is forgotten, unless it has
      // children.
      if (local != null && local.isUnpublished() && local.base().isEmpty()) {
        index.setLocal(
            change.path,
            local.isDirectory()
                ? new LocalFile(null, DotSet.EMPTY, null, local.snapshot(), local.diskName(), false)
                : null);
      }
      finishUnlessSpooled(change);
      return false;
    }
    if (local != null) {
      restoreBurst.observeCapture(change.path, local.snapshot(), present.stat(), present.hash());
    }
    Duration restoreDelay = restoreBurst.getHoldDelay(present.stat());
    if (local != null && present.isUnchanged(local)) {
      change.modification = null;
      index.setLocal(
          change.path, local.withSnapshot(present.toSnapshot()).withDiskName(change.diskName));
    } else if (listener.getAdoptionPhase(change.path) == Adoption.Phase.HASHING
        && (local == null || local.base().isEmpty())
        && !hasSpooledPredecessor(change.path)) {
      index.setLocal(change.path, LocalFile.ofUnpublished(present.toSnapshot(), change.diskName));

    } else if (context.filter().isAwaitingRules()
        && (local == null || local.isUnexplained())
        && !change.path.equals(PathFilter.IGNORE_FILE_PATH)) {
      queue.delayChange(change, RULES_POLL_INTERVAL);
      return false;

    } else if (restoreDelay.isPositive()) {
      awaitSettling(change, restoreDelay);
      return false;
    } else {
      change.modification = present.withoutBytes();

      if (present.stat().type() == FileStat.Type.FILE) {
        renamePairs.findRenameSource(change, present.stat());
      }
      return true;
    }
    queue.rescanIfNeeded(change, local, present.toSnapshot());
    finishUnlessSpooled(change);
    return false;
  }

  private boolean checkAbsent(Change change, @Nullable LocalFile local) {
    change.modification = null;
    change.size = 0;
    if (change.renamedFrom != null) {
      change.renamedFrom = null;
      renamePairs.splitRename(change);
    }
    if (local == null) {
      finishUnlessSpooled(change);
      return false;
    }
    long absentSinceNanos =
        Objects.requireNonNullElseGet(change.absentSinceNanos, context::getMonotonicNanos);
    change.absentSinceNanos = absentSinceNanos;
    if (!context.hasElapsed(absentSinceNanos, DELETE_SETTLE_DELAY)) {
      queue.delayChange(
          change, DELETE_SETTLE_DELAY.minusNanos(context.getMonotonicNanos() - absentSinceNanos));
    } else if (change.partner == null
        && local.snapshot().isFile()
        && listener.isScanning()
        && !context.hasElapsed(absentSinceNanos, MAX_RENAME_SEARCH_TIME)) {
      queue.delayChange(change, RENAME_POLL_INTERVAL);
    } else if (parkForChildren(change, local)) {
      return false;
    } else if (context.filter().classifyEntry(index.getEntry(change.path))
            != PathFilter.Verdict.SYNCED
        || local.base().isEmpty()) {
      index.setLocal(change.path, null);
      finishUnlessSpooled(change);
    } else {
      return true;
    }
    return false;
  }

  /**
   * Holds back the end of a directory until its children's deletes are committed. Otherwise a file
   * that replaces it would conflict with those children.
   */
  private boolean parkForChildren(Change change, @Nullable LocalFile local) {
    if (local == null || !local.isDirectory()) {
      return false;
    }
    if (!table.hasChildChanges(change.path)) {
      List<Entry> children =
          index.listChildren(change.path).stream().filter(child -> child.local() != null).toList();
      if (children.isEmpty()) {
        return false;
      }
      children.forEach(
          child -> listener.onRescanNeeded(child.path(), Lane.BULK, change.forkToken()));
    }
    queue.suspendForChildren(change);
    return true;
  }

  private boolean hasSpooledPredecessor(String path) {
    SpooledFile spooled = spool.findOldest(path);
    return spooled != null && spooled.rescuedBase() == null;
  }

  private void finishUnlessSpooled(Change change) {
    if (spool.findOldest(change.path) == null) {
      queue.finishChange(change);
    } else {
      renamePairs.splitRename(change);
      stallOrRequeue(change);
    }
  }

  private void stallOrRequeue(Change change) {
    if (context.log().findWriteProblem().isEmpty()
        && !awaitsAdoption(change.path, index.getEntry(change.path).local())) {
      queue.requeueChange(change);
    } else {
      queue.stallChange(change);
    }
  }

  /** A file that predates the index waits until the log has shown which version it is. */
  private boolean awaitsAdoption(String path, @Nullable LocalFile local) {
    return listener.getAdoptionPhase(path) != Adoption.Phase.DONE
        && local != null
        && local.isUnpublished()
        && local.base().isEmpty();
  }

  /** Imports and renames are not spooled: they create no version that a later save overwrites. */
  private static boolean isSave(Change change, Capture.Present present, @Nullable LocalFile local) {
    return change.lane == Lane.INTERACTIVE
        && change.partner == null
        && present.stat().type() == FileStat.Type.FILE
        && (local == null || (local.copy() == null && !local.isUnpublished()));
  }
}
