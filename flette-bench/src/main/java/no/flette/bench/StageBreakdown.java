package no.flette.bench;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import no.flette.device.work.SaveTrace;

/**
 * Summarizes the stage traces that devices on one machine, with one monotonic clock, have logged.
 */
public final class StageBreakdown {
  private static final Pattern LINE = Pattern.compile(" stage ([A-Z]+) (\\d+) (.*)");

  private record Event(Path log, SaveTrace stage, long nanos, String file) {}

  private record Step(String source, SaveTrace stage, String file) {}

  private StageBreakdown() {}

  /** Returns, per stage, the percentiles of the time since the previous stage. */
  public static List<String> summarizeLogs(Path directory) throws IOException {
    Map<Step, Long> lastNanos = new HashMap<>();
    Map<SaveTrace, List<Long>> delays = new EnumMap<>(SaveTrace.class);
    List<SaveTrace> stages = List.of(SaveTrace.values());
    for (Event event : readEvents(directory)) {
      // A commit is the previous stage on every reader; the other stages stay on their device.
      String source = event.log().toString();
      lastNanos.put(
          new Step(event.stage() == SaveTrace.COMMITTED ? "" : source, event.stage(), event.file()),
          event.nanos());
      int index = stages.indexOf(event.stage());
      Long previous =
          index == 0
              ? null
              : event.stage() == SaveTrace.MERGED
                  ? lastNanos.get(new Step("", SaveTrace.COMMITTED, event.file()))
                  : lastNanos.remove(new Step(source, stages.get(index - 1), event.file()));
      if (previous != null) {
        delays.computeIfAbsent(event.stage(), _ -> new ArrayList<>()).add(event.nanos() - previous);
      }
    }
    List<String> lines = new ArrayList<>();
    delays.forEach((stage, nanos) -> {
      nanos.sort(null);
      lines.add(
          String.format(
              Locale.ROOT,
              "  %-9s p50_ms=%.1f p99_ms=%.1f count=%d",
              stage.name().toLowerCase(Locale.ROOT),
              nanos.get(nanos.size() / 2) / 1e6,
              nanos.get(nanos.size() * 99 / 100) / 1e6,
              nanos.size()));
    });
    return lines;
  }

  private static List<Event> readEvents(Path directory) throws IOException {
    List<Event> events = new ArrayList<>();
    try (Stream<Path> paths =
        Files.find(directory, 5, (path, _) -> path.getFileName().toString().endsWith(".log"))) {
      for (Path log : paths.toList()) {
        Set<String> populatedFiles = new HashSet<>();
        for (String line :
            new String(Files.readAllBytes(log), StandardCharsets.UTF_8).lines().toList()) {
          Matcher matcher = LINE.matcher(line);
          if (!matcher.find()) {
            continue;
          }
          Event event =
              new Event(
                  log,
                  SaveTrace.valueOf(matcher.group(1)),
                  Long.parseLong(matcher.group(2)),
                  matcher.group(3));
          // A file's first version belongs to the preparation of the run.
          if (populatedFiles.contains(event.file())) {
            events.add(event);
          } else if (event.stage() == SaveTrace.COMMITTED || event.stage() == SaveTrace.INSTALLED) {
            populatedFiles.add(event.file());
          }
        }
      }
    }
    events.sort(Comparator.comparingLong(Event::nanos));
    return events;
  }
}
