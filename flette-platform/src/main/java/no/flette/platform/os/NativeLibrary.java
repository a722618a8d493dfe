package no.flette.platform.os;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Calls C functions with integer and string parameters through one downcall shape. On 64-bit macOS
 * and Windows a function ignores surplus arguments, and the upper half of a 32-bit one.
 */
public final class NativeLibrary {
  private static final int ARGUMENT_COUNT = 8;

  /** A function's result. {@code errorCode} is meaningful only if the value shows a failure. */
  public record Result(long value, int errorCode) {
    public int getIntValue() {
      return (int) value;
    }
  }

  private final SymbolLookup symbols;
  private final Charset charset;
  private final long errorOffset;
  private final MethodHandle downcall;

  /** {@code errorName} is {@code errno} or {@code GetLastError}. */
  private NativeLibrary(SymbolLookup symbols, Charset charset, String errorName) {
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

  public static NativeLibrary loadLibc() {
    return new NativeLibrary(Linker.nativeLinker().defaultLookup(), UTF_8, "errno");
  }

  /** Returns a Windows DLL or a macOS framework, which is loaded at each name's first call. */
  public static NativeLibrary loadLibrary(String name) {
    Map<String, Optional<MemorySegment>> addresses = new ConcurrentHashMap<>();
    SymbolLookup symbols =
        symbol ->
            addresses.computeIfAbsent(
                symbol, _ -> SymbolLookup.libraryLookup(name, Arena.global()).find(symbol));
    return OperatingSystem.CURRENT == OperatingSystem.WINDOWS
        ? new NativeLibrary(symbols, UTF_16LE, "GetLastError")
        : new NativeLibrary(symbols, UTF_8, "errno");
  }

  /** Returns the address of a variable, or of a function that needs another downcall shape. */
  public MemorySegment findSymbol(String name) {
    return symbols.findOrThrow(name);
  }

  /** Passes a {@link Number} by value, a segment by address, and anything else as a C string. */
  public Result callFunction(String name, Object... arguments) {
    try (Arena arena = Arena.ofConfined()) {
      long[] values = new long[ARGUMENT_COUNT];
      for (int index = 0; index < arguments.length; index++) {
        values[index] =
            switch (arguments[index]) {
              case Number number -> number.longValue();
              case MemorySegment segment -> segment.address();
              case Object other -> arena.allocateFrom(other.toString(), charset).address();
            };
      }
      MemorySegment callState = arena.allocate(Linker.Option.captureStateLayout());
      long value = (long) downcall.invokeExact(symbols.findOrThrow(name), callState, values);
      return new Result(value, callState.get(JAVA_INT, errorOffset));
    } catch (Throwable e) {
      throw new IllegalStateException("the native call " + name + " failed", e);
    }
  }
}
