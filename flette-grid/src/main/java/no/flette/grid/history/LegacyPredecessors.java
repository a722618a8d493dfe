package no.flette.grid.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.LogRecord;
import no.flette.core.Version;

/**
 * Finds the earlier versions of moved files that release 0.1.0 saved. Each of its edits counts as
 * the creation of a file, which replaces the previous one without a delete.
 */
final class LegacyPredecessors {
  private record Change(Dot dot, long rank, boolean isDelete) {}

  private record Creation(long rank, DotSet context, DotSet survivors) {
    boolean followsChange(Change change) {
      return context.containsDot(change.dot()) && !survivors.containsDot(change.dot());
    }
  }

  private final Map<String, List<Change>> changesByHome = new HashMap<>();
  private final Map<FileId, Creation> creationsByFile = new LinkedHashMap<>();

  void addMovedFile(FileId id) {
    changesByHome.computeIfAbsent(id.homePath(), _ -> new ArrayList<>(1));
  }

  void addBaseVersion(String homePath, Version version) {
    if (version.item() instanceof Item.File && version.lineage().creationDot() == null) {
      addChange(homePath, new Change(version.dot(), version.rank(), false));
    }
  }

  void addRecord(Dot dot, LogRecord record, DotSet context, boolean isMoved) {
    boolean isCreation =
        record.item() instanceof Item.File && record.lineage().creationDot() == null;
    if (isCreation || record.isDelete()) {
      addChange(record.path(), new Change(dot, record.rank(), record.isDelete()));
    }
    if (isCreation && isMoved) {
      creationsByFile.put(
          new FileId(record.path(), dot), new Creation(record.rank(), context, record.survivors()));
    }
  }

  /** Returns the moved file that succeeds each file, by the changes added since the last call. */
  Map<FileId, FileId> takeSuccessors() {
    Map<FileId, FileId> successors = new LinkedHashMap<>();
    creationsByFile.forEach((id, creation) -> {
      List<Change> changes = changesByHome.getOrDefault(id.homePath(), List.of());
      long deleteRank =
          changes.stream()
              .filter(Change::isDelete)
              .filter(delete -> creation.followsChange(delete) || delete.rank() <= creation.rank())
              .mapToLong(Change::rank)
              .max()
              .orElse(Long.MIN_VALUE);
      changes.stream()
          .filter(change -> change.rank() > deleteRank && creation.followsChange(change))
          .forEach(change -> successors.put(new FileId(id.homePath(), change.dot()), id));
    });
    creationsByFile.clear();
    changesByHome.values().forEach(List::clear);
    return successors;
  }

  private void addChange(String homePath, Change change) {
    List<Change> changes = changesByHome.get(homePath);
    if (changes != null) {
      changes.add(change);
    }
  }
}
