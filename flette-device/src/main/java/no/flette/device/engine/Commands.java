package no.flette.device.engine;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import no.flette.core.CopyNames;
import no.flette.core.FileId;
import no.flette.core.NodeState;
import no.flette.core.PathKeys;
import no.flette.core.PathView;
import no.flette.core.Permissions;
import no.flette.core.Projection;
import no.flette.core.Version;
import no.flette.device.capture.CaptureSteps;
import no.flette.device.capture.RestoreRemovals;
import no.flette.device.documents.OpenDocuments;
import no.flette.device.filter.OsMetadata;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.RowCapture;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.queue.OperationQueue;
import no.flette.device.rebuild.Rebuild;
import no.flette.device.reconcile.DiskState;
import no.flette.device.reconcile.Operation;
import no.flette.device.reconcile.Outcome;
import no.flette.device.reconcile.RebuildPhase;
import no.flette.device.task.InstallProgress;
import no.flette.device.task.LocalRows;
import no.flette.device.task.PathTable;
import no.flette.device.task.PathTask;
import no.flette.device.task.Suspensions;
import no.flette.device.work.FolderContext;
import no.flette.device.work.ScanQueue;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Workers;
import no.flette.platform.fs.DirectoryEntry;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/** Applies a user's choices to the working copy. Their results are then published as edits. */
public final class Commands {
  private final ScanQueue scans;
  private final LocalRows localRows;
  private final OperationQueue queue;
  private final CaptureSteps captures;
  private final Suspensions suspensions;
  private final RestoreRemovals restoreRemovals;
  private final Rebuild rebuild;
  private final FolderContext context;
  private final PathTable table;
  private long releaseCount;

  Commands(
      FolderContext context,
      PathTable table,
      ScanQueue scans,
      LocalRows localRows,
      OperationQueue queue,
      CaptureSteps captures,
      Suspensions suspensions,
      RestoreRemovals restoreRemovals,
      Rebuild rebuild) {
    this.scans = scans;
    this.localRows = localRows;
    this.queue = queue;
    this.captures = captures;
    this.suspensions = suspensions;
    this.restoreRemovals = restoreRemovals;
    this.rebuild = rebuild;
    this.context = context;
    this.table = table;
  }

  /** {@code fetchPath} downloads an entry of a folder with files on demand. */
  public Restorations createRestorations(Function<String, CompletableFuture<Void>> fetchPath) {
    return new Restorations(context, table, localRows, restoreRemovals, this, fetchPath, false);
  }

  /** Queues a COLLECT for each of {@code nodes}, which no path shows. */
  public void collectNodes(List<NodeState> nodes) {
    RowCapture action =
        captures.beginAction(context.environment().clock().getWallMillis(), _ -> false);
    nodes.forEach(action.getCapture()::collectNode);
    captures.commitAction(action, Lane.BULK, context.getGeneration());
  }

  /** See {@code DeviceApi.discardChanges}. */
  public CompletableFuture<ChangeDiscarder.Result> discardChanges(String root) {
    return new ChangeDiscarder(context, table, scans, queue, suspensions).discardChanges(root);
  }

  /**
   * See {@code DeviceApi.resolveConflict}.
   *
   * @param versionId the version that {@code keepPath} must have; null for whatever it has
   */
  public CompletableFuture<Void> resolveConflict(
      String path, String keepPath, @Nullable String versionId, boolean isDryRun)
      throws IOException {
    if (context.index().isProjecting(path)) {
      throw new IOException(
          "a directory above %s is being moved; try again in a moment".formatted(path));
    }
    Entry entry = context.index().getEntry(path);

    Version expected =
        versionId == null
            ? null
            : entry.getLive().stream()
                .filter(version -> version.dot().toString().equals(versionId))
                .findFirst()
                .orElseThrow(() ->
                    new IOException("%s no longer has that version; choose again".formatted(path)));
    PathFilter.Verdict verdict = context.filter().classifyEntry(entry);
    if (entry.isConflict() && entry.copyPaths().isEmpty() && verdict != PathFilter.Verdict.SYNCED) {
      return resolveUnsyncedConflict(entry, keepPath, isDryRun);
    }
    Resolution resolution = Resolution.createResolution(context.index(), path, keepPath);
    if (verdict == PathFilter.Verdict.IGNORED) {
      throw new IOException(
          path
              + " is ignored, so no choice would be published; remove its rule from "
              + PathFilter.IGNORE_FILE_PATH
              + " first");
    }
    if (versionId != null
        && !entry.getLive().stream()
            .map(Version::dot)
            .allMatch(resolution.shown().getVersionDots()::containsDot)) {
      throw new IOException(
          "a version of " + path + " is not downloaded yet; try again when it is");
    }
    String diskPath = context.index().getDiskPath(keepPath);
    Snapshot indexed = resolution.kept().snapshot();
    boolean needsHash = expected != null || resolution.kept().copy() != null;
    return context
        .getScheduler()
        .offloadWork(Lane.INTERACTIVE, () -> readKeptFile(diskPath, indexed, needsHash))
        .thenCompose(current -> {
          try {
            Resolution latest = Resolution.createResolution(context.index(), path, keepPath);
            PathView shown = resolution.shown().mapDots(queue::resolveDot);
            if (!shown.getVersionDots().equals(latest.shown().getVersionDots())) {
              throw new IOException(path + " changed; list the conflict again");
            }
            latest.verifyKeptFile(path, keepPath, current.orElse(null), expected);
            return applyResolution(path, latest, isDryRun);
          } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
          }
        });
  }

  /** Blocking. The index can be behind the disk, by any time while nothing is published. */
  private Optional<Snapshot> readKeptFile(String diskPath, Snapshot indexed, boolean needsHash)
      throws IOException {
    context.workingCopy().verifyRoot();
    FileStat stat = context.getFileSystem().statPath(diskPath);
    return stat != null && (!needsHash || indexed.isCurrent(stat))
        ? Optional.of(new Snapshot(stat, indexed.hash(), false))
        : Optional.ofNullable(context.workingCopy().takeSnapshot(diskPath));
  }

  private CompletableFuture<Void> applyResolution(
      String path, Resolution resolution, boolean isDryRun) throws IOException {
    LocalFile main = Objects.requireNonNull(context.index().getEntry(path).getMain());
    if (suspensions.containsPath(path)) {
      throw new IOException(path + " is being renamed; try again in a few seconds");
    } else if (main.isWithheld() && resolution.kept().copy() != null) {
      throw new IOException(
          path
              + " is withheld, and exists only on this device; publish or discard it with 'flette folder withheld' first");
    }
    PathTask task = table.findTask(path);
    CompletableFuture<Outcome> outcome;
    if (task != null && task.install.command != null) {
      throw new IOException("another resolution of " + path + " is in progress");
    } else if (resolution.kept().copy() == null && !table.isSwapping(path)) {
      if (!isDryRun) {
        table.setRow(
            table.requestRead(path, Lane.INTERACTIVE, context.getGeneration()),
            main.markUnpublished(resolution.shown()));
      }
      outcome = CompletableFuture.completedFuture(Outcome.of(Outcome.Kind.APPLIED));
    } else if (main.isUnpublished() || isModified(path)) {
      throw new IOException(
          path
              + " has a change that is not published yet; keep that file, or wait until it is published");
    } else if (isDryRun) {
      outcome = predictReplacement(path, main);
    } else {
      outcome =
          runOperation(
              new Operation(
                  path,
                  main,
                  new Operation.Target(
                      null, resolution.shown(), resolution.kept().version(), true)),
              Lane.INTERACTIVE);
    }
    return outcome.thenCompose(result ->
        switch (result.kind()) {
          case APPLIED -> context.index().getTransactions().syncStore(Lane.INTERACTIVE);
          case OPEN -> createFailure(path + " is open in an application; close it first");
          case CHANGED, OBSOLETE -> createFailure(path + " changed; list the conflict again");
          default -> createFailure(result.reason());
        });
  }

  /** Returns the hold that a swap of {@code main} would meet now, or else {@code APPLIED}. */
  private CompletableFuture<Outcome> predictReplacement(String path, LocalFile main) {
    String diskPath = context.index().getDiskPath(path);
    OpenDocuments documents =
        new OpenDocuments(context.getFileSystem(), context.filter(), context.lockNames());
    return context
        .getScheduler()
        .offloadWork(
            Lane.INTERACTIVE,
            () ->
                (main.snapshot().isFile()
                        ? documents.findHold(diskPath)
                        : Optional.<Outcome>empty())
                    .orElse(Outcome.of(Outcome.Kind.APPLIED)));
  }

  /** Returns the number of calls of {@link #releaseWithheldFiles}. */
  public long getReleaseCount() {
    return releaseCount;
  }

  /** See {@code DeviceApi.releaseWithheldFiles}. */
  public CompletableFuture<Void> releaseWithheldFiles(List<String> paths, boolean isPublished) {
    releaseCount++;
    List<CompletableFuture<Void>> removals = new ArrayList<>();
    for (String path : paths) {
      LocalFile file = context.index().getEntry(path).local();
      if (file != null && file.isWithheld() && isPublished) {
        table.setRow(
            table.requestRead(path, Lane.BULK, context.getGeneration()),
            file.markUnpublished(PathView.EMPTY));
      } else if (file != null && file.isWithheld()) {
        removals.add(
            runOperation(new Operation(path, file, null), Lane.BULK)
                .thenCompose(outcome ->
                    outcome.kind() == Outcome.Kind.APPLIED
                        ? CompletableFuture.completedFuture(null)
                        : createFailure(
                            "cannot discard " + path + ": " + outcome.describeFailure())));
      }
    }
    return Futures.awaitAll(removals)
        .thenCompose(_ -> context.index().getTransactions().syncStore(Lane.INTERACTIVE));
  }

  /** Makes one attempt at {@code operation}, in place of what the path's plan has. */
  CompletableFuture<Outcome> runOperation(Operation operation, Lane lane) {
    InstallProgress install =
        table.requestInstall(operation.path(), lane, context.getGeneration()).install;
    install.failure = null;
    install.command = new InstallProgress.Command(operation, new CompletableFuture<>());
    return install.command.result();
  }

  /**
   * Publishes a directory that is made from {@code sources}, to be installed like a colleague's. So
   * it gets their local rights and pins on every device. An existing directory gains that node.
   */
  void deriveDirectory(String path, List<FileId> sources, Lane lane) {
    RowCapture action =
        captures.beginAction(context.environment().clock().getWallMillis(), _ -> false);
    action.getTree().overrideView(path, PathView.EMPTY);
    action.getCapture().createDirectory(path, Permissions.DEFAULT, sources);
    captures.commitAction(action, lane, context.getGeneration());
    table.requestInstall(path, lane, context.getGeneration());
  }

  /** Makes a directory owner-only as its user would. */
  CompletableFuture<Void> restrictDirectory(String path, Lane lane) {
    String diskPath = context.index().getDiskPath(path);
    return Workers.runAction(
            context.getScheduler(),
            lane,
            () -> {
              context.workingCopy().verifyRoot();
              context
                  .getFileSystem()
                  .setPermissions(diskPath, Permissions.of(Permissions.OWNER_ONLY));
              context.getFileSystem().syncPaths(List.of(diskPath));
            })
        .thenRun(() -> scans.scanPath(path, lane, context.getGeneration()));
  }

  /** Renames an entry as its user would. Fails if {@code targetPath} exists. */
  CompletableFuture<Void> renamePath(String path, String targetPath, Lane lane) {
    String source = context.index().getDiskPath(path);
    String target = context.index().getDiskPath(targetPath);
    return Workers.runAction(
            context.getScheduler(),
            lane,
            () -> {
              context.workingCopy().verifyRoot();
              context.getFileSystem().renamePath(source, target);
            })
        .thenRun(() -> {
          scans.scanPath(path, lane, context.getGeneration());
          scans.scanPath(targetPath, lane, context.getGeneration());
        });
  }

  /** Removes a directory as its user would. Fails unless it is empty, so no file can be lost. */
  CompletableFuture<Void> removeDirectory(String path, Lane lane) {
    String diskPath = context.index().getDiskPath(path);
    PathFilter filter = context.filter();
    return Workers.runAction(
            context.getScheduler(),
            lane,
            () -> {
              context.workingCopy().verifyRoot();
              OsMetadata.deleteDirectory(context.getFileSystem(), filter, diskPath);
            })
        .thenRun(() -> scans.scanPath(path, lane, context.getGeneration()));
  }

  /** Ends the task's command if the path is no longer what the user chose to replace. */
  void endIfObsolete(PathTask task, Entry entry) {
    InstallProgress.Command command = task.install.command;
    if (command == null || task.status == PathTask.Status.SWAPPING) {
      return;
    }
    Outcome.Kind kind = null;
    if (task.change != null && task.change.getState() instanceof DiskState.OpenForWriting) {
      kind = Outcome.Kind.OPEN;
    } else if (isModified(task.path) || (task.change != null && task.change.failureCount > 0)) {
      kind = Outcome.Kind.CHANGED;
    } else if (!command.operation().expectsBaseOf(entry.local())
        || !localRows.isUsableDirectory(PathKeys.getParent(task.path))) {
      kind = Outcome.Kind.OBSOLETE;
    }
    if (kind != null) {
      task.install.recordOutcome(Outcome.of(kind), context.getScheduler());
    }
  }

  /**
   * Blocking. Returns whether {@code diskDirectory} has the normalized {@code relativePath} in any
   * spelling. The index knows the spelling only of a path with a row.
   */
  private boolean hasDiskEntry(String diskDirectory, String relativePath) throws IOException {
    String[] names = relativePath.split("/", 2);
    for (DirectoryEntry entry : context.getFileSystem().listDirectory(diskDirectory)) {
      FileStat stat = entry.stat();
      if (PathKeys.normalizePath(entry.name()).equals(names[0])
          && (names.length == 1
              || stat == null
              || (stat.type() == FileStat.Type.DIRECTORY
                  && hasDiskEntry(PathKeys.joinPath(diskDirectory, entry.name()), names[1])))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Blocking. {@code keepPath} is the name that the version would have if the device synced the
   * path.
   */
  private CompletableFuture<Void> resolveUnsyncedConflict(
      Entry entry, String keepPath, boolean isDryRun) throws IOException {
    String path = entry.path();
    if (entry.local() != null || rebuild.scope().getPhase(path) != RebuildPhase.DONE) {
      // The user may be choosing among files on disk, which need not show the live versions.
      throw new IOException(
          path
              + " is not synced on this device, and has not been compared with the grid;"
              + " sync it, or resolve the conflict on another device");
    } else if (context.getFileSystem().statPath(context.index().getDiskPath(keepPath)) != null
        || hasDiskEntry("", keepPath)) {
      throw new IOException(
          keepPath
              + " on this device is no published version; close it or remove its ignore rule,"
              + " and try again when it is published");
    }
    Optional<String> problem = context.log().findWriteProblem();
    if (problem.isPresent()) {
      throw new IOException(
          "%s is not on this device, so it can be resolved only while saving works: %s"
              .formatted(path, problem.get()));
    }
    Projection projection =
        Projection.projectVersions(entry.getLive(), context.deviceName(), entry.childCount() > 0);
    Version kept = projection.main() == null ? null : projection.main().version();
    if (!keepPath.equals(path)) {
      if (projection.isDirectory()) {
        throw new IOException(
            path + " is a directory; sync it, and rename the file or delete the directory");
      }
      kept =
          entry.getLive().stream()
              .filter(version -> CopyNames.getConflictPath(path, version).equals(keepPath))
              .findFirst()
              .orElseThrow(() ->
                  new IOException(
                      "%s is not a version of %s; 'flette conflicts' lists them"
                          .formatted(keepPath, path)));
    }
    if (isDryRun) {
      return CompletableFuture.completedFuture(null);
    }
    captures.captureUnsyncedChoice(entry, kept);
    return context.index().getTransactions().syncStore(Lane.INTERACTIVE);
  }

  private boolean isModified(String path) {
    PathTask task = table.findTask(path);
    return task != null && task.change != null && task.change.isModified;
  }

  private static CompletableFuture<Void> createFailure(String reason) {
    return CompletableFuture.failedFuture(new IOException(reason));
  }
}
