package no.flette.grid.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import no.flette.core.Change;
import no.flette.core.CommittedSegment;
import no.flette.core.DotSet;
import no.flette.core.LogRecord;

/**
 * The records of one home path, of which a query merges some and omits the others.
 *
 * <p>An offline change has the time of its save, but the context of its publication, and in log
 * format 2 also that path. So a merged record can repeat the effect of an omitted one, which this
 * class removes.
 */
final class PathRecords {
  private record Entry(PathChange change, LogRecord record, DotSet context) {
    boolean followsEntry(Entry other) {
      return context.containsDot(other.change.getDot())
          || record.extraContext().containsDot(other.change.getDot());
    }

    DotSet selectReplacedDots(DotSet dots) {
      return dots.intersect(record.usesContext() ? context : DotSet.EMPTY)
          .computeUnion(dots.intersect(record.extraContext()))
          .computeDifference(record.survivors());
    }
  }

  private final List<Entry> mergedEntries = new ArrayList<>();
  private final List<Entry> omittedEntries = new ArrayList<>();

  void addRecord(CommittedSegment committed, int index, boolean isMerged) {
    (isMerged ? mergedEntries : omittedEntries)
        .add(
            new Entry(
                PathChange.ofRecord(committed, index),
                committed.segment().records().get(index),
                committed.segment().context()));
  }

  /** Returns the merged changes, each at the path that it had before the omitted moves. */
  List<PathChange> listMergedChanges() {
    List<Entry> moves =
        omittedEntries.stream()
            .filter(omitted -> omitted.record.change() instanceof Change.Location)
            .sorted(Comparator.comparingLong(omitted -> omitted.change.getRank()))
            .toList();
    return mergedEntries.stream().map(merged -> revertMoves(merged, moves)).toList();
  }

  /**
   * Returns those of {@code dots} that a merged record replaces, unless it only knew that an
   * omitted one had.
   *
   * @param isReverted whether the effect of an omitted change is removed from a merged one
   * @param keepsPredecessors whether a merged record still replaces the versions that it names
   */
  DotSet selectReplacedDots(
      DotSet dots, BiPredicate<PathChange, PathChange> isReverted, boolean keepsPredecessors) {
    DotSet liveDots = dots;
    for (Entry merged : mergedEntries) {
      DotSet replaced = merged.selectReplacedDots(liveDots);
      DotSet named =
          keepsPredecessors ? replaced.intersect(merged.record.predecessors()) : DotSet.EMPTY;
      for (Entry omitted : omittedEntries) {
        if (replaced.isEmpty()) {
          break;
        }
        if (merged.followsEntry(omitted) && isReverted.test(omitted.change, merged.change)) {
          replaced = replaced.computeDifference(omitted.selectReplacedDots(replaced));
        }
      }
      liveDots = liveDots.computeDifference(replaced).computeDifference(named);
    }
    return dots.computeDifference(liveDots);
  }

  private static PathChange revertMoves(Entry merged, List<Entry> moves) {
    PathChange change = merged.change;
    for (Entry move : moves) {
      if (move.record.change() instanceof Change.Location location
          && change.sourcePath() == null
          && move.change.getNode().equals(change.getNode())
          && merged.followsEntry(move)) {
        return change.withPath(location.sourcePath());
      }
    }
    return change;
  }
}
