package no.flette.platform.fs;

import static java.lang.foreign.ValueLayout.JAVA_CHAR;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import no.flette.platform.fs.Watcher.Event;
import no.flette.platform.fs.Watcher.Kind;
import no.flette.platform.os.NativeLibrary.Result;

/**
 * Reads the changes below a directory with ReadDirectoryChangesW. The JDK's watch service has a
 * buffer of 16 KiB, which an import overflows.
 */
final class WindowsTreeWatch implements TreeWatch {
  /** File names, directory names, attributes, sizes, write times and security descriptors. */
  private static final int NOTIFY_FILTER = 0x1 | 0x2 | 0x4 | 0x8 | 0x10 | 0x100;

  private static final int FILE_ACTION_REMOVED = 2;
  private static final int FILE_ACTION_MODIFIED = 3;
  private static final int FILE_ACTION_RENAMED_OLD_NAME = 4;
  private static final int RECORD_HEADER_BYTES = 12;
  private static final int ERROR_NOTIFY_ENUM_DIR = 1022;
  private static final int LOCAL_BUFFER_BYTES = 1 << 20;
  private static final int MAX_NETWORK_BUFFER_BYTES = 64 << 10;

  private final WindowsHandle directory;
  private final Overlapped request;
  private final MemorySegment buffer;
  private final Consumer<List<Event>> listener;
  private volatile boolean isActive = true;

  private WindowsTreeWatch(Path root, Consumer<List<Event>> listener) throws IOException {
    this.listener = listener;
    Arena arena = Arena.ofAuto();
    buffer =
        arena.allocate(
            Win32.isOnNetworkDrive(root) ? MAX_NETWORK_BUFFER_BYTES : LOCAL_BUFFER_BYTES,
            Long.BYTES);
    request = Overlapped.allocateStructure(arena, root, 0);
    try {
      directory = WindowsHandle.openOverlapped(root);
    } catch (IOException e) {
      request.close();
      throw e;
    }
  }

  static TreeWatch startWatch(Path root, Consumer<List<Event>> listener) throws IOException {
    var watch = new WindowsTreeWatch(root, listener);
    // The system records changes from the first request on.
    Result first = watch.requestChanges();
    if (first.getIntValue() == 0) {
      watch.releaseHandles();
      throw Win32.createException(first.errorCode(), root, null);
    }
    Thread.ofPlatform().name("watcher").daemon().start(() -> watch.runReader(first));
    return watch;
  }

  @Override
  public boolean isActive() {
    return isActive;
  }

  @Override
  public synchronized void close() {
    if (isActive) {
      isActive = false;
      Win32.callFunction("CancelIoEx", directory.value(), 0);
    }
  }

  /** Decodes FILE_NOTIFY_INFORMATION records. No records mean that they did not fit. */
  static List<Event> decodeEvents(Path root, MemorySegment records) {
    if (records.byteSize() == 0) {
      return List.of(EventBatcher.OVERFLOW);
    }
    List<Event> events = new ArrayList<>();
    MemorySegment record = records;
    int nextOffset = 0;
    do {
      record = record.asSlice(nextOffset);
      int action = record.getAtIndex(JAVA_INT_UNALIGNED, 1);
      char[] name =
          record
              .asSlice(RECORD_HEADER_BYTES, record.getAtIndex(JAVA_INT_UNALIGNED, 2))
              .toArray(JAVA_CHAR);
      String path = new String(name).replace('\\', '/');
      if (action == FILE_ACTION_REMOVED || action == FILE_ACTION_RENAMED_OLD_NAME) {
        events.add(new Event(Kind.REMOVED, path));
      } else if (action != FILE_ACTION_MODIFIED || !new File(root.toFile(), path).isDirectory()) {
        // NTFS also reports the parent of each changed entry, whose tree needs no scan. Unlike a
        // Path, a File accepts every name.
        events.add(new Event(Kind.CHANGED, path));
      }
      nextOffset = record.get(JAVA_INT_UNALIGNED, 0);
    } while (nextOffset != 0);
    return events;
  }

  private void runReader(Result first) {
    try {
      Result result = request.awaitResult(directory, first);
      while (result.getIntValue() != 0 || result.errorCode() == ERROR_NOTIFY_ENUM_DIR) {
        int byteCount = result.getIntValue() == 0 ? 0 : request.getByteCount();
        listener.accept(decodeEvents(directory.path(), buffer.asSlice(0, byteCount)));
        result = request.awaitResult(directory, requestChanges());
      }
    } finally {
      // Also reached when the root is deleted or its drive is disconnected.
      releaseHandles();
      listener.accept(List.of(EventBatcher.OVERFLOW));
    }
  }

  private synchronized Result requestChanges() {
    return isActive
        ? Win32.callFunction(
            "ReadDirectoryChangesW",
            directory.value(),
            buffer,
            buffer.byteSize(),
            1,
            NOTIFY_FILTER,
            0,
            request.structure(),
            0)
        : new Result(0, 0);
  }

  private synchronized void releaseHandles() {
    isActive = false;
    directory.close();
    request.close();
  }
}
