package no.flette.device.task;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import no.flette.core.PathKeys;
import no.flette.device.work.Generations;
import no.flette.device.work.ScanQueue;
import org.jspecify.annotations.Nullable;

/** The subtrees that are neither scanned nor reconciled while a rename is examined. */
public final class Suspensions {
  /** The paths of one rename. It counts as a pending scan of the oldest work that it holds back. */
  public static final class Suspension {
    public final List<String> roots;
    final boolean isDirectory;
    public long generation = Generations.NONE;

    /** Why the rename cannot be decided, if that has lasted. */
    public @Nullable String problem;

    public final Set<PathTask> waitingTasks = new LinkedHashSet<>();

    Suspension(List<String> roots, boolean isDirectory) {
      this.roots = roots;
      this.isDirectory = isDirectory;
    }
  }

  private final ScanQueue scans;
  private final Map<String, List<Suspension>> suspensionsByRoot = new HashMap<>();
  private int directoryCount;

  public Suspensions(ScanQueue scans) {
    this.scans = scans;
  }

  public Suspension suspendRoots(List<String> roots, boolean isDirectory, long generation) {
    Suspension suspension = new Suspension(roots, isDirectory);
    roots.forEach(
        root -> suspensionsByRoot.computeIfAbsent(root, _ -> new ArrayList<>(1)).add(suspension));
    directoryCount += isDirectory ? 1 : 0;
    addWork(suspension, generation);
    return suspension;
  }

  /** Ends {@code suspension}, and scans its roots. */
  public void resumeRoots(Suspension suspension) {
    for (String root : suspension.roots) {
      suspensionsByRoot.computeIfPresent(
          root, (_, list) -> list.remove(suspension) && list.isEmpty() ? null : list);
      scans.scanPath(root, scans.classifyPath(root), suspension.generation);
    }
    if (suspension.isDirectory) {
      directoryCount--;
      scans.startRenameSearch();
    }
    scans.moveWork(suspension.generation, Generations.NONE);
  }

  public void addWork(Suspension suspension, long generation) {
    long oldest = Math.min(suspension.generation, generation);
    scans.moveWork(suspension.generation, oldest);
    suspension.generation = oldest;
  }

  /** Returns true if {@code path} is suspended. Its scan is then repeated at the end. */
  public boolean deferScan(String path, long generation) {
    String root = findRoot(path);
    suspensionsByRoot
        .getOrDefault(root, List.of())
        .forEach(suspension -> addWork(suspension, generation));
    return root != null;
  }

  /** Registers the task of a suspended path, to be woken when its nearest suspension ends. */
  public void addWaitingTask(PathTask task) {
    Objects.requireNonNull(suspensionsByRoot.get(findRoot(task.path)))
        .getFirst()
        .waitingTasks
        .add(task);
  }

  /** Returns why the rename from or to {@code path} cannot be decided. */
  public @Nullable String findProblem(String path) {
    return suspensionsByRoot.getOrDefault(path, List.of()).stream()
        .map(suspension -> suspension.problem)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  public boolean containsPath(String path) {
    return findRoot(path) != null;
  }

  public boolean hasDirectories() {
    return directoryCount > 0;
  }

  private @Nullable String findRoot(String path) {
    return suspensionsByRoot.isEmpty()
        ? null
        : PathKeys.findAncestor(path, suspensionsByRoot::containsKey);
  }
}
