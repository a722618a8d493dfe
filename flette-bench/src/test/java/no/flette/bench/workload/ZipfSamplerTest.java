package no.flette.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.data.Percentage.withPercentage;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ZipfSamplerTest {
  @Test
  void drawsItemsInInverseProportionToRank() {
    ZipfSampler<Integer> sampler = new ZipfSampler<>(List.of(0, 1, 2), new SplittableRandom(1));
    int[] counts = new int[3];
    for (int draw = 0; draw < 110_000; draw++) {
      counts[sampler.drawItem()]++;
    }
    Arrays.sort(counts);
    assertThat(counts[0]).isCloseTo(20_000, withPercentage(3));
    assertThat(counts[1]).isCloseTo(30_000, withPercentage(3));
    assertThat(counts[2]).isCloseTo(60_000, withPercentage(3));
  }
}
