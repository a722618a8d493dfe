package no.flette.cli.mount;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import no.flette.core.PathKeys;
import org.jspecify.annotations.Nullable;

/**
 * The descriptors that applications hold through the mount. The kernel has one size and one page
 * cache per path, so all descriptors of a path must refer to the same real file. Thread-safe.
 */
final class OpenFiles {
  private record OpenFile(String path, long inode) {}

  private final Map<Integer, OpenFile> filesByDescriptor = new HashMap<>();

  /** Registers {@code descriptor}, unless another version of {@code path} is open. */
  synchronized boolean tryAddDescriptor(String path, int descriptor) throws IOException {
    long inode = FileStatus.readDescriptor(descriptor).inode();
    if (hasOtherVersion(path, inode)) {
      return false;
    }
    filesByDescriptor.put(descriptor, new OpenFile(path, inode));
    return true;
  }

  synchronized boolean hasOtherVersion(String path, long inode) {
    return filesByDescriptor.values().stream()
        .anyMatch(file -> file.path().equals(path) && file.inode() != inode);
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

  synchronized boolean hasFileWithin(String path) {
    return filesByDescriptor.values().stream()
        .anyMatch(file -> PathKeys.isWithin(file.path(), path));
  }

  synchronized void followRename(String source, String target) {
    filesByDescriptor.replaceAll((_, file) ->
        PathKeys.isWithin(file.path(), source)
            ? new OpenFile(target + file.path().substring(source.length()), file.inode())
            : file);
  }
}
