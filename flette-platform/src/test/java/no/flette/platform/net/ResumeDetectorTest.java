package no.flette.platform.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ResumeDetectorTest {
  @Test
  void reportsOnlyALongGap() {
    AtomicLong uptimeMillis = new AtomicLong();
    List<Long> resumeTimes = new ArrayList<>();
    var detector = new ResumeDetector(uptimeMillis::get, () -> resumeTimes.add(uptimeMillis.get()));
    for (long millis : new long[] {500_000, 503_000, 520_000, 900_000, 903_000}) {
      uptimeMillis.set(millis);
      detector.run();
    }
    assertThat(resumeTimes).containsExactly(900_000L);
  }
}
