package no.flette.device.capture;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Content;
import no.flette.device.documents.LoadedDocuments;
import no.flette.device.documents.UnreadVersions;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.queue.CaptureReader;
import no.flette.device.queue.DelayedSaves;
import no.flette.device.queue.Draft;
import no.flette.device.reconcile.DiskState;
import no.flette.device.reconcile.LocalState;
import no.flette.device.reconcile.RebuildPhase;
import no.flette.device.reconcile.Step;
import no.flette.device.task.LocalChange;
import no.flette.device.task.LocalRows;
import no.flette.device.task.PathTask;
import no.flette.device.task.Suspensions;
import no.flette.device.work.FolderContext;
import no.flette.device.work.ScanQueue;
import no.flette.grid.Priority;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/** Runs {@link Step.Observe}. */
public final class ReadSteps {
  /** A file that is written continuously is still read after this long. */
  private static final Duration MAX_WRITER_WAIT = Duration.ofSeconds(40);

  /**
   * A file that stays open for writing is read once it has not changed for this long. The time is
   * monotonic, because file timestamps look old after a jump of the wall clock (I6).
   */
  private static final Duration QUIET_PERIOD = Duration.ofSeconds(10);

  private record Read(PathTask task, CaptureReader.Request request) {}

  private final ScanQueue scans;
  private final LocalRows localRows;
  private final CaptureSteps captures;
  private final RenamePairs renamePairs;
  private final Suspensions suspensions;
  private final RestoreDetector restoreDetector;
  private final BlockedTargets blockedTargets;
  private final LoadedDocuments loadedDocuments;
  private final DelayedSaves delayedSaves;
  private final FolderContext context;
  private final FolderIndex index;

  public ReadSteps(
      FolderContext context,
      ScanQueue scans,
      LocalRows localRows,
      CaptureSteps captures,
      RenamePairs renamePairs,
      Suspensions suspensions,
      RestoreDetector restoreDetector,
      BlockedTargets blockedTargets,
      LoadedDocuments loadedDocuments,
      DelayedSaves delayedSaves) {
    this.scans = scans;
    this.localRows = localRows;
    this.captures = captures;
    this.renamePairs = renamePairs;
    this.suspensions = suspensions;
    this.restoreDetector = restoreDetector;
    this.blockedTargets = blockedTargets;
    this.loadedDocuments = loadedDocuments;
    this.delayedSaves = delayedSaves;
    this.context = context;
    this.index = context.index();
  }

  /** Completes in the loop task that gives each of {@code tasks} its new disk state. */
  public CompletableFuture<Void> readBatch(Priority priority, List<PathTask> tasks) {

    List<Read> reads = tasks.stream().map(this::startRead).toList();
    List<CaptureReader.Request> requests = reads.stream().map(Read::request).toList();
    UnreadVersions unreadVersions = loadedDocuments.getUnreadVersions();
    Map<String, UnreadVersions.Pin> stalePins =
        unreadVersions.findPins(tasks.stream().map(task -> task.path));
    PathFilter filter = context.filter();
    AncestorStats ancestors = new AncestorStats(context);
    return context
        .getScheduler()
        .offloadWork(
            priority.getLane(),
            () -> {
              List<DiskState> results =
                  CaptureReader.readBatch(context.workingCopy(), filter, requests);
              for (int position = 0; position < tasks.size(); position++) {
                DiskState result = results.get(position);
                ancestors.readAncestors(tasks.get(position).path, requests.get(position), result);
                stalePins.computeIfPresent(
                    tasks.get(position).path,
                    (_, pin) -> unreadVersions.isStaleSave(pin, result, filter) ? pin : null);
              }
              return results;
            })
        .exceptionally(error -> {
          // A scan reports the missing root, and waits for its return.
          var _ = Futures.requireIoException(error);
          scans.scanPath("", Lane.INTERACTIVE, context.getGeneration());
          return Collections.nCopies(tasks.size(), new DiskState.RootMissing());
        })
        .thenCompose(results -> probeMoveTargets(requests).thenApply(_ -> results))
        .thenAccept(results -> {
          // Every rule that was saved before these files applies to them.
          context.filterLoader().verifyRules();
          for (int position = 0; position < reads.size(); position++) {
            Read read = reads.get(position);
            read.task().getChange().hasUnscannedAncestor =
                ancestors.hasReplacedAncestor(read.task().path);
            recordResult(read, results.get(position), stalePins.get(read.task().path));
          }
        });
  }

  /** No event reports a move into an unreadable directory. */
  private CompletableFuture<Void> probeMoveTargets(List<CaptureReader.Request> requests) {
    return requests.stream()
            .anyMatch(request -> request.local() != null && request.local().isRemoved())
        ? blockedTargets.probePaths()
        : CompletableFuture.completedFuture(null);
  }

  private Read startRead(PathTask task) {
    task.status = PathTask.Status.RUNNING;
    LocalChange change = task.getChange();
    Entry entry = index.getEntry(task.path);
    LocalState localState = localRows.getLocalState(entry);
    boolean awaitsClose =
        !(localState instanceof LocalState.Unscanned)
            && restoreDetector.getOpenFileDelay(task).isActive();
    change.ignoresWriters =
        !awaitsClose
            && change.unsettledSinceNanos != null
            && context.hasElapsed(change.unsettledSinceNanos, MAX_WRITER_WAIT);
    return new Read(
        task,
        new CaptureReader.Request(
            index.getDiskPath(task.path, change.diskName),
            entry.local(),
            change.findStoredSource(),
            delayedSaves.findSnapshot(task.path),
            localRows.getRebuildPhase(task, entry) == RebuildPhase.HASHING
                || localState instanceof LocalState.Unmatched
                || restoreDetector.needsHash(task.path),
            change.ignoresWriters,
            change.getState() instanceof DiskState.OpenForWriting(FileStat stat)
                    && !awaitsClose
                    && context.hasElapsed(change.getStateStartNanos(), QUIET_PERIOD)
                ? stat
                : null));
  }

  private void recordResult(Read read, DiskState result, UnreadVersions.@Nullable Pin stalePin) {
    PathTask task = read.task();
    if (result instanceof DiskState.Present present) {
      localRows.tryAddVanishedRow(task.path, present.stat());
    } else if (result instanceof DiskState.Absent) {
      localRows.tryAddVanishedRow(task.path, null);
    }
    // The copy of a renamed file must follow it. A read after the suspension decides otherwise.
    if (!suspensions.containsPath(task.path) && !localRows.awaitsRecordedBase(task.path)) {
      for (Draft overwritten : delayedSaves.takeOverwritten(task.path, result)) {
        captures.captureOverwrittenSave(task, overwritten);
      }
    }
    DiskState checked = checkResult(read, result);
    LocalFile file = read.request().local();
    restoreDetector.observeState(task, file, checked);
    if (checked instanceof DiskState.Present present) {
      loadedDocuments.observeCapture(task, present, stalePin);
    } else if (checked instanceof DiskState.Absent && file != null && file.snapshot().isFile()) {
      context
          .lockNames()
          .getReleases()
          .recordVacancy(
              task.path, Objects.requireNonNullElse(task.vanishedStat, file.snapshot().stat()));
    }
    task.getChange().setResult(checked, context.getMonotonicNanos());
    renamePairs.observeState(task, checked);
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
    return Objects.equals(index.getEntry(read.task().path).local(), read.request().local())
        ? result
        : new DiskState.Suspected();
  }
}
