package no.flette.device.history;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import no.flette.core.FileId;
import no.flette.core.FileMove;
import no.flette.core.FileState;
import no.flette.core.Item;
import no.flette.core.MoveRules;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.VacatedPaths;
import no.flette.grid.history.FileLifetimes;
import no.flette.grid.history.FileScope;
import no.flette.grid.history.LogSearch;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Futures;
import no.flette.platform.Scheduler;

/** Relates the files of a history query to their present paths in the index. */
record MovedFiles(Scheduler scheduler, FolderIndex index) {
  private static final int SLICE_ENTRY_COUNT = 256;

  private record FormerVersion(String path, Version version) {
    boolean isDirectory() {
      return version.item() instanceof Item.Directory;
    }
  }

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
   * Adds to {@code scope} the files that were deleted before their directory was renamed to its
   * root or to an ancestor. None of their records has a path within the root.
   *
   * @return the current paths of the deleted files that were examined
   */
  CompletableFuture<Map<FileId, String>> addDeletedFiles(LogSearch search, FileScope scope) {
    String directory =
        PathKeys.findAncestor(scope.getRoot(), path -> !listDirectories(path).isEmpty());
    List<FileId> movedIds =
        directory == null || index.getEntry(scope.getRoot()).hasLiveFile()
            ? List.of()
            : listDirectories(directory).stream()
                .filter(file -> file.findLocation() != null)
                .map(FileState::id)
                .toList();
    if (movedIds.isEmpty()) {
      return CompletableFuture.completedFuture(Map.of());
    }
    FileLifetimes lifetimes = new FileLifetimes(index, Long.MAX_VALUE);
    return listFormerPaths(movedIds)
        .thenCompose(paths ->
            Futures.awaitAll(
                paths.stream()
                    .map(path -> lifetimes.readChanges(search, new FileScope(path)))
                    .toList()))
        .thenApply(_ -> {
          Map<FileId, String> pathsByFile = lifetimes.getDeletedPaths();
          pathsByFile.forEach(scope::addMovedFile);
          return pathsByFile;
        });
  }

  private List<FileState> listDirectories(String path) {
    return index.listFiles(path).stream().filter(FileState::isDirectory).toList();
  }

  private CompletableFuture<Set<String>> listFormerPaths(List<FileId> directoryIds) {
    Set<String> formerPaths = new TreeSet<>();
    directoryIds.forEach(id -> formerPaths.add(id.homePath()));
    Deque<String> cursor = new ArrayDeque<>(List.of(""));
    VacatedPaths vacated = index.getMoves().vacatedPaths();
    return AsyncLoop.repeatStep(
            scheduler,
            () -> {
              List<String> paths = vacated.listPaths(cursor.pop(), SLICE_ENTRY_COUNT);
              paths.stream()
                  .filter(path -> directoryIds.contains(vacated.findDirectory(path)))
                  .forEach(formerPaths::add);
              return CompletableFuture.completedFuture(
                  paths.size() == SLICE_ENTRY_COUNT && cursor.add(paths.getLast()));
            })
        .thenApply(_ -> formerPaths);
  }

  /**
   * Returns the versions {@code former} under the paths to which a restore of {@code root} writes
   * them. It follows each file, or the directory of a deleted file, but not out of the root.
   *
   * @param onNameTaken receives the path of each file that is omitted, because another one has
   *     moved there
   */
  NavigableMap<String, List<Version>> mapRestorePaths(
      Map<String, List<Version>> former,
      String root,
      FileLifetimes lifetimes,
      Consumer<String> onNameTaken) {
    Map<String, List<FormerVersion>> versionsByTarget = new TreeMap<>();
    former.forEach((path, versions) -> {
      for (Version version : versions) {
        String current = lifetimes.findCurrentPath(version, path);
        String target =
            PathKeys.isWithin(current, root) && PathKeys.findProblem(current).isEmpty()
                ? current
                : path;
        versionsByTarget
            .computeIfAbsent(target, _ -> new ArrayList<>(1))
            .add(new FormerVersion(path, version.changePath(path, target)));
      }
    });
    NavigableMap<String, List<Version>> mapped = new TreeMap<>();
    versionsByTarget.forEach((target, versions) -> {
      if (versions.size() > 1 && removeDisplacedVersions(target, versions)) {
        onNameTaken.accept(target);
      }
      mapped.put(target, versions.stream().map(FormerVersion::version).toList());
    });
    return mapped;
  }

  /** Keeps the files that are at {@code target}, if any, and those that shared a path with them. */
  private boolean removeDisplacedVersions(String target, List<FormerVersion> versions) {
    List<String> keptPaths =
        versions.stream()
            .filter(former ->
                !former.isDirectory()
                    && target.equals(
                        FileLifetimes.findLivePath(index, former.version().getFileId(target))))
            .map(FormerVersion::path)
            .toList();
    return !keptPaths.isEmpty()
        && versions.removeIf(former -> !former.isDirectory() && !keptPaths.contains(former.path()));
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
