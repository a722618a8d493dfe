package no.flette.grid.coding;

import java.io.IOException;

/** Data is under a key epoch that the reader does not have. That is no evidence of damage. */
public final class MissingKeyException extends IOException {
  private static final long serialVersionUID = 1;

  public MissingKeyException(String message) {
    super(message);
  }
}
