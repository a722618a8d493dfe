package no.flette.grid.format;

import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;
import no.flette.core.Content;

/**
 * Salts plaintext whose chunk hashes a server can read: segment bodies and entry pages. Without a
 * salt in every chunk, a server could confirm a guess of a chunk's paths against its hash.
 */
public final class ChunkSalts {
  private static final int SALT_BYTES = 16;

  /** The plaintext that fits in one chunk beside its salt. */
  public static final int MAX_PAYLOAD_BYTES = Content.MAX_CHUNK_BYTES - SALT_BYTES;

  private ChunkSalts() {}

  /** Returns {@code plaintext} with a random salt at every multiple of the maximum chunk size. */
  public static byte[] insertSalts(byte[] plaintext, RandomGenerator random) {
    int chunkCount = Math.ceilDiv(plaintext.length, MAX_PAYLOAD_BYTES);
    ByteBuffer salted = ByteBuffer.allocate(plaintext.length + chunkCount * SALT_BYTES);
    for (int offset = 0; offset < plaintext.length; offset += MAX_PAYLOAD_BYTES) {
      salted.putLong(random.nextLong()).putLong(random.nextLong());
      salted.put(plaintext, offset, Math.min(MAX_PAYLOAD_BYTES, plaintext.length - offset));
    }
    return salted.array();
  }

  /** Reverses {@link #insertSalts}. */
  public static byte[] removeSalts(byte[] salted) throws FormatException {
    int chunkCount = Math.ceilDiv(salted.length, Content.MAX_CHUNK_BYTES);
    FormatException.checkRange(
        "size of the last salted chunk in bytes",
        salted.length - (chunkCount - 1) * Content.MAX_CHUNK_BYTES,
        SALT_BYTES + 1,
        Content.MAX_CHUNK_BYTES);
    ByteBuffer plaintext = ByteBuffer.allocate(salted.length - chunkCount * SALT_BYTES);
    for (int offset = SALT_BYTES; offset < salted.length; offset += Content.MAX_CHUNK_BYTES) {
      plaintext.put(salted, offset, Math.min(MAX_PAYLOAD_BYTES, salted.length - offset));
    }
    return plaintext.array();
  }
}
