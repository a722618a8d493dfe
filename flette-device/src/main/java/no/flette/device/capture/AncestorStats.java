package no.flette.device.capture;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import no.flette.core.PathKeys;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.queue.CaptureReader;
import no.flette.device.reconcile.DiskState;
import no.flette.device.work.FolderContext;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * The directories above the new and changed entries in one batch of reads. An event from a deleted
 * directory can lead to a read in its successor, before any scan has found that replacement.
 */
final class AncestorStats {
  private final FolderContext context;
  private final Map<String, FileStat> statsByPath = new HashMap<>();
  private final Map<String, Boolean> isReplacedByPath = new HashMap<>();

  AncestorStats(FolderContext context) {
    this.context = context;
  }

  /** Blocking. Call after the whole batch is read, so that no stat is older than its entries. */
  void readAncestors(String path, CaptureReader.Request request, DiskState result) {
    LocalFile row = request.local();
    if (result instanceof DiskState.Present present
        && (row == null || row.hasUnknownBase() || !row.snapshot().matchesStat(present.stat()))) {
      String diskPath = request.diskPath();
      for (String ancestor : streamAncestors(path).toList()) {
        String ancestorDiskPath = PathKeys.getParent(diskPath);
        statsByPath.computeIfAbsent(ancestor, _ -> statDirectory(ancestorDiskPath));
        diskPath = ancestorDiskPath;
      }
    }
  }

  /** Returns whether the index has another directory above {@code path} than the disk. */
  boolean hasReplacedAncestor(String path) {
    return streamAncestors(path)
        .anyMatch(ancestor -> isReplacedByPath.computeIfAbsent(ancestor, this::isReplaced));
  }

  private boolean isReplaced(String directory) {
    FileStat stat = statsByPath.get(directory);
    return stat != null && context.index().getMoves().inodes().isReplaced(directory, stat);
  }

  private static Stream<String> streamAncestors(String path) {
    return Stream.iterate(
        PathKeys.getParent(path), ancestor -> !ancestor.isEmpty(), PathKeys::getParent);
  }

  private @Nullable FileStat statDirectory(String diskPath) {
    try {
      FileStat stat = context.getFileSystem().statPath(diskPath);
      return stat != null && stat.type() == FileStat.Type.DIRECTORY ? stat : null;
    } catch (IOException _) {
      return null; // The scan of that directory reports the error.
    }
  }
}
