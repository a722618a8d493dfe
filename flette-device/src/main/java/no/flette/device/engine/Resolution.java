package no.flette.device.engine;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import no.flette.core.PathView;
import no.flette.core.Version;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * A user's choice among the versions of a conflict.
 *
 * @param kept the chosen file as it was at the time of the choice
 * @param shown all that the working copy showed then
 */
record Resolution(LocalFile kept, PathView shown) {

  /**
   * Validates the choice of {@code keepPath} against what is on the disk.
   *
   * @param current the entry at {@code keepPath}; null if there is none
   * @param expected the chosen version; null if the user chose the file
   */
  void verifyKeptFile(
      String path, String keepPath, @Nullable Snapshot current, @Nullable Version expected)
      throws IOException {
    if (current == null) {
      throw new IOException(keepPath + " was deleted or renamed; choose another version");
    } else if (current.isDirectory() != kept.isDirectory()) {
      throw new IOException(keepPath + " has just been replaced; try again when that is published");
    } else if (kept.copy() != null && !current.hasContentOf(kept.snapshot())) {
      throw new IOException(
          "%s was edited, which makes it an ordinary file; move it to %s to keep it"
              .formatted(keepPath, path));
    } else if (expected != null && !current.hasContentOf(expected.item())) {
      throw new IOException(
          "%s no longer has the version by %s; choose again"
              .formatted(keepPath, expected.author()));
    }
  }

  /** Validates a choice against the index. */
  static Resolution createResolution(FolderIndex index, String path, String keepPath)
      throws IOException {
    Entry entry = index.getEntry(path);
    Map<String, LocalFile> shown = new LinkedHashMap<>();
    if (entry.getMain() != null) {
      shown.put(path, entry.getMain());
    }
    for (String copyPath : entry.copyPaths()) {
      shown.put(copyPath, Objects.requireNonNull(index.getEntry(copyPath).local()));
    }
    if (entry.copyPaths().isEmpty()) {
      throw new IOException("the working copy shows no conflict at " + path);
    } else if (entry.getMain() == null) {
      throw new IOException(path + " is not published or not downloaded yet; try again when it is");
    }
    LocalFile kept = shown.get(keepPath);
    if (kept == null) {
      throw new IOException(
          keepPath
              + " is not a version of "
              + path
              + "; choose one of "
              + String.join(", ", shown.keySet()));
    }
    if (!kept.isDirectory() && entry.isLocalDirectory()) {
      throw new IOException(
          path
              + " is a directory; rename "
              + keepPath
              + " to keep both, or delete the directory to keep the file");
    }
    return new Resolution(
        kept,
        shown.values().stream().map(LocalFile::view).reduce(PathView.EMPTY, PathView::mergeView));
  }
}
