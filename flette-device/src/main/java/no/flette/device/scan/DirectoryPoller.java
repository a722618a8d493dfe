package no.flette.device.scan;

import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import no.flette.device.work.FolderContext;
import no.flette.device.work.ScanQueue;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/**
 * Rescans the directories that no event reports on, because they are unreadable or have no watch.
 */
public final class DirectoryPoller {
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(10);

  private final FolderContext context;
  private final ScanQueue scans;
  private final Set<String> polledDirectories = new TreeSet<>();

  /** The paths that were renamed from or to a directory without a watch since the last poll. */
  private final Set<String> unpairedPaths = new HashSet<>();

  private boolean isRetryScheduled;
  private @Nullable String watchProblem;

  DirectoryPoller(FolderContext context, ScanQueue scans) {
    this.context = context;
    this.scans = scans;
  }

  public Optional<String> getWatchProblem() {
    return Optional.ofNullable(watchProblem)
        .map(problem ->
            "some directories are polled every "
                + RETRY_INTERVAL.toSeconds()
                + " s because they cannot be watched: "
                + problem);
  }

  /** Scans the directories whose changes the watcher cannot report. */
  public void pollDirectories() {
    unpairedPaths.clear();
    if (isPolled("")) {
      // No event reports a change of the ignore file, whose rules may cover the new files.
      context.filterLoader().reloadRules();
    }
    if (watchProblem != null && !polledDirectories.isEmpty()) {
      scans.startRenameSearch();
    }
    polledDirectories.forEach(
        directory -> scans.scanDirectory(directory, Lane.BULK, context.getGeneration()));
  }

  /** Searches the directories without a watch for the other half of a possible rename. */
  void searchRename() {
    if (watchProblem != null) {
      pollDirectories();
    }
  }

  void addUnpairedRename(String path) {
    if (watchProblem != null) {
      unpairedPaths.add(path);
    }
  }

  /** Reports that {@code path} differs from the index, as it does not after an install's rename. */
  void observeChange(String path) {
    if (unpairedPaths.contains(path)) {
      searchRename();
    }
  }

  void startPolling(String directory) {
    polledDirectories.add(directory);
    if (!isRetryScheduled) {
      isRetryScheduled = true;
      context
          .getScheduler()
          .scheduleTask(
              RETRY_INTERVAL,
              () -> {
                isRetryScheduled = false;
                watchProblem = polledDirectories.isEmpty() ? null : watchProblem;
                pollDirectories();
              });
    }
  }

  boolean isPolled(String directory) {
    return polledDirectories.contains(directory);
  }

  void stopPolling(String directory) {
    polledDirectories.remove(directory);
  }

  void setWatchProblem(String problem) {
    watchProblem = problem;
  }
}
