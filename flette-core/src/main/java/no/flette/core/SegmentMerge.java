package no.flette.core;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The merge of one segment into a folder state. Apply each record once, in order, to the state of
 * its path, and store the results atomically with {@link #getKnowledge}.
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
  private final Map<String, Integer> lastIndexByPath = new HashMap<>();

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

  /** Returns the live form of a record, replaced or not; null for a REMOVE or COLLECT. */
  public @Nullable LiveRecord getLiveRecord(int recordIndex) {
    LogRecord record = committed.segment().records().get(recordIndex);
    if (!record.change().canBeLive()) {
      return null;
    }
    return new LiveRecord(
        committed.segment().getDot(recordIndex),
        committed.author(),
        record.timeMillis(),
        committed.holders(),
        record.chain(),
        record.change());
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
    List<LiveRecord> live = new ArrayList<>(state.live());
    live.removeIf(other -> isReplacedBy(other.dot(), record));
    LiveRecord created = getLiveRecord(recordIndex);
    if (created != null && !state.pending().containsDot(dot)) {
      live.add(created);
      live.sort(Comparator.comparing(LiveRecord::dot));
    }
    // Survivors are exempt from this record only; an earlier record may have replaced them.
    DotSet replacedMissing =
        (record.usesContext() ? missingContext : DotSet.EMPTY)
            .computeUnion(record.extraContext().computeDifference(knowledgeAfter))
            .computeDifference(record.survivors());
    // A later record of this segment and path must still find its own dot among the pending ones.
    DotSet arrived =
        state.pending().isEmpty() || isLastOfPath(recordIndex) ? knowledgeAfter : knowledgeBefore;
    DotSet pending = state.pending().computeDifference(arrived).computeUnion(replacedMissing);
    return new PathState(List.copyOf(live), pending);
  }

  /**
   * Returns the dots that the writer of a record knew not to be shown at its written path. They
   * hide a previous file of that path whose move or delete has not arrived, which would otherwise
   * be a false conflict (P2). Empty if the whole context has arrived.
   */
  public DotSet getDepartedDots(int recordIndex) {
    LogRecord record = committed.segment().records().get(recordIndex);
    if (missingContext.isEmpty()
        || !record.change().canBeLive()
        || record.change() instanceof Change.Attribute
        || record.change() instanceof Change.Claim) {
      return DotSet.EMPTY;
    }
    // A set is dropped once all its dots have arrived, and must last until a kept version has.
    DotSet missingVersion =
        record.change() instanceof Change.Keep keep && !record.usesContext()
            ? DotSet.of(keep.version().dot()).intersect(missingContext)
            : DotSet.EMPTY;
    return committed
        .segment()
        .context()
        .computeDifference(record.colocated().computeDifference(missingVersion));
  }

  /** Returns whether {@code record}, of this segment, replaces {@code dot} at its path. */
  public boolean isReplacedBy(Dot dot, LogRecord record) {
    return ((record.usesContext() && committed.segment().context().containsDot(dot))
            || record.extraContext().containsDot(dot))
        && !record.survivors().containsDot(dot);
  }

  private boolean isLastOfPath(int recordIndex) {
    List<LogRecord> records = committed.segment().records();
    if (lastIndexByPath.isEmpty()) {
      for (int index = 0; index < records.size(); index++) {
        lastIndexByPath.put(records.get(index).getHomePath(), index);
      }
    }
    return lastIndexByPath.getOrDefault(records.get(recordIndex).getHomePath(), -1) == recordIndex;
  }
}
