package no.flette.device.filter;

import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import no.flette.core.IgnoreRules;
import no.flette.core.PathKeys;
import no.flette.platform.fs.DirectoryEntry;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;

/** Files such as {@code .DS_Store}, which are deleted together with their directory. Blocking. */
public final class OsMetadata {
  /** The magic number of RFC 1740. */
  private static final byte[] APPLE_DOUBLE_MAGIC = {0x00, 0x05, 0x16, 0x07};

  private OsMetadata() {}

  public static boolean hasOnlyMetadata(FileSystem fileSystem, PathFilter filter, String directory)
      throws IOException {
    return areAllMetadata(fileSystem, filter, directory, fileSystem.listDirectory(directory));
  }

  /** Fails as {@link #deleteDirectory} would after the removal of {@code removedPaths}. */
  public static void requireOnlyMetadata(
      FileSystem fileSystem, PathFilter filter, String directory, Set<String> removedPaths)
      throws IOException {
    List<DirectoryEntry> entries =
        fileSystem.listDirectory(directory).stream()
            .filter(entry -> !removedPaths.contains(PathKeys.joinPath(directory, entry.name())))
            .toList();
    if (!areAllMetadata(fileSystem, filter, directory, entries)) {
      throw new DirectoryNotEmptyException(directory);
    }
  }

  /**
   * Deletes {@code directory} with the metadata in it.
   *
   * @throws DirectoryNotEmptyException if it holds anything else
   */
  public static void deleteDirectory(FileSystem fileSystem, PathFilter filter, String directory)
      throws IOException {
    List<DirectoryEntry> entries = fileSystem.listDirectory(directory);
    if (!areAllMetadata(fileSystem, filter, directory, entries)) {
      throw new DirectoryNotEmptyException(directory);
    }
    deleteTree(fileSystem, directory, entries);
  }

  /** Returns whether the entry is named like an AppleDouble file but has other content. */
  static boolean isMisnamedDocument(FileSystem fileSystem, String path, FileStat stat)
      throws IOException {
    if (!PathKeys.getName(path).startsWith(IgnoreRules.APPLE_DOUBLE_PREFIX)) {
      return false;
    }
    if (stat.type() != FileStat.Type.FILE) {
      return true;
    }
    try (FileHandle file = fileSystem.openFile(path, FileSystem.OpenMode.READ)) {
      byte[] magic = new byte[APPLE_DOUBLE_MAGIC.length];
      return file.readBytes(0, magic, 0, magic.length) > 0
          && !Arrays.equals(magic, APPLE_DOUBLE_MAGIC);
    }
  }

  private static boolean areAllMetadata(
      FileSystem fileSystem, PathFilter filter, String directory, List<DirectoryEntry> entries)
      throws IOException {
    for (DirectoryEntry entry : entries) {
      String path = PathKeys.joinPath(directory, entry.name());
      if (entry.stat() == null
          || filter.getTier(path, isDirectory(entry)) != IgnoreRules.Tier.OS_METADATA
          || isMisnamedDocument(fileSystem, path, entry.stat())) {
        return false;
      }
    }
    return true;
  }

  private static void deleteTree(
      FileSystem fileSystem, String directory, List<DirectoryEntry> entries) throws IOException {
    for (DirectoryEntry entry : entries) {
      String path = PathKeys.joinPath(directory, entry.name());
      if (isDirectory(entry)) {
        deleteTree(fileSystem, path, fileSystem.listDirectory(path));
      } else {
        fileSystem.deleteFile(path);
      }
    }
    fileSystem.deleteDirectory(directory);
  }

  private static boolean isDirectory(DirectoryEntry entry) {
    return entry.stat() != null && entry.stat().type() == FileStat.Type.DIRECTORY;
  }
}
