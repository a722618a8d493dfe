package no.flette.grid.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import no.flette.core.PackId;
import no.flette.core.PackRange;
import org.junit.jupiter.api.Test;

class PackRangesTest {
  private static final List<PackId> SORTED_PACK_IDS =
      List.of(new PackId(-1, 5), new PackId(0, -1), new PackId(0, 1));

  @Test
  void returnsMaximalRunsOfCoveredBytesInOrder() {
    Random random = new Random(1);
    for (int trial = 0; trial < 2000; trial++) {
      List<PackRange> ranges = new ArrayList<>();
      for (int count = random.nextInt(20); count > 0; count--) {
        PackId packId = SORTED_PACK_IDS.get(random.nextInt(SORTED_PACK_IDS.size()));
        ranges.add(new PackRange(packId, random.nextInt(40), random.nextInt(10)));
      }
      assertThat(PackRanges.coalesceRanges(ranges)).as("%s", ranges).isEqualTo(findRuns(ranges));
    }
  }

  private static List<PackRange> findRuns(List<PackRange> ranges) {
    List<PackRange> runs = new ArrayList<>();
    for (PackId packId : SORTED_PACK_IDS) {
      BitSet covered = new BitSet();
      ranges.stream()
          .filter(range -> range.packId().equals(packId))
          .forEach(range -> covered.set(range.offset(), range.getEnd()));
      for (int start = covered.nextSetBit(0); start >= 0; ) {
        int end = covered.nextClearBit(start);
        runs.add(new PackRange(packId, start, end - start));
        start = covered.nextSetBit(end);
      }
    }
    return runs;
  }
}
