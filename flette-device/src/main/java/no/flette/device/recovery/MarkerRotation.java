package no.flette.device.recovery;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import no.flette.device.disk.MarkerNames;
import no.flette.device.disk.RootMarker;
import no.flette.device.index.FolderIndex;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;

/**
 * Renames the {@link RootMarker} as the index changes, so that older copies of either no longer
 * match the other.
 *
 * <p>The index accepts a range of names. Each commit raises the upper bound, and the marker follows
 * once that commit is durable, before anything acts on it. Each commit also records the durable
 * change count. So no crash or power loss looks like a restore.
 */
public final class MarkerRotation {
  /** Outdates a backup that read the files before the last change, and the marker after it. */
  private static final Duration IDLE_INTERVAL = Duration.ofHours(1);

  private final Scheduler scheduler;
  private final FolderIndex index;
  private final RootMarker marker;

  public MarkerRotation(Scheduler scheduler, FolderIndex index, RootMarker marker) {
    this.scheduler = scheduler;
    this.index = index;
    this.marker = marker;
  }

  public void startRotations() {
    index.setCommitObserver(this::raiseBounds);
    index
        .getTransactions()
        .setSyncEpilogues(() -> {
          String name = getUpperBound();
          return () -> tryRename(name);
        });
    scheduleIdleRotation();
  }

  private void scheduleIdleRotation() {
    scheduler.scheduleTask(
        IDLE_INTERVAL,
        () -> {
          raiseBounds();
          scheduler.observeFuture(
              index.getTransactions().syncStore(Lane.BULK), _ -> scheduleIdleRotation());
        });
  }

  private String getUpperBound() {
    return index.getMetadata().getRootMarkers().getLast();
  }

  private void raiseBounds() {
    String lowerBound = index.getMetadata().getRootMarkers().getFirst();
    index.getMetadata().setChangeCount(marker.getDurableChangeCount());
    index
        .getMetadata()
        .setRootMarkers(List.of(lowerBound, MarkerNames.getNextName(getUpperBound())));
  }

  private void tryRename(String name) {
    try {
      marker.renameMarker(name);
    } catch (IOException _) {
      // The index must stay writable without its root. The next sync repeats the rename.
    }
  }
}
