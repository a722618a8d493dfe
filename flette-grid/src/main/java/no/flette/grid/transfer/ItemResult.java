package no.flette.grid.transfer;

import java.io.IOException;

/** The result of one item of a batch that runs on a worker, so that its failure fails no other. */
public sealed interface ItemResult<T> {
  record Success<T>(T value) implements ItemResult<T> {}

  record Failure<T>(IOException error) implements ItemResult<T> {}

  /** Work that can fail with an I/O error. */
  interface Work<T> {
    T run() throws IOException;
  }

  static <T> ItemResult<T> captureResult(Work<T> work) {
    try {
      return new Success<>(work.run());
    } catch (IOException e) {
      return new Failure<>(e);
    }
  }
}
