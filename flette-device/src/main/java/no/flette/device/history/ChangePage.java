package no.flette.device.history;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A part of a listing of changes, newest first.
 *
 * @param nextCursor selects the next page; null on the last page
 * @param problems the reasons why changes may be missing
 */
public record ChangePage(
    String folder, List<Row> changes, @Nullable String nextCursor, List<String> problems) {
  public static final int MAX_ROW_COUNT = 10_000;

  public enum Action {
    CREATED,
    EDITED,
    RENAMED,
    DELETED,
    /** A version of a conflict was chosen. */
    RESOLVED,
    /** One device created many files in quick succession. */
    IMPORTED,
    /** One device deleted many files in quick succession. */
    MASS_DELETED;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * The newest selected change of one file or directory, or one import or mass delete.
   *
   * @param path the present path, or where the entry would be if it were not deleted. For an import
   *     or mass delete, the deepest directory that contains all its files.
   * @param formerPath the source of a rename; otherwise the path at the time, if it differs
   * @param isPresent whether the folder has an entry at {@code path} now
   * @param firstTimeMillis differs from {@code timeMillis} only in an import or mass delete
   * @param size the saved bytes
   * @param version the ID of a saved file version, as in {@link HistoryApi.HistoryEntry#version}
   */
  public record Row(
      Action action,
      String path,
      @Nullable String formerPath,
      boolean isDirectory,
      boolean isPresent,
      String device,
      long timeMillis,
      long firstTimeMillis,
      long fileCount,
      long size,
      @Nullable String version) {}
}
