package no.flette.grid.coding;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The arrays of one pack, which return to their pool together. Thread-safe. */
final class BufferLease {
  private final @Nullable BufferPool pool;
  private final List<byte[]> buffers = new ArrayList<>();
  private boolean isReleased;

  /** Without a {@code pool}, arrays are new, have their exact length and stay valid. */
  BufferLease(@Nullable BufferPool pool) {
    this.pool = pool;
  }

  boolean isPooled() {
    return pool != null;
  }

  synchronized byte[] acquireBuffer(int minLength) {
    if (pool == null) {
      return new byte[minLength];
    }
    // A share of a released pack would have another pack's bytes and a valid checksum.
    if (isReleased) {
      throw new IllegalStateException("the pack's buffers have been released");
    }
    buffers.add(pool.acquireBuffer(minLength));
    return buffers.getLast();
  }

  synchronized void releaseBuffers() {
    if (pool != null) {
      isReleased = true;
      buffers.forEach(pool::releaseBuffer);
      buffers.clear();
    }
  }
}
