package no.flette.device.disk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import no.flette.core.PathKeys;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileOperations;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import org.slf4j.LoggerFactory;

/**
 * The directories in {@code .flette} for staged, displaced and spooled files. They are on the
 * root's file system so that a rename can install a file. Concurrent batches use different
 * directories, because the operating system serializes the changes to one directory.
 */
public final class PrivateArea {
  static final String ROOT = PathKeys.METADATA_DIRECTORY + "/files";
  private static final int BULK_DIRECTORY_COUNT = 7;
  private static final String PROBE_SUFFIX = ".link";

  private final String runPrefix;
  private long fileCount;
  private int bulkBatchCount;

  public PrivateArea(RandomGenerator random) {
    runPrefix = HexFormat.of().toHexDigits(random.nextLong()) + "-";
  }

  /** Returns the directory for the files of one batch. Call on the event loop. */
  public String chooseDirectory(Lane lane) {
    return getDirectory(
        lane == Lane.INTERACTIVE ? 0 : 1 + Math.floorMod(bulkBatchCount++, BULK_DIRECTORY_COUNT));
  }

  /** Returns a path that was never used before. Call on the event loop. */
  public String allocatePath(String directory) {
    return PathKeys.joinPath(directory, runPrefix + fileCount++);
  }

  /** Returns the name that {@link FileSystem#isInUse} gives to {@code privatePath}. */
  public static String getProbePath(String privatePath) {
    return privatePath + PROBE_SUFFIX;
  }

  /** Creates the directories and deletes the files that are not in {@code usedPaths}. Blocking. */
  public static void prepareDirectories(FileSystem fileSystem, Set<String> usedPaths)
      throws IOException {
    FileOperations.ensureDirectory(fileSystem, ROOT);
    fileSystem.makePrivate(PathKeys.METADATA_DIRECTORY);
    for (int index = 0; index <= BULK_DIRECTORY_COUNT; index++) {
      String directory = getDirectory(index);
      FileOperations.ensureDirectory(fileSystem, directory);
      fileSystem.makePrivate(directory);
    }
    discardFiles(
        fileSystem,
        recoverFiles(fileSystem).stream().filter(path -> !usedPaths.contains(path)).toList());
    fileSystem.syncPaths(List.of(ROOT, PathKeys.METADATA_DIRECTORY));
  }

  /**
   * Creates a private directory again, which a tool may have removed because it was empty. Never
   * creates {@code .flette}. Blocking.
   */
  public static void restoreDirectory(FileSystem fileSystem, String directory) throws IOException {
    if (fileSystem.statPath(directory) == null
        && fileSystem.statPath(PathKeys.METADATA_DIRECTORY) != null) {
      FileOperations.ensureDirectory(fileSystem, directory);
      fileSystem.makePrivate(directory);
    }
  }

  /** Calls {@link #restoreDirectory} for every private directory. */
  public static void restoreDirectories(FileSystem fileSystem) throws IOException {
    for (int index = 0; index <= BULK_DIRECTORY_COUNT; index++) {
      restoreDirectory(fileSystem, getDirectory(index));
    }
  }

  /** Deletes private files. One that remains is only garbage, which the next start retries. */
  static void discardFiles(FileSystem fileSystem, Collection<String> privatePaths) {
    for (String path : privatePaths) {
      try {
        FileStat stat = fileSystem.statPath(path);
        if (stat != null && stat.type() == FileStat.Type.DIRECTORY) {
          fileSystem.deleteDirectory(path);
        } else if (stat != null) {
          fileSystem.deleteFile(path);
        }
      } catch (IOException e) {
        LoggerFactory.getLogger(PrivateArea.class).debug("cannot delete {}", path, e);
      }
    }
  }

  /** Returns all private files, after renaming back those that a crash has left in a probe. */
  static List<String> recoverFiles(FileSystem fileSystem) throws IOException {
    List<String> paths = new ArrayList<>();

    for (int index = 0; index <= BULK_DIRECTORY_COUNT; index++) {
      String directory = getDirectory(index);
      if (fileSystem.statPath(directory) != null) {
        for (String name : fileSystem.listNames(directory)) {
          paths.add(restoreName(fileSystem, PathKeys.joinPath(directory, name)));
        }
      }
    }
    return paths;
  }

  private static String restoreName(FileSystem fileSystem, String path) throws IOException {
    if (path.endsWith(PROBE_SUFFIX)) {
      String ownPath = path.substring(0, path.length() - PROBE_SUFFIX.length());
      if (fileSystem.statPath(ownPath) == null) {
        fileSystem.renamePath(path, ownPath);
        return ownPath;
      }
    }
    return path;
  }

  private static String getDirectory(int index) {
    return ROOT + "/" + index;
  }
}
