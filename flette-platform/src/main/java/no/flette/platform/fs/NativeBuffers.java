package no.flette.platform.fs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.file.FileSystemException;
import org.jspecify.annotations.Nullable;

/** One thread's native memory for system call arguments, so that a call allocates none. */
final class NativeBuffers {
  /** PATH_MAX, which includes the terminating NUL. */
  static final int MAX_PATH_BYTES = 4096;

  private static final int STRUCTURE_BYTES = 256;
  private static final int DATA_BYTES = 128 << 10;
  private static final ThreadLocal<NativeBuffers> THREAD_BUFFERS =
      ThreadLocal.withInitial(NativeBuffers::new);

  /** Native memory and its address. Callers use absolute indexes only. */
  record Region(ByteBuffer bytes, long address) {
    static Region allocateRegion(int size) {
      ByteBuffer bytes = ByteBuffer.allocateDirect(size).order(ByteOrder.nativeOrder());
      return new Region(bytes, MemorySegment.ofBuffer(bytes).address());
    }

    /** Stores {@code text} as a C string and returns its address. */
    long putString(String text) throws FileSystemException {
      return putString(text.getBytes(UTF_8));
    }

    long putString(byte[] encoded) throws FileSystemException {
      if (encoded.length >= bytes.capacity()) {
        throw new FileSystemException(
            new String(encoded, UTF_8),
            null,
            encoded.length + " bytes exceed the limit of " + (bytes.capacity() - 1));
      }
      bytes.put(0, encoded).put(encoded.length, (byte) 0);
      return address;
    }

    /** Returns the bytes from {@code offset} to the first NUL, at most {@code maxLength}. */
    byte[] getStringBytes(int offset, int maxLength) {
      int length = 0;
      while (length < maxLength && bytes.get(offset + length) != 0) {
        length++;
      }
      byte[] result = new byte[length];
      bytes.get(offset, result);
      return result;
    }
  }

  final Region firstPath = Region.allocateRegion(MAX_PATH_BYTES);
  final Region secondPath = Region.allocateRegion(MAX_PATH_BYTES);
  final Region structure = Region.allocateRegion(STRUCTURE_BYTES);
  final LongBuffer structureWords = structure.bytes().asLongBuffer();

  /** On Linux the captured call state is one int, errno. */
  private final Region errno = Region.allocateRegion(Long.BYTES);

  private final MemorySegment callState = MemorySegment.ofBuffer(errno.bytes());
  private @Nullable Region data;

  private NativeBuffers() {}

  static NativeBuffers getForThread() {
    return THREAD_BUFFERS.get();
  }

  /** Returns the region for file content, directory entries and events. */
  Region getData() {
    if (data == null) {
      data = Region.allocateRegion(DATA_BYTES);
    }
    return data;
  }

  MemorySegment getCallState() {
    return callState;
  }

  int getErrno() {
    return errno.bytes().getInt(0);
  }
}
