package no.flette.device.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import no.flette.core.FileId;
import no.flette.core.FileMove;
import no.flette.core.FileState;
import no.flette.core.MoveRules;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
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

  /** Returns the versions {@code former} under the paths to which a restore writes them. */
  NavigableMap<String, List<Version>> mapRestorePaths(
      Map<String, List<Version>> former, String root) {
    NavigableMap<String, List<Version>> mapped = new TreeMap<>();
    former.forEach((path, versions) -> {
      for (Version version : versions) {
        String target = findCurrentPath(version.getFileId(path), path, root);
        mapped
            .computeIfAbsent(target, _ -> new ArrayList<>(1))
            .add(version.changePath(path, target));
      }
    });
    return mapped;
  }

  /**
   * Returns where a restore of {@code root} writes the file {@code id}, which was at {@code
   * formerPath}. It follows the file, or the directory of a deleted file, but not out of the root.
   */
  String findCurrentPath(FileId id, String formerPath, String root) {
    FileState file = index.findFile(id);
    if (file != null && !file.isOrphan() && PathKeys.isWithin(file.getPath(), root)) {
      return file.getPath();
    }
    FileMove move =
        MoveRules.planFollowUp(index, formerPath, index.getMoves().vacatedPaths()::findDirectory);
    return move != null && PathKeys.isWithin(move.targetPath(), root)
        ? move.targetPath()
        : formerPath;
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
