package no.flette.device.task;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Sets of tasks by a path that they relate to. */
public final class TaskGroups {
  private final Map<String, Set<PathTask>> tasksByPath = new HashMap<>();

  void addTask(String path, PathTask task) {
    tasksByPath.computeIfAbsent(path, _ -> new LinkedHashSet<>()).add(task);
  }

  void removeTask(String path, PathTask task) {
    tasksByPath.computeIfPresent(
        path, (_, tasks) -> tasks.remove(task) && tasks.isEmpty() ? null : tasks);
  }

  public boolean hasTasks(String path) {
    return tasksByPath.containsKey(path);
  }

  public List<PathTask> listTasks(String path) {
    return List.copyOf(tasksByPath.getOrDefault(path, Set.of()));
  }
}
