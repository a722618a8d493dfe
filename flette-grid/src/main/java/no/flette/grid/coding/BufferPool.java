package no.flette.grid.coding;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Reuses arrays of one length within one transfer. A new array of this size costs page faults and
 * collections; see journal/large-files.md. The pool holds at most as many arrays as were in use at
 * once. Thread-safe.
 */
public final class BufferPool {

  private final int bufferLength;
  private final Deque<byte[]> freeBuffers = new ArrayDeque<>();

  BufferPool(int bufferLength) {
    this.bufferLength = bufferLength;
  }

  /** Returns an array of at least {@code minLength} bytes, whose content is undefined. */
  byte[] acquireBuffer(int minLength) {
    if (minLength > bufferLength || minLength < bufferLength / 2) {
      return new byte[minLength];
    }
    byte[] buffer = pollBuffer();
    return buffer != null ? buffer : new byte[bufferLength];
  }

  /** Takes back an acquired array, which nothing may use afterwards. */
  public synchronized void releaseBuffer(byte[] buffer) {
    if (buffer.length == bufferLength) {
      freeBuffers.push(buffer);
    }
  }

  private synchronized byte @Nullable [] pollBuffer() {
    return freeBuffers.poll();
  }
}
