package no.flette.grid.coding;

import static no.flette.grid.coding.CodingFixtures.createRandomBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReedSolomonTest {
  private static final List<Integer> ALL_SERVERS = IntStream.range(0, 255).boxed().toList();

  @Test
  void fieldMatchesPolynomialArithmetic() {
    for (int left = 0; left < 256; left++) {
      for (int right = 1; right < 256; right++) {
        int expected = multiplyPolynomials(left, right);
        assertThat(GaloisField.multiplyElements(left, right)).isEqualTo(expected);
        assertThat(GaloisField.divideElements(expected, right)).isEqualTo(left);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 7, 8, 9, 8191, 8192, 8193, 16_389})
  void everyShareMatchesTheOracle(int length) {
    byte[][] fragments = createFragments(length);
    List<byte[]> shares = ReedSolomon.encodeShares(fragments, length, ALL_SERVERS);
    for (int server : ALL_SERVERS) {
      byte[] expected = new byte[length];
      for (int i = 0; i < length; i++) {
        int value = 0;
        for (int degree = 2; degree >= 0; degree--) {
          value = multiplyPolynomials(value, server) ^ (fragments[degree][i] & 0xff);
        }
        expected[i] = (byte) value;
      }
      assertThat(shares.get(server)).as("server %d", server).isEqualTo(expected);
    }
  }

  @Test
  void all120SubsetsOfTenSharesDecode() {
    int length = 8200;
    byte[][] fragments = createFragments(length);
    List<byte[]> shares = ReedSolomon.encodeShares(fragments, length, ALL_SERVERS);
    int[] servers = {0, 1, 2, 9, 17, 29, 127, 128, 200, 254};
    int subsetCount = 0;
    for (int i = 0; i < servers.length; i++) {
      for (int j = i + 1; j < servers.length; j++) {
        for (int k = j + 1; k < servers.length; k++) {
          List<ShareSlice> slices = selectShares(shares, 0, servers[i], servers[j], servers[k]);
          assertThat(ReedSolomon.decodeShares(slices, length))
              .isEqualTo(concatenateFragments(fragments, 0, length));
          subsetCount++;
        }
      }
    }
    assertThat(subsetCount).isEqualTo(120);
  }

  @Test
  void anyRangeOfRandomServersDecodesAndRebuilds() {
    byte[][] fragments = createFragments(300);
    List<byte[]> shares = ReedSolomon.encodeShares(fragments, 300, ALL_SERVERS);
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 5000; i++) {
      int offset = random.nextInt(300);
      int length = random.nextInt(1, 301 - offset);
      int server = random.nextInt(255);
      List<ShareSlice> slices =
          selectShares(shares, offset, random.ints(0, 255).distinct().limit(3).toArray());
      assertThat(ReedSolomon.decodeShares(slices, length))
          .isEqualTo(concatenateFragments(fragments, offset, length));
      assertThat(ReedSolomon.rebuildShare(server, slices, length))
          .isEqualTo(Arrays.copyOfRange(shares.get(server), offset, offset + length));
    }
  }

  @Test
  void rejectsInvalidServerNumbers() {
    byte[][] fragments = createFragments(1);
    List<byte[]> shares = ReedSolomon.encodeShares(fragments, 1, ALL_SERVERS);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ReedSolomon.encodeShares(fragments, 1, List.of(255)))
        .withMessageContaining("server number 255");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ReedSolomon.decodeShares(selectShares(shares, 0, 4, 5, 4), 1))
        .withMessage("two shares have server number 4");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ReedSolomon.decodeShares(selectShares(shares, 0, 4, 5), 1))
        .withMessage("expected 3 shares, got 2");
  }

  /** The oracle: a carry-less product followed by long division, without tables. */
  private static int multiplyPolynomials(int left, int right) {
    int product = 0;
    for (int bit = 0; bit < 8; bit++) {
      product ^= ((right >> bit) & 1) * (left << bit);
    }
    for (int bit = 14; bit >= 8; bit--) {
      product ^= ((product >> bit) & 1) * (0b1_0001_1101 << (bit - 8));
    }
    return product;
  }

  private static byte[][] createFragments(int length) {
    return IntStream.range(0, 3).mapToObj(i -> createRandomBytes(i, length)).toArray(byte[][]::new);
  }

  private static List<ShareSlice> selectShares(List<byte[]> shares, int offset, int... servers) {
    return Arrays.stream(servers)
        .mapToObj(server -> new ShareSlice(server, shares.get(server), offset))
        .toList();
  }

  private static byte[] concatenateFragments(byte[][] fragments, int offset, int length) {
    ByteBuffer buffer = ByteBuffer.allocate(3 * length);
    for (byte[] fragment : fragments) {
      buffer.put(fragment, offset, length);
    }
    return buffer.array();
  }
}
