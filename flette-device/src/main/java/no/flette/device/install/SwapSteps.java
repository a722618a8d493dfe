package no.flette.device.install;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import no.flette.core.FileId;
import no.flette.core.Permissions;
import no.flette.device.disk.InstallAccess;
import no.flette.device.disk.PrivateArea;
import no.flette.device.documents.Displaced;
import no.flette.device.documents.LoadedDocuments;
import no.flette.device.documents.UnreadVersions;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.Intent;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.index.rows.UnreadVersion;
import no.flette.device.reconcile.Operation;
import no.flette.device.reconcile.Outcome;
import no.flette.device.task.PathTable;
import no.flette.device.task.PathTask;
import no.flette.device.transfer.FileStager;
import no.flette.device.work.Backoff;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.device.work.SaveTrace;
import no.flette.device.work.Slices;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link Step.Swap} in batches, in an order that survives a power loss at any point:
 *
 * <ol>
 *   <li>The intents become durable. The staged files already are.
 *   <li>The files are swapped, and their directories become durable.
 *   <li>The index records the outcomes and drops the intents.
 *   <li>Once that is durable, the old files are deleted. Until then they are the evidence that
 *       recovery reads.
 * </ol>
 */
public final class SwapSteps {
  private static final int CONCURRENT_BATCH_COUNT = 4;
  private static final int MAX_BATCH_SIZE = 1024;

  /** From this attempt on, about 6 s after the first, an undecided swap is reported. */
  private static final int REPORTED_ATTEMPT = 8;

  private record Swap(PathTask task, Intent intent) {}

  private final FolderContext context;
  private final FolderIndex index;
  private final PathTable table;
  private final SwapRecorder recorder;
  private final RemovedFiles removedFiles;
  private final ReplacedDirectories replacedDirectories;
  private final LoadedDocuments documents;
  private final LaneBatches<Swap> batches;

  public SwapSteps(
      FolderContext context,
      PathTable table,
      LoadedDocuments loadedDocuments,
      SwapRecorder recorder) {
    this.context = context;
    this.index = context.index();
    this.table = table;
    this.recorder = recorder;
    this.removedFiles = new RemovedFiles(context, table);
    this.replacedDirectories = new ReplacedDirectories(context);
    this.documents = loadedDocuments;
    this.batches =
        new LaneBatches<>(
            context.getScheduler(), CONCURRENT_BATCH_COUNT, MAX_BATCH_SIZE, this::runBatch);
  }

  public void startSwap(PathTask task, Operation operation) {
    LocalFile previous = operation.previous();
    FileStager.Staged staged = operation.needsStaging() ? task.install.staged : null;
    LocalFile next = null;
    if (operation.target() != null) {
      Snapshot snapshot =
          staged != null
              ? staged.snapshot()
              : previous != null ? previous.snapshot() : Snapshot.ofDirectory(Permissions.DEFAULT);
      next =
          operation.target().toLocalFile(snapshot, previous == null ? null : previous.diskName());
    }
    PrivateArea privateArea = context.privateArea();
    String stagedPath =
        staged != null
            ? staged.privatePath()
            : privateArea.allocatePath(privateArea.chooseDirectory(task.lane));
    Intent intent = new Intent(task.path, index.getDiskPath(task.path), stagedPath, previous, next);
    if (!intent.isRebase() || mayInheritAccess(intent)) {
      index.getJournal().putIntent(intent);
    }
    if (previous == null && staged != null && staged.directoryStat() != null) {
      // A user can rename the directory before its first scan, or before the next start.
      index.getMoves().inodes().putStagedDirectory(task.path, staged.directoryStat());
    }
    documents.beginSwap(intent);
    table.startStep(task, PathTask.Status.SWAPPING);
    batches.addValue(task.lane, new Swap(task, intent));
  }

  /** Reserves the paths of the previous run's intents, and finds out what became of them. */
  public void recoverIntents() {
    List<Swap> swaps = new ArrayList<>();
    for (Intent intent : index.getJournal().listIntents()) {
      PathTask task = table.requestInstall(intent.path(), Lane.BULK, Generations.OLDEST);
      task.rescanGeneration = Generations.OLDEST;
      LocalFile file = intent.next() != null ? intent.next() : intent.previous();
      table.setOwner(task, file == null || file.copy() == null ? null : file.copy().ownerPath());
      table.startStep(task, PathTask.Status.SWAPPING);
      swaps.add(new Swap(task, intent));
    }
    if (!swaps.isEmpty()) {
      context.getScheduler().observeFuture(executeSwaps(Lane.BULK, swaps, 1), _ -> {});
    }
  }

  private CompletableFuture<Void> runBatch(Lane lane, List<Swap> swaps) {
    return index.getTransactions().syncStore(lane).thenCompose(_ -> executeSwaps(lane, swaps, 0));
  }

  /** Attempt 0 applies the intents; later attempts only find out what happened to them. */
  private CompletableFuture<Void> executeSwaps(Lane lane, List<Swap> swaps, int attempt) {
    List<Intent> intents = swaps.stream().map(Swap::intent).toList();
    Map<String, List<SwapExecutor.ConflictCopy>> conflictCopies = new HashMap<>();
    for (Intent intent : intents) {
      SaveTrace.JOURNALED.recordStage(context, intent.path());
      for (Entry copy : recorder.listConflictCopies(intent)) {
        LocalFile file = Objects.requireNonNull(copy.local());
        boolean isPromoted =
            intent.next() != null && file.snapshot().hasContentOf(intent.next().snapshot());
        PathTask copyTask = table.findTask(copy.path());
        if (isPromoted || copyTask == null || !copyTask.isStalled()) {
          conflictCopies
              .computeIfAbsent(intent.path(), _ -> new ArrayList<>())
              .add(
                  new SwapExecutor.ConflictCopy(
                      index.getDiskPath(copy.path()), file.snapshot(), isPromoted));
        }
      }
    }
    Map<String, InstallAccess.Predecessor> predecessors = new HashMap<>();
    Map<String, String> modelPaths = new HashMap<>();
    Map<String, SwapExecutor.Owner> owners = new HashMap<>();
    Map<String, List<InstallAccess.Predecessor>> sources = new HashMap<>();
    for (Swap swap : swaps) {
      owners.compute(swap.intent().path(), (_, _) -> recorder.findOwner(swap.intent()));
      sources.put(swap.intent().diskPath(), listNewSources(swap.intent()));
      predecessors.compute(swap.intent().diskPath(), (_, _) -> findPredecessor(swap));
      modelPaths.compute(
          swap.intent().diskPath(), (_, _) -> replacedDirectories.reserveModel(swap.intent()));
    }
    Set<String> movedPaths =
        intents.stream()
            .filter(intent -> intent.isRebase() && index.findTarget(intent.path()) != null)
            .map(Intent::path)
            .collect(Collectors.toSet());
    UnreadVersions unreadVersions = documents.getUnreadVersions();
    Map<String, UnreadVersions.Pin> pins =
        unreadVersions.findPins(intents.stream().map(Intent::path));
    Map<String, UnreadVersion> unreadByPath = new HashMap<>();
    PathFilter filter = context.filter();
    return context
        .retryOnWorker(
            lane,
            retryCount -> {
              if (retryCount == REPORTED_ATTEMPT) {
                swaps.forEach(
                    swap -> reportRetry(swap, "the directories cannot be read or synced"));
              }
              return () -> {
                intents.forEach(intent -> documents.watchDocument(intent.diskPath()));
                boolean isRecovery = attempt + retryCount > 0;
                for (Intent intent : intents) {
                  unreadVersions
                      .prepareSwap(intent, pins.get(intent.path()), isRecovery)
                      .ifPresent(version -> unreadByPath.put(intent.path(), version));
                }
                List<SwapExecutor.Result> results =
                    new SwapExecutor(
                            context.workingCopy(),
                            filter,
                            context.lockNames(),
                            new InstallAccess(
                                context.getFileSystem(), predecessors, modelPaths, sources))
                        .executeIntents(intents, conflictCopies, owners, movedPaths, isRecovery);
                for (int position = 0; position < intents.size(); position++) {
                  Outcome.Kind kind = results.get(position).outcome().kind();
                  UnreadVersion unread = unreadByPath.get(intents.get(position).path());
                  if (unread != null
                      && kind != Outcome.Kind.APPLIED
                      && kind != Outcome.Kind.UNKNOWN) {
                    unreadVersions.cancelSwap(unread);
                  }
                }
                return results;
              };
            })
        .thenCompose(results -> recordResults(lane, swaps, results, unreadByPath, attempt));
  }

  private void reportRetry(Swap swap, String reason) {
    table.reportRetry(swap.task(), "the install is unfinished: " + reason);
  }

  /** A renamed directory is created anew or takes an existing one, and a file may be copied. */
  private InstallAccess.@Nullable Predecessor findPredecessor(Swap swap) {
    Intent intent = swap.intent();
    LocalFile next = intent.next();
    if (next == null
        || (intent.previous() != null && !ReplacedDirectories.replacesDirectory(intent))) {
      return null;
    }
    Entry target = index.getEntry(intent.path());
    // The old path of a directory may show its successor's node too, and then has no target.
    String movedPath = index.findSource(target);
    if (movedPath == null && next.isDirectory()) {
      movedPath = index.listSourcePaths(target).stream().findFirst().orElse(null);
    }
    String sourcePath = movedPath != null ? movedPath : swap.task().install.contentSourcePath;
    LocalFile source = sourcePath == null ? null : index.getEntry(sourcePath).getMain();
    if (sourcePath != null
        && source != null
        && source.isDirectory() == next.isDirectory()
        && (movedPath != null || hasSameModifiedTime(source, next))) {
      return new InstallAccess.Predecessor(index.getDiskPath(sourcePath), source);
    }
    return next.snapshot().isFile()
        ? removedFiles.findFile(intent.path())
        : replacedDirectories.findModel(intent);
  }

  /**
   * Returns the entries that the intent's version was made from. In an exchange, such an entry may
   * already be replaced by another of its dependents.
   */
  private List<InstallAccess.Predecessor> listNewSources(Intent intent) {
    Stream<FileId> sources =
        listSourceNodes(intent.next()).stream()
            .filter(source ->
                !listSourceNodes(intent.previous()).contains(source)
                    || isExchangedWith(intent, source))
            .flatMap(
                source -> Stream.concat(Stream.of(source), index.listDependents(source).stream()));
    LocalFile next = intent.next();
    Stream<FileId> restored = Stream.ofNullable(next == null ? null : next.findRestoredNode());
    return Stream.concat(Stream.concat(streamArrivingNodes(intent), restored), sources)
        .flatMap(node -> index.listLocalPaths(node).stream())
        .filter(path -> !path.equals(intent.path()))
        .map(path ->
            new InstallAccess.Predecessor(
                index.getDiskPath(path), Objects.requireNonNull(index.getEntry(path).local())))
        .toList();
  }

  /**
   * Returns whether the file {@code source} has the intent's next content, or has already got its
   * previous one. A repeated exchange adds no source to the link.
   */
  private boolean isExchangedWith(Intent intent, FileId source) {
    LocalFile previous = Objects.requireNonNull(intent.previous());
    LocalFile next = Objects.requireNonNull(intent.next());
    return next.snapshot().isFile()
        && !next.snapshot().hasContentOf(previous.snapshot())
        && index.listLocalPaths(source).stream()
            .filter(path -> !path.equals(intent.path()))
            .map(path -> Objects.requireNonNull(index.getEntry(path).local()))
            .anyMatch(row ->
                Stream.of(previous, next)
                    .anyMatch(own ->
                        row.snapshot().hasContentOf(own.snapshot())
                            && hasSameModifiedTime(row, own)));
  }

  /** Returns whether a directory that stays on the disk may get the rights of another. */
  private static boolean mayInheritAccess(Intent intent) {
    return ReplacedDirectories.replacesDirectory(intent)
        || (Objects.requireNonNull(intent.previous()).isDirectory()
            && !listSourceNodes(intent.previous()).containsAll(listSourceNodes(intent.next())));
  }

  /** A file that moves to the name of a deleted one is copied, and is its own source. */
  private static Stream<FileId> streamArrivingNodes(Intent intent) {
    LocalFile previous = intent.previous();
    LocalFile next = intent.next();
    return previous == null || next == null || !next.snapshot().isFile()
        ? Stream.empty()
        : next.listNodes().stream().filter(node -> !previous.listNodes().contains(node));
  }

  private static List<FileId> listSourceNodes(@Nullable LocalFile row) {
    return row == null
        ? List.of()
        : row.view().nodes().stream().flatMap(node -> node.link().sources().stream()).toList();
  }

  /** A rename preserves the time, and so tells a renamed file from another with equal content. */
  private static boolean hasSameModifiedTime(LocalFile source, LocalFile next) {
    return source.snapshot().stat().modifiedNanos() == next.snapshot().stat().modifiedNanos();
  }

  private CompletableFuture<Void> recordResults(
      Lane lane,
      List<Swap> swaps,
      List<SwapExecutor.Result> results,
      Map<String, UnreadVersion> unreadByPath,
      int attempt) {
    Scheduler scheduler = context.getScheduler();
    CompletableFuture<Void> done = new CompletableFuture<>();
    List<Swap> unknown = new ArrayList<>();
    List<String> garbage = new ArrayList<>();
    Iterator<SwapExecutor.Result> remaining = results.iterator();
    Slices.runLoop(
        context.environment(),
        lane,
        new ArrayDeque<>(swaps),
        swap -> {
          SwapExecutor.Result result = remaining.next();
          if (result.outcome().kind() == Outcome.Kind.UNKNOWN) {
            unknown.add(swap);
            if (attempt >= REPORTED_ATTEMPT) {
              reportRetry(swap, result.outcome().reason());
            }
          } else if (result.outcome().kind() == Outcome.Kind.APPLIED) {
            replacedDirectories.releaseModel(swap.intent(), garbage);
            Optional.ofNullable(unreadByPath.get(swap.intent().path()))
                .ifPresent(documents.getUnreadVersions()::addVersion);
          }
          recorder.recordResult(swap.task(), swap.intent(), result, garbage);
          LocalFile previous = swap.intent().previous();
          Displaced displaced = result.displaced();
          if (swap.intent().next() == null
              && previous != null
              && displaced != null
              && !garbage.isEmpty()
              && garbage.getLast().equals(displaced.path())
              && !context.filter().canEvict(index.getEntry(swap.task().path))
              && removedFiles.tryAddFile(swap.task().path, displaced.path(), previous)) {
            garbage.removeLast();
          }
        },
        () -> {
          context.discardAfterSync(garbage);
          if (!unknown.isEmpty()) {
            scheduler.scheduleTask(
                Backoff.getDelay(attempt),
                () -> scheduler.observeFuture(executeSwaps(lane, unknown, attempt + 1), _ -> {}));
          }
          done.complete(null);
        });
    return done;
  }
}
