package no.flette.platform.fs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.util.ArrayDeque;
import java.util.Deque;

/** Implements {@link FileSystem#readTreeChangeNanos} with undecoded names. */
final class LinuxTreeTimes {
  private LinuxTreeTimes() {}

  static long readChangeNanos(Descriptor parent, String listedName) throws IOException {
    long device = parent.getStat().device();
    Deque<byte[]> pendingPaths = new ArrayDeque<>();
    parent.readNames().stream()
        .filter(name -> new String(name, UTF_8).equals(listedName))
        .forEach(pendingPaths::add);
    long changeNanos = 0;
    while (!pendingPaths.isEmpty()) {
      byte[] path = pendingPaths.removeLast();
      try {
        Statx entry = Statx.readEntry(parent.number(), path, parent.path());
        // No rename crosses into another file system.
        if (entry != null
            && entry.getType() == FileStat.Type.DIRECTORY
            && entry.device() == device) {
          changeNanos = Math.max(changeNanos, entry.changeNanos());
          try (Descriptor directory = parent.openDescendant(path, Descriptor.LIST_FLAGS)) {
            directory.readDirectoryNames().forEach(name -> pendingPaths.add(joinPath(path, name)));
          } catch (AccessDeniedException _) {
            // A link count of 2 excludes subdirectories. The lookup fails without search
            // permission.
            if (entry.linkCount() != 2
                && Statx.readEntry(parent.number(), joinPath(path, new byte[] {'.'}), parent.path())
                    != null) {
              return FileSystem.UNKNOWN_CHANGE_NANOS;
            }
          }
        }
      } catch (IOException _) {
        // No rename by this user reaches below a directory that it cannot search.
      }
    }
    return changeNanos;
  }

  private static byte[] joinPath(byte[] directory, byte[] name) {
    return ByteBuffer.allocate(directory.length + 1 + name.length)
        .put(directory)
        .put((byte) '/')
        .put(name)
        .array();
  }
}
