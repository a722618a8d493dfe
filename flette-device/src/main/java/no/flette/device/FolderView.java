package no.flette.device;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import no.flette.core.CopyNames;
import no.flette.core.Item;
import no.flette.core.NameKey;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import no.flette.device.DeviceApi.Conflict;
import no.flette.device.DeviceApi.ConflictVersion;
import no.flette.device.filter.PathFilter;
import no.flette.device.history.DeleteLog;
import no.flette.device.history.NameQuery;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.DeletedPath;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.queue.Activity;
import no.flette.platform.Futures;
import org.jspecify.annotations.Nullable;

/** Queries on one folder with results of bounded size. Confined to the event loop. */
public final class FolderView {
  public static final int PAGE_ROW_COUNT = 100;

  /**
   * A part of a listing.
   *
   * @param nextCursor the {@code afterPath} of the next page; null on the last page
   */
  public record Page<T>(List<T> items, @Nullable String nextCursor) {}

  /**
   * A path that exists on the grid.
   *
   * @param device the author of its version; empty for a directory
   * @param isOnDevice whether the working copy has a file or directory at the path
   * @param verdict whether this device syncs the path
   */
  public record PathInfo(
      String path,
      boolean isDirectory,
      long size,
      String device,
      long timeMillis,
      boolean isConflict,
      boolean isOnDevice,
      PathFilter.Verdict verdict) {}

  /** A path that no longer exists, with its last delete. */
  public record DeletedInfo(String path, String device, long timeMillis) {}

  /**
   * One page of the matches of a search, and the reasons why others may be missing.
   *
   * @param nextCursor selects the next page, whatever changes meanwhile; null on the last page
   */
  public record Matches<T>(
      List<T> items, boolean hasMore, @Nullable String nextCursor, List<String> problems) {}

  /** The live versions of a path, and whether the device has a change that is not acknowledged. */
  public record FileVersions(List<String> versions, boolean isConflict, boolean isQueued) {}

  private final String folderName;
  private final FolderIndex index;
  private final DeleteLog deleteLog;
  private final @Nullable FolderSync sync;

  FolderView(String folderName, FolderIndex index, DeleteLog deleteLog, @Nullable FolderSync sync) {
    this.deleteLog = deleteLog;
    this.folderName = folderName;
    this.index = index;
    this.sync = sync;
  }

  public Activity getActivity() {
    return sync == null ? new Activity(List.of(), List.of()) : sync.getActivity();
  }

  /** Returns the conflicts that follow {@code afterPath}, which is empty for the first page. */
  public Page<Conflict> listConflicts(String afterPath) {
    List<String> paths = index.listConflictPaths(afterPath, PAGE_ROW_COUNT + 1);
    return new Page<>(
        paths.stream()
            .limit(PAGE_ROW_COUNT)
            .filter(path -> !awaitsResolution(path) && !index.isProjecting(path))
            .map(this::describeConflict)
            .toList(),
        findNextCursor(paths, path -> path));
  }

  /** Returns whether the main file replaces all versions of {@code path} once it has been read. */
  private boolean awaitsResolution(String path) {
    Entry entry = index.getEntry(path);
    LocalFile main = entry.getMain();
    return main != null
        && main.isUnpublished()
        && main.base().containsAll(entry.view().getVersionDots());
  }

  /** Returns the children of {@code directory} in the order of {@link NameKey}. */
  public CompletableFuture<Page<PathInfo>> listDirectory(String directory, String cursor) {
    NameKey afterKey = parseName(cursor.isEmpty() ? "/" : cursor);
    NavigableSet<NameKey> keys = new TreeSet<>();
    return index
        .getCatalog()
        .visitNames(
            directory,
            false,
            (_, names) -> {
              for (String name : names) {
                NameKey key = parseName(name);
                if (key.compareTo(afterKey) > 0
                    && keys.add(key)
                    && keys.size() > PAGE_ROW_COUNT + 1) {
                  keys.pollLast();
                }
              }
              return true;
            })
        .thenApply(_ ->
            new Page<>(
                describePaths(keys.stream().map(key -> PathKeys.joinPath(directory, key.name()))),
                findNextCursor(
                    List.copyOf(keys), key -> key.name() + (key.isDirectory() ? "/" : ""))));
  }

  /** Returns the total file size of {@code directory} and of each subdirectory in a page of it. */
  public CompletableFuture<Map<String, Long>> computeSizes(String directory, String cursor) {
    Map<String, Long> sizes = new TreeMap<>();
    Function<String, CompletableFuture<Void>> addSize =
        path -> index.getCatalog().computeSize(path).thenAccept(size -> sizes.put(path, size));
    return addSize
        .apply(directory)
        .thenCompose(_ -> listDirectory(directory, cursor))
        .thenCompose(page ->
            Futures.awaitAll(
                page.items().stream()
                    .filter(PathInfo::isDirectory)
                    .map(PathInfo::path)
                    .map(addSize)
                    .toList()))
        .thenApply(_ -> sizes);
  }

  /**
   * Finds the live paths below {@code directory} whose names have all words of {@code text}, after
   * {@code cursor}, which may be empty, and a further {@code offset} matches.
   */
  public CompletableFuture<Matches<PathInfo>> searchLivePaths(
      String directory, String text, String cursor, long offset) {
    NameQuery query = NameQuery.parseQuery(text);
    Set<String> paths = new TreeSet<>(PathKeys::compareInIndexOrder);
    return index
        .getCatalog()
        .visitNames(
            directory,
            true,
            (parent, names) -> {
              names.stream()
                  .filter(query::matchesText)
                  .map(name -> PathKeys.joinPath(parent, parseName(name).name()))
                  .filter(
                      path -> cursor.isEmpty() || PathKeys.compareInIndexOrder(path, cursor) > 0)
                  .forEach(paths::add);
              return paths.size() <= offset + PAGE_ROW_COUNT;
            })
        .thenApply(_ ->
            new Matches<>(
                describePaths(paths.stream().skip(offset)),
                paths.size() > offset + PAGE_ROW_COUNT,
                findNextCursor(paths.stream().skip(offset).toList(), path -> path),
                List.of()));
  }

  /** Like {@link #searchLivePaths}, for the deletes in the retention period, newest first. */
  public CompletableFuture<Matches<DeletedInfo>> searchDeletedPaths(
      String directory, String text, String cursor, long offset) {
    return deleteLog
        .readSkippedSegments()
        .thenCompose(problems ->
            searchIndexedDeletes(directory, text, cursor, offset)
                .thenApply(matches ->
                    new Matches<>(
                        matches.items(), matches.hasMore(), matches.nextCursor(), problems)));
  }

  /** Like {@link #searchDeletedPaths}, without the deletes that only the servers have. */
  public CompletableFuture<Matches<DeletedInfo>> searchIndexedDeletes(
      String directory, String text, String cursor, long offset) {
    NameQuery query = NameQuery.parseQuery(text);
    Set<String> seenPaths = new HashSet<>();
    List<DeletedPath> matches = new ArrayList<>();
    boolean[] isPastCursor = {cursor.isEmpty()};
    return index
        .getDeleteTable()
        .visitDeletes(
            deleteLog.getOldestMillis(),
            delete -> {
              if (query.matchesText(PathKeys.getName(delete.path()))) {
                String path = deleteLog.findPresentPath(delete);
                if (PathKeys.isWithin(path, directory)
                    && !index.getEntry(path).isLive()
                    && seenPaths.add(path)
                    && isPastCursor[0]) {
                  matches.add(delete);
                }
                isPastCursor[0] |= delete.dot().toString().equals(cursor);
              }
              return matches.size() <= offset + PAGE_ROW_COUNT;
            })
        .thenApply(_ -> {
          List<DeletedPath> remaining = matches.stream().skip(offset).toList();
          return new Matches<>(
              remaining.stream()
                  .limit(PAGE_ROW_COUNT)
                  .map(delete ->
                      new DeletedInfo(
                          deleteLog.findPresentPath(delete), delete.device(), delete.timeMillis()))
                  .toList(),
              remaining.size() > PAGE_ROW_COUNT,
              findNextCursor(remaining, delete -> delete.dot().toString()),
              List.of());
        });
  }

  public FileVersions getVersions(String path) {
    Entry entry = index.getEntry(path);
    return new FileVersions(
        entry.getLive().stream().map(version -> version.dot().toString()).toList(),
        entry.isConflict(),
        sync != null && sync.isQueued(path));
  }

  /**
   * Returns the versions of {@code path}, including a queued save, and the file that shows each.
   */
  public Conflict describeConflict(String path) {
    Entry entry = index.getEntry(path);
    List<ConflictVersion> versions = new ArrayList<>();
    for (Version version : entry.getLive()) {
      String file =
          Stream.concat(Stream.of(path), entry.copyPaths().stream())
              .filter(candidate -> isShownAt(candidate, version))
              .findFirst()
              .orElseGet(() ->
                  version.item() instanceof Item.Directory
                      ? path
                      : CopyNames.getConflictPath(path, version));
      versions.add(
          new ConflictVersion(
              version.dot().toString(),
              version.author(),
              version.timeMillis(),
              version.item().getFileSize(),
              file));
    }
    return new Conflict(folderName, path, versions);
  }

  /** Parses a name of the catalog, or a cursor. */
  private static NameKey parseName(String name) {
    boolean isDirectory = name.endsWith("/");
    return NameKey.ofName(isDirectory ? name.substring(0, name.length() - 1) : name, isDirectory);
  }

  private List<PathInfo> describePaths(Stream<String> paths) {
    return paths
        .limit(PAGE_ROW_COUNT)
        .map(index::getEntry)
        .filter(Entry::isLive)
        .map(this::describePath)
        .sorted(
            Comparator.comparing(
                info -> NameKey.ofName(PathKeys.getName(info.path()), info.isDirectory())))
        .toList();
  }

  private PathInfo describePath(Entry entry) {
    PathFilter.Verdict verdict =
        sync == null ? PathFilter.Verdict.IGNORED : sync.getFilter().classifyEntry(entry);
    boolean isOnDevice = entry.getMain() != null;
    if (entry.childCount() > 0 || !entry.hasLiveFile()) {
      return new PathInfo(entry.path(), true, 0, "", 0, entry.isConflict(), isOnDevice, verdict);
    }
    Version version =
        entry.getLive().stream()
            .filter(candidate -> isShownAt(entry.path(), candidate))
            .findFirst()
            .orElse(entry.getLive().getFirst());
    return new PathInfo(
        entry.path(),
        version.item() instanceof Item.Directory,
        version.item().getFileSize(),
        version.author(),
        version.timeMillis(),
        entry.isConflict(),
        isOnDevice,
        verdict);
  }

  private boolean isShownAt(String path, Version version) {
    LocalFile local = index.getEntry(path).local();
    return local != null
        && local.base().containsDot(version.dot())
        && local.snapshot().hasContentOf(version.item());
  }

  private static <T> @Nullable String findNextCursor(List<T> rows, Function<T, String> getPath) {
    return rows.size() > PAGE_ROW_COUNT ? getPath.apply(rows.get(PAGE_ROW_COUNT - 1)) : null;
  }
}
