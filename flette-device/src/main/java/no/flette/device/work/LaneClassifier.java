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
 * interactive while their bucket has tokens.
 */
public final class LaneClassifier {
  private static final double BURST_TOKENS = 48;
  private static final double TOKENS_PER_SECOND = 48;
  private static final double BURST_NEW_BYTES = 2 << 20;
  private static final double NEW_BYTES_PER_SECOND = 512 << 10;
  private static final long NEW_TREE_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MAX_DIRECTORY_COUNT = 16_384;

  private static final class Bucket {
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
   * its final lane. The count alone would let an import occupy a slow link for a minute.
   */
  public Lane classifyNewFile(String path, long size, Lane lane, long nowNanos) {
    // A larger file has a priority of its own, and delays no small save.
    if (lane == Lane.BULK || size > Content.MAX_CHUNK_BYTES) {
      return lane;
    }
    Bucket bucket = getBucket(PathKeys.getParent(path), nowNanos);
    if (bucket.newBytes > BURST_NEW_BYTES) {
      return Lane.BULK;
    }
    bucket.newBytes += size;
    return Lane.INTERACTIVE;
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
