package no.flette.device.scan;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import no.flette.core.PathKeys;
import no.flette.device.filter.PathFilter;
import no.flette.device.publish.ChangeQueue;
import no.flette.device.scan.ScanQueue.Request;
import no.flette.device.scan.ScanQueue.Scope;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Slices;
import no.flette.device.work.WorkToken;
import no.flette.platform.Errors;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.Workers;
import no.flette.platform.fs.Watcher;
import org.jspecify.annotations.Nullable;

/** Schedules reads of the working copy and passes the results to a {@link ChangeDetector}. */
public final class Scanner {
  private static final int MAX_BATCH_PATH_COUNT = 512;
  private static final int MAX_BATCH_DIRECTORY_COUNT = 32;
  private static final int MAX_BULK_BATCH_COUNT = 8;
  private static final int MAX_INTERACTIVE_SCAN_COUNT = 256;

  /** Beyond this, a path is covered by a scan of its directory, which bounds the queue. */
  private static final int MAX_BULK_PATH_COUNT = 16_384;

  private static final Duration ROOT_RETRY_DELAY = Duration.ofSeconds(1);

  private final FolderContext context;
  private final ChangeQueue changes;
  private final Watcher watcher;
  private final ChangeDetector detector;
  private final LaneClassifier classifier = new LaneClassifier();
  private final ScanQueue interactive = new ScanQueue();
  private final ScanQueue bulkPaths = new ScanQueue();
  private final ScanQueue indexedDirectories = new ScanQueue();
  private final ScanQueue newDirectories = new ScanQueue();

  /** Vanished directories go first, so that a rename's source is known before its target. */
  private final ScanQueue missingDirectories = new ScanQueue();

  private final CompletableFuture<Void> firstScanEnded = new CompletableFuture<>();

  private int interactiveBatchCount;
  private int bulkBatchCount;
  private boolean isStepScheduled;
  private @Nullable String rootProblem;

  Scanner(FolderContext context, ChangeQueue changes, Watcher watcher) {
    this.context = context;
    this.changes = changes;
    this.watcher = watcher;
    this.detector = new ChangeDetector(context, changes, this, classifier);
  }

  /** Compares one index path with the disk. Takes ownership of {@code token}, as all scans do. */
  public void scanPath(String path, Lane lane, WorkToken token) {
    if (context.swapLocks().isLocked(path)) {
      context.swapLocks().awaitUnlock(path, () -> scanPath(path, lane, token));
    } else if (lane == Lane.BULK
        && bulkPaths.getRequestCount() >= MAX_BULK_PATH_COUNT
        && !context.index().isLocalDirectory(path)) {
      addRequest(indexedDirectories, PathKeys.getParent(path), Scope.DIRECTORY, lane, token);
    } else {
      addRequest(bulkPaths, path, Scope.PATH, lane, token);
    }
  }

  public void scanAll() {
    scanTree("", Lane.BULK, context.localWork().openToken());
  }

  /** Returns whether directories that may hold the targets of renames are still to be listed. */
  public boolean hasPendingListings() {
    return bulkBatchCount > 0 || !missingDirectories.isEmpty() || !newDirectories.isEmpty();
  }

  /** Completes when the scan at the start has ended or waits for capacity in the change queue. */
  public CompletableFuture<Void> awaitFirstScan() {
    return firstScanEnded.copy();
  }

  /** Continues the scans that waited for capacity in the change queue. */
  public void resumeScans() {
    if (!isStepScheduled) {
      isStepScheduled = true;
      context.getScheduler().execute(this::startBatches);
    }
  }

  public Optional<String> getRootProblem() {
    return Optional.ofNullable(rootProblem);
  }

  public ChangeDetector getDetector() {
    return detector;
  }

  /** Notes a directory that the installer created, whose events are echoes for a while. */
  public void addInstalledTree(String path) {
    classifier.addTree(path, context.getMonotonicNanos());
  }

  Lane classifyPath(String path) {
    return classifier.classifyPath(path, context.getMonotonicNanos());
  }

  void scanDirectory(String path, Lane lane, WorkToken token) {
    addRequest(indexedDirectories, path, Scope.DIRECTORY, lane, token);
  }

  void scanTree(String path, Lane lane, WorkToken token) {
    addRequest(indexedDirectories, path, Scope.TREE, lane, token);
  }

  void scanNewTree(String path, Lane lane, WorkToken token) {
    addRequest(newDirectories, path, Scope.TREE, lane, token);
  }

  void scanMissingTree(String path, WorkToken token) {
    addRequest(missingDirectories, path, Scope.TREE, Lane.BULK, token);
  }

  private void addRequest(
      ScanQueue bulkQueue, String path, Scope scope, Lane lane, WorkToken token) {
    boolean isInteractive =
        lane == Lane.INTERACTIVE
            && interactive.getRequestCount() < MAX_INTERACTIVE_SCAN_COUNT
            && (scope == Scope.PATH || missingDirectories.isEmpty());
    (isInteractive ? interactive : bulkQueue).addRequest(path, scope, token);
    resumeScans();
  }

  private void startBatches() {
    isStepScheduled = false;
    if (rootProblem != null) {
      return;
    }
    List<Request> batch = new ArrayList<>();
    if (!changes.isFull() && !missingDirectories.isEmpty()) {
      missingDirectories.drainTo(batch, MAX_BATCH_DIRECTORY_COUNT);
      batch.forEach(detector::compareMissingTree);
      batch.clear();
      resumeScans();
    }
    if (interactiveBatchCount == 0 && !interactive.isEmpty()) {
      interactive.drainTo(batch, MAX_BATCH_DIRECTORY_COUNT);
      startBatch(Lane.INTERACTIVE, batch);
    }
    while (bulkBatchCount < MAX_BULK_BATCH_COUNT
        && !changes.isFull()
        && missingDirectories.isEmpty()) {
      List<Request> bulkBatch = new ArrayList<>();
      indexedDirectories.drainTo(bulkBatch, MAX_BATCH_DIRECTORY_COUNT);
      newDirectories.drainTo(bulkBatch, MAX_BATCH_DIRECTORY_COUNT);
      bulkPaths.drainTo(bulkBatch, MAX_BATCH_PATH_COUNT);
      if (bulkBatch.isEmpty()) {
        break;
      }
      startBatch(Lane.BULK, bulkBatch);
    }
    if (bulkBatchCount == 0) {
      firstScanEnded.complete(null);
    }
  }

  private void startBatch(Lane lane, List<Request> batch) {
    changeBatchCount(lane, 1);
    List<String> diskPaths =
        batch.stream().map(request -> context.index().getDiskPath(request.path())).toList();
    PathFilter filter = context.filter();
    context
        .getScheduler()
        .observeFuture(
            context.getScheduler().offloadWork(lane, () -> readBatch(filter, batch, diskPaths)),
            observations -> compareBatch(lane, batch, observations),
            error -> {
              changeBatchCount(lane, -1);
              batch.forEach(request ->
                  addRequest(
                      indexedDirectories,
                      request.path(),
                      request.scope(),
                      Lane.BULK,
                      request.token()));
              reportRootProblem(error);
            });
  }

  private void compareBatch(Lane lane, List<Request> batch, List<Observation> observations) {
    Deque<Runnable> steps = new ArrayDeque<>();
    for (int index = 0; index < batch.size(); index++) {
      Request request = batch.get(index);
      Observation observation = observations.get(index);
      steps.add(() -> detector.compareObservation(request, observation, lane, steps::addFirst));
    }
    Slices.runLoop(
        context.environment(),
        lane,
        steps,
        Runnable::run,
        () -> {
          changeBatchCount(lane, -1);
          resumeScans();
        });
  }

  private List<Observation> readBatch(
      PathFilter filter, List<Request> batch, List<String> diskPaths) throws IOException {
    context.workingCopy().verifyRoot();
    List<Observation> observations = new ArrayList<>(batch.size());
    for (int index = 0; index < batch.size(); index++) {
      observations.add(
          Observation.readPath(
              context.getFileSystem(),
              watcher,
              filter,
              diskPaths.get(index),
              batch.get(index).scope()));
    }
    context.workingCopy().verifyRoot();
    return observations;
  }

  private void changeBatchCount(Lane lane, int delta) {
    if (lane == Lane.INTERACTIVE) {
      interactiveBatchCount += delta;
    } else {
      bulkBatchCount += delta;
    }
  }

  /** Suspends scanning until the root marker is back, and then scans everything. */
  public void reportRootProblem(IOException error) {
    if (rootProblem == null) {
      rootProblem = Errors.describeError(error);
      scanAll();
      awaitRoot();
    }
  }

  private void awaitRoot() {
    Scheduler scheduler = context.getScheduler();
    scheduler.scheduleTask(
        ROOT_RETRY_DELAY,
        () ->
            scheduler.observeFuture(
                Workers.runAction(scheduler, Lane.INTERACTIVE, context.workingCopy()::verifyRoot),
                _ -> {
                  rootProblem = null;
                  resumeScans();
                },
                _ -> awaitRoot()));
  }
}
