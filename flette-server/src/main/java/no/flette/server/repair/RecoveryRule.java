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
   * What a peer reported when this server reached the end of its log, or this server's own state.
   *
   * @param isIntact whether its disk has completed a recovery; it may have been rolled back since
   * @param wasNew whether, when first read or started, it was not intact or had no commit
   */
  record Evidence(boolean isRecovering, boolean isIntact, boolean wasNew) {}

  private RecoveryRule() {}

  /**
   * Returns whether {@code evidence}, one element per completely read peer, suffices.
   *
   * @param self the state of this server's own disk
   * @param isExhaustive whether every peer without evidence is unreachable, and not merely slow
   */
  static boolean isCaughtUp(
      int serverCount, Evidence self, Collection<Evidence> evidence, boolean isExhaustive) {
    int quorum = QuorumRule.getSufficientCount(serverCount);
    if (evidence.size() >= serverCount - 1
        || evidence.stream().filter(peer -> !peer.isRecovering()).count() >= quorum) {
      return true;
    }
    boolean isNewGrid =
        self.wasNew()
            && evidence.size() >= Math.max(quorum, FAULT_BUDGET)
            && evidence.stream().allMatch(Evidence::wasNew);
    // A recovering server may have been rolled back, so each commit needs 2 holders among the
    // intact disks. A wiped server must not count itself: its peers would then rely on it in turn.
    long intactCount =
        evidence.stream().filter(Evidence::isIntact).count() + (self.isIntact() ? 1 : 0);
    return isExhaustive
        && (isNewGrid || intactCount >= Math.max(quorum + 1, ReedSolomon.FRAGMENT_COUNT));
  }
}
