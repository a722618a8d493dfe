package no.flette.bench.row;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/** The named results of one run, in print order. A name ends with its unit. */
public final class Figures {
  private static final MathContext PRECISION = new MathContext(3);

  private final Map<String, Double> valuesByName = new LinkedHashMap<>();
  private final Map<String, List<Double>> seriesByName = new LinkedHashMap<>();
  private final Set<String> keyNames = new LinkedHashSet<>();

  /** Returns the nearest-rank percentile of {@code values}, for a {@code percent} in (0, 100]. */
  public static double computePercentile(List<Double> values, int percent) {
    return values.stream().sorted().toList().get(Math.ceilDiv(values.size() * percent, 100) - 1);
  }

  public static double computeMedian(List<Double> values) {
    List<Double> sorted = values.stream().sorted().toList();
    return (sorted.get((sorted.size() - 1) / 2) + sorted.get(sorted.size() / 2)) / 2;
  }

  /** Returns the median and the range of each key figure. */
  public static String summarizeRuns(List<Figures> runs) {
    return runs.getFirst().keyNames.stream()
        .map(name -> {
          List<Double> values = runs.stream().map(run -> run.getValue(name)).sorted().toList();
          return "%s=%s (%s-%s)"
              .formatted(
                  name,
                  formatValue(computeMedian(values)),
                  formatValue(values.getFirst()),
                  formatValue(values.getLast()));
        })
        .collect(Collectors.joining(" "));
  }

  /** Adds a figure that is compared between systems and runs. */
  Figures addKeyFigure(String name, double value) {
    keyNames.add(name);
    return addFigure(name, value);
  }

  public Figures addFigure(String name, double value) {
    valuesByName.put(name, value);
    return this;
  }

  public void addAll(Figures other) {
    valuesByName.putAll(other.valuesByName);
    seriesByName.putAll(other.seriesByName);
    keyNames.addAll(other.keyNames);
  }

  public Figures addSeries(String name, List<Double> values) {
    seriesByName.put(name, values);
    return this;
  }

  public double getValue(String name) {
    return Objects.requireNonNull(valuesByName.get(name), name);
  }

  /** Returns the ratio of each key figure to that of {@code divisor}, unless that is zero. */
  public String formatRatios(Figures divisor) {
    return keyNames.stream()
        .filter(name -> divisor.getValue(name) > 0)
        .map(name -> "%s %sx".formatted(name, formatValue(getValue(name) / divisor.getValue(name))))
        .collect(Collectors.joining(", "));
  }

  @Override
  public String toString() {
    StringJoiner text = new StringJoiner(" ");
    valuesByName.forEach((name, value) -> text.add(name + "=" + formatValue(value)));
    seriesByName.forEach((name, values) -> text.add(name + "=" + formatSeries(values)));
    return text.toString();
  }

  private static String formatSeries(List<Double> values) {
    return values.stream().map(Figures::formatValue).collect(Collectors.joining(","));
  }

  /** Rounds to three significant digits, but never rounds the integer part. */
  public static String formatValue(double value) {
    return value >= 100
        ? Long.toString(Math.round(value))
        : BigDecimal.valueOf(value).round(PRECISION).stripTrailingZeros().toPlainString();
  }
}
