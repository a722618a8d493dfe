package no.flette.device.engine;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import no.flette.core.PathKeys;
import no.flette.device.capture.ChangeOrder;
import no.flette.device.capture.FactReader;
import no.flette.device.capture.ReadSteps;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.install.FetchSteps;
import no.flette.device.install.InstallView;
import no.flette.device.install.MoveSteps;
import no.flette.device.install.MoveView;
import no.flette.device.install.ProbeSteps;
import no.flette.device.install.SwapRecorder;
import no.flette.device.install.SwapSteps;
import no.flette.device.install.UncapturedChanges;
import no.flette.device.publish.PublishSteps;
import no.flette.device.publish.SaveMonitor;
import no.flette.device.rebuild.Rebuild;
import no.flette.device.reconcile.DiskState;
import no.flette.device.reconcile.InstallFacts;
import no.flette.device.reconcile.InstallRules;
import no.flette.device.reconcile.LocalState;
import no.flette.device.reconcile.Operation;
import no.flette.device.reconcile.Outcome;
import no.flette.device.reconcile.Reconciler;
import no.flette.device.reconcile.Step;
import no.flette.device.reconcile.WaitCondition;
import no.flette.device.task.IndexSweep;
import no.flette.device.task.LocalChange;
import no.flette.device.task.PathTable;
import no.flette.device.task.PathTask;
import no.flette.device.task.TaskCounts;
import no.flette.device.transfer.TransferQueue;
import no.flette.device.transfer.TransferSlots;
import no.flette.device.work.Backoff;
import no.flette.device.work.FolderContext;
import no.flette.device.work.SaveTrace;
import no.flette.device.work.ScanQueue;
import no.flette.grid.Priority;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileStat;

/** Asks the {@link Reconciler} for each ready task's next step, and starts it. */
final class StepRunner {
  /** Further paths with the same kind of failure are left to a later pass (I12). */
  private static final int MAX_FAILED_TASK_COUNT = 1024;

  private static final Duration QUEUE_POLL_INTERVAL = Duration.ofSeconds(5);

  /** The end of such a wait can reveal the new name of a file to a later scan. */
  private static final Set<WaitCondition> BARRIER_INVALIDATING_CONDITIONS =
      Set.of(WaitCondition.RENAME_PARTNER, WaitCondition.MOVE_TARGET, WaitCondition.HISTORY_SEARCH);

  private final FolderContext context;
  private final EngineComponents components;
  private final PathTable table;
  private final Commands commands;
  private final FactReader factReader;
  private final MoveView moveView;
  private final UncapturedChanges uncapturedChanges;
  private final IndexSweep sweep;
  private final ReadSteps reads;
  private final PublishSteps publications;

  private final ProbeSteps probes;
  private final FetchSteps fetches;
  private final SwapSteps swaps;
  private final MoveSteps moves;

  private final TransferQueue<PathTask> readQueue;
  private final SaveMonitor saveMonitor;

  StepRunner(
      FolderContext context,
      ScanQueue scans,
      Rebuild rebuild,
      TransferSlots uploadSlots,
      TransferSlots downloadSlots) {
    this.context = context;
    this.components =
        new EngineComponents(context, scans, rebuild, uploadSlots, this::reconcileTask);
    this.table = components.table;
    this.commands =
        new Commands(
            context,
            table,
            components.scans,
            components.localRows,
            components.queue,
            components.captures,
            components.suspensions,
            components.restoreRemovals,
            components.rebuild);
    ChangeOrder changeOrder =
        new ChangeOrder(context, table, components.renameCandidates, components.renamePairs);
    this.factReader =
        new FactReader(
            context,
            table,
            components.scans,
            components.localRows,
            components.suspensions,
            components.catchUp,
            components.barrier,
            components.deleteBurst,
            components.restoreDetector,
            components.blockedTargets,
            components.loadedDocuments,
            components.rebuild,
            changeOrder);
    this.moveView =
        new MoveView(
            context,
            table,
            components.localRows,
            components.suspensions,
            components.contentLinks,
            context.index());
    this.uncapturedChanges =
        new UncapturedChanges(
            context, table, components.scans, components.suspensions, components.barrier);
    this.sweep = new IndexSweep(context, table, components.plans, components.rebuild);
    this.reads =
        new ReadSteps(
            context,
            components.scans,
            components.localRows,
            components.captures,
            components.renamePairs,
            components.suspensions,
            components.restoreDetector,
            components.blockedTargets,
            components.loadedDocuments,
            components.queue.getDelayedSaves());

    this.publications =
        new PublishSteps(
            context, table, components.queue, components.captures, components.suspensions);
    this.probes =
        new ProbeSteps(
            context,
            table,
            components.localRows,
            components.queue.getDelayedSaves(),
            components.rebuild);
    this.fetches = new FetchSteps(context, table, downloadSlots);
    SwapRecorder recorder =
        new SwapRecorder(
            context,
            table,
            components.scans,
            components.localRows,
            components.captures,
            components.retainedFiles,
            components.retentionTracker,
            components.loadedDocuments,
            components.rebuild);
    this.swaps = new SwapSteps(context, table, components.loadedDocuments, recorder);
    this.moves =
        new MoveSteps(
            context, table, components.scans, components.retainedFiles, components.loadedDocuments);

    this.readQueue =
        uploadSlots.createQueue(
            (priority, tasks) -> readBatch(priority, tasks, /* hasTransferSlot= */ true));
    this.saveMonitor = new SaveMonitor(context, this::copySaves);
  }

  EngineComponents getComponents() {
    return components;
  }

  Commands getCommands() {
    return commands;
  }

  IndexSweep getSweep() {
    return sweep;
  }

  SaveMonitor getSaveMonitor() {
    return saveMonitor;
  }

  /** Ends the steps of {@code tasks} that wait for the servers. */
  void interruptTransfers(List<PathTask> tasks) {
    tasks.forEach(publications::interruptUpload);
  }

  void recoverIntents() {
    moves.recoverMoves();
    swaps.recoverIntents();
  }

  /** A queued save is read as usual, because that decides whether it is one, and gives its base. */
  private CompletableFuture<Void> copySaves(Priority priority, List<PathTask> tasks) {
    List<CompletableFuture<Void>> copies = new ArrayList<>();
    for (PathTask task : tasks) {
      if (task.status != PathTask.Status.QUEUED) {
        copies.add(
            publications
                .copyDuringUpload(task, priority.getLane())
                .thenAccept(needsRetry -> {
                  task.hasUncopiedSave |= needsRetry;
                  saveMonitor.monitorTask(task);
                }));
      }
    }
    if (copies.size() < tasks.size()) {
      copies.add(readBatch(priority, tasks, /* hasTransferSlot= */ false));
    }
    return Futures.awaitAll(copies);
  }

  /**
   * A batch keeps its slot until the content that it read is stored, which bounds memory. A task
   * that is read without a slot keeps its position in the queue, so it may have left that state.
   */
  private CompletableFuture<Void> readBatch(
      Priority priority, List<PathTask> admitted, boolean hasTransferSlot) {
    List<PathTask> tasks = new ArrayList<>(admitted.size());
    for (PathTask task : admitted) {
      if (task.status != PathTask.Status.QUEUED) {
        continue;
      }
      task.getChange().lacksTransferSlot = !hasTransferSlot;
      if (tryPostponeHashing(task)) {
        task.status = PathTask.Status.IDLE;
        removeTask(task);
      } else {
        tasks.add(task);
      }
    }
    return reads
        .readBatch(priority, tasks)
        .thenCompose(_ -> {
          for (PathTask task : tasks) {
            task.status = PathTask.Status.IDLE;
            task.hasUncopiedSave |= !hasTransferSlot && needsAnotherRead(task.getChange());
            reconcileTask(task);
          }
          return publications.startUploads(priority);
        });
  }

  private static boolean needsAnotherRead(LocalChange change) {
    return !(change.getState() instanceof DiskState.Present
        || change.getState() instanceof DiskState.Absent);
  }

  /** A merge or an import may have begun after the read was queued. */
  private boolean tryPostponeHashing(PathTask task) {
    FileStat stat = task.getChange().statBeforeRebuild;
    task.getChange().statBeforeRebuild = null;
    return stat != null
        && task.lane == Lane.BULK
        && task.install.ownerPath == null
        && !task.install.hasSkippedChildren
        && !table.hasDependents(task.path)
        && components.rebuild.hashing().predatesRebuild(stat)
        && components.rebuild.hashing().tryPostpone(context.index().getEntry(task.path), stat);
  }

  private void reconcileTask(PathTask task) {
    table.endWait(task);
    task.isReady = false;
    Entry entry = context.index().getEntry(task.path);
    commands.endIfObsolete(task, entry);

    InstallView install = createInstallView(task, entry);
    Outcome failure = task.install.failure;
    if (failure != null && failure.isHold() && !failure.isHoldOf(install.getPlan())) {
      task.install.failure = null;
      install = createInstallView(task, entry);
    }
    requestRelatives(task, entry, install);
    if (task.status == PathTask.Status.QUEUED) {
      queueRead(task);
    } else if (task.status == PathTask.Status.IDLE) {
      Step step = decideStep(task, entry, install);
      SaveTrace.recordStep(context, task.path, step);

      if (!(step instanceof Step.Match)) {
        probes.endProposal(task);
      }
      if (!(step instanceof Step.Fetch)) {
        fetches.withdrawFetch(task);
      }
      runStep(task, step, install);
    }
  }

  /** Reads the facts of a stage only if the earlier stages have no step. */
  private Step decideStep(PathTask task, Entry entry, InstallView install) {
    Step localStep = Reconciler.decideLocalStep(factReader.readFacts(task, entry));
    if (localStep != null) {
      return awaitsQueueCapacity(task, entry, localStep)
          ? new Step.Wait(
              WaitCondition.QUEUE_CAPACITY,
              List.of(),
              components.queue.isFull() ? null : QUEUE_POLL_INTERVAL,
              null)
          : localStep;
    }
    InstallFacts facts = install.readFacts();
    Step planStep = InstallRules.decidePlanStep(facts);
    Step step =
        planStep != null
            ? planStep
            : InstallRules.decideOperationStep(facts, install.readOperationFacts());
    InstallFacts.Uncaptured change =
        switch (step) {
          case Step.Fetch _, Step.Swap _, Step.Move _ ->
              uncapturedChanges.findChange(task, Objects.requireNonNull(facts.operation()));
          case Step.DetachDirectory _ -> uncapturedChanges.findNewEntry(task, _ -> true);
          default -> null;
        };
    if (change != null) {
      return InstallRules.decideCaptureWait(facts, change);
    } else if (step instanceof Step.Swap(Operation operation)) {
      uncapturedChanges.recordParents(task, operation);
    }
    task.install.listedGeneration = null;
    return step;
  }

  /**
   * The spool limits the saves with new content. Other changes may wait for a rename or directory.
   */
  private boolean awaitsQueueCapacity(PathTask task, Entry entry, Step step) {
    return (step instanceof Step.CaptureDelete
            || (step instanceof Step.CaptureSave(DiskState.Present content)
                && !content.isDirectory()
                && task.getChange().renamedFrom == null))
        && components.queue.postponesChange(entry.local());
  }

  private InstallView createInstallView(PathTask task, Entry entry) {
    return new InstallView(
        context,
        table,
        components.localRows,
        components.plans,
        components.queue,
        moveView,
        task,
        entry);
  }

  /** Each copy is a path with a task of its own, which gets its operation from its owner's plan. */
  private void requestRelatives(PathTask task, Entry entry, InstallView install) {
    String formerOwner =
        install.isCopyOperation() || task.status == PathTask.Status.SWAPPING
            ? null
            : task.install.ownerPath;
    if (formerOwner != null) {
      table.setOwner(task, null);
      table.requestPrerequisite(formerOwner, task);
    }
    LocalFile file = entry.local();
    if (file != null && file.copy() != null && entry.isLive() && !install.isCopyOperation()) {
      table.requestPrerequisite(file.copy().ownerPath(), task);
    }
    // A file that is not hashed yet is no reason for a copy: it probably is the live version.
    if (install.getLocalState() instanceof LocalState.Unscanned
        && task.install.name != InstallFacts.Name.FREE) {
      return;
    }
    for (Operation operation : install.getPlan().operations()) {
      if (!operation.path().equals(task.path)) {
        task.installGeneration = Math.min(task.installGeneration, context.getGeneration());
        table.setOwner(table.requestPrerequisite(operation.path(), task), task.path);
      }
    }
  }

  private void runStep(PathTask task, Step step, InstallView install) {
    if (task.change != null && !(step instanceof Step.Observe)) {
      boolean wasReported = task.change.isHeld || task.change.isOverdue;
      task.change.isOverdue =
          step instanceof Step.Wait wait
              && wait.blockage() != null
              && wait.condition().endsByItself();
      task.change.isHeld =
          step instanceof Step.Wait wait && wait.condition() == WaitCondition.SERIES_END;
      if (wasReported && !task.change.isHeld && !task.change.isOverdue) {
        table.clearBlockage(task);
      }
    }
    switch (step) {
      case Step.Done _ -> removeTask(task);
      case Step.Skip(String ancestorPath) -> {
        table.requestPrerequisite(ancestorPath, task).install.hasSkippedChildren = true;
        removeTask(task);
      }
      case Step.Wait wait -> startWait(task, wait);
      case Step.Observe _ -> queueRead(task);
      case Step.ObserveChildren _ -> {
        components.scans.scanMissingTree(task.path, task.getChange().generation);
        startWait(
            task,
            new Step.Wait(
                WaitCondition.CHILD_CHANGES, Backoff.getDelay(task.getChange().failureCount++)));
      }
      case Step.UpdateRow(LocalFile file) -> components.captures.updateRow(task, file);
      case Step.MarkRemoved _ -> {
        LocalFile row = Objects.requireNonNull(context.index().getEntry(task.path).local());
        table.setRow(task, components.localRows.markRemoved(row));
        table.wakeTask(task);
        // The deletes below a directory rely on its mark, which a stale scan may have caused.
        if (context.index().isLocalDirectory(task.path)) {
          queueRead(task);
        }
      }
      case Step.CaptureSave(DiskState.Present content) ->
          components.captures.captureKnownContent(task, content);
      case Step.CaptureDelete _ -> components.captures.captureDelete(task);
      case Step.CopyDelayedSave(DiskState.Present content) ->
          publications.copyDelayedSave(task, content);
      case Step.Upload _ -> startUpload(task);
      case Step.Match match -> probes.verifyMatch(task, match);
      case Step.DetachDirectory _ -> moves.detachDirectory(task);
      case Step.ProbeName _ -> probes.probeName(task);
      case Step.ProbeHold _ -> probes.probeHold(task);
      case Step.Fetch(Operation operation) -> fetches.fetchContent(task, operation, install);
      case Step.Swap(Operation operation) -> swaps.startSwap(task, operation);
      case Step.Move(String sourcePath) -> moves.startMove(task, sourcePath);
      case Step.Fail(Outcome outcome) -> {
        task.install.isRequestedAgain = false;
        task.install.recordOutcome(outcome, context.getScheduler());
        table.wakeTask(task);
      }
    }
    if (task.change != null) {
      task.change.releaseContent();
    }
    if (task.install.hasSkippedChildren && components.localRows.isUsableDirectory(task.path)) {
      task.install.hasSkippedChildren = false;
      sweep.requestSweep(Math.min(task.installGeneration, context.getGeneration()));
    }
    sweep.scheduleSlice();
  }

  private void queueRead(PathTask task) {
    long size = table.requireChange(task, context.getGeneration()).size;
    table.startStep(task, PathTask.Status.QUEUED);
    readQueue.addElement(task, Priority.of(task.lane, size), size);
    saveMonitor.monitorTask(task);
  }

  private void startUpload(PathTask task) {
    publications.addUpload(task);
    saveMonitor.monitorTask(task);
  }

  private void startWait(PathTask task, Step.Wait wait) {
    TaskCounts.Group group = TaskCounts.findFailureGroup(task, wait);
    if (group != null && isGroupFull(group, task) && canPostpone(task)) {
      if (task.change == null) {
        sweep.requestLaterSweep(group, task.installGeneration);
        fetches.postponeContent(task);
      }
      removeTask(task);
      return;
    }
    if (task.change != null && BARRIER_INVALIDATING_CONDITIONS.contains(wait.condition())) {
      task.change.barrierRound = 0;
    }
    if (wait.condition() == WaitCondition.DETECTION_BARRIER) {
      components.barrier.addTask(task);
    } else if (wait.condition() == WaitCondition.PROJECTION) {
      moves.wakeAfterProjection(task);
    } else if (wait.condition() == WaitCondition.SUSPENSION) {
      components.suspensions.addWaitingTask(task);
    } else if (task.change != null
        && (wait.condition() == WaitCondition.HISTORY_SEARCH
            || wait.condition() == WaitCondition.QUEUE_CAPACITY)) {
      task.change.hasSettledDelete |= task.change.getState() instanceof DiskState.Absent;
    } else if (wait.condition() == WaitCondition.RENAME_PARTNER) {
      components.renamePairs.releaseTarget(task);
    } else if (wait.condition() == WaitCondition.CHILD_CHANGES) {
      // The other half of the rename may be one of the children.
      components.renamePairs.splitPair(task);
    }

    if (task.change != null && wait.condition() != WaitCondition.SETTLING) {
      task.change.unsettledSinceNanos = null;
    }
    boolean isRetry = task.change == null && wait.timeout() != null && wait.paths().isEmpty();
    task.install.isFailureFresh &= !isRetry;

    boolean wasBlocked = task.blockage != null;
    table.startWait(task, wait);
    String problem =
        wait.condition() == WaitCondition.SUSPENSION
            ? components.suspensions.findProblem(task.path)
            : null;
    if (problem != null) {
      table.reportRetry(task, problem);
    }
    if (!wait.paths().isEmpty()) {
      task.install.lastAwaitedTask = table.findTask(wait.paths().getLast());
    }
    PathTask parent = task.isExempt ? table.findTask(PathKeys.getParent(task.path)) : null;
    if (parent != null && !parent.isExempt && parent.isWaitingFor(WaitCondition.CHILD_CHANGES)) {
      table.wakeTask(parent);
    }
    if (isRetry || (task.isStalled() && !(wasBlocked && !wait.paths().isEmpty()))) {
      table.wakeDependents(task.path);
    }
  }

  /**
   * A task leaves its group during a retry, and must not lose its reported blockage to a new one.
   */
  private boolean isGroupFull(TaskCounts.Group group, PathTask task) {
    int count = table.getCounts().getCount(group);
    if (group == TaskCounts.Group.NO_SPACE && count > 0) {
      return task.blockage == null
          && Math.max(count, table.getBlockedTasks().size()) >= MAX_FAILED_TASK_COUNT;
    }
    return count >= MAX_FAILED_TASK_COUNT;
  }

  /** A change of the ignore rules scans everything, and a sweep finds every missing install. */
  private boolean canPostpone(PathTask task) {
    return task.change != null
        ? task.change.partner == null && components.renameCandidates.listMoveSources(task).isEmpty()
        : !table.hasDependents(task.path)
            && !task.install.hasSkippedChildren
            && !task.install.hasLargeDownload;
  }

  private void removeTask(PathTask task) {
    task.install.recordOutcome(Outcome.of(Outcome.Kind.OBSOLETE), context.getScheduler());
    fetches.discardContent(task);
    table.removeTask(task);
    saveMonitor.removeTask(task);
    components.renameCandidates.finishTask(task);
    components.contentLinks.removeTask(task);
    if (table.getCounts().getCount(TaskCounts.Group.ROW_CHANGES) == 0
        && !components.scans.hasPendingListings()) {
      components.renameCandidates.removeFinishedSources();
    }
  }
}
