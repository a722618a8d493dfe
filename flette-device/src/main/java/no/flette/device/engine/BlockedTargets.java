package no.flette.device.engine;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import no.flette.device.index.Journal;
import org.jspecify.annotations.Nullable;

/**
 * When each path that the scanner cannot read or sync first appeared. A file that vanished at about
 * that time may have been moved there, so its delete waits until the path is readable or gone. The
 * times are stored, because after a restart every blocked path would look new.
 */
final class BlockedTargets {
  private static final long MAX_DISTANCE_MILLIS = Duration.ofSeconds(10).toMillis();

  private final Journal journal;
  private final Map<String, Map<String, Long>> timesByDirectory = new HashMap<>();

  /** Has one path per time, and is rebuilt after a change. */
  private @Nullable NavigableMap<Long, String> pathsByTime;

  BlockedTargets(Journal journal) {
    this.journal = journal;
    for (Journal.BlockedEntry entry : journal.listBlockedEntries()) {
      timesByDirectory
          .computeIfAbsent(entry.directory(), _ -> new HashMap<>())
          .put(entry.path(), entry.sinceMillis());
    }
  }

  /** Replaces what the last listing of {@code directory} found. Returns whether that changed. */
  boolean setPaths(String directory, Set<String> paths, long wallMillis) {
    Map<String, Long> previous = timesByDirectory.getOrDefault(directory, Map.of());
    if (previous.keySet().equals(paths)) {
      return false;
    }
    Map<String, Long> times = new HashMap<>();
    paths.forEach(path -> times.put(path, previous.getOrDefault(path, wallMillis)));
    previous.forEach((path, time) ->
        journal.removeBlockedEntry(new Journal.BlockedEntry(directory, path, time)));
    times.forEach(
        (path, time) -> journal.putBlockedEntry(new Journal.BlockedEntry(directory, path, time)));
    timesByDirectory.compute(directory, (_, _) -> times.isEmpty() ? null : times);
    pathsByTime = null;
    return true;
  }

  boolean isEmpty() {
    return timesByDirectory.isEmpty();
  }

  Optional<String> findTarget(long removedMillis) {
    if (pathsByTime == null) {
      NavigableMap<Long, String> paths = new TreeMap<>();
      timesByDirectory
          .values()
          .forEach(times -> times.forEach((path, time) -> paths.put(time, path)));
      pathsByTime = paths;
    }
    return Optional.ofNullable(pathsByTime.ceilingEntry(removedMillis - MAX_DISTANCE_MILLIS))
        .filter(entry -> entry.getKey() <= removedMillis + MAX_DISTANCE_MILLIS)
        .map(Map.Entry::getValue);
  }
}
