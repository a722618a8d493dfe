package no.flette.device.disk;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import no.flette.core.PathKeys;
import no.flette.platform.Clock;
import no.flette.platform.fs.DirectoryEntry;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/** The names of the lock files that scans and events have shown, by directory. Thread-safe. */
public final class LockNames {
  private static final int MIN_LARGE_ENTRY_COUNT = 1024;

  private final Clock clock;
  private final RecentReleases releases;
  private final Map<String, List<String>> namesByDirectory = new ConcurrentHashMap<>();
  private final Map<String, Integer> entryCountsByLargeDirectory = new ConcurrentHashMap<>();

  /** The directories that had changed since the boot when the first scan found them. */
  private final Set<String> changedDirectories = ConcurrentHashMap.newKeySet();

  /** The minimum over all observations, so that a step of the wall clock expires no lock (I6). */
  private final AtomicLong bootWallMillis;

  private volatile boolean isScanned;

  public LockNames(Clock clock) {
    this.clock = clock;
    this.releases = new RecentReleases(clock);
    this.bootWallMillis = new AtomicLong(clock.getBootWallMillis());
  }

  /** Returns names that may have been deleted since, or nothing before the first scan has ended. */
  public Optional<List<String>> findNames(String diskDirectory) {
    return isScanned ? Optional.of(listKnownNames(diskDirectory)) : Optional.empty();
  }

  public List<String> listKnownNames(String diskDirectory) {
    return namesByDirectory.getOrDefault(PathKeys.normalizePath(diskDirectory), List.of());
  }

  /** Returns the size of the last listing for a lock file's lookup; 0 unless that was large. */
  public int getEntryCount(String diskDirectory) {
    return entryCountsByLargeDirectory.getOrDefault(diskDirectory, 0);
  }

  public void setEntryCount(String diskDirectory, int count) {
    entryCountsByLargeDirectory.compute(
        diskDirectory, (_, _) -> count < MIN_LARGE_ENTRY_COUNT ? null : count);
  }

  public RecentReleases getReleases() {
    return releases;
  }

  public void setNames(String directory, List<String> diskNames) {
    updateNames(directory, _ -> diskNames);
  }

  /** Records that a lock file is absent. That is a release if its name was known. */
  public void removeName(String directory, String diskName) {
    updateNames(directory, known -> known.stream().filter(name -> !name.equals(diskName)).toList());
  }

  /** The release is recorded first, so that a concurrent lookup finds either it or the name. */
  private void updateNames(String directory, UnaryOperator<List<String>> update) {
    namesByDirectory.compute(
        directory,
        (_, previous) -> {
          List<String> known = Objects.requireNonNullElse(previous, List.of());
          List<String> names = update.apply(known);
          Set<String> retained = new HashSet<>(names);
          known.stream()
              .filter(name -> !retained.contains(name))
              .forEach(name -> releases.addLockRelease(directory, name));
          return names.isEmpty() ? null : names;
        });
  }

  public void addName(String directory, String diskName) {
    namesByDirectory.merge(
        directory,
        List.of(diskName),
        (known, added) -> Stream.concat(known.stream(), added.stream()).distinct().toList());
  }

  public void observeEntries(String diskDirectory, List<DirectoryEntry> entries) {
    if (!isScanned) {
      entries.forEach(
          entry -> observeDirectory(PathKeys.joinPath(diskDirectory, entry.name()), entry.stat()));
    }
  }

  /** Call before this run has installed anything in {@code diskPath}. */
  public void observeDirectory(String diskPath, @Nullable FileStat stat) {
    if (stat != null && stat.type() == FileStat.Type.DIRECTORY && !isStale(stat)) {
      changedDirectories.add(PathKeys.normalizePath(diskPath));
    }
  }

  /** Returns whether a lock file may have come and gone beside {@code path} during a stop. */
  public boolean mayHaveMissedLock(String path) {
    return changedDirectories.contains(PathKeys.getParent(path));
  }

  /** Returns whether the first scan has ended. */
  public boolean isScanned() {
    return isScanned;
  }

  public void markScanned() {
    isScanned = true;
  }

  /** Returns whether a lock file was last written before the boot, which ended its application. */
  public boolean isStale(FileStat stat) {
    return TimeUnit.NANOSECONDS.toMillis(stat.modifiedNanos())
            + WorkingCopy.getTimestampTick(stat).toMillis()
        < getBootMillis();
  }

  public long getBootMillis() {
    return bootWallMillis.accumulateAndGet(clock.getBootWallMillis(), Math::min);
  }
}
