package no.flette.device;

import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import no.flette.core.CheckpointEntry;
import no.flette.core.CommittedSegment;
import no.flette.core.CopyNames;
import no.flette.core.PathKeys;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.Counter;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.install.Installer;
import no.flette.device.publish.Adoption;
import no.flette.device.publish.Adoption.Phase;
import no.flette.device.publish.ChangeQueue;
import no.flette.device.publish.FileMatcher;
import no.flette.device.publish.HistoryMatcher;
import no.flette.device.publish.ShownVersionMatcher;
import no.flette.device.recovery.ShownVersionLog;
import no.flette.device.recovery.ShownVersionTable;
import no.flette.device.scan.ChangeDetector;
import no.flette.device.scan.Scanner;
import no.flette.device.work.Backoff;
import no.flette.device.work.FolderContext;
import no.flette.grid.history.LogSearch;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;

/**
 * The state machine of one folder's {@link Adoption}. It decides when the log is followed, and what
 * may be installed: new versions while the log is replayed, then all {@link RecentPaths}, then all
 * paths.
 */
final class AdoptionRun {
  /**
   * How long the hashing may delay the subscription. Versions that are merged before their file is
   * hashed must be read a second time, which a small folder avoids by waiting.
   */
  private static final Duration MAX_SUBSCRIPTION_DELAY = Duration.ofSeconds(1);

  /** How long a device that reaches too few servers for a barrier delays its installs (P5). */
  private static final Duration PARTIAL_VIEW_DELAY = Duration.ofSeconds(10);

  /** How long missing files may delay the hashing, which the publishing of local edits awaits. */
  private static final Duration MAX_HASHING_DELAY = Duration.ofSeconds(30);

  /** About 25 s in total. After that, an adoption goes on without what it cannot read. */
  private static final int MAX_HASHING_RETRY_COUNT = 10;

  private static final Duration IGNORE_FILE_POLL_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_IGNORE_FILE_POLL_COUNT = 600;

  private final FolderContext context;
  private final Scheduler scheduler;
  private final FolderIndex index;
  private final ChangeQueue changes;
  private final Installer installer;
  private final Scanner scanner;
  private final LogSearch search;
  private final Runnable subscribe;
  private final Runnable reloadIgnoreFile;
  private final RecentPaths recentPaths;
  private final ShownVersionLog shownLog;
  private final CompletableFuture<Void> adopted = new CompletableFuture<>();

  private final LateAdoption late;
  private final FileMatcher matcher;

  private CompletableFuture<ShownVersionTable> shownVersions = new CompletableFuture<>();

  /** Completes when the reachable part of the log is merged and the missing files are queued. */
  private final CompletableFuture<Void> hashingResumed = new CompletableFuture<>();

  private Phase phase;
  private boolean isSubscribed;
  private boolean hasStartedMatching;

  /** Whether some versions may have been merged before the files at their paths were hashed. */
  private boolean hasUnmatchedSegments;

  AdoptionRun(
      FolderContext context,
      ChangeQueue changes,
      Installer installer,
      Scanner scanner,
      LogSearch search,
      Runnable subscribe,
      Runnable reloadIgnoreFile) {
    this.context = context;
    this.scheduler = context.getScheduler();
    this.index = context.index();
    this.changes = changes;
    this.installer = installer;
    this.scanner = scanner;
    this.search = search;
    this.subscribe = subscribe;
    this.reloadIgnoreFile = reloadIgnoreFile;
    this.recentPaths = new RecentPaths(context, installer, scanner, this::matchShownVersion);
    this.shownLog = new ShownVersionLog(context);
    this.late =
        new LateAdoption(context, changes, scanner, () -> matchRemainingFiles(true), adopted);
    this.matcher =
        new FileMatcher(
            context,
            () -> shownVersions.getNow(ShownVersionTable.EMPTY),
            path -> installer.requestInstall(path, Lane.BULK),
            late::addRoot);
    this.phase =
        !index.getMetadata().isAdopting()
            ? Phase.DONE
            : index.getMetadata().isHashing() ? Phase.HASHING : Phase.MATCHING;
    this.hasUnmatchedSegments = !index.getKnowledge().isEmpty() || index.isMergingCheckpoint();
  }

  /** Starts after the first scan was requested. */
  void startAdoption() {
    shownVersions = shownLog.openLog();
    if (phase == Phase.DONE) {
      followLog();
      adopted.complete(null);
    } else if (phase == Phase.MATCHING) {
      startMatching();
    } else {
      if (hasUnmatchedSegments) {
        followLog();
      } else {
        scheduler.scheduleTask(MAX_SUBSCRIPTION_DELAY, this::followLog);
      }
      awaitHashing(0);
    }
  }

  void syncBeforeClose() {
    shownLog.syncBeforeClose();
  }

  Phase getPhase() {
    return phase;
  }

  /** Returns the phase that applies to {@code path}, which lags if the path was unreadable. */
  Phase getPhase(String path) {
    return Objects.requireNonNullElse(late.findPhase(path), phase);
  }

  /** See {@link LateAdoption#awaitMatching}. */
  CompletableFuture<Void> awaitLateMatching() {
    return late.awaitMatching();
  }

  /** Completes once every file that predates the index is matched or queued. */
  CompletableFuture<Void> awaitAdopted() {
    return adopted;
  }

  /** Completes when the hashing no longer delays the replay, on which older versions wait (P5). */
  CompletableFuture<Void> awaitHashingAllowed(CompletableFuture<Void> checkpointMerged) {
    if (phase != Phase.HASHING) {
      return CompletableFuture.completedFuture(null);
    }
    return hasStartedMatching ? hashingResumed : checkpointMerged;
  }

  /** Matches the versions of a segment that is about to be merged. */
  void matchSegment(CommittedSegment committed, Lane lane, boolean isLive) {
    if (phase != Phase.DONE) {
      matcher.matchSegment(committed);
      recentPaths.addSegment(committed, lane, isLive);
      notifyMatching();
    }
  }

  /** Matches the versions of a checkpoint entry that is about to be merged. */
  void matchEntry(CheckpointEntry entry) {
    if (phase != Phase.DONE) {
      matcher.matchVersions(entry.path(), entry.state().live());
      notifyMatching();
    }
  }

  /** Reports a save that a checkpoint merge has brought. */
  void addMergedSave(String path) {
    if (phase != Phase.DONE) {
      recentPaths.addMergedPath(path);
    }
  }

  /** Implements {@link Installer.LocalChanges#hideReplayedVersions}. */
  Entry hideReplayedVersions(Entry entry) {
    return phase == Phase.DONE ? entry : recentPaths.hideReplayedVersions(entry);
  }

  /** Matches a file that was just hashed against the merged versions that are still at hand. */
  void matchPath(String path) {
    if (phase == Phase.HASHING && isSubscribed) {
      matcher.matchVersions(path, index.getEntry(path).getLive());
      matcher.matchVersions(path, recentPaths.listVersions(path));
      recentPaths.requestInstall(path);
    }
  }

  /** Retries what was unreadable, since a {@link LateAdoption} reads the log once more. */
  private void awaitHashing(int retryCount) {
    ChangeDetector detector = scanner.getDetector();
    scheduler.observeFuture(
        late.awaitHashing(),
        unreadablePaths -> {
          boolean isIncomplete =
              !unreadablePaths.isEmpty() || context.filter().getProblem().isPresent();
          if (!isIncomplete || retryCount == MAX_HASHING_RETRY_COUNT) {
            unreadablePaths.forEach(late::addRoot);
            startMatching();
            return;
          }
          scheduler.scheduleTask(
              Backoff.getDelay(retryCount),
              () -> {
                reloadIgnoreFile.run();
                detector.getPoller().pollDirectories();
                awaitHashing(retryCount + 1);
              });
        });
  }

  private void followLog() {
    if (isSubscribed) {
      return;
    }
    isSubscribed = true;
    hasUnmatchedSegments |= phase == Phase.HASHING;
    subscribe.run();
    if (phase != Phase.DONE) {
      scheduler.observeFuture(
          context.log().awaitBarrier(),
          _ -> {
            recentPaths.finishReplay();
            Runnable resumeHashing = () -> hashingResumed.complete(null);
            scheduler.scheduleTask(MAX_HASHING_DELAY, resumeHashing);
            new MissingFileSweep(context, installer, resumeHashing).start();
          });
    }
  }

  private void startMatching() {
    phase = Phase.MATCHING;
    index.getMetadata().finishHashing();
    followLog();
    if (index.getCount(Counter.UNPUBLISHED) == 0
        && (!hasUnmatchedSegments || index.getCount(Counter.PUBLISHED) == 0)) {
      finishAdoption();
      return;
    }
    scheduler.observeFuture(
        matchRemainingFiles(hasUnmatchedSegments),
        _ -> {
          installer.setPaused(false);
          awaitIgnoreFile(MAX_IGNORE_FILE_POLL_COUNT);
        });
  }

  private CompletableFuture<Void> matchRemainingFiles(boolean hasUnmatchedSegments) {
    return context
        .log()
        .awaitBarrier()
        .thenCompose(_ -> shownVersions)
        .thenCompose(shown ->
            matcher
                .awaitMatches()
                .thenCompose(_ -> ShownVersionMatcher.matchIndex(context, shown, matcher)))
        .thenCompose(
            _ -> HistoryMatcher.matchHistory(context, search, hasUnmatchedSegments, matcher))
        .thenCompose(_ -> matcher.awaitMatches());
  }

  /** Lets a recent version replace or delete the file before the replay reaches the file's own. */
  private void matchShownVersion(String path) {
    if (!CopyNames.hasMarker(PathKeys.getName(path))) {
      matcher.matchShownVersion(index.getEntry(path));
    }
  }

  private void notifyMatching() {
    if (!hasStartedMatching) {
      hasStartedMatching = true;
      schedulePartialInstall();
    }
  }

  /** Without a barrier, installs start once the reachable part of the log is merged. */
  private void schedulePartialInstall() {
    scheduler.scheduleTask(
        PARTIAL_VIEW_DELAY,
        () -> {
          if (phase != Phase.DONE) {
            scheduler.observeFuture(
                context.log().awaitPartialBarrier().thenCompose(_ -> shownVersions),
                this::startPartialInstall,
                _ -> schedulePartialInstall());
          }
        });
  }

  private void startPartialInstall(ShownVersionTable shown) {
    hashingResumed.complete(null);
    recentPaths.showVersionsAfter(shown.getModifiedMillis());
    if (phase == Phase.HASHING) {
      schedulePartialInstall();
    } else {
      installer.setPaused(false);
    }
  }

  /** Existing files are published only once the folder's ignore rules are here. */
  private void awaitIgnoreFile(int remainingPollCount) {
    Entry entry = index.getEntry(PathFilter.IGNORE_FILE_PATH);
    if (entry.isLive() && entry.local() == null && remainingPollCount > 0) {
      scheduler.scheduleTask(
          IGNORE_FILE_POLL_INTERVAL, () -> awaitIgnoreFile(remainingPollCount - 1));
    } else {
      reloadIgnoreFile.run();
      finishAdoption();
    }
  }

  private void finishAdoption() {
    phase = Phase.DONE;
    index.getMetadata().finishAdoption();
    if (index.getJournal().listUnreadRoots().isEmpty()) {
      shownVersions = CompletableFuture.completedFuture(ShownVersionTable.EMPTY);
    }
    shownLog.finishAdoption();
    recentPaths.clearPaths();
    installer.setPaused(false);
    changes.retryWaiting();
    if (index.getCount(Counter.UNPUBLISHED) > 0) {
      scanner.scanAll();
    }
    // A power loss must not repeat the adoption, which cannot tell later deletes and edits.
    context.syncIndex(Lane.INTERACTIVE, () -> adopted.complete(null));
  }
}
