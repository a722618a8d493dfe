package no.flette.device.install;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import no.flette.device.index.Snapshot;
import no.flette.device.transfer.FileStager;
import no.flette.device.transfer.TransferQueue;
import no.flette.device.transfer.TransferSlots;
import no.flette.device.work.FolderContext;
import no.flette.device.work.SaveTrace;
import no.flette.grid.Priority;

/** Passes jobs through the download queue and the {@link FileStager}. */
final class Stager {
  private final FolderContext context;
  private final Consumer<InstallJob> onStaged;
  private final TransferQueue<InstallJob> queue;

  Stager(FolderContext context, TransferSlots slots, Consumer<InstallJob> onStaged) {
    this.context = context;
    this.onStaged = onStaged;
    this.queue = slots.createQueue(this::stageBatch);
  }

  void addJob(InstallJob job) {
    queue.addElement(job, Priority.of(job.lane, job.getSize()), job.getSize());
  }

  private CompletableFuture<Void> stageBatch(Priority priority, List<InstallJob> jobs) {
    List<FileStager.Request> requests =
        jobs.stream()
            .map(job -> new FileStager.Request(job.operation.path(), job.getVersion(), job.source))
            .toList();
    return context
        .transfers()
        .getStager()
        .stageBatch(priority, requests)
        .thenAccept(results -> {
          for (int index = 0; index < jobs.size(); index++) {
            finishStaging(jobs.get(index), results.get(index));
          }
        });
  }

  private void finishStaging(InstallJob job, FileStager.Result result) {
    switch (result) {
      case FileStager.Failed(FileStager.Cause cause, IOException error) ->
          job.finishJob(
              Outcome.of(
                  cause == FileStager.Cause.UNAVAILABLE
                      ? Outcome.Kind.UNAVAILABLE
                      : Outcome.Kind.FAILED,
                  error));
      case FileStager.Staged(String path, Snapshot snapshot) -> {
        job.staged = new InstallJob.StagedFile(path, job.getVersion().dot(), snapshot, true);
        SaveTrace.STAGED.recordStage(context, job.operation.path());
        onStaged.accept(job);
      }
    }
  }
}
