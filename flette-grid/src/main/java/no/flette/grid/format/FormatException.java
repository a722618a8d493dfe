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

  public static void checkVersion(String formatName, long version, long expectedVersion)
      throws FormatException {
    if (version != expectedVersion) {
      throw new FormatException(
          "%s has format version %d, but this release reads version %d"
              .formatted(formatName, version, expectedVersion));
    }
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
