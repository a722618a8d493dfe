package no.flette.device.history;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import no.flette.platform.Scheduler;

/** How many files of each mass delete are back. Confined to the event loop. */
final class ReturnedFileCounts {
  /** A count reads every delete of its group, so a large group is counted less often. */
  private static final Duration DELAY_PER_FILE = Duration.ofNanos(200_000);

  private final Scheduler scheduler;
  private final BiFunction<DeleteGroup, Predicate<String>, CompletableFuture<Void>>
      visitMissingFiles;
  private final Map<DeleteGroup, Long> countsByGroup = new HashMap<>();
  private final Set<DeleteGroup> scheduledGroups = new HashSet<>();

  ReturnedFileCounts(
      Scheduler scheduler,
      BiFunction<DeleteGroup, Predicate<String>, CompletableFuture<Void>> visitMissingFiles) {
    this.scheduler = scheduler;
    this.visitMissingFiles = visitMissingFiles;
  }

  long getCount(DeleteGroup group) {
    return countsByGroup.getOrDefault(group, 0L);
  }

  /**
   * Counts the files of {@code groups} again, whose deletes are all merged, and forgets the others.
   */
  void updateCounts(List<DeleteGroup> groups) {
    countsByGroup.keySet().retainAll(groups);
    scheduledGroups.retainAll(groups);
    for (DeleteGroup group : groups) {
      if (scheduledGroups.add(group)) {
        scheduler.scheduleTask(
            DELAY_PER_FILE.multipliedBy(group.fileCount()), () -> countFiles(group));
      }
    }
  }

  private void countFiles(DeleteGroup group) {
    if (scheduledGroups.remove(group)) {
      long[] returnedCount = {group.fileCount()};
      scheduler.observeFuture(
          visitMissingFiles.apply(group, _ -> --returnedCount[0] > 0),
          _ -> countsByGroup.put(group, Math.max(0, returnedCount[0])));
    }
  }
}
