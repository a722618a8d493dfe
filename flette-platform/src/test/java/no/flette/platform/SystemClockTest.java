package no.flette.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class SystemClockTest {
  @Test
  void bootPrecedesTheStartOfThisProcess() {
    assertThat(new SystemClock().getBootWallMillis())
        .isBetween(
            Instant.parse("2020-01-01T00:00:00Z").toEpochMilli(),
            ManagementFactory.getRuntimeMXBean().getStartTime());
  }
}
