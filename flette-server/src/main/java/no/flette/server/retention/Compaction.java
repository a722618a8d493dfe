package no.flette.server.retention;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import no.flette.platform.Futures;
import no.flette.server.repair.RateLimiter;
import no.flette.server.store.VolumeCompactor;
import no.flette.server.store.VolumeIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compacts the volume with the largest share of garbage while the store has too much of it. */
final class Compaction implements BackgroundJob.Step {
  private static final Logger LOGGER = LoggerFactory.getLogger(Compaction.class);
  private static final double MAX_GARBAGE_RATIO = 0.06;
  private static final double MAX_GARBAGE_RATIO_WHEN_FULL = 0.01;

  /** A growing volume with less garbage than this is left until it ends or stops growing. */
  private static final double MAX_GROWING_GARBAGE_RATIO = 0.5;

  /** An active volume is ended only for garbage of this fraction of the target size. */
  private static final int MIN_ACTIVE_GARBAGE_DIVISOR = 1024;

  private static final long GROWTH_CHECK_MILLIS = 5000;
  private static final long FAILED_VOLUME_DELAY_MILLIS = Duration.ofMinutes(2).toMillis();

  private final VolumeCompactor compactor;
  private final RateLimiter rateLimiter;
  private final Set<Long> failedVolumeIds = new TreeSet<>();
  private Map<Long, Long> activeSizes = Map.of();
  private long volumeId;
  private long position;

  Compaction(VolumeCompactor compactor, RateLimiter rateLimiter) {
    this.compactor = compactor;
    this.rateLimiter = rateLimiter;
  }

  @Override
  public CompletableFuture<Long> runStep() {
    if (volumeId == 0) {
      return compactor.isNearlyFull().thenCompose(this::selectVolume);
    }
    return compactor
        .copyBatch(volumeId, position)
        .thenCompose(batch -> {
          position = batch.nextPosition();
          return batch.byteCount() > 0
              ? rateLimiter.acquireBytes(batch.byteCount())
              : compactor.deleteVolume(volumeId).thenRun(() -> volumeId = 0);
        })
        .handle((_, error) -> error == null ? 0 : skipVolume(Futures.requireIoException(error)));
  }

  /** Another volume may be readable, or small enough to fit, so one failure stops nothing. */
  private long skipVolume(IOException failure) {
    LOGGER.warn("Compacting volume {} failed: {}", Long.toHexString(volumeId), failure.toString());
    failedVolumeIds.add(volumeId);
    volumeId = 0;
    return BackgroundJob.BATCH_PAUSE_MILLIS;
  }

  private CompletableFuture<Long> selectVolume(boolean isFull) {
    double maxRatio = isFull ? MAX_GARBAGE_RATIO_WHEN_FULL : MAX_GARBAGE_RATIO;
    List<VolumeIndex.Usage> usages = compactor.listUsages();
    boolean hasExcess =
        usages.stream().mapToLong(VolumeIndex.Usage::getGarbageBytes).sum()
            > maxRatio * usages.stream().mapToLong(VolumeIndex.Usage::size).sum();
    List<VolumeIndex.Usage> candidates =
        usages.stream()
            .filter(
                usage -> usage.liveBytes() == 0 || (hasExcess && getGarbageRatio(usage) > maxRatio))
            .filter(usage ->
                !compactor.isActive(usage.volumeId())
                    || usage.getGarbageBytes()
                        >= compactor.getTargetVolumeBytes() / MIN_ACTIVE_GARBAGE_DIVISOR)
            .filter(usage -> !failedVolumeIds.contains(usage.volumeId()))
            .toList();
    Optional<VolumeIndex.Usage> best =
        candidates.stream()
            .filter(usage -> !isGrowing(usage))
            .max(Comparator.comparingDouble(Compaction::getGarbageRatio));
    if (best.isPresent()) {
      return startVolume(best.get().volumeId());
    }
    activeSizes =
        candidates.stream()
            .collect(Collectors.toMap(VolumeIndex.Usage::volumeId, VolumeIndex.Usage::size));
    long delayMillis = failedVolumeIds.isEmpty() ? BackgroundJob.IDLE : FAILED_VOLUME_DELAY_MILLIS;
    failedVolumeIds.clear();
    return BackgroundJob.continueAfter(candidates.isEmpty() ? delayMillis : GROWTH_CHECK_MILLIS);
  }

  private CompletableFuture<Long> startVolume(long id) {
    return (compactor.isActive(id)
            ? compactor.endVolume(id)
            : CompletableFuture.<Void>completedFuture(null))
        .thenApply(_ -> {
          volumeId = id;
          position = 0;
          return 0L;
        });
  }

  private boolean isGrowing(VolumeIndex.Usage usage) {
    return compactor.isActive(usage.volumeId())
        && getGarbageRatio(usage) < MAX_GROWING_GARBAGE_RATIO
        && activeSizes.getOrDefault(usage.volumeId(), 0L) != usage.size();
  }

  private static double getGarbageRatio(VolumeIndex.Usage usage) {
    return usage.liveBytes() == 0 ? 1 : (double) usage.getGarbageBytes() / usage.size();
  }
}
