package no.flette.grid.history;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.LogRecord;
import no.flette.core.SegmentMerge;
import no.flette.core.Version;

/** Finds given dead versions in the history, if a delete and no edit has replaced them. */
public final class DeletedVersions implements LogSearch.Visitor {
  /** A record that replaces some of the searched dots, or knows that they are dead. */
  private record Successor(Dot dot, DotSet context, DotSet replaced, boolean isDelete) {}

  private final RetainedHistory history;
  private final Map<FileId, DotSet> dotsById;
  private final Map<Dot, Version> versionsByDot = new LinkedHashMap<>();
  private final Map<String, DotSet> dotsByHomePath = new HashMap<>();
  private DotSet editedDots = DotSet.EMPTY;
  private final Map<String, List<Successor>> successorsByHomePath = new HashMap<>();

  private DeletedVersions(RetainedHistory history, Map<FileId, DotSet> dotsById) {
    this.history = history;
    this.dotsById = dotsById;
    dotsById.forEach((id, dots) -> dotsByHomePath.merge(id.homePath(), dots, DotSet::computeUnion));
  }

  /**
   * Returns the versions as the empty path would show them. Fails if a part of the history is
   * unreadable.
   *
   * @param dotsById not empty
   */
  public static CompletableFuture<List<Version>> findVersions(
      LogSearch search, Map<FileId, DotSet> dotsById) {
    FileScope scope = new FileScope(dotsById.keySet().iterator().next().homePath());
    dotsById.keySet().forEach(id -> scope.addSearchRoot(id.homePath()));
    return RetainedHistory.runQuery(
        search, scope, history -> new DeletedVersions(history, dotsById).readVersions());
  }

  @Override
  public boolean needsSegment(DotSet dots) {
    return !history.isInBase(dots);
  }

  @Override
  public void onSegment(CommittedSegment committed) {
    SegmentMerge merge = new SegmentMerge(committed, DotSet.EMPTY);
    List<LogRecord> records = committed.segment().records();
    for (int index = 0; index < records.size(); index++) {
      LogRecord record = records.get(index);
      DotSet dots = dotsByHomePath.get(record.path());
      if (dots == null || !record.usesContext()) {
        continue;
      }
      DotSet known = committed.segment().context().computeUnion(record.extraContext());
      DotSet replaced = dots.intersect(known).computeDifference(record.survivors());
      Version version = merge.getVersion(index);
      if (version != null) {
        addVersion(record.path(), version);
      }
      if (record.lineage().originalDot() != null || replaced.isEmpty()) {
        continue;
      }
      boolean isDelete =
          version == null ? !isResolution(record, records) : record.lineage().creationDot() == null;
      successorsByHomePath
          .computeIfAbsent(record.path(), _ -> new ArrayList<>(1))
          .add(new Successor(committed.segment().getDot(index), known, replaced, isDelete));
      if (version != null) {
        editedDots =
            editedDots.computeUnion(
                replaced.intersect(
                    dotsById.getOrDefault(version.getFileId(record.path()), DotSet.EMPTY)));
      }
    }
  }

  /**
   * A resolution edits one of the files at a path, and deletes the others. The delete of a conflict
   * copy is one too.
   */
  private static boolean isResolution(LogRecord delete, List<LogRecord> records) {
    return delete.lineage().keptSave() != null
        || records.stream()
            .anyMatch(record ->
                record.item() != null
                    && record.usesContext()
                    && record.lineage().creationDot() != null
                    && record.getWrittenPath().equals(delete.getWrittenPath()));
  }

  private CompletableFuture<List<Version>> readVersions() {
    return history
        .readBaseEntries(
            entry -> entry.state().live().forEach(version -> addVersion(entry.path(), version)))
        .thenCompose(_ -> history.searchSegments(this))
        .thenCompose(_ -> {
          versionsByDot.values().removeIf(version -> !wasDeleted(version));
          return history.listProblems().isEmpty()
              ? CompletableFuture.completedFuture(List.copyOf(versionsByDot.values()))
              : CompletableFuture.failedFuture(
                  new IOException(String.join("; ", history.listProblems())));
        });
  }

  /** Only the causally first successors tell what happened to the version. */
  private boolean wasDeleted(Version version) {
    List<Successor> successors =
        successorsByHomePath.getOrDefault(version.getFileId("").homePath(), List.of()).stream()
            .filter(successor -> successor.replaced().containsDot(version.dot()))
            .toList();
    return !editedDots.containsDot(version.dot())
        && !successors.isEmpty()
        && successors.stream()
            .allMatch(successor ->
                successor.isDelete()
                    || successors.stream()
                        .anyMatch(earlier -> successor.context().containsDot(earlier.dot())));
  }

  private void addVersion(String homePath, Version version) {
    if (dotsById
        .getOrDefault(version.getFileId(homePath), DotSet.EMPTY)
        .containsDot(version.dot())) {
      versionsByDot.put(version.dot(), version.changePath(homePath, ""));
    }
  }
}
