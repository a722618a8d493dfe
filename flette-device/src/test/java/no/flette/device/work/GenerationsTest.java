package no.flette.device.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.simulation.SimulatedWorld;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GenerationsTest {
  private static final Generations.Kind KIND = Generations.Kind.PUBLICATION;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final Generations tracker =
      new Generations(world.addNode("device").getEnvironment().scheduler());

  /** Steps: add work, fork the first, remove the first or last, merge both, or wait. */
  @ParameterizedTest
  @CsvSource({
    "wait, true",
    "open wait, false",
    "open wait closeFirst, true",
    "wait open, true",
    "open wait open closeFirst, true",
    "open wait open closeLast, false",
    "open wait fork closeFirst, false",
    "open wait fork closeFirst closeFirst, true",
    "open wait open merge, false",
    "open wait open merge closeFirst, true",
    "open wait open wait closeFirst, false",
    "open wait open wait closeLast, false"
  })
  void lastWaitCoversOlderWorkAndItsForks(String steps, boolean isComplete) {
    List<Long> work = new ArrayList<>();
    List<CompletableFuture<Void>> waits = new ArrayList<>();
    for (String step : steps.split(" ", -1)) {
      switch (step) {
        case "open" -> work.add(tracker.moveWork(KIND, Generations.NONE, tracker.getCurrent()));
        case "fork" -> work.add(tracker.moveWork(KIND, Generations.NONE, work.getFirst()));
        case "closeFirst" -> tracker.removeWork(KIND, work.removeFirst());
        case "closeLast" -> tracker.removeWork(KIND, work.removeLast());
        case "merge" -> {
          long older = work.removeFirst();
          tracker.removeWork(KIND, older);
          work.add(tracker.moveWork(KIND, work.removeLast(), older));
        }
        default -> waits.add(tracker.awaitWork(KIND));
      }
    }
    assertThat(world.runUntil(waits.getLast()::isDone, Duration.ofSeconds(1)))
        .isEqualTo(isComplete);
  }
}
