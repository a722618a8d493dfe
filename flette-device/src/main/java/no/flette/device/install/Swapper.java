package no.flette.device.install;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.Intent;
import no.flette.device.index.LocalFile;
import no.flette.device.index.Snapshot;
import no.flette.device.install.Outcome.Kind;
import no.flette.device.work.Backoff;
import no.flette.device.work.BatchQueue;
import no.flette.device.work.FolderContext;
import no.flette.device.work.SaveTrace;
import no.flette.device.work.Slices;
import no.flette.device.work.WorkToken;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Permits;
import no.flette.platform.Scheduler;
import no.flette.platform.Workers;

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

  // A bulk sync covers the whole file system, so few large ones are the cheapest.
  private static final int MAX_BULK_SYNC_SIZE = 8192;
  private static final int CONCURRENT_BULK_SYNC_COUNT = 2;

  /** One step of the pipeline. */
  private interface Stage {
    void processBatch(Lane lane, List<InstallJob> jobs, Runnable onDone);
  }

  private final FolderContext context;
  private final FolderIndex index;
  private final Installer.LocalChanges localChanges;
  private final SwapRecorder recorder;
  private final BatchQueue<InstallJob> interactiveSyncs;
  private final BatchQueue<InstallJob> interactiveSwaps;
  private final BatchQueue<InstallJob> bulkSyncs;
  private final BatchQueue<InstallJob> bulkSwaps;

  /** Creates a swapper that reports paths without a job to {@code onPathChanged}. */
  Swapper(
      FolderContext context, Installer.LocalChanges localChanges, Consumer<String> onPathChanged) {
    this.context = context;
    this.index = context.index();
    this.localChanges = localChanges;
    this.recorder = new SwapRecorder(context, localChanges, onPathChanged);
    this.interactiveSyncs =
        createQueue(
            Lane.INTERACTIVE,
            CONCURRENT_BATCH_COUNT,
            MAX_INTERACTIVE_BATCH_SIZE,
            this::syncStagedFiles);
    this.interactiveSwaps =
        createQueue(
            Lane.INTERACTIVE,
            CONCURRENT_BATCH_COUNT,
            MAX_INTERACTIVE_BATCH_SIZE,
            this::journalIntents);
    this.bulkSyncs =
        createQueue(
            Lane.BULK, CONCURRENT_BULK_SYNC_COUNT, MAX_BULK_SYNC_SIZE, this::syncStagedFiles);
    this.bulkSwaps =
        createQueue(Lane.BULK, CONCURRENT_BATCH_COUNT, MAX_BULK_BATCH_SIZE, this::journalIntents);
  }

  void addJob(InstallJob job) {
    if (job.staged != null && job.staged.needsSync()) {
      (job.lane == Lane.INTERACTIVE ? interactiveSyncs : bulkSyncs).addValue(job, 0);
    } else {
      addDurableJob(job);
    }
  }

  /** Locks the paths of the previous run's intents, and resolves them. */
  void recoverIntents() {
    List<Swap> swaps =
        index.getJournal().listIntents().stream().map(intent -> new Swap(intent, null)).toList();
    if (!swaps.isEmpty()) {
      swaps.forEach(swap -> context.swapLocks().lockPath(swap.intent().path()));
      WorkToken localToken = context.localWork().openToken();
      WorkToken remoteToken = context.remoteWork().openToken();
      executeSwaps(
          Lane.BULK,
          swaps,
          1,
          () -> {
            swaps.forEach(
                swap -> localChanges.rescanPath(swap.intent().path(), localToken.forkToken()));
            localToken.close();
            remoteToken.close();
          });
    }
  }

  private BatchQueue<InstallJob> createQueue(
      Lane lane, int concurrentCount, int maxBatchSize, Stage stage) {
    return new BatchQueue<>(
        context.getScheduler(),
        new Permits(context.getScheduler(), concurrentCount),
        maxBatchSize,
        jobs -> {
          CompletableFuture<Void> done = new CompletableFuture<>();
          stage.processBatch(lane, jobs, () -> done.complete(null));
          return done;
        });
  }

  private void addDurableJob(InstallJob job) {
    (job.lane == Lane.INTERACTIVE ? interactiveSwaps : bulkSwaps).addValue(job, 0);
  }

  private void syncStagedFiles(Lane lane, List<InstallJob> jobs, Runnable onDone) {
    List<String> stagedPaths =
        jobs.stream().map(job -> Objects.requireNonNull(job.staged).path()).toList();
    context
        .getScheduler()
        .observeFuture(
            syncWithDirectories(lane, stagedPaths),
            _ -> {
              jobs.forEach(this::addDurableJob);
              onDone.run();
            },
            error -> {
              // After a failed fsync the page cache no longer tells what is on disk.
              discardAfterSync(stagedPaths);
              for (InstallJob job : jobs) {
                job.staged = null;
                job.finishJob(Outcome.of(Kind.FAILED, error));
              }
              onDone.run();
            });
  }

  /** A save syncs both in parallel. A bulk batch makes one call, which can become one syncfs. */
  private CompletableFuture<Void> syncWithDirectories(Lane lane, List<String> files) {
    List<String> directories = files.stream().map(PathKeys::getParent).distinct().toList();
    Stream<List<String>> groups =
        lane == Lane.INTERACTIVE
            ? Stream.of(files, directories)
            : Stream.of(Stream.concat(files.stream(), directories.stream()).toList());
    return Futures.awaitAll(
        groups
            .map(paths ->
                Workers.runAction(
                    context.getScheduler(), lane, () -> context.getFileSystem().syncPaths(paths)))
            .toList());
  }

  private void journalIntents(Lane lane, List<InstallJob> jobs, Runnable onDone) {
    List<Swap> swaps = new ArrayList<>(jobs.size());
    String directory = context.privateArea().chooseDirectory(lane);
    Slices.runLoop(
        context.environment(),
        lane,
        new ArrayDeque<>(jobs),
        job -> journalIntent(job, directory).ifPresent(swaps::add),
        () -> {
          if (swaps.isEmpty()) {
            onDone.run();
          } else {
            context.syncIndex(lane, () -> executeSwaps(lane, swaps, 0, onDone));
          }
        });
  }

  /** Locks the job's path, unless the job is obsolete. */
  private Optional<Swap> journalIntent(InstallJob job, String directory) {
    String path = job.operation.path();
    if (context.swapLocks().isLocked(path)
        || localChanges.containsPath(path)
        || !Objects.equals(index.getEntry(path).local(), job.operation.previous())
        || !job.isValid.getAsBoolean()) {
      job.finishJob(Outcome.of(Kind.OBSOLETE));
      return Optional.empty();
    }
    Intent intent = createIntent(job, directory);
    context.swapLocks().lockPath(path);
    if (!SwapExecutor.isRebase(intent)) {
      index.getJournal().putIntent(intent);
    }
    return Optional.of(new Swap(intent, job));
  }

  private Intent createIntent(InstallJob job, String directory) {
    Operation operation = job.operation;
    LocalFile previous = operation.previous();
    LocalFile next = null;
    if (operation.target() != null) {
      Snapshot snapshot =
          job.staged != null
              ? job.staged.snapshot()
              : previous != null ? previous.snapshot() : Snapshot.ofDirectory(Permissions.DEFAULT);
      next =
          operation.target().toLocalFile(snapshot, previous == null ? null : previous.diskName());
    }
    String stagedPath =
        job.staged != null ? job.staged.path() : context.privateArea().allocatePath(directory);
    return new Intent(
        operation.path(), index.getDiskPath(operation.path()), stagedPath, previous, next);
  }

  /** Attempt 0 applies the intents; later attempts only find out what happened to them. */
  private void executeSwaps(Lane lane, List<Swap> swaps, int attempt, Runnable onDone) {
    if (attempt > 0) {
      swaps.stream()
          .map(Swap::findMove)
          .filter(Objects::nonNull)
          .forEach(InstallJob.Move::abortMove);
    }
    List<Intent> intents = swaps.stream().map(Swap::intent).toList();
    intents.forEach(intent -> SaveTrace.JOURNALED.recordStage(context, intent.path()));
    Map<String, List<SwapExecutor.SourceCopy>> sourceCopies = new HashMap<>();
    for (Intent intent : intents) {
      for (Entry copy : recorder.listSourceCopies(intent.path(), intent.next())) {
        sourceCopies
            .computeIfAbsent(intent.path(), _ -> new ArrayList<>())
            .add(
                new SwapExecutor.SourceCopy(
                    index.getDiskPath(copy.path()),
                    Objects.requireNonNull(copy.local()).snapshot()));
      }
    }
    PathFilter filter = context.filter();
    Scheduler scheduler = context.getScheduler();
    scheduler.observeFuture(
        scheduler.offloadWork(
            lane,
            () ->
                new SwapExecutor(context.workingCopy(), filter)
                    .executeIntents(intents, sourceCopies, attempt > 0)),
        results -> {
          List<Swap> unknown = new ArrayList<>();
          List<String> garbage = new ArrayList<>();
          var remainingResults = results.iterator();
          Slices.runLoop(
              context.environment(),
              lane,
              new ArrayDeque<>(swaps),
              swap -> {
                var result = remainingResults.next();
                if (result.outcome().kind() == Kind.UNKNOWN) {
                  unknown.add(swap);
                } else {
                  recorder.recordResult(swap, result, garbage);
                }
              },
              () -> {
                discardAfterSync(garbage);
                if (!unknown.isEmpty()) {
                  scheduler.scheduleTask(
                      Backoff.getDelay(attempt),
                      () -> executeSwaps(lane, unknown, attempt + 1, () -> {}));
                }
                onDone.run();
              });
        },
        _ ->
            scheduler.scheduleTask(
                Backoff.getDelay(attempt), () -> executeSwaps(lane, swaps, attempt + 1, onDone)));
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
