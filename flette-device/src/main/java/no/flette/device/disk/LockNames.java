package no.flette.device.disk;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import no.flette.core.PathKeys;
import no.flette.platform.Clock;
import no.flette.platform.fs.FileStat;

/** The names of the lock files that scans and events have shown, by directory. Thread-safe. */
public final class LockNames {
  private final Clock clock;
  private final Map<String, List<String>> namesByDirectory = new ConcurrentHashMap<>();

  /** The minimum over all observations, so that a step of the wall clock expires no lock (I6). */
  private final AtomicLong bootWallMillis;

  private volatile boolean isScanned;

  public LockNames(Clock clock) {
    this.clock = clock;
    this.bootWallMillis = new AtomicLong(clock.getBootWallMillis());
  }

  /** Returns names that may have been deleted since, or nothing before the first scan has ended. */
  public Optional<List<String>> findNames(String diskDirectory) {
    return isScanned
        ? Optional.of(
            namesByDirectory.getOrDefault(PathKeys.normalizePath(diskDirectory), List.of()))
        : Optional.empty();
  }

  public void setNames(String directory, List<String> diskNames) {
    namesByDirectory.compute(directory, (_, _) -> diskNames.isEmpty() ? null : diskNames);
  }

  public void addName(String directory, String diskName) {
    namesByDirectory.merge(
        directory,
        List.of(diskName),
        (known, added) -> Stream.concat(known.stream(), added.stream()).distinct().toList());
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
