package no.flette.device.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RemovalSeriesTest {
  private final RemovalSeries series = new RemovalSeries();
  private long nowNanos;

  @ParameterizedTest
  @CsvSource({
    "0, 1000, 1000",
    "0, 200000000, 10000",
    "0, 100000000000, 30000",
    "0 900, 1000, 2700",
    "0 5000, 1000, 1000",
    "0 5000 8000, 1000, 15000",
    "0 5000 31000, 1000, 1000",
    "0 1100 1100 3400, 1000, 1000"
  })
  void timeoutFollowsGapsAndSizes(String gapsMillis, long size, long expectedMillis) {
    for (String gapMillis : gapsMillis.split(" ", -1)) {
      removeAfter(Long.parseLong(gapMillis), size);
    }
    assertThat(getDelay()).hasMillis(expectedMillis);
  }

  @Test
  void longSeriesOutlastsAStall() {
    for (int count = 0; count <= 600; count++) {
      removeAfter(100, 1000);
    }
    assertThat(getDelay()).hasSeconds(15);
  }

  @Test
  void removalsBetweenCompletedWaitsAreNoSeries() {
    for (int count = 0; count < 3; count++) {
      series.resetIfPaused(nowNanos + Duration.ofSeconds(2).toNanos());
      removeAfter(5000, 1000);
    }
    series.resetIfPaused(nowNanos);
    assertThat(getDelay()).hasSeconds(1);
  }

  @Test
  void fewNewFilesEndALongSeries() {
    for (int count = 0; count < 60; count++) {
      removeAfter(500, 1000);
    }
    for (int count = 0; count < 6; count++) {
      series.recordCreation();
    }
    assertThat(getDelay()).isZero();
  }

  private void removeAfter(long gapMillis, long size) {
    nowNanos += Duration.ofMillis(gapMillis).toNanos();
    series.recordRemoval(nowNanos, size);
  }

  private Duration getDelay() {
    return Duration.ofNanos(series.getDelayNanos(nowNanos));
  }
}
