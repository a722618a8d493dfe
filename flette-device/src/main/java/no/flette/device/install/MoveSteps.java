package no.flette.device.install;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import no.flette.core.PathView;
import no.flette.device.documents.LoadedDocuments;
import no.flette.device.documents.OpenDocuments;
import no.flette.device.documents.RetainedFiles;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.local.MoveJournal;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.reconcile.Step;
import no.flette.device.reconcile.WaitCondition;
import no.flette.device.task.PathTable;
import no.flette.device.task.PathTask;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.device.work.ScanQueue;
import no.flette.device.work.Slices;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link Step.Move} in batches. A move is journaled before it starts, so that its source is
 * never taken for a delete after a crash.
 */
public final class MoveSteps {
  private static final int CONCURRENT_BATCH_COUNT = 2;
  private static final int MAX_BATCH_SIZE = 1024;

  private record Move(PathTask source, PathTask target) {
    MoveJournal.Move toJournalRow() {
      return new MoveJournal.Move(source.path, target.path);
    }
  }

  private final ScanQueue scans;
  private final RetainedFiles retainedFiles;
  private final LoadedDocuments loadedDocuments;
  private final FolderContext context;
  private final FolderIndex index;
  private final PathTable table;
  private final LaneBatches<Move> batches;

  public MoveSteps(
      FolderContext context,
      PathTable table,
      ScanQueue scans,
      RetainedFiles retainedFiles,
      LoadedDocuments loadedDocuments) {
    this.scans = scans;
    this.retainedFiles = retainedFiles;
    this.loadedDocuments = loadedDocuments;
    this.context = context;
    this.index = context.index();
    this.table = table;
    this.batches =
        new LaneBatches<>(
            context.getScheduler(), CONCURRENT_BATCH_COUNT, MAX_BATCH_SIZE, this::runBatch);
  }

  public void startMove(PathTask target, String sourcePath) {
    Move move = reservePaths(table.requestPrerequisite(sourcePath, target), target);
    index.getMoves().fileMoves().addMove(move.toJournalRow());
    loadedDocuments.beginMove(sourcePath, target.path);
    batches.addValue(target.lane, move);
  }

  public void detachDirectory(PathTask task) {
    table.setRow(task, Objects.requireNonNull(index.getEntry(task.path).local()).withoutVersion());
    table.wakeTask(task);
  }

  public void wakeAfterProjection(PathTask task) {
    context
        .getScheduler()
        .observeFuture(
            index.awaitProjection(),
            _ -> {
              if (task.isWaitingFor(WaitCondition.PROJECTION)) {
                table.wakeTask(task);
              }
            });
  }

  /** Reserves the paths of the previous run's moves, and finds out what became of them. */
  public void recoverMoves() {
    List<Move> moves = new ArrayList<>();
    for (MoveJournal.Move row : index.getMoves().fileMoves().listMoves()) {
      PathTask source = table.requestInstall(row.sourcePath(), Lane.BULK, Generations.OLDEST);
      PathTask target = table.requestInstall(row.targetPath(), Lane.BULK, Generations.OLDEST);
      source.rescanGeneration = Generations.OLDEST;
      target.rescanGeneration = Generations.OLDEST;
      moves.add(reservePaths(source, target));
    }
    if (!moves.isEmpty()) {
      context.getScheduler().observeFuture(executeMoves(Lane.BULK, moves, true), _ -> {});
    }
  }

  private Move reservePaths(PathTask source, PathTask target) {
    for (PathTask task : List.of(source, target)) {
      table.endWait(task);
      table.startStep(task, PathTask.Status.SWAPPING);
    }
    return new Move(source, target);
  }

  private CompletableFuture<Void> runBatch(Lane lane, List<Move> moves) {
    return index
        .getTransactions()
        .syncStore(lane)
        .thenCompose(_ -> executeMoves(lane, moves, false));
  }

  private CompletableFuture<Void> executeMoves(Lane lane, List<Move> moves, boolean isRecovery) {
    List<MoveExecutor.Request> requests =
        moves.stream()
            .map(move ->
                new MoveExecutor.Request(
                    index.getDiskPath(move.source().path),
                    index.getDiskPath(move.target().path),
                    getRow(move).snapshot()))
            .toList();
    MoveExecutor executor =
        new MoveExecutor(
            context.workingCopy(),
            new OpenDocuments(context.getFileSystem(), context.filter(), context.lockNames()),
            loadedDocuments.getUnreadVersions());
    return context
        .retryOnWorker(
            lane,
            retryCount ->
                () -> {
                  requests.forEach(
                      request -> loadedDocuments.watchDocument(request.targetDiskPath()));
                  return executor.executeMoves(requests, isRecovery || retryCount > 0);
                })
        .thenCompose(results -> {
          CompletableFuture<Void> done = new CompletableFuture<>();
          Iterator<Optional<Snapshot>> remaining = results.iterator();
          Slices.runLoop(
              context.environment(),
              lane,
              new ArrayDeque<>(moves),
              move -> recordResult(move, remaining.next().orElse(null)),
              () -> {
                // After a power loss, a file that its user has moved back would look unmoved.
                context.syncIndex(Lane.BULK, () -> {});
                done.complete(null);
              });
          return done;
        });
  }

  private void recordResult(Move move, @Nullable Snapshot moved) {
    PathTask source = move.source();
    PathTask target = move.target();
    index.getMoves().fileMoves().removeMove(move.toJournalRow());
    loadedDocuments.endMove(source.path, target.path, moved != null);
    target.install.hasMoveFailed = moved == null;
    if (moved != null) {
      LocalFile row = getRow(move);
      PathView view = row.view().followMove(index.getEntry(target.path).view());
      LocalFile file = row.withView(view, row.version()).withSnapshot(moved).withDiskName(null);
      table.setRow(source, null);
      table.setRow(target, file);
      transferCopies(source.path, target.path);
      retainedFiles.movePaths(source.path, path -> path.equals(source.path) ? target.path : path);
      if (moved.isRacy()) {
        scans.scanAfterTick(target.path, target.lane, moved);
      }
    } else {
      // The user may have deleted the file, which then must not be downloaded.
      table.requireChange(source, context.getGeneration());
    }
    for (PathTask task : List.of(source, target)) {
      table.repeatScan(task);
      table.finishStep(task);
    }
  }

  /** A change of a conflict copy remains a choice of the main file that its user saw beside it. */
  private void transferCopies(String sourcePath, String targetPath) {
    PathView targetView = index.getEntry(targetPath).view();
    for (String path : index.getEntry(sourcePath).copyPaths()) {
      LocalFile copy = Objects.requireNonNull(index.getEntry(path).local());
      boolean staysAtSource =
          copy.listNodes().stream()
              .anyMatch(node -> index.getEntry(sourcePath).view().findNode(node) != null);
      if (copy.isConflictCopy() && !staysAtSource && !table.isSwapping(path)) {
        table.setRow(
            path,
            copy.withCopy(new LocalFile.Copy(targetPath, false))
                .withView(copy.view().followMove(targetView), copy.version()));
      }
    }
  }

  private LocalFile getRow(Move move) {
    return Objects.requireNonNull(index.getEntry(move.source().path).local());
  }
}
