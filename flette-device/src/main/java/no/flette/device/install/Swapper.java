package no.flette.device.install;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import no.flette.core.DotSet;
import no.flette.core.PathKeys;
import no.flette.device.disk.WorkingCopy;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.Intent;
import no.flette.device.index.LocalFile;
import no.flette.device.index.Snapshot;
import no.flette.device.install.Outcome.Kind;
import no.flette.device.work.Backoff;
import no.flette.device.work.BatchQueue;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Permits;
import no.flette.device.work.SaveTrace;
import no.flette.device.work.Slices;
import no.flette.device.work.Ticket;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.Workers;
import org.jspecify.annotations.Nullable;

/**
 * Applies operations in batches, in an order that survives a power loss at any step:
 *
 * <ol>
 *   <li>The staged files become durable.
 *   <li>The paths are locked, and their intents become durable.
 *   <li>The files are swapped, and their directories become durable.
 *   <li>The index records the outcomes and drops the intents.
 *   <li>Once that is durable, the old files are deleted. Until then they are the evidence that
 *       recovery reads.
 * </ol>
 */
final class Swapper {
  private static final int MAX_INTERACTIVE_BATCH_SIZE = 64;
  private static final int MAX_BULK_BATCH_SIZE = 1024;
  private static final int CONCURRENT_BATCH_COUNT = 4;

  /** An intent and the job it came from; there is none after a restart. */
  private record Swap(Intent intent, @Nullable Job job) {
    Job.@Nullable Move findMove() {
      return job == null ? null : job.move;
    }
  }

  private final FolderContext context;
  private final FolderIndex index;
  private final Installer.LocalChanges localChanges;
  private final Consumer<String> onPathChanged;
  private final BatchQueue<Job> interactive;
  private final BatchQueue<Job> bulk;

  /** Creates a swapper that reports paths without a job to {@code onPathChanged}. */
  Swapper(
      FolderContext context, Installer.LocalChanges localChanges, Consumer<String> onPathChanged) {
    this.context = context;
    this.index = context.index();
    this.localChanges = localChanges;
    this.onPathChanged = onPathChanged;
    this.interactive = createQueue(Lane.INTERACTIVE, MAX_INTERACTIVE_BATCH_SIZE);
    this.bulk = createQueue(Lane.BULK, MAX_BULK_BATCH_SIZE);
  }

  void add(Job job) {
    (job.lane == Lane.INTERACTIVE ? interactive : bulk).add(job, 0);
  }

  /** Locks the paths of the previous run's intents, and resolves them. */
  void recoverIntents() {
    List<Swap> swaps =
        index.getJournal().listIntents().stream().map(intent -> new Swap(intent, null)).toList();
    if (!swaps.isEmpty()) {
      swaps.forEach(swap -> context.swapLocks().lock(swap.intent().path()));
      Ticket localTicket = context.localWork().openTicket();
      Ticket remoteTicket = context.remoteWork().openTicket();
      execute(
          Lane.BULK,
          swaps,
          1,
          () -> {
            swaps.forEach(swap -> localChanges.rescan(swap.intent().path(), localTicket.fork()));
            localTicket.close();
            remoteTicket.close();
          });
    }
  }

  private BatchQueue<Job> createQueue(Lane lane, int maxBatchSize) {
    return new BatchQueue<>(
        context.getScheduler(),
        new Permits(context.getScheduler(), CONCURRENT_BATCH_COUNT),
        maxBatchSize,
        jobs -> {
          CompletableFuture<Void> done = new CompletableFuture<>();
          syncStagedFiles(lane, jobs, () -> done.complete(null));
          return done;
        });
  }

  private void syncStagedFiles(Lane lane, List<Job> jobs, Runnable onDone) {
    Set<String> paths = new LinkedHashSet<>();
    jobs.stream()
        .map(job -> job.staged)
        .filter(Objects::nonNull)
        .filter(Job.StagedFile::needsSync)
        .forEach(
            staged -> Collections.addAll(paths, staged.path(), PathKeys.getParent(staged.path())));
    if (paths.isEmpty()) {
      journalIntents(lane, jobs, onDone);
      return;
    }
    context
        .getScheduler()
        .observe(
            Workers.run(context.getScheduler(), lane, () -> context.getFileSystem().sync(paths)),
            _ -> journalIntents(lane, jobs, onDone),
            error -> {
              // After a failed fsync the page cache no longer tells what is on disk.
              discardAfterSync(
                  jobs.stream()
                      .map(job -> job.staged)
                      .filter(Objects::nonNull)
                      .map(Job.StagedFile::path)
                      .toList());
              for (Job job : jobs) {
                job.staged = null;
                job.finish(Outcome.of(Kind.FAILED, error));
              }
              onDone.run();
            });
  }

  private void journalIntents(Lane lane, List<Job> jobs, Runnable onDone) {
    List<Swap> swaps = new ArrayList<>(jobs.size());
    String directory = context.privateArea().chooseDirectory(lane);
    Slices.runLoop(
        context.getScheduler(),
        lane,
        jobs.size(),
        position -> journalIntent(jobs.get(position), directory).ifPresent(swaps::add),
        () -> {
          if (swaps.isEmpty()) {
            onDone.run();
          } else {
            context.syncIndex(lane, () -> execute(lane, swaps, 0, onDone));
          }
        });
  }

  /** Locks the job's path, unless the job is obsolete. */
  private Optional<Swap> journalIntent(Job job, String directory) {
    String path = job.operation.path();
    if (context.swapLocks().isLocked(path)
        || localChanges.contains(path)
        || !Objects.equals(index.getEntry(path).local(), job.operation.previous())
        || !job.isValid.getAsBoolean()) {
      job.finish(Outcome.of(Kind.OBSOLETE));
      return Optional.empty();
    }
    Intent intent = createIntent(job, directory);
    context.swapLocks().lock(path);
    if (!SwapExecutor.isRebase(intent)) {
      index.getJournal().putIntent(intent);
    }
    return Optional.of(new Swap(intent, job));
  }

  private Intent createIntent(Job job, String directory) {
    Operation operation = job.operation;
    LocalFile previous = operation.previous();
    LocalFile next = null;
    if (operation.target() != null) {
      Snapshot snapshot =
          job.staged != null
              ? job.staged.snapshot()
              : previous != null ? previous.snapshot() : Snapshot.ofDirectory();
      next =
          operation.target().toLocalFile(snapshot, previous == null ? null : previous.diskName());
    }
    String stagedPath =
        job.staged != null ? job.staged.path() : context.privateArea().allocatePath(directory);
    return new Intent(
        operation.path(), index.getDiskPath(operation.path()), stagedPath, previous, next);
  }

  /** Attempt 0 applies the intents; later attempts only find out what happened to them. */
  private void execute(Lane lane, List<Swap> swaps, int attempt, Runnable onDone) {
    if (attempt > 0) {
      swaps.stream().map(Swap::findMove).filter(Objects::nonNull).forEach(Job.Move::cancel);
    }
    List<Intent> intents = swaps.stream().map(Swap::intent).toList();
    intents.forEach(intent -> SaveTrace.JOURNALED.record(context, intent.path()));
    Map<String, List<SwapExecutor.SourceCopy>> sourceCopies = new HashMap<>();
    for (Intent intent : intents) {
      for (Entry copy : listSourceCopies(intent.path(), intent.next())) {
        sourceCopies
            .computeIfAbsent(intent.path(), _ -> new ArrayList<>())
            .add(
                new SwapExecutor.SourceCopy(
                    index.getDiskPath(copy.path()),
                    Objects.requireNonNull(copy.local()).snapshot()));
      }
    }
    Scheduler scheduler = context.getScheduler();
    scheduler.observe(
        scheduler.offload(
            lane,
            () ->
                new SwapExecutor(context.workingCopy())
                    .execute(intents, sourceCopies, attempt > 0)),
        results -> {
          List<Swap> unknown = new ArrayList<>();
          List<String> garbage = new ArrayList<>();
          Slices.runLoop(
              scheduler,
              lane,
              swaps.size(),
              position -> {
                if (results.get(position).outcome().kind() == Kind.UNKNOWN) {
                  unknown.add(swaps.get(position));
                } else {
                  recordResult(swaps.get(position), results.get(position), garbage);
                }
              },
              () -> {
                discardAfterSync(garbage);
                if (!unknown.isEmpty()) {
                  scheduler.schedule(
                      Backoff.getDelay(attempt),
                      () -> execute(lane, unknown, attempt + 1, () -> {}));
                }
                onDone.run();
              });
        },
        _ ->
            scheduler.schedule(
                Backoff.getDelay(attempt), () -> execute(lane, swaps, attempt + 1, onDone)));
  }

  /** Returns the conflict copies of {@code path} that show a version of {@code next}. */
  private List<Entry> listSourceCopies(String path, @Nullable LocalFile next) {
    if (next == null || next.isUnpublished()) {
      return List.of();
    }
    return index.getEntry(path).copyPaths().stream()
        .map(index::getEntry)
        .filter(copy -> copy.local() != null && copy.local().isConflictCopyOf(next.base()))
        .toList();
  }

  /**
   * A stale listing can index subdirectories after the removal of {@code directory} was planned. No
   * scan reaches their rows once the parent is gone.
   */
  private void forgetUnpublishedDirectories(String directory) {
    for (Entry child : index.listChildren(directory)) {
      LocalFile local = child.local();
      if (local != null && local.isDirectory() && local.isUnpublished() && local.base().isEmpty()) {
        forgetUnpublishedDirectories(child.path());
        index.setLocal(child.path(), null);
      }
    }
  }

  private void recordResult(Swap swap, SwapExecutor.Result result, List<String> garbage) {
    Intent intent = swap.intent();
    String path = intent.path();
    Kind kind = result.outcome().kind();
    index.getJournal().removeIntent(intent);
    if (kind == Kind.APPLIED) {
      if (index.isLocalDirectory(path) && (intent.next() == null || !intent.next().isDirectory())) {
        forgetUnpublishedDirectories(path);
      }
      index.setLocal(
          path,
          intent.next() == null
              ? null
              : intent.next().withSnapshot(Objects.requireNonNull(result.installed())));
    } else if (result.displaced() != null) {
      // A non-atomic replace left the name vacant, so whoever took it has not seen the old file.
      index.setLocal(path, null);
    } else if (kind == Kind.CHANGED) {
      index.markRacy(path);
      for (Entry copy : listSourceCopies(path, intent.next())) {
        index.markRacy(copy.path());
        localChanges.rescan(copy.path(), context.localWork().openTicket());
      }
    }
    SaveTrace.INSTALLED.record(context, path);
    if (kind == Kind.APPLIED && index.isLocalDirectory(path)) {
      localChanges.onDirectoryInstalled(path);
    }
    context.swapLocks().unlock(path);
    handleDisplaced(swap, result.displaced(), garbage);
    if (kind == Kind.CHANGED && intent.previous() != null) {
      // A scan alone can starve: each retry of the swap locks the path before its result arrives.
      localChanges.nominate(path);
    }
    if (kind == Kind.CHANGED) {
      localChanges.rescan(path, context.localWork().openTicket());
    } else if (kind == Kind.APPLIED
        && intent.next() != null
        && (intent.next().isUnpublished() || intent.next().isDirectory())) {
      // A new directory needs a watch, and its parent may have none to report it.
      // A restored directory is a bulk change, which must not delay saves.
      localChanges.rescan(
          path, swap.job() == null ? Lane.BULK : swap.job().lane, context.localWork().openTicket());
    } else if (result.installed() != null && result.installed().isRacy()) {
      context
          .getScheduler()
          .schedule(
              WorkingCopy.getTimestampTick(result.installed().stat()).multipliedBy(2),
              () -> localChanges.rescan(path, context.localWork().openTicket()));
    }
    Job job = swap.job();
    boolean keepsStagedFile =
        job != null && kind != Kind.APPLIED && kind != Kind.FAILED && result.displaced() == null;
    // A staged directory remains if the user created the same directory first.
    if (kind == Kind.APPLIED
        ? intent.next() != null && intent.next().isDirectory()
        : !keepsStagedFile) {
      garbage.add(intent.stagedPath());
    }
    Stream.of(intent.previous(), intent.next())
        .filter(local -> local != null && local.copy() != null)
        .findFirst()
        .ifPresent(copy ->
            onPathChanged.accept(
                job == null ? Objects.requireNonNull(copy.copy()).ownerPath() : path));
    if (job == null) {
      onPathChanged.accept(path);
    } else {
      job.staged = keepsStagedFile ? job.staged : null;
      job.finish(result.outcome());
    }
  }

  /**
   * An old file that differs from its base is a save that raced with the swap: a concurrent edit.
   */
  private void handleDisplaced(
      Swap swap, SwapExecutor.@Nullable Displaced displaced, List<String> garbage) {
    Intent intent = swap.intent();
    LocalFile previous = intent.previous();
    if (displaced == null || previous == null) {
      return;
    }
    if (displaced.snapshot().hasContentOf(previous.snapshot())) {
      Job.Move move = swap.findMove();
      if (move == null || !move.offerFile(displaced)) {
        garbage.add(displaced.path());
      }
    } else {
      localChanges.rescue(
          intent.path(),
          displaced.path(),
          displaced.snapshot(),
          previous.copy() == null ? previous.base() : DotSet.EMPTY);
    }
  }

  /** Deletes private files once no durable intent refers to them. */
  void discardAfterSync(List<String> paths) {
    if (!paths.isEmpty()) {
      context
          .getScheduler()
          .execute(() -> context.syncIndex(Lane.BULK, () -> context.discardFiles(paths)));
    }
  }
}
