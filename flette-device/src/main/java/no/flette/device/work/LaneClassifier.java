package no.flette.device.work;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import no.flette.core.Content;
import no.flette.core.PathKeys;
import no.flette.platform.Lane;

/**
 * Tells an ordinary save from one file of an import, so that the save has priority over the import.
 *
 * <p>Each directory has a token bucket, and a newly discovered tree shares one. Changes are
 * interactive while their bucket has tokens. That misses an import into known directories, or one
 * that continues after a pause or a restart, so the saves of the whole folder are limited too.
 */
public final class LaneClassifier {
  private static final double BURST_TOKENS = 48;
  private static final double TOKENS_PER_SECOND = 48;
  private static final double BURST_NEW_BYTES = 2 << 20;
  private static final double NEW_BYTES_PER_SECOND = 512 << 10;
  private static final long NEW_TREE_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MAX_DIRECTORY_COUNT = 16_384;

  public static final double FOLDER_BURST_BYTES = 8 << 20;
  private static final int MIN_SAVE_BYTES = 8 << 10;

  /** A leaky bucket. It also counts what it rejects, so a long import gets no steady share. */
  private static final class FolderLimit {
    private final double bytesPerSecond;
    private double levelBytes;
    private long updateNanos;

    FolderLimit(double bytesPerSecond) {
      this.bytesPerSecond = bytesPerSecond;
    }

    boolean admitSave(long size, long nowNanos) {
      if (levelBytes > 0) {
        levelBytes = Math.max(0, levelBytes - (nowNanos - updateNanos) * bytesPerSecond / 1e9);
      }
      updateNanos = nowNanos;
      boolean isAdmitted = levelBytes < FOLDER_BURST_BYTES;
      levelBytes =
          Math.min(
              levelBytes + getCostBytes(size),
              FOLDER_BURST_BYTES + Math.max(bytesPerSecond, Content.MAX_CHUNK_BYTES));
      return isAdmitted;
    }
  }

  /** The state of one directory, or of a new tree. */
  public static final class Bucket {
    double tokens = BURST_TOKENS;
    long refillNanos;
    long newTreeEndNanos;
    double newBytes;

    /** Once empty, a bucket must refill completely, so a long import gets no steady share. */
    boolean isExhausted;

    Bucket(long nowNanos, long newTreeNanos) {
      refillNanos = nowNanos;
      newTreeEndNanos = nowNanos + newTreeNanos;
    }
  }

  private final SequencedMap<String, Bucket> bucketsByDirectory = new LinkedHashMap<>();
  private final FolderLimit reportedSaves = new FolderLimit(16 << 20);

  /**
   * Listings find a backlog only as fast as it is uploaded, so this is below a slow link's rate.
   */
  private final FolderLimit listedSaves = new FolderLimit(128 << 10);

  /** Denies a steady share to an import that consists of many small bursts. */
  private final FolderLimit promotedSaves = new FolderLimit(128 << 10);

  /** Returns what a file of {@code size} bytes adds to the limits of the folder. */
  public static long getCostBytes(long size) {
    return Math.clamp(size, MIN_SAVE_BYTES, Content.MAX_CHUNK_BYTES);
  }

  public Bucket getParentBucket(String path, long nowNanos) {
    return getBucket(PathKeys.getParent(path), nowNanos);
  }

  /** Counts an unpublished file of a burst that has ended small, and returns its lane. */
  public Lane limitPromotions(long size, long nowNanos) {
    return promotedSaves.admitSave(size, nowNanos) ? Lane.INTERACTIVE : Lane.BULK;
  }

  /** Counts one change at {@code path} and returns its lane. */
  Lane classifyPath(String path, long nowNanos) {
    Bucket bucket = getBucket(PathKeys.getParent(path), nowNanos);
    bucket.tokens =
        Math.min(
            BURST_TOKENS,
            bucket.tokens + (nowNanos - bucket.refillNanos) * TOKENS_PER_SECOND / 1e9);
    bucket.newBytes =
        Math.max(0, bucket.newBytes - (nowNanos - bucket.refillNanos) * NEW_BYTES_PER_SECOND / 1e9);
    bucket.refillNanos = nowNanos;
    bucket.isExhausted = bucket.tokens < (bucket.isExhausted ? BURST_TOKENS : 1);
    bucket.tokens = Math.max(0, bucket.tokens - 1);
    return bucket.isExhausted ? Lane.BULK : Lane.INTERACTIVE;
  }

  /**
   * Counts the bytes of a new file that {@link #classifyPath} has put in {@code lane}, and returns
   * its lane. The count alone would let an import occupy a slow link for a minute.
   */
  public Lane classifyNewFile(String path, long size, Lane lane, long nowNanos) {
    if (lane == Lane.BULK) {
      return lane;
    }
    Bucket bucket = getBucket(PathKeys.getParent(path), nowNanos);
    if (bucket.newBytes > BURST_NEW_BYTES) {
      return Lane.BULK;
    }
    // One large file is a save, and several are an import.
    bucket.newBytes += Math.min(size, Content.MAX_CHUNK_BYTES);
    return Lane.INTERACTIVE;
  }

  /**
   * Counts a changed file that is interactive for its directory, and returns its final lane.
   *
   * @param isListed whether a listing found the change. Those have their own limit, so that a
   *     backlog demotes no save that the watcher reports.
   */
  public Lane limitSaves(long size, boolean isListed, long nowNanos) {
    return (isListed ? listedSaves : reportedSaves).admitSave(size, nowNanos)
        ? Lane.INTERACTIVE
        : Lane.BULK;
  }

  /** Notes a directory that appeared or disappeared as a whole. */
  public void addTree(String path, long nowNanos) {
    Bucket parent = getBucket(PathKeys.getParent(path), nowNanos);
    if (parent.isExhausted) {
      parent.newTreeEndNanos = nowNanos + NEW_TREE_NANOS;
    }
    putBucket(
        path,
        nowNanos - parent.newTreeEndNanos < 0 ? parent : new Bucket(nowNanos, NEW_TREE_NANOS));
  }

  private Bucket getBucket(String directory, long nowNanos) {
    Bucket bucket = bucketsByDirectory.get(directory);
    // A tree stops sharing its bucket once the import that created it has ended.
    if (bucket == null || nowNanos - bucket.refillNanos > NEW_TREE_NANOS) {
      bucket = new Bucket(nowNanos, 0);
    }
    putBucket(directory, bucket);
    return bucket;
  }

  private void putBucket(String directory, Bucket bucket) {
    bucketsByDirectory.putLast(directory, bucket);
    if (bucketsByDirectory.size() > MAX_DIRECTORY_COUNT) {
      bucketsByDirectory.pollFirstEntry();
    }
  }
}
