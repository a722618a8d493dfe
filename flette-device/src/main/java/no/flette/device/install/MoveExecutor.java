package no.flette.device.install;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import no.flette.core.PathKeys;
import no.flette.device.disk.WorkingCopy;
import no.flette.device.documents.OpenDocuments;
import no.flette.device.documents.UnreadVersions;
import no.flette.device.index.rows.Snapshot;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;

/**
 * Applies merged moves to the disk, each with one rename, and finds out what became of interrupted
 * ones. A save that races with a move follows it, and is then an edit at the new path. Blocking.
 */
public final class MoveExecutor {
  /** The move of the file that was last seen as {@code snapshot}. */
  public record Request(String sourceDiskPath, String targetDiskPath, Snapshot snapshot) {}

  private final WorkingCopy workingCopy;
  private final FileSystem fileSystem;
  private final OpenDocuments openDocuments;
  private final UnreadVersions unreadVersions;

  public MoveExecutor(
      WorkingCopy workingCopy, OpenDocuments openDocuments, UnreadVersions unreadVersions) {
    this.unreadVersions = unreadVersions;
    this.workingCopy = workingCopy;
    this.fileSystem = workingCopy.fileSystem();
    this.openDocuments = openDocuments;
  }

  /**
   * Applies or, if {@code isRecovery}, examines the moves. Returns the file at each target, or
   * nothing if it has not moved. The results are durable on return.
   *
   * @throws IOException if no outcome is known
   */
  public List<Optional<Snapshot>> executeMoves(List<Request> requests, boolean isRecovery)
      throws IOException {
    workingCopy.verifyRoot();
    List<Optional<Snapshot>> results = new ArrayList<>(requests.size());
    Set<String> directories = new LinkedHashSet<>();
    for (Request request : requests) {
      results.add(isRecovery ? recoverMove(request) : applyMove(request));
      if (results.getLast().isPresent()) {
        directories.add(PathKeys.getParent(request.sourceDiskPath()));
        directories.add(PathKeys.getParent(request.targetDiskPath()));
      }
    }
    workingCopy.syncChanges(directories);
    workingCopy.verifyRoot();
    return results;
  }

  private Optional<Snapshot> applyMove(Request request) throws IOException {
    Snapshot expected = request.snapshot();
    try {
      FileStat stat = fileSystem.statPath(request.sourceDiskPath());
      // An application saves an open document to the path at which it has opened it.
      if (stat == null || !expected.matchesStat(stat) || (expected.isFile() && isHeld(request))) {
        return Optional.empty();
      }
      fileSystem.renamePath(request.sourceDiskPath(), request.targetDiskPath());
    } catch (FileAlreadyExistsException _) {
      return Optional.empty();
    } catch (IOException _) {
      return recoverMove(request);
    }
    return Optional.of(
        expected.isRacy()
            ? expected
            : workingCopy.observeRenamedFile(request.targetDiskPath(), expected));
  }

  private boolean isHeld(Request request) throws IOException {
    return openDocuments.findReplacementHold(request.sourceDiskPath()).isPresent()
        || openDocuments.findCreationHold(request.targetDiskPath()).isPresent()
        || unreadVersions.needsStagedFile(request.targetDiskPath());
  }

  /**
   * A path without read access is no evidence of a move, and a later scan recognizes it as a
   * rename. After any other error the source decides, or else the caller retries.
   */
  private Optional<Snapshot> recoverMove(Request request) throws IOException {
    try {
      String intermediatePath = request.sourceDiskPath() + FileSystem.RESPELLING_SUFFIX;
      if (fileSystem.statPath(request.targetDiskPath()) == null
          && fileSystem.statPath(intermediatePath) != null) {
        fileSystem.renamePath(intermediatePath, request.targetDiskPath());
      }
      FileStat target = fileSystem.statPath(request.targetDiskPath());
      return target != null && isMovedFile(request, target)
          ? Optional.of(request.snapshot().markRacy())
          : Optional.empty();
    } catch (AccessDeniedException _) {
      return Optional.empty();
    } catch (IOException _) {
      return fileSystem.statPath(request.sourceDiskPath()) == null
          ? Optional.of(request.snapshot().markRacy())
          : Optional.empty();
    }
  }

  /** A user may have created another file at the source since the move. */
  private boolean isMovedFile(Request request, FileStat target) throws IOException {
    Snapshot expected = request.snapshot();
    if (target.type() != expected.stat().type()) {
      return false;
    } else if (target.inode() != 0 && target.inode() == expected.stat().inode()) {
      return true;
    }
    FileStat source = fileSystem.statPath(request.sourceDiskPath());
    return source == null || (expected.isSameFile(target) && !expected.isSameFile(source));
  }
}
