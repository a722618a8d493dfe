package no.flette.platform.fs;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import no.flette.platform.os.NativeLibrary.Result;

/**
 * Keeps this process's reads on one Windows volume from changing an access time. Wine accepts a
 * handle's request to suspend the updates, but ignores it. The time is therefore restored after
 * each read, until one shows that the suspension works. Thread-safe. See journal/stale-saves.md.
 */
final class OwnReads {
  private static final int FILE_BASIC_INFO = 0;
  private static final Duration MAX_ECHO_DELAY = Duration.ofSeconds(1);

  /** One call of ReadFile, up to its completion. */
  interface Read {
    Result run() throws IOException;
  }

  private record BasicInfo(long accessTime, long writeTime, int attributes) {}

  private record Echo(FileStat stat, long startNanos) {}

  /** Wine reports each call that sets a time as a change, which causes a read. Oldest first. */
  private final SequencedMap<File, Echo> echoesByPath = new LinkedHashMap<>();

  private volatile boolean isSuspensionVerified;

  WindowsHandle openFile(Path path, FileStat stat) throws IOException {
    if (!isSuspensionVerified) {
      synchronized (echoesByPath) {
        removeExpiredEchoes();
        echoesByPath.putLast(path.toFile(), new Echo(stat, System.nanoTime()));
      }
    }
    return WindowsHandle.openKeepingAccessTime(path);
  }

  /**
   * Returns whether {@code path} has just been read, and has kept its metadata. A Path would reject
   * some names.
   */
  boolean isEcho(File path) {
    Echo echo;
    synchronized (echoesByPath) {
      removeExpiredEchoes();
      echo = echoesByPath.get(path);
    }
    try {
      return !isSuspensionVerified
          && echo != null
          && echo.stat().equals(WindowsStat.readPath(path.toPath()));
    } catch (IOException _) {
      return false;
    }
  }

  private void removeExpiredEchoes() {
    while (!echoesByPath.isEmpty()
        && System.nanoTime() - echoesByPath.firstEntry().getValue().startNanos()
            > MAX_ECHO_DELAY.toNanos()) {
      echoesByPath.pollFirstEntry();
    }
  }

  /** Runs {@code read} on a {@code file} from {@link #openFile}. */
  Result runRead(WindowsHandle file, Read read) throws IOException {
    if (isSuspensionVerified) {
      return read.run();
    }
    AccessTimes.LOCK.writeLock().lock();
    try (Arena arena = Arena.ofConfined()) {
      BasicInfo before = readInfo(arena, file);
      Result result = read.run();
      BasicInfo after = readInfo(arena, file);
      if (after.accessTime() != before.accessTime()) {
        // Under Wine, SetFileTime would clear the read-only attribute.
        MemorySegment info =
            arena.allocateFrom(JAVA_LONG, 0, before.accessTime(), 0, 0, after.attributes());
        Win32.callFunction(
            "SetFileInformationByHandle", file.value(), FILE_BASIC_INFO, info, info.byteSize());
      } else if (result.getIntValue() != 0 && before.accessTime() < before.writeTime()) {
        isSuspensionVerified = true;
      }
      return result;
    } finally {
      AccessTimes.LOCK.writeLock().unlock();
    }
  }

  /** FILE_BASIC_INFO has the creation, access, write and change times, and the attributes. */
  private static BasicInfo readInfo(Arena arena, WindowsHandle file) throws IOException {
    MemorySegment info = arena.allocate(JAVA_LONG, 5);
    Win32.checkSuccess(
        Win32.callFunction(
            "GetFileInformationByHandleEx", file.value(), FILE_BASIC_INFO, info, info.byteSize()),
        file.path());
    return new BasicInfo(
        info.getAtIndex(JAVA_LONG, 1),
        info.getAtIndex(JAVA_LONG, 2),
        (int) info.getAtIndex(JAVA_LONG, 4));
  }
}
