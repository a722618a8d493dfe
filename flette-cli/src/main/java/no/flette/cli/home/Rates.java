package no.flette.cli.home;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses bandwidth limits. */
final class Rates {
  /** Below this, heartbeats would time out behind a transfer. */
  private static final long MIN_BYTES_PER_SECOND = 32_000;

  private static final Pattern RATE =
      Pattern.compile("(\\d{1,6}(?:[.,]\\d{1,2})?)\\h*([kmg])bit(?:/s)?");

  private Rates() {}

  /** Returns bytes per second. Only bit units are accepted, since "MB" and "Mb" differ by case. */
  static long parseBytesPerSecond(String text) {
    Matcher matcher = RATE.matcher(text.toLowerCase(Locale.ROOT));
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "expected a rate in kbit/s, Mbit/s or Gbit/s, such as '20 Mbit/s', found '%s'"
              .formatted(text));
    }
    int exponent = 3 * ("kmg".indexOf(matcher.group(2)) + 1);
    long rate =
        new BigDecimal(matcher.group(1).replace(',', '.')).scaleByPowerOfTen(exponent).longValue()
            / Byte.SIZE;
    if (rate < MIN_BYTES_PER_SECOND) {
      throw new IllegalArgumentException(
          "'%s' is below the minimum of %d kbit/s"
              .formatted(text, MIN_BYTES_PER_SECOND * Byte.SIZE / 1000));
    }
    return rate;
  }
}
