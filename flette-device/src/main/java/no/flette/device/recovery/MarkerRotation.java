package no.flette.device.recovery;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.device.disk.MarkerNames;
import no.flette.device.disk.RootMarker;
import no.flette.device.index.FolderIndex;
import no.flette.platform.Environment;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.Workers;

/**
 * Renames the {@link RootMarker} as the index changes, so that older copies of either no longer
 * match the other.
 *
 * <p>The index accepts a range of names. Each commit raises the upper bound, and the marker follows
 * once that commit is durable, before anything acts on it. The lower bound follows in the
 * background, once the rename is durable. So no crash or power loss looks like a restore, and no
 * save waits for another fsync.
 */
public final class MarkerRotation {
  private static final long INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** After an idle period, this many syncs start without delay. */
  private static final int BURST_COUNT = 4;

  /** Outdates a backup that read the files before the last change, and the marker after it. */
  private static final Duration IDLE_INTERVAL = Duration.ofHours(1);

  private final Environment environment;
  private final Scheduler scheduler;
  private final FolderIndex index;
  private final RootMarker marker;
  private long earliestStartNanos = Long.MIN_VALUE;
  private boolean isRequested;
  private boolean isRunning;

  public MarkerRotation(Environment environment, FolderIndex index, RootMarker marker) {
    this.environment = environment;
    this.scheduler = environment.scheduler();
    this.index = index;
    this.marker = marker;
  }

  public void startRotations() {
    index.setCommitObserver(this::raiseUpperBound);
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
          raiseUpperBound();
          scheduleIdleRotation();
        });
  }

  private String getUpperBound() {
    return index.getMetadata().getRootMarkers().getLast();
  }

  private void raiseUpperBound() {
    String lowerBound = index.getMetadata().getRootMarkers().getFirst();
    index
        .getMetadata()
        .setRootMarkers(List.of(lowerBound, MarkerNames.getNextName(getUpperBound())));
    requestSync();
  }

  private void tryRename(String name) {
    try {
      marker.renameMarker(name);
    } catch (IOException _) {
      // The index must stay writable without its root. syncMarker repeats the rename.
    }
  }

  private void requestSync() {
    isRequested = true;
    if (!isRunning) {
      isRunning = true;
      scheduleAttempt(this::raiseLowerBound);
    }
  }

  private void scheduleAttempt(Runnable attempt) {
    long nowNanos = environment.clock().getMonotonicNanos();
    earliestStartNanos =
        Math.max(earliestStartNanos, nowNanos - BURST_COUNT * INTERVAL_NANOS) + INTERVAL_NANOS;
    scheduler.scheduleTask(Duration.ofNanos(Math.max(0, earliestStartNanos - nowNanos)), attempt);
  }

  private void raiseLowerBound() {
    CompletableFuture<Void> synced = syncIndex();
    String name = getUpperBound();
    isRequested = false;
    scheduler.observeFuture(synced, _ -> syncMarker(name));
  }

  private void syncMarker(String name) {
    scheduler.observeFuture(
        Workers.runAction(
            scheduler,
            Lane.INTERACTIVE,
            () -> {
              marker.renameMarker(name);
              marker.syncMarker();
            }),
        _ -> {
          index.getMetadata().setRootMarkers(List.of(name, getUpperBound()));
          scheduler.observeFuture(syncIndex(), _ -> finishSync());
        },
        // The folder's scans report a missing root or a failing disk.
        _ -> scheduleAttempt(() -> syncMarker(name)));
  }

  private void finishSync() {
    isRunning = false;
    if (isRequested) {
      requestSync();
    }
  }

  private CompletableFuture<Void> syncIndex() {
    return index.getTransactions().syncStore(Lane.INTERACTIVE);
  }
}
