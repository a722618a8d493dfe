package no.flette.platform;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletionException;

/** Helpers for future chains. */
public final class Futures {
  private Futures() {}

  /**
   * Returns the I/O failure inside {@code error}.
   *
   * @throws IllegalStateException if the cause is not an I/O failure, and therefore a defect
   */
  public static IOException requireIoException(Throwable error) {
    Throwable cause = error;
    while ((cause instanceof CompletionException || cause instanceof UncheckedIOException)
        && cause.getCause() != null) {
      cause = cause.getCause();
    }
    if (cause instanceof IOException ioException) {
      return ioException;
    }
    throw new IllegalStateException("unexpected failure in an asynchronous operation", cause);
  }
}
