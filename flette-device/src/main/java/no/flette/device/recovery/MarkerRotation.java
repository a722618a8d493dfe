package no.flette.device.recovery;

import java.time.Duration;
import java.util.List;
import no.flette.device.disk.RootMarker;
import no.flette.device.index.FolderIndex;
import no.flette.grid.FolderId;
import no.flette.platform.Environment;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.Workers;

/**
 * Renames the {@link RootMarker} after the index changes, so that older copies of either no longer
 * match the other. No save or install waits for it.
 *
 * <p>The index durably accepts both names before the rename, and drops the old one only once the
 * rename is durable. So no crash or power loss looks like a restore.
 */
public final class MarkerRotation {
  private static final long INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** After an idle period, this many rotations start without delay. */
  private static final int BURST_COUNT = 4;

  /** Outdates a backup that read the files before the last change, and the marker after it. */
  private static final Duration IDLE_INTERVAL = Duration.ofHours(1);

  private final Environment environment;
  private final Scheduler scheduler;
  private final FolderId folderId;
  private final FolderIndex index;
  private final RootMarker marker;
  private long earliestStartNanos = Long.MIN_VALUE;
  private boolean isRequested;
  private boolean isRunning;

  public MarkerRotation(
      Environment environment, FolderId folderId, FolderIndex index, RootMarker marker) {
    this.environment = environment;
    this.scheduler = environment.scheduler();
    this.folderId = folderId;
    this.index = index;
    this.marker = marker;
  }

  public void startRotations() {
    index.setWriteObserver(this::requestRotation);
    scheduleIdleRotation();
  }

  private void scheduleIdleRotation() {
    scheduler.scheduleTask(
        IDLE_INTERVAL,
        () -> {
          requestRotation();
          scheduleIdleRotation();
        });
  }

  private void requestRotation() {
    isRequested = true;
    if (!isRunning) {
      isRunning = true;
      scheduleAttempt(this::acceptNewName);
    }
  }

  private void scheduleAttempt(Runnable attempt) {
    long nowNanos = environment.clock().getMonotonicNanos();
    earliestStartNanos =
        Math.max(earliestStartNanos, nowNanos - BURST_COUNT * INTERVAL_NANOS) + INTERVAL_NANOS;
    scheduler.scheduleTask(Duration.ofNanos(Math.max(0, earliestStartNanos - nowNanos)), attempt);
  }

  private void acceptNewName() {
    List<String> names = index.getMetadata().getRootMarkers();
    String newName = RootMarker.createName(folderId, names, environment.random());
    storeNames(List.of(names.getFirst(), newName), () -> renameMarker(newName));
    isRequested = false;
  }

  private void renameMarker(String newName) {
    scheduler.observeFuture(
        Workers.runAction(scheduler, Lane.INTERACTIVE, () -> marker.renameMarker(newName)),
        _ -> storeNames(List.of(newName), this::finishRotation),
        // The folder's scans report a missing root or a failing disk.
        _ -> scheduleAttempt(() -> renameMarker(newName)));
  }

  private void finishRotation() {
    isRunning = false;
    if (isRequested) {
      requestRotation();
    }
  }

  private void storeNames(List<String> names, Runnable onDurable) {
    index.getMetadata().setRootMarkers(names);
    scheduler.observeFuture(
        index.getTransactions().syncStore(Lane.INTERACTIVE), _ -> onDurable.run());
  }
}
