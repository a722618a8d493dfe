package no.flette.bench.system;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Two TAP interfaces that pass Ethernet frames to each other after a delay. Unlike with {@link
 * LinkProxy}, the nodes' TCP sees the round-trip time, and the kernel needs no netem.
 */
final class DelayLine implements Closeable {
  private static final int O_RDWR = 2;
  private static final long TUNSETIFF = 0x400454caL;
  private static final short IFF_TAP_NO_PI = 0x1002;
  private static final int IFREQ_BYTES = 40;
  private static final int IFREQ_FLAGS_OFFSET = 16;
  private static final long MAX_FRAME_BYTES = 2048;
  private static final FunctionDescriptor TRANSFER =
      FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);
  private static final MethodHandle READ = bindFunction("read", TRANSFER);
  private static final MethodHandle WRITE = bindFunction("write", TRANSFER);
  private static final MethodHandle OPEN =
      bindFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
  private static final MethodHandle IOCTL =
      bindFunction("ioctl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS));
  private static final MethodHandle CLOSE =
      bindFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  private final Duration delay;
  private final int firstDescriptor;
  private final int secondDescriptor;
  private final ExecutorService readers = Executors.newCachedThreadPool();

  DelayLine(String firstInterface, String secondInterface, Duration delay) throws IOException {
    this.delay = delay;
    firstDescriptor = openInterface(firstInterface);
    secondDescriptor = openInterface(secondInterface);
    readers.execute(() -> forwardFrames(firstDescriptor, secondDescriptor));
    readers.execute(() -> forwardFrames(secondDescriptor, firstDescriptor));
  }

  /** The caller must first delete both interfaces, which ends the blocking reads. */
  @Override
  public void close() {
    readers.close();
    callFunction(CLOSE, firstDescriptor);
    callFunction(CLOSE, secondDescriptor);
  }

  private void forwardFrames(int source, int target) {
    try (Arena arena = Arena.ofShared();
        ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor()) {
      MemorySegment input = arena.allocate(MAX_FRAME_BYTES);
      MemorySegment output = arena.allocate(MAX_FRAME_BYTES);
      for (long length; (length = callFunction(READ, source, input, MAX_FRAME_BYTES)) > 0; ) {
        MemorySegment frame = MemorySegment.ofArray(input.asSlice(0, length).toArray(JAVA_BYTE));
        var _ =
            writer.schedule(
                () -> callFunction(WRITE, target, output.copyFrom(frame), frame.byteSize()),
                delay.toNanos(),
                TimeUnit.NANOSECONDS);
      }
    }
  }

  private static int openInterface(String name) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = (int) callFunction(OPEN, arena.allocateFrom("/dev/net/tun"), O_RDWR);
      MemorySegment request = arena.allocate(IFREQ_BYTES, Long.BYTES);
      request.setString(0, name);
      request.set(JAVA_SHORT, IFREQ_FLAGS_OFFSET, IFF_TAP_NO_PI);
      if (descriptor < 0 || callFunction(IOCTL, descriptor, TUNSETIFF, request) < 0) {
        throw new IOException("cannot create the TAP interface " + name + " with /dev/net/tun");
      }
      return descriptor;
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle bindFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }

  private static long callFunction(MethodHandle function, Object... arguments) {
    try {
      return ((Number) function.invokeWithArguments(arguments)).longValue();
    } catch (Throwable error) {
      throw new IllegalStateException("the arguments do not match " + function, error);
    }
  }
}
