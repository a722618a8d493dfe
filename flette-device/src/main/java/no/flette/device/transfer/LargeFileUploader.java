package no.flette.device.transfer;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Hash;
import no.flette.core.Version;
import no.flette.device.disk.OpenFiles;
import no.flette.device.disk.WorkingCopy;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.transfer.UploadSessions.Session;
import no.flette.grid.Priority;
import no.flette.grid.content.FolderContent;
import no.flette.grid.content.Upload;
import no.flette.grid.pool.Direction;
import no.flette.platform.Environment;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileOperations;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.NoSpaceException;
import org.jspecify.annotations.Nullable;

/**
 * Uploads one folder's files that are larger than one chunk. Confined to the event loop.
 *
 * <p>A file is read in place until it changes during an upload. The next attempt then reads a
 * private copy, which no save can interrupt. Every attempt reuses the chunks of the earlier ones.
 */
public final class LargeFileUploader {
  /**
   * One attempt to upload a file.
   *
   * @param path the path in the index
   * @param diskPath the file to read, in the working copy or the spool
   * @param stat the state that the capture saw
   * @param originalDiskPath the file in the working copy, even if {@code diskPath} is in the spool
   * @param originalStat the state of that file
   * @param isSettled false if the capture did not wait for the file's writers to finish
   * @param predecessor a version whose chunks the file may share
   */
  public record Request(
      String path,
      String diskPath,
      FileStat stat,
      String originalDiskPath,
      FileStat originalStat,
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

  /** After this many changes, a file is not expected to stay unchanged even while it is copied. */
  private static final int MAX_SETTLED_CHANGE_COUNT = 2;

  /** A private copy of the state {@code stat}, which was made for {@code request}. */
  record Copy(String path, Request request, FileStat stat) {}

  final RunningTransfers running;

  private final Scheduler scheduler;
  private final WorkingCopy workingCopy;
  private final FileSystem fileSystem;
  private final FolderContent content;
  private final DiskReserve reserve;
  private final SessionFiles files;
  private final UploadSessions sessions;
  private final Map<String, CompletableFuture<Result>> resultsByPath = new HashMap<>();

  LargeFileUploader(
      Environment environment,
      WorkingCopy workingCopy,
      FolderContent content,
      DiskReserve reserve) {
    this.running = new RunningTransfers(environment.clock(), Direction.UPLOAD);

    this.scheduler = environment.scheduler();
    this.workingCopy = workingCopy;
    this.fileSystem = workingCopy.fileSystem();
    this.content = content;
    this.reserve = reserve;
    this.sessions = new UploadSessions(environment, workingCopy);
    this.files = sessions.files;
  }

  /**
   * Uploads a file. The caller syncs the captured state to disk. Fails with {@link
   * FileChangedException}, with a {@link FileSystemException} if the file cannot be read, or with
   * another {@link IOException} if the grid cannot store it.
   */
  public CompletableFuture<Result> uploadFile(Request request) {
    CompletableFuture<Result> result = new CompletableFuture<>();
    resultsByPath.put(request.path(), result);
    scheduler.observeFuture(
        startAttempt(request).whenComplete((_, _) -> resultsByPath.remove(request.path(), result)),
        result::complete,
        result::completeExceptionally);
    return result;
  }

  private CompletableFuture<Result> startAttempt(Request request) {

    return running.runTransfer(
        request.path(),
        request.priority(),
        request.stat().size(),
        transfer ->
            sessions.runAttempt(
                request,
                session ->
                    prepareSession(session, request)
                        .thenCompose(_ -> new Attempt(session, request, transfer).runAttempt())));
  }

  /** Ends the uploads of {@code path}, once its change is committed or no longer exists. */
  public void forgetUpload(String path, boolean isCommitted) {
    running.cancelTransfers(path);
    sessions.releasePath(path, isCommitted);
  }

  /**
   * Fails the running upload of {@code path} at once, as if its file had changed. The blocks that
   * are being sent continue, and the next attempt reuses them.
   */
  public void interruptUpload(String path) {
    CompletableFuture<Result> result = resultsByPath.remove(path);
    if (result != null) {
      running.cancelTransfers(path);
      result.completeExceptionally(new FileChangedException(path));
    }
  }

  private CompletableFuture<Void> prepareSession(Session session, Request request) {
    Request last = session.lastRequest;
    session.lastRequest = request;
    if (last == null) {
      return CompletableFuture.completedFuture(null);
    }
    // A copy may be published only as the successor of the version that it was made after.
    if (!last.diskPath().equals(request.diskPath())
        || !Objects.equals(last.predecessor(), request.predecessor())) {
      session.changeCount = 0;
      return sessions.deleteCopy(session);
    }
    if (!last.stat().equals(request.stat())) {
      session.changeCount = Math.max(1, session.changeCount);
    }
    return CompletableFuture.completedFuture(null);
  }

  private static Hash getHash(Upload upload) {
    return upload.getContents().getFirst().hash();
  }

  /** One call of {@link #uploadFile}, which has its session to itself. */
  private final class Attempt {
    private final Session session;
    private final Request request;
    private final RunningTransfers.Transfer transfer;

    Attempt(Session session, Request request, RunningTransfers.Transfer transfer) {
      this.session = session;
      this.request = request;
      this.transfer = transfer;
    }

    CompletableFuture<Result> runAttempt() {
      return openAndUpload()
          .thenCompose(this::finishAttempt)
          .exceptionallyCompose(error -> failAttempt(Futures.requireIoException(error)));
    }

    private CompletableFuture<Result> openAndUpload() {
      if (session.copy != null) {
        return uploadCopy(session.copy);
      }
      return OpenFiles.useFile(
          scheduler,
          () -> fileSystem.openFile(request.diskPath(), FileSystem.OpenMode.READ),
          file -> {
            ChangingFile source =
                new ChangingFile(fileSystem, request.diskPath(), file, request.stat());
            boolean isForced =
                !request.isSettled() || session.changeCount > MAX_SETTLED_CHANGE_COUNT;
            return scheduler
                .offloadWork(Lane.BULK, () -> isForced || source.isOpenAndUnchanged())
                .thenCompose(needsTwoReads -> uploadSource(source, needsTwoReads));
          });
    }

    private CompletableFuture<Result> uploadSource(ChangingFile source, boolean needsTwoReads) {
      if (session.changeCount == 0) {
        return uploadInPlace(source, needsTwoReads);
      }
      String copyPath = files.registerFile(session.key, "copy");
      return scheduler
          .offloadWork(Lane.BULK, () -> createCopy(copyPath, source, needsTwoReads))
          .thenCompose(copy ->
              copy.isPresent() ? uploadCopy(copy.get()) : uploadInPlace(source, needsTwoReads));
    }

    private CompletableFuture<Result> uploadInPlace(ChangingFile source, boolean needsTwoReads) {
      if (!needsTwoReads) {
        return content
            .uploadFile(
                transfer.attachFile(source.file(), source::verifyRead),
                request.stat().size(),
                request.predecessor(),
                session.getJournal())
            .thenApply(upload ->
                new Result(upload, new Snapshot(request.stat(), getHash(upload), false), false));
      }
      return scheduler
          .offloadWork(Lane.BULK, source::hashContent)
          .thenCompose(snapshot ->
              content
                  .uploadFile(
                      transfer.attachFile(source.file(), (_, _) -> {}),
                      snapshot.stat().size(),
                      request.predecessor(),
                      session.getJournal())
                  .thenCompose(upload ->
                      scheduler.offloadWork(
                          Lane.BULK,
                          () -> {
                            if (!getHash(upload).equals(snapshot.hash())) {
                              throw new FileChangedException(request.diskPath());
                            }
                            syncSource(request);
                            return new Result(upload, snapshot, false);
                          })));
    }

    /** Returns nothing if a copy would leave no room to save the file again. Blocking. */
    private Optional<Copy> createCopy(String copyPath, ChangingFile source, boolean needsTwoReads)
        throws IOException {
      FileOperations.deleteIfExists(fileSystem, copyPath);
      try (var _ = reserve.claimSpace(request.path(), 2 * request.stat().size());
          FileHandle target = files.openFile(copyPath)) {
        FileStat stat = source.copyContent(target, needsTwoReads);
        syncSource(request);
        return Optional.of(new Copy(copyPath, request, stat));
      } catch (NoSpaceException _) {
        FileOperations.deleteIfExists(fileSystem, copyPath);
        return Optional.empty();
      }
    }

    /** The caller's sync may have preceded the writes that were read. Blocking. */
    private void syncSource(Request request) throws IOException {
      workingCopy.syncChanges(List.of(request.diskPath()));
      FileChangedException.requirePresent(fileSystem, request.diskPath());
    }

    private CompletableFuture<Result> uploadCopy(Copy copy) {
      session.copy = copy;
      boolean isCurrent =
          copy.stat().equals(request.stat()) && copy.request().stat().equals(request.stat());
      boolean isOutdated = !copy.request().stat().equals(request.stat());
      return OpenFiles.useFile(
              scheduler,
              () -> fileSystem.openFile(copy.path(), FileSystem.OpenMode.READ),
              file ->
                  content.uploadFile(
                      transfer.attachFile(file, (_, _) -> {}),
                      copy.stat().size(),
                      request.predecessor(),
                      session.getJournal()))
          .thenApply(upload ->
              new Result(
                  upload,
                  new Snapshot(
                      copy.stat(), getHash(upload), !isCurrent || !copy.request().isSettled()),
                  isOutdated));
    }

    private CompletableFuture<Result> finishAttempt(Result result) {
      return session
          .getJournal()
          .stopWriting()
          .thenCombine(sessions.deleteCopy(session), (_, _) -> result);
    }

    private CompletableFuture<Result> failAttempt(IOException error) {
      boolean hasChanged =
          error instanceof FileChangedException
              || error instanceof EOFException
              || error instanceof NoSuchFileException;
      session.changeCount += hasChanged ? 1 : 0;
      // Only a failure of the grid leaves the copy usable.
      CompletableFuture<Void> cleaned =
          hasChanged || error instanceof FileSystemException
              ? sessions.deleteCopy(session)
              : CompletableFuture.completedFuture(null);
      return CompletableFuture.allOf(cleaned, session.getJournal().flushPacks())
          .thenCompose(_ ->
              CompletableFuture.failedFuture(
                  hasChanged ? new FileChangedException(request.diskPath()) : error));
    }
  }
}
