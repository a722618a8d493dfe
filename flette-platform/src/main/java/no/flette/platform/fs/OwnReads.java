package no.flette.platform.fs;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import no.flette.platform.os.NativeLibrary.Result;

/**
 * Keeps this process's reads on one Windows volume from passing for another's. Wine accepts a
 * handle's request to suspend updates of the access time, but ignores it. Until a read shows that
 * the suspension works, a changed time is therefore replaced by {@link AccessTimes#UNKNOWN_TIME}.
 * Thread-safe. See journal/bugs/own-read-under-wine.md.
 */
final class OwnReads {
  private static final int FILE_BASIC_INFO = 0;

  /** One call of ReadFile, up to its completion. */
  interface Read {
    Result run() throws IOException;
  }

  private record BasicInfo(long accessTime, long writeTime, int attributes) {}

  private volatile boolean isSuspensionVerified;

  /** Runs {@code read} on a {@code file} from {@link WindowsHandle#openKeepingAccessTime}. */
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
            arena.allocateFrom(
                JAVA_LONG,
                0,
                WindowsStat.toTicks(AccessTimes.UNKNOWN_TIME),
                0,
                0,
                after.attributes());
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
