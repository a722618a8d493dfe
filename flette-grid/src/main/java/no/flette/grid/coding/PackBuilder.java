package no.flette.grid.coding;

import static no.flette.grid.coding.ReedSolomon.FRAGMENT_COUNT;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import no.flette.core.ChunkRef;
import no.flette.core.Content;
import no.flette.core.Hash;
import no.flette.core.PackId;
import no.flette.core.PackRange;
import org.jspecify.annotations.Nullable;

/** Compresses and encrypts chunks into one new pack. Single-use and not thread-safe. */
public final class PackBuilder {
  private final PackId packId;
  private final int keyEpoch;
  private final ChunkCipher cipher;
  private final BufferLease buffers;
  private final byte[][] planes = new byte[FRAGMENT_COUNT][0];
  private byte[] framed = new byte[0];
  private int shareLength;

  /**
   * Starts a pack with a new ID, under the current key.
   *
   * @param random the source of the pack ID, which must never repeat within a folder
   */
  public PackBuilder(RandomGenerator random, FolderKeys keys) throws IOException {
    this(random, keys, null);
  }

  /** Starts a pack whose arrays and shares come from {@code pool}, if there is one. */
  public PackBuilder(RandomGenerator random, FolderKeys keys, @Nullable BufferPool pool)
      throws IOException {
    this(generateId(random), keys, pool);
  }

  private PackBuilder(PackId packId, FolderKeys keys, @Nullable BufferPool pool)
      throws IOException {
    this.buffers = new BufferLease(pool);
    this.packId = packId;
    this.keyEpoch = keys.getCurrentEpoch();
    this.cipher = new ChunkCipher(keys.getKey(keyEpoch), packId);
  }

  /** Starts a pack that full servers accept; see {@link PackId#isForReclamation}. */
  public static PackBuilder createForReclamation(RandomGenerator random, FolderKeys keys)
      throws IOException {
    return new PackBuilder(generateId(random).markForReclamation(), keys, null);
  }

  private static PackId generateId(RandomGenerator random) {
    return new PackId(random.nextLong(), random.nextLong());
  }

  /** Returns a pool for packs that each hold one block of {@link ContentChunker}. */
  public static BufferPool createSharePool() {
    int maxChunkCount = ContentChunker.BLOCK_BYTES / ContentChunker.MIN_CHUNK_BYTES;
    return new BufferPool(computeMaxShareLength(maxChunkCount, ContentChunker.BLOCK_BYTES));
  }

  /** Allocates space for {@code chunkCount} more chunks that total {@code totalSize} bytes. */
  public void reserveCapacity(int chunkCount, int totalSize) {
    ensureCapacity(shareLength + computeMaxShareLength(chunkCount, totalSize));
  }

  /** Appends one chunk of 1 to {@link Content#MAX_CHUNK_BYTES} bytes. */
  public ChunkRef appendChunk(byte[] data) {
    return appendChunk(data, 0, data.length, Hash.computeHash(data));
  }

  /** Appends one chunk whose plaintext digest {@code hash} the caller already has. */
  public ChunkRef appendChunk(byte[] data, int offset, int length, Hash hash) {
    if (length < 1 || length > Content.MAX_CHUNK_BYTES) {
      throw new IllegalArgumentException(
          "chunk length " + length + " is not from 1 to " + Content.MAX_CHUNK_BYTES);
    }
    byte[] compressed = Compression.compressBytes(data, offset, length);
    PackRange range =
        compressed == null
            ? appendPayload(data, offset, length)
            : appendPayload(compressed, 0, compressed.length);
    return new ChunkRef(range, keyEpoch, length, hash);
  }

  /** Appends {@code data} of any length as consecutive chunks of the maximum size. */
  public List<ChunkRef> appendSplit(byte[] data) {
    List<ChunkRef> chunks = new ArrayList<>();
    for (int offset = 0; offset < data.length; offset += Content.MAX_CHUNK_BYTES) {
      int length = Math.min(Content.MAX_CHUNK_BYTES, data.length - offset);
      chunks.add(appendChunk(data, offset, length, Hash.computeHash(data, offset, length)));
    }
    return chunks;
  }

  /** Returns the pack of the chunks appended so far. */
  public Pack buildPack() {
    return new Pack(packId, planes.clone(), shareLength, buffers);
  }

  private static int computeMaxShareLength(int chunkCount, int totalSize) {
    return ChunkCipher.computeShareLength(totalSize)
        + chunkCount * ChunkCipher.computeShareLength(1);
  }

  private PackRange appendPayload(byte[] payload, int offset, int length) {
    PackRange range = new PackRange(packId, shareLength, ChunkCipher.computeShareLength(length));
    if (framed.length < FRAGMENT_COUNT * range.length()) {
      // One pooled array, which has the length of a plane, serves every chunk of a block.
      int minLength = buffers.isPooled() ? planes[0].length : 0;
      framed = buffers.acquireBuffer(Math.max(FRAGMENT_COUNT * range.length(), minLength));
    }
    cipher.encryptChunk(range.offset(), payload, offset, length, framed);
    ensureCapacity(range.getEnd());
    for (int i = 0; i < FRAGMENT_COUNT; i++) {
      System.arraycopy(framed, i * range.length(), planes[i], range.offset(), range.length());
    }
    shareLength = range.getEnd();
    return range;
  }

  private void ensureCapacity(int capacity) {
    if (capacity > planes[0].length) {
      int newCapacity = Math.max(capacity, 2 * planes[0].length);
      for (int i = 0; i < FRAGMENT_COUNT; i++) {
        byte[] plane = buffers.acquireBuffer(newCapacity);
        System.arraycopy(planes[i], 0, plane, 0, shareLength);
        planes[i] = plane;
      }
    }
  }
}
