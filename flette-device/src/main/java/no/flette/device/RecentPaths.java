package no.flette.device;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import no.flette.core.CommittedSegment;
import no.flette.core.LogRecord;
import no.flette.core.PathKeys;
import no.flette.core.SegmentMerge;
import no.flette.core.Version;
import no.flette.device.install.Installer;
import no.flette.device.scan.Scanner;
import no.flette.device.work.FolderContext;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/**
 * The paths that other devices change during an adoption, which are hashed and installed ahead of
 * the rest (P5). Membership only sets a priority: once the log is replayed, every path is safe to
 * install. A wrong wall clock or an eviction therefore costs time, never correctness.
 */
final class RecentPaths {
  /** Covers clock skew, and segments that were sealed before the start and acknowledged after. */
  private static final Duration MAX_AGE_AT_START = Duration.ofMinutes(2);

  private static final int MAX_PATH_COUNT = 60_000;
  private static final int MAX_VERSION_COUNT_PER_PATH = 16;

  /** {@code versions} includes replaced ones, which a file that is not hashed yet may have. */
  private record RecentPath(Lane lane, List<Version> versions) {}

  private final FolderContext context;
  private final Installer installer;
  private final Scanner scanner;
  private final long minTimeMillis;
  private final SequencedMap<String, RecentPath> recentByPath = new LinkedHashMap<>();
  private boolean isInstalling;

  RecentPaths(FolderContext context, Installer installer, Scanner scanner) {
    this.context = context;
    this.installer = installer;
    this.scanner = scanner;
    this.minTimeMillis =
        context.environment().clock().getWallMillis() - MAX_AGE_AT_START.toMillis();
  }

  /** Adds the recent paths of a segment that is about to be merged. */
  void addSegment(CommittedSegment committed, Lane lane) {
    SegmentMerge merge = new SegmentMerge(committed, context.index().getKnowledge());
    List<LogRecord> records = committed.segment().records();
    for (int position = 0; position < records.size(); position++) {
      LogRecord record = records.get(position);
      if (isInstalling
          || record.timeMillis() >= minTimeMillis
          || recentByPath.containsKey(record.path())) {
        addPath(record.path(), lane, merge.getVersion(position));
      }
    }
  }

  /** Reports that the merged state is no longer an intermediate state of the log. */
  void startInstalling() {
    if (!isInstalling) {
      isInstalling = true;
      recentByPath.forEach((path, recent) -> expeditePath(path, recent.lane()));
    }
  }

  /** Plans {@code path} again if it is recent, even while the installer is paused. */
  void requestInstall(String path) {
    RecentPath recent = recentByPath.get(path);
    if (isInstalling && recent != null) {
      installer.expedite(path, recent.lane());
    }
  }

  List<Version> listVersions(String path) {
    RecentPath recent = recentByPath.get(path);
    return recent == null ? List.of() : recent.versions();
  }

  void clear() {
    recentByPath.clear();
  }

  private void addPath(String path, Lane lane, @Nullable Version version) {
    RecentPath previous = recentByPath.get(path);
    List<Version> versions =
        previous == null
            ? new ArrayList<>(context.index().getEntry(path).getLive())
            : previous.versions();
    if (version != null && versions.size() < MAX_VERSION_COUNT_PER_PATH) {
      versions.add(version);
    }
    recentByPath.putLast(path, new RecentPath(lane, versions));
    if (recentByPath.size() > MAX_PATH_COUNT) {
      recentByPath.pollFirstEntry();
    }
    if (isInstalling) {
      // A new task, so that the segment is merged first.
      context.getScheduler().execute(() -> expeditePath(path, lane));
    }
  }

  private void expeditePath(String path, Lane lane) {
    if (lane == Lane.INTERACTIVE
        && context.index().isHashing()
        && context.index().getEntry(path).local() == null) {
      scanWithAncestors(path);
    }
    installer.expedite(path, lane);
  }

  /** Parents first, because the scan of a path needs its directory in the index. */
  private void scanWithAncestors(String path) {
    String parentPath = PathKeys.getParent(path);
    if (!context.index().isLocalDirectory(parentPath)) {
      scanWithAncestors(parentPath);
    }
    scanner.scanPath(path, Lane.INTERACTIVE, context.localWork().openTicket());
  }
}
