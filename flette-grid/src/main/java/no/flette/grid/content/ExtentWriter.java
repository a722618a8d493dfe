package no.flette.grid.content;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import no.flette.grid.content.ChunkLayout.Extent;
import no.flette.platform.fs.FileHandle;

/**
 * Writes the blocks of one download. Writes to one file are serial, so adjacent extents are first
 * joined in native memory, in parallel, and then cost one system call. Blocking and thread-safe.
 */
final class ExtentWriter implements AutoCloseable {
  private final FileHandle target;
  private final int maxBlockBytes;
  private final Arena arena = Arena.ofShared();
  private final Queue<ByteBuffer> freeBuffers = new ConcurrentLinkedQueue<>();
  // One buffer is filled while the other is written.
  private final Semaphore bufferPermits = new Semaphore(2);

  ExtentWriter(FileHandle target, int maxBlockBytes) {
    this.target = target;
    this.maxBlockBytes = maxBlockBytes;
  }

  /** Writes {@code extents}, which are from one block and in file order. */
  void writeExtents(List<Extent> extents, List<byte[]> plaintexts) throws IOException {
    bufferPermits.acquireUninterruptibly();
    ByteBuffer buffer =
        Objects.requireNonNullElseGet(
            freeBuffers.poll(), () -> arena.allocate(maxBlockBytes).asByteBuffer());
    try {
      writeThroughBuffer(extents, plaintexts, buffer);
    } finally {
      freeBuffers.add(buffer.clear());
      bufferPermits.release();
    }
    // Keeps the disk busy during the transfer, so that the caller's final sync is short.
    long start = extents.getFirst().position();
    target.startWriteback(start, extents.getLast().getEnd() - start);
  }

  /** Frees the buffers. No write may be running. */
  @Override
  public void close() {
    arena.close();
  }

  private void writeThroughBuffer(List<Extent> extents, List<byte[]> plaintexts, ByteBuffer buffer)
      throws IOException {
    for (int i = 0; i < extents.size(); i++) {
      buffer.put(plaintexts.get(i));
      long end = extents.get(i).getEnd();
      if (i + 1 == extents.size() || extents.get(i + 1).position() != end) {
        // Linux serializes buffered writes to one file, and its waiters spin where these sleep.
        synchronized (this) {
          target.writeBytes(end - buffer.position(), buffer.flip());
        }
        buffer.clear();
      }
    }
  }
}
