package no.flette.cli.home;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimesTest {
  private static final ZonedDateTime NOW =
      ZonedDateTime.parse("2027-01-07T15:00:00+01:00[Europe/Oslo]");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2027-01-07T10:15:00Z                | 2027-01-07T10:15:00Z
          2027-01-07T10:15:00.123456+02:00    | 2027-01-07T08:15:00.123456Z
          2027-01-07 10:15:00,5 -0130         | 2027-01-07T11:45:00.500Z
          2027-01-07  10:15                   | 2027-01-07T09:15:00Z
          2026-07-07t10:15                    | 2026-07-07T08:15:00Z
          2026-10-25 02:30+01:00              | 2026-10-25T01:30:00Z
          9:05                                | 2027-01-07T08:05:00Z
          Yesterday 17:00 UTC                 | 2027-01-06T17:00:00Z
          2h                                  | 2027-01-07T12:00:00Z
          90 minutes ago                      | 2027-01-07T12:30:00Z
          1799316900                          | 2027-01-07T10:15:00Z
          1799316900123                       | 2027-01-07T10:15:00.123Z
          now                                 | 2027-01-07T14:00:00Z
          """)
  void parsesATime(String text, Instant expected) {
    assertThat(Times.parseTime(text, NOW)).isEqualTo(expected);
    String formatted = Times.formatTime(expected.toEpochMilli(), NOW.getZone());
    assertThat(Times.parseTime(formatted, NOW).toEpochMilli()).isEqualTo(expected.toEpochMilli());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2027-01-06       | add a time of day
          2026-10-25 02:30 | append +02:00 or +01:00
          2026-03-29 02:30 | skipped
          2026-02-30 10:00 | FEBRUARY 30
          25:00            | HourOfDay
          16:00            | in the future
          07/01/2027 10:00 | use a form such as
          2 months ago     | use a form such as
          99999999d        | not a duration
          """)
  void namesTheCauseOfARefusal(String text, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Times.parseTime(text, NOW))
        .withMessageContaining(expectedMessage);
  }

  @Test
  void localTimeNeedsTheNameOfAZone(@TempDir Path directory) throws IOException {
    for (String zone : List.of("GMT+2", ":" + directory, "CET-1CEST,M3.5.0,M10.5.0/3")) {
      assertThatThrownBy(() -> Times.resolveLocalZone("2027-01-07 14:30", zone))
          .hasMessageContaining("TZ is '" + zone);
      assertThat(Times.resolveLocalZone("2027-01-07 14:30+01:00", zone))
          .isEqualTo(ZoneId.systemDefault());
      assertThat(Times.resolveLocalZone("2h ago", zone)).isEqualTo(ZoneId.systemDefault());
    }
    Path zoneFile =
        Files.createFile(
            Files.createDirectories(directory.resolve("zoneinfo/Europe")).resolve("Oslo"));
    Path link = Files.createSymbolicLink(directory.resolve("localtime"), zoneFile);
    for (String zone : List.of("Europe/Oslo", ":Europe/Oslo", ":" + link)) {
      assertThat(Times.resolveLocalZone("14:30", zone)).isEqualTo(ZoneId.of("Europe/Oslo"));
    }
  }
}
