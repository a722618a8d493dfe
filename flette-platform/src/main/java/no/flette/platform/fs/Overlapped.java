package no.flette.platform.fs;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import no.flette.platform.os.NativeLibrary.Result;

/** An OVERLAPPED structure with its own event. Its arena must outlive a pending operation. */
record Overlapped(MemorySegment structure, long event) implements AutoCloseable {
  static final int INFINITE = -1;

  static Overlapped allocateStructure(Arena arena, Path path, long filePosition)
      throws IOException {
    Result event = Win32.callFunction("CreateEventW", 0, /* manual reset */ 1, 0, 0);
    if (event.value() == 0) {
      throw Win32.createException(event.errorCode(), path, null);
    }
    return new Overlapped(
        arena.allocateFrom(JAVA_LONG, 0, 0, filePosition, event.value()), event.value());
  }

  /** Waits for the operation whose call returned {@code start}, and returns its outcome. */
  Result awaitResult(WindowsHandle handle, Result start) {
    if (start.getIntValue() == 0 && start.errorCode() != Win32.ERROR_IO_PENDING) {
      return start;
    }
    try (Arena arena = Arena.ofConfined()) {
      return Win32.callFunction(
          "GetOverlappedResult", handle.value(), structure, arena.allocate(JAVA_INT), 1);
    }
  }

  /** Returns the number of bytes that the completed operation transferred. */
  int getByteCount() {
    return (int) structure.getAtIndex(JAVA_LONG, 1);
  }

  @Override
  public void close() {
    Win32.callFunction("CloseHandle", event);
  }
}
