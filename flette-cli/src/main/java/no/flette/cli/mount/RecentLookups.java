package no.flette.cli.mount;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import no.flette.core.PathKeys;

/**
 * The last paths whose status each calling thread has requested. The kernel caches none, so they
 * show which system call is running. Thread-safe.
 */
final class RecentLookups {
  private static final int MAX_CALLER_COUNT = 1024;
  private static final int MAX_PATH_COUNT = 8;

  private final SequencedMap<Integer, List<String>> pathsByCallerId = new LinkedHashMap<>();

  synchronized void addLookup(int callerId, String path) {
    List<String> paths = pathsByCallerId.getOrDefault(callerId, new ArrayList<>());
    if (paths.isEmpty() || !paths.getLast().equals(path)) {
      paths.add(path);
    }
    if (paths.size() > MAX_PATH_COUNT) {
      paths.removeFirst();
    }
    pathsByCallerId.putLast(callerId, paths);
    if (pathsByCallerId.size() > MAX_CALLER_COUNT) {
      pathsByCallerId.pollFirstEntry();
    }
  }

  /**
   * Returns false if the caller's removal of {@code path} may be a rename over it. A rename looks
   * up its source right before its target, and a delete checks the access to the parent there.
   */
  synchronized boolean isDelete(int callerId, String path) {
    List<String> paths = pathsByCallerId.getOrDefault(callerId, List.of());
    int index = paths.lastIndexOf(path);
    return index > 0 && paths.get(index - 1).equals(PathKeys.getParent(path));
  }
}
