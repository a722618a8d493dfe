package no.flette.grid.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import no.flette.core.Hash;
import org.junit.jupiter.api.Test;

class ChunkIndexTest {
  @Test
  void behavesLikeAMapWhileItGrows() {
    SplittableRandom random = new SplittableRandom(1);
    List<Hash> hashes =
        Stream.generate(() -> new Hash(random.nextLong(), random.nextLong(), 0, 0))
            .limit(30_000)
            .toList();
    ChunkIndex index = new ChunkIndex();
    Map<Hash, ChunkIndex.Location> expected = new HashMap<>();
    for (int step = 0; step < 60_000; step++) {
      Hash hash = hashes.get(random.nextInt(hashes.size()));
      if (random.nextInt(4) == 0) {
        index.removeLocation(hash);
        expected.remove(hash);
      } else {
        ChunkIndex.Location location =
            new ChunkIndex.Location(step, random.nextInt(Integer.MAX_VALUE), 1 + step);
        index.putLocation(hash, location);
        expected.put(hash, location);
      }
    }

    assertThat(hashes.stream().map(index::findLocation).toList())
        .isEqualTo(hashes.stream().map(expected::get).toList());
  }
}
