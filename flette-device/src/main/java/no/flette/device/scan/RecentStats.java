package no.flette.device.scan;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import no.flette.core.PathKeys;
import no.flette.platform.fs.FileStat;

/** The scanned metadata of a bounded number of files: those that changed last. Thread-safe. */
final class RecentStats {
  /** A scan only appends, and one sort serves this many times the limit. */
  private static final int BUFFER_FACTOR = 8;

  /** A file and its metadata. */
  record File(String diskDirectory, String name, FileStat stat) {
    String getDiskPath() {
      return PathKeys.joinPath(diskDirectory, name);
    }
  }

  private final int maxFileCount;

  /** Between two calls of {@link #pruneFiles}, also has older files and older metadata. */
  private List<File> files = new ArrayList<>();

  RecentStats(int maxFileCount) {
    this.maxFileCount = maxFileCount;
  }

  synchronized void addFiles(List<File> scanned) {
    files.addAll(scanned);
    if (files.size() > BUFFER_FACTOR * maxFileCount) {
      pruneFiles();
    }
  }

  /** Keeps any newer metadata of the same paths. */
  synchronized void removeFiles(Set<File> outdated) {
    files.removeAll(outdated);
  }

  synchronized List<File> listFiles() {
    pruneFiles();
    return List.copyOf(files);
  }

  private void pruneFiles() {
    files.sort((left, right) ->
        Long.compare(left.stat.getLastChangeNanos(), right.stat.getLastChangeNanos()));
    SequencedMap<String, File> newest = new LinkedHashMap<>();
    while (!files.isEmpty() && newest.size() < maxFileCount) {
      File file = files.removeLast();
      newest.putIfAbsent(file.getDiskPath(), file);
    }
    files = new ArrayList<>(newest.sequencedValues().reversed());
  }
}
