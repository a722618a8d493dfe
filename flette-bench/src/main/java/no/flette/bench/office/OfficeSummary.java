package no.flette.bench.office;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.ToDoubleFunction;
import no.flette.bench.row.Figures;

/** Collects the measurements of all runs, and formats them as one short table. */
final class OfficeSummary {
  static final int MAX_CHARACTERS = 1800;

  private record Cell(String label, String system) {}

  private final List<String> systems;
  private final Set<String> peers;
  private final int runCount;
  private final Map<Cell, List<Measurement>> runsByCell = new LinkedHashMap<>();

  /** The ratios describe the first of {@code systems}, which include {@code peers}. */
  OfficeSummary(List<String> systems, Set<String> peers, int runCount) {
    this.systems = systems;
    this.peers = peers;
    this.runCount = runCount;
  }

  void addMeasurement(String system, Measurement measurement) {
    runsByCell
        .computeIfAbsent(new Cell(measurement.label(), system), _ -> new ArrayList<>())
        .add(measurement);
  }

  /** Leaves out the worst runs if the table would otherwise exceed {@link #MAX_CHARACTERS}. */
  String formatTable(String title) {
    String table = formatTable(title, runCount > 1);
    return table.length() < MAX_CHARACTERS ? table : formatTable(title, false);
  }

  private String formatTable(String title, boolean showsWorst) {
    StringJoiner table = new StringJoiner("\n").add(title);
    table.add(
        "median%s: %s | /link peer/ sent"
            .formatted(showsWorst ? "(worst)" : "", String.join(" ", systems)));
    runsByCell.keySet().stream()
        .map(Cell::label)
        .distinct()
        .sorted(Comparator.comparing(label -> label.substring(0, label.indexOf(' '))))
        .forEach(label -> table.add(formatLine(label, showsWorst)));
    return table.toString();
  }

  private String formatLine(String label, boolean showsWorst) {
    StringJoiner line = new StringJoiner(" ").add(label);
    for (String system : systems) {
      List<Double> values = listValues(new Cell(label, system), Measurement::value);
      boolean hasWorst = showsWorst && !values.isEmpty();
      line.add(
          formatMedian(values)
              + (hasWorst ? "(" + Figures.formatValue(Collections.max(values)) + ")" : ""));
    }
    Cell first = new Cell(label, systems.getFirst());
    return line.add("|")
        .add(formatMedian(listValues(first, Measurement::linkRatio)))
        .add(formatPeerRatio(first))
        .add(formatMedian(listValues(first, Measurement::sentRatio)))
        .toString();
  }

  /** Divides the best peer's median by that of {@code cell}. */
  private String formatPeerRatio(Cell cell) {
    List<Double> ownValues = listValues(cell, Measurement::value);
    return peers.stream()
        .map(peer -> listValues(new Cell(cell.label(), peer), Measurement::value))
        .filter(values -> !values.isEmpty() && !ownValues.isEmpty())
        .map(values -> Figures.computeMedian(values) / Figures.computeMedian(ownValues))
        .min(Comparator.naturalOrder())
        .map(Figures::formatValue)
        .orElse("-");
  }

  /** Returns nothing unless every run has the value: the valid runs alone would hide the others. */
  private List<Double> listValues(Cell cell, ToDoubleFunction<Measurement> getter) {
    List<Double> values =
        runsByCell.getOrDefault(cell, List.of()).stream()
            .map(getter::applyAsDouble)
            .filter(Double::isFinite)
            .toList();
    return values.size() == runCount ? values : List.of();
  }

  private static String formatMedian(List<Double> values) {
    return values.isEmpty() ? "-" : Figures.formatValue(Figures.computeMedian(values));
  }
}
