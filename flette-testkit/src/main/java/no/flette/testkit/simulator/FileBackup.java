package no.flette.testkit.simulator;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.SimulatedDisk;

/** A file-by-file copy of a disk, as tar or cp makes it. It keeps no inode and no change time. */
public final class FileBackup {
  private final SimulatedDisk disk;
  private final SortedMap<String, FileStat> statsByPath;
  private final Map<String, byte[]> contentsByPath = new HashMap<>();
  private final Map<String, String> symlinkTargetsByPath = new HashMap<>();

  public FileBackup(SimulatedDisk disk) throws IOException {
    this.disk = disk;
    statsByPath = disk.listRecursively();
    for (Map.Entry<String, FileStat> entry : statsByPath.entrySet()) {
      if (entry.getValue().type() == FileStat.Type.FILE) {
        contentsByPath.put(entry.getKey(), disk.readFile(entry.getKey()));
      } else if (entry.getValue().type() == FileStat.Type.SYMLINK) {
        symlinkTargetsByPath.put(entry.getKey(), disk.readSymlink(entry.getKey()));
      }
    }
  }

  List<String> listFilePaths() {
    return List.copyOf(contentsByPath.keySet());
  }

  /** Writes the backup over the present files, in place. Other files stay. */
  public void restoreFiles(boolean keepsTimestamps) throws IOException {
    writeFiles(disk, keepsTimestamps);
  }

  /** Replaces the root of {@code target} with the backup, including times and permissions. */
  public void replaceRoot(SimulatedDisk target) throws IOException {
    target.replaceRoot();
    writeFiles(target, true);
    for (Map.Entry<String, FileStat> entry : statsByPath.entrySet()) {
      if (entry.getValue().type() == FileStat.Type.DIRECTORY) {
        target.setPermissions(entry.getKey(), entry.getValue().permissions());
      }
    }
  }

  private void writeFiles(SimulatedDisk target, boolean keepsTimestamps) throws IOException {
    for (Map.Entry<String, FileStat> entry : statsByPath.entrySet()) {
      String path = entry.getKey();
      FileStat stat = entry.getValue();
      FileStat present = target.statPath(path);
      if (present != null
          && (present.type() != stat.type() || stat.type() == FileStat.Type.SYMLINK)) {
        target.deleteRecursively(path);
      }
      switch (stat.type()) {
        case FILE -> target.writeFile(path, Objects.requireNonNull(contentsByPath.get(path)));
        case SYMLINK ->
            target.createSymlink(path, Objects.requireNonNull(symlinkTargetsByPath.get(path)));
        case DIRECTORY, OTHER -> target.createDirectories(path);
      }
      if (keepsTimestamps && stat.type() == FileStat.Type.FILE) {
        try (FileHandle file = target.openFile(path, OpenMode.READ_WRITE)) {
          file.setAttributes(stat.modifiedNanos(), stat.permissions());
        }
      }
    }
  }
}
