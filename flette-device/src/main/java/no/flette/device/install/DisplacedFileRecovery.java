package no.flette.device.install;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import no.flette.core.Change;
import no.flette.core.CommittedSegment;
import no.flette.core.DotSet;
import no.flette.core.Item;
import no.flette.core.LogRecord;
import no.flette.core.PathView;
import no.flette.device.capture.CaptureSteps;
import no.flette.device.disk.DisplacedName;
import no.flette.device.disk.Orphans;
import no.flette.device.documents.RetainedFiles;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.IndexCursor;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.index.rows.StoredNode;
import no.flette.device.queue.OperationQueue;
import no.flette.device.work.FolderContext;
import no.flette.grid.history.LogSearch;
import no.flette.platform.Errors;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/**
 * Publishes the displaced saves among the {@link Orphans} as concurrent versions (P3), retains the
 * displaced files that may still get a save or that the grid may lack, and reports the other files
 * until the user removes them.
 */
public final class DisplacedFileRecovery {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(10);
  private static final int PAGE_ENTRY_COUNT = 1024;

  private final FolderContext context;
  private final OperationQueue queue;
  private final CaptureSteps captures;
  private final RetainedFiles retainedFiles;
  private final RetentionTracker retentionTracker;
  private final LogSearch search;

  /** The displaced files that are queued, or whose path the folder no longer has. */
  private final Set<String> examinedPaths = new HashSet<>();

  /** Those of them that are in the spool or no longer needed. */
  private final Set<String> queuedPaths = new HashSet<>();

  private @Nullable String problem;

  public DisplacedFileRecovery(
      FolderContext context,
      OperationQueue queue,
      CaptureSteps captures,
      RetainedFiles retainedFiles,
      RetentionTracker retentionTracker,
      LogSearch search) {
    this.search = search;
    this.context = context;
    this.queue = queue;
    this.captures = captures;
    this.retainedFiles = retainedFiles;
    this.retentionTracker = retentionTracker;
    queuedPaths.addAll(queue.listDisplacedFiles());
    examinedPaths.addAll(queuedPaths);
  }

  /**
   * Completes when each orphan is queued or reported. Call after the rebuild, when the index has
   * the paths that the saves belong to.
   */
  public CompletableFuture<Void> recoverSaves() {
    Set<String> skippedPaths = Set.copyOf(examinedPaths);
    return FolderContext.recoverFromFailure(
        context
            .getScheduler()
            .offloadWork(Lane.BULK, () -> collectOrphans(skippedPaths))
            .thenCompose(orphans ->
                queueFiles(orphans.displacedFiles()).thenRun(() -> finishPass(orphans.paths()))),
        error -> {
          problem = "cannot search for the files of a lost index: " + Errors.describeError(error);
          schedulePass();
        });
  }

  public Optional<String> getProblem() {
    return Optional.ofNullable(problem);
  }

  private Orphans collectOrphans(Set<String> skippedPaths) throws IOException {
    Orphans orphans = Orphans.collectOrphans(context.workingCopy(), skippedPaths);
    context.workingCopy().verifyRoot();
    return orphans;
  }

  private CompletableFuture<Void> queueFiles(List<Orphans.DisplacedFile> files) {
    Map<Long, @Nullable String> pathsByDigest = new HashMap<>();
    files.forEach(file -> pathsByDigest.put(file.name().pathDigest(), null));
    return new IndexCursor(context.index(), PAGE_ENTRY_COUNT)
        .visitEntries(
            context.getScheduler(),
            () -> !files.isEmpty(),
            entry ->
                pathsByDigest.replace(DisplacedName.computePathDigest(entry.path()), entry.path()))
        .thenCompose(_ -> findFormerPaths(files, pathsByDigest))
        .thenCompose(_ ->
            Futures.awaitAll(
                files.stream()
                    .map(file -> queueFile(file, pathsByDigest.get(file.name().pathDigest())))
                    .toList()));
  }

  /**
   * Finds the saves that only the history has, because they were replaced, deleted or renamed
   * since, and adds their paths.
   */
  private CompletableFuture<Void> findFormerPaths(
      List<Orphans.DisplacedFile> files, Map<Long, @Nullable String> pathsByDigest) {
    List<Orphans.DisplacedFile> saves =
        files.stream()
            .filter(Orphans.DisplacedFile::isSave)
            .filter(file -> {
              String path = pathsByDigest.get(file.name().pathDigest());
              return path == null || !isLive(path, file.snapshot());
            })
            .toList();
    if (saves.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    LogSearch.Visitor visitor =
        new LogSearch.Visitor() {
          @Override
          public boolean needsSegment(DotSet dots) {
            return true;
          }

          @Override
          public void onSegment(CommittedSegment committed) {
            for (LogRecord record : committed.segment().records()) {
              Item item = record.change() instanceof Change.Save saved ? saved.item() : null;
              String path =
                  Objects.requireNonNullElse(record.sourcePath(), record.getWrittenPath());
              pathsByDigest.replace(DisplacedName.computePathDigest(path), path);
              if (item instanceof Item.File && committed.author().equals(context.deviceName())) {
                saves.stream()
                    .filter(save ->
                        save.snapshot().hasContentOf(item)
                            && save.snapshot().hasSizeAndTimeOf(Snapshot.ofItem(item).stat()))
                    .forEach(save -> queuedPaths.add(save.orphanPath()));
              }
            }
          }
        };
    // A save that a partial search has missed may be published and replaced already.
    return search
        .searchSegments("", visitor)
        .thenCompose(problems ->
            problems.isEmpty()
                ? CompletableFuture.<Void>completedFuture(null)
                : CompletableFuture.failedFuture(new IOException(String.join("; ", problems))));
  }

  /** {@code path} is null if neither the folder nor its history has the file's path. */
  private CompletableFuture<Void> queueFile(Orphans.DisplacedFile file, @Nullable String path) {
    boolean isLastCopy =
        retentionTracker.mayBeLastCopy(
            Objects.requireNonNullElse(path, ""), LocalFile.ofUnpublished(file.snapshot(), null));
    boolean isNeeded = file.isSave() || file.mayBeOpen() || isLastCopy;
    if (path != null && isNeeded && !file.isSave()) {
      return retainedFiles
          .adoptOrphan(path, file, isLastCopy)
          .thenRun(() -> queuedPaths.add(file.orphanPath()));
    }
    examinedPaths.add(file.orphanPath());
    boolean isPublished = queuedPaths.contains(file.orphanPath());
    if (path != null || !isNeeded) {
      queuedPaths.add(file.orphanPath());
    }
    if (path != null && file.isSave() && !isPublished && !isLive(path, file.snapshot())) {
      captures.addDisplacedSave(path, file.orphanPath(), file.snapshot(), PathView.EMPTY);
    }
    return CompletableFuture.completedFuture(null);
  }

  /** Returns whether {@code save} is live at {@code path}, or where a file of it has moved. */
  private boolean isLive(String path, Snapshot save) {
    FolderIndex index = context.index();
    return Stream.concat(
            Stream.of(path),
            index.getHomeState(path).live().stream()
                .map(record -> index.findNode(record.getNode()))
                .filter(Objects::nonNull)
                .map(StoredNode::path))
        .flatMap(livePath -> index.getEntry(livePath).getLive().stream())
        .anyMatch(version -> save.hasContentOf(version.item()));
  }

  private void finishPass(List<String> paths) {
    Set<String> spooledPaths = queue.listDisplacedFiles();
    List<String> published =
        paths.stream()
            .filter(path -> queuedPaths.contains(path) && !spooledPaths.contains(path))
            .toList();
    if (!published.isEmpty()) {
      context.syncIndex(Lane.BULK, () -> context.discardFiles(published));
    }
    String roots =
        paths.stream()
            .filter(path -> !queuedPaths.contains(path))
            .map(Orphans::getRoot)
            .distinct()
            .collect(Collectors.joining(", "));
    problem =
        roots.isEmpty()
            ? null
            : "a lost index left private files that may include unpublished saves; examine and then delete "
                + roots;
    if (!paths.isEmpty()) {
      schedulePass();
    }
  }

  private void schedulePass() {
    context
        .getScheduler()
        .scheduleTask(
            POLL_INTERVAL, () -> context.getScheduler().observeFuture(recoverSaves(), _ -> {}));
  }
}
