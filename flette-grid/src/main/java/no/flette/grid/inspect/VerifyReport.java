package no.flette.grid.inspect;

import java.util.List;
import java.util.Map;
import no.flette.core.ServerSet;
import no.flette.grid.FolderId;

/**
 * The result of reading every share of every retained segment and base checkpoint.
 *
 * @param skippedFolderCount the folders that the inspecting device may not read
 * @param shareBytes the bytes read from all servers together
 * @param minShareCount the fewest intact servers of any segment; 10 if there is no segment, and 0
 *     if one may be missed
 * @param dependentCountsBySite for each site, the segments and checkpoint parts that have fewer
 *     than 3 intact shares outside it, if there are any
 * @param mayMissSegments whether all holders of a segment may be unreachable or removed
 * @param problems the first {@link #MAX_LISTED_PROBLEM_COUNT} of {@code problemCount}
 */
public record VerifyReport(
    int folderCount,
    int skippedFolderCount,
    long segmentCount,
    int checkpointCount,
    long shareBytes,
    int minShareCount,
    Map<String, Long> dependentCountsBySite,
    ServerSet unreachableServers,
    boolean mayMissSegments,
    long problemCount,
    List<Problem> problems) {
  public static final int MAX_LISTED_PROBLEM_COUNT = 1000;

  /**
   * A segment, or a part of a base checkpoint, with fewer than 10 intact servers, or with a share
   * that contradicts the others.
   *
   * @param subject names the segment or the part
   * @param intactServers those with a consistent share of every reference
   * @param incompleteServers those that should have every reference and could not supply one
   * @param inconsistentServers those with a share that has valid checksums and wrong bytes
   */
  public record Problem(
      FolderId folderId,
      String device,
      String subject,
      ServerSet intactServers,
      ServerSet incompleteServers,
      ServerSet inconsistentServers) {}

  /** Returns whether every segment is known to be intact. */
  public boolean isClean() {
    return problemCount == 0 && !mayMissSegments;
  }
}
