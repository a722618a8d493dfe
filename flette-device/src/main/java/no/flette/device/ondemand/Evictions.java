package no.flette.device.ondemand;

import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import no.flette.core.PathKeys;
import no.flette.device.engine.FolderEngine;
import no.flette.device.filter.PathFilter;
import no.flette.device.filter.ResidentPaths;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.reconcile.LocalState;
import no.flette.device.task.PathTask;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.device.work.ScanQueue;
import no.flette.platform.Lane;

/**
 * Removes entries from this device alone. An attempt ends as soon as the entry is in use, because
 * its user's changes are not published meanwhile.
 */
final class Evictions {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final int BATCH_SIZE = 512;

  private final FolderContext context;
  private final FolderEngine engine;
  private final ScanQueue scans;
  private final ResidentPaths residentPaths;
  private final Supplier<CompletableFuture<Void>> flushEvents;
  private final Set<String> runningPaths = new LinkedHashSet<>();

  /** The running paths whose editor has an earlier version, so that their rows are no base. */
  private final Set<String> unreadPaths = new HashSet<>();

  Evictions(
      FolderContext context,
      FolderEngine engine,
      ScanQueue scans,
      ResidentPaths residentPaths,
      Supplier<CompletableFuture<Void>> flushEvents) {
    this.context = context;
    this.engine = engine;
    this.scans = scans;
    this.residentPaths = residentPaths;
    this.flushEvents = flushEvents;
  }

  /** Tries once to evict each of {@code paths} that {@code isUnused} accepts at that moment. */
  CompletableFuture<Void> evictPaths(List<String> paths, Predicate<String> isUnused) {
    if (paths.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    List<String> batch = paths.subList(0, Math.min(BATCH_SIZE, paths.size()));
    return engine
        .getRetainedFiles()
        .selectDuplicatePaths(batch)
        .thenCompose(
            duplicates -> evictBatch(batch, isUnused.and(path -> !duplicates.contains(path))))
        .thenCompose(_ -> evictPaths(paths.subList(batch.size(), paths.size()), isUnused));
  }

  private CompletableFuture<Void> evictBatch(List<String> batch, Predicate<String> isUnused) {
    return flushEvents
        .get()
        .thenCompose(_ -> context.generations().awaitWork(Generations.Kind.LISTING))
        .thenCompose(_ -> {
          List<String> started = batch.stream().filter(isUnused.and(this::isEvictable)).toList();
          started.forEach(this::startEviction);
          CompletableFuture<Void> done = new CompletableFuture<>();
          pollBatch(started, done);
          return done;
        });
  }

  /** Reports that {@code path} has lost the row {@code file}. */
  void observeRemoval(String path, LocalFile file) {
    if (runningPaths.contains(path)
        && !unreadPaths.contains(path)
        && file.snapshot().isFile()
        && file.isPublished()) {
      context
          .index()
          .getOnDemandTable()
          .putEvictedFile(file, context.environment().clock().getWallMillis());
    }
  }

  /** Ends the attempt at {@code path}, if one is running. */
  void endEviction(String path) {
    if (runningPaths.remove(path)) {
      unreadPaths.remove(path);
      residentPaths.setEvicted(path, false);
      LocalFile file = context.index().getEntry(path).local();
      if (file != null) {
        PathTask task = engine.findTask(path);
        if (task == null || task.status != PathTask.Status.SWAPPING) {
          // No swap has removed the file, so its absence is its user's delete.
          context
              .index()
              .setLocal(
                  path,
                  context
                      .filter()
                      .markIfOutOfScope(path, file.withPresence(LocalFile.Presence.IN_SCOPE)));
        }
        scans.scanPath(path, Lane.BULK, Generations.OLDEST);
      }
      engine.requestInstall(path, Lane.BULK);
    }
  }

  void endEvictionsWithin(String directory) {
    runningPaths.stream()
        .filter(path -> PathKeys.isWithin(path, directory))
        .toList()
        .forEach(this::endEviction);
  }

  boolean isEvictable(String path) {
    Entry entry = context.index().getEntry(path);
    return entry.isSettled()
        && context.writeAccess().canRead()
        && engine.getLocalState(entry) instanceof LocalState.Clean
        && engine.findTask(path) == null
        && !engine.isSuspended(path)
        && !context.index().getMetadata().isRebuilding()
        && !context.log().hasLostCommits()
        && context.index().getDirectoryDigest(path) == 0
        && !path.equals(PathFilter.IGNORE_FILE_PATH)
        && context.filter().classifyEntry(entry) == PathFilter.Verdict.SYNCED
        && residentPaths.getPins().findPinnedPath(path) == null;
  }

  private void startEviction(String path) {
    runningPaths.add(path);
    if (engine.getLoadedDocuments().hasUnreadVersion(path)) {
      unreadPaths.add(path);
    }
    residentPaths.setEvicted(path, true);
    LocalFile file = Objects.requireNonNull(context.index().getEntry(path).local());
    context.index().setLocal(path, context.filter().markIfOutOfScope(path, file));
    engine.requestRemoval(path);
  }

  private void pollBatch(List<String> paths, CompletableFuture<Void> done) {
    for (String path : paths) {
      PathTask task = engine.findTask(path);
      if (task == null
          || (task.status != PathTask.Status.SWAPPING
              && (task.change != null || task.wait != null))) {
        endEviction(path);
      }
    }
    List<String> running = paths.stream().filter(runningPaths::contains).toList();
    if (running.isEmpty()) {
      done.complete(null);
    } else {
      context.getScheduler().scheduleTask(POLL_INTERVAL, () -> pollBatch(running, done));
    }
  }
}
