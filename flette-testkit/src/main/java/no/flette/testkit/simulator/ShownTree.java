package no.flette.testkit.simulator;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import no.flette.platform.fs.FileStat;

/**
 * The texts of the files below a directory. Formatted as {@code a.dwg=x|y d/b.dwg=z}, where {@code
 * x|y} are a main file and its conflict copy in sorted order.
 */
record ShownTree(SortedMap<String, List<String>> textsByPath) {
  static ShownTree readTree(SimulatedDevice device, String directory) throws IOException {
    SortedMap<String, FileStat> entries = device.listEntries();
    SortedMap<String, List<String>> textsByPath = new TreeMap<>();
    for (Map.Entry<String, FileStat> entry : entries.entrySet()) {
      String diskPath = entry.getKey();
      if (diskPath.startsWith(directory + "/") && entry.getValue().type() == FileStat.Type.FILE) {
        String ownerPath = WorkingCopyReader.removeCopyMarkers(diskPath);
        String path =
            diskPath.contains(".conflict-") && entries.containsKey(ownerPath)
                ? ownerPath
                : diskPath;
        textsByPath
            .computeIfAbsent(path.substring(directory.length() + 1), _ -> new ArrayList<>())
            .add(device.readText(diskPath).stripTrailing());
      }
    }
    return new ShownTree(textsByPath);
  }

  List<String> listConflictPaths() {
    return textsByPath.entrySet().stream()
        .filter(entry -> entry.getValue().size() > 1)
        .map(Map.Entry::getKey)
        .toList();
  }

  @Override
  public String toString() {
    return textsByPath.entrySet().stream()
        .map(file -> file.getKey() + "=" + file.getValue().stream().sorted().collect(joining("|")))
        .collect(joining(" "));
  }
}
