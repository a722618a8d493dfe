package no.flette.device.work;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The paths that the installer is changing. What is on disk there is not evidence of an edit. */
public final class SwapLocks {
  private final Map<String, List<Runnable>> waitersByPath = new HashMap<>();

  public void lock(String path) {
    waitersByPath.putIfAbsent(path, new ArrayList<>(0));
  }

  public void unlock(String path) {
    List<Runnable> waiters = waitersByPath.remove(path);
    if (waiters != null) {
      waiters.forEach(Runnable::run);
    }
  }

  public boolean isLocked(String path) {
    return waitersByPath.containsKey(path);
  }

  /** Runs {@code waiter} when the locked {@code path} is unlocked. */
  public void awaitUnlock(String path, Runnable waiter) {
    Objects.requireNonNull(waitersByPath.get(path)).add(waiter);
  }
}
