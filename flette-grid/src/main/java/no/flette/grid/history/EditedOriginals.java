package no.flette.grid.history;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileState;
import no.flette.core.KeptSave;
import no.flette.core.LogRecord;
import no.flette.core.SegmentMerge;
import no.flette.core.Version;
import org.jspecify.annotations.Nullable;

/**
 * Finds the substitutes and republications whose original a concurrent edit has replaced. The
 * merged state does not name an edit's base, so only the history can tell.
 */
public final class EditedOriginals {
  /** A record that replaces the versions {@code replacedDots} of its home path. */
  private record Change(DotSet context, DotSet replacedDots, @Nullable KeptSave keptSave) {}

  private final RetainedHistory history;
  private final Map<String, HomeHistory> homesByPath = new HashMap<>();

  private EditedOriginals(RetainedHistory history, List<FileState> files) {
    this.history = history;
    files.forEach(file -> homesByPath.put(file.id().homePath(), new HomeHistory()));
  }

  /**
   * Returns the dots of such versions among the live ones of {@code files}. Fails if a part of the
   * history is unreadable.
   *
   * @param files not empty
   */
  public static CompletableFuture<DotSet> findObsoleteDots(
      LogSearch search, List<FileState> files) {
    FileScope scope = new FileScope(files.getFirst().id().homePath());
    files.forEach(file -> scope.addSearchRoot(file.id().homePath()));
    return RetainedHistory.runQuery(
        search, scope, history -> new EditedOriginals(history, files).readObsoleteDots(files));
  }

  private CompletableFuture<DotSet> readObsoleteDots(List<FileState> files) {
    return history
        .readBaseEntries(entry -> {
          HomeHistory home = homesByPath.get(entry.path());
          if (home != null) {
            entry.state().live().forEach(home::addVersion);
          }
        })
        .thenCompose(_ -> history.readSegments(this::addSegment))
        .thenCompose(_ -> selectObsoleteDots(files));
  }

  private CompletableFuture<DotSet> selectObsoleteDots(List<FileState> files) {
    List<String> problems = new ArrayList<>(history.listProblems());
    List<Dot> dots = new ArrayList<>();
    for (FileState file : files) {
      HomeHistory home = Objects.requireNonNull(homesByPath.get(file.id().homePath()));
      for (Version version : file.listContentVersions()) {
        if (!home.versionsByDot.containsKey(version.dot())) {
          problems.add(
              "the history of %s lacks version %s".formatted(file.getPath(), version.dot()));
        } else if (home.isObsolete(version)) {
          dots.add(version.dot());
        }
      }
    }
    return problems.isEmpty()
        ? CompletableFuture.completedFuture(DotSet.ofDots(dots))
        : CompletableFuture.failedFuture(new IOException(String.join("; ", problems)));
  }

  private void addSegment(CommittedSegment committed) {
    SegmentMerge merge = new SegmentMerge(committed, DotSet.EMPTY);
    DotSet context = committed.segment().context();
    List<LogRecord> records = committed.segment().records();
    for (int index = 0; index < records.size(); index++) {
      LogRecord record = records.get(index);
      HomeHistory home = homesByPath.get(record.path());
      if (home == null || !record.usesContext()) {
        continue;
      }
      home.changesByDot.put(
          committed.segment().getDot(index),
          new Change(
              context,
              context.computeUnion(record.extraContext()).computeDifference(record.survivors()),
              record.lineage().keptSave()));
      Version version = merge.getVersion(index);
      if (version != null) {
        home.addVersion(version);
      }
    }
  }

  /** The versions of one home path in the bases and the log, and its records in the log. */
  private final class HomeHistory {
    private final Map<Dot, Version> versionsByDot = new LinkedHashMap<>();
    private final Map<Dot, Change> changesByDot = new LinkedHashMap<>();

    void addVersion(Version version) {
      versionsByDot.put(version.dot(), version);
    }

    boolean isObsolete(Version substitute) {
      Dot originalDot = substitute.findRepeatedDot();
      Change change = changesByDot.get(substitute.dot());
      if (originalDot == null || change == null) {
        return false;
      }
      return versionsByDot.values().stream()
          .filter(edit ->
              edit.isEdit()
                  && edit.getFileId("").creationDot().equals(substitute.lineage().creationDot())
                  && !change.context().containsDot(edit.dot())
                  && !mayBeDeleted(edit))
          .anyMatch(edit -> {
            Change editChange = changesByDot.get(edit.dot());
            return editChange == null
                ? isReplacedInBase(substitute, originalDot, change)
                : editsOriginal(editChange, substitute, originalDot, change.context());
          });
    }

    /** A user who deletes {@code edit} may have chosen the substitute beside it. */
    private boolean mayBeDeleted(Version edit) {
      return changesByDot.entrySet().stream()
          .anyMatch(change ->
              !versionsByDot.containsKey(change.getKey())
                  && change.getValue().replacedDots().containsDot(edit.dot()));
    }

    /** An edit that has also replaced other content may belong to the opposite choice. */
    private boolean editsOriginal(
        Change edit, Version substitute, Dot originalDot, DotSet substituteContext) {
      if (edit.context().containsDot(substitute.dot())) {
        return false;
      }
      // Omits what both authors knew to be dead, and what another choice of this save has rejected.
      List<Version> replaced = new ArrayList<>(versionsByDot.values());
      replaced.removeIf(version -> !edit.replacedDots().containsDot(version.dot()));
      changesByDot.forEach((dot, earlier) -> {
        if (edit.context().containsDot(dot)
            && (substituteContext.containsDot(dot)
                || (earlier.keptSave() != null && earlier.keptSave().isSaveOf(substitute)))) {
          replaced.removeIf(version -> earlier.replacedDots().containsDot(version.dot()));
        }
      });
      return replaced.isEmpty()
          ? substitute.lineage().originalDot() != null
              && edit.replacedDots().containsDot(originalDot)
          : replaced.stream().allMatch(substitute::hasContentOf)
              && replaced.stream()
                  .anyMatch(version ->
                      version.dot().equals(originalDot) || substitute.keepsSaveOf(version));
    }

    /** The opposite choice would have replaced the version that {@code substitute} rejects. */
    private boolean isReplacedInBase(Version substitute, Dot originalDot, Change change) {
      return history.isInBase(DotSet.of(originalDot))
          && !versionsByDot.containsKey(originalDot)
          && (!substitute.isChoice()
              || versionsByDot.values().stream()
                  .anyMatch(version ->
                      change.replacedDots().containsDot(version.dot())
                          && !substitute.hasContentOf(version)));
    }
  }
}
