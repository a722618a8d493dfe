package no.flette.device.engine;

import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.FileState;
import no.flette.core.LogRecord;
import no.flette.core.MoveRules;
import no.flette.core.RecordSealer;
import no.flette.core.Segment;
import no.flette.core.Version;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.device.index.MergedMoves;
import no.flette.device.index.PathSet;
import no.flette.device.work.BlockedPath;
import no.flette.device.work.FolderContext;
import no.flette.grid.history.DeletedVersions;
import no.flette.grid.history.LogSearch;
import no.flette.platform.AsyncLoop;

/**
 * Publishes moved versions again from the history, if a delete has lost to their move. The mover
 * does so at once from its working copy, so this has work only if that device is gone or lacks the
 * file.
 */
final class Republisher {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(15);

  /** How long a wait gives other devices to publish what this one cannot. */
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(30);

  private static final int MAX_SEARCHED_FILE_COUNT = 16_384;

  private final FolderContext context;
  private final FolderIndex index;
  private final LogSearch search;
  private final VersionPublisher publisher;
  private CompletableFuture<Void> run = CompletableFuture.completedFuture(null);
  private long deadlineNanos;

  /** The versions that the history lacks, or that an edit has replaced. */
  private DotSet unavailableDots = DotSet.EMPTY;

  Republisher(FolderContext context, LogSearch search, VersionPublisher publisher) {
    this.context = context;
    this.index = context.index();
    this.search = search;
    this.publisher = publisher;
  }

  /**
   * Completes when no moved version is missing, or else after a timeout with the selected paths
   * that lack one.
   */
  CompletableFuture<List<BlockedPath>> awaitRepublication() {
    return pollMissingPaths(context.getMonotonicNanos());
  }

  private CompletableFuture<List<BlockedPath>> pollMissingPaths(long startNanos) {
    return republishVersions()
        .thenCompose(_ -> listMissingDots(MAX_SEARCHED_FILE_COUNT))
        .thenCompose(missing -> {
          List<BlockedPath> blocked = describeMissingFiles(missing.keySet());
          return blocked.isEmpty() || context.hasElapsed(startNanos, WAIT_TIMEOUT)
              ? CompletableFuture.completedFuture(blocked)
              : awaitPollInterval().thenCompose(_ -> pollMissingPaths(startNanos));
        });
  }

  private List<BlockedPath> describeMissingFiles(Set<FileId> ids) {
    String reason =
        "it was renamed and concurrently deleted, and no device has published it again: "
            + context.log().findWriteProblem().orElse("its history is unreadable");
    return ids.stream()
        .map(index::findFile)
        .filter(Objects::nonNull)
        .map(FileState::getPath)
        .filter(path -> context.filter().classifyPath(path, false) == PathFilter.Verdict.SYNCED)
        .map(path -> new BlockedPath(path, reason, BlockedPath.Kind.NOTICE))
        .toList();
  }

  private CompletableFuture<Boolean> awaitPollInterval() {
    CompletableFuture<Boolean> elapsed = new CompletableFuture<>();
    context.getScheduler().scheduleTask(POLL_INTERVAL, () -> elapsed.complete(true));
    return elapsed;
  }

  /** Completes when no moved version is missing, or this device cannot publish it now. */
  private CompletableFuture<Void> republishVersions() {
    if (run.isDone()) {
      deadlineNanos = FollowUps.chooseDeadline(context);
      run =
          FolderContext.recoverFromFailure(
              AsyncLoop.repeatStep(context.getScheduler(), this::runStep),
              _ -> context.getScheduler().scheduleTask(RETRY_DELAY, this::startRun));
    }
    return run.copy();
  }

  void startRun() {
    if (run.isDone()) {
      context.getScheduler().observeFuture(republishVersions(), _ -> {});
    }
  }

  /** Leaves the work to a device that is already doing it. */
  void observeSegment(Segment segment) {
    if (!run.isDone()
        && segment.records().stream().anyMatch(record -> record.lineage().originalDot() != null)) {
      deadlineNanos = FollowUps.chooseDeadline(context);
    }
  }

  private CompletableFuture<Boolean> runStep() {
    return listMissingDots(1)
        .thenCompose(missing -> {
          if (missing.isEmpty() || context.log().findWriteProblem().isPresent()) {
            return CompletableFuture.completedFuture(false);
          } else if (context.getMonotonicNanos() < deadlineNanos
              && missing.keySet().stream().noneMatch(this::isOwnTask)) {
            return awaitPollInterval();
          }
          return context
              .log()
              .awaitBarrier()
              .thenCompose(_ -> listMissingDots(MAX_SEARCHED_FILE_COUNT))
              .thenCompose(this::publishFromHistory)
              .thenApply(_ -> true);
        });
  }

  /**
   * Returns whether this device moved {@code id}, and its working copy no longer has the missing
   * versions.
   */
  private boolean isOwnTask(FileId id) {
    FileState file = index.findFile(id);
    return file != null
        && file.isMovedBy(context.deviceName())
        && !index.getMetadata().isRebuilding()
        && new MergedMoves(index)
            .getShownDots(file.getPath())
            .intersect(getMissingDots(file))
            .isEmpty();
  }

  private CompletableFuture<Map<FileId, DotSet>> listMissingDots(int limit) {
    Map<FileId, DotSet> dotsById = new LinkedHashMap<>();
    return FollowUps.visitPaths(
            context,
            PathSet.ORPHANS,
            path -> {
              for (FileState file : index.listFiles(path)) {
                DotSet dots = getMissingDots(file);
                if (!dots.isEmpty()) {
                  dotsById.put(file.id(), dots);
                }
              }
              return dotsById.size() < limit;
            })
        .thenApply(_ -> dotsById);
  }

  private CompletableFuture<Void> publishFromHistory(Map<FileId, DotSet> dotsById) {
    if (dotsById.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return DeletedVersions.findVersions(search, dotsById)
        .thenCompose(versions -> {
          unavailableDots =
              dotsById.values().stream()
                  .reduce(unavailableDots, DotSet::computeUnion)
                  .computeDifference(DotSet.ofDots(versions.stream().map(Version::dot).toList()));
          Iterator<Version> remaining = versions.iterator();
          return AsyncLoop.repeatStep(
              context.getScheduler(),
              () ->
                  remaining.hasNext()
                      ? publishVersion(remaining.next()).thenApply(_ -> true)
                      : CompletableFuture.completedFuture(false));
        });
  }

  private CompletableFuture<Void> publishVersion(Version version) {
    return sealVersion(version).isEmpty()
        ? CompletableFuture.completedFuture(null)
        : publisher.publishRecords(version, () -> sealVersion(version));
  }

  private List<LogRecord> sealVersion(Version version) {
    FileState file = index.findFile(version.getFileId(""));
    if (file == null || !getMissingDots(file).containsDot(version.dot())) {
      return List.of();
    }
    return new RecordSealer(index)
        .sealEdit(
            file.getPath(),
            version.item(),
            DotSet.of(version.dot()),
            version.changePath("", file.getPath()),
            context.environment().clock().getWallMillis());
  }

  DotSet getMissingDots(FileState file) {
    LocalFile main = index.getEntry(file.getPath()).getMain();
    return file.findUnpublishedLocation() != null
            || (main != null && main.isRemoved())
            || index.hasPendingDots(file)
        ? DotSet.EMPTY
        : MoveRules.getDotsToRepublish(index, file).computeDifference(unavailableDots);
  }
}
