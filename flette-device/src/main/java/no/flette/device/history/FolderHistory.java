package no.flette.device.history;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import no.flette.core.Chain;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import no.flette.device.engine.Restorations;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.work.FolderContext;
import no.flette.grid.history.FileLifetimes;
import no.flette.grid.history.FileScope;
import no.flette.grid.history.LogSearch;
import no.flette.grid.history.PathChange;
import no.flette.grid.history.PointInTime;
import no.flette.grid.history.RecentChanges;
import no.flette.platform.Scheduler;
import org.bouncycastle.asn1.x509.Time;
import org.jspecify.annotations.Nullable;

/** Implements {@link HistoryApi} for one running folder. */
public final class FolderHistory implements HistoryApi {
  /** How long a request waits for changes that are on their way to or from the working copy. */
  private static final Duration FILE_SYNC_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration LISTING_SYNC_TIMEOUT = Duration.ofMillis(250);
  private static final Duration DIRECTORY_SYNC_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration UNDO_SYNC_TIMEOUT = Duration.ofMinutes(10);

  /** A larger directory is restored in pages, each of which reads the history again. */
  static final int MAX_PAGE_PATH_COUNT = 150_000;

  private static final int MAX_RUNNING_QUERY_COUNT = 8;

  private static final int MAX_PREVIEW_COUNT = 8;

  private final SequencedMap<String, RestorePreview> previewsById = new LinkedHashMap<>();
  private final FolderContext context;
  private final String folderName;
  private final Supplier<Optional<String>> findWriteProblem;
  private final LogSearch search;
  private final IndexTree tree;
  private final MovedFiles movedFiles;
  private final Restorations restorations;
  private final MassDeletes massDeletes;
  private final Supplier<CompletableFuture<?>> awaitSynced;
  private final MilestoneAccess milestones;
  private final RestoreRuns runs;
  private final UndoRuns undoRuns;
  private final ChangeListings listings;
  private int runningQueryCount;
  private int maxPagePathCount = MAX_PAGE_PATH_COUNT;

  public FolderHistory(
      FolderContext context,
      String folderName,
      Supplier<Optional<String>> findWriteProblem,
      LogSearch search,
      MilestoneAccess milestones,
      Restorations restorations,
      MassDeletes massDeletes,
      Supplier<CompletableFuture<?>> awaitSynced) {
    this.context = context;
    this.folderName = folderName;
    this.findWriteProblem = findWriteProblem;
    this.search = search;
    this.milestones = milestones;
    this.runs = milestones.getRuns();
    this.tree = new IndexTree(context.index());
    this.movedFiles = new MovedFiles(context.getScheduler(), context.index());
    this.restorations = restorations;
    this.massDeletes = massDeletes;
    this.awaitSynced = awaitSynced;
    this.listings =
        new ChangeListings(context, search, () -> awaitSyncedWithin(LISTING_SYNC_TIMEOUT));
    this.undoRuns =
        new UndoRuns(context, search, restorations, () -> awaitSyncedWithin(UNDO_SYNC_TIMEOUT));
  }

  /** Lets a test restore a small tree in several pages. */
  public void setMaxPagePathCount(int pathCount) {
    maxPagePathCount = pathCount;
  }

  @Override
  public CompletableFuture<History> readHistory(String argument, int limit) throws IOException {
    String path = resolvePath(argument);
    if (limit < 1 || limit > MAX_HISTORY_LIMIT) {
      throw new IOException("limit is %d; it must be 1 to %d".formatted(limit, MAX_HISTORY_LIMIT));
    }
    if (runningQueryCount == MAX_RUNNING_QUERY_COUNT) {
      throw new IOException(runningQueryCount + " history queries are already running");
    }
    runningQueryCount++;
    CompletableFuture<History> result = new CompletableFuture<>();
    context
        .getScheduler()
        .observeFuture(
            awaitSyncedWithin(FILE_SYNC_TIMEOUT)
                .thenCompose(_ -> movedFiles.createScope(path))
                .thenCompose(scope ->
                    movedFiles
                        .addDeletedFiles(search, scope)
                        .thenCompose(deletedPaths ->
                            RecentChanges.readChanges(search, scope, limit, result::isCancelled)
                                .thenApply(
                                    changes -> describeHistory(scope, changes, deletedPaths))))
                .whenComplete((_, _) -> runningQueryCount--),
            result::complete,
            result::completeExceptionally);
    return result;
  }

  @Override
  public CompletableFuture<ChangePage> readChanges(ChangeQuery query, int limit)
      throws IOException {
    return listings.readFirstPage(query.withPath(resolvePath(query.path())), limit);
  }

  @Override
  public CompletableFuture<ChangePage> readMoreChanges(String cursor, int limit)
      throws IOException {
    return listings.readNextPage(cursor, limit);
  }

  @Override
  public CompletableFuture<HistoryTime> readTime() {
    return search
        .getClockOffsetMillis()
        .thenApply(
            offset -> new HistoryTime(context.environment().clock().getWallMillis() + offset));
  }

  @Override
  public Restore startRestore(String argument, Source source, @Nullable Output output)
      throws IOException {
    return startRun(argument, source, output, findUndoneBurst(source), null);
  }

  @Override
  public Restore confirmRestore(String previewId) throws IOException {
    RestorePreview preview = previewsById.get(previewId);
    if (preview == null) {
      throw new IOException(
          "preview '%s' is unknown or has expired; preview the restore again".formatted(previewId));
    }
    Source source = preview.getSource();
    return startRun(preview.getPath(), source, null, findUndoneBurst(source), preview);
  }

  private PointInTime.@Nullable DeleteBurst findUndoneBurst(Source source) {
    return source instanceof Time time && time.isMissingOnly()
        ? massDeletes
            .findNotice(time.timeMillis())
            .map(group -> group.selectDeletes(Set.of()))
            .orElse(null)
        : null;
  }

  @Override
  public CompletableFuture<UndoPreview> previewUndo(long restoreTimeMillis) throws IOException {
    return massDeletes.previewUndo(massDeletes.getNotice(restoreTimeMillis), context.filter());
  }

  @Override
  public Restore startUndo(long restoreTimeMillis, Set<String> omittedNames) throws IOException {
    DeleteGroup group = massDeletes.getNotice(restoreTimeMillis);
    return startRun(
        group.directory(),
        new Time(restoreTimeMillis, true, false),
        null,
        group.selectDeletes(omittedNames),
        null);
  }

  @Override
  public void dismissMassDelete(long restoreTimeMillis) {
    massDeletes.closeNotice("", restoreTimeMillis);
  }

  private Restore startRun(
      String argument,
      Source source,
      @Nullable Output output,
      PointInTime.@Nullable DeleteBurst undoneBurst,
      @Nullable RestorePreview confirmedPreview)
      throws IOException {
    String path = resolvePath(argument);
    if (output == null) {
      requireWritable();
    }
    Dot dot = source instanceof VersionId(String versionId) ? parseVersionId(versionId) : null;
    boolean isDryRun = source.isDryRun();
    NewPathRemover remover = createRemover(path, source);
    if (output != null) {
      source.requireOutputSupport();
    }
    RestoreGuard guard = new RestoreGuard(context, remover != null);
    RestorePreview preview = isDryRun ? new RestorePreview(path, source) : confirmedPreview;
    WorkingCopyDestination workingCopy =
        new WorkingCopyDestination(context, restorations, guard, isDryRun, preview);

    CompletableFuture<String> readyRoot;
    RestoreRun run;
    FormerAncestors.Listener onRestrictedAncestors;

    if (output == null) {
      run = runs.addRun(workingCopy, source, remover == null ? _ -> {} : remover::keepPath);
      onRestrictedAncestors = guard::addRestrictedAncestors;
      readyRoot =
          awaitWorkingCopy(run, dot != null || context.index().getEntry(path).hasLiveFile())
              .thenCompose(_ -> followDeletedRoot(path, undoneBurst))
              .thenCompose(root ->
                  guard
                      .readSnapshot(root)
                      .thenCompose(_ -> guard.readDeletedAncestors(search, root))
                      .thenApply(_ -> root));

    } else {
      OutputDestination outputDestination =
          new OutputDestination(context.environment(), context.content(), path, output);
      run = runs.addRun(outputDestination, source, _ -> {});
      readyRoot = outputDestination.requireAbsent().thenApply(_ -> path);
      onRestrictedAncestors =
          (root, pathsByNode, _) -> {
            if (!pathsByNode.isEmpty() || tree.hasOwnerOnlyAncestor(root)) {
              outputDestination.restrictRoot();
            }
          };
    }
    FormerAncestors ancestors = new FormerAncestors(tree, search, onRestrictedAncestors);
    Function<FileScope, CompletableFuture<Void>> restoreFromLog =
        scope ->
            (dot != null || !scope.getRoot().equals(path)
                    ? movedFiles.addDeletedFiles(search, scope)
                    : completedFuture(null))
                .thenCompose(_ ->
                    dot != null
                        ? restoreVersion(run, guard, ancestors, scope, dot, output == null)
                        : restoreTime(
                            run,
                            guard,
                            ancestors,
                            scope,
                            (Time) source,
                            undoneBurst,
                            output == null));

    run.finishAfter(
        readyRoot
            .thenCompose(root ->
                source instanceof MilestoneName milestone
                    ? restoreMilestone(run, guard, ancestors, path, milestone)
                    : movedFiles.createScope(root).thenCompose(restoreFromLog))
            .thenCompose(_ ->
                remover == null
                    ? completedFuture(null)
                    : removeNewPaths(run, guard, remover, workingCopy))
            .thenRun(() -> {
              if (isDryRun) {
                addPreview(run.getStatus().id(), Objects.requireNonNull(preview));
              }
            }));
    if (output == null && !isDryRun && source instanceof Time time) {
      context
          .getScheduler()
          .observeFuture(
              run.awaitCompletion(),
              status -> {
                if (status.error() == null && status.skippedCount() == 0) {
                  massDeletes.closeNotice(path, time.timeMillis());
                }
              });
    }
    return run;
  }

  @Override
  public Restore getRestore(String id) throws IOException {
    return runs.getRun(id);
  }

  @Override
  public Undo startDeviceUndo(String device, long sinceMillis, boolean isDryRun)
      throws IOException {
    requireWritable();
    return undoRuns.startUndo(device, sinceMillis, isDryRun);
  }

  @Override
  public Undo confirmDeviceUndo(String previewId) throws IOException {
    requireWritable();
    return undoRuns.confirmPreview(previewId);
  }

  @Override
  public Undo getDeviceUndo(String id) throws IOException {
    return undoRuns.getUndo(id);
  }

  private void requireWritable() throws IOException {
    Optional<String> writeProblem = findWriteProblem.get();
    if (writeProblem.isPresent()) {
      throw new IOException(writeProblem.get());
    }
  }

  /** Validates a path. A conflict copy stands for the path that it belongs to. */
  private String resolvePath(String argument) throws IOException {
    String path = PathKeys.normalizePath(argument);
    if (path.isEmpty()) {
      return path;
    }
    Optional<String> problem = PathKeys.findProblem(path);
    if (problem.isPresent()) {
      throw new IOException("invalid path '" + path + "': " + problem.get());
    }
    LocalFile local = context.index().getEntry(path).local();
    return local != null && local.copy() != null ? local.copy().ownerPath() : path;
  }

  private static Dot parseVersionId(String id) throws IOException {
    if (!id.matches("[0-9a-fA-F]{16}-[1-9][0-9]{0,17}")) {
      throw new IOException(
          "'%s' is not a version ID such as 3f9c2a7be0d14c55-17; 'flette history' lists them"
              .formatted(id));
    }
    int separatorIndex = id.indexOf('-');
    return new Dot(
        HexFormat.fromHexDigitsToLong(id, 0, separatorIndex),
        Long.parseLong(id.substring(separatorIndex + 1)));
  }

  /** Returns the present path of the directory that had {@code path} at the deletes, if any. */
  private CompletableFuture<String> followDeletedRoot(
      String path, PointInTime.@Nullable DeleteBurst burst) {
    if (burst == null || burst.dots().isEmpty() || path.isEmpty()) {
      return completedFuture(path);
    }
    DotSet.Interval first = burst.dots().getInterval(0);
    return RecentChanges.findChangeBelow(search, path, new Dot(first.replicaId(), first.first()))
        .thenApply(result -> {
          Chain chain =
              result.changes().isEmpty() ? null : result.changes().getFirst().record().chain();
          while (chain != null && !chain.getPath().equals(path)) {
            chain = chain.parent();
          }
          return chain == null ? path : tree.resolveChain(chain);
        });
  }

  private void addPreview(String id, RestorePreview preview) {
    preview.finishChanges();
    previewsById.put(id, preview);
    if (previewsById.size() > MAX_PREVIEW_COUNT) {
      previewsById.pollFirstEntry();
    }
  }

  private CompletableFuture<Void> removeNewPaths(
      RestoreRun run,
      RestoreGuard guard,
      NewPathRemover remover,
      WorkingCopyDestination workingCopy) {
    Function<String, CompletableFuture<Void>> removePath =
        path -> run.countRemoval(path, workingCopy.removePath(path));
    return run.restoreDeferredPaths(
            directory -> {
              guard.addRemovedTree(directory);
              return remover.removeTree(directory, removePath);
            },
            () -> awaitSyncedWithin(DIRECTORY_SYNC_TIMEOUT))
        .thenCompose(_ -> {
          workingCopy.getCopyPaths().forEach(remover::keepPath);
          return workingCopy.getCopyPaths().isEmpty()
              ? completedFuture(null)
              : awaitSyncedWithin(DIRECTORY_SYNC_TIMEOUT)
                  .thenCompose(_ -> workingCopy.removeCopies(run));
        })
        .thenCompose(_ -> remover.removePaths(removePath));
  }

  /** With a remover, moved files get their former paths back, and lose the present ones. */
  private @Nullable NewPathRemover createRemover(String path, Source source) throws IOException {
    if (!source.removesNewPaths()) {
      return null;
    }
    if (source.isMissingOnly() || (source instanceof Time time && time.allowsPartialView())) {
      throw new IOException("only a complete restore from a complete history can remove new paths");
    }
    return new NewPathRemover(context, path);
  }

  /** A deleted ancestor gets the permissions that it has in the milestone. */
  private CompletableFuture<Void> restoreMilestone(
      RestoreRun run,
      RestoreGuard guard,
      FormerAncestors ancestors,
      String path,
      MilestoneName source) {
    guard.ignoreIdentities();
    List<String> deletedAncestors =
        Stream.iterate(
                PathKeys.getParent(path),
                parent -> !parent.isEmpty() && !context.index().getEntry(parent).isLive(),
                PathKeys::getParent)
            .toList();
    return milestones.restorePaths(
        run,
        source,
        path,
        deletedAncestors,
        milestone -> {
          for (String ancestor : deletedAncestors) {
            if (!PathKeys.isWithin(ancestor, milestone.path())
                && guard.restrictIfUnknown(ancestor)) {
              run.addWarning(
                  "the permissions of the deleted directory '%s' have expired, so it is restored as owner-only"
                      .formatted(ancestor));
            }
          }
          return !source.removesNewPaths() || PathKeys.isWithin(path, milestone.path())
              ? movedFiles
                  .createScope(path)
                  .thenCompose(
                      scope -> readFormerPaths(guard, ancestors, scope, milestone.timeMillis(), ""))
              : failedFuture(
                  new IOException(
                      "the milestone has only '%s', so new paths can be removed only there"
                          .formatted(milestone.path())));
        });
  }

  /**
   * A milestone names no nodes, so only the history tells which files have moved or been restricted
   * since.
   */
  private CompletableFuture<Void> readFormerPaths(
      RestoreGuard guard,
      FormerAncestors ancestors,
      FileScope scope,
      long timeMillis,
      String firstPath) {
    FileLifetimes modes = FileLifetimes.ofModes(tree);
    return PointInTime.readPage(search, scope, timeMillis, null, modes, firstPath, maxPagePathCount)
        .thenCompose(page ->
            ancestors
                .readModes(scope.getRoot(), page.ancestorPathsByNode(), timeMillis)
                .thenApply(_ -> page))
        .thenCompose(page -> {
          guard.addMilestonePage(page, timeMillis, modes);
          String nextPath = page.nextPath();
          return nextPath == null
              ? completedFuture(null)
              : readFormerPaths(guard, ancestors, scope, timeMillis, nextPath);
        });
  }

  /** A delete that is still on its way would otherwise count as a path that needs no restore. */
  private CompletableFuture<Void> awaitWorkingCopy(RestoreRun run, boolean isFile) {
    return awaitSyncedWithin(isFile ? FILE_SYNC_TIMEOUT : DIRECTORY_SYNC_TIMEOUT)
        .thenAccept(isSynced -> {
          if (!isSynced && !isFile) {
            run.addWarning(
                "the folder was not in sync when the restore began; repeat the restore if files"
                    + " were still being deleted");
          }
        });
  }

  /** Returns whether the folder came into sync. One that cannot publish is hardly awaited. */
  private CompletableFuture<Boolean> awaitSyncedWithin(Duration timeout) {
    CompletableFuture<Boolean> isSynced = new CompletableFuture<>();
    CompletableFuture<?> wait = awaitSynced.get();
    Scheduler scheduler = context.getScheduler();
    scheduler.scheduleTask(
        context.log().findWriteProblem().isEmpty() ? timeout : FILE_SYNC_TIMEOUT,
        () -> wait.cancel(false));
    scheduler.observeFuture(
        wait.thenApply(_ -> true)
            .exceptionallyCompose(
                error -> wait.isCancelled() ? completedFuture(false) : failedFuture(error)),
        isSynced::complete,
        _ -> isSynced.complete(false));
    return isSynced;
  }

  private CompletableFuture<Void> restoreVersion(
      RestoreRun run,
      RestoreGuard guard,
      FormerAncestors ancestors,
      FileScope scope,
      Dot dot,
      boolean isWorkingCopy) {
    guard.markVersionChosen();
    String path = scope.getRoot();
    return RecentChanges.findChange(search, scope, dot)
        // No record has the path of a deleted file below a directory that was renamed later.
        .thenCompose(changes ->
            changes.changes().isEmpty() && changes.problems().isEmpty()
                ? RecentChanges.findChangeBelow(search, "", dot)
                : completedFuture(changes))
        .thenCompose(changes -> {
          List<String> problems = changes.problems();
          if (changes.changes().isEmpty()) {
            return failedFuture(
                new IOException(
                    "'%s' has no retained version %s%s"
                        .formatted(
                            path,
                            dot,
                            problems.isEmpty()
                                ? ""
                                : ", but " + RestoreRun.describePartialView(problems))));
          }
          PathChange change = changes.changes().getFirst();
          Version version = change.record().findVersion();

          if (version == null || change.sourcePath() != null) {
            return failedFuture(
                new IOException(
                    "version %s is a %s; choose an earlier version"
                        .formatted(dot, HistoryEntries.getKind(change))));
          }
          if (version.item() instanceof Item.Directory) {
            run.addWarning("a directory's version has no files; restore to a time to get them");
          }

          boolean isAtRoot = scope.isAtRoot(change);
          FileId id = change.getNode();
          String presentPath = tree.findPath(id);
          if (isWorkingCopy
              && isAtRoot
              && presentPath != null
              && !context.index().getEntry(path).isLive()) {
            run.omitMovedEntry(path, version, context.index().getEntry(presentPath));
            return completedFuture(null);
          }

          FileLifetimes lifetimes = new FileLifetimes(tree, change.getRank());
          guard.setLifetimes(lifetimes);
          CompletableFuture<Void> isRead =
              tree.findPath(id) == null
                  ? lifetimes.readChanges(
                      search, isAtRoot ? scope : new FileScope(change.getHomePath()))
                  : completedFuture(null);
          // A file that is still at its path keeps the mode that it has there.
          Map<FileId, String> ancestorPaths =
              isWorkingCopy && path.equals(presentPath)
                  ? Map.of()
                  : FormerAncestors.getPathsByNode(change.record().chain());
          return isRead
              .thenCompose(_ -> ancestors.readModes(path, ancestorPaths, version.timeMillis()))
              .thenCompose(_ ->
                  isAtRoot
                          || lifetimes.findCurrentPath(change).equals(path)
                          || tree.resolveChain(change.record().chain()).equals(path)
                      ? run.restorePaths(
                          new TreeMap<>(
                              Map.of(
                                  path,
                                  List.of(
                                      tree.isOwnerOnly(id) || lifetimes.isOwnerOnly(id)
                                          ? RestoreGuard.restrictVersion(version)
                                          : version))))
                      : failedFuture(
                          new IOException(
                              "'%s' has no retained version %s; that belongs to '%s'"
                                  .formatted(path, dot, change.getPath()))));
        });
  }

  private CompletableFuture<Void> restoreTime(
      RestoreRun run,
      RestoreGuard guard,
      FormerAncestors ancestors,
      FileScope scope,
      Time time,
      PointInTime.@Nullable DeleteBurst undoneBurst,
      boolean isWorkingCopy) {
    String path = scope.getRoot();
    // Each page adds the changes of all pages, and adding one again has no effect.
    FileLifetimes lifetimes =
        !isWorkingCopy
            ? null
            : guard.removesNewPaths()
                ? FileLifetimes.ofModes(tree)
                : new FileLifetimes(tree, time.timeMillis());
    if (lifetimes != null && undoneBurst != null) {
      lifetimes.ignoreReplacingMoves();
    }
    guard.setLifetimes(lifetimes);
    guard.setRestoredMillis(time.timeMillis());
    // The time of a mass delete follows the chmod that the replacement of a directory publishes.
    long restrictedSinceMillis =
        time.timeMillis() - (undoneBurst == null ? 0 : DeleteGroup.MAX_GAP_MILLIS);
    Function<String, CompletableFuture<PointInTime.Page>> readPage =
        firstPath ->
            PointInTime.readPage(
                    search,
                    scope,
                    time.timeMillis(),
                    undoneBurst,
                    lifetimes,
                    firstPath,
                    maxPagePathCount)
                .thenCompose(page -> {
                  page.outsidePathsByFile().forEach(guard::keepFile);
                  return ancestors
                      .readModes(path, page.ancestorPathsByNode(), restrictedSinceMillis)
                      .thenApply(_ -> page);
                });
    if (lifetimes == null || guard.removesNewPaths()) {
      return new PagedRestore(run, time, readPage, versionsByPath -> versionsByPath)
          .restoreTree(path);
    }
    ReplacedFiles replacedFiles = new ReplacedFiles(tree, lifetimes, run, path);
    return new PagedRestore(
            run,
            time,
            readPage,
            versionsByPath ->
                replacedFiles.deferPaths(
                    movedFiles.mapRestorePaths(versionsByPath, path, lifetimes, run)))
        .restoreTree(path)
        .thenCompose(_ -> replacedFiles.restoreDeferredPaths());
  }

  private History describeHistory(
      FileScope scope, RecentChanges.Result changes, Map<FileId, String> deletedPaths) {
    return new History(
        folderName,
        scope.getRoot(),
        new HistoryEntries(tree, scope, deletedPaths).describeChanges(changes.changes()),
        changes.omittedCount(),
        !changes.problems().isEmpty(),
        changes.problems());
  }
}
