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
import org.jspecify.annotations.Nullable;

/**
 * Summarizes the stage traces that devices on one machine, with one monotonic clock, have logged.
 */
public final class StageBreakdown {
  private static final Pattern LINE = Pattern.compile(" stage ([A-Z]+) (\\d+) (.*)");

  private static final int SLOWEST_SAVE_COUNT = 10;

  private record Event(Path log, SaveTrace stage, long nanos, String file) {
    String getDevice() {
      return log.toString().replaceFirst(".*\\b(d\\d+)\\b.*", "$1");
    }
  }

  private record Step(String source, SaveTrace stage, String file) {}

  /** An event, and those of the same save that led to it. */
  private record Trace(Event event, @Nullable Trace previous) {
    Event getFirstEvent() {
      return previous == null ? event : previous.getFirstEvent();
    }

    long getTotalNanos() {
      return event.nanos() - getFirstEvent().nanos();
    }

    /** Lists the stages that took at least {@code minNanos}. */
    String formatStages(long minNanos) {
      if (previous == null) {
        return "";
      }
      long nanos = event.nanos() - previous.event.nanos();
      String name = event.stage().name().toLowerCase(Locale.ROOT);
      return previous.formatStages(minNanos)
          + (nanos < minNanos ? "" : " " + name + "=" + nanos / 1_000_000);
    }

    String formatLine() {
      return "  slowest %d ms, %s to %s:%s"
          .formatted(
              getTotalNanos() / 1_000_000,
              getFirstEvent().getDevice(),
              event.getDevice(),
              formatStages(getTotalNanos() / 12));
    }
  }

  private StageBreakdown() {}

  /**
   * Returns, per stage, the percentiles of the time since the previous stage, and then the longest
   * stages of the slowest saves.
   */
  public static List<String> summarizeLogs(Path directory) throws IOException {
    Map<Step, Trace> tracesByStep = new HashMap<>();
    Map<Event, Trace> slowestByFirstEvent = new HashMap<>();
    Map<SaveTrace, List<Long>> delays = new EnumMap<>(SaveTrace.class);
    List<SaveTrace> stages = List.of(SaveTrace.values());
    for (Event event : readEvents(directory)) {
      // A commit is the previous stage on every reader; the other stages stay on their device.
      String source = event.log().toString();
      int index = stages.indexOf(event.stage());
      Trace previous =
          index == 0
              ? null
              : event.stage() == SaveTrace.MERGED
                  ? tracesByStep.get(new Step("", SaveTrace.COMMITTED, event.file()))
                  : tracesByStep.remove(new Step(source, stages.get(index - 1), event.file()));
      Trace trace = new Trace(event, previous);
      tracesByStep.put(
          new Step(event.stage() == SaveTrace.COMMITTED ? "" : source, event.stage(), event.file()),
          trace);
      if (previous != null) {
        delays
            .computeIfAbsent(event.stage(), _ -> new ArrayList<>())
            .add(event.nanos() - previous.event.nanos());
      }
      if (event.stage() == SaveTrace.INSTALLED) {
        slowestByFirstEvent.put(trace.getFirstEvent(), trace);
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
    slowestByFirstEvent.values().stream()
        .sorted(Comparator.comparingLong(Trace::getTotalNanos).reversed())
        .limit(SLOWEST_SAVE_COUNT)
        .forEach(trace -> lines.add(trace.formatLine()));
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
