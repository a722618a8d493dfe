package no.flette.device.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.simulation.SimulatedWorld;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkTrackerTest {
  private final SimulatedWorld world = new SimulatedWorld(1);
  private final WorkTracker tracker =
      new WorkTracker(world.addNode("device").getEnvironment().scheduler());

  /** Steps: open a token, fork the first, close the first or last, merge both, or wait. */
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
  void lastWaitCoversOlderTokensAndTheirForks(String steps, boolean isComplete) {
    List<WorkToken> tokens = new ArrayList<>();
    List<CompletableFuture<Void>> waits = new ArrayList<>();
    for (String step : steps.split(" ", -1)) {
      switch (step) {
        case "open" -> tokens.add(tracker.openToken());
        case "fork" -> tokens.add(tokens.getFirst().forkToken());
        case "closeFirst" -> tokens.removeFirst().close();
        case "closeLast" -> tokens.removeLast().close();
        case "merge" ->
            tokens.add(WorkToken.mergeTokens(tokens.removeLast(), tokens.removeFirst()));
        default -> waits.add(tracker.awaitOpenTokens());
      }
    }
    assertThat(world.runUntil(waits.getLast()::isDone, Duration.ofSeconds(1)))
        .isEqualTo(isComplete);
  }
}
