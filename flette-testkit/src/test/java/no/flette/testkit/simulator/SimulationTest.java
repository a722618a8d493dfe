package no.flette.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import no.flette.testkit.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
  private static final int SEED_COUNT = 200;
  private static final int REBALANCING_SEED_COUNT = 16;

  @Test
  void fixedSeedsKeepEveryPromise() {
    LongStream.rangeClosed(1, SEED_COUNT).parallel().forEach(SimulationTest::requirePass);
  }

  @Test
  void rebalancingKeepsEveryPromise() {
    List<Simulation.Result> results =
        LongStream.rangeClosed(1, REBALANCING_SEED_COUNT)
            .parallel()
            .mapToObj(seed -> Simulation.runSeed(seed, /* forcesRebalancing= */ true, null))
            .toList();

    assertThat(results)
        .allSatisfy(result ->
            assertThat(result.failure())
                .as("replay with: %s --rebalancing", result.getReplayCommand())
                .isNull())
        .anyMatch(result -> result.releasedShareCount() > 0);
  }

  @Test
  void sameSeedGivesSameTrace() {
    for (long seed = 1; seed <= 5; seed++) {
      List<String> firstTrace = new ArrayList<>();
      List<String> secondTrace = new ArrayList<>();
      long digest = Simulation.runSeed(seed, firstTrace::add).traceDigest();
      assertThat(Simulation.runSeed(seed, secondTrace::add).traceDigest()).isEqualTo(digest);
      assertThat(secondTrace).isNotEmpty().isEqualTo(firstTrace);
      assertThat(Simulation.runSeed(seed, null).traceDigest()).isEqualTo(digest);
    }
  }

  /** A change of a device's I/O can hide a seed's bug. See journal/open-violations.md. */
  @ParameterizedTest
  @ValueSource(
      longs = {6100961, 6102064, 6102645, 6105130, 6112054, 6113297, 6115929, 6118530, 6119976})
  @ExpectedFailure(messagePart = "replay with")
  void openSeedKeepsEveryPromise(long seed) {
    requirePass(seed);
  }

  private static void requirePass(long seed) {
    Simulation.Result result = Simulation.runSeed(seed, null);
    if (result.failure() != null) {
      throw new AssertionError("replay with: " + result.getReplayCommand(), result.failure());
    }
  }
}
