package no.flette.device.documents;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import no.flette.device.disk.PrivateArea;
import no.flette.device.index.rows.RetainedFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.work.FolderContext;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Reads and deletes the files of {@link RetainedFiles}. Blocking and thread-safe. */
final class RetainedFileAccess {
  private final FolderContext context;

  /** A probe sets the change time, which would make each poll hash a file that stays in use. */
  private final Map<String, FileStat> probedStatsByPath = new ConcurrentHashMap<>();

  RetainedFileAccess(FolderContext context) {
    this.context = context;
  }

  /** Returns the state of {@code file}, or null if it is absent. */
  @Nullable Snapshot readSnapshot(RetainedFile file) throws IOException {
    Snapshot current = readSnapshotAtPath(file);
    if (current != null) {
      return current;
    }
    String linkPath = PrivateArea.getProbePath(file.privatePath());
    if (context.getFileSystem().statPath(linkPath) != null) {
      context.getFileSystem().renamePath(linkPath, file.privatePath());
    }
    return readSnapshotAtPath(file);
  }

  /**
   * Deletes {@code file} if it is unused and unchanged. It is private, so no process can open it
   * between the probe and the delete.
   *
   * @param mayBeOpen false if a reboot has closed it
   */
  boolean deleteIfUnchanged(RetainedFile file, boolean mayBeOpen) {
    try {
      if (mayBeOpen && isInUse(file)) {
        return false;
      }
      probedStatsByPath.remove(file.privatePath());
      Snapshot current = readSnapshot(file);
      return current != null
          && current.hasContentOf(file.snapshot())
          && context.getFileSystem().deleteUnlessBusy(file.privatePath(), current.stat());
    } catch (IOException e) {
      LoggerFactory.getLogger(RetainedFiles.class).warn("cannot delete {}", file.privatePath(), e);
      return false;
    }
  }

  /** Returns whether only a user may delete {@code file}, and none has done so yet. */
  boolean isPermanent(RetainedFile file) {
    try {
      return context.getFileSystem().isNetworkDrive()
          && context.getFileSystem().statPath(file.privatePath()) != null;
    } catch (IOException _) {
      return true; // The poll reports the error.
    }
  }

  private boolean isInUse(RetainedFile file) throws IOException {
    FileSystem fileSystem = context.getFileSystem();
    String path = file.privatePath();
    boolean isInUse = fileSystem.isInUse(path, PrivateArea.getProbePath(path));
    FileStat stat = isInUse ? fileSystem.statPath(path) : null;
    if (stat != null && file.snapshot().hasSizeAndTimeOf(stat)) {
      probedStatsByPath.put(path, stat);
    }
    return isInUse;
  }

  private @Nullable Snapshot readSnapshotAtPath(RetainedFile file) throws IOException {
    FileStat stat = context.getFileSystem().statPath(file.privatePath());
    return stat != null
            && (file.snapshot().isCurrent(stat)
                || stat.equals(probedStatsByPath.get(file.privatePath())))
        ? file.snapshot()
        : context.workingCopy().takeRacySnapshot(file.privatePath());
  }
}
