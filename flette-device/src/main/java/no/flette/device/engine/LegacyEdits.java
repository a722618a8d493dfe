package no.flette.device.engine;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.FileState;
import no.flette.core.Item;
import no.flette.core.LogRecord;
import no.flette.core.Segment;
import no.flette.core.Version;
import no.flette.device.index.FolderIndex;

/**
 * Relates the files that an edit of 0.1.0 separates. Its record names no file, so the merge takes
 * it for a delete and a creation, and a concurrent rename would move the replaced version.
 */
final class LegacyEdits {
  private static final int MAX_EDIT_COUNT = 65_536;

  private final FolderIndex index;
  private final Map<FileId, FileId> successorsById = new HashMap<>();

  LegacyEdits(FolderIndex index) {
    this.index = index;
  }

  /**
   * Notes a segment that is about to be merged, and returns the files that it edits in this way,
   * with their successors.
   */
  Map<FileState, FileId> addSegment(Segment segment) {
    if (!segment.isLegacy()) {
      return Map.of();
    }
    Map<FileState, FileId> edits = new LinkedHashMap<>();
    for (int position = 0; position < segment.records().size(); position++) {
      LogRecord record = segment.records().get(position);
      if (record.item() instanceof Item.File && record.lineage().creationDot() == null) {
        for (FileState file : index.listHomeFiles(record.path())) {
          if (isReplaced(file, segment.context().computeDifference(record.survivors()))) {
            edits.put(file, new FileId(record.path(), segment.getDot(position)));
          }
        }
      }
    }
    if (edits.isEmpty() || !index.getKnowledge().containsAll(segment.context())) {
      return Map.of(); // A missing segment can have the delete.
    }
    if (successorsById.size() < MAX_EDIT_COUNT) {
      edits.forEach((file, successor) -> successorsById.put(file.id(), successor));
    }
    return edits;
  }

  /** Returns the live file that such edits have made of {@code id}, or else {@code id}. */
  FileId resolveFile(FileId id) {
    FileId last = id;
    while (successorsById.containsKey(last)) {
      last = successorsById.get(last);
    }
    return last.equals(id) || index.findFile(last) != null ? last : id;
  }

  private static boolean isReplaced(FileState file, DotSet replacedDots) {
    FileState published = file.findPublishedState();
    return published != null
        && replacedDots.containsAll(published.getDots())
        && published.versions().stream().map(Version::item).allMatch(Item.File.class::isInstance);
  }
}
