package no.flette.cli.home;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses and formats amounts of disk space. */
public final class Sizes {
  private static final Pattern SIZE =
      Pattern.compile("(\\d{1,6}(?:[.,]\\d{1,2})?)\\h*([kmgt])(?:i?b)?");

  private Sizes() {}

  /** Every unit is a power of 1,024, however it is spelled. */
  public static long parseBytes(String text) {
    Matcher matcher = SIZE.matcher(text.toLowerCase(Locale.ROOT));
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "expected a size in K, M, G or T, such as '50G', found '%s'".formatted(text));
    }
    long unitBytes = 1L << (10 * ("kmgt".indexOf(matcher.group(2)) + 1));
    return new BigDecimal(matcher.group(1).replace(',', '.'))
        .multiply(BigDecimal.valueOf(unitBytes))
        .longValue();
  }

  public static String formatBytes(long bytes) {
    if (bytes < 1L << 20) {
      return bytes < 1L << 10
          ? bytes + " B"
          : String.format(Locale.ROOT, "%.1f KiB", bytes / (double) (1 << 10));
    }
    return bytes < 1L << 30
        ? String.format(Locale.ROOT, "%.1f MiB", bytes / (double) (1 << 20))
        : String.format(Locale.ROOT, "%.1f GiB", bytes / (double) (1 << 30));
  }
}
