package no.flette.platform.fs;

import java.io.IOException;
import java.nio.file.NoSuchFileException;

/**
 * Implements {@link FileSystem#isInUse}. It deletes the file's name while a hard link keeps the
 * inode. If any process has the file open, macOS refuses that, and an NFS client renames the entry
 * to {@code .nfsXXXX} instead.
 */
final class UnlinkProbe {
  private UnlinkProbe() {}

  static boolean isInUse(FileSystem fileSystem, String path, String linkPath) throws IOException {
    if (fileSystem.statPath(linkPath) != null && fileSystem.statPath(path) != null) {
      fileSystem.deleteFile(linkPath);
    }
    FileStat stat = requireStat(fileSystem, path);
    if (stat.linkCount() > 1) {
      return true;
    }
    try {
      fileSystem.createHardLink(path, linkPath);
    } catch (IOException _) {
      return false; // The volume has no hard links, or no space for one.
    }
    if (!fileSystem.deleteUnlessBusy(path, stat)) {
      fileSystem.deleteFile(linkPath);
      return true;
    }
    fileSystem.renamePath(linkPath, path);
    return requireStat(fileSystem, path).linkCount() > 1;
  }

  private static FileStat requireStat(FileSystem fileSystem, String path) throws IOException {
    FileStat stat = fileSystem.statPath(path);
    if (stat == null) {
      throw new NoSuchFileException(path);
    }
    return stat;
  }
}
