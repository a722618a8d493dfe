package no.flette.device.engine;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Content;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.device.index.SpooledFile;
import no.flette.device.publish.CaptureReader;
import no.flette.device.reconcile.DeleteRules;
import no.flette.device.reconcile.DiskState;
import no.flette.device.reconcile.LocalState;
import no.flette.device.reconcile.PublishFacts;
import no.flette.device.reconcile.RebuildPhase;
import no.flette.device.work.FolderContext;
import no.flette.grid.Priority;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Runs {@link Step.Observe}. */
final class ReadSteps {
  /** A file that is written continuously is still read after this long. */
  private static final Duration MAX_WRITER_WAIT = Duration.ofSeconds(40);

  /**
   * A file that stays open for writing is read once it has not changed for this long. The time is
   * monotonic, because file timestamps look old after a jump of the wall clock (I6).
   */
  private static final Duration QUIET_PERIOD = Duration.ofSeconds(10);

  private record Read(
      PathTask task, @Nullable SpooledFile spooled, CaptureReader.Request request) {}

  private final EngineState state;
  private final FolderContext context;
  private final FolderIndex index;

  ReadSteps(EngineState state) {
    this.state = state;
    this.context = state.context();
    this.index = context.index();
  }

  /** Completes in the loop task that gives each of {@code tasks} its new disk state. */
  CompletableFuture<Void> readBatch(Priority priority, List<PathTask> tasks) {

    List<Read> reads = tasks.stream().map(this::startRead).toList();
    List<CaptureReader.Request> requests = reads.stream().map(Read::request).toList();
    PathFilter filter = context.filter();
    return context
        .getScheduler()
        .offloadWork(
            priority.getLane(),
            () -> CaptureReader.readBatch(context.workingCopy(), filter, requests))
        .exceptionally(error -> {
          // A scan reports the missing root, and waits for its return.
          var _ = Futures.requireIoException(error);
          state.scans().scanPath("", Lane.INTERACTIVE, context.getGeneration());
          return Collections.nCopies(tasks.size(), new DiskState.RootMissing());
        })
        .thenCompose(results -> probeMoveTargets(requests).thenApply(_ -> results))
        .thenCompose(results ->
            new CopyOwners(state)
                .markAbsentCopies(priority.getLane(), tasks)
                .thenApply(_ -> results))
        .thenAccept(results -> {
          // Every rule that was saved before these files applies to them.
          context.filterLoader().verifyRules();
          for (int position = 0; position < reads.size(); position++) {
            recordResult(reads.get(position), results.get(position));
          }
        });
  }

  /** No event reports a move into an unreadable directory. */
  private CompletableFuture<Void> probeMoveTargets(List<CaptureReader.Request> requests) {
    return requests.stream()
            .anyMatch(request -> request.local() != null && request.local().isRemoved())
        ? state.blockedTargets().probePaths()
        : CompletableFuture.completedFuture(null);
  }

  private Read startRead(PathTask task) {
    task.status = PathTask.Status.RUNNING;
    LocalChange change = task.getChange();
    Entry entry = index.getEntry(task.path);
    PublishFacts facts = new PublishView(state, task, entry);
    state.getQueuedDeletes().separateFromMove(task.path);
    SpooledFile spooled =
        facts.hasSpooledSave()
                && facts.canWrite()
                && !change.hasUnreadSave
                && !change.lacksTransferSlot
                && !facts.hasObstructingSave()
                && !DeleteRules.isWithdrawnEdit(facts)
            ? state.spool().findOldest(task.path)
            : null;
    boolean awaitsClose =
        !(facts.getLocalState() instanceof LocalState.Unscanned)
            && state.restoreDetector().getOpenFileDelay(task).isActive();
    change.ignoresWriters =
        spooled == null
            && !awaitsClose
            && change.unsettledSinceNanos != null
            && context.hasElapsed(change.unsettledSinceNanos, MAX_WRITER_WAIT);
    // The hashing must not end while a file waits behind a displaced save.
    boolean needsHash =
        facts.getLocalState() instanceof LocalState.Unscanned
            && task.changeEndNanos == null
            && !(change.getState() instanceof DiskState.Absent)
            && !facts.hasSpooledPredecessor();
    if (spooled != null && facts.isSpooledBaseKnown() && !needsHash) {
      return new Read(
          task,
          spooled,
          new CaptureReader.Request(spooled.spoolPath(), null, null, null, false, true, null));
    }
    return new Read(
        task,
        null,
        new CaptureReader.Request(
            index.getDiskPath(task.path, change.diskName),
            entry.local(),
            change.renamedFrom == null || change.isReuseDisabled
                ? null
                : change.renamedFrom.file().snapshot(),
            state.spool().findDelayedSnapshot(task.path),
            facts.getRebuildPhase() == RebuildPhase.HASHING
                || facts.getLocalState() instanceof LocalState.Unmatched
                || state.restoreDetector().needsHash(task.path),
            change.ignoresWriters,
            change.getState() instanceof DiskState.OpenForWriting(FileStat stat)
                    && !awaitsClose
                    && context.hasElapsed(change.getStateStartNanos(), QUIET_PERIOD)
                ? stat
                : null));
  }

  private void recordResult(Read read, DiskState result) {
    PathTask task = read.task();
    if (read.spooled() == null
        && result instanceof DiskState.Present present
        && present.isDirectory()) {
      // The check separates a directory only from the saves that are queued by then.
      queueIfOverwritten(task, result);
    }
    DiskState checked = checkResult(read, result);
    LocalFile file = read.request().local();
    if (read.spooled() == null) {
      state.restoreDetector().observeState(task, read.request().local(), checked);
      queueIfOverwritten(task, checked);
    }
    if (checked instanceof DiskState.Present present) {
      state.loadedDocuments().observeCapture(task, present);
    } else if (checked instanceof DiskState.Absent && file != null && file.snapshot().isFile()) {
      context
          .lockNames()
          .getReleases()
          .recordVacancy(
              task.path, Objects.requireNonNullElse(task.vanishedStat, file.snapshot().stat()));
    }
    task.getChange().setResult(checked, context.getMonotonicNanos());
    state.getRenamePairs().observeState(task, checked);
  }

  private void queueIfOverwritten(PathTask task, DiskState result) {
    // The copy of a renamed file must follow it. A read after the suspension decides otherwise.
    if (!state.suspensions().containsPath(task.path)) {
      state.spool().queueIfOverwritten(task.path, result);
    }
  }

  /** Returns {@code result}, or a state that repeats the read. */
  private DiskState checkResult(Read read, DiskState result) {
    LocalChange change = read.task().getChange();
    if (result instanceof DiskState.Present present
        && present.stat().type() == FileStat.Type.FILE) {
      boolean wasSmall = change.size <= Content.MAX_CHUNK_BYTES;
      change.size = present.stat().size();
      if (wasSmall && change.size > Content.MAX_CHUNK_BYTES) {
        return new DiskState.Suspected(); // A large file must be alone in its batch.
      }
    }
    if (read.spooled() != null) {
      return result instanceof DiskState.Present || result instanceof DiskState.Absent
          ? checkSpooled(read.spooled(), result)
          : result;
    }
    if (result instanceof DiskState.Present present
        && state.getQueuedDeletes().separateEntry(read.task(), present.stat(), change.diskName)) {
      state.scans().scanPath(read.task().path, read.task().lane, change.generation);
      return new DiskState.Suspected();
    }
    return Objects.equals(index.getEntry(read.task().path).local(), read.request().local())
        ? result
        : new DiskState.Suspected();
  }

  private DiskState checkSpooled(SpooledFile spooled, DiskState result) {
    if (spooled.removal() != null && state.catchUp().isRunning()) {
      return new DiskState.Unsettled(RestoreDetector.LOG_POLL_INTERVAL);
    } else if (spooled.isDelete()) {
      return new DiskState.Spooled(spooled, null);
    }
    if (state.restoreDetector().awaitsLog(spooled.snapshot().stat(), state.catchUp())) {
      return new DiskState.Unsettled(RestoreDetector.LOG_POLL_INTERVAL);
    } else if (state.restoreDetector().isPublished(spooled) || repeatsRow(spooled)) {
      state.spool().discardFile(spooled);
      return new DiskState.Suspected();
    }
    if (result instanceof DiskState.Present present
        && (present.hash() == null
            || present.hash().equals(spooled.snapshot().hash())
            || spooled.displacedBase() != null)) {
      return new DiskState.Spooled(spooled, present);
    }
    LoggerFactory.getLogger(ReadSteps.class)
        .warn(
            "the spooled copy {} of {} is missing or damaged", spooled.spoolPath(), spooled.path());
    state.spool().discardFile(spooled);
    return new DiskState.Suspected();
  }

  /** A rebuild can match a file with a version after it was spooled. */
  private boolean repeatsRow(SpooledFile spooled) {
    LocalFile file = index.getEntry(spooled.path()).local();
    return spooled.isPredecessor()
        && file != null
        && file.isPublished()
        && file.snapshot().hasContentOf(spooled.snapshot());
  }
}
