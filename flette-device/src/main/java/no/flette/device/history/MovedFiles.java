package no.flette.device.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import no.flette.core.FileId;
import no.flette.core.FileMove;
import no.flette.core.MoveRules;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.grid.history.FileLifetimes;
import no.flette.grid.history.FileScope;
import no.flette.platform.Scheduler;

/** Relates the files of a history query to their present paths in the index. */
record MovedFiles(Scheduler scheduler, FolderIndex index) {
  private static final int SLICE_ENTRY_COUNT = 256;

  /** Returns the scope of {@code root}. The index has the moves that the log no longer retains. */
  CompletableFuture<FileScope> createScope(String root) {
    FileScope scope = new FileScope(root);
    CompletableFuture<FileScope> result = new CompletableFuture<>();
    if (root.isEmpty()) {
      result.complete(scope);
    } else {
      addEntry(scope, index.getEntry(root));
      addDescendants(scope, "", result);
    }
    return result;
  }

  /**
   * Returns the versions {@code former} under the paths to which a restore of {@code root} writes
   * them. It follows each file, or the directory of a deleted file, but not out of the root.
   */
  NavigableMap<String, List<Version>> mapRestorePaths(
      Map<String, List<Version>> former, String root, FileLifetimes lifetimes) {
    NavigableMap<String, List<Version>> mapped = new TreeMap<>();
    former.forEach((path, versions) -> {
      for (Version version : versions) {
        String current = lifetimes.findCurrentPath(version, path);
        String target =
            PathKeys.isWithin(current, root) && PathKeys.findProblem(current).isEmpty()
                ? current
                : path;
        mapped
            .computeIfAbsent(target, _ -> new ArrayList<>(1))
            .add(version.changePath(path, target));
      }
    });
    return mapped;
  }

  /** Returns where the file {@code id} is, or would be after its delete at {@code lastPath}. */
  String findCurrentPath(FileId id, String lastPath) {
    String livePath = FileLifetimes.findLivePath(index, id);
    return livePath == null ? followDirectory(lastPath) : livePath;
  }

  /** Returns {@code path} below the directory that last moved away from one of its ancestors. */
  String followDirectory(String path) {
    FileMove move =
        MoveRules.planFollowUp(index, path, index.getMoves().vacatedPaths()::findDirectory);
    return move == null ? path : move.targetPath();
  }

  private void addDescendants(
      FileScope scope, String afterPath, CompletableFuture<FileScope> result) {
    List<Entry> entries = index.listDescendants(scope.getRoot(), afterPath, SLICE_ENTRY_COUNT);
    entries.forEach(entry -> addEntry(scope, entry));
    if (entries.size() < SLICE_ENTRY_COUNT) {
      result.complete(scope);
    } else {
      scheduler.executeDeferred(() -> addDescendants(scope, entries.getLast().path(), result));
    }
  }

  private static void addEntry(FileScope scope, Entry entry) {
    entry.placement().files().forEach(file -> scope.addMovedFile(file.id(), entry.path()));
  }
}
