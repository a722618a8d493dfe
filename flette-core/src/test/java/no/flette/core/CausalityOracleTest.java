package no.flette.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import no.flette.core.ModelFolder.Mutation;
import no.flette.core.RandomHistory.Violation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CausalityOracleTest {
  private static final int MUTANT_SEED_COUNT = 200;

  @Property(tries = 1000, shrinking = ShrinkingMode.OFF)
  void agreesWithFullAncestry(@ForAll long seed) {
    assertThat(new RandomHistory(seed, Mutation.NONE).finishAndGetViolations()).isEmpty();
  }

  @Property(tries = 200, shrinking = ShrinkingMode.OFF)
  void mergesStatesCommutativelyAssociativelyAndIdempotently(@ForAll long seed) {
    List<ModelFolder> folders = new RandomHistory(seed, Mutation.NONE).getFolders();
    ModelFolder a = folders.get(0);
    ModelFolder b = folders.get(1);
    ModelFolder c = folders.get(2);
    assertEqualStates(mergeFolders(a, b), mergeFolders(b, a));
    assertEqualStates(mergeFolders(mergeFolders(a, b), c), mergeFolders(a, mergeFolders(b, c)));
    assertEqualStates(mergeFolders(a, a), a);
  }

  @ParameterizedTest
  @CsvSource({
    "NO_SURVIVORS, LOST_VERSION",
    "NO_PENDING, FALSE_CONFLICT_OR_RESURRECTION",
    "NO_EXTRA_CONTEXT, FALSE_CONFLICT_OR_RESURRECTION",
    "NO_GAPS, LOST_VERSION",
    "CHECKPOINT_UNION, FALSE_CONFLICT_OR_RESURRECTION"
  })
  void rejectsMutant(Mutation mutation, Violation expected) {
    assertThat(
            LongStream.range(0, MUTANT_SEED_COUNT)
                .mapToObj(seed -> new RandomHistory(seed, mutation).finishAndGetViolations())
                .flatMap(Set::stream)
                .anyMatch(expected::equals))
        .as("some history of %s has the violation %s", mutation, expected)
        .isTrue();
  }

  private static ModelFolder mergeFolders(ModelFolder left, ModelFolder right) {
    ModelFolder merged = left.createCheckpoint();
    merged.mergeCheckpoint(right);
    return merged;
  }

  private static void assertEqualStates(ModelFolder actual, ModelFolder expected) {
    assertThat(actual.getKnowledge()).isEqualTo(expected.getKnowledge());
    assertThat(actual.getCanonicalStates()).isEqualTo(expected.getCanonicalStates());
  }
}
