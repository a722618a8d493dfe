package no.flette.device;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import no.flette.core.CopyNames;
import no.flette.core.Item;
import no.flette.core.Version;
import no.flette.device.DeviceApi.Conflict;
import no.flette.device.DeviceApi.ConflictVersion;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.device.publish.Activity;
import org.jspecify.annotations.Nullable;

/**
 * Read-only queries on one folder, whose cost does not depend on the folder's size. Use it only
 * within the event loop task that obtained it.
 */
public final class FolderView {
  public static final int PAGE_ROW_COUNT = 100;

  /**
   * A part of a listing in path order.
   *
   * @param nextCursor the {@code afterPath} of the next page; null on the last page
   */
  public record Page<T>(List<T> items, @Nullable String nextCursor) {}

  /**
   * A path that exists on the grid.
   *
   * @param device the author of its version; empty for a directory
   * @param isOnDevice whether the working copy has a file or directory at the path
   */
  public record PathInfo(
      String path,
      boolean isDirectory,
      long size,
      String device,
      long timeMillis,
      boolean isConflict,
      boolean isOnDevice) {}

  private final String folderName;
  private final FolderIndex index;
  private final @Nullable FolderSync sync;

  FolderView(String folderName, FolderIndex index, @Nullable FolderSync sync) {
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
        paths.stream().limit(PAGE_ROW_COUNT).map(this::describeConflict).toList(),
        findNextCursor(paths, path -> path));
  }

  /** Returns the children of {@code directory} that follow {@code afterPath}. */
  public Page<PathInfo> listDirectory(String directory, String afterPath) {
    List<Entry> entries = index.listChildren(directory, afterPath, PAGE_ROW_COUNT + 1);
    return new Page<>(
        entries.stream()
            .limit(PAGE_ROW_COUNT)
            .filter(Entry::isLive)
            .map(this::describePath)
            .toList(),
        findNextCursor(entries, Entry::path));
  }

  /** Returns the live versions of {@code path}, and the file that shows each. */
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

  private PathInfo describePath(Entry entry) {
    boolean isOnDevice = entry.getMain() != null;
    if (entry.childCount() > 0 || !entry.hasLiveFile()) {
      return new PathInfo(entry.path(), true, 0, "", 0, entry.isConflict(), isOnDevice);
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
        isOnDevice);
  }

  private boolean isShownAt(String path, Version version) {
    LocalFile local = index.getEntry(path).local();
    return local != null && local.base().containsDot(version.dot());
  }

  private static <T> @Nullable String findNextCursor(List<T> rows, Function<T, String> getPath) {
    return rows.size() > PAGE_ROW_COUNT ? getPath.apply(rows.get(PAGE_ROW_COUNT - 1)) : null;
  }
}
