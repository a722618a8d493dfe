package no.flette.grid.placement;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * For each server, how many others were removed without a drain since a peer last read its log. It
 * may share commits with those that no other member knows of.
 */
public record UnreadRemovals(Map<Integer, Integer> countsByServer) {
  public static final UnreadRemovals NONE = new UnreadRemovals(Map.of());

  /** Any peer may be the substitute that has yet to read a log, so the largest count applies. */
  public UnreadRemovals mergeReport(Map<Integer, Integer> reportedCounts) {
    Map<Integer, Integer> merged = new TreeMap<>(countsByServer);
    reportedCounts.forEach((server, count) -> merged.merge(server, count, Math::max));
    return new UnreadRemovals(merged);
  }

  /**
   * Returns whether an acknowledged commit can be on some of {@code servers}, and otherwise only on
   * removed ones.
   */
  public boolean mayHideCommit(Collection<Integer> servers) {
    List<Integer> counts =
        servers.stream().map(server -> countsByServer.getOrDefault(server, 0)).toList();
    return IntStream.range(0, Placement.HOLDER_COUNT)
        .anyMatch(removedCount ->
            counts.stream().filter(count -> count >= removedCount).count() + removedCount
                >= Placement.HOLDER_COUNT);
  }
}
