package no.flette.platform.fs;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Lists the shared, writable file mappings of the processes that this user may inspect. */
final class LinuxMappings {
  /** The indexes of minflt, majflt, starttime and vsize in /proc/PID/stat, after the command. */
  private static final List<Integer> COUNTER_INDEXES = List.of(7, 9, 19, 20);

  /** The first write through a mapping is a page fault, so equal counters mean no new paths. */
  private record Mappings(List<String> counters, List<String> paths) {}

  // All trees share the latest listing.
  private static Map<String, Mappings> mappingsByProcess = Map.of();
  private static long listingStartNanos;

  private LinuxMappings() {}

  /** Returns the mapped files below the canonical path {@code rootPath}, relative to it. */
  static Set<String> listFilesBelow(String rootPath, Duration maxAge) throws IOException {
    String prefix = rootPath + "/";
    return getListing(System.nanoTime() - maxAge.toNanos()).values().stream()
        .flatMap(mappings -> mappings.paths().stream())
        .filter(path -> path.startsWith(prefix))
        .map(path -> path.substring(prefix.length()))
        .collect(Collectors.toSet());
  }

  private static synchronized Map<String, Mappings> getListing(long minStartNanos)
      throws IOException {
    if (mappingsByProcess.isEmpty() || listingStartNanos - minStartNanos < 0) {
      long startNanos = System.nanoTime();
      mappingsByProcess = readProcesses();
      listingStartNanos = startNanos;
    }
    return mappingsByProcess;
  }

  private static Map<String, Mappings> readProcesses() throws IOException {
    Set<String> kernelThreadIds = readKernelThreadIds();
    Map<String, Mappings> current = new HashMap<>();
    for (String name : new LinuxFileSystem("/proc").listNames("")) {
      try {
        if (Character.isDigit(name.charAt(0)) && !kernelThreadIds.contains(name)) {
          current.put(name, readMappings(name));
        }
      } catch (IOException _) {
        // The process has ended, or belongs to another user.
      }
    }
    return current;
  }

  /** Most entries of /proc are kernel threads, which have no mappings. */
  private static Set<String> readKernelThreadIds() {
    try {
      return ProcessMaps.readText("2/comm").equals("kthreadd\n")
          ? Set.copyOf(List.of(ProcessMaps.readText("2/task/2/children").split(" ", -1)))
          : Set.of();
    } catch (IOException _) {
      return Set.of(); // A container has none, and the kernel may lack CONFIG_PROC_CHILDREN.
    }
  }

  private static Mappings readMappings(String processId) throws IOException {
    String stat = ProcessMaps.readText(processId + "/stat");
    List<String> fields = List.of(stat.substring(stat.lastIndexOf(')') + 1).strip().split(" ", -1));
    if (fields.size() <= COUNTER_INDEXES.getLast()) {
      throw new IOException("/proc/" + processId + "/stat has only " + fields.size() + " fields");
    }
    List<String> counters = COUNTER_INDEXES.stream().map(fields::get).toList();
    Mappings cached = mappingsByProcess.get(processId);
    if (cached != null && cached.counters().equals(counters)) {
      return cached;
    }
    return new Mappings(counters, ProcessMaps.listPaths(processId));
  }
}
