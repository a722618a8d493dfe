package no.flette.grid.coding;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Finds wrong shares without keys: any 3 shares of a range determine all others. */
public final class ShareConsensus {
  private ShareConsensus() {}

  /**
   * Returns the largest subset of {@code shares} that one polynomial explains. Up to 3 shares are
   * always consistent. Among more, a subset of 3 is no evidence, so the result is then empty.
   */
  public static List<ShareSlice> findConsistentShares(List<ShareSlice> shares, int length) {
    int count = shares.size();
    if (count <= ReedSolomon.FRAGMENT_COUNT) {
      return shares;
    }
    List<ShareSlice> best = List.of();
    for (int third = 2; third < count; third++) {
      for (int second = 1; second < third; second++) {
        for (int first = 0; first < second; first++) {
          List<ShareSlice> basis =
              List.of(shares.get(first), shares.get(second), shares.get(third));
          List<ShareSlice> matches = findMatches(basis, shares, length);
          if (matches.size() > Math.max(best.size(), ReedSolomon.FRAGMENT_COUNT)) {
            best = matches;
          }
          // Two polynomials agree on at most 2 shares, so no other can explain more.
          if (2 * best.size() >= count + 2) {
            return best;
          }
        }
      }
    }
    return best;
  }

  private static List<ShareSlice> findMatches(
      List<ShareSlice> basis, List<ShareSlice> shares, int length) {
    List<ShareSlice> matches = new ArrayList<>();
    for (ShareSlice share : shares) {
      if (basis.contains(share)
          || Arrays.equals(
              ReedSolomon.rebuildShare(share.serverNumber(), basis, length),
              0,
              length,
              share.bytes(),
              share.offset(),
              share.offset() + length)) {
        matches.add(share);
      }
    }
    return matches;
  }
}
