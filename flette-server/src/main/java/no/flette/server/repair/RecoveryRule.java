package no.flette.server.repair;

import java.util.Collection;
import no.flette.grid.coding.ReedSolomon;
import no.flette.grid.placement.Placement;
import no.flette.grid.placement.QuorumRule;

/**
 * Decides when a restarted server has every acknowledged commit that it may have lost. Each such
 * commit is on 9 other servers, so any N-9 peers include one of them.
 */
final class RecoveryRule {
  private static final int FAULT_BUDGET = Placement.HOLDER_COUNT - ReedSolomon.FRAGMENT_COUNT;

  /**
   * What a peer reported when this server reached the end of its log.
   *
   * @param isIntact whether its disk has completed a recovery; it may have been rolled back since
   * @param wasNew whether, when first read, it was not intact or had no commit
   */
  record Evidence(boolean isRecovering, boolean isIntact, boolean wasNew) {}

  private RecoveryRule() {}

  /**
   * Returns whether {@code evidence}, one element per completely read peer, suffices.
   *
   * @param isExhaustive whether every peer without evidence is unreachable, and not merely slow
   */
  static boolean isCaughtUp(int serverCount, Collection<Evidence> evidence, boolean isExhaustive) {
    int quorum = QuorumRule.getSufficientCount(serverCount);
    if (evidence.size() >= serverCount - 1
        || evidence.stream().filter(peer -> !peer.isRecovering()).count() >= quorum) {
      return true;
    }
    // A recovering peer may have been rolled back too. With every reachable peer read, a commit is
    // missed only if all 10 holders lost it or are unreachable, which exceeds the fault budget.
    boolean isNewGrid =
        evidence.size() >= Math.max(quorum, FAULT_BUDGET)
            && evidence.stream().allMatch(Evidence::wasNew);
    return isExhaustive
        && (isNewGrid || evidence.stream().filter(Evidence::isIntact).count() >= quorum);
  }
}
