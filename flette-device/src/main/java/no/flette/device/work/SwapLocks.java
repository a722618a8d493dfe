package no.flette.device.work;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import no.flette.core.PathKeys;

/** The paths that the installer is changing. What is on disk there is not evidence of an edit. */
public final class SwapLocks {
  private final Map<String, List<Runnable>> waitersByPath = new HashMap<>();
  private final Map<String, Set<String>> pathsByParent = new HashMap<>();

  public void lockPath(String path) {
    waitersByPath.putIfAbsent(path, new ArrayList<>(0));
    pathsByParent.computeIfAbsent(PathKeys.getParent(path), _ -> new LinkedHashSet<>()).add(path);
  }

  public void unlockPath(String path) {
    List<Runnable> waiters = waitersByPath.remove(path);
    if (waiters != null) {
      pathsByParent.computeIfPresent(
          PathKeys.getParent(path),
          (_, paths) -> {
            paths.remove(path);
            return paths.isEmpty() ? null : paths;
          });
      waiters.forEach(Runnable::run);
    }
  }

  public boolean isLocked(String path) {
    return waitersByPath.containsKey(path);
  }

  public List<String> listLockedChildren(String directory) {
    return List.copyOf(pathsByParent.getOrDefault(directory, Set.of()));
  }

  /** Runs {@code waiter} when the locked {@code path} is unlocked. */
  public void awaitUnlock(String path, Runnable waiter) {
    Objects.requireNonNull(waitersByPath.get(path)).add(waiter);
  }
}
