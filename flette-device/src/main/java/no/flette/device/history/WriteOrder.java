package no.flette.device.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Orders writes of which each can wait for one other. One member of each cycle does not wait. */
final class WriteOrder {
  private final Function<String, @Nullable String> findPrerequisite;
  private final Set<String> remainingPaths;
  private final Map<String, String> prerequisitesByPath = new TreeMap<>();
  private final Map<String, List<String>> waitingPathsByPath = new HashMap<>();
  private List<String> candidates;

  /** {@code findPrerequisite} is asked again for a path when the write that it named has ended. */
  WriteOrder(Set<String> paths, Function<String, @Nullable String> findPrerequisite) {
    this.findPrerequisite = findPrerequisite;
    this.remainingPaths = new HashSet<>(paths);
    this.candidates = List.copyOf(paths);
  }

  /** Returns the next paths, or none at the end. Call when the previous ones are written. */
  List<String> pollBatch() {
    List<String> ready = new ArrayList<>();
    for (String path : candidates) {
      if (!remainingPaths.contains(path)) {
        continue;
      }
      String prerequisite = findPrerequisite.apply(path);
      if (prerequisite != null && remainingPaths.contains(prerequisite)) {
        prerequisitesByPath.put(path, prerequisite);
        waitingPathsByPath.computeIfAbsent(prerequisite, _ -> new ArrayList<>(1)).add(path);
      } else {
        ready.add(path);
      }
    }
    List<String> batch = ready.isEmpty() ? listCycleMembers() : ready;
    candidates = new ArrayList<>();
    for (String path : batch) {
      remainingPaths.remove(path);
      prerequisitesByPath.remove(path);
      candidates.addAll(Objects.requireNonNullElse(waitingPathsByPath.remove(path), List.of()));
    }
    return batch;
  }

  private List<String> listCycleMembers() {
    List<String> members = new ArrayList<>();
    Map<String, String> startsByPath = new HashMap<>();
    for (String start : prerequisitesByPath.keySet()) {
      if (startsByPath.containsKey(start)) {
        continue;
      }
      String path = start;
      while (startsByPath.putIfAbsent(path, start) == null) {
        path = Objects.requireNonNull(prerequisitesByPath.get(path));
      }
      if (start.equals(startsByPath.get(path))) {
        members.add(path);
      }
    }
    return members;
  }
}
