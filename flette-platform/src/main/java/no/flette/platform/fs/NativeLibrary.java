package no.flette.platform.fs;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.util.Collections;

/**
 * Calls C functions with integer and string parameters through one downcall shape. On 64-bit macOS
 * and Windows a function ignores surplus arguments, and the upper half of a 32-bit one.
 */
final class NativeLibrary {
  private static final int ARGUMENT_COUNT = 7;

  /** A function's result. {@code errorCode} is meaningful only if the value shows a failure. */
  record Result(long value, int errorCode) {
    int getIntValue() {
      return (int) value;
    }
  }

  private final SymbolLookup symbols;
  private final Charset charset;
  private final long errorOffset;
  private final MethodHandle downcall;

  /** {@code errorName} is {@code errno} or {@code GetLastError}. */
  NativeLibrary(SymbolLookup symbols, Charset charset, String errorName) {
    this.symbols = symbols;
    this.charset = charset;
    errorOffset =
        Linker.Option.captureStateLayout()
            .byteOffset(MemoryLayout.PathElement.groupElement(errorName));
    var parameters = Collections.nCopies(ARGUMENT_COUNT, JAVA_LONG).toArray(MemoryLayout[]::new);
    downcall =
        Linker.nativeLinker()
            .downcallHandle(
                FunctionDescriptor.of(JAVA_LONG, parameters),
                Linker.Option.captureCallState(errorName))
            .asSpreader(long[].class, ARGUMENT_COUNT);
  }

  /** Passes each {@link Number} by value, and any other argument as its NUL-terminated string. */
  Result callFunction(String name, Object... arguments) {
    try (Arena arena = Arena.ofConfined()) {
      long[] values = new long[ARGUMENT_COUNT];
      for (int index = 0; index < arguments.length; index++) {
        values[index] =
            arguments[index] instanceof Number number
                ? number.longValue()
                : arena.allocateFrom(arguments[index].toString(), charset).address();
      }
      MemorySegment callState = arena.allocate(Linker.Option.captureStateLayout());
      long value = (long) downcall.invokeExact(symbols.findOrThrow(name), callState, values);
      return new Result(value, callState.get(JAVA_INT, errorOffset));
    } catch (Throwable e) {
      throw new IllegalStateException("the native call " + name + " failed", e);
    }
  }
}
