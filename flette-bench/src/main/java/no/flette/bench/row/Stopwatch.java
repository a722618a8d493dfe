package no.flette.bench.row;

/** Measures elapsed time from its creation. */
final class Stopwatch {
  private final long startNanos = System.nanoTime();

  double getSeconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
