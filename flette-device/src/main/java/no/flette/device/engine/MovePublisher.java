package no.flette.device.engine;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.FileMove;
import no.flette.core.FileState;
import no.flette.core.Item;
import no.flette.core.LogRecord;
import no.flette.core.MoveRules;
import no.flette.core.PathKeys;
import no.flette.core.RecordSealer;
import no.flette.core.Segment;
import no.flette.core.ServerSet;
import no.flette.core.Version;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.Counter;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.device.index.MergedMoves;
import no.flette.device.index.PathSet;
import no.flette.device.publish.RenameProbe;
import no.flette.device.reconcile.HeuristicDelay;
import no.flette.device.recovery.ForgottenMoves;
import no.flette.device.work.Backoff;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.grid.log.FolderLog;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/**
 * Publishes the unpublished locations of the index, parents first, and the deletes of orphans. They
 * need no content, so they bypass the tasks of their paths.
 */
final class MovePublisher {
  private static final int MAX_PATH_COUNT = 1024;
  private static final Duration HELD_MOVE_POLL_INTERVAL = Duration.ofMillis(250);

  private final EngineState state;
  private final FolderContext context;
  private final FolderIndex index;
  private final SealSteps seals;
  private final IndexSweep sweep;
  private final ForgottenMoves forgottenMoves;
  private final LegacyEdits legacyEdits;
  private final Set<FileId> orphanIds = new LinkedHashSet<>();
  private long generation = Generations.NONE;

  /** The oldest generation of the work that the segment in progress does not include. */
  private long remainingGeneration = Generations.NONE;

  private boolean isRunning;
  private int failureCount;
  private @Nullable Long directoryWaitStartNanos;

  MovePublisher(EngineState state, SealSteps seals, IndexSweep sweep) {
    this.state = state;
    this.context = state.context();
    this.index = context.index();
    this.seals = seals;
    this.sweep = sweep;
    this.forgottenMoves = new ForgottenMoves(context);
    this.legacyEdits = new LegacyEdits(index);
  }

  /** Shows the file {@code id} at its target from now on, and publishes that. */
  void addMove(FileId id, FileMove move, long moveGeneration) {
    if (move.depth() == 0) {
      new SurvivingDirectories(state, index).publishParent(move.sourcePath(), moveGeneration);
    }
    FileId resolvedId = legacyEdits.resolveFile(id);
    addLocation(
        resolvedId, resolvedId.equals(id) ? move : showCreation(move, resolvedId), moveGeneration);
    FileId replacementId = legacyEdits.resolveReplacement(resolvedId);
    if (!replacementId.equals(resolvedId)
        && Objects.requireNonNull(index.findFile(replacementId))
            .getPath()
            .equals(move.sourcePath())) {
      moveReplacement(replacementId, move, moveGeneration);
    }
  }

  /** Passes unpublished moves on to the {@link LegacyEdits} of a segment that is to be merged. */
  void followLegacyEdits(Segment segment) {
    legacyEdits
        .addSegment(segment)
        .forEach((file, successorId) -> {
          Version location = file.findUnpublishedLocation();
          if (location != null && !segment.isLegacy()) {
            moveReplacement(
                successorId, FileMove.ofLocation(file, location), context.getGeneration());
          } else if (location != null) {
            index.setUnpublishedLocation(file.id(), null, _ -> {});
            addLocation(
                successorId,
                showCreation(FileMove.ofLocation(file, location), successorId),
                context.getGeneration());
          }
        });
  }

  /**
   * Lets the file {@code id} follow the {@code move} of the one that it replaces, if a user has
   * renamed their directory.
   */
  private void moveReplacement(FileId id, FileMove move, long moveGeneration) {
    if (move.depth() > 0 && !move.shownDots().isEmpty()) {
      addLocation(id, showCreation(move, id), moveGeneration);
    }
  }

  private static FileMove showCreation(FileMove move, FileId id) {
    return new FileMove(
        move.sourcePath(), move.targetPath(), move.depth(), DotSet.of(id.creationDot()));
  }

  private void addLocation(FileId id, FileMove move, long moveGeneration) {
    Version location =
        MoveRules.createUnpublishedLocation(
            index, id, move, context.deviceName(), context.environment().clock().getWallMillis());
    forgottenMoves.observeLocation(id, location);
    new ReusedDirectories(state, index).separateSource(id, move, moveGeneration);
    index.setUnpublishedLocation(id, location, path -> requestInstall(path, moveGeneration));
    resumePublishing(moveGeneration);
  }

  ForgottenMoves getForgottenMoves() {
    return forgottenMoves;
  }

  VersionPublisher getVersionPublisher() {
    return new VersionPublisher(state, seals);
  }

  void addOrphan(FileId id) {
    if (orphanIds.size() < MAX_PATH_COUNT) {
      orphanIds.add(id);
      resumePublishing(context.getGeneration());
    }
  }

  void requestInstall(String path, long installGeneration) {
    sweep.requestInstall(path, Lane.BULK, installGeneration);
  }

  /** Starts the next segment, if there is work and the folder is writable. */
  void resumePublishing(long workGeneration) {
    boolean hasMoves = index.getCount(Counter.UNPUBLISHED_MOVES) > 0;
    remainingGeneration = Math.min(remainingGeneration, workGeneration);
    setGeneration(hasMoves ? Math.min(generation, workGeneration) : Generations.NONE);
    if (!isRunning
        && (hasMoves || !orphanIds.isEmpty())
        && context.log().findWriteProblem().isEmpty()
        && !state.catchUp().isRunning()) {
      isRunning = true;
      context
          .getScheduler()
          .executeDeferred(() -> {
            Lane lane =
                index.getCount(Counter.UNPUBLISHED_MOVES) <= FolderLog.MAX_SAVE_RECORD_COUNT
                    ? Lane.INTERACTIVE
                    : Lane.BULK;
            seals.addSegment(
                lane,
                () ->
                    findDeletedPaths(lane)
                        .thenCompose(deletedPaths -> sealSegment(lane, deletedPaths)));
          });
    }
  }

  private void setGeneration(long newGeneration) {
    generation =
        context.generations().moveWork(Generations.Kind.PUBLICATION, generation, newGeneration);
  }

  /**
   * Returns the next moved paths that are absent from their renamed directory. The removal mark of
   * a row proves nothing, because a scan of its old path may have set it.
   */
  private CompletableFuture<Set<String>> findDeletedPaths(Lane lane) {
    List<RenameProbe.Descendant> removed = new ArrayList<>();
    for (String path : index.listPaths(PathSet.UNPUBLISHED_MOVES, "", MAX_PATH_COUNT)) {
      LocalFile main = index.getEntry(path).getMain();
      for (FileState file : index.listFiles(path)) {
        if (hasConcurrentMove(file)) {
          // A file outside the selection is gone if its renamed directory is.
          int depth =
              main != null
                  ? 0
                  : FileState.getMove(Objects.requireNonNull(file.findUnpublishedLocation()))
                      .depth();
          removed.add(
              new RenameProbe.Descendant(
                  path, index.getDiskPath(PathKeys.getAncestor(path, depth)), ""));
        }
      }
      if (main != null
          && context.filter().classifyEntry(index.getEntry(path)) == PathFilter.Verdict.IGNORED) {
        // No scan marks the removal of an ignored file.
        removed.add(new RenameProbe.Descendant(path, index.getDiskPath(path), ""));
      } else if (main != null && main.isRemoved()) {
        index.listFiles(path).stream()
            .map(FileState::findUnpublishedLocation)
            .filter(Objects::nonNull)
            .map(location -> PathKeys.getAncestor(path, FileState.getMove(location).depth()))
            .forEach(root ->
                removed.add(
                    new RenameProbe.Descendant(
                        path, index.getDiskPath(path), index.getDiskPath(root))));
      }
    }
    if (removed.isEmpty()) {
      return CompletableFuture.completedFuture(Set.of());
    }
    return context
        .getScheduler()
        .offloadWork(lane, () -> RenameProbe.listAbsentPaths(context.workingCopy(), removed));
  }

  /**
   * Returns whether a user's unpublished move of {@code file} competes with one that the user has
   * not seen. The move of an ancestor does not.
   */
  private static boolean hasConcurrentMove(FileState file) {
    Version location = file.findUnpublishedLocation();
    FileState published = file.findPublishedState();
    return location != null
        && published != null
        && !FileState.getMove(location).shownDots().isEmpty()
        && published.listUnappliedLocations(FileState.getMove(location).sourcePath()).stream()
            .anyMatch(other ->
                !other.author().equals(location.author())
                    && FileState.getMove(other).depth() <= FileState.getMove(location).depth());
  }

  /** A rename and a later delete must not replace a concurrent rename. */
  private boolean isWithdrawnMove(FileState file, Set<String> deletedPaths) {
    if (state.getQueuedDeletes().withdrawDelete(file)) {
      return true;
    }
    // A delete that has not settled is compared with the concurrent move later.
    LocalFile main = index.getEntry(file.getPath()).getMain();
    return hasConcurrentMove(file)
        && deletedPaths.contains(file.getPath())
        && (main == null || !main.isDeleteSettled());
  }

  /** Bounded, because the directory can wait for a delete that waits for one of these moves. */
  private boolean awaitsDirectory(List<FileState> files) {
    ReusedDirectories directories = new ReusedDirectories(state, index);
    if (files.stream().map(FileState::getPath).noneMatch(directories::awaitsAncestor)) {
      directoryWaitStartNanos = null;
      return false;
    }
    if (directoryWaitStartNanos == null) {
      directoryWaitStartNanos = context.getMonotonicNanos();
    }
    return context.getElapsed(directoryWaitStartNanos).compareTo(HeuristicDelay.MAX_DELAY) < 0;
  }

  private CompletableFuture<Void> sealSegment(Lane lane, Set<String> deletedPaths) {
    List<FileState> files =
        index.listPaths(PathSet.UNPUBLISHED_MOVES, "", MAX_PATH_COUNT).stream()
            .flatMap(path -> index.listFiles(path).stream())
            .filter(file ->
                file.findUnpublishedLocation() != null && !state.getQueuedDeletes().holdsMove(file))
            .limit(MAX_PATH_COUNT)
            .toList();
    if (awaitsDirectory(files)) {
      context
          .getScheduler()
          .scheduleTask(ReusedDirectories.POLL_INTERVAL, () -> finishSegment(List.of()));
      return CompletableFuture.completedFuture(null);
    }
    remainingGeneration = files.size() < MAX_PATH_COUNT ? Generations.NONE : generation;
    RecordSealer sealer = new RecordSealer(index);
    List<LogRecord> records = new ArrayList<>();
    files.stream()
        .filter(file -> !forgottenMoves.isPublished(file) && !isWithdrawnMove(file, deletedPaths))
        .forEach(file ->
            sealer
                .sealUnpublishedMove(file, getDroppedDots(file, deletedPaths))
                .ifPresent(records::add));
    for (FileId id : orphanIds) {
      FileState file = index.findFile(id);
      if (file != null && file.isOrphan()) {
        records.add(sealer.sealCollection(file, context.environment().clock().getWallMillis()));
      }
    }
    orphanIds.clear();
    if (records.isEmpty() && files.isEmpty() && index.getCount(Counter.UNPUBLISHED_MOVES) > 0) {
      context.getScheduler().scheduleTask(HELD_MOVE_POLL_INTERVAL, () -> finishSegment(files));
      return CompletableFuture.completedFuture(null);
    } else if (records.isEmpty()) {
      finishSegment(files);
      return CompletableFuture.completedFuture(null);
    }
    return FolderContext.recoverFromFailure(
        context
            .log()
            .prepareSegment(
                lane, index.getKnowledge(), records, List.of(), findContentHolders(files))
            .thenAccept(prepared -> {
              index.mergeSegment(prepared.segment(), _ -> {});
              failureCount = 0;
              // In the commit's transaction, or a restart would publish the moves again.
              finishSegment(files);
              state.outbox().addCommit(prepared, List.of());
            }),
        error -> {
          state.outbox().setLastFailure(error);
          context
              .getScheduler()
              .scheduleTask(Backoff.getDelay(failureCount++), () -> finishSegment(List.of()));
        });
  }

  /**
   * Returns the moved versions whose file is now deleted, or replaced by a resolution or a
   * directory.
   */
  private DotSet getDroppedDots(FileState file, Set<String> deletedPaths) {
    Entry entry = index.getEntry(file.getPath());
    LocalFile main = entry.getMain();
    LocalFile removed = state.getQueuedDeletes().findRemovedFile(entry.path(), file);
    if (removed != null) {
      return getMovedDots(file).computeDifference(getKeptDots(entry, removed));
    } else if (main == null || main.version() == null) {
      return DotSet.EMPTY;
    } else if (main.isDeleteSettled()) {
      return getMovedDots(file).computeDifference(getKeptDots(entry, main));
    } else if (deletedPaths.contains(entry.path())
        && (main.isRemoved()
            || context.filter().classifyEntry(entry) == PathFilter.Verdict.IGNORED)) {
      return main.base();
    } else if (main.isUnpublished()) {
      return main.base().computeDifference(DotSet.of(main.version().dot()));
    }
    DotSet moved = getMovedDots(file);
    return main.isDirectory() && main.version().author().equals(context.deviceName())
        ? moved.computeDifference(new MergedMoves(index).getShownDots(entry.path()))
        : DotSet.EMPTY;
  }

  /**
   * Returns the versions of the unchanged conflict copies that the delete of {@code removed} has
   * left. A copy that was installed later may repeat one that the user had changed.
   */
  private DotSet getKeptDots(Entry owner, LocalFile removed) {
    return owner.copyPaths().stream()
        .filter(path -> state.spool().listPredecessors(path).isEmpty())
        .map(path -> Objects.requireNonNull(index.getEntry(path).local()))
        .filter(copy -> copy.isConflictCopy() && !copy.hasChosenBase())
        .filter(copy ->
            TimeUnit.NANOSECONDS.toMillis(copy.snapshot().stat().getLastChangeNanos())
                <= removed.removedMillis())
        .map(LocalFile::base)
        .reduce(DotSet.EMPTY, DotSet::computeUnion)
        .computeDifference(removed.base());
  }

  /** A file that was moved again during the commit keeps its newer unpublished location. */
  private void finishSegment(List<FileState> sealed) {
    for (FileState file : sealed) {
      FileState current = index.findFile(file.id());
      if (current != null
          && Objects.equals(current.findUnpublishedLocation(), file.findUnpublishedLocation())) {
        index.setUnpublishedLocation(file.id(), null, path -> requestInstall(path, generation));
        republishIfDeleted(file.getPath());
      }
    }
    forgottenMoves.clearIfUnused();
    if (!sealed.isEmpty()) {
      // A wait must not depend on the moves that keep following it.
      setGeneration(Math.min(remainingGeneration, context.getGeneration()));
    }
    isRunning = false;
    resumePublishing(context.getGeneration());
  }

  /** The path's task would do the same, but after the end of a wait for the move. */
  private void republishIfDeleted(String path) {
    FileState deleted =
        index.getEntry(path).hasOrphan() ? new MergedMoves(index).findFileToRepublish(path) : null;
    if (deleted != null && !state.table().isSwapping(path) && !index.hasPendingDots(deleted)) {
      state.republishFile(path, Lane.BULK, generation);
    }
  }

  /** A device that reaches only the holders of a renamed file then finds it under its new name. */
  private static ServerSet findContentHolders(List<FileState> files) {
    return files.stream()
        .flatMap(file -> file.versions().stream())
        .filter(version -> version.item() instanceof Item.File)
        .map(Version::holders)
        .findFirst()
        .orElse(ServerSet.EMPTY);
  }

  /** Includes the versions of the conflict copies beside the moved file. */
  private static DotSet getMovedDots(FileState file) {
    return FileState.getMove(Objects.requireNonNull(file.findUnpublishedLocation())).shownDots();
  }
}
