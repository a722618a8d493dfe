package no.flette.device.recovery;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import no.flette.core.PathKeys;
import no.flette.platform.Environment;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.DirectoryEntry;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import org.jspecify.annotations.Nullable;

/**
 * Waits until a restore has stopped writing. A file that it overwrote after the rebuild had hashed
 * it would look like an edit.
 */
public final class RestoreCompletion {
  private static final Duration QUIET_PERIOD = Duration.ofSeconds(3);

  /** Changes that stay below the rates of a restore for this many periods are a user's work. */
  private static final int MAX_SLOW_PERIOD_COUNT = 4;

  private static final int MIN_PATHS_PER_PERIOD = 20;
  private static final int MIN_BACKDATED_PATHS_PER_PERIOD = 3;
  private static final long MIN_BYTES_PER_PERIOD = 8 << 20;

  /**
   * Sums over a tree.
   *
   * @param statSum changes with any write
   * @param writtenCount the files that were written during the wait
   * @param backdatedCount those of them whose modification time is older than the wait
   */
  private record TreeDigest(
      long statSum, long pathCount, long byteCount, long writtenCount, long backdatedCount) {
    boolean showsRestoreSince(TreeDigest previous) {
      return Math.abs(pathCount - previous.pathCount) >= MIN_PATHS_PER_PERIOD
          || writtenCount - previous.writtenCount >= MIN_PATHS_PER_PERIOD
          || backdatedCount - previous.backdatedCount >= MIN_BACKDATED_PATHS_PER_PERIOD
          || Math.abs(byteCount - previous.byteCount) >= MIN_BYTES_PER_PERIOD;
    }
  }

  private final Scheduler scheduler;
  private final FileSystem root;
  private final long startNanos;
  private final RestoredEntries entries;
  private final CompletableFuture<Void> completed = new CompletableFuture<>();

  private RestoreCompletion(Environment environment, FileSystem root, RestoredEntries entries) {
    this.scheduler = environment.scheduler();
    this.root = root;
    this.entries = entries;
    this.startNanos = TimeUnit.MILLISECONDS.toNanos(environment.clock().getWallMillis());
  }

  /** Adds what it lists to {@code entries}. */
  public static CompletableFuture<Void> awaitCompletion(
      Environment environment, FileSystem root, RestoredEntries entries) {
    RestoreCompletion completion = new RestoreCompletion(environment, root, entries);
    completion.compareTree(null, 0);
    return completion.completed;
  }

  private void compareTree(@Nullable TreeDigest previous, int slowPeriodCount) {
    scheduler.observeFuture(
        scheduler.offloadWork(Lane.BULK, this::computeDigest),
        digest -> {
          boolean isSlow = previous != null && !digest.showsRestoreSince(previous);
          if (digest.equals(previous) || (isSlow && slowPeriodCount == MAX_SLOW_PERIOD_COUNT)) {
            completed.complete(null);
          } else {
            scheduler.scheduleTask(
                QUIET_PERIOD, () -> compareTree(digest, isSlow ? slowPeriodCount + 1 : 0));
          }
        });
  }

  private TreeDigest computeDigest() {
    entries.startListing();
    long statSum = 0;
    long pathCount = 0;
    long byteCount = 0;
    long writtenCount = 0;
    long backdatedCount = 0;
    Deque<String> directories = new ArrayDeque<>(List.of(""));
    while (!directories.isEmpty()) {
      String directory = directories.pop();
      for (DirectoryEntry entry : listEntries(directory)) {
        String path = PathKeys.joinPath(directory, entry.name());
        FileStat stat = entry.stat();
        if (stat == null || stat.isMountPoint()) {
          continue;
        }
        entries.addEntry(path, stat);
        if (stat.type() == FileStat.Type.DIRECTORY) {
          directories.push(path);
        }
        long writeNanos = stat.changeNanos() != 0 ? stat.changeNanos() : stat.modifiedNanos();
        statSum += stat.size() + writeNanos;
        pathCount++;
        byteCount += stat.size();
        if (stat.type() == FileStat.Type.FILE && writeNanos >= startNanos) {
          writtenCount++;
          backdatedCount += stat.modifiedNanos() < startNanos ? 1 : 0;
        }
      }
    }
    return new TreeDigest(statSum, pathCount, byteCount, writtenCount, backdatedCount);
  }

  private List<DirectoryEntry> listEntries(String directory) {
    try {
      return root.listDirectory(directory);
    } catch (IOException _) {
      // The restore may be replacing it. If it stays unreadable, the rebuild reports that.
      return List.of();
    }
  }
}
