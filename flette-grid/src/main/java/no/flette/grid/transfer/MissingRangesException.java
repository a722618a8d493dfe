package no.flette.grid.transfer;

import java.io.IOException;

/** A server lacks ranges and found fewer than 3 shares of them on its peers. */
public final class MissingRangesException extends IOException {
  private static final long serialVersionUID = 1L;

  MissingRangesException(String message) {
    super(message);
  }
}
