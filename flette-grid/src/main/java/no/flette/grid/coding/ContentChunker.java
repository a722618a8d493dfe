package no.flette.grid.coding;

import static no.flette.core.Content.MAX_CHUNK_BYTES;

import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import no.flette.core.Hash;
import no.flette.platform.fs.FileHandle;

/**
 * Splits files at content-defined boundaries with FastCDC, so that an edit changes only the chunks
 * around it. Thread-safe. Content hashes depend on the boundaries: the constants are a format.
 */
public final class ContentChunker {
  /** The most that one call to {@link #readBlock} reads. */
  public static final int BLOCK_BYTES = 4 << 20;

  static final int MIN_CHUNK_BYTES = 128 << 10;

  // Past the minimum, one position in 128 Ki is a boundary, so the mean length is 256 KiB.
  private static final long BOUNDARY_MASK = -1L << (Long.SIZE - 17);
  private static final long[] GEAR = buildGearTable();

  /** One chunk's plaintext, inside the buffer of its block. */
  @SuppressWarnings("ArrayRecordComponent") // Chunks are compared by hash.
  public record Chunk(byte[] buffer, int offset, int length) {
    public Hash computeHash() {
      return Hash.computeHash(buffer, offset, length);
    }
  }

  /** Consecutive chunks of a file, and the file position after the last one. */
  public record Block(List<Chunk> chunks, long endPosition) {
    public byte[] getBuffer() {
      return chunks.getFirst().buffer();
    }
  }

  private ContentChunker() {}

  /** Returns a pool for {@link #readBlock}. */
  public static BufferPool createBlockPool() {
    return new BufferPool(BLOCK_BYTES);
  }

  /**
   * Reads the next chunks of the first {@code size} bytes of {@code file}. Blocks.
   *
   * @param position 0, or the end position of the previous block; less than {@code size}
   * @param pool supplies the block's buffer, which the caller may release
   * @throws EOFException if the file is shorter than {@code size}
   */
  public static Block readBlock(FileHandle file, long size, long position, BufferPool pool)
      throws IOException {
    return readBlock(file, size, position, BLOCK_BYTES, pool);
  }

  /** Returns the bytes to read for a block. Only the next byte shows where a chunk ends. */
  public static int computeReadLength(long remainingBytes, int maxLength) {
    return (int) Math.min(Math.max(maxLength, MAX_CHUNK_BYTES + 1), remainingBytes);
  }

  /** Returns one chunk, or several that total at most {@code maxLength} bytes. */
  public static Block readBlock(
      FileHandle file, long size, long position, int maxLength, BufferPool pool)
      throws IOException {
    int length = computeReadLength(size - position, maxLength);
    byte[] buffer = pool.acquireBuffer(length);
    if (file.readBytes(position, buffer, 0, length) < length) {
      throw new EOFException("the file became shorter than " + size + " bytes while it was read");
    }
    if (size <= MAX_CHUNK_BYTES) {
      return new Block(List.of(new Chunk(buffer, 0, length)), size);
    }
    boolean isLastBlock = position + length == size;
    List<Chunk> chunks = new ArrayList<>();
    int offset = 0;
    while (offset < length) {
      int end = findChunkEnd(buffer, offset, length);
      if (end == length && !isLastBlock) {
        break; // The chunk may continue, so the next block reads it again.
      }
      if (end > maxLength && offset > 0) {
        break;
      }
      chunks.add(new Chunk(buffer, offset, end - offset));
      offset = end;
    }
    return new Block(chunks, position + offset);
  }

  /** Returns the first allowed end whose 64 preceding bytes match, or the last allowed end. */
  static int findChunkEnd(byte[] buffer, int start, int length) {
    int from = start + MIN_CHUNK_BYTES;
    int limit = Math.min(length, start + MAX_CHUNK_BYTES);
    if (from >= limit) {
      return limit;
    }
    long fingerprint = 0;
    for (int i = from - Long.SIZE; i < from; i++) {
      fingerprint = (fingerprint << 1) + GEAR[buffer[i] & 0xff];
    }
    for (int i = from; i < limit; i++) {
      if ((fingerprint & BOUNDARY_MASK) == 0) {
        return i;
      }
      fingerprint = (fingerprint << 1) + GEAR[buffer[i] & 0xff];
    }
    return limit;
  }

  private static long[] buildGearTable() {
    long[] table = new long[256];
    for (int value = 0; value < table.length; value++) {
      table[value] = Hash.computeHash(new byte[] {(byte) value}).word0();
    }
    return table;
  }
}
