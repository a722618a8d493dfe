package no.flette.device.engine;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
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
 * it for a delete and a creation, and a concurrent rename would move the replaced version. A rename
 * over a file has the same record, but follows only the rename of a directory.
 */
final class LegacyEdits {
  private static final int MAX_EDIT_COUNT = 65_536;

  private final FolderIndex index;
  private final Map<FileId, FileId> successorsById = new HashMap<>();
  private final Map<FileId, FileId> replacementsById = new HashMap<>();

  LegacyEdits(FolderIndex index) {
    this.index = index;
  }

  /**
   * Notes a segment that is about to be merged, and returns the files that it edits in this way,
   * with their successors.
   */
  Map<FileState, FileId> addSegment(Segment segment) {
    Map<FileState, FileId> edits = new LinkedHashMap<>();
    for (int position = 0; position < segment.records().size(); position++) {
      LogRecord record = segment.records().get(position);
      if (record.item() instanceof Item.File && record.lineage().creationDot() == null) {
        for (FileState file : index.listHomeFiles(record.path())) {
          if (isReplaced(
              file, segment.context().computeDifference(record.survivors()), segment.isLegacy())) {
            edits.put(file, new FileId(record.path(), segment.getDot(position)));
          }
        }
      }
    }
    if (edits.isEmpty() || !index.getKnowledge().containsAll(segment.context())) {
      return Map.of(); // A missing segment can have the delete.
    }
    Set<String> deletedPaths =
        segment.records().stream()
            .filter(LogRecord::isDelete)
            .map(LogRecord::path)
            .collect(Collectors.toSet());
    edits.values().removeIf(successor -> deletedPaths.contains(successor.homePath()));
    Map<FileId, FileId> successors = segment.isLegacy() ? successorsById : replacementsById;
    if (successors.size() < MAX_EDIT_COUNT) {
      edits.forEach((file, successor) -> successors.put(file.id(), successor));
    }
    return edits;
  }

  /** Returns the live file that such edits have made of {@code id}, or else {@code id}. */
  FileId resolveFile(FileId id) {
    return resolveSuccessor(id, successorsById);
  }

  /** Returns the live file that was last renamed over {@code id}, or else {@code id}. */
  FileId resolveReplacement(FileId id) {
    return resolveSuccessor(id, replacementsById);
  }

  private FileId resolveSuccessor(FileId id, Map<FileId, FileId> successors) {
    FileId last = id;
    while (successors.containsKey(last)) {
      last = successors.get(last);
    }
    return last.equals(id) || index.findFile(last) != null ? last : id;
  }

  private static boolean isReplaced(FileState file, DotSet replacedDots, boolean isLegacy) {
    FileState published = file.findPublishedState();
    return published != null
        && replacedDots.containsAll(published.getDots())
        && !published.isOrphan()
        && (isLegacy ? published.versions() : published.listContentVersions())
            .stream().map(Version::item).allMatch(Item.File.class::isInstance);
  }
}
