package no.flette.grid.format;

import java.io.IOException;

/** Bytes from a peer or a disk that are malformed, exceed a limit or have an unknown version. */
public final class FormatException extends IOException {
  private static final long serialVersionUID = 1;

  public FormatException(String message) {
    super(message);
  }

  public FormatException(String message, Throwable cause) {
    super(message, cause);
  }

  /** Returns {@code value} if it is from {@code min} to {@code max}, inclusive. */
  public static long checkRange(String fieldName, long value, long min, long max)
      throws FormatException {
    if (value < min || value > max) {
      throw new FormatException(
          fieldName + " is " + value + "; expected " + (min == max ? min : min + " to " + max));
    }
    return value;
  }
}
