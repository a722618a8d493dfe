package no.flette.grid.coding;

import java.io.IOException;

/** Three shares did not decode to the referenced chunk. Another combination of shares may. */
public final class CorruptChunkException extends IOException {
  private static final long serialVersionUID = 1;

  CorruptChunkException(String message) {
    super(message);
  }

  CorruptChunkException(String message, Throwable cause) {
    super(message, cause);
  }
}
