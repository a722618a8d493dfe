package no.flette.device.work;

import java.util.ArrayList;
import java.util.List;

/**
 * Runs the bulk installs of a catch-up after the long merges of all folders of a device. They share
 * the event loop, so the first folder's installs would otherwise delay the last one's listing.
 */
public final class MergeGate {
  private final List<Runnable> waiting = new ArrayList<>();
  private int mergeCount;

  public void startMerge() {
    mergeCount++;
  }

  /** Ends a merge, and runs {@code install} once none is running. */
  public void finishMerge(Runnable install) {
    waiting.add(install);
    if (--mergeCount == 0) {
      List<Runnable> released = List.copyOf(waiting);
      waiting.clear();
      released.forEach(Runnable::run);
    }
  }
}
