package no.flette.core;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The merge of one segment into a folder state. Apply each record once to the state of its path,
 * and store the results atomically with {@link #getKnowledge}.
 *
 * <p>Segments may be merged in any order, repeatedly, and with gaps in any replica's log.
 */
public final class SegmentMerge {
  private final CommittedSegment committed;
  private final DotSet knowledgeBefore;
  private final DotSet knowledgeAfter;

  // The part of the context that has not arrived. Computed once, so that apply() only does binary
  // searches in the context and the knowledge.
  private final DotSet missingContext;

  public SegmentMerge(CommittedSegment committed, DotSet knowledgeBefore) {
    this.committed = committed;
    this.knowledgeBefore = knowledgeBefore;
    this.knowledgeAfter = knowledgeBefore.computeUnion(committed.segment().getDots());
    this.missingContext = committed.segment().context().computeDifference(knowledgeAfter);
  }

  /** Returns the knowledge after the merge of all records. */
  public DotSet getKnowledge() {
    return knowledgeAfter;
  }

  /** Returns the version that a record creates, live or not, or null if the record is a delete. */
  public @Nullable Version getVersion(int recordIndex) {
    LogRecord record = committed.segment().records().get(recordIndex);
    Item item = record.item();
    if (item == null) {
      return null;
    }
    return new Version(
        committed.segment().getDot(recordIndex),
        committed.author(),
        record.timeMillis(),
        record.rank(),
        item,
        committed.holders());
  }

  /**
   * Returns the state of a record's path after the merge; {@code state} itself if the record's dot
   * was already known.
   */
  public PathState applyRecord(int recordIndex, PathState state) {
    Dot dot = committed.segment().getDot(recordIndex);
    if (knowledgeBefore.containsDot(dot)) {
      return state;
    }
    LogRecord record = committed.segment().records().get(recordIndex);
    List<Version> live = new ArrayList<>(state.live().size() + 1);
    for (Version version : state.live()) {
      if (!isReplacedBy(version.dot(), record)) {
        live.add(version);
      }
    }
    Version created = getVersion(recordIndex);
    if (created != null && !state.pending().containsDot(dot)) {
      live.add(created);
      live.sort(Comparator.comparing(Version::dot));
    }
    // Survivors are exempt from this record only; an earlier record may have replaced them.
    DotSet replacedMissing =
        missingContext
            .computeUnion(record.extraContext().computeDifference(knowledgeAfter))
            .computeDifference(record.survivors());
    DotSet pending =
        state.pending().computeDifference(knowledgeAfter).computeUnion(replacedMissing);
    return new PathState(List.copyOf(live), pending);
  }

  /** Returns whether {@code record}, of this segment, replaces {@code dot} at its path. */
  public boolean isReplacedBy(Dot dot, LogRecord record) {
    return (committed.segment().context().containsDot(dot)
            || record.extraContext().containsDot(dot))
        && !record.survivors().containsDot(dot);
  }
}
