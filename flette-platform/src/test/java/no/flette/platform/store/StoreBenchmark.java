package no.flette.platform.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;

/**
 * Measures {@link SqliteStore} with 37-byte keys and 100-byte values. Arguments: an empty scratch
 * directory, the row count, and {@code device} or {@code server}.
 */
final class StoreBenchmark {
  private static final int ROWS_PER_COMMIT = 100;
  private static final byte[] VALUE = new byte[100];

  private StoreBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    int rowCount = Integer.parseInt(arguments[1]);
    var random = new Random(1);
    long startNanos = System.nanoTime();
    Path directory = Path.of(arguments[0]);
    KeyValueStore.Factory factory =
        arguments[2].equals("device")
            ? SqliteStore.createCompactingFactory(directory)
            : SqliteStore.createFactory(directory);
    try (KeyValueStore store = factory.openStore("index")) {
      System.out.printf("open: %.0f ms%n", (System.nanoTime() - startNanos) / 1e6);
      measureRate(store, "ordered put", rowCount, index -> store.putValue(encodeKey(index), VALUE));
      measureRate(
          store,
          "ordered get",
          rowCount,
          i -> Objects.requireNonNull(store.getValue(encodeKey(i))));
      measureRate(
          store,
          "random get",
          rowCount / 4,
          _ -> Objects.requireNonNull(store.getValue(encodeKey(random.nextInt(rowCount)))));
      measureRate(
          store,
          "scan of 100 rows",
          rowCount / 100,
          index -> store.scanRows(encodeKey(index * 100), new byte[] {-1}, 100).getLast());
      measureRate(
          store,
          "random put",
          rowCount / 4,
          _ -> store.putValue(encodeKey(random.nextInt(rowCount)), createValue(random)));
    }
  }

  private static void measureRate(
      KeyValueStore store, String label, int operationCount, IntConsumer operation) {
    long[] commitNanos = new long[operationCount / ROWS_PER_COMMIT];
    long startNanos = System.nanoTime();
    for (int commit = 0; commit < commitNanos.length; commit++) {
      for (int row = 0; row < ROWS_PER_COMMIT; row++) {
        operation.accept(commit * ROWS_PER_COMMIT + row);
      }
      long commitStartNanos = System.nanoTime();
      store.commitWrites();
      LockSupport.parkNanos(store.getBackpressure().toNanos());
      commitNanos[commit] = System.nanoTime() - commitStartNanos;
    }
    Arrays.sort(commitNanos);
    System.out.printf(
        "%-16s %8.0f/s, commit p50 %.3f ms, p99 %.3f ms, max %.1f ms%n",
        label,
        operationCount * 1e9 / (System.nanoTime() - startNanos),
        commitNanos[commitNanos.length / 2] / 1e6,
        commitNanos[commitNanos.length * 99 / 100] / 1e6,
        commitNanos[commitNanos.length - 1] / 1e6);
  }

  /** SQLite does not write a page whose content is unchanged. */
  private static byte[] createValue(Random random) {
    byte[] value = new byte[VALUE.length];
    random.nextBytes(value);
    return value;
  }

  private static byte[] encodeKey(int index) {
    return ("projects/drawings/plan-" + (1_000_000_000 + index) + ".dwg").getBytes(UTF_8);
  }
}
