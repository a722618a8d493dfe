package no.flette.cli.home;

import java.io.IOException;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The text forms of a past point in time. */
public final class Times {
  private static final Pattern RELATIVE =
      Pattern.compile(
          "-?([0-9]{1,8}) ?(s|secs?|seconds?|m|mins?|minutes?|h|hrs?|hours?|d|days?)(?: ago)?");
  private static final Pattern ABSOLUTE =
      Pattern.compile(
          "(?:(?<date>[0-9]{4}-[0-9]{2}-[0-9]{2}|today|yesterday)[t ])?"
              + "(?<time>[0-9]{1,2}:[0-9]{2}(?::[0-9]{2}(?:[.,][0-9]{1,9})?)?)"
              + " ?(?<zone>z|utc|[+-][0-9]{2}(?::?[0-9]{2})?)?");
  private static final Pattern DATE = Pattern.compile("[0-9]{4}-[0-9]{2}-[0-9]{2}|today|yesterday");
  private static final DateTimeFormatter TIME_OF_DAY =
      new DateTimeFormatterBuilder()
          .appendPattern("H:mm[:ss]")
          .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);
  private static final DateTimeFormatter OUTPUT_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSXXX", Locale.ROOT);

  /** A time from another device's clock may be this far ahead. */
  private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(5);

  private Times() {}

  /** Returns a form that {@link #parseTime} maps back to exactly {@code timeMillis}. */
  public static String formatTime(long timeMillis, ZoneId zone) {
    return OUTPUT_FORMAT.format(Instant.ofEpochMilli(timeMillis).atZone(zone));
  }

  /**
   * Parses an ISO 8601 time, a time of day, an age such as {@code 2h ago}, or a Unix time. A time
   * without a zone is in the zone of {@code now}.
   *
   * @throws IllegalArgumentException if {@code text} is malformed, ambiguous or in the future
   */
  public static Instant parseTime(String text, ZonedDateTime now) {
    Durations.checkUnit(text);
    String normalized = normalizeText(text);
    Instant time;
    try {
      time = parseNormalized(normalized, now);
    } catch (DateTimeException error) {
      throw new IllegalArgumentException(
          "'%s' is not a valid time: %s".formatted(text, error.getMessage()), error);
    }
    if (time.isAfter(now.toInstant().plus(MAX_CLOCK_SKEW))) {
      throw new IllegalArgumentException(
          "'%s' is in the future: %s"
              .formatted(text, formatTime(time.toEpochMilli(), now.getZone())));
    }
    return time;
  }

  /**
   * Returns the zone in which to parse {@code text}. Java reads a path or a POSIX rule in {@code
   * TZ} with the opposite sign, or without daylight saving time.
   *
   * @param zoneVariable the value of {@code TZ}, if that is set
   * @throws IllegalArgumentException if {@code text} is a local time, and that value names no zone
   */
  public static ZoneId resolveLocalZone(String text, @Nullable String zoneVariable) {
    Matcher absolute = ABSOLUTE.matcher(normalizeText(text));
    if (zoneVariable == null || !absolute.matches() || absolute.group("zone") != null) {
      return ZoneId.systemDefault();
    }
    String name = zoneVariable.replaceFirst("^:", "");
    if (name.startsWith("/")) {
      try {
        name = Path.of(name).toRealPath().toString().replaceFirst(".*/zoneinfo/", "");
      } catch (IOException error) {
        throw new IllegalArgumentException(
            "TZ is '%s', which is unreadable".formatted(zoneVariable), error);
      }
    }
    if (!ZoneId.getAvailableZoneIds().contains(name)) {
      throw new IllegalArgumentException(
          "TZ is '%s', which is no zone name such as Europe/Oslo; change it, or append an offset such as +01:00 to '%s'"
              .formatted(zoneVariable, text));
    }
    return ZoneId.of(name);
  }

  private static String normalizeText(String text) {
    return text.strip().toLowerCase(Locale.ROOT).replaceAll("\\s+", " ");
  }

  private static Instant parseNormalized(String text, ZonedDateTime now) {
    Matcher relative = RELATIVE.matcher(text);
    if (relative.matches()) {
      return now.toInstant()
          .minus(Durations.parseDuration(relative.group(1) + relative.group(2).charAt(0)));
    }
    Matcher absolute = ABSOLUTE.matcher(text);
    if (absolute.matches()) {
      return parseAbsolute(absolute, now);
    }
    if (text.matches("@?[0-9]{10}([0-9]{3})?")) {
      String digits = text.replace("@", "");
      return Instant.ofEpochMilli(Long.parseLong(digits.length() == 10 ? digits + "000" : digits));
    }
    if (text.equals("now")) {
      return now.toInstant();
    }
    throw new DateTimeException(
        DATE.matcher(text).matches()
            ? "a whole day is ambiguous; add a time of day, as in '%s 17:00'".formatted(text)
            : "use a form such as '2027-01-07 14:30', '2027-01-07T13:30:00Z', '14:30' or '2h ago'");
  }

  private static Instant parseAbsolute(Matcher matcher, ZonedDateTime now) {
    ZoneId zone =
        switch (matcher.group("zone")) {
          case null -> now.getZone();
          case "z", "utc" -> ZoneOffset.UTC;
          case String offset -> ZoneOffset.of(offset);
        };
    LocalDate today = now.withZoneSameInstant(zone).toLocalDate();
    LocalDate date =
        switch (matcher.group("date")) {
          case null -> today;
          case "today" -> today;
          case "yesterday" -> today.minusDays(1);
          case String isoDate -> LocalDate.parse(isoDate);
        };
    LocalDateTime local =
        date.atTime(LocalTime.parse(matcher.group("time").replace(',', '.'), TIME_OF_DAY));
    List<ZoneOffset> offsets = zone.getRules().getValidOffsets(local);
    if (offsets.size() != 1) {
      throw new DateTimeException(
          offsets.isEmpty()
              ? "the clocks in %s skipped it".formatted(zone)
              : "it occurred twice in %s; append %s or %s"
                  .formatted(zone, offsets.getFirst(), offsets.getLast()));
    }
    return local.toInstant(offsets.getFirst());
  }
}
