package no.flette.grid.placement;

import java.util.Map;
import no.flette.core.ServerSet;
import no.flette.grid.coding.ReedSolomon;

/**
 * Decides whether some of {@code servers} together have every acknowledged commit. Such a commit is
 * on 10 of N servers, so any N-9 include one of them. Fewer suffice if a majority has <em>written
 * off</em> all the others, and then lack at most the commits that only those others hold.
 *
 * <p>An {@code answers} parameter maps each answering server to those that it has written off.
 */
public record QuorumRule(ServerSet servers) {
  /** Returns how many answers of {@code serverCount} servers suffice without any write-off. */
  public static int getSufficientCount(int serverCount) {
    return Math.max(1, serverCount - (Placement.HOLDER_COUNT - 1));
  }

  public boolean hasQuorum(Map<Integer, ServerSet> answers) {
    return answers.size() >= getSufficientCount(servers.numbers().size())
        || areOthersWrittenOff(answers);
  }

  /**
   * Returns how many answers complete a barrier without any write-off. Fewer than 3 never do, so 1
   * or 2 servers that are cut off need not learn of a new server before it takes writes.
   */
  public static int getBarrierCount(int serverCount) {
    return Math.max(ReedSolomon.FRAGMENT_COUNT, getSufficientCount(serverCount));
  }

  /** {@code reportedServerCount} is the largest size of the grid that an answer has named. */
  public boolean hasBarrierQuorum(Map<Integer, ServerSet> answers, int reportedServerCount) {
    return answers.size()
            >= getBarrierCount(Math.max(servers.numbers().size(), reportedServerCount))
        || areOthersWrittenOff(answers);
  }

  public boolean areOthersWrittenOff(Map<Integer, ServerSet> answers) {
    return servers.numbers().stream()
        .filter(number -> !answers.containsKey(number))
        .allMatch(number ->
            isMajority(
                answers.values().stream()
                    .filter(writtenOff -> writtenOff.numbers().contains(number))
                    .count()));
  }

  public boolean isMajority(long serverCount) {
    return 2 * serverCount > servers.numbers().size();
  }
}
