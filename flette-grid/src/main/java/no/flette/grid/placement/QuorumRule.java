package no.flette.grid.placement;

import java.util.Map;
import no.flette.core.ServerSet;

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
