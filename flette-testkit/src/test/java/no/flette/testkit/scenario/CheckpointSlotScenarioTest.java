package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import no.flette.grid.proto.Frame;
import no.flette.testkit.simulator.SimulatedCluster;
import org.junit.jupiter.api.Test;

/** Many devices that use time slots to write the checkpoints of a busy folder. */
class CheckpointSlotScenarioTest {
  /** Gives slots of 10 s, and makes a checkpoint due 20 s after its predecessor. */
  private static final Duration RETENTION = Duration.ofSeconds(160);

  @Test
  void firstDeviceWritesEachCheckpointWhenItIsDue() throws IOException {
    SimulatedCluster cluster = new SimulatedCluster(1, 10, 26, RETENTION);
    cluster.startAll();
    List<Long> uploadSeconds = new ArrayList<>();
    cluster
        .getWorld()
        .getNetwork()
        .addFrameObserver((_, receiver, _, message) -> {
          if (receiver.equals(cluster.getServer(0).getNode())
              && ((Frame) message).getRequest().hasPutCheckpoint()) {
            uploadSeconds.add(Duration.ofNanos(cluster.getWorld().getNanos()).toSeconds());
          }
        });

    for (int index = 0; index < 60; index++) {
      cluster.getDevice(0).writeText("plan.dwg", "version " + index);
      cluster.getWorld().runFor(Duration.ofSeconds(4));
    }

    assertThat(
            IntStream.range(1, uploadSeconds.size())
                .mapToObj(index -> uploadSeconds.get(index) - uploadSeconds.get(index - 1)))
        .hasSizeGreaterThan(5)
        .allMatch(gapSeconds -> gapSeconds >= 20 && gapSeconds <= 31);
  }
}
