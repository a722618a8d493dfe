package no.flette.cli.mount;

import static no.flette.cli.mount.ErrnoException.callLibc;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import no.flette.core.PathKeys;
import org.jspecify.annotations.Nullable;

/**
 * The descriptors that applications hold through the mount. The kernel has one size and one page
 * cache per path, so all descriptors of a path must refer to the same real file. Thread-safe.
 */
final class OpenFiles {
  static final int O_CLOEXEC = 02000000;

  private record OpenFile(String path, long inode, boolean isWritable) {}

  private final Map<Integer, OpenFile> filesByDescriptor = new HashMap<>();

  /**
   * Registers {@code descriptor}, unless {@link #canOpen} is false for its file.
   *
   * @param redirectsReaders whether the readers of {@code path} continue in the new file
   */
  synchronized boolean tryAddDescriptor(
      String path, int descriptor, boolean isWritable, boolean redirectsReaders)
      throws IOException {
    long inode = FileStatus.readDescriptor(descriptor).inode();
    if (!canOpen(path, inode, redirectsReaders)) {
      return false;
    }
    for (int reader : listOtherDescriptors(path, inode)) {
      int replacement = callLibc("open", FileStatus.getDescriptorPath(descriptor), O_CLOEXEC);
      try {
        callLibc("dup3", replacement, reader, O_CLOEXEC);
      } finally {
        callLibc("close", replacement);
      }
      filesByDescriptor.put(reader, new OpenFile(path, inode, false));
    }
    filesByDescriptor.put(descriptor, new OpenFile(path, inode, isWritable));
    return true;
  }

  synchronized boolean canOpen(String path, long inode, boolean redirectsReaders) {
    return listOtherDescriptors(path, inode).stream()
        .allMatch(descriptor -> redirectsReaders && !getFile(descriptor).isWritable());
  }

  /**
   * Returns whether the version that is open at {@code path} differs from {@code file}. A second
   * download after an eviction is the same version in another inode.
   */
  boolean hasOtherVersion(String path, Path file, FileStatus status) throws IOException {
    int copy;
    synchronized (this) {
      List<Integer> descriptors = listOtherDescriptors(path, status.inode());
      if (descriptors.isEmpty()) {
        return false;
      }
      copy = callLibc("dup", descriptors.getFirst());
    }
    try {
      return !FileStatus.readDescriptor(copy).hasSizeAndTimeOf(status)
          || Files.mismatch(FileStatus.getDescriptorPath(copy), file) >= 0;
    } finally {
      callLibc("close", copy);
    }
  }

  synchronized long getInode(int descriptor) {
    return getFile(descriptor).inode();
  }

  synchronized void removeDescriptor(int descriptor) {
    filesByDescriptor.remove(descriptor);
  }

  /** Returns the status of the version that is open at {@code path}, or null. */
  synchronized @Nullable FileStatus findStatus(String path) throws IOException {
    for (Map.Entry<Integer, OpenFile> entry : filesByDescriptor.entrySet()) {
      if (entry.getValue().path().equals(path)) {
        return FileStatus.readDescriptor(entry.getKey());
      }
    }
    return null;
  }

  /** Calls the libc {@code function} with a descriptor of {@code path} as its first argument. */
  synchronized int callWithDescriptor(String path, String function, Object... arguments)
      throws IOException {
    for (Map.Entry<Integer, OpenFile> entry : filesByDescriptor.entrySet()) {
      if (entry.getValue().path().equals(path)) {
        return callLibc(
            function, Stream.concat(Stream.of(entry.getKey()), Stream.of(arguments)).toArray());
      }
    }
    throw new ErrnoException(ErrnoException.ENOENT);
  }

  synchronized boolean hasFileWithin(String path) {
    return filesByDescriptor.values().stream()
        .anyMatch(file -> PathKeys.isWithin(file.path(), path));
  }

  synchronized void followRename(String source, String target) {
    filesByDescriptor.replaceAll((_, file) ->
        PathKeys.isWithin(file.path(), source)
            ? new OpenFile(
                PathKeys.replacePrefix(file.path(), source, target),
                file.inode(),
                file.isWritable())
            : file);
  }

  private List<Integer> listOtherDescriptors(String path, long inode) {
    return filesByDescriptor.entrySet().stream()
        .filter(entry -> entry.getValue().path().equals(path) && entry.getValue().inode() != inode)
        .map(Map.Entry::getKey)
        .toList();
  }

  private OpenFile getFile(int descriptor) {
    return Objects.requireNonNull(filesByDescriptor.get(descriptor));
  }
}
