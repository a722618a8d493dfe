package no.flette.grid.coding;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Reuses arrays of one length. A new array of this size costs page faults and collections; see
 * journal/large-files.md. Free arrays are weakly referenced, so they never exhaust the heap or keep
 * an idle one large. Thread-safe.
 */
public final class BufferPool {

  private final int bufferLength;
  private final Deque<WeakReference<byte[]>> freeBuffers = new ArrayDeque<>();

  BufferPool(int bufferLength) {
    this.bufferLength = bufferLength;
  }

  /** Returns an array of at least {@code minLength} bytes, whose content is undefined. */
  byte[] acquireBuffer(int minLength) {
    // The windows count used bytes, so a short block must not occupy long arrays.
    if (minLength > bufferLength || minLength < bufferLength / 4 * 3) {
      return new byte[minLength];
    }
    byte[] buffer = pollBuffer();
    return buffer != null ? buffer : new byte[bufferLength];
  }

  /** Takes back an acquired array, which nothing may use afterwards. */
  public synchronized void releaseBuffer(byte[] buffer) {
    if (buffer.length == bufferLength) {
      freeBuffers.push(new WeakReference<>(buffer));
    }
  }

  private synchronized byte @Nullable [] pollBuffer() {
    byte[] buffer = null;
    while (buffer == null && !freeBuffers.isEmpty()) {
      buffer = freeBuffers.pop().get();
    }
    return buffer;
  }
}
