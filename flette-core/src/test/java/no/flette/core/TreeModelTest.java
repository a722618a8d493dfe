package no.flette.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest(name = "{0}")
  @CsvFileSource(resources = "/tree-gaps.txt", delimiterString = "=>")
  void showsTreeDuringGap(String script, String expected) {
    for (int seed = 0; seed < 2; seed++) {
      assertThat(new TreeHistory(seed).runScriptWithGap(script))
          .as("seed %d", seed)
          .isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "save D/a x a0 > save D/a y x | mv D/a c",
        "save D/a x a0 > mv D/a c | rm D/a",
        "save D/a x a0 > mv D/ F/ | rm D/",
        "mv D/a c | save D/a x a0; mv D/a e",
        "mv D/a D/c; save D/a x; chmod D/c"
      })
  void versionHasNoConflictWithItsPredecessorInAnyGap(String script) {
    for (int seed = 0; seed < 8; seed++) {
      TreeHistory history = new TreeHistory(seed);
      history.runScript(script);
      List<CommittedSegment> segments = history.listSegments();
      for (int subset = 0; subset < 1 << segments.size(); subset++) {
        ModelFolder reader = new ModelFolder();
        BitSet.valueOf(new long[] {subset}).stream()
            .forEach(index -> reader.mergeSegment(segments.get(index)));
        assertThat(reader.getShownTree().formatEntries())
            .as("seed %d, segment subset %s", seed, Integer.toBinaryString(subset))
            .doesNotContain(",");
      }
    }
  }

  @Test
  void departedFileStaysHiddenAfterItsDirectoryIsRenamed() {
    TreeHistory history = new TreeHistory(0);
    history.runPhases("mv D/a D/c; save D/a x; mv D/ F/");
    ModelFolder reader = new ModelFolder();
    history.listSegments().stream()
        .filter(
            committed -> !committed.segment().records().getFirst().getWrittenPath().equals("D/c"))
        .forEach(reader::mergeSegment);
    assertThat(reader.getShownTree().formatEntries()).isEqualTo("F/ F/a=x F/b=b0");
  }

  /** An expected failure: the KEEP's departed dots are at the name that has lost. */
  @Test
  void keptVersionStillConflictsWithItsPredecessorAfterRacingRenames() {
    assertThatThrownBy(() ->
            versionHasNoConflictWithItsPredecessorInAnyGap(
                "save D/a x a0 > mv D/ F/ | mv D/ G/ | rm D/"))
        .hasMessageContaining("/a=a0,x");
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
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"NONE", "TREE_PARENT_BY_PATH", "TREE_NO_DEPARTED_DOTS"})
  void rejectsMutant(ModelFolder.Mutation mutation) {
    assertThat(
            LongStream.range(0, 100)
                .mapToObj(
                    seed -> catchThrowable(() -> new TreeHistory(seed, mutation).runRandomSteps()))
                .anyMatch(AssertionError.class::isInstance))
        .as("some history of %s violates the oracle", mutation)
        .isTrue();
  }

  /** Each script is a row of an outcome table. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
          TREE_MOVE_AS_DELETE_AND_CREATE => mv D/a c | save D/a x a0
          TREE_MOVE_REWRITES_CONTENT     => mv D/a c | save D/a x a0
          TREE_EDIT_CREATES_NODE         => mv D/a c | save D/a x a0
          TREE_TOUCH_IS_EDIT             => touch D/a 5 a0 | rm D/a
          TREE_PARENT_BY_PATH            => mv D/ F/; mkdir D/ | save D/n x
          TREE_NO_GUARDS                 => mv D/ F/ | rm D/a
          TREE_NO_DESCENDANT_KEEPS       => mv D/ F/ | rm D/
          """)
  void outcomeTableRejectsMutant(ModelFolder.Mutation mutation, String script) {
    String expected = new TreeHistory(0).runScript(script);
    assertThatThrownBy(
            () -> assertThat(new TreeHistory(0, mutation).runScript(script)).isEqualTo(expected))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void gapShowsAFalseConflictWithoutDepartedDots() {
    TreeHistory history = new TreeHistory(0, ModelFolder.Mutation.TREE_NO_DEPARTED_DOTS);
    assertThat(history.runScriptWithGap("mv D/ F/ > mv F/a c; save F/a x"))
        .isEqualTo("F/ F/a=a0,x F/b=b0");
  }

  @Test
  void oracleRejectsADocumentAtTwoPaths() {
    TreeHistory history = new TreeHistory(0, ModelFolder.Mutation.TREE_EDIT_CREATES_NODE);
    assertThatThrownBy(() -> history.runScript("mv D/a c; save c x a0 | save D/a y a0"))
        .hasMessageContaining("path of document");
  }
}
