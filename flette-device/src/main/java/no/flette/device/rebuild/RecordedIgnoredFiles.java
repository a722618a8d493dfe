package no.flette.device.rebuild;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import no.flette.core.PathKeys;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.recovery.ShownVersionTable;
import no.flette.device.work.FolderContext;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.fs.DirectoryEntry;
import no.flette.platform.fs.FileStat;

/**
 * Finds the published files among the paths that an ended ignore rule withholds. They have no rows
 * if they were ignored during a rebuild, but {@code records} identifies their content.
 */
public record RecordedIgnoredFiles(FolderContext context, ShownVersionTable records) {
  /** Completes when only unpublished or unreadable entries remain withheld. */
  public CompletableFuture<Void> releaseFiles() {
    return Futures.awaitAll(
        List.copyOf(context.filterLoader().getWithheldPaths()).stream()
            .filter(path ->
                records.findUncheckedDot(path) != null
                    && context.index().getEntry(path).local() == null)
            .map(this::releaseTree)
            .toList());
  }

  private CompletableFuture<Void> releaseTree(String path) {
    String diskPath = context.index().getDiskPath(path);
    return context
        .getScheduler()
        .offloadWork(Lane.BULK, () -> listUnrecordedPaths(path, diskPath))
        .thenAccept(unrecorded -> context.filterLoader().narrowWithheldPath(path, unrecorded));
  }

  /** Blocking. Returns, by path, whether the entry is a directory. */
  private Map<String, Boolean> listUnrecordedPaths(String path, String diskPath) {
    boolean isDirectory = false;
    try {
      FileStat stat = context.getFileSystem().statPath(diskPath);
      isDirectory = stat != null && stat.type() == FileStat.Type.DIRECTORY;
      Snapshot snapshot =
          records.findUncheckedDot(path) == null
              ? null
              : context.workingCopy().takeRacySnapshot(diskPath);
      if (snapshot == null || records.findDot(path, snapshot) == null) {
        return Map.of(path, isDirectory);
      }
      return isDirectory ? listUnrecordedChildren(path, diskPath) : Map.of();
    } catch (IOException _) {
      return Map.of(path, isDirectory);
    }
  }

  private Map<String, Boolean> listUnrecordedChildren(String path, String diskPath)
      throws IOException {
    Map<String, Boolean> isDirectoryByPath = new TreeMap<>();
    for (DirectoryEntry child : context.getFileSystem().listDirectory(diskPath)) {
      isDirectoryByPath.putAll(
          listUnrecordedPaths(
              PathKeys.joinPath(path, PathKeys.normalizePath(child.name())),
              PathKeys.joinPath(diskPath, child.name())));
    }
    return isDirectoryByPath;
  }
}
