package no.flette.platform.fs;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.text.Normalizer;
import no.flette.core.PathKeys;

/** Renames that never destroy an entry. */
final class LinuxRenames {
  private static final int RENAME_NOREPLACE = 1;
  private static final int RENAME_EXCHANGE = 2;

  /** A name in an open directory. */
  private record Location(Descriptor directory, String name) implements AutoCloseable {
    static Location openParent(LinuxRoot root, String path) throws IOException {
      return new Location(root.openParent(path), PathKeys.getName(path));
    }

    String getPath() {
      return directory.getChildPath(name);
    }

    Statx requireEntry() throws IOException {
      Statx entry = directory.statChild(name);
      if (entry == null) {
        throw Errno.createException(-Errno.ENOENT, getPath(), null);
      }
      return entry;
    }

    @Override
    public void close() throws IOException {
      directory.close();
    }
  }

  private LinuxRenames() {}

  /** Implements {@link FileSystem#renamePath}. */
  static void renameEntry(LinuxRoot root, String sourcePath, String targetPath) throws IOException {
    try (var source = Location.openParent(root, sourcePath);
        var target = Location.openParent(root, targetPath)) {
      try {
        renameWithoutReplacing(source, target);
      } catch (FileAlreadyExistsException exists) {
        if (!isRespelling(root, sourcePath, targetPath)) {
          throw exists;
        }
        // Linux ignores a rename between two spellings of one entry.
        var temporary =
            new Location(source.directory(), source.name() + FileSystem.RESPELLING_SUFFIX);
        renameWithoutReplacing(source, temporary);
        try {
          renameWithoutReplacing(temporary, target);
        } catch (IOException e) {
          renameWithoutReplacing(temporary, source);
          throw e;
        }
      }
    }
  }

  /** Returns whether the target is the source itself, in a directory that folds names. */
  private static boolean isRespelling(LinuxRoot root, String sourcePath, String targetPath)
      throws IOException {
    // FUSE drivers give each spelling its own inode number, so only the names can show this.
    return Normalizer.normalize(sourcePath, Normalizer.Form.NFC)
            .equalsIgnoreCase(Normalizer.normalize(targetPath, Normalizer.Form.NFC))
        && LinuxSpelling.isExact(root, sourcePath)
        && !LinuxSpelling.isExact(root, targetPath);
  }

  /** Implements {@link FileSystem#replaceFile}. */
  static void replaceEntry(
      LinuxRoot root, String sourcePath, String targetPath, String displacedPath)
      throws IOException {
    try (var source = Location.openParent(root, sourcePath);
        var target = Location.openParent(root, targetPath);
        var displaced = Location.openParent(root, displacedPath)) {
      Statx newEntry = source.requireEntry();
      target.requireEntry();
      if (newEntry.getType() == FileStat.Type.DIRECTORY) {
        throw FileErrors.createIsDirectory(source.getPath());
      }
      if (displaced.directory().statChild(displaced.name()) != null) {
        throw Errno.createException(-Errno.EEXIST, displaced.getPath(), null);
      }
      long result = callWithLocations(Syscall.RENAMEAT2, source, target, RENAME_EXCHANGE);
      if (result == -Errno.EINVAL) {
        // NFS, CIFS and exFAT have no exchange.
        renameWithoutReplacing(target, displaced);
        renameWithoutReplacing(source, target);
      } else {
        checkResult(result, source, target);
        renameWithoutReplacing(source, displaced);
      }
    }
  }

  private static void renameWithoutReplacing(Location source, Location target) throws IOException {
    long result = callWithLocations(Syscall.RENAMEAT2, source, target, RENAME_NOREPLACE);
    if (result == -Errno.EINVAL) {
      // NFS and some FUSE drivers reject the flag, after the kernel has found the target absent.
      // A hard link cannot replace either. Without one, only that earlier check protects it.
      result = callWithLocations(Syscall.LINKAT, source, target, 0);
      if (result == 0) {
        long name = NativeBuffers.getForThread().firstPath.putString(source.name());
        result = Syscall.UNLINKAT.invoke(source.directory().number(), name, 0);
      } else if (result != -Errno.EEXIST) {
        result = callWithLocations(Syscall.RENAMEAT2, source, target, 0);
      }
    }
    checkResult(result, source, target);
  }

  private static long callWithLocations(
      Syscall syscall, Location source, Location target, int flags) throws IOException {
    NativeBuffers buffers = NativeBuffers.getForThread();
    return syscall.invoke(
        source.directory().number(),
        buffers.firstPath.putString(source.name()),
        target.directory().number(),
        buffers.secondPath.putString(target.name()),
        flags);
  }

  private static void checkResult(long result, Location source, Location target)
      throws IOException {
    if (result < 0) {
      throw Errno.createException(result, source.getPath(), target.getPath());
    }
  }
}
