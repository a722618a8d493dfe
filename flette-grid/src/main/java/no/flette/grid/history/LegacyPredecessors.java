package no.flette.grid.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import no.flette.core.Change;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.LiveRecord;
import no.flette.core.LogRecord;

/**
 * Finds the earlier versions of moved files that release 0.1.0 saved. Each of its edits counts as
 * the creation of a file, which replaces the previous one without a delete.
 */
final class LegacyPredecessors {
  private record Event(Dot dot, long rank, boolean isDelete) {}

  private record Creation(long rank, DotSet context, DotSet survivors) {
    boolean followsEvent(Event change) {
      return context.containsDot(change.dot()) && !survivors.containsDot(change.dot());
    }
  }

  private final Map<String, List<Event>> changesByHome = new HashMap<>();
  private final Map<FileId, Creation> creationsByFile = new LinkedHashMap<>();

  void addMovedFile(FileId id) {
    changesByHome.computeIfAbsent(id.homePath(), _ -> new ArrayList<>(1));
  }

  void addBaseRecord(LiveRecord record) {
    if (record.change() instanceof Change.Save save
        && isCreation(record.getNode(), record.dot(), save)) {
      addChange(record.getNode().homePath(), new Event(record.dot(), save.rank(), false));
    }
  }

  void addRecord(Dot dot, LogRecord record, DotSet context, boolean isMoved) {
    if (record.change() instanceof Change.Remove remove) {
      addChange(record.getHomePath(), new Event(dot, remove.rank(), true));
    } else if (record.change() instanceof Change.Save save
        && isCreation(record.getNode(), dot, save)) {
      addChange(record.getHomePath(), new Event(dot, save.rank(), false));
      if (isMoved) {
        creationsByFile.put(
            record.getNode(), new Creation(save.rank(), context, record.survivors()));
      }
    }
  }

  /** Returns the moved file that succeeds each file, by the changes added since the last call. */
  Map<FileId, FileId> takeSuccessors() {
    Map<FileId, FileId> successors = new LinkedHashMap<>();
    creationsByFile.forEach((id, creation) -> {
      List<Event> changes = changesByHome.getOrDefault(id.homePath(), List.of());
      long deleteRank =
          changes.stream()
              .filter(Event::isDelete)
              .filter(delete -> creation.followsEvent(delete) || delete.rank() <= creation.rank())
              .mapToLong(Event::rank)
              .max()
              .orElse(Long.MIN_VALUE);
      changes.stream()
          .filter(change -> change.rank() > deleteRank && creation.followsEvent(change))
          .forEach(change -> successors.put(new FileId(id.homePath(), change.dot()), id));
    });
    creationsByFile.clear();
    changesByHome.values().forEach(List::clear);
    return successors;
  }

  private static boolean isCreation(FileId node, Dot dot, Change.Save save) {
    return save.item() instanceof Item.File && node.nonce().equals(dot);
  }

  private void addChange(String homePath, Event change) {
    List<Event> changes = changesByHome.get(homePath);
    if (changes != null) {
      changes.add(change);
    }
  }
}
