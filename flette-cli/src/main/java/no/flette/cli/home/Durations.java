package no.flette.cli.home;

import java.time.Duration;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The text form of durations in options and configuration files, such as {@code 30d}. */
public final class Durations {
  private static final Pattern DURATION = Pattern.compile("([1-9][0-9]{0,7}) ?([smhd])");
  private static final Pattern AMBIGUOUS_UNIT = Pattern.compile("[0-9]\\s*M\\b");
  private static final Duration MAX_DURATION = Duration.ofDays(36_500);
  private static final Pattern YEARS = Pattern.compile("([1-9][0-9]?|100) ?[yY]");
  private static final String UNITS = "dhms";
  private static final long[] UNIT_SECONDS = {86_400, 3_600, 60, 1};

  private Durations() {}

  /**
   * Parses a positive whole number followed by a unit.
   *
   * @throws IllegalArgumentException if {@code text} has another form or exceeds 100 years
   */
  public static Duration parseDuration(String text) {
    Matcher matcher = DURATION.matcher(text.toLowerCase(Locale.ROOT));
    if (matcher.matches()) {
      checkUnit(text);
      long unitSeconds = UNIT_SECONDS[UNITS.indexOf(matcher.group(2))];
      Duration duration = Duration.ofSeconds(Long.parseLong(matcher.group(1)) * unitSeconds);
      if (duration.compareTo(MAX_DURATION) <= 0) {
        return duration;
      }
    }
    throw new IllegalArgumentException(
        "'%s' is not a duration from 1s to %s; use a whole number and s, m, h or d"
            .formatted(text, formatDuration(MAX_DURATION)));
  }

  /** Also accepts years, such as {@code 10y}, which are never shorter than calendar years. */
  public static Duration parseDurationOrYears(String text) {
    Matcher years = YEARS.matcher(text);
    if (years.matches()) {
      int yearCount = Integer.parseInt(years.group(1));
      return Duration.ofDays(365L * yearCount + Math.ceilDiv(yearCount, 4));
    }
    if (!DURATION.matcher(text.toLowerCase(Locale.ROOT)).matches()) {
      throw new IllegalArgumentException(
          "'%s' is not a duration from 1s to 100y; use a whole number and s, m, h, d or y"
              .formatted(text));
    }
    return parseDuration(text);
  }

  /** Refuses the unit {@code M}, which other tools read as months. */
  static void checkUnit(String text) {
    if (AMBIGUOUS_UNIT.matcher(text).find()) {
      throw new IllegalArgumentException(
          "'%s' is ambiguous; use m for minutes, or days such as 30d for a month".formatted(text));
    }
  }

  /** Formats whole seconds in the largest unit that divides them. */
  public static String formatDuration(Duration duration) {
    int index = 0;
    while (duration.toSeconds() % UNIT_SECONDS[index] != 0) {
      index++;
    }
    return duration.toSeconds() / UNIT_SECONDS[index] + UNITS.substring(index, index + 1);
  }
}
