package no.flette.device.disk;

import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.random.RandomGenerator;
import no.flette.core.PathKeys;
import no.flette.grid.FolderId;
import no.flette.platform.fs.DirectoryEntry;
import no.flette.platform.fs.FileOperations;
import no.flette.platform.fs.FileSystem;
import org.jspecify.annotations.Nullable;

/**
 * The file in {@code .flette} whose name ties a working copy to one index. Without it, the root is
 * unmounted or replaced, and nothing in it is evidence of a change.
 *
 * <p>The name changes at each start. A working copy and an index from different backups therefore
 * do not match, and the difference between them is not mistaken for edits.
 */
public final class RootMarker {
  private static final String PREFIX = "root-";
  private static final String VERSION_PREFIX = PREFIX + "v1-";

  private RootMarker() {}

  public static String createName(FolderId folderId, RandomGenerator random) {
    return VERSION_PREFIX + folderId + "-" + HexFormat.of().toHexDigits(random.nextLong());
  }

  public static String getPath(String name) {
    return PathKeys.joinPath(PathKeys.METADATA_DIRECTORY, name);
  }

  /**
   * Returns the name of the marker on disk, or null if there is none.
   *
   * @throws IOException if the root is unreadable or belongs to another folder
   */
  public static @Nullable String findName(FileSystem fileSystem, FolderId folderId)
      throws IOException {
    if (fileSystem.statPath(PathKeys.METADATA_DIRECTORY) == null) {
      return null;
    }
    for (DirectoryEntry entry : fileSystem.listDirectory(PathKeys.METADATA_DIRECTORY)) {
      if (entry.name().startsWith(VERSION_PREFIX + folderId)) {
        return entry.name();
      }
      if (entry.name().startsWith(PREFIX)) {
        throw new IOException(
            "the root marker "
                + getPath(entry.name())
                + " belongs to another folder or format version");
      }
    }
    return null;
  }

  /** Durably replaces the marker {@code oldName}, if any, with {@code newName}. */
  public static void writeMarker(FileSystem fileSystem, @Nullable String oldName, String newName)
      throws IOException {
    if (oldName == null) {
      FileOperations.ensureDirectory(fileSystem, PathKeys.METADATA_DIRECTORY);
      fileSystem.openFile(getPath(newName), FileSystem.OpenMode.CREATE_NEW).close();
    } else {
      fileSystem.renamePath(getPath(oldName), getPath(newName));
    }
    fileSystem.syncPaths(List.of(getPath(newName), PathKeys.METADATA_DIRECTORY, ""));
  }

  public static IOException createMissingError() {
    return new IOException(
        "the root marker in "
            + PathKeys.METADATA_DIRECTORY
            + " is missing; mount or restore the directory, or run 'flette folder leave --force' and join again with the files that are there now");
  }
}
