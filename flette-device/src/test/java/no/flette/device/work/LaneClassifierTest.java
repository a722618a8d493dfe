package no.flette.device.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import no.flette.platform.Lane;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LaneClassifierTest {
  private final LaneClassifier classifier = new LaneClassifier();

  @ParameterizedTest
  @CsvSource({
    "47, import/next, 0, INTERACTIVE",
    "48, import/next, 0, BULK",
    "500, other/save, 0, INTERACTIVE",
    "500, import/next, 900, BULK",
    "500, import/next, 1000, INTERACTIVE"
  })
  void burstMakesOnlyItsDirectoryBulkUntilTheBucketIsFull(
      int burstCount, String path, long delayMillis, Lane expected) {
    for (int index = 0; index < burstCount; index++) {
      classifier.classifyPath("import/f" + index, 0);
    }
    assertThat(classifier.classifyPath(path, Duration.ofMillis(delayMillis).toNanos()))
        .isEqualTo(expected);
  }

  @Test
  void newFilesBeyondTheByteLimitAreBulk() {
    assertThat(IntStream.range(0, 4).mapToObj(index -> addNewFile("import/f" + index, 0)))
        .containsExactly(Lane.INTERACTIVE, Lane.INTERACTIVE, Lane.INTERACTIVE, Lane.BULK);
    assertThat(classifier.classifyPath("import/existing", 0)).isEqualTo(Lane.INTERACTIVE);
    assertThat(addNewFile("other/f", 0)).isEqualTo(Lane.INTERACTIVE);
    assertThat(addNewFile("import/later", Duration.ofSeconds(2).toNanos()))
        .isEqualTo(Lane.INTERACTIVE);
  }

  @Test
  void directoriesOfANewTreeShareOneBucket() {
    classifier.addTree("import", 0);
    for (int index = 0; index < 48; index++) {
      classifier.addTree("import/d" + index, 0);
      assertThat(classifier.classifyPath("import/d" + index + "/f", 0)).isEqualTo(Lane.INTERACTIVE);
    }
    assertThat(classifier.classifyPath("import/d0/next", 0)).isEqualTo(Lane.BULK);
    assertThat(classifier.classifyPath("save", 0)).isEqualTo(Lane.INTERACTIVE);
  }

  @Test
  void importThatListingsFindInBurstsDemotesNoReportedSave() {
    int interactiveCount = 0;
    long nowNanos = 0;
    for (int index = 0; index < 100_000; index++) {
      nowNanos = Duration.ofSeconds(index / 5000 * 11L).toNanos();
      interactiveCount += classifier.limitSaves(8000, true, nowNanos) == Lane.INTERACTIVE ? 1 : 0;
    }

    assertThat(interactiveCount).isBetween(1000, 3000);
    assertThat(classifier.limitSaves(8000, false, nowNanos)).isEqualTo(Lane.INTERACTIVE);
  }

  private Lane addNewFile(String path, long nowNanos) {
    return classifier.classifyNewFile(
        path, 1 << 20, classifier.classifyPath(path, nowNanos), nowNanos);
  }
}
