package no.flette.device.index;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import no.flette.platform.fs.FileStat;

/** A sample of the files that each recently replaced directory had, by path. Not stored. */
public final class FormerFiles {
  private static final int MAX_DIRECTORY_COUNT = 2048;

  private final NavigableMap<String, Map<String, FileStat>> samplesByDirectory = new TreeMap<>();

  public boolean isFull() {
    return samplesByDirectory.size() >= MAX_DIRECTORY_COUNT;
  }

  public void putSample(String directory, Map<String, FileStat> statsByPath) {
    samplesByDirectory.put(directory, statsByPath);
  }

  /** Returns an empty map if {@code directory} has no sample. */
  public Map<String, FileStat> getSample(String directory) {
    return samplesByDirectory.getOrDefault(directory, Map.of());
  }

  /** Does nothing if {@code directory} has another sample than {@code statsByPath}. */
  public void removeSample(String directory, Map<String, FileStat> statsByPath) {
    samplesByDirectory.remove(directory, statsByPath);
  }

  /** Returns the replaced directories below {@code root}, children first. */
  public List<String> listSubdirectories(String root) {
    // '0' is the successor of the separator.
    return List.copyOf(samplesByDirectory.subMap(root + "/", root + "0").keySet()).reversed();
  }
}
