package no.flette.device.disk;

import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import no.flette.core.IgnoreRules;
import no.flette.core.PathKeys;
import no.flette.platform.Clock;
import no.flette.platform.fs.FileStat;

/**
 * The lock files, descriptors and names that applications have just released. An application may
 * release a document at the start of a save, as LibreOffice does, so that is no proof of a close.
 * Thread-safe.
 */
public final class RecentReleases {
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(2);

  /** How long a save may keep the name of its open document vacant. */
  private static final Duration MAX_VACANCY = Duration.ofMinutes(10);

  private static final int MAX_VACANCY_COUNT = 4096;

  private static final int MAX_LOCK_DIRECTORY_COUNT = 1024;
  private static final int MAX_FORMER_LOCK_COUNT = 64;

  private record Vacancy(FileStat formerStat, long startNanos) {}

  private final Clock clock;

  /** The paths from which a user has removed a file. Oldest first. */
  private final SequencedMap<String, Vacancy> vacanciesByPath = new LinkedHashMap<>();

  /** The documents that had a writer when they were last examined. */
  private final Set<String> openPaths = new HashSet<>();

  /** When each lock file was found absent, or each document closed. Oldest first. */
  private final SequencedMap<String, Long> releaseNanosByPath = new LinkedHashMap<>();

  /** The lock files that have vanished at any time since the start. Oldest first. */
  private final SequencedMap<String, SequencedSet<String>> formerLockNamesByDirectory =
      new LinkedHashMap<>();

  /** The documents that had a lock file in an earlier run since the boot. */
  private final Set<String> formerlyLockedPaths = new HashSet<>();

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

  /** Records that the file with {@code formerStat} has left {@code path}. */
  public synchronized void recordVacancy(String path, FileStat formerStat) {
    vacanciesByPath.putLast(path, new Vacancy(formerStat, clock.getMonotonicNanos()));
    if (vacanciesByPath.size() > MAX_VACANCY_COUNT) {
      vacanciesByPath.pollFirstEntry();
    }
  }

  /** Returns the file that has left {@code diskPath} recently enough to be in a save. */
  public synchronized Optional<FileStat> findVacatingFile(String diskPath) {
    return Optional.ofNullable(vacanciesByPath.get(PathKeys.normalizePath(diskPath)))
        .filter(vacancy -> clock.getMonotonicNanos() - vacancy.startNanos() < MAX_VACANCY.toNanos())
        .map(Vacancy::formerStat);
  }

  /** Returns whether the document at {@code path} has had a lock file, however long ago. */
  public synchronized boolean wasLocked(String path) {
    SequencedSet<String> names = formerLockNamesByDirectory.get(PathKeys.getParent(path));
    return formerlyLockedPaths.contains(path)
        || (names != null
            && names.stream()
                .anyMatch(name -> IgnoreRules.isLockFor(name, PathKeys.getName(path))));
  }

  public synchronized void addFormerlyLocked(String path) {
    formerlyLockedPaths.add(path);
  }

  synchronized void addLockRelease(String directory, String lockName) {
    addRelease(PathKeys.joinPath(directory, lockName));
    SequencedSet<String> names =
        formerLockNamesByDirectory.getOrDefault(directory, new LinkedHashSet<>());
    names.addLast(lockName);
    formerLockNamesByDirectory.putLast(directory, names);
    if (names.size() > MAX_FORMER_LOCK_COUNT) {
      names.removeFirst();
    }
    if (formerLockNamesByDirectory.size() > MAX_LOCK_DIRECTORY_COUNT) {
      formerLockNamesByDirectory.pollFirstEntry();
    }
  }

  private void addRelease(String path) {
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
