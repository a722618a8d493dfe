package no.flette.cli.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeapTrimmerTest {
  private static final long MIB = 1 << 20;

  private final HeapTrimmer trimmer = new HeapTrimmer(48 * MIB);

  @Test
  void trimsOnceAfterABurst() {
    assertThat(findTrimIndex(800, 1)).isEqualTo(5);
    trimmer.recordTrim(120 * MIB);

    assertThat(findTrimIndex(120, 1)).isEqualTo(-1);
    assertThat(findTrimIndex(800, 0)).isEqualTo(5);
  }

  @Test
  void doesNotTrimDuringABurst() {
    assertThat(findTrimIndex(800, 30)).isEqualTo(-1);
  }

  @Test
  void doesNotTrimAfterSmallGrowth() {
    assertThat(findTrimIndex(64, 0)).isEqualTo(-1);
  }

  /** Returns the index of the first of 20 samples that requests a trim, or -1. */
  private int findTrimIndex(long heapMib, long allocatedMibPerSample) {
    return IntStream.range(0, 20)
        .filter(
            index -> trimmer.addSample(heapMib * MIB, (30 + index * allocatedMibPerSample) * MIB))
        .findFirst()
        .orElse(-1);
  }
}
