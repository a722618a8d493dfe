package no.flette.server.repair;

import no.flette.core.ServerSet;
import no.flette.grid.placement.QuorumRule;
import java.util.Map;
import java.util.List;
import java.util.function.Predicate;
import java.util.TreeMap;
import java.util.Collection;
import no.flette.grid.coding.ReedSolomon;
import no.flette.grid.placement.Placement;

/**
 * Decides when a restarted server has every acknowledged commit that it may have lost. It needs the same quorum of peers as a barrier does.
 */
final class RecoveryRule {
  private static final int FAULT_BUDGET = Placement.HOLDER_COUNT - ReedSolomon.FRAGMENT_COUNT;

  /**
   * What a peer reported when this server reached the end of its log.
   *
   * @param isIntact whether its disk has completed a recovery; it may have been rolled back since
   * @param wasNew whether, when first read, it was not intact or had no commit
   */
  record Evidence(boolean isRecovering, boolean isIntact, boolean wasNew, List<ServerSet> coveredSites) {}

  private RecoveryRule() {}

  /**
   * Returns whether {@code evidence}, by number of each completely read peer, suffices.
   *
   * @param isExhaustive whether every peer without evidence is unreachable, and not merely slow
   */
  static boolean isCaughtUp(QuorumRule rule, Map<Integer, Evidence> evidence, boolean isExhaustive) {
    
    if (evidence.size() >= rule.servers().numbers().size() - 1
        || hasQuorum(rule, evidence, peer -> !peer.isRecovering())) {
      return true;
    }
    // A recovering peer may have been rolled back too. With every reachable peer read, a commit is
    // missed only if all 10 holders lost it or are unreachable, which exceeds the fault budget.
    boolean isNewGrid =
        evidence.size() >= Math.max(rule.getSufficientCount(), FAULT_BUDGET)
            && evidence.values().stream().allMatch(Evidence::wasNew);
    return isExhaustive
        && (isNewGrid || hasQuorum(rule, evidence, Evidence::isIntact));
  }

  static boolean hasQuorum(QuorumRule rule, Map<Integer, Evidence> evidence, Predicate<Evidence> filter) {
    Map<Integer, List<ServerSet>> answers = new TreeMap<>();
    evidence.forEach((number, peer) -> {
      if (filter.test(peer)) {
        answers.put(number, peer.coveredSites());
      }
    });
    return rule.hasQuorum(answers);
  }
}
