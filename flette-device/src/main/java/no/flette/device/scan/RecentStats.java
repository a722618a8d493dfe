package no.flette.device.scan;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import no.flette.core.PathKeys;
import no.flette.platform.fs.FileStat;

/** The scanned metadata of a bounded number of files: those that changed last. Thread-safe. */
final class RecentStats {
  /** A file and its metadata. */
  record File(String diskPath, FileStat stat) {
    long getChangeNanos() {
      return stat.getLastChangeNanos();
    }
  }

  private final int maxFileCount;
  private final Map<String, File> filesByPath = new HashMap<>();
  private final NavigableSet<File> filesByAge =
      new TreeSet<>(Comparator.comparingLong(File::getChangeNanos).thenComparing(File::diskPath));

  RecentStats(int maxFileCount) {
    this.maxFileCount = maxFileCount;
  }

  synchronized void putFile(String diskDirectory, String name, FileStat stat) {
    if (filesByAge.size() == maxFileCount
        && stat.getLastChangeNanos() < filesByAge.first().getChangeNanos()) {
      return;
    }
    File file = new File(PathKeys.joinPath(diskDirectory, name), stat);
    File previous = filesByPath.put(file.diskPath(), file);
    if (previous != null) {
      filesByAge.remove(previous);
    }
    filesByAge.add(file);
    if (filesByAge.size() > maxFileCount) {
      removeFile(filesByAge.first());
    }
  }

  /** Has no effect if the path has newer metadata than {@code file}. */
  synchronized void removeFile(File file) {
    if (filesByPath.remove(file.diskPath(), file)) {
      filesByAge.remove(file);
    }
  }

  synchronized List<File> listFiles() {
    return List.copyOf(filesByAge);
  }
}
