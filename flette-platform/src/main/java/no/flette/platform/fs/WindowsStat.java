package no.flette.platform.fs;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import no.flette.core.Permissions;

/** Reads metadata through a handle, because NIO exposes neither the change time nor the file ID. */
final class WindowsStat {
  private static final int FILE_ATTRIBUTE_READONLY = 0x1;
  private static final int FILE_ATTRIBUTE_DIRECTORY = 0x10;
  private static final int FILE_ATTRIBUTE_REPARSE_POINT = 0x400;
  private static final int FILE_BASIC_INFO = 0;
  private static final int FILE_ATTRIBUTE_TAG_INFO = 9;
  private static final int IO_REPARSE_TAG_SYMLINK = 0xA000000C;

  /** Set in the tag of a reparse point that stands for another path, such as a junction. */
  private static final int NAME_SURROGATE_BIT = 0x20000000;

  /** An app execution alias, a socket, and WSL's FIFO, character device and block device. */
  private static final Set<Integer> SPECIAL_FILE_TAGS =
      Set.of(0x8000001B, 0x80000023, 0x80000024, 0x80000025, 0x80000026);

  private static final long NANOS_PER_TICK = 100;
  private static final long UNIX_EPOCH_TICKS = 116_444_736_000_000_000L;
  private static final long MAX_TICKS = Long.MAX_VALUE / NANOS_PER_TICK;

  private WindowsStat() {}

  static long toTicks(FileTime time) {
    return UNIX_EPOCH_TICKS + time.to(TimeUnit.NANOSECONDS) / NANOS_PER_TICK;
  }

  static FileStat readPath(Path path) throws IOException {
    try (WindowsHandle handle = WindowsHandle.openEntry(path, WindowsHandle.FILE_READ_ATTRIBUTES)) {
      return readHandle(handle);
    }
  }

  static FileStat readHandle(WindowsHandle handle) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      // BY_HANDLE_FILE_INFORMATION: the attributes are word 0, the size 8-9, the link count 10,
      // the file ID 11-12.
      MemorySegment information = arena.allocate(JAVA_INT, 13);
      Win32.checkSuccess(
          Win32.callFunction("GetFileInformationByHandle", handle.value(), information),
          handle.path());
      int attributes = information.get(JAVA_INT, 0);
      int reparseTag =
          (attributes & FILE_ATTRIBUTE_REPARSE_POINT) == 0
              ? 0
              : queryHandle(handle, FILE_ATTRIBUTE_TAG_INFO, arena.allocate(JAVA_INT, 2))
                  .getAtIndex(JAVA_INT, 1);
      FileStat.Type type = getType(attributes, reparseTag);
      // The times of creation, access, write and change, and the attributes.
      MemorySegment times = queryHandle(handle, FILE_BASIC_INFO, arena.allocate(JAVA_LONG, 5));
      long changeTicks = times.getAtIndex(JAVA_LONG, 3);
      // FAT has no change time, and its file ID does not survive a rename. Only the creation
      // time then reveals a replaced directory.
      return new FileStat(
          type,
          joinWords(information, 8),
          toUnixNanos(times.getAtIndex(JAVA_LONG, 2)),
          changeTicks == 0 ? 0 : toUnixNanos(changeTicks),
          changeTicks == 0 ? 0 : joinWords(information, 11),
          Permissions.of(
              false,
              false,
              type == FileStat.Type.FILE && (attributes & FILE_ATTRIBUTE_READONLY) != 0),
          false,
          information.getAtIndex(JAVA_INT, 10),
          changeTicks == 0 && type == FileStat.Type.DIRECTORY
              ? FileStat.computeGeneration(toUnixNanos(times.getAtIndex(JAVA_LONG, 0)))
              : 0);
    }
  }

  /**
   * A reparse point that only changes how data is stored, as deduplication does, is transparent.
   */
  static FileStat.Type getType(int attributes, int reparseTag) {
    if (reparseTag == IO_REPARSE_TAG_SYMLINK) {
      return FileStat.Type.SYMLINK;
    }
    if ((reparseTag & NAME_SURROGATE_BIT) != 0 || SPECIAL_FILE_TAGS.contains(reparseTag)) {
      return FileStat.Type.OTHER;
    }
    return (attributes & FILE_ATTRIBUTE_DIRECTORY) != 0
        ? FileStat.Type.DIRECTORY
        : FileStat.Type.FILE;
  }

  private static MemorySegment queryHandle(
      WindowsHandle handle, int informationClass, MemorySegment output) throws IOException {
    Win32.checkSuccess(
        Win32.callFunction(
            "GetFileInformationByHandleEx",
            handle.value(),
            informationClass,
            output,
            output.byteSize()),
        handle.path());
    return output;
  }

  private static long joinWords(MemorySegment words, long highIndex) {
    return ((long) words.getAtIndex(JAVA_INT, highIndex) << 32)
        | Integer.toUnsignedLong(words.getAtIndex(JAVA_INT, highIndex + 1));
  }

  private static long toUnixNanos(long ticks) {
    return Math.clamp(ticks - UNIX_EPOCH_TICKS, -MAX_TICKS, MAX_TICKS) * NANOS_PER_TICK;
  }
}
