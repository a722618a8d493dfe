package no.flette.device.capture;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.stream.Stream;
import no.flette.core.PathKeys;
import no.flette.device.filter.PathFilter;
import no.flette.device.reconcile.DeleteBurst;
import no.flette.device.work.FolderContext;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.DirectoryEntry;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * Finds removals in the ignored directories, which have no watch, while deletes are delayed. A tool
 * that removes the root may spend a long time there, which must not count as its end.
 */
public final class IgnoredTrees {
  private static final int MAX_TREE_COUNT = 1024;
  private static final int MAX_LISTED_ENTRY_COUNT = 20_000;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(150);
  private static final Duration MAX_CHANGE_AGE = Duration.ofSeconds(2);

  /** A directory that has just lost an entry. Each removal gives it another time. */
  private record Removal(String diskPath, long changeNanos) {}

  private final FolderContext context;
  private final DeleteBurst deleteBurst;
  private final SequencedSet<String> paths = new LinkedHashSet<>();
  private @Nullable Removal lastRemoval;
  private long syncedRemovalNanos;
  private boolean isPolling;

  public IgnoredTrees(FolderContext context, DeleteBurst deleteBurst) {
    this.context = context;
    this.deleteBurst = deleteBurst;
  }

  public void addTree(String path) {
    paths.addLast(path);
    if (paths.size() > MAX_TREE_COUNT) {
      paths.removeFirst();
    }
  }

  /** Reports that a synced file has vanished. */
  public void reportRemoval() {
    syncedRemovalNanos = context.getMonotonicNanos();
    if (!isPolling && !paths.isEmpty()) {
      isPolling = true;
      schedulePoll();
    }
  }

  private void schedulePoll() {
    context.getScheduler().scheduleTask(POLL_INTERVAL, this::pollTrees);
  }

  private void pollTrees() {
    paths.removeIf(path -> context.filter().classifyPath(path, true) != PathFilter.Verdict.IGNORED);
    isPolling =
        deleteBurst.getDelay(syncedRemovalNanos, context.getMonotonicNanos(), true).isActive();
    if (!isPolling) {
      return;
    }
    // The tree of the last removal is probably still being removed.
    List<String> diskPaths =
        Stream.concat(
                Stream.ofNullable(lastRemoval).map(Removal::diskPath),
                paths.stream().map(context.index()::getDiskPath))
            .toList();
    Scheduler scheduler = context.getScheduler();
    scheduler.observeFuture(
        scheduler.offloadWork(Lane.INTERACTIVE, () -> findRemoval(diskPaths)),
        removal -> {
          if (removal.isPresent() && !removal.get().equals(lastRemoval)) {
            lastRemoval = removal.get();
            deleteBurst.recordRemoval(context.getMonotonicNanos(), 0);
          }
          schedulePoll();
        });
  }

  /** Blocking. A directory that has changed without getting a new entry has lost one. */
  private Optional<Removal> findRemoval(List<String> diskPaths) {
    Deque<String> directories = new ArrayDeque<>(diskPaths);
    int listedCount = 0;
    Removal latest = null;
    while (!directories.isEmpty() && listedCount < MAX_LISTED_ENTRY_COUNT) {
      String directory = directories.removeFirst();
      try {
        FileStat stat = context.getFileSystem().statPath(directory);
        if (stat == null || stat.type() != FileStat.Type.DIRECTORY || stat.isMountPoint()) {
          continue;
        }
        boolean hasNewEntry = false;
        for (DirectoryEntry entry : context.getFileSystem().listDirectory(directory)) {
          FileStat child = entry.stat();
          listedCount++;
          hasNewEntry |= child != null && isRecent(child);
          if (child != null && child.type() == FileStat.Type.DIRECTORY) {
            directories.addLast(PathKeys.joinPath(directory, entry.name()));
          }
        }
        if (isRecent(stat)
            && !hasNewEntry
            && (latest == null || stat.getLastChangeNanos() > latest.changeNanos())) {
          latest = new Removal(directory, stat.getLastChangeNanos());
        }
      } catch (IOException _) {
        // The directory is unreadable, or has just been removed.
      }
    }
    return Optional.ofNullable(latest);
  }

  private boolean isRecent(FileStat stat) {
    return context.workingCopy().isRecent(stat, MAX_CHANGE_AGE);
  }
}
