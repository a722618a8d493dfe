package no.flette.device.install;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import no.flette.core.Content;
import no.flette.core.Item;
import no.flette.device.index.Snapshot;
import no.flette.device.work.FolderContext;
import no.flette.device.work.SaveTrace;
import no.flette.device.work.TransferLimits;
import no.flette.grid.content.FolderContent;
import no.flette.platform.Lane;
import no.flette.platform.Workers;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileOperations;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import org.jspecify.annotations.Nullable;

/** Builds the new files in the private area, from local copies where possible. */
final class Stager {
  /** The disk space that a large file must leave free. */
  private static final long RESERVED_BYTES = 64 << 20;

  /** A job, its staging path, and its result so far. Owned by one thread at a time. */
  private static final class Slot {
    final InstallJob job;
    final String path;
    byte @Nullable [] bytes;
    @Nullable FileStat stat;
    @Nullable Outcome failure;

    Slot(InstallJob job, String path) {
      this.job = job;
      this.path = path;
    }

    boolean isPending() {
      return stat == null && failure == null;
    }
  }

  private final FolderContext context;
  private final FileSystem fileSystem;
  private final Consumer<InstallJob> onStaged;
  private final TransferLimits.TransferQueue<InstallJob> queue;

  Stager(FolderContext context, TransferLimits limits, Consumer<InstallJob> onStaged) {
    this.context = context;
    this.fileSystem = context.getFileSystem();
    this.onStaged = onStaged;
    this.queue = limits.createQueue(this::stageBatch);
  }

  void addJob(InstallJob job) {
    queue.addTransfer(job, job.lane, job.getSize());
  }

  private CompletableFuture<Void> stageBatch(Lane lane, List<InstallJob> jobs) {
    String directory = context.privateArea().chooseDirectory(lane);
    List<Slot> slots = new ArrayList<>(jobs.size());
    for (InstallJob job : jobs) {
      slots.add(new Slot(job, context.privateArea().allocatePath(directory)));
    }
    List<Slot> localSlots =
        slots.stream()
            .filter(slot -> slot.job.getSize() == 0 || hasIdenticalSource(slot.job))
            .toList();
    List<Slot> largeSlots =
        slots.stream().filter(slot -> slot.job.getSize() > Content.MAX_CHUNK_BYTES).toList();
    return runOnWorker(lane, largeSlots, this::requireSpace)
        .thenCompose(_ ->
            runOnWorker(
                lane, localSlots.stream().filter(Slot::isPending).toList(), this::stageLocally))
        .thenCompose(_ -> downloadSlots(lane, slots.stream().filter(Slot::isPending).toList()))
        .thenRun(() -> slots.forEach(this::finishSlot));
  }

  private static boolean hasIdenticalSource(InstallJob job) {
    return job.source != null
        && Snapshot.getHash(job.source.version().item())
            .equals(Snapshot.getHash(job.getVersion().item()));
  }

  private CompletableFuture<Void> downloadSlots(Lane lane, List<Slot> slots) {
    if (slots.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    if (slots.getFirst().job.getSize() > Content.MAX_CHUNK_BYTES) {
      return downloadLargeFile(lane, slots.getFirst());
    }
    List<CompletableFuture<byte[]>> downloads =
        context
            .content()
            .downloadBatch(lane, slots.stream().map(slot -> slot.job.getVersion()).toList());
    CompletableFuture<?>[] handled = new CompletableFuture<?>[slots.size()];
    for (int index = 0; index < handled.length; index++) {
      Slot slot = slots.get(index);
      handled[index] =
          FolderContext.recoverFromFailure(
              downloads.get(index).thenAccept(bytes -> slot.bytes = bytes),
              error -> slot.failure = Outcome.of(Outcome.Kind.UNAVAILABLE, error));
    }
    return CompletableFuture.allOf(handled)
        .thenCompose(_ ->
            runOnWorker(lane, slots.stream().filter(Slot::isPending).toList(), this::writeBytes));
  }

  private CompletableFuture<Void> downloadLargeFile(Lane lane, Slot slot) {
    InstallJob job = slot.job;
    CompletableFuture<FileStat> written =
        context.useFile(
            slot.path,
            FileSystem.OpenMode.CREATE_NEW,
            target ->
                downloadWithSource(job, target)
                    .thenCompose(_ ->
                        context
                            .getScheduler()
                            .offloadWork(
                                lane,
                                () -> {
                                  FileStat stat = setAttributes(target, job);
                                  // Synced here, so that the batch that swaps it in does not wait
                                  // for this much data.
                                  target.syncFile();
                                  return stat;
                                })));
    return FolderContext.recoverFromFailure(
        written.thenAccept(stat -> slot.stat = stat),
        error ->
            slot.failure =
                Outcome.of(
                    error instanceof FileSystemException
                        ? Outcome.Kind.FAILED
                        : Outcome.Kind.UNAVAILABLE,
                    error));
  }

  private CompletableFuture<Void> downloadWithSource(InstallJob job, FileHandle target) {
    InstallJob.LocalSource source = job.source;
    if (source == null) {
      return context.content().downloadFile(job.getVersion(), target, null);
    }
    return context.useFile(
        source.diskPath(),
        FileSystem.OpenMode.READ,
        file ->
            context
                .content()
                .downloadFile(
                    job.getVersion(), target, new FolderContent.LocalCopy(file, source.version())));
  }

  private interface Step {
    void run(Slot slot) throws IOException;
  }

  private CompletableFuture<Void> runOnWorker(Lane lane, List<Slot> slots, Step step) {
    if (slots.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return Workers.runAction(
        context.getScheduler(),
        lane,
        () -> {
          for (Slot slot : slots) {
            try {
              step.run(slot);
            } catch (IOException e) {
              slot.failure = Outcome.of(Outcome.Kind.FAILED, e);
            }
          }
        });
  }

  /** A file that cannot fit would fill the disk at each attempt, which also stops the index. */
  private void requireSpace(Slot slot) throws IOException {
    long neededBytes = slot.job.getSize() + RESERVED_BYTES;
    if (fileSystem.getUsableBytes() < neededBytes) {
      throw new IOException(
          "No space left on device: the download needs %d MiB free"
              .formatted(Math.ceilDiv(neededBytes, 1 << 20)));
    }
  }

  private void stageLocally(Slot slot) throws IOException {
    InstallJob job = slot.job;
    if (job.getVersion().item() instanceof Item.Symlink symlink) {
      fileSystem.createSymlink(slot.path, symlink.target());
      slot.stat = fileSystem.statPath(slot.path);
    } else if (job.getVersion().item() instanceof Item.Directory) {
      fileSystem.createDirectory(slot.path);
      slot.stat = Snapshot.ofDirectory().stat();
    } else if (job.getSize() == 0) {
      slot.bytes = new byte[0];
      writeBytes(slot);
    } else if (copySource(slot)) {
      try (FileHandle file = fileSystem.openFile(slot.path, FileSystem.OpenMode.READ_WRITE)) {
        slot.stat = setAttributes(file, job);
      }
    } else {
      FileOperations.deleteIfExists(fileSystem, slot.path);
    }
  }

  /** Returns whether the local source still had the content. If not, the grid has it. */
  private boolean copySource(Slot slot) {
    try {
      context.workingCopy().copyFile(Objects.requireNonNull(slot.job.source).diskPath(), slot.path);
      Snapshot copy = context.workingCopy().takeSnapshot(slot.path);
      return copy != null && copy.hasContentOf(slot.job.getVersion().item());
    } catch (IOException _) {
      return false;
    }
  }

  private void writeBytes(Slot slot) throws IOException {
    FileStat stat;
    try (FileHandle file = fileSystem.openFile(slot.path, FileSystem.OpenMode.CREATE_NEW)) {
      file.writeBytes(0, ByteBuffer.wrap(Objects.requireNonNull(slot.bytes)));
      stat = setAttributes(file, slot.job);
    }
    slot.stat = stat;
  }

  private static FileStat setAttributes(FileHandle file, InstallJob job) throws IOException {
    Item.File item = (Item.File) job.getVersion().item();
    file.setAttributes(item.modifiedNanos(), item.isExecutable());
    return file.getStat();
  }

  private void finishSlot(Slot slot) {
    InstallJob job = slot.job;
    if (slot.stat == null || slot.failure != null) {
      if (slot.failure == null
          || slot.failure.kind() == Outcome.Kind.FAILED
          || job.getSize() > Content.MAX_CHUNK_BYTES) {
        context.discardFiles(List.of(slot.path));
      }
      job.finishJob(Objects.requireNonNullElse(slot.failure, Outcome.of(Outcome.Kind.OBSOLETE)));
    } else {
      job.staged =
          new InstallJob.StagedFile(
              slot.path,
              job.getVersion().dot(),
              new Snapshot(slot.stat, Snapshot.getHash(job.getVersion().item()), false),
              true);
      SaveTrace.STAGED.recordStage(context, job.operation.path());
      onStaged.accept(job);
    }
  }
}
