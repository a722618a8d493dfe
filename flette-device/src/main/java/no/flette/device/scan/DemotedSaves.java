package no.flette.device.scan;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import no.flette.device.work.FolderContext;
import no.flette.device.work.LaneClassifier;
import no.flette.device.work.ScanQueue;
import no.flette.platform.Lane;

/**
 * Returns a burst of changes to the interactive lane if it has ended too soon for an import. In the
 * bulk lane it would wait for the whole of an earlier import.
 */
final class DemotedSaves {
  /** Without an earlier import, a small burst is uploaded by then and delays no save. */
  private static final Duration IDLE_DELAY = Duration.ofSeconds(10);

  private static final int MAX_BURST_COUNT = 256;

  /** The demoted files of one directory or new tree. */
  private static final class Burst {
    final Set<String> paths = new LinkedHashSet<>();
    long totalCostBytes;
    long updateNanos;
  }

  private final FolderContext context;
  private final ScanQueue scans;
  private final LaneClassifier classifier;
  private final Map<LaneClassifier.Bucket, Burst> burstsByBucket = new HashMap<>();
  private final Set<String> promotedPaths = new HashSet<>();

  DemotedSaves(FolderContext context, ScanQueue scans) {
    this.context = context;
    this.scans = scans;
    this.classifier = scans.getClassifier();
  }

  /** Records that the reported change of {@code path} is in the bulk lane. */
  void addFile(String path, long size) {
    long nowNanos = context.getMonotonicNanos();
    LaneClassifier.Bucket bucket = classifier.getParentBucket(path, nowNanos);
    Burst burst = burstsByBucket.get(bucket);
    if (burst == null) {
      if (burstsByBucket.size() == MAX_BURST_COUNT) {
        return;
      }
      burst = new Burst();
      burstsByBucket.put(bucket, burst);
      context.getScheduler().scheduleTask(IDLE_DELAY, () -> promoteIfIdle(bucket));
    }
    burst.updateNanos = nowNanos;
    if (burst.paths.add(path)) {
      burst.totalCostBytes += LaneClassifier.getCostBytes(size);
    }
    if (burst.totalCostBytes > LaneClassifier.FOLDER_BURST_BYTES) {
      burst.paths.clear();
    }
  }

  /**
   * Returns whether the present scan of {@code path} must put its change in the interactive lane.
   */
  boolean takePromotion(String path) {
    return !promotedPaths.isEmpty() && promotedPaths.remove(path);
  }

  private void promoteIfIdle(LaneClassifier.Bucket bucket) {
    Burst burst = Objects.requireNonNull(burstsByBucket.get(bucket));
    Duration remaining = IDLE_DELAY.minus(context.getElapsed(burst.updateNanos));
    if (remaining.isPositive()) {
      context.getScheduler().scheduleTask(remaining, () -> promoteIfIdle(bucket));
      return;
    }
    burstsByBucket.remove(bucket);
    for (String path : burst.paths) {
      promotedPaths.add(path);
      scans.scanPath(path, Lane.INTERACTIVE, context.getGeneration());
    }
  }
}
