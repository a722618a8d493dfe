package no.flette.bench.system;

import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A network link with the same rate in each direction. */
public record Link(double bytesPerSecond, Duration roundTrip) {
  public static final Link UNLIMITED = new Link(Double.POSITIVE_INFINITY, Duration.ZERO);

  private static final Pattern FORMAT = Pattern.compile("([1-9][0-9]{0,5})mbit,([0-9]{1,4})ms");

  /** Parses a rate and a round-trip time, such as {@code 20mbit,40ms}. */
  public static Link parseLink(String text) {
    Matcher matcher = FORMAT.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "expected a rate and a round-trip time such as 20mbit,40ms, found '%s'".formatted(text));
    }
    return new Link(
        Long.parseLong(matcher.group(1)) * 1e6 / Byte.SIZE,
        Duration.ofMillis(Long.parseLong(matcher.group(2))));
  }
}
