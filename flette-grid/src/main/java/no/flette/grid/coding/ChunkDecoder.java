package no.flette.grid.coding;

import java.io.IOException;
import java.util.List;
import no.flette.core.ChunkRef;
import no.flette.core.Content;
import no.flette.core.Hash;
import no.flette.core.PackId;
import no.flette.core.PackRange;
import org.jspecify.annotations.Nullable;

/**
 * Turns 3 shares into verified plaintext. Not thread-safe. Use one instance for a run of chunks: it
 * keeps the key of the last pack.
 */
public final class ChunkDecoder {
  private record CachedCipher(PackId packId, int keyEpoch, ChunkCipher cipher) {}

  /** Writes the concatenated fragments, of {@code length} bytes each, to {@code framed}. */
  private interface FragmentWriter {
    void writeFragments(int length) throws CorruptChunkException;
  }

  private final FolderKeys keys;
  private @Nullable CachedCipher cachedCipher;
  private byte[] framed = new byte[0];

  public ChunkDecoder(FolderKeys keys) {
    this.keys = keys;
  }

  /**
   * Returns the plaintext of {@code chunk}.
   *
   * @param shares the chunk's range from 3 distinct servers
   * @throws CorruptChunkException if a share or {@code chunk} is wrong
   * @throws IOException if this device lacks the key of the chunk's epoch
   */
  public byte[] decodeChunk(ChunkRef chunk, List<ShareSlice> shares) throws IOException {
    return decodeFragments(
        chunk,
        length -> {
          for (ShareSlice share : shares) {
            if (share.maxLength() < length) {
              throw new CorruptChunkException(
                  "truncated share from server " + share.serverNumber());
            }
          }
          ReedSolomon.decodeShares(shares, length, framed);
        });
  }

  /**
   * Like {@link #decodeChunk}.
   *
   * @param stripes the results of {@link ReedSolomon#decodeShares} for consecutive ranges that
   *     partition the chunk's range
   */
  public byte[] decodeStripes(ChunkRef chunk, List<byte[]> stripes) throws IOException {
    return decodeFragments(
        chunk,
        length -> {
          int offset = 0;
          for (byte[] stripe : stripes) {
            int width = stripe.length / ReedSolomon.FRAGMENT_COUNT;
            for (int index = 0; index < ReedSolomon.FRAGMENT_COUNT; index++) {
              System.arraycopy(stripe, index * width, framed, index * length + offset, width);
            }
            offset += width;
          }
        });
  }

  private byte[] decodeFragments(ChunkRef chunk, FragmentWriter writer) throws IOException {
    PackRange range = chunk.range();
    try {
      checkLengths(chunk);
      int framedLength = ReedSolomon.FRAGMENT_COUNT * range.length();
      if (framed.length < framedLength) {
        framed = new byte[framedLength];
      }
      writer.writeFragments(range.length());
      byte[] payload =
          getCipher(range.packId(), chunk.keyEpoch())
              .decryptChunk(range.offset(), framed, framedLength);
      byte[] plaintext =
          payload.length == chunk.size()
              ? payload
              : Compression.decompressFrame(payload, chunk.size());
      if (!Hash.computeHash(plaintext).equals(chunk.hash())) {
        throw new CorruptChunkException("plaintext digest mismatch");
      }
      return plaintext;
    } catch (CorruptChunkException e) {
      throw new CorruptChunkException(
          "cannot decode the chunk at offset %d of pack %s: %s"
              .formatted(range.offset(), range.packId(), e.getMessage()),
          e);
    }
  }

  private static void checkLengths(ChunkRef chunk) throws CorruptChunkException {
    int length = chunk.range().length();
    if (chunk.size() < 1
        || chunk.size() > Content.MAX_CHUNK_BYTES
        || length < 1
        || length > ChunkCipher.computeShareLength(chunk.size())) {
      throw new CorruptChunkException(
          "invalid plaintext size " + chunk.size() + " or share length " + length);
    }
  }

  private ChunkCipher getCipher(PackId packId, int keyEpoch) throws IOException {
    if (cachedCipher == null
        || !cachedCipher.packId().equals(packId)
        || cachedCipher.keyEpoch() != keyEpoch) {
      cachedCipher =
          new CachedCipher(packId, keyEpoch, new ChunkCipher(keys.getKey(keyEpoch), packId));
    }
    return cachedCipher.cipher();
  }
}
