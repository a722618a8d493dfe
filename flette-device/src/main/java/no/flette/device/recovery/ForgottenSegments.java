package no.flette.device.recovery;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import no.flette.core.CommittedSegment;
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
  private static final int MAX_RECORD_COUNT = 100_000;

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
                        && collector.recordCount <= MAX_RECORD_COUNT
                        && bases.stream().noneMatch(base -> mayCoverForgottenDot(context, base))))
        .exceptionally(error -> {
          var _ = Futures.requireIoException(error);
          return false;
        })
        .thenApply(
            isComplete -> new ForgottenSegments(sortSegments(collector.segments), isComplete));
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

  private static final class Collector implements LogSearch.Visitor {
    private final FolderContext context;
    private final DotSet vector;
    private final List<CommittedSegment> segments = new ArrayList<>();
    private int recordCount;

    Collector(FolderContext context, DotSet vector) {
      this.context = context;
      this.vector = vector;
    }

    @Override
    public String getAuthor() {
      return context.deviceName();
    }

    @Override
    public boolean needsSegment(DotSet dots) {
      return recordCount <= MAX_RECORD_COUNT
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
