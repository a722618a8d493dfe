package no.flette.device.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import no.flette.core.BackupNames;
import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.CommittedSegment;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.FolderState;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.LiveRecord;
import no.flette.core.LogRecord;
import no.flette.core.PathKeys;
import no.flette.core.Segment;
import no.flette.core.Version;
import no.flette.device.index.rows.DeletedPath;

/** Tells what the delete records of a segment remove. Pure. */
public final class SegmentDeletes {
  private SegmentDeletes() {}

  /**
   * Returns the deletes that are no half of a rename, as a change of extension has one. Where
   * {@code folder} does not have the deleted version, the segment's other paths decide.
   */
  public static List<DeletedPath> listDeletes(CommittedSegment committed, FolderState folder) {
    Segment segment = committed.segment();
    if (segment.records().stream().noneMatch(LogRecord::isDelete)) {
      return List.of();
    }
    Set<String> parents = new HashSet<>();
    Set<String> newStems = new HashSet<>();
    Map<Hash, List<LogRecord>> newFilesByHash = new HashMap<>();
    for (LogRecord record : segment.records()) {
      parents.add(PathKeys.getParent(record.getWrittenPath()));
      if (record.findItem() instanceof Item.File file) {
        newStems.add(removeExtension(record.getWrittenPath()));
        newFilesByHash.computeIfAbsent(file.content().hash(), _ -> new ArrayList<>(1)).add(record);
      }
    }
    DotSet knowledge = folder.getKnowledge();
    boolean isMerged = knowledge.containsDot(segment.firstDot());
    List<DeletedPath> deletes = new ArrayList<>();
    for (int index = 0; index < segment.records().size(); index++) {
      LogRecord record = segment.records().get(index);
      if (!(record.change() instanceof Change.Remove remove)) {
        continue;
      }
      String path = record.getWrittenPath();
      List<Version> live =
          isMerged ? List.of() : listNodeVersions(record, folder, segment.isLegacy());
      boolean isRename;
      boolean isFile;
      if (live.isEmpty()) {
        FileId node = record.getNode();
        DotSet saves =
            node.hasCreationDot() && record.predecessors().isEmpty()
                ? DotSet.of(node.nonce())
                : record.predecessors();
        boolean isRepeated = !isMerged && knowledge.containsAll(saves);
        isRename = newStems.contains(removeExtension(path));
        isFile = !isRepeated && !parents.contains(path);
      } else {
        Item item = live.getFirst().item();
        isRename =
            item instanceof Item.File file
                && newFilesByHash.getOrDefault(file.content().hash(), List.of()).stream()
                    .anyMatch(created -> isChangeOfExtension(path, file, created));
        isFile =
            !(item instanceof Item.Directory)
                && live.stream()
                    .noneMatch(version -> record.survivors().containsDot(version.dot()));
      }
      if (!isRename && !(remove.isRestore() && TemporaryCopies.isCopyPath(path))) {
        deletes.add(
            new DeletedPath(
                path,
                segment.getDot(index),
                committed.author(),
                record.timeMillis(),
                isFile && !remove.isResolution(),
                remove.isRestore(),
                getOriginalPath(record.chain(), path)));
      }
    }
    return deletes;
  }

  private static String getOriginalPath(Chain chain, String path) {
    String directory = path;
    for (Chain parent = chain.parent(); parent != null; parent = parent.parent()) {
      directory = PathKeys.getParent(directory);
      if (!parent.getNode().homePath().equals(directory)) {
        return PathKeys.replacePrefix(path, directory, parent.getNode().homePath());
      }
    }
    return path;
  }

  /** A delete of log format 1 names no node. */
  private static List<Version> listNodeVersions(
      LogRecord delete, FolderState folder, boolean isLegacy) {
    return folder.getHomeState(delete.getHomePath()).live().stream()
        .filter(record -> isLegacy || record.getNode().equals(delete.getNode()))
        .map(LiveRecord::findVersion)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Any other rename is a move, and keeps the time. Any other file with equal bytes is a copy. */
  private static boolean isChangeOfExtension(String path, Item.File deleted, LogRecord created) {
    return BackupNames.isBackupName(path, created.getWrittenPath())
        && created.findItem() instanceof Item.File file
        && file.modifiedNanos() == deleted.modifiedNanos();
  }

  private static String removeExtension(String path) {
    int dotIndex = path.lastIndexOf('.');
    return dotIndex > path.lastIndexOf('/') + 1 ? path.substring(0, dotIndex) : path;
  }
}
