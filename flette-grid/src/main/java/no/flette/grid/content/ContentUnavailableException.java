package no.flette.grid.content;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Fewer than 3 servers returned an intact share. The read may succeed after a reconnect. */
public final class ContentUnavailableException extends IOException {
  private static final long serialVersionUID = 1;

  public ContentUnavailableException(String message, @Nullable IOException cause) {
    super(message, cause);
  }
}
