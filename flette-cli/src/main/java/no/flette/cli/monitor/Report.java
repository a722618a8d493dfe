package no.flette.cli.monitor;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/** A node's metrics in the Prometheus text format, and the reasons why it is unhealthy. */
public final class Report {
  private final StringBuilder metrics = new StringBuilder();
  private final List<String> problems = new ArrayList<>();

  /** Adds a reason for being unhealthy. It may be public, so it must not contain a file name. */
  void addProblem(String problem) {
    problems.add(problem);
  }

  /** Adds a gauge or, if {@code name} ends in {@code _total}, a counter. */
  void addMetric(String name, String help, Number value) {
    addHeader(name, help);
    metrics.append("%s %s\n".formatted(name, value));
  }

  <T> void addFolderMetric(
      String name, String help, Map<String, T> statesByFolder, ToLongFunction<T> getValue) {
    addHeader(name, help);
    statesByFolder.forEach((folder, state) ->
        metrics.append(
            "%s{folder=\"%s\"} %s\n"
                .formatted(name, escapeLabel(folder), getValue.applyAsLong(state))));
  }

  List<String> getProblems() {
    return problems;
  }

  String formatMetrics() {
    return metrics.toString();
  }

  private void addHeader(String name, String help) {
    String type = name.endsWith("_total") ? "counter" : "gauge";
    metrics.append("# HELP %s %s\n# TYPE %s %s\n".formatted(name, help, name, type));
  }

  private static String escapeLabel(String value) {
    return value.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n");
  }
}
