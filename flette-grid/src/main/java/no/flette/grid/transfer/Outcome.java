package no.flette.grid.transfer;

import java.io.IOException;

/** The result of one item of a batch that runs on a worker, so that its failure fails no other. */
public sealed interface Outcome<T> {
  record Success<T>(T value) implements Outcome<T> {}

  record Failure<T>(IOException error) implements Outcome<T> {}

  /** Work that can fail with an I/O error. */
  interface Work<T> {
    T run() throws IOException;
  }

  static <T> Outcome<T> capture(Work<T> work) {
    try {
      return new Success<>(work.run());
    } catch (IOException e) {
      return new Failure<>(e);
    }
  }
}
