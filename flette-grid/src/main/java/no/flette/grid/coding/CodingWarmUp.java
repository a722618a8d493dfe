package no.flette.grid.coding;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import no.flette.core.ChunkRef;
import no.flette.core.Hash;

/** Makes the JVM load and compile the coding path before the first transfer needs it. */
public final class CodingWarmUp {
  private static final List<Integer> SERVERS = List.of(0, 1, 2, 3, 4, 5, 6, 7, 8, 9);
  private static final int PACK_COUNT = 60;
  private static final int CHUNKS_PER_PACK = 64;
  private static final int CHUNKER_CALL_COUNT = 1000;

  private static final FolderKeys KEYS =
      new FolderKeys() {
        @Override
        public int getCurrentEpoch() {
          return 0;
        }

        @Override
        public byte[] getKey(int epoch) {
          return new byte[32];
        }
      };

  private CodingWarmUp() {}

  /** Loads zstd, which the first segment would otherwise load on the event loop. */
  public static void preloadLibrary() {
    var _ = Compression.compressBytes(new byte[1024], 0, 1024);
  }

  /** Encodes and decodes synthetic packs. Blocks; run it once on a background thread. */
  public static void warmUp() {
    SplittableRandom random = new SplittableRandom(1);
    byte[] data = new byte[2 * ChunkCipher.RECORD_BYTES];
    random.nextBytes(data);
    warmUpChunker(random);
    try {
      Compression.decompressFrame(
          Objects.requireNonNull(Compression.compressBytes(new byte[1024], 0, 1024)), 1024);
      for (int i = 0; i < PACK_COUNT; i++) {
        runRoundTrip(random, data);
      }
    } catch (IOException e) {
      throw new AssertionError("an intact chunk did not decode", e);
    }
  }

  /** Chunking is the one sequential stage of an upload, so slow code there delays all of it. */
  private static void warmUpChunker(SplittableRandom random) {
    byte[] data = new byte[ContentChunker.MIN_CHUNK_BYTES * 4];
    random.nextBytes(data);
    for (int i = 0; i < CHUNKER_CALL_COUNT; i++) {
      ContentChunker.findChunkEnd(data, random.nextInt(data.length), data.length);
    }
  }

  private static void runRoundTrip(SplittableRandom random, byte[] data) throws IOException {
    PackBuilder builder = new PackBuilder(random, KEYS);
    ChunkRef[] chunks = new ChunkRef[CHUNKS_PER_PACK];
    for (int i = 0; i < chunks.length; i++) {
      // Compiled code is discarded at the first branch that the profile never saw, so lengths vary.
      int length = 1 + random.nextInt(i % 16 == 0 ? data.length : 1024);
      chunks[i] = builder.appendChunk(data, 0, length, Hash.computeHash(data, 0, length));
    }
    List<byte[]> shares = builder.buildPack().encodeShares(SERVERS);
    ChunkDecoder decoder = new ChunkDecoder(KEYS);
    for (ChunkRef chunk : chunks) {
      int offset = chunk.range().offset();
      decoder.decodeChunk(
          chunk,
          List.of(
              new ShareSlice(0, shares.get(0), offset),
              new ShareSlice(1, shares.get(1), offset),
              new ShareSlice(2, shares.get(2), offset)));
    }
  }
}
