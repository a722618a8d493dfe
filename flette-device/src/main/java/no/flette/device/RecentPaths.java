package no.flette.device;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import no.flette.core.CommittedSegment;
import no.flette.core.DotSet;
import no.flette.core.LogRecord;
import no.flette.core.PathKeys;
import no.flette.core.PathState;
import no.flette.core.Segment;
import no.flette.core.SegmentMerge;
import no.flette.core.Version;
import no.flette.device.index.Entry;
import no.flette.device.index.LocalFile;
import no.flette.device.install.Installer;
import no.flette.device.scan.Scanner;
import no.flette.device.work.FolderContext;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/**
 * The paths that other devices change during an adoption, which are hashed and installed ahead of
 * the rest (P5). Membership only sets a priority, so a wrong wall clock or an eviction costs time.
 *
 * <p>During the replay of the log, a merged version may have been replaced in this working copy
 * long ago. Only <em>new</em> versions, which were written after the subscription, are installed
 * then. After the replay every version is safe to install.
 */
final class RecentPaths {
  /** Covers clock skew, and segments that were sealed before the start and acknowledged after. */
  private static final Duration MAX_AGE_AT_START = Duration.ofMinutes(2);

  private static final int MAX_PATH_COUNT = 60_000;
  private static final int MAX_VERSION_COUNT_PER_PATH = 16;

  /** {@code versions} includes replaced ones, which a file that is not hashed yet may have. */
  private record RecentPath(Lane lane, List<Version> versions, boolean isInstallable) {}

  private final FolderContext context;
  private final Installer installer;
  private final Scanner scanner;
  private final Consumer<String> beforeInstall;
  private final long minTimeMillis;
  private final SequencedMap<String, RecentPath> recentByPath = new LinkedHashMap<>();
  private DotSet newDots = DotSet.EMPTY;
  private long shownAfterMillis = Long.MAX_VALUE;
  private boolean hasHiddenVersions;
  private boolean isReplayed;

  /** {@code beforeInstall} receives each path before it is planned. */
  RecentPaths(
      FolderContext context, Installer installer, Scanner scanner, Consumer<String> beforeInstall) {
    this.beforeInstall = beforeInstall;
    this.context = context;
    this.installer = installer;
    this.scanner = scanner;
    this.minTimeMillis =
        context.environment().clock().getWallMillis() - MAX_AGE_AT_START.toMillis();
  }

  /** Adds the recent paths of a segment that is about to be merged. */
  void addSegment(CommittedSegment committed, Lane lane, boolean isLive) {
    Segment segment = committed.segment();
    boolean isNew = !isReplayed && isNewSegment(segment, isLive);
    boolean isInstallable = isNew || isInstallingAll();
    if (isNew) {
      newDots = newDots.computeUnion(segment.getDots());
    }
    SegmentMerge merge = new SegmentMerge(committed, context.index().getKnowledge());
    for (int position = 0; position < segment.records().size(); position++) {
      LogRecord record = segment.records().get(position);
      if (isInstallable
          || record.timeMillis() >= minTimeMillis
          || recentByPath.containsKey(record.path())) {
        addPath(record.path(), lane, merge.getVersion(position), isInstallable);
      }
    }
  }

  /** Adds {@code path} if one of its merged versions is recent. */
  void addMergedPath(String path) {
    if (context.index().getEntry(path).getLive().stream()
        .anyMatch(version -> version.timeMillis() >= minTimeMillis)) {
      addPath(path, Lane.INTERACTIVE, null, isInstallingAll());
    }
  }

  /** Reports that the merged state is no longer an intermediate state of the log. */
  void finishReplay() {
    if (!isReplayed) {
      isReplayed = true;
      newDots = DotSet.EMPTY;
      installRecentPaths();
    }
  }

  /**
   * Reports that the reachable part of the log is merged. The rest may replace any version, but
   * this working copy has not seen that for one that was written after {@code timeMillis}.
   */
  void showVersionsAfter(long timeMillis) {
    if (!isReplayed && timeMillis < shownAfterMillis) {
      shownAfterMillis = timeMillis;
      installRecentPaths();
    }
  }

  /** Returns {@code entry} with only the versions that are safe to install or already shown. */
  Entry hideReplayedVersions(Entry entry) {
    if (isReplayed) {
      return entry;
    }
    DotSet shownDots =
        Stream.concat(Stream.of(entry.path()), entry.copyPaths().stream())
            .map(path -> context.index().getEntry(path).local())
            .filter(Objects::nonNull)
            .map(LocalFile::base)
            .reduce(newDots, DotSet::computeUnion);
    List<Version> shown =
        entry.getLive().stream()
            .filter(version ->
                shownDots.containsDot(version.dot()) || version.timeMillis() > shownAfterMillis)
            .toList();
    hasHiddenVersions |= shown.size() < entry.getLive().size();
    if (shown.isEmpty() && !entry.getLive().isEmpty() && entry.childCount() == 0) {
      // A file whose successor is hidden stays until then, instead of being removed.
      return Entry.ofEmpty(entry.path());
    }
    return entry.withState(new PathState(shown, entry.state().pending()));
  }

  /** Plans {@code path} again if it is recent, even while the installer is paused. */
  void requestInstall(String path) {
    RecentPath recent = recentByPath.get(path);
    if (recent != null && (isInstallingAll() || recent.isInstallable())) {
      beforeInstall.accept(path);
      installer.expediteInstall(path, recent.lane());
    }
  }

  List<Version> listVersions(String path) {
    RecentPath recent = recentByPath.get(path);
    return recent == null ? List.of() : recent.versions();
  }

  void clearPaths() {
    recentByPath.clear();
    finishReplay();
  }

  /** The time excludes an old commit that a restarted writer sends again. */
  private boolean isNewSegment(Segment segment, boolean isLive) {
    return (isLive && segment.records().getFirst().timeMillis() >= minTimeMillis)
        || !newDots.computeDifference(segment.context()).equals(newDots);
  }

  private void installRecentPaths() {
    recentByPath.forEach((path, recent) -> expeditePath(path, recent.lane()));
    if (hasHiddenVersions) {
      installer.requestAll();
    }
  }

  private boolean isInstallingAll() {
    return isReplayed || shownAfterMillis != Long.MAX_VALUE;
  }

  private void addPath(String path, Lane lane, @Nullable Version version, boolean isInstallable) {
    RecentPath previous = recentByPath.get(path);
    List<Version> versions =
        previous == null
            ? new ArrayList<>(context.index().getEntry(path).getLive())
            : previous.versions();
    if (version != null && versions.size() < MAX_VERSION_COUNT_PER_PATH) {
      versions.add(version);
    }
    // An older segment of the backlog must not demote the path of a new version.
    RecentPath recent =
        previous != null && previous.isInstallable() && !isInstallable
            ? previous
            : new RecentPath(lane, versions, isInstallable);
    recentByPath.putLast(path, recent);
    if (recentByPath.size() > MAX_PATH_COUNT) {
      recentByPath.pollFirstEntry();
    }
    if (recent.isInstallable()) {
      // A new task, so that the segment is merged first.
      context.getScheduler().execute(() -> expeditePath(path, recent.lane()));
    }
  }

  private void expeditePath(String path, Lane lane) {
    if (lane == Lane.INTERACTIVE
        && context.index().getMetadata().isHashing()
        && context.index().getEntry(path).local() == null) {
      scanWithAncestors(path);
    }
    beforeInstall.accept(path);
    installer.expediteInstall(path, lane);
  }

  /** Parents first, because the scan of a path needs its directory in the index. */
  private void scanWithAncestors(String path) {
    String parentPath = PathKeys.getParent(path);
    if (!context.index().isLocalDirectory(parentPath)) {
      scanWithAncestors(parentPath);
    }
    scanner.scanPath(path, Lane.INTERACTIVE, context.localWork().openToken());
  }
}
