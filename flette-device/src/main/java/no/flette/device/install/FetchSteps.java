package no.flette.device.install;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import no.flette.core.Content;
import no.flette.core.Item;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.reconcile.Operation;
import no.flette.device.reconcile.Outcome;
import no.flette.device.reconcile.Step;
import no.flette.device.reconcile.WaitCondition;
import no.flette.device.task.PathTable;
import no.flette.device.task.PathTask;
import no.flette.device.transfer.FileStager;
import no.flette.device.transfer.TransferQueue;
import no.flette.device.transfer.TransferSlots;
import no.flette.device.work.FolderContext;
import no.flette.device.work.SaveTrace;
import no.flette.grid.Priority;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Workers;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/** Runs {@link Step.Fetch}: stages an operation's content in the private area, and syncs it. */
public final class FetchSteps {
  /** That of the timestamps of a kernel with HZ=100. */
  private static final Duration MAX_CLOCK_TICK = Duration.ofMillis(11);

  private record Fetch(PathTask task, FileStager.Result result) {}

  private final FolderContext context;
  private final FolderIndex index;
  private final PathTable table;
  private final TransferQueue<PathTask> downloads;
  private final LaneBatches<Fetch> syncs;
  private final PostponedDownloads postponed;

  public FetchSteps(FolderContext context, PathTable table, TransferSlots slots) {
    this.context = context;
    this.index = context.index();
    this.table = table;
    this.postponed = new PostponedDownloads(context);
    this.downloads = slots.createQueue(this::downloadBatch);

    // A bulk sync covers the whole file system, so few large ones are the cheapest.
    this.syncs = new LaneBatches<>(context.getScheduler(), 2, 8192, this::syncBatch);
  }

  public void fetchContent(PathTask task, Operation operation, InstallView view) {
    discardStaged(task);
    task.install.fetched = operation;
    // A version that was staged for an open document becomes its incoming copy.
    PathTask donor =
        view.findRelative(relative ->
                relative.status != PathTask.Status.SWAPPING
                    && relative.install.staged != null
                    && relative.install.hasContentOf(operation))
            .map(table::findTask)
            .orElse(null);
    if (donor != null) {
      task.install.staged = donor.install.staged;
      donor.install.staged = null;
      donor.install.fetched = null;
    } else {
      task.install.staged = postponed.takeDownload(task.path, operation.getVersion().dot());
    }
    if (task.install.staged != null) {
      table.wakeTask(task);
      return;
    }
    long size = operation.getVersion().item().getFileSize();
    task.install.hasLargeDownload = size > Content.MAX_CHUNK_BYTES;
    downloads.addElement(task, Priority.of(task.lane, size), size);
    table.startWait(task, new Step.Wait(WaitCondition.DOWNLOAD));
    SaveTrace.PLANNED.recordStage(context, task.path);
  }

  /** Withdraws the task's download if it has not started. */
  public void withdrawFetch(PathTask task) {
    if (task.install.isFetching() && !task.install.isDownloading) {
      downloads.removeElement(task);
      task.install.fetched = null;
    }
  }

  /** Keeps what was fetched for a task that is left to a later sweep. */
  public void postponeContent(PathTask task) {
    if (task.install.staged != null && task.install.fetched != null) {
      postponed.addDownload(
          task.path, task.install.fetched.getVersion().dot(), task.install.staged);
      task.install.staged = null;
    }
  }

  /** Drops what was fetched for a task that ends. */
  public void discardContent(PathTask task) {
    discardStaged(task);
    task.install.isDownloading = false;
    context.transfers().getStager().forgetDownload(task.path);
  }

  private void discardStaged(PathTask task) {
    if (task.install.staged != null) {
      context.discardAfterSync(List.of(task.install.staged.privatePath()));
      task.install.staged = null;
    }
  }

  private CompletableFuture<Void> downloadBatch(Priority priority, List<PathTask> tasks) {
    List<FileStager.Request> requests = new ArrayList<>(tasks.size());
    for (PathTask task : tasks) {
      task.install.isDownloading = true;
      Version version = Objects.requireNonNull(task.install.fetched).getVersion();
      requests.add(
          FileStager.Request.ofVersion(
              context.index(), task.path, version, findSource(task, version.item())));
    }
    return context
        .transfers()
        .getStager()
        .stageBatch(priority, requests)
        .thenAccept(results -> {
          for (int position = 0; position < tasks.size(); position++) {
            Fetch fetch = new Fetch(tasks.get(position), results.get(position));
            if (fetch.result() instanceof FileStager.Staged) {
              syncs.addValue(fetch.task().lane, fetch);
            } else {
              finishFetch(fetch.task(), fetch.result());
            }
          }
        });
  }

  /** Returns a local file with the same content or, failing that, the file being replaced. */
  private FileStager.@Nullable LocalSource findSource(PathTask task, Item item) {
    if (task.install.failureCount > 1 && task.install.hasFailed(Outcome.Kind.FAILED)) {
      return null; // The source may be what fails.
    }
    String ownerPath = Objects.requireNonNullElse(task.install.ownerPath, task.path);
    List<String> paths = new ArrayList<>(index.getEntry(ownerPath).copyPaths());
    paths.addFirst(ownerPath);
    for (String movedPath : index.listSourcePaths(index.getEntry(ownerPath))) {
      paths.add(movedPath);
      paths.addAll(index.getEntry(movedPath).copyPaths());
    }
    if (task.install.contentSourcePath != null) {
      paths.add(task.install.contentSourcePath);
    }
    FileStager.LocalSource source = null;
    for (String path : paths) {
      LocalFile file = index.getEntry(path).local();
      if (file != null
          && file.version() != null
          && !file.version().dot().isProvisional()
          && file.snapshot().isFile()
          && (source == null || file.snapshot().hasContentOf(item))) {
        source = new FileStager.LocalSource(index.getDiskPath(path), file.version());
      }
    }
    return source;
  }

  /** A save syncs files and directories in parallel. A bulk batch can become one syncfs. */
  private CompletableFuture<Void> syncBatch(Lane lane, List<Fetch> batch) {
    List<String> files =
        batch.stream().map(fetch -> ((FileStager.Staged) fetch.result()).privatePath()).toList();
    List<String> directories = files.stream().map(PathKeys::getParent).distinct().toList();
    List<Workers.Action> syncs = new ArrayList<>();
    for (List<String> paths :
        lane == Lane.INTERACTIVE
            ? List.of(files, directories)
            : List.of(Stream.concat(files.stream(), directories.stream()).toList())) {
      syncs.add(() -> context.getFileSystem().syncPaths(paths));
    }
    // Recovery takes a new path as installed if its staged file is gone, as it is after a rollback.
    if (batch.stream()
        .anyMatch(fetch -> context.index().getEntry(fetch.task().path).local() == null)) {
      syncs.add(() -> countStagedFiles(files));
    }
    return FolderContext.recoverFromFailure(
        Futures.awaitAll(
                syncs.stream()
                    .map(sync -> Workers.runAction(context.getScheduler(), lane, sync))
                    .toList())
            .thenRun(() -> batch.forEach(fetch -> finishFetch(fetch.task(), fetch.result()))),
        error -> {
          // After a failed fsync the page cache no longer tells what is on disk.
          context.discardFiles(files);
          batch.forEach(fetch ->
              finishFetch(
                  fetch.task(), new FileStager.Failed(FileStager.Cause.FILE_SYSTEM, error)));
        });
  }

  /** Blocking. The count shows no rollback that precedes it, so the files are checked after it. */
  private void countStagedFiles(List<String> stagedPaths) throws IOException {
    context.workingCopy().syncChanges(List.of());
    for (String path : stagedPaths) {
      if (context.getFileSystem().statPath(path) == null) {
        throw new NoSuchFileException(path);
      }
    }
  }

  private void finishFetch(PathTask task, FileStager.Result result) {
    // A directory that is created in the same clock tick can get the inode and the birth time.
    if (result instanceof FileStager.Staged(_, _, FileStat stat)
        && stat != null
        && stat.generation() != 0
        && context.workingCopy().isRecent(stat, MAX_CLOCK_TICK)) {
      context.getScheduler().scheduleTask(MAX_CLOCK_TICK, () -> recordFetch(task, result));
    } else {
      recordFetch(task, result);
    }
  }

  private void recordFetch(PathTask task, FileStager.Result result) {
    boolean hasEnded = !task.install.isDownloading;
    task.install.isDownloading = false;
    switch (result) {
      case FileStager.Staged staged -> task.install.staged = staged;
      case FileStager.Failed(FileStager.Cause cause, IOException error) -> {
        Outcome.Kind kind =
            switch (cause) {
              case UNAVAILABLE -> Outcome.Kind.UNAVAILABLE;
              case NO_SPACE -> Outcome.Kind.NO_SPACE;
              case FILE_SYSTEM -> Outcome.Kind.FAILED;
            };
        task.install.fetched = null;
        task.install.recordOutcome(Outcome.of(kind, error), context.getScheduler());
      }
    }
    if (hasEnded) {
      discardStaged(task);
    } else {
      SaveTrace.STAGED.recordStage(context, task.path);
      table.wakeTask(task);
      table.wakeDependents(task.path);
    }
  }
}
