package no.flette.bench.scale;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** An activity of a round, on a thread of its own. */
interface Task {
  void run() throws IOException, InterruptedException;

  /**
   * Runs all {@code tasks} to their end, so that one failure does not change the others' load, and
   * returns the failures.
   */
  static List<String> runConcurrently(List<Task> tasks) throws InterruptedException {
    List<String> failures = new ArrayList<>();
    List<Future<Boolean>> results = new ArrayList<>();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Task task : tasks) {
        results.add(
            executor.submit(() -> {
              task.run();
              return true;
            }));
      }
    }
    for (Future<Boolean> result : results) {
      try {
        result.get();
      } catch (ExecutionException error) {
        failures.add(String.valueOf(error.getCause()));
      }
    }
    return failures;
  }
}
