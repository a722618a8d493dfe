package no.flette.platform.fs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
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
          }
        }
      } catch (IOException _) {
        // An unreadable directory hides only its own descendants.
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
