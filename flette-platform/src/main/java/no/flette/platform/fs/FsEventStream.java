package no.flette.platform.fs;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import no.flette.platform.fs.Watcher.Event;
import no.flette.platform.fs.Watcher.Kind;
import no.flette.platform.os.NativeLibrary;

/** Reads the changes below a directory from macOS's FSEvents. It keeps no state per path. */
final class FsEventStream implements TreeWatch {
  private static final NativeLibrary CORE_FOUNDATION =
      NativeLibrary.loadLibrary(
          "/System/Library/Frameworks/CoreFoundation.framework/CoreFoundation");
  private static final NativeLibrary CORE_SERVICES =
      NativeLibrary.loadLibrary("/System/Library/Frameworks/CoreServices.framework/CoreServices");
  private static final int UTF8_ENCODING = 0x08000100;
  private static final long EVENT_ID_SINCE_NOW = -1;
  private static final double LATENCY_SECONDS = 0.01;

  /** NoDefer, WatchRoot and FileEvents. */
  private static final int CREATE_FLAGS = 0x2 | 0x4 | 0x10;

  /** MustScanSubDirs, RootChanged, Mount and Unmount. */
  private static final int RESCAN_FLAGS = 0x1 | 0x20 | 0x40 | 0x80;

  /** FSEventStreamCallback: the stream, the context, the event count, paths, flags and IDs. */
  static final FunctionDescriptor CALLBACK =
      FunctionDescriptor.ofVoid(ADDRESS, ADDRESS, JAVA_LONG, ADDRESS, ADDRESS, ADDRESS);

  private final long stream;
  private final long queue;

  private FsEventStream(long stream, long queue) {
    this.stream = stream;
    this.queue = queue;
  }

  static TreeWatch startWatch(Path root, Consumer<List<Event>> listener) throws IOException {
    long stream = createStream(root, createCallback(root, listener));
    if (stream == 0) {
      throw new FileSystemException(root.toString(), null, "FSEventStreamCreate failed");
    }
    long queue = MacHost.LIBC.callFunction("dispatch_queue_create", "no.flette.watcher", 0).value();
    CORE_SERVICES.callFunction("FSEventStreamSetDispatchQueue", stream, queue);
    var watch = new FsEventStream(stream, queue);
    if ((byte) CORE_SERVICES.callFunction("FSEventStreamStart", stream).value() == 0) {
      watch.releaseStream();
      throw new FileSystemException(root.toString(), null, "FSEventStreamStart failed");
    }
    return watch;
  }

  @Override
  public void close() {
    CORE_SERVICES.callFunction("FSEventStreamStop", stream);
    releaseStream();
  }

  /**
   * The stub is never freed, because a callback can still be running after the stream's release.
   */
  static MemorySegment createCallback(Path root, Consumer<List<Event>> listener) {
    try {
      MethodType type =
          MethodType.methodType(
              void.class,
              Path.class,
              Consumer.class,
              long.class,
              MemorySegment.class,
              MemorySegment.class);
      MethodHandle target =
          MethodHandles.lookup().findStatic(FsEventStream.class, "deliverEvents", type);
      target = MethodHandles.insertArguments(target, 0, root, listener);
      target =
          MethodHandles.dropArgumentsToMatch(target, 0, CALLBACK.toMethodType().parameterList(), 2);
      return Linker.nativeLinker().upcallStub(target, CALLBACK, Arena.global());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot link the FSEvents callback", e);
    }
  }

  static void deliverEvents(
      Path root,
      Consumer<List<Event>> listener,
      long count,
      MemorySegment paths,
      MemorySegment flags) {
    long[] pathAddresses = paths.reinterpret(count * Long.BYTES).toArray(JAVA_LONG);
    int[] eventFlags = flags.reinterpret(count * Integer.BYTES).toArray(JAVA_INT);
    List<Event> events = new ArrayList<>();
    for (int index = 0; index < pathAddresses.length; index++) {
      String path =
          MemorySegment.ofAddress(pathAddresses[index]).reinterpret(Integer.MAX_VALUE).getString(0);
      // The root's part is counted and not compared, because its case or normalization may differ.
      String[] parts = path.split("/", root.getNameCount() + 2);
      String relativePath = parts.length == root.getNameCount() + 2 ? parts[parts.length - 1] : "";
      if ((eventFlags[index] & RESCAN_FLAGS) != 0) {
        events.add(EventBatcher.OVERFLOW);
      } else if (!relativePath.isEmpty()) {
        // The flags accumulate all recent operations on the path, so only the disk shows the last.
        events.add(
            new Event(
                Files.exists(Path.of(path), NOFOLLOW_LINKS) ? Kind.CHANGED : Kind.REMOVED,
                relativePath));
      }
    }
    listener.accept(events);
  }

  private static long createStream(Path root, MemorySegment callback) {
    MethodHandle create =
        Linker.nativeLinker()
            .downcallHandle(
                CORE_SERVICES.findSymbol("FSEventStreamCreate"),
                FunctionDescriptor.of(
                    JAVA_LONG,
                    JAVA_LONG,
                    ADDRESS,
                    JAVA_LONG,
                    JAVA_LONG,
                    JAVA_LONG,
                    JAVA_DOUBLE,
                    JAVA_INT));
    long path =
        CORE_FOUNDATION.callFunction("CFStringCreateWithCString", 0, root, UTF8_ENCODING).value();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment retainCallbacks = CORE_FOUNDATION.findSymbol("kCFTypeArrayCallBacks");
      long paths =
          CORE_FOUNDATION
              .callFunction(
                  "CFArrayCreate", 0, arena.allocateFrom(JAVA_LONG, path), 1, retainCallbacks)
              .value();
      long stream =
          (long)
              create.invokeExact(
                  0L, callback, 0L, paths, EVENT_ID_SINCE_NOW, LATENCY_SECONDS, CREATE_FLAGS);
      CORE_FOUNDATION.callFunction("CFRelease", paths);
      CORE_FOUNDATION.callFunction("CFRelease", path);
      return stream;
    } catch (Throwable e) {
      throw new IllegalStateException("the native call FSEventStreamCreate failed", e);
    }
  }

  private void releaseStream() {
    CORE_SERVICES.callFunction("FSEventStreamInvalidate", stream);
    CORE_SERVICES.callFunction("FSEventStreamRelease", stream);
    MacHost.LIBC.callFunction("dispatch_release", queue);
  }
}
