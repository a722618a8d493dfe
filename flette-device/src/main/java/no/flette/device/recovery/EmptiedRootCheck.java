package no.flette.device.recovery;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import no.flette.core.PathKeys;
import no.flette.device.filter.PathFilter;
import no.flette.device.filter.StoredFilter;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.IndexCursor;
import no.flette.device.index.rows.LocalFile;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.DirectoryEntry;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import org.slf4j.LoggerFactory;

/**
 * Recognizes a working copy that was emptied while its index was missing, as by {@code rm -r state
 * Projects/*}. Its absent entries are downloaded again instead of being deleted everywhere.
 *
 * <p>It compares entry counts, which renames preserve. It omits ignored entries, and the hidden
 * names at the root, which a shell pattern skips.
 */
public final class EmptiedRootCheck {
  private static final int PAGE_SIZE = 256;

  /** Up to this many absent entries are ordinary deletes, unless none remains. */
  private static final int MAX_DELETE_COUNT = 100;

  private final Scheduler scheduler;
  private final FileSystem root;
  private final String folderName;
  private final FolderIndex index;
  private final PathFilter filter;
  private long recordedCount;

  public EmptiedRootCheck(
      Scheduler scheduler, FileSystem root, String folderName, FolderIndex index) {
    this.scheduler = scheduler;
    this.root = root;
    this.folderName = folderName;
    this.index = index;
    this.filter = StoredFilter.readFilter(index.getIgnoreTable());
  }

  /** Call before the first scan. Does nothing unless the index was replayed from its journal. */
  public CompletableFuture<Void> checkRoot() {
    if (!index.getMetadata().isReplayUnchecked()) {
      return CompletableFuture.completedFuture(null);
    }
    return visitPresentRows(
            (path, row) -> recordedCount += isCounted(path, row.isDirectory()) ? 1 : 0)
        .thenCompose(_ -> scheduler.offloadWork(Lane.INTERACTIVE, this::isEmptied))
        .thenCompose(
            isEmptied -> isEmptied ? markAllRows() : CompletableFuture.<Void>completedFuture(null))
        .thenRun(index.getMetadata()::finishReplayCheck);
  }

  /** The first scan clears the mark of each entry that it finds. */
  private CompletableFuture<Void> markAllRows() {
    LoggerFactory.getLogger(EmptiedRootCheck.class)
        .warn(
            "folder {}: most of the {} recorded entries vanished with the index; they are downloaded again",
            folderName,
            recordedCount);
    return visitPresentRows(
        (path, row) -> index.setLocal(path, row.withPresence(LocalFile.Presence.OUT_OF_SCOPE)));
  }

  private CompletableFuture<Void> visitPresentRows(BiConsumer<String, LocalFile> visitor) {
    return new IndexCursor(index, PAGE_SIZE)
        .visitEntries(
            scheduler,
            () -> true,
            entry -> {
              LocalFile row = entry.local();
              if (row != null && !row.isRemoved()) {
                visitor.accept(entry.path(), row);
              }
            });
  }

  /** Blocking. Returns whether all of several entries are absent, or many and over half. */
  private boolean isEmptied() throws IOException {
    long minCount =
        Math.max(1, Math.min(Math.ceilDiv(recordedCount, 2), recordedCount - MAX_DELETE_COUNT));
    return recordedCount > 1 && countEntries(minCount) < minCount;
  }

  /** Stops at {@code limit}. Nothing below an unreadable directory is counted. */
  private long countEntries(long limit) throws IOException {
    long entryCount = 0;
    Deque<String> directories = new ArrayDeque<>(List.of(""));
    while (!directories.isEmpty() && entryCount < limit) {
      String directory = directories.pop();
      try {
        for (DirectoryEntry entry : root.listDirectory(directory)) {
          String path = PathKeys.joinPath(directory, entry.name());
          FileStat stat = entry.stat();
          if (isCounted(
              PathKeys.normalizePath(path),
              stat != null && stat.type() == FileStat.Type.DIRECTORY)) {
            entryCount++;
            if (stat != null && stat.type() == FileStat.Type.DIRECTORY && !stat.isMountPoint()) {
              directories.push(path);
            }
          }
        }
      } catch (IOException e) {
        if (directory.isEmpty()) {
          throw e;
        }
      }
    }
    return entryCount;
  }

  private boolean isCounted(String path, boolean isDirectory) {
    return !path.startsWith(".")
        && filter.classifyPath(path, isDirectory) != PathFilter.Verdict.IGNORED;
  }
}
