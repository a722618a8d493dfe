package no.flette.device.disk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import no.flette.core.PathKeys;
import no.flette.device.index.rows.Snapshot;
import no.flette.platform.fs.DirectoryEntry;
import no.flette.platform.fs.FileOperations;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.WriterState;

/**
 * The private files of lost indexes. Some may exist nowhere else (I8). All methods are blocking.
 *
 * @param paths all files that remain
 * @param displacedFiles those of them that an install had displaced
 */
public record Orphans(List<String> paths, List<DisplacedFile> displacedFiles) {
  private static final String NAME_PREFIX = "orphans-";

  /**
   * A file that an install had displaced.
   *
   * @param mayBeOpen whether the operating system cannot rule out a writer
   */
  public record DisplacedFile(
      String orphanPath, DisplacedName name, Snapshot snapshot, boolean mayBeOpen) {
    /** Returns whether the file differs from what the install expected to displace. */
    public boolean isSave() {
      return !name.isExpected(snapshot.hash());
    }
  }

  /** Moves the private files that are not in {@code usedPaths} aside. */
  public static void preservePrivateArea(
      FileSystem fileSystem, Set<String> usedPaths, RandomGenerator random) throws IOException {
    String directory = formatRoot(HexFormat.of().toHexDigits(random.nextLong()));
    Set<String> changedDirectories = new TreeSet<>();
    for (String path : PrivateArea.recoverFiles(fileSystem)) {
      if (!usedPaths.contains(path)) {
        FileOperations.ensureDirectory(fileSystem, directory);
        fileSystem.renamePath(path, PathKeys.joinPath(directory, PathKeys.getName(path)));
        Collections.addAll(changedDirectories, directory, PathKeys.getParent(path));
      }
    }
    fileSystem.syncPaths(changedDirectories);
  }

  /**
   * Lists the orphans. Deletes empty directories. Does not read the files in {@code examinedPaths}.
   */
  public static Orphans collectOrphans(WorkingCopy workingCopy, Set<String> examinedPaths)
      throws IOException {
    Orphans orphans = new Orphans(new ArrayList<>(), new ArrayList<>());
    for (String name : workingCopy.fileSystem().listNames(PathKeys.METADATA_DIRECTORY)) {
      if (name.startsWith(NAME_PREFIX)) {
        orphans.addTree(
            workingCopy, PathKeys.joinPath(PathKeys.METADATA_DIRECTORY, name), examinedPaths);
      }
    }
    return orphans;
  }

  static String formatRoot(String uniqueName) {
    return PathKeys.joinPath(PathKeys.METADATA_DIRECTORY, NAME_PREFIX + uniqueName);
  }

  /** Returns the directory in {@code .flette} that contains {@code orphanPath}. */
  public static String getRoot(String orphanPath) {
    return orphanPath.substring(
        0, orphanPath.indexOf('/', PathKeys.METADATA_DIRECTORY.length() + 1));
  }

  private void addTree(WorkingCopy workingCopy, String directory, Set<String> examinedPaths)
      throws IOException {
    int previousCount = paths.size();
    for (DirectoryEntry entry : workingCopy.fileSystem().listDirectory(directory)) {
      String path = PathKeys.joinPath(directory, entry.name());
      FileStat stat = entry.stat();
      if (stat != null && stat.type() == FileStat.Type.DIRECTORY) {
        addTree(workingCopy, path, examinedPaths);
      } else if (stat == null || examinedPaths.contains(path)) {
        paths.add(path);
      } else {
        addFile(workingCopy, path, stat);
      }
    }
    if (paths.size() == previousCount) {
      workingCopy.discardFiles(List.of(directory));
    }
  }

  private void addFile(WorkingCopy workingCopy, String path, FileStat stat) throws IOException {
    DisplacedName name = DisplacedName.parseSuffix(path);
    WriterState writers =
        name != null && stat.type() == FileStat.Type.FILE
            ? workingCopy.fileSystem().probeWriters(path)
            : WriterState.CLOSED;
    Snapshot snapshot =
        name == null || writers == WriterState.OPEN ? null : workingCopy.takeRacySnapshot(path);
    if (name != null && snapshot != null) {
      displacedFiles.add(new DisplacedFile(path, name, snapshot, writers == WriterState.UNKNOWN));
    }
    paths.add(path);
  }
}
