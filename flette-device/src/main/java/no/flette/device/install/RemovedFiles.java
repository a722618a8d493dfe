package no.flette.device.install;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import no.flette.device.disk.InstallAccess;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.task.PathTable;
import no.flette.device.task.PathTask;
import no.flette.device.work.FolderContext;
import org.jspecify.annotations.Nullable;

/**
 * Keeps removed files in the private area for a short time. A device that returns publishes a
 * delete and a re-creation in quick succession, and the new file must get the local access rights
 * of the old one.
 */
final class RemovedFiles {
  private static final Duration RETENTION = Duration.ofSeconds(30);
  private static final int MAX_FILE_COUNT = 1024;
  private static final long MAX_BYTES = 256 << 20;

  private final FolderContext context;
  private final PathTable table;
  private final Map<String, InstallAccess.Predecessor> filesByPath = new HashMap<>();
  private final List<String> expiredPaths = new ArrayList<>();
  private long totalBytes;

  RemovedFiles(FolderContext context, PathTable table) {
    this.table = table;
    this.context = context;
  }

  /**
   * Takes ownership of {@code privatePath}, the former {@code file} at {@code path}, unless a limit
   * is reached.
   */
  boolean tryAddFile(String path, String privatePath, LocalFile file) {
    long size = file.snapshot().stat().size();
    if (!file.snapshot().isFile()
        || file.copy() != null
        || filesByPath.size() >= MAX_FILE_COUNT
        || totalBytes + size > MAX_BYTES) {
      return false;
    }
    InstallAccess.Predecessor removed = new InstallAccess.Predecessor(privatePath, file);
    filesByPath.put(path, removed);
    totalBytes += size;
    scheduleExpiry(path, removed, size);
    return true;
  }

  InstallAccess.@Nullable Predecessor findFile(String path) {
    return filesByPath.get(path);
  }

  private boolean isDownloading(String path) {
    PathTask task = table.findTask(path);
    return task != null
        && task.change == null
        && context.index().getEntry(path).local() == null
        && context.index().getEntry(path).hasLiveFile();
  }

  private void scheduleExpiry(String path, InstallAccess.Predecessor removed, long size) {
    context
        .getScheduler()
        .scheduleTask(
            RETENTION,
            () -> {
              if (removed.equals(filesByPath.get(path)) && isDownloading(path)) {
                scheduleExpiry(path, removed, size);
                return;
              }
              filesByPath.remove(path, removed);
              totalBytes -= size;
              if (expiredPaths.isEmpty()) {
                // The files of one batch share a sync.
                context
                    .getScheduler()
                    .scheduleTask(
                        Duration.ofMillis(100),
                        () -> {
                          context.discardAfterSync(List.copyOf(expiredPaths));
                          expiredPaths.clear();
                        });
              }
              expiredPaths.add(removed.diskPath());
            });
  }
}
