package no.flette.grid.coding;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import no.flette.core.Content;
import no.flette.core.Hash;
import no.flette.platform.fs.FileHandle;

/** Computes {@link Content#hash}. Thread-safe. */
public final class ContentHasher {
  private ContentHasher() {}

  /** Hashes the first {@code size} bytes of {@code file}. Blocks; fails if the file is shorter. */
  public static Hash hashFile(FileHandle file, long size) throws IOException {
    List<Hash> chunkHashes = new ArrayList<>();
    hashChunks(file, 0, size, (hash, _) -> chunkHashes.add(hash));
    return combineHashes(chunkHashes);
  }

  /**
   * Passes the hash and position of each chunk of the first {@code size} bytes of {@code file} to
   * {@code consumer}, beginning at the chunk boundary {@code start}. Blocks.
   */
  public static void hashChunks(
      FileHandle file, long start, long size, BiConsumer<Hash, Long> consumer) throws IOException {
    BufferPool pool = ContentChunker.createBlockPool();
    for (long position = start; position < size; ) {
      ContentChunker.Block block = ContentChunker.readBlock(file, size, position, pool);
      for (ContentChunker.Chunk chunk : block.chunks()) {
        consumer.accept(chunk.computeHash(), position + chunk.offset());
      }
      pool.releaseBuffer(block.getBuffer());
      position = block.endPosition();
    }
  }

  /** Returns the hash of the file whose chunks have {@code chunkHashes}, in order. */
  public static Hash combineHashes(List<Hash> chunkHashes) {
    if (chunkHashes.size() <= 1) {
      return chunkHashes.isEmpty() ? Content.EMPTY.hash() : chunkHashes.getFirst();
    }
    try {
      // Not SHA-256: with any prefix, a small file could contain exactly the digest's input.
      MessageDigest digest = MessageDigest.getInstance("SHA-512/256");
      chunkHashes.forEach(hash -> digest.update(hash.toBytes()));
      return Hash.readHash(ByteBuffer.wrap(digest.digest()));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("the JDK provides SHA-512/256", e);
    }
  }
}
