package no.flette.device.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.FileId;
import no.flette.core.FolderState;
import no.flette.core.Item;
import no.flette.core.LogRecord;
import no.flette.device.history.ChangePage.Action;
import org.jspecify.annotations.Nullable;

/**
 * A record as the action of a user on one file or directory.
 *
 * @param isReplaced whether it deletes a file, and the same action puts another one at that path
 */
record ChangeEvent(
    Dot dot,
    long timeMillis,
    String device,
    Action action,
    Chain chain,
    @Nullable String sourcePath,
    boolean isDirectory,
    long size,
    boolean isReplaced) {
  private record PathAction(String path, long timeMillis) {
    static PathAction ofRecord(LogRecord record) {
      return new PathAction(record.getWrittenPath(), record.timeMillis());
    }
  }

  static final Comparator<ChangeEvent> NEWEST_FIRST =
      Comparator.comparingLong(ChangeEvent::timeMillis).thenComparing(ChangeEvent::dot).reversed();

  /** Omits attribute changes, claims, and the records of the descendants of a renamed directory. */
  static List<ChangeEvent> listEvents(CommittedSegment committed, FolderState folder) {
    Map<Dot, Boolean> isFileByDelete = new HashMap<>();
    SegmentDeletes.listDeletes(committed, folder)
        .forEach(delete -> isFileByDelete.put(delete.dot(), delete.isFile()));
    List<ChangeEvent> events = new ArrayList<>();
    List<LogRecord> records = committed.segment().records();
    Map<FileId, String> deletedPathsByNode = new HashMap<>();
    records.stream()
        .filter(LogRecord::isDelete)
        .forEach(record -> deletedPathsByNode.put(record.getNode(), record.getWrittenPath()));
    Set<PathAction> saves =
        records.stream()
            .filter(record -> record.findItem() != null)
            .map(PathAction::ofRecord)
            .collect(Collectors.toSet());
    for (int index = 0; index < records.size(); index++) {
      LogRecord record = records.get(index);
      Dot dot = committed.segment().getDot(index);
      Action action = findAction(dot, record);
      Item item = record.findItem();
      if (action != null) {
        events.add(
            new ChangeEvent(
                dot,
                record.timeMillis(),
                committed.author(),
                action,
                record.chain(),
                action == Action.CREATED
                    ? findSourcePath(record, deletedPathsByNode)
                    : record.sourcePath(),
                item instanceof Item.Directory || !isFileByDelete.getOrDefault(dot, true),
                item == null ? 0 : item.getFileSize(),
                action == Action.DELETED && saves.contains(PathAction.ofRecord(record))));
      }
    }
    return events;
  }

  /** A rename that changes the extension is a delete, and a new file that has that source. */
  private static @Nullable String findSourcePath(
      LogRecord creation, Map<FileId, String> deletedPathsByNode) {
    List<FileId> sources = creation.chain().link().sources();
    return sources.isEmpty() ? null : deletedPathsByNode.get(sources.getFirst());
  }

  private static @Nullable Action findAction(Dot dot, LogRecord record) {
    return switch (record.change()) {
      case Change.Keep keep when !keep.guard().isEmpty() -> null;
      case Change.Keep _ -> record.sourcePath() == null ? Action.RESOLVED : Action.RENAMED;
      case Change.Save _ when record.sourcePath() != null -> Action.RENAMED;
      case Change.Save save when save.origin() != null -> Action.RESOLVED;
      case Change.Save save ->
          isCreation(dot, record.getNode(), save) ? Action.CREATED : Action.EDITED;
      case Change.Location location -> location.depth() == 0 ? Action.RENAMED : null;
      case Change.Remove remove -> remove.isResolution() ? Action.RESOLVED : Action.DELETED;
      case Change.Attribute _, Change.Collect _, Change.Claim _ -> null;
    };
  }

  /** Log formats 1 and 2 have no edit count. */
  private static boolean isCreation(Dot dot, FileId node, Change.Save save) {
    return (save.lineage() != null && node.hasCreationDot())
        ? node.nonce().equals(dot)
        : save.editCount() == 0;
  }
}
