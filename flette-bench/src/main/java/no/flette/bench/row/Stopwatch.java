package no.flette.bench.row;

/** Measures elapsed time from its creation. */
public final class Stopwatch {
  private final long startNanos = System.nanoTime();

  public double getSeconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
