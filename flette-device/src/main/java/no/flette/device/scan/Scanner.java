package no.flette.device.scan;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import no.flette.core.PathKeys;
import no.flette.device.engine.FolderEngine;
import no.flette.device.filter.PathFilter;
import no.flette.device.work.FolderContext;
import no.flette.device.work.ScanQueue;
import no.flette.device.work.ScanQueue.Request;
import no.flette.device.work.Slices;
import no.flette.platform.Errors;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.Workers;
import no.flette.platform.fs.DirectoryEntry;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.Watcher;
import org.jspecify.annotations.Nullable;

/** Runs the scans of a {@link ScanQueue} and passes the results to a {@link ChangeDetector}. */
public final class Scanner {
  private static final Duration ROOT_RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration MAX_EVENT_DELAY = Duration.ofSeconds(1);

  private final FolderContext context;
  private final FolderEngine engine;
  private final ScanQueue scans;
  private final Watcher watcher;
  private final HardLinkPoller hardLinks;
  private final ChangeDetector detector;
  private final CompletableFuture<Void> firstScanEnded = new CompletableFuture<>();
  private @Nullable String rootProblem;

  Scanner(
      FolderContext context,
      FolderEngine engine,
      ScanQueue scans,
      Watcher watcher,
      HardLinkPoller hardLinks) {
    this.context = context;
    this.engine = engine;
    this.scans = scans;
    this.watcher = watcher;
    this.hardLinks = hardLinks;
    this.detector = new ChangeDetector(context, engine, scans);
    scans.setConsumer(this::startBatches);
  }

  /** Completes when the scan at the start has ended. */
  public CompletableFuture<Void> awaitFirstScan() {
    return firstScanEnded.copy();
  }

  public Optional<String> getRootProblem() {
    return Optional.ofNullable(rootProblem);
  }

  public ChangeDetector getDetector() {
    return detector;
  }

  private void startBatches() {
    if (rootProblem != null) {
      return;
    }
    List<Request> missing =
        yieldsToListings() ? List.of() : scans.takeMissingBatch(engine.isFull());
    if (!missing.isEmpty()) {
      missing.forEach(detector::compareMissingTree);
      scans.finishBatch(Lane.BULK, missing);
    }
    startBatch(Lane.INTERACTIVE);
    // A full queue stops no listing, which also adds the watches and finds saves and renames.
    boolean hasCapacity = true;
    while (hasCapacity) {
      hasCapacity = startBatch(Lane.BULK);
    }
    if (!scans.hasBulkBatch()) {
      context.lockNames().markScanned();
      engine.getPreexistingFiles().finishFirstScan();
      firstScanEnded.complete(null);
    }
  }

  /** A large tree that has vanished was probably renamed to a path that is still to be listed. */
  private boolean yieldsToListings() {
    return engine.isHalfFull() && scans.hasDirectoriesToList();
  }

  private boolean startBatch(Lane lane) {
    List<Request> batch = scans.takeBatch(lane, yieldsToListings(), engine.isFull());
    if (batch.isEmpty()) {
      return false;
    }
    List<String> diskPaths =
        batch.stream().map(request -> context.index().getDiskPath(request.path())).toList();
    PathFilter filter = context.filter();
    Map<String, FileStat> statsByAncestor = new TreeMap<>();
    context
        .getScheduler()
        .observeFuture(
            context
                .getScheduler()
                .offloadWork(lane, () -> readBatch(filter, batch, diskPaths, statsByAncestor)),
            observations -> {
              statsByAncestor.forEach(engine::observeAncestor);
              compareBatch(lane, batch, observations);
            },
            error -> {
              batch.forEach(scans::repeatScan);
              scans.finishBatch(lane, batch);
              reportRootProblem(error);
            });
    return true;
  }

  private void compareBatch(Lane lane, List<Request> batch, List<Observation> observations) {
    Deque<Runnable> steps = new ArrayDeque<>();
    for (int index = 0; index < batch.size(); index++) {
      Request request = batch.get(index);
      Observation observation = observations.get(index);
      steps.add(() -> detector.compareObservation(request, observation, lane, steps::addFirst));
    }
    Slices.runLoop(
        context.environment(), lane, steps, Runnable::run, () -> scans.finishBatch(lane, batch));
  }

  private List<Observation> readBatch(
      PathFilter filter,
      List<Request> batch,
      List<String> diskPaths,
      Map<String, FileStat> statsByAncestor)
      throws IOException {
    // The signs of a restore remain until the full check after the batch.
    context.workingCopy().marker().verifyIdentity();
    List<Observation> observations = new ArrayList<>(batch.size());
    for (int index = 0; index < batch.size(); index++) {
      observations.add(
          Observation.readPath(
              context.getFileSystem(),
              watcher,
              filter,
              diskPaths.get(index),
              batch.get(index).scope()));
      monitorFiles(diskPaths.get(index), observations.getLast());
      if (mayPrecedeItsDirectory(batch.get(index), observations.getLast())) {
        readAncestors(batch.get(index).path(), diskPaths.get(index), statsByAncestor);
      }
    }
    context.workingCopy().verifyRoot();
    return observations;
  }

  /**
   * The event of a removed file can lead to an older one, in a directory that has just moved in.
   */
  private boolean mayPrecedeItsDirectory(Request request, Observation observation) {
    return observation instanceof Observation.Path(FileStat stat, _)
        ? stat != null && !context.workingCopy().isRecent(stat, MAX_EVENT_DELAY)
        : request.scope() == ScanQueue.Scope.DIRECTORY;
  }

  private void readAncestors(String path, String diskPath, Map<String, FileStat> statsByAncestor) {
    try {
      for (; !path.isEmpty(); path = PathKeys.getParent(path)) {
        FileStat stat = context.getFileSystem().statPath(diskPath);
        if (stat != null && stat.type() == FileStat.Type.DIRECTORY) {
          statsByAncestor.put(path, stat);
        }
        diskPath = PathKeys.getParent(diskPath);
      }
    } catch (IOException _) {
      // The scan of that ancestor reports the error.
    }
  }

  /** Registers the observed files for the accesses that the watcher does not report. */
  private void monitorFiles(String diskPath, Observation observation) {
    if (observation instanceof Observation.Listing listing) {
      engine.getPreexistingFiles().probeListing(diskPath, listing.entries());
      monitorEntries(diskPath, listing.entries());
    } else if (observation instanceof Observation.Path path && path.stat() != null) {
      engine.getPreexistingFiles().probeEntry(diskPath, path.stat());
      monitorEntries(
          PathKeys.getParent(diskPath),
          List.of(new DirectoryEntry(PathKeys.getName(diskPath), path.stat())));
    }
  }

  private void monitorEntries(String diskDirectory, List<DirectoryEntry> entries) {
    hardLinks.recordEntries(diskDirectory, entries);
    context.lockNames().observeEntries(diskDirectory, entries);
    engine.getLoadedDocuments().observeEntries(diskDirectory, entries);
  }

  /** Suspends scanning until the root marker is back, and then scans everything. */
  private void reportRootProblem(IOException error) {
    if (rootProblem == null) {
      rootProblem = Errors.describeError(error);
      scans.scanAll();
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
                  scans.scheduleConsumer();
                },
                _ -> awaitRoot()));
  }
}
