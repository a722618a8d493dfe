package no.flette.core;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The causal rules for writing a record and for merging two states of a path. {@link SegmentMerge}
 * has the rule for reading a record.
 *
 * <p>A {@link PathState#pending} argument may contain dots that the knowledge already has. Such a
 * dot is dead at this path or belongs to another path, so it has no effect. Results omit it.
 */
public final class Causality {
  private Causality() {}

  /**
   * Returns the record that replaces the versions {@code base} and no other live version.
   *
   * @param item null for a delete
   * @param base the dots whose bytes were in the working copy when the edit was captured
   * @param knowledge the knowledge that {@code state} belongs to; it must be the segment's context
   */
  public static LogRecord sealRecord(
      String path,
      @Nullable Item item,
      DotSet base,
      PathState state,
      DotSet knowledge,
      long wallMillis) {
    DotSet survivors = DotSet.EMPTY;

    for (Version version : state.live()) {
      if (!base.containsDot(version.dot())) {
        survivors = survivors.computeUnion(DotSet.of(version.dot()));
      }
    }
    DotSet extraContext = state.pending().computeUnion(base).computeDifference(knowledge);
    return new LogRecord(
        path, item, wallMillis, raiseRank(wallMillis, state.live()), survivors, extraContext);
  }

  /**
   * Returns the state for the union of both knowledge sets: each version that neither side knows to
   * be dead. A path that one side does not store has the state {@link PathState#EMPTY} there.
   */
  public static PathState mergeStates(
      PathState a, DotSet knowledgeA, PathState b, DotSet knowledgeB) {
    List<Version> live = new ArrayList<>();
    for (Version version : a.live()) {
      if (isLive(version.dot(), b) || isUnknown(version.dot(), b, knowledgeB)) {
        live.add(version);
      }
    }
    for (Version version : b.live()) {
      if (isUnknown(version.dot(), a, knowledgeA)) {
        live.add(version);
      }
    }
    live.sort(Comparator.comparing(Version::dot));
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

  private static boolean isLive(Dot dot, PathState state) {
    return state.live().stream().anyMatch(version -> version.dot().equals(dot));
  }

  private static boolean isUnknown(Dot dot, PathState state, DotSet knowledge) {
    return !knowledge.containsDot(dot) && !state.pending().containsDot(dot);
  }
}
