package no.flette.grid.content;

import static no.flette.grid.coding.ContentChunker.BLOCK_BYTES;

/**
 * How much of one transfer may be unfinished, which is what an interruption loses.
 *
 * @param maxDepth the number of concurrent blocks
 */
record PipelineLimits(int blockBytes, int maxDepth) {
  /** One block is prepared while the other is transferred. */
  static final int MIN_DEPTH = 2;

  /** Leaves the limit to the link and the heap. */
  static final PipelineLimits DEFAULT = new PipelineLimits(BLOCK_BYTES, Integer.MAX_VALUE);

  private static final int MIN_BLOCK_BYTES = 512 << 10;

  private static final int RESUMED_BLOCK_COUNT = 4;
  private static final int FILE_BYTES_PER_UNFINISHED_BYTE = 200;

  /**
   * A transfer that {@code isResumed} expects further interruptions, so it keeps only 0.5% of the
   * file unfinished. That costs at most 200 round trips.
   */
  static PipelineLimits of(long fileSize, boolean isResumed) {
    if (!isResumed) {
      return DEFAULT;
    }
    long unfinishedBytes = fileSize / FILE_BYTES_PER_UNFINISHED_BYTE;
    int blockBytes =
        Math.clamp(unfinishedBytes / RESUMED_BLOCK_COUNT, MIN_BLOCK_BYTES, BLOCK_BYTES);
    return new PipelineLimits(blockBytes, (int) Math.max(MIN_DEPTH, unfinishedBytes / blockBytes));
  }
}
