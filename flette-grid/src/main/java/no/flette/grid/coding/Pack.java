package no.flette.grid.coding;

import java.nio.ByteBuffer;
import java.util.List;
import no.flette.core.ChunkRef;
import no.flette.core.PackId;
import no.flette.core.PackRange;

/** An immutable sequence of encrypted chunks that yields any server's share. Thread-safe. */
public final class Pack {
  private final PackRange range;

  // Plane i is the concatenation of fragment i of every chunk, so one pass codes the whole pack.
  private final byte[][] planes;
  private final BufferLease buffers;

  Pack(PackId id, byte[][] planes, int shareLength, BufferLease buffers) {
    this.buffers = buffers;
    this.range = new PackRange(id, 0, shareLength);
    this.planes = planes;
  }

  public PackId getId() {
    return range.packId();
  }

  /** Returns the range of all chunks. Its length is the length of each share. */
  public PackRange getRange() {
    return range;
  }

  /**
   * Computes the shares of {@code servers}, in order. If the pack was built with a pool, each share
   * is a prefix of its array.
   */
  public List<byte[]> encodeShares(List<Integer> servers) {
    return ReedSolomon.encodeShares(planes, range.length(), servers, buffers::acquireBuffer);
  }

  /** Returns the concatenated frames of {@code chunks}: their ciphertext before erasure coding. */
  public byte[] copyFrames(List<ChunkRef> chunks) {
    ByteBuffer frames =
        ByteBuffer.allocate(
            planes.length * chunks.stream().mapToInt(chunk -> chunk.range().length()).sum());
    for (ChunkRef chunk : chunks) {
      for (byte[] plane : planes) {
        frames.put(plane, chunk.range().offset(), chunk.range().length());
      }
    }
    return frames.array();
  }

  /**
   * If the pack was built with a pool, returns its arrays and those of its shares to it. Neither
   * such a pack nor its shares may be read afterwards.
   */
  public void releaseBuffers() {
    buffers.releaseBuffers();
  }
}
