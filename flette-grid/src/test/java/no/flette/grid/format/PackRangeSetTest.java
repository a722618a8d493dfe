package no.flette.grid.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import no.flette.core.PackId;
import no.flette.core.PackRange;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

class PackRangeSetTest {
  private static final int PACK_BYTES = 64;

  @RepeatedTest(50)
  void subtractionAndPartitionMatchABitSet(RepetitionInfo repetition) {
    SplittableRandom random = new SplittableRandom(repetition.getCurrentRepetition());
    List<PackRange> ranges = createRanges(random);
    List<PackRange> removed = createRanges(random);
    BitSet expected = toBitSet(ranges);
    expected.andNot(toBitSet(removed));

    List<PackRange> difference = PackRanges.subtractRanges(ranges, removed);
    List<List<PackRange>> batches = PackRanges.partitionRanges(difference, 10, 2);

    assertThat(toBitSet(difference)).isEqualTo(expected);
    assertThat(PackRanges.sumLengths(difference)).isEqualTo(expected.cardinality());
    assertThat(PackRanges.coalesceRanges(batches.stream().flatMap(List::stream).toList()))
        .isEqualTo(difference);
    assertThat(batches).allMatch(batch -> batch.size() <= 2 && PackRanges.sumLengths(batch) <= 10);
  }

  private static List<PackRange> createRanges(SplittableRandom random) {
    return Stream.generate(() ->
            new PackRange(
                new PackId(0, random.nextInt(3)), random.nextInt(40), random.nextInt(1, 24)))
        .limit(6)
        .toList();
  }

  private static BitSet toBitSet(List<PackRange> ranges) {
    BitSet bits = new BitSet();
    for (PackRange range : ranges) {
      int base = (int) range.packId().low() * PACK_BYTES;
      bits.set(base + range.offset(), base + range.getEnd());
    }
    return bits;
  }
}
