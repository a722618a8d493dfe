package no.flette.device.engine;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import no.flette.core.DotSet;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;

/**
 * A user's choice among the versions of a conflict.
 *
 * @param kept the chosen file as it was at the time of the choice
 * @param shownDots all dots that the working copy showed then
 */
record Resolution(LocalFile kept, DotSet shownDots) {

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
    if (entry.copyPaths().isEmpty() || entry.getMain() == null) {
      throw new IOException("the working copy shows no conflict at " + path);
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
        shown.values().stream().map(LocalFile::base).reduce(DotSet.EMPTY, DotSet::computeUnion));
  }
}
