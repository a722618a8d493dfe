package no.flette.device.ondemand;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import no.flette.core.PathKeys;
import no.flette.device.engine.FolderEngine;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.local.DirectoryInodes;
import no.flette.device.work.FolderContext;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileStat;

/**
 * Reads the index only while it has all entries of a directory at their present paths. To an
 * application, a partial listing looks like deleted files.
 */
record StableDirectories(FolderContext context, FolderEngine engine) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private record DiskDirectory(String path, FileStat stat) {}

  /**
   * Completes with the result of {@code read}, once no rename of {@code directory} or of an
   * ancestor is pending, and the entry of {@code path} is final. Fails if the log is not merged.
   */
  <T> CompletableFuture<T> readWhenStable(String directory, String path, Supplier<T> read) {
    return pollDirectory(directory, path, read, context.getMonotonicNanos());
  }

  private <T> CompletableFuture<T> pollDirectory(
      String directory, String path, Supplier<T> read, long startNanos) {
    FolderIndex index = context.index();
    if (index.getMetadata().isAwaitingLog()) {
      return CompletableFuture.failedFuture(
          new IOException(
              "the files of folder '%s' are unknown until its log has been read from the servers"
                  .formatted(context.folderName())));
    }
    return findDiskDirectory(directory)
        .thenCompose(nearest -> {
          Optional<DiskDirectory> renamed = nearest.filter(this::isIndexedElsewhere);
          if (renamed.isEmpty() && !engine.isSuspended(directory) && !index.isProjecting(path)) {
            return CompletableFuture.completedFuture(read.get());
          } else if (context.hasElapsed(startNanos, TIMEOUT)) {
            return CompletableFuture.failedFuture(
                new IOException("a rename of '%s' is still being recorded".formatted(directory)));
          }
          return context
              .awaitDelay(POLL_INTERVAL)
              .thenCompose(_ -> pollDirectory(directory, path, read, startNanos));
        });
  }

  /** Returns {@code directory} or its nearest ancestor that is on the disk, except for the root. */
  private CompletableFuture<Optional<DiskDirectory>> findDiskDirectory(String directory) {
    List<String> diskPaths = new ArrayList<>();
    for (String path = directory; !path.isEmpty(); path = PathKeys.getParent(path)) {
      diskPaths.add(context.index().getDiskPath(path));
    }
    return context
        .getScheduler()
        .offloadWork(
            Lane.INTERACTIVE,
            () -> {
              for (String diskPath : diskPaths) {
                FileStat stat = context.getFileSystem().statPath(diskPath);
                if (stat != null) {
                  return Optional.of(new DiskDirectory(PathKeys.normalizePath(diskPath), stat));
                }
              }
              return Optional.empty();
            });
  }

  private boolean isIndexedElsewhere(DiskDirectory directory) {
    DirectoryInodes.Directory known =
        context.index().getMoves().inodes().findDirectory(directory.stat().inode());
    return known != null
        && directory.stat().type() == FileStat.Type.DIRECTORY
        && known.generation() == directory.stat().generation()
        && !known.path().equals(directory.path())
        && context.index().isLocalDirectory(known.path())
        && context.filter().classifyPath(directory.path(), true) != PathFilter.Verdict.IGNORED;
  }
}
