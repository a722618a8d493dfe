package no.flette.grid.coding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShareConsensusTest {
  private static final int LENGTH = 32;

  @ParameterizedTest
  @CsvSource({"3, 0, 3", "4, 0, 4", "4, 1, 0", "5, 1, 4", "10, 0, 10", "10, 6, 4", "10, 7, 0"})
  void findsTheCorrectSharesIfAtLeastFourAgree(int shareCount, int wrongCount, int expectedCount) {
    SplittableRandom random = new SplittableRandom(1);
    byte[][] fragments = new byte[ReedSolomon.FRAGMENT_COUNT][LENGTH];
    List.of(fragments).forEach(random::nextBytes);
    List<ShareSlice> shares = new ArrayList<>();
    for (int server = 0; server < shareCount; server++) {
      byte[] share = ReedSolomon.encodeShares(fragments, LENGTH, List.of(server)).getFirst();
      if (server < wrongCount) {
        random.nextBytes(share);
      }
      shares.add(new ShareSlice(server, share));
    }

    assertThat(ShareConsensus.findConsistentShares(shares, LENGTH))
        .containsExactlyElementsOf(shares.subList(shareCount - expectedCount, shareCount));
  }
}
