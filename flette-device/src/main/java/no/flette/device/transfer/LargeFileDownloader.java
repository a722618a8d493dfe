package no.flette.device.transfer;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import no.flette.core.Version;
import no.flette.device.disk.OpenFiles;
import no.flette.device.disk.WorkingCopy;
import no.flette.grid.Priority;
import no.flette.grid.content.FileTransfer;
import no.flette.grid.content.FolderContent;
import no.flette.grid.content.FolderContent.LocalCopy;
import no.flette.grid.pool.Direction;
import no.flette.platform.Environment;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.Workers;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.NoSpaceException;
import org.jspecify.annotations.Nullable;

/**
 * Downloads one folder's files that are larger than one chunk. Confined to the event loop.
 *
 * <p>A path keeps the partial file of its latest download, and the largest one of another version
 * as a source of chunks.
 */
final class LargeFileDownloader {
  /** The open files and the disk space of one attempt. */
  private static final class Resources implements Closeable {
    final List<LocalCopy> copies = new ArrayList<>();
    final DiskReserve.Claim claim;
    final FileHandle target;

    Resources(DiskReserve.Claim claim, FileHandle target) {
      this.claim = claim;
      this.target = target;
    }

    @Override
    public void close() throws IOException {
      try (claim;
          target) {
        for (LocalCopy copy : copies) {
          copy.file().close();
        }
      }
    }
  }

  final RunningTransfers running;
  private final Scheduler scheduler;
  private final WorkingCopy workingCopy;
  private final FileSystem fileSystem;
  private final FolderContent content;
  private final DiskReserve reserve;
  private final PartialFiles partialFiles;
  private final SessionFiles files;

  LargeFileDownloader(
      Environment environment,
      WorkingCopy workingCopy,
      FolderContent content,
      DiskReserve reserve,
      BooleanSupplier hasPendingInstalls) {
    this.running = new RunningTransfers(environment.clock(), Direction.DOWNLOAD);
    this.scheduler = environment.scheduler();
    this.workingCopy = workingCopy;
    this.fileSystem = workingCopy.fileSystem();
    this.content = content;
    this.reserve = reserve;
    this.partialFiles = new PartialFiles(environment, workingCopy, hasPendingInstalls);
    this.files = partialFiles.files;
  }

  /**
   * Creates {@code stagedPath} with the content of {@code request}, or fails without creating it.
   */
  CompletableFuture<Void> downloadFile(
      Priority priority, FileStager.Request request, String stagedPath) {

    return running.runTransfer(
        request.path(),
        priority,
        request.getSize(),
        transfer ->
            partialFiles.runAttempt(
                request,
                (partialPath, renamedPaths) -> {
                  CompletableFuture<Void> staged =
                      resumeDownload(partialPath, renamedPaths, transfer, request, stagedPath);
                  return staged
                      .handle(
                          (_, error) -> Optional.ofNullable(error).map(Futures::requireIoException))
                      .thenCompose(failure -> deleteUselessFiles(partialPath, failure.orElse(null)))
                      .thenCompose(_ -> staged);
                }));
  }

  void forgetDownload(String path) {
    if (!files.isEmpty()) {
      running.cancelTransfers(path);
      partialFiles.abandonSession(SessionFiles.computeKey(path));
    }
  }

  /** After an error of the disk, the partial file may be the cause, or not be what it reads as. */
  private CompletableFuture<Void> deleteUselessFiles(
      String partialPath, @Nullable IOException failure) {
    if (failure instanceof NoSpaceException) {
      partialFiles.deleteAbandonedSessions();
    }
    boolean isEnded = failure == null || failure instanceof FileSystemException;
    return files.deleteFiles(
        isEnded ? files.listFiles(SessionFiles.getKey(partialPath)) : List.of());
  }

  private CompletableFuture<Void> resumeDownload(
      String partialPath,
      List<String> renamedPaths,
      RunningTransfers.Transfer transfer,
      FileStager.Request request,
      String stagedPath) {

    List<String> olderPaths =
        files.listFiles(SessionFiles.getKey(partialPath)).stream()
            .filter(path -> !path.equals(partialPath))
            .toList();

    return OpenFiles.useFile(
            scheduler,
            () -> openResources(request, partialPath, olderPaths, renamedPaths),
            open -> {
              FileTransfer target =
                  transfer.attachFile(
                      open.target, (_, byteCount) -> open.claim.useSpace(byteCount));
              return content
                  .downloadFile(request.version(), target, open.copies)
                  // The batch that installs the file then does not wait for this much data.
                  .thenCompose(_ ->
                      target.startStep(
                          () -> Workers.runAction(scheduler, Lane.BULK, open.target::syncFile)));
            })
        .thenCompose(_ ->
            Workers.runAction(
                scheduler, Lane.BULK, () -> fileSystem.renamePath(partialPath, stagedPath)));
  }

  /** Blocking. */
  private Resources openResources(
      FileStager.Request request,
      String partialPath,
      List<String> olderPaths,
      List<String> renamedPaths)
      throws IOException {
    String largestPath = keepLargestFile(olderPaths);
    DiskReserve.Claim claim =
        reserve.claimSpace(
            request.path(), Math.max(0, request.getSize() - getFileSize(partialPath)));
    Resources resources;
    try {
      resources = new Resources(claim, files.openFile(partialPath));
    } catch (IOException e) {
      claim.close();
      throw e;
    }
    if (request.source() != null) {
      openCopy(request.source().diskPath(), request.source().version())
          .ifPresent(resources.copies::add);
    }
    if (largestPath != null) {
      openCopy(largestPath, null).ifPresent(resources.copies::add);
    }
    renamedPaths.forEach(path -> openCopy(path, null).ifPresent(resources.copies::add));
    return resources;
  }

  /** Deletes all of {@code paths} but the largest, which it returns unless it is empty. */
  private @Nullable String keepLargestFile(List<String> paths) throws IOException {
    String largestPath = null;
    long largestSize = 0;
    for (String path : paths) {
      long size = getFileSize(path);
      if (size > largestSize) {
        largestPath = path;
        largestSize = size;
      }
    }
    List<String> others = new ArrayList<>(paths);
    others.remove(largestPath);
    workingCopy.discardFiles(others);
    return largestPath;
  }

  private Optional<LocalCopy> openCopy(String path, @Nullable Version version) {
    try {
      return Optional.of(
          new LocalCopy(fileSystem.openFile(path, FileSystem.OpenMode.READ), version));
    } catch (IOException _) {
      return Optional.empty(); // The grid has its chunks too.
    }
  }

  private long getFileSize(String path) throws IOException {
    FileStat stat = fileSystem.statPath(path);
    return stat == null ? 0 : stat.size();
  }
}
