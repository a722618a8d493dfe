package no.flette.device.engine;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.FileState;
import no.flette.core.Item;
import no.flette.core.LogRecord;
import no.flette.core.MoveRules;
import no.flette.core.PathKeys;
import no.flette.core.Segment;
import no.flette.core.Version;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.VacatedPaths;

/**
 * Finds the entries that are concurrent with the creation of a directory that reuses their parent's
 * name. They were never in it, so they must not follow its rename.
 */
final class LaterDirectories {
  private static final int MAX_DIRECTORY_COUNT = 1024;
  private static final int MAX_ENTRY_COUNT = 256;

  private final FolderIndex index;
  private final VacatedPaths vacatedPaths;

  /** By directory, the versions below its path that were merged first, but not by its creator. */
  private final SequencedMap<FileId, DotSet> earlierDotsById = new LinkedHashMap<>();

  LaterDirectories(FolderIndex index) {
    this.index = index;
    this.vacatedPaths = index.getMoves().vacatedPaths();
  }

  /** Notes a merged segment. Forgets the rename of a directory that its writer did not know. */
  void observeSegment(Segment segment) {
    for (int position = 0; position < segment.records().size(); position++) {
      LogRecord record = segment.records().get(position);
      boolean isCreation = record.item() != null && record.lineage().creationDot() == null;
      if (isCreation || record.item() instanceof Item.Location) {
        forgetUnknownDirectory(record.getWrittenPath(), segment);
      }
      // A reused name has a generated home path.
      if (isCreation
          && record.item() instanceof Item.Directory
          && !record.path().equals(record.getWrittenPath())) {
        addDirectory(
            new FileId(record.path(), segment.getDot(position)), record.getWrittenPath(), segment);
      }
    }
  }

  /** Returns whether {@code file} was at its path before the directory {@code id}. */
  boolean predatesDirectory(FileState file, FileId id) {
    return !earlierDotsById.getOrDefault(id, DotSet.EMPTY).intersect(file.getDots()).isEmpty();
  }

  private void forgetUnknownDirectory(String entryPath, Segment segment) {
    for (String path = PathKeys.getParent(entryPath);
        !MoveRules.hasDirectory(index, path);
        path = PathKeys.getParent(path)) {
      FileId id = vacatedPaths.findDirectory(path);
      if (id != null) {
        if (!isKnown(id.creationDot(), segment)) {
          vacatedPaths.removePath(path);
        }
        return;
      }
    }
  }

  private void addDirectory(FileId id, String path, Segment segment) {
    DotSet earlierDots =
        DotSet.ofDots(
            index.listDescendants(path, "", MAX_ENTRY_COUNT).stream()
                .flatMap(entry -> entry.getLive().stream())
                .map(Version::dot)
                .filter(dot -> !isKnown(dot, segment))
                .toList());
    if (!earlierDots.isEmpty()) {
      earlierDotsById.put(id, earlierDots);
      if (earlierDotsById.size() > MAX_DIRECTORY_COUNT) {
        earlierDotsById.pollFirstEntry();
      }
    }
  }

  private static boolean isKnown(Dot dot, Segment segment) {
    return segment.context().containsDot(dot) || segment.getDots().containsDot(dot);
  }
}
