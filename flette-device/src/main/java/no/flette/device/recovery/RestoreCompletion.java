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

  /** Files that keep changing for this many periods, while no others do, belong to applications. */
  private static final int MAX_REWRITE_PERIOD_COUNT = 8;

  /**
   * Sums over a tree.
   *
   * @param statSum changes with any write
   * @param pathSum changes when a path appears, vanishes or is first written during the wait
   */
  private record TreeDigest(long statSum, long pathSum) {}

  private final Scheduler scheduler;
  private final FileSystem root;
  private final long startNanos;
  private final CompletableFuture<Void> completed = new CompletableFuture<>();

  private RestoreCompletion(Environment environment, FileSystem root) {
    this.scheduler = environment.scheduler();
    this.root = root;
    this.startNanos = TimeUnit.MILLISECONDS.toNanos(environment.clock().getWallMillis());
  }

  public static CompletableFuture<Void> awaitCompletion(Environment environment, FileSystem root) {
    RestoreCompletion completion = new RestoreCompletion(environment, root);
    completion.compareTree(null, 0);
    return completion.completed;
  }

  private void compareTree(@Nullable TreeDigest previous, int rewritePeriodCount) {
    scheduler.observeFuture(
        scheduler.offloadWork(Lane.BULK, this::computeDigest),
        digest -> {
          boolean hasSamePaths = previous != null && digest.pathSum() == previous.pathSum();
          if (digest.equals(previous)
              || (hasSamePaths && rewritePeriodCount == MAX_REWRITE_PERIOD_COUNT)) {
            completed.complete(null);
          } else {
            scheduler.scheduleTask(
                QUIET_PERIOD, () -> compareTree(digest, hasSamePaths ? rewritePeriodCount + 1 : 0));
          }
        });
  }

  private TreeDigest computeDigest() {
    long statSum = 0;
    long pathSum = 0;
    Deque<String> directories = new ArrayDeque<>(List.of(""));
    while (!directories.isEmpty()) {
      String directory = directories.pop();
      for (DirectoryEntry entry : listEntries(directory)) {
        String path = PathKeys.joinPath(directory, entry.name());
        FileStat stat = entry.stat();
        if (stat == null || stat.isMountPoint()) {
          continue;
        }
        if (stat.type() == FileStat.Type.DIRECTORY) {
          directories.push(path);
        }
        long writeNanos = stat.changeNanos() != 0 ? stat.changeNanos() : stat.modifiedNanos();
        statSum += stat.size() + writeNanos;
        pathSum += path.hashCode() * (writeNanos >= startNanos ? 2L : 1L);
      }
    }
    return new TreeDigest(statSum, pathSum);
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
