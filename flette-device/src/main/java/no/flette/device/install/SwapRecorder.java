package no.flette.device.install;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import no.flette.core.PathView;
import no.flette.device.capture.CaptureSteps;
import no.flette.device.documents.Displaced;
import no.flette.device.documents.LoadedDocuments;
import no.flette.device.documents.RetainedFiles;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.Intent;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.rebuild.Rebuild;
import no.flette.device.reconcile.InstallFacts;
import no.flette.device.reconcile.Outcome;
import no.flette.device.task.InstallProgress;
import no.flette.device.task.LocalRows;
import no.flette.device.task.PathTable;
import no.flette.device.task.PathTask;
import no.flette.device.work.FolderContext;
import no.flette.device.work.SaveTrace;
import no.flette.device.work.ScanQueue;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/** Records the result of a swap in the index and in its task. */
public final class SwapRecorder {
  private final ScanQueue scans;
  private final LocalRows localRows;
  private final CaptureSteps captures;
  private final RetainedFiles retainedFiles;
  private final RetentionTracker retentionTracker;
  private final LoadedDocuments loadedDocuments;
  private final Rebuild rebuild;
  private final FolderContext context;
  private final FolderIndex index;
  private final PathTable table;

  public SwapRecorder(
      FolderContext context,
      PathTable table,
      ScanQueue scans,
      LocalRows localRows,
      CaptureSteps captures,
      RetainedFiles retainedFiles,
      RetentionTracker retentionTracker,
      LoadedDocuments loadedDocuments,
      Rebuild rebuild) {
    this.scans = scans;
    this.localRows = localRows;
    this.captures = captures;
    this.retainedFiles = retainedFiles;
    this.retentionTracker = retentionTracker;
    this.loadedDocuments = loadedDocuments;
    this.rebuild = rebuild;
    this.context = context;
    this.index = context.index();
    this.table = table;
  }

  /** Ends the swap if its outcome is known. Adds the private files to delete to {@code garbage}. */
  void recordResult(
      PathTask task, Intent intent, SwapExecutor.Result result, List<String> garbage) {
    Outcome outcome = result.outcome();
    if (outcome.kind() != Outcome.Kind.UNKNOWN) {
      loadedDocuments.endSwap(intent, outcome.kind() == Outcome.Kind.APPLIED);
      SaveTrace.INSTALLED.recordStage(context, task.path);
      updateIndex(task, intent, result);
      handleDisplaced(task, intent.previous(), result.displaced(), garbage);
      requestScans(task, intent, result);
      releaseStagedFile(task, intent, result, garbage);
      recordOutcome(task, intent, outcome);
      table.repeatScan(task);
      table.wakeDependents(task.path);
      table.finishStep(task);
    }
  }

  /** Returns the conflict copies that {@code intent} depends on. */
  List<Entry> listConflictCopies(Intent intent) {
    if (intent.next() != null && intent.next().isUnpublished()) {
      return List.of();
    }
    return index.getEntry(intent.path()).copyPaths().stream()
        .map(index::getEntry)
        .filter(copy -> copy.local() != null && copy.local().isConflictCopy())
        .toList();
  }

  /** Returns the main file, if {@code intent} creates a conflict copy beside one. */
  SwapExecutor.@Nullable Owner findOwner(Intent intent) {
    LocalFile next = intent.next();
    if (intent.previous() != null || next == null || !next.isConflictCopy()) {
      return null;
    }
    String ownerPath = next.getOwnerPath(intent.path());
    LocalFile main = index.getEntry(ownerPath).getMain();
    return main == null || main.view().listFiles().isEmpty()
        ? null
        : new SwapExecutor.Owner(index.getDiskPath(ownerPath), main.snapshot());
  }

  private void recordOutcome(PathTask task, Intent intent, Outcome outcome) {
    boolean isCommand =
        intent.next() != null ? intent.next().isUnpublished() : isRequestedRemoval(task, intent);
    if (task.install.command != null && !isCommand) {
      return; // The command arrived during the swap, and is still to be run.
    }
    // An open copy only delays its own removal.
    boolean isOpenCopy = outcome.kind() == Outcome.Kind.OPEN && task.install.ownerPath != null;
    task.install.recordOutcome(
        isOpenCopy
            ? new Outcome(Outcome.Kind.FAILED, task.path + " is open on this device")
            : outcome,
        context.getScheduler());
  }

  private static boolean isRequestedRemoval(PathTask task, Intent intent) {
    InstallProgress.Command command = task.install.command;
    return intent.next() == null && command != null && command.operation().target() == null;
  }

  /** A published file that a user had removed keeps its row, from which the delete is published. */
  private @Nullable LocalFile getRowAfterRemoval(PathTask task, Intent intent) {
    LocalFile previous = Objects.requireNonNull(intent.previous());
    return isRequestedRemoval(task, intent) && previous.isPublished()
        ? localRows.markRemoved(previous)
        : null;
  }

  private void updateIndex(PathTask task, Intent intent, SwapExecutor.Result result) {
    LocalFile next = intent.next();
    index.getJournal().removeIntent(intent);
    if (result.outcome().kind() != Outcome.Kind.APPLIED
        && next != null
        && next.isDirectory()
        && !index.isLocalDirectory(task.path)) {
      index.getMoves().inodes().removePath(task.path);
    }
    if (result.outcome().kind() == Outcome.Kind.APPLIED) {
      rebuild.hashing().countInstall();
      scans.reportInstall(task.path);
      task.vanishedStat = null; // The watcher reports the replaced file as removed.
      if (index.isLocalDirectory(task.path) && (next == null || !next.isDirectory())) {
        forgetUnpublishedDirectories(task.path);
      }
      if (intent.previous() == null && next != null && next.isDirectory()) {
        // Nothing in a new directory predates the index.
        table
            .listDependents(task.path)
            .forEach(child -> child.install.name = InstallFacts.Name.FREE);
      }
      table.setRow(
          task,
          next == null
              ? getRowAfterRemoval(task, intent)
              : next.withSnapshot(Objects.requireNonNull(result.installed())));
      if (next != null && findOwner(intent) != null) {
        updateRemovedOwner(next.getOwnerPath(task.path), next, result.missingOwner());
      }
    } else if (result.displaced() != null) {
      // A non-atomic replace left the name vacant, so whoever took it has not seen the old file.
      table.setRow(task, null);
    } else if (result.outcome().kind() == Outcome.Kind.CHANGED) {
      // A scan alone can starve: each retry reserves the path before the scan's result arrives.
      Stream.concat(Stream.of(index.getEntry(task.path)), listConflictCopies(intent).stream())
          .filter(entry -> entry.local() != null)
          .forEach(entry -> {
            index.markRacy(entry.path());
            table.requestRead(entry.path(), task.lane, context.getGeneration());
          });
    }
  }

  /** The delete of a main file is no choice of a {@code copy} that was installed after it. */
  private void updateRemovedOwner(
      String ownerPath, LocalFile copy, SwapExecutor.@Nullable Owner missing) {
    LocalFile main = Objects.requireNonNull(index.getEntry(ownerPath).getMain());
    if (main.isRemoved()
        || main.isDirectory()
        || (missing != null && missing.snapshot().stat().equals(main.snapshot().stat()))) {
      index.setLocal(ownerPath, main.addLaterHash(copy.snapshot().hash()));
      // The recovery of the intent could not tell which of the two came first.
      context.syncIndex(Lane.INTERACTIVE, () -> {});
    }
  }

  /**
   * A stale listing can index subdirectories after the removal of {@code directory} was planned. No
   * scan reaches their rows once the parent is gone.
   */
  private void forgetUnpublishedDirectories(String directory) {
    for (Entry child : index.listLocalChildren(directory)) {
      if (child.local() != null && child.isLocalDirectory() && child.local().hasUnknownBase()) {
        forgetUnpublishedDirectories(child.path());
        table.setRow(child.path(), null);
      }
    }
  }

  /**
   * The only place that releases the bytes of a removed or replaced file (I8). One that differs
   * from its base is a save that raced with the swap.
   */
  private void handleDisplaced(
      PathTask task,
      @Nullable LocalFile previous,
      @Nullable Displaced displaced,
      List<String> garbage) {
    if (displaced == null || previous == null) {
      return;
    }
    PathView base = previous.copy() == null ? previous.view() : PathView.EMPTY;
    boolean isSave = !displaced.snapshot().hasContentOf(previous.snapshot());
    if (isSave) {
      base = captures.addDisplacedSave(task.path, displaced.path(), displaced.snapshot(), base);
    }
    boolean isLastCopy = !isSave && retentionTracker.mayBeLastCopy(task.path, previous);
    if (displaced.mayBeOpen() || isLastCopy) {
      retainedFiles.retainFile(task, displaced, base, isLastCopy);
    } else if (!isSave) {
      garbage.add(displaced.path());
    }
  }

  private void requestScans(PathTask task, Intent intent, SwapExecutor.Result result) {
    LocalFile next = intent.next();
    Outcome.Kind kind = result.outcome().kind();
    if (kind == Outcome.Kind.APPLIED && next != null && next.isUnpublished()) {
      table.requireChange(task, context.getGeneration());
    }
    if (kind == Outcome.Kind.APPLIED && next != null && next.isDirectory()) {
      // A new directory needs a watch, and its events are echoes for a while.
      scans.getClassifier().addTree(task.path, context.getMonotonicNanos());
      scans.scanPath(task.path, task.lane, context.getGeneration());
    } else if (kind == Outcome.Kind.CHANGED) {
      scans.scanPath(task.path, Lane.INTERACTIVE, context.getGeneration());
    } else if (kind == Outcome.Kind.NOT_EMPTY && !task.install.hasFailed(kind)) {
      // Its new entries must be found before a successor takes over the directory.
      scans.scanDirectory(task.path, Lane.INTERACTIVE, context.getGeneration());
    } else if (result.installed() != null && result.installed().isRacy()) {
      scans.scanAfterTick(task.path, task.lane, result.installed());
    }
  }

  /** A task that may retry keeps its staged file. */
  private static void releaseStagedFile(
      PathTask task, Intent intent, SwapExecutor.Result result, List<String> garbage) {
    Outcome.Kind kind = result.outcome().kind();
    if (task.install.staged != null
        && task.install.staged.privatePath().equals(intent.stagedPath())) {
      if (kind != Outcome.Kind.APPLIED
          && kind != Outcome.Kind.STAGED_FILE_MISSING
          && result.displaced() == null) {
        return;
      }
      task.install.staged = null;
      task.install.fetched = null;
    }
    // A staged directory remains if the user created the same directory first.
    if (kind != Outcome.Kind.APPLIED || (intent.next() != null && intent.next().isDirectory())) {
      garbage.add(intent.stagedPath());
    }
  }
}
