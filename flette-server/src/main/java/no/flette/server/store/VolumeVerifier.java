package no.flette.server.store;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileSystem;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the volumes that were removed, truncated or overwritten, by their {@link VolumeStamp}, and
 * reads what the index expects in them. Damage that changes no stamp is left to reads and scrubs.
 */
public final class VolumeVerifier {
  private static final Logger LOGGER = LoggerFactory.getLogger(VolumeVerifier.class);
  private static final Duration PASS_INTERVAL = Duration.ofHours(1);

  private record Change(long volumeId, VolumeStamp indexed, VolumeStamp actual) {}

  private final Scheduler scheduler;
  private final FileSystem fileSystem;
  private final ShareStore store;
  private final RecordIndexer indexer;
  private final VolumeIndex volumes;
  private final Map<Long, CompletableFuture<Void>> verifications = new HashMap<>();
  private final Set<Long> changedVolumeIds = new HashSet<>();
  private CompletableFuture<Void> comparison = CompletableFuture.completedFuture(null);

  VolumeVerifier(
      Scheduler scheduler, FileSystem fileSystem, ShareStore store, RecordIndexer indexer) {
    this.scheduler = scheduler;
    this.fileSystem = fileSystem;
    this.store = store;
    this.indexer = indexer;
    this.volumes = indexer.getTables().volumes();
  }

  /** Calls {@link #startPass} now and periodically. */
  public void startPeriodicPasses() {
    scheduler.observeFuture(
        startPass(), _ -> scheduler.scheduleTask(PASS_INTERVAL, this::startPeriodicPasses));
  }

  /**
   * Completes when all stamps are compared. The changed volumes are then read in the background.
   */
  public CompletableFuture<Void> startPass() {
    if (comparison.isDone() && verifications.isEmpty()) {
      List<Long> volumeIds =
          volumes.listUsages().stream().map(VolumeIndex.Usage::volumeId).toList();
      comparison =
          compareStamps(Lane.BULK, volumeIds)
              .thenAccept(changes -> {
                changedVolumeIds.clear();
                scheduler.observeFuture(
                    verifyVolumes(changes),
                    _ -> {},
                    failure -> LOGGER.warn("Verifying a volume failed: {}", failure.toString()));
              });
    }
    return comparison;
  }

  /** Returns the number of volumes in which the index may list shares that are lost. */
  public int countChangedVolumes() {
    return changedVolumeIds.size();
  }

  /** Completes when the damage in those of {@code volumeIds} that have changed is flagged. */
  public CompletableFuture<Void> checkVolumes(Lane lane, Collection<Long> volumeIds) {
    return compareStamps(lane, volumeIds).thenCompose(this::verifyVolumes);
  }

  /**
   * Runs {@link #checkVolumes} in parallel with {@code write}. An append compares the stamp of its
   * own volume, so the active one needs no check if it has grown.
   */
  public CompletableFuture<Void> checkDuringWrite(
      Set<Long> volumeIds, CompletableFuture<Void> write) {
    long activeId = indexer.getActiveVolumeId(Lane.INTERACTIVE);
    VolumeStamp activeStamp = volumes.findStamp(activeId);
    return checkVolumes(Lane.INTERACTIVE, volumeIds.stream().filter(id -> id != activeId).toList())
        .thenCompose(_ -> write)
        .thenCompose(_ ->
            volumeIds.contains(activeId) && Objects.equals(activeStamp, volumes.findStamp(activeId))
                ? checkVolumes(Lane.INTERACTIVE, List.of(activeId))
                : CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<List<Change>> compareStamps(Lane lane, Collection<Long> volumeIds) {
    Map<Long, VolumeStamp> stamps = new LinkedHashMap<>();
    volumeIds.forEach(volumeId -> stamps.computeIfAbsent(volumeId, volumes::findStamp));
    if (stamps.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    return scheduler
        .offloadWork(lane, () -> findChanges(stamps))
        .thenApply(changes ->
            changes.stream()
                .filter(change -> isCurrent(change) && !mayBeOwnAppend(change))
                .toList());
  }

  private CompletableFuture<Void> verifyVolumes(List<Change> changes) {
    CompletableFuture<Void> result = CompletableFuture.completedFuture(null);
    for (Change change : changes) {
      changedVolumeIds.add(change.volumeId());
      result =
          result
              .thenCompose(_ -> verifyVolume(change))
              .thenRun(() -> changedVolumeIds.remove(change.volumeId()));
    }
    return result;
  }

  /** Blocking. */
  private List<Change> findChanges(Map<Long, VolumeStamp> stamps) {
    List<Change> changes = new ArrayList<>();
    stamps.forEach((volumeId, indexed) -> {
      VolumeStamp actual;
      try {
        actual = VolumeStamp.readStamp(fileSystem, volumeId);
      } catch (IOException _) {
        actual = VolumeStamp.ABSENT; // The reads decide, and report the cause.
      }
      if (!actual.equals(indexed)) {
        changes.add(new Change(volumeId, indexed, actual));
      }
    });
    return changes;
  }

  private CompletableFuture<Void> verifyVolume(Change change) {
    if (!isCurrent(change)) {
      return CompletableFuture.completedFuture(null);
    }
    return verifications.computeIfAbsent(
        change.volumeId(),
        volumeId -> {
          LOGGER.warn(
              "Verifying {}: it has {}; expected {}",
              Volumes.getPath(volumeId),
              change.actual(),
              change.indexed());
          int generation = store.getIndex().getGeneration();
          CompletableFuture<Void> result =
              readVolume(volumeId, 0)
                  .thenRun(() -> {
                    // An index that was reopened meanwhile has lost the damage flags.
                    if (isCurrent(change) && generation == store.getIndex().getGeneration()) {
                      volumes.setStamp(volumeId, change.actual());
                      store.getIndex().commitWrites();
                    }
                  });
          scheduler.observeFuture(
              result,
              _ -> verifications.remove(volumeId, result),
              _ -> verifications.remove(volumeId, result));
          return result;
        });
  }

  private CompletableFuture<Void> readVolume(long volumeId, long position) {
    if (store.getIndex().isReadOnly()) {
      return CompletableFuture.failedFuture(
          new IOException("a read-only index cannot flag damage"));
    }
    return store
        .getCompactor()
        .verifyBatch(volumeId, position)
        .thenCompose(batch ->
            batch.byteCount() > 0
                ? readVolume(volumeId, batch.nextPosition())
                : CompletableFuture.completedFuture(null));
  }

  private boolean isCurrent(Change change) {
    return change.indexed().equals(volumes.findStamp(change.volumeId()));
  }

  private boolean mayBeOwnAppend(Change change) {
    return store.getCompactor().isActive(change.volumeId())
        && store.isWriting(Volumes.getLane(change.volumeId()))
        && change.actual().size() >= change.indexed().size();
  }
}
