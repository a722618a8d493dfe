package no.flette.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Tests capture, sealing, merge and projection together. */
class TreeModelTest {
  private static final int DELIVERY_ORDER_COUNT = 64;
  private static final long FIRST_SEED = Long.getLong("flette.tree.firstSeed", 0);
  private static final long SEED_COUNT = Long.getLong("flette.tree.seedCount", 500);

  @ParameterizedTest(name = "{0}")
  @CsvFileSource(resources = "/tree-outcomes.txt", delimiterString = "=>")
  void reachesOutcomeInAnyOrder(String script, String expected) {
    for (int seed = 0; seed < DELIVERY_ORDER_COUNT; seed++) {
      assertThat(new TreeHistory(seed).runScript(script)).as("seed %d", seed).isEqualTo(expected);
    }
  }

  @Test
  void satisfiesOracleInRandomHistories() {
    Map<Long, String> failures = new TreeMap<>();
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      try {
        new TreeHistory(seed).runRandomSteps();
      } catch (AssertionError | RuntimeException e) {
        failures.put(seed, e.toString());
      }
    }
    assertThat(failures).as("failures by seed").isEmpty();
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void rejectsMutant(ModelFolder.Mutation mutation) {
    assertThat(
            LongStream.range(0, 100)
                .mapToObj(
                    seed -> catchThrowable(() -> new TreeHistory(seed, mutation).runRandomSteps()))
                .anyMatch(AssertionError.class::isInstance))
        .as("some history of %s violates the oracle", mutation)
        .isTrue();
  }
}
