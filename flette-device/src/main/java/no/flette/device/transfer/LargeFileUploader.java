package no.flette.device.transfer;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Hash;
import no.flette.core.Version;
import no.flette.device.disk.OpenFiles;
import no.flette.device.disk.WorkingCopy;
import no.flette.device.index.Snapshot;
import no.flette.grid.Priority;
import no.flette.grid.content.FolderContent;
import no.flette.grid.content.Upload;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import org.jspecify.annotations.Nullable;

/**
 * Uploads one folder's files that are larger than one chunk. Confined to the event loop. At most
 * one upload per path may run at a time.
 */
public final class LargeFileUploader {
  /**
   * One attempt to upload a file.
   *
   * @param path the path in the index, which identifies the session
   * @param diskPath the file to read, in the working copy or the spool
   * @param stat the state that the capture saw
   * @param isSettled false if the capture did not wait for the file's writers to finish
   * @param predecessor a version whose chunks the file may share
   */
  public record Request(
      String path,
      String diskPath,
      FileStat stat,
      boolean isSettled,
      @Nullable Version predecessor,
      Priority priority) {}

  /**
   * Stored content that the file held at one instant.
   *
   * @param snapshot describes that instant. Its stat differs from the request's if the file kept
   *     changing. The caller scans the path again if it does, or if the snapshot is racy.
   * @param isOutdated whether that instant precedes the request's stat, which is then still to be
   *     published: an interrupted upload of a changing file finishes before a newer one starts
   */
  public record Result(Upload upload, Snapshot snapshot, boolean isOutdated) {}

  private final Scheduler scheduler;
  private final FileSystem fileSystem;
  private final FolderContent content;

  LargeFileUploader(Scheduler scheduler, WorkingCopy workingCopy, FolderContent content) {
    this.scheduler = scheduler;
    this.fileSystem = workingCopy.fileSystem();
    this.content = content;
  }

  /**
   * Uploads a file. The caller syncs the captured state to disk. Fails with {@link
   * FileChangedException}, with a {@link java.nio.file.FileSystemException} if the file cannot be
   * read, or with another {@link IOException} if the grid cannot store it.
   */
  public CompletableFuture<Result> uploadFile(Request request) {
    return OpenFiles.useFile(
        scheduler,
        () -> fileSystem.openFile(request.diskPath(), FileSystem.OpenMode.READ),
        file ->
            content
                .uploadFile(file, request.stat().size(), request.predecessor())
                .thenCompose(upload ->
                    scheduler.offloadWork(
                        Lane.BULK,
                        () -> {
                          verifyUnchanged(file.getStat(), request.stat(), request.diskPath());
                          Hash hash = upload.getContents().getFirst().hash();
                          return new Result(
                              upload,
                              new Snapshot(request.stat(), hash, !request.isSettled()),
                              false);
                        })));
  }

  /** Ends the session of {@code path}, once its change is committed or no longer exists. */
  public void forgetUpload(String path) {}

  /** A save that renames the file away changes only its ctime, and leaves the bytes consistent. */
  private void verifyUnchanged(FileStat after, FileStat before, String diskPath)
      throws IOException {
    if (after.inode() == before.inode()
        && after.size() == before.size()
        && after.modifiedNanos() == before.modifiedNanos()) {
      FileStat atPath =
          after.changeNanos() == before.changeNanos() ? null : fileSystem.statPath(diskPath);
      if (atPath == null || atPath.inode() != before.inode()) {
        return;
      }
    }
    throw new FileChangedException(diskPath);
  }
}
