package no.flette.cli.command;

import java.io.IOException;
import java.time.Instant;
import java.util.Map;
import no.flette.device.history.HistoryApi.HistoryTime;
import org.jspecify.annotations.Nullable;

/** A time in the history, as a user has typed it. An age counts from the servers' time. */
final class HistoryTimeOption {
  private final HomeCommand command;
  private final String optionName;
  private final String text;
  private @Nullable Long timeMillis;

  /** Reports a malformed {@code text} as a usage error, which needs no daemon. */
  HistoryTimeOption(HomeCommand command, String optionName, String text) {
    this.command = command;
    this.optionName = optionName;
    this.text = text;
    parseMillis(Instant.now());
  }

  /** Asks the servers of {@code folder} for their time. Later calls return the same result. */
  long resolveMillis(String folder) throws IOException {
    if (timeMillis == null) {
      HistoryTime now =
          command
              .createDeviceClient()
              .sendRequest("GET", "history/time", Map.of("folder", folder), HistoryTime.class);
      timeMillis = parseMillis(Instant.ofEpochMilli(now.timeMillis()));
    }
    return timeMillis;
  }

  private long parseMillis(Instant now) {
    return command.parseTimeMillis(optionName, text, now);
  }
}
