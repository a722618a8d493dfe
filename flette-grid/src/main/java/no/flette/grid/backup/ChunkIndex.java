package no.flette.grid.backup;

import no.flette.core.Hash;
import org.jspecify.annotations.Nullable;

/**
 * Maps the first 128 bits of a plaintext hash to a location, in about 50 bytes per chunk. Each read
 * verifies the whole hash. The shards grow separately, so growth needs little further memory.
 */
final class ChunkIndex {
  private static final int SHARD_COUNT = 256;

  /** Two words of the hash, the pack index with the offset, and the length; 0 in a free slot. */
  private static final int SLOT_WORDS = 4;

  private static final int INITIAL_SLOT_COUNT = 4;
  private static final long REMOVED_LENGTH = -1;

  /** A range of the pack with {@code packIndex}. */
  record Location(int packIndex, int offset, int length) {}

  private final long[][] shards = new long[SHARD_COUNT][SLOT_WORDS * INITIAL_SLOT_COUNT];
  private final int[] usedSlotCounts = new int[SHARD_COUNT];

  @Nullable Location findLocation(Hash hash) {
    long[] shard = shards[getShardIndex(hash)];
    int start = findSlot(shard, hash.word0(), hash.word1());
    long position = shard[start + 2];
    return shard[start + 3] <= 0
        ? null
        : new Location((int) (position >>> Integer.SIZE), (int) position, (int) shard[start + 3]);
  }

  void putLocation(Hash hash, Location location) {
    long position = ((long) location.packIndex() << Integer.SIZE) | location.offset();
    writeSlot(hash, position, location.length());
  }

  void removeLocation(Hash hash) {
    writeSlot(hash, 0, REMOVED_LENGTH);
  }

  private void writeSlot(Hash hash, long position, long length) {
    int shardIndex = getShardIndex(hash);
    long[] shard = shards[shardIndex];
    int start = findSlot(shard, hash.word0(), hash.word1());
    usedSlotCounts[shardIndex] += shard[start + 3] == 0 ? 1 : 0;
    long[] slot = {hash.word0(), hash.word1(), position, length};
    System.arraycopy(slot, 0, shard, start, SLOT_WORDS);
    if (usedSlotCounts[shardIndex] > shard.length / SLOT_WORDS * 4 / 5) {
      shards[shardIndex] = growShard(shard);
    }
  }

  private static long[] growShard(long[] shard) {
    long[] grown = new long[shard.length / SLOT_WORDS * 3 / 2 * SLOT_WORDS];
    for (int start = 0; start < shard.length; start += SLOT_WORDS) {
      if (shard[start + 3] != 0) {
        System.arraycopy(
            shard, start, grown, findSlot(grown, shard[start], shard[start + 1]), SLOT_WORDS);
      }
    }
    return grown;
  }

  /** Returns the start of the slot that has the key, or of the free slot for it. */
  private static int findSlot(long[] shard, long word0, long word1) {
    int start = Math.floorMod(word1, shard.length / SLOT_WORDS) * SLOT_WORDS;
    while (shard[start + 3] != 0 && (shard[start] != word0 || shard[start + 1] != word1)) {
      start = (start + SLOT_WORDS) % shard.length;
    }
    return start;
  }

  private static int getShardIndex(Hash hash) {
    return Math.floorMod(hash.word0(), SHARD_COUNT);
  }
}
