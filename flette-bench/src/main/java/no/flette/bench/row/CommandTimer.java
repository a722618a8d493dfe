package no.flette.bench.row;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import no.flette.testkit.process.CommandResult;

/** Times commands from the start of their process to its exit. */
final class CommandTimer {
  static final int REPETITION_COUNT = 5;

  interface Command {
    CommandResult run() throws IOException;
  }

  private CommandTimer() {}

  static double measureMedianMillis(Command command, Predicate<String> isExpectedOutput)
      throws IOException {
    List<Double> millis = new ArrayList<>();
    for (int repetition = 0; repetition < REPETITION_COUNT; repetition++) {
      millis.add(1000 * measureSeconds(command, isExpectedOutput));
    }
    return Figures.computePercentile(millis, 50);
  }

  /** Fails unless {@code command} succeeds with the expected output. */
  static double measureSeconds(Command command, Predicate<String> isExpectedOutput)
      throws IOException {
    Stopwatch stopwatch = new Stopwatch();
    String output = command.run().requireSuccess();
    double seconds = stopwatch.getSeconds();
    if (!isExpectedOutput.test(output)) {
      throw new IOException("unexpected output: " + output.lines().limit(40).toList());
    }
    return seconds;
  }
}
