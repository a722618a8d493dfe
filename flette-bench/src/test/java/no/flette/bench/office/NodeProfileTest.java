package no.flette.bench.office;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class NodeProfileTest {
  /** One second each of sending at the link's rate, computing, waiting for a disk, and nothing. */
  private final NodeProfile profile =
      new NodeProfile(
          List.of(
              new NodeSample(0, 10, 500, 0, 0, 0),
              new NodeSample(1, 10, 600, 0, 0, 0),
              new NodeSample(2, 12, 600, 0, 2, 0),
              new NodeSample(3, 12, 600, 0, 0, 1),
              new NodeSample(4, 12, 600, 0, 0, 0),
              new NodeSample(5, 20, 610, 100, 8, 0)),
          100);

  @Test
  void activityExcludesTheSamplesAfterTheEnd() {
    assertThat(profile.summarizeUntil(4.5))
        .hasToString(
            "used_cores=0.5 runnable_threads=0.5 computing_percent=25 disk_percent=25 sending_percent=25 receiving_percent=0 idle_percent=25");
  }

  @Test
  void transferEndsWithItsLastBulkInterval() {
    assertThat(profile.findSendEndSeconds()).isEqualTo(1);
    assertThat(profile.findReceiveEndSeconds()).isEqualTo(5);
  }
}
