package no.flette.grid.client;

import java.io.IOException;

/** A server lacks ranges and found fewer than 3 shares of them on its peers. */
final class MissingRangesException extends IOException {
  private static final long serialVersionUID = 1L;

  MissingRangesException(String message) {
    super(message);
  }
}
