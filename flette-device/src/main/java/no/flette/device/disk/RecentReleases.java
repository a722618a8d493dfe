package no.flette.device.disk;

import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import no.flette.core.IgnoreRules;
import no.flette.core.PathKeys;
import no.flette.platform.Clock;

/**
 * The lock files and descriptors that applications have just released. An application may release a
 * document at the start of a save, as LibreOffice does, so that is no proof of a close.
 * Thread-safe.
 */
public final class RecentReleases {
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(2);

  private final Clock clock;

  /** The documents that had a writer when they were last examined. */
  private final Set<String> openPaths = new HashSet<>();

  /** When each lock file was found absent, or each document closed. Oldest first. */
  private final SequencedMap<String, Long> releaseNanosByPath = new LinkedHashMap<>();

  RecentReleases(Clock clock) {
    this.clock = clock;
  }

  /** Records whether some process has the document at {@code diskPath} open. */
  public synchronized void recordDescriptor(String diskPath, boolean isOpen) {
    String path = PathKeys.normalizePath(diskPath);
    if (isOpen) {
      openPaths.add(path);
    } else if (openPaths.remove(path)) {
      addRelease(path);
    }
  }

  /** Returns whether the document at {@code diskPath} was released within the grace period. */
  public synchronized boolean containsDocument(String diskPath) {
    removeExpired();
    if (releaseNanosByPath.isEmpty()) {
      return false;
    }
    String path = PathKeys.normalizePath(diskPath);
    String directory = PathKeys.getParent(path);
    return releaseNanosByPath.containsKey(path)
        || releaseNanosByPath.keySet().stream()
            .filter(lockPath -> PathKeys.getParent(lockPath).equals(directory))
            .anyMatch(lockPath ->
                IgnoreRules.isLockFor(PathKeys.getName(lockPath), PathKeys.getName(path)));
  }

  synchronized void addRelease(String path) {
    removeExpired();
    releaseNanosByPath.putLast(path, clock.getMonotonicNanos());
  }

  private void removeExpired() {
    long oldestNanos = clock.getMonotonicNanos() - GRACE_PERIOD.toNanos();
    while (!releaseNanosByPath.isEmpty()
        && releaseNanosByPath.firstEntry().getValue() < oldestNanos) {
      releaseNanosByPath.pollFirstEntry();
    }
  }
}
