package no.flette.core;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The rule for merging two states of a home path. {@link RecordSealer} has the rule for writing a
 * record, and {@link SegmentMerge} the rule for reading one.
 *
 * <p>A {@link PathState#pending} argument may contain dots that the knowledge already has. Such a
 * dot is dead at this path or belongs to another path, so it has no effect. Results omit it.
 */
public final class Causality {
  private Causality() {}

  /**
   * Returns the state for the union of both knowledge sets: each version that neither side knows to
   * be dead. A path that one side does not store has the state {@link PathState#EMPTY} there.
   */
  public static PathState mergeStates(
      PathState a, DotSet knowledgeA, PathState b, DotSet knowledgeB) {
    List<LiveRecord> live = new ArrayList<>();
    for (LiveRecord record : a.live()) {
      if (b.isLive(record.dot()) || isUnknown(record.dot(), b, knowledgeB)) {
        live.add(record);
      }
    }
    for (LiveRecord record : b.live()) {
      if (isUnknown(record.dot(), a, knowledgeA)) {
        live.add(record);
      }
    }
    live.sort(Comparator.comparing(LiveRecord::dot));
    DotSet pending =
        a.pending()
            .computeUnion(b.pending())
            .computeDifference(knowledgeA)
            .computeDifference(knowledgeB);
    return new PathState(List.copyOf(live), pending);
  }

  /** Returns the smallest rank from {@code minRank} that exceeds those of {@code versions}. */
  static long raiseRank(long minRank, List<Version> versions) {
    long rank = minRank;
    for (Version version : versions) {
      // Saturates, because a rank from another device can have any value.
      rank = Math.max(rank, Math.min(version.rank(), Long.MAX_VALUE - 1) + 1);
    }
    return rank;
  }

  private static boolean isUnknown(Dot dot, PathState state, DotSet knowledge) {
    return !knowledge.containsDot(dot) && !state.pending().containsDot(dot);
  }
}
