package no.flette.device.recovery;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import no.flette.core.PathKeys;
import no.flette.device.filter.PathFilter;
import no.flette.device.filter.StoredFilter;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.IndexCursor;
import no.flette.device.index.local.IgnoreTable.Identity;
import no.flette.device.index.rows.LocalFile;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.DirectoryEntry;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import org.slf4j.LoggerFactory;

/**
 * Recognizes a working copy that was emptied while its index was missing, as by {@code rm -r state
 * Projects/*}. Its absent entries are downloaded again instead of being deleted everywhere. A user
 * who meant to delete them leaves the same evidence, so the status reports the download.
 *
 * <p>An entry has survived if its path exists, or its file under any name. The check omits ignored
 * entries, and the hidden names at the root, which a shell pattern skips.
 */
public final class EmptiedRootCheck {
  private static final int PAGE_SIZE = 256;

  /** Up to this many absent files below the surviving top-level entries are ordinary deletes. */
  private static final int MAX_DELETE_COUNT = 100;

  private static final Duration WARNING_LIFETIME = Duration.ofDays(1);

  private final Scheduler scheduler;
  private final FileSystem root;
  private final String folderName;
  private final FolderIndex index;
  private final PathFilter filter;

  /** By top-level name, whether that entry or a file below it has survived. */
  private final Map<String, Boolean> hasSurvivorByName = new HashMap<>();

  /** An interrupted install can leave its path vacant. */
  private final Set<String> installingPaths = new HashSet<>();

  /** The inode numbers of the directories at the root. The worker's listing fills it. */
  private final List<Long> topLevelInodes = new ArrayList<>();

  private boolean hasRenamedFile;
  private long vanishedEntryCount;
  private long entryCount;
  private long fileCount;
  private long vanishedFileCount;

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
    index.getJournal().listIntents().forEach(intent -> installingPaths.add(intent.path()));
    return scheduler
        .offloadWork(Lane.INTERACTIVE, this::readDiskKeys)
        .thenCompose(keys -> visitPresentRows((path, row) -> countRow(path, row, keys)))
        .thenCompose(
            _ -> isEmptied() ? markAllRows() : CompletableFuture.<Void>completedFuture(null))
        .thenRun(index.getMetadata()::finishReplayCheck);
  }

  /** The first scan clears the mark of each entry that it finds. */
  private CompletableFuture<Void> markAllRows() {
    String warning =
        "%d of %d entries vanished together with the index, and are downloaded again; to remove them everywhere, delete them again"
            .formatted(vanishedEntryCount, entryCount);
    LoggerFactory.getLogger(EmptiedRootCheck.class).warn("folder {}: {}", folderName, warning);
    index.getMetadata().setReplayWarning(warning);
    scheduler.scheduleTask(WARNING_LIFETIME, () -> index.getMetadata().setReplayWarning(null));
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

  private void countRow(String path, LocalFile row, long[] diskKeys) {
    boolean hasPath = Arrays.binarySearch(diskKeys, ShownVersion.hashPath(path)) >= 0;
    if (!isCounted(path, row.isDirectory()) || (!hasPath && installingPaths.contains(path))) {
      return;
    }
    boolean isRenamed =
        !hasPath
            && !row.isDirectory()
            && Arrays.binarySearch(diskKeys, hashIdentity(row.snapshot().stat())) >= 0;
    boolean hasSurvived = hasPath || isRenamed;
    hasRenamedFile |= isRenamed;
    vanishedEntryCount += hasSurvived ? 0 : 1;
    hasSurvivorByName.merge(path.split("/", 2)[0], hasSurvived, Boolean::logicalOr);
    entryCount++;
    if (!row.isDirectory()) {
      fileCount++;
      vanishedFileCount += hasSurvived ? 0 : 1;
    }
  }

  /**
   * A reset may leave some top-level entries, but it renames nothing, and leaves no index. Neither
   * of those outweighs the absence of every entry, or of many files.
   */
  private boolean isEmptied() {
    long nameCount = hasSurvivorByName.size();
    long vanishedNameCount = Collections.frequency(hasSurvivorByName.values(), false);
    boolean hasRecordedDirectory =
        topLevelInodes.stream()
            .anyMatch(inode -> index.getMoves().inodes().findDirectory(inode) != null);
    boolean mayBeReset = !hasRenamedFile && !index.getMetadata().replacesOlderIndex();
    return entryCount > 1
        && ((vanishedNameCount == nameCount && (vanishedFileCount > 0 || !hasRecordedDirectory))
            || (mayBeReset && vanishedFileCount > 0 && 2 * vanishedNameCount > nameCount)
            || (vanishedFileCount > MAX_DELETE_COUNT && 2 * vanishedFileCount > fileCount));
  }

  /**
   * Blocking. Returns the sorted hashes of all paths and file identities, except those below an
   * unreadable directory.
   */
  private long[] readDiskKeys() throws IOException {
    LongStream.Builder keys = LongStream.builder();
    Deque<String> directories = new ArrayDeque<>(List.of(""));
    while (!directories.isEmpty()) {
      String directory = directories.pop();
      try {
        for (DirectoryEntry entry : root.listDirectory(directory)) {
          String diskPath = PathKeys.joinPath(directory, entry.name());
          String path = PathKeys.normalizePath(diskPath);
          FileStat stat = entry.stat();
          keys.add(ShownVersion.hashPath(path));
          if (stat != null && stat.type() != FileStat.Type.DIRECTORY) {
            keys.add(hashIdentity(stat));
          } else if (stat != null && !stat.isMountPoint() && isCounted(path, true)) {
            directories.push(diskPath);
            if (directory.isEmpty() && stat.inode() != 0) {
              topLevelInodes.add(stat.inode());
            }
          }
        }
      } catch (IOException e) {
        if (directory.isEmpty()) {
          throw e;
        }
      }
    }
    return keys.build().sorted().toArray();
  }

  /** Without an inode number, the size and the time identify a file. */
  private static long hashIdentity(FileStat stat) {
    Identity identity = Identity.of(stat);
    return ShownVersion.hashPath(
        stat.inode() == 0
            ? "/" + stat.size() + "/" + stat.modifiedNanos()
            : "/"
                + identity.inode()
                + "/"
                + identity.generation()
                + "/"
                + identity.modifiedNanos());
  }

  private boolean isCounted(String path, boolean isDirectory) {
    return !path.startsWith(".")
        && filter.classifyPath(path, isDirectory) != PathFilter.Verdict.IGNORED;
  }
}
