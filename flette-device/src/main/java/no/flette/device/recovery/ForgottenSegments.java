package no.flette.device.recovery;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.device.work.FolderContext;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.history.LogSearch;
import no.flette.platform.Futures;

/**
 * The segments that this device wrote after the backup that it was restored from, and that the
 * merge of a checkpoint skips.
 *
 * @param segments in the order of their publication
 * @param isComplete whether the log still has all of them, and the search has read them
 */
public record ForgottenSegments(List<CommittedSegment> segments, boolean isComplete) {
  /** Call before the merge of the checkpoint with {@code vector}. Never fails. */
  public static CompletableFuture<ForgottenSegments> searchLog(
      FolderContext context, DotSet vector) {
    Collector collector = new Collector(context, vector);
    // The bases are listed last, because a server can truncate its log during the search.
    return context
        .search()
        .searchSegments("", collector)
        .thenCompose(problems ->
            context
                .search()
                .listBases()
                .thenApply(bases ->
                    problems.isEmpty()
                        && collector.hasCapacity()
                        && bases.stream().noneMatch(base -> mayCoverForgottenDot(context, base))))
        .exceptionally(error -> {
          var _ = Futures.requireIoException(error);
          return false;
        })
        .thenApply(
            isComplete -> new ForgottenSegments(sortSegments(collector.segments), isComplete));
  }

  /**
   * Returns whether a reachable server may have a forgotten record that is not merged yet. Reads no
   * segment. Fails if no server answers.
   */
  public static CompletableFuture<Boolean> mayHaveUnmergedRecords(FolderContext context) {
    List<Dot> firstDots = new ArrayList<>();
    LogSearch.Visitor visitor =
        new OwnSegmentVisitor(context) {
          @Override
          public boolean needsSegment(DotSet dots) {
            DotSet.Interval interval = dots.getInterval(0);
            Dot dot = new Dot(interval.replicaId(), interval.first());
            if (ForgottenSaves.isUnknownToDisk(context.index(), dot)) {
              firstDots.add(dot);
            }
            return false;
          }

          @Override
          public void onSegment(CommittedSegment committed) {}
        };
    return context
        .search()
        .searchSegments("", visitor)
        .thenCompose(_ -> context.search().listBases())
        .thenApply(bases ->
            firstDots.stream().anyMatch(dot -> !context.index().getKnowledge().containsDot(dot))
                || bases.stream()
                    .filter(base -> !context.index().getKnowledge().containsAll(base.vector()))
                    .anyMatch(base ->
                        ForgottenSaves.findForgottenDot(context, base.latestDotsByDevice())
                            != null));
  }

  /** The checkpoints of earlier releases have no latest dots. */
  private static boolean mayCoverForgottenDot(FolderContext context, ParsedCheckpoint base) {
    return base.latestDotsByDevice().isEmpty()
        || ForgottenSaves.findForgottenDot(context, base.latestDotsByDevice()) != null;
  }

  /** Each run is a replica. Its counters are ordered, but the times of its actions need not be. */
  private static List<CommittedSegment> sortSegments(List<CommittedSegment> segments) {
    Map<Long, Long> endMillisByReplica = new HashMap<>();
    segments.forEach(committed ->
        endMillisByReplica.merge(
            committed.segment().firstDot().replicaId(),
            committed.segment().records().getLast().timeMillis(),
            Math::max));
    return segments.stream()
        .sorted(
            Comparator.comparing((CommittedSegment committed) ->
                    endMillisByReplica.getOrDefault(committed.segment().firstDot().replicaId(), 0L))
                .thenComparing(committed -> committed.segment().firstDot()))
        .toList();
  }

  private abstract static class OwnSegmentVisitor implements LogSearch.Visitor {
    final FolderContext context;

    OwnSegmentVisitor(FolderContext context) {
      this.context = context;
    }

    @Override
    public String getAuthor() {
      return context.deviceName();
    }
  }

  private static final class Collector extends OwnSegmentVisitor {
    private final DotSet vector;
    private final List<CommittedSegment> segments = new ArrayList<>();
    private int recordCount;

    Collector(FolderContext context, DotSet vector) {
      super(context);
      this.vector = vector;
    }

    boolean hasCapacity() {
      return recordCount <= context.budgets().forgottenRecordLimit();
    }

    @Override
    public boolean needsSegment(DotSet dots) {
      return hasCapacity()
          && vector.containsAll(dots)
          && !context.index().getKnowledge().containsAll(dots);
    }

    @Override
    public void onSegment(CommittedSegment committed) {
      if (ForgottenSaves.isForgotten(context, committed)) {
        segments.add(committed);
        recordCount += committed.segment().records().size();
      }
    }
  }
}
