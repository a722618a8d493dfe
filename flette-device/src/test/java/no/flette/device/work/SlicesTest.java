package no.flette.device.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import no.flette.platform.Clock;
import no.flette.platform.Environment;
import no.flette.platform.Lane;
import no.flette.simulation.SimulatedWorld;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlicesTest {
  @ParameterizedTest
  @CsvSource({"0, 64", "500000, 4", "9000000, 1"})
  void endsASliceAtTheTimeLimitOrTheCountLimit(long nanosPerElement, int expectedSliceSize) {
    SimulatedWorld world = new SimulatedWorld(1);
    Environment simulated = world.addNode("device").getEnvironment();
    List<Integer> elements = IntStream.range(0, 200).boxed().toList();
    List<Integer> visited = new ArrayList<>();
    List<Integer> visitedWhenDone = new ArrayList<>();
    Clock clock =
        new Clock() {
          @Override
          public long getMonotonicNanos() {
            return visited.size() * nanosPerElement;
          }

          @Override
          public long getUptimeMillis() {
            return 0;
          }

          @Override
          public long getWallMillis() {
            return 0;
          }
        };

    Slices.runLoop(
        new Environment(simulated.scheduler(), clock, simulated.random()),
        Lane.BULK,
        new ArrayDeque<>(elements),
        visited::add,
        () -> visitedWhenDone.addAll(visited));

    assertThat(visited).hasSize(expectedSliceSize);
    world.runFor(Duration.ofMinutes(1));
    assertThat(visitedWhenDone).isEqualTo(elements);
  }
}
