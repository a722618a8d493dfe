package no.flette.bench;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import no.flette.bench.row.SaveFigures;

/** Draws the percentiles in the harness's output lines as SVG, with one curve per run. */
final class LatencyPlot {
  private static final Pattern RUN_LINE =
      Pattern.compile("^([A-Za-z0-9 .,-]+): .*" + SaveFigures.PERCENTILES_NAME + "=([0-9.,]+)");
  private static final List<String> COLORS =
      List.of("#0072b2", "#e69f00", "#d55e00", "#009e73", "#cc79a7", "#56b4e9", "#000000");
  private static final List<Integer> LABELED_PERCENTILES = List.of(1, 50, 75, 90, 95, 98, 99, 100);
  private static final int WIDTH = 860;
  private static final int HEIGHT = 440;
  private static final int LEFT = 70;
  private static final int RIGHT = 630;
  private static final int TOP = 20;
  private static final int BOTTOM = 390;

  /** The percentile axis has two decades for the tail and this length for the maximum. */
  private static final double AXIS_DECADES = 2.4;

  private final StringBuilder svg = new StringBuilder();
  private final int minExponent;
  private final int maxExponent;

  private LatencyPlot(double minMillis, double maxMillis) {
    minExponent = (int) Math.floor(Math.log10(minMillis));
    maxExponent = (int) Math.floor(Math.log10(maxMillis)) + 1;
  }

  /**
   * Returns the SVG document. Runs with the same label, the text before the colon, share a color.
   *
   * @throws IllegalArgumentException if no line has percentiles, or one has invalid ones
   */
  static String renderSvg(List<String> lines) {
    Map<String, List<double[]>> runsByLabel = parseRuns(lines);
    var statistics =
        runsByLabel.values().stream()
            .flatMap(List::stream)
            .flatMapToDouble(Arrays::stream)
            .summaryStatistics();
    LatencyPlot plot = new LatencyPlot(statistics.getMin(), statistics.getMax());
    plot.appendElement(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif'"
            + " font-size='13'><rect width='100%%' height='100%%' fill='white'/>",
        WIDTH, HEIGHT);
    plot.drawAxes();
    int index = 0;
    for (Map.Entry<String, List<double[]>> entry : runsByLabel.entrySet()) {
      plot.drawRuns(index++, entry.getKey(), entry.getValue());
    }
    return plot.svg + "</svg>\n";
  }

  private static Map<String, List<double[]>> parseRuns(List<String> lines) {
    Map<String, List<double[]>> runsByLabel = new LinkedHashMap<>();
    for (String line : lines) {
      Matcher matcher = RUN_LINE.matcher(line);
      if (matcher.find()) {
        double[] millis =
            Arrays.stream(matcher.group(2).split(",")).mapToDouble(Double::parseDouble).toArray();
        if (millis.length != SaveFigures.PERCENTILES.size() || millis[0] <= 0) {
          throw new IllegalArgumentException(
              "expected %d positive latencies, found %s"
                  .formatted(SaveFigures.PERCENTILES.size(), matcher.group(2)));
        }
        runsByLabel.computeIfAbsent(matcher.group(1), _ -> new ArrayList<>()).add(millis);
      }
    }
    if (runsByLabel.isEmpty()) {
      throw new IllegalArgumentException("no line has " + SaveFigures.PERCENTILES_NAME);
    }
    return runsByLabel;
  }

  private void drawAxes() {
    for (int exponent = minExponent; exponent <= maxExponent; exponent++) {
      double millis = Math.pow(10, exponent);
      double y = computeY(millis);
      appendElement("<path d='M%d %.1fH%d' stroke='#ddd'/>", LEFT, y, RIGHT);
      String label =
          exponent < 0
              ? millis + " ms"
              : exponent < 3 ? Math.round(millis) + " ms" : Math.round(millis / 1000) + " s";
      drawText(LEFT - 8, y + 4, "end", label);
    }
    for (int percent : LABELED_PERCENTILES) {
      double x = computeX(percent);
      appendElement("<path d='M%.1f %dV%d' stroke='#ddd'/>", x, TOP, BOTTOM);
      drawText(x, BOTTOM + 18, "middle", percent == 100 ? "max" : "p" + percent);
    }
    drawText((LEFT + RIGHT) / 2.0, HEIGHT - 10, "middle", "Save latency by percentile");
  }

  private void drawRuns(int index, String label, List<double[]> runs) {
    String style =
        "fill='none' stroke-width='1.5' stroke='%s'".formatted(COLORS.get(index % COLORS.size()));
    for (double[] millis : runs) {
      StringJoiner points = new StringJoiner(" ");
      for (int i = 0; i < millis.length; i++) {
        points.add(
            Math.round(computeX(SaveFigures.PERCENTILES.get(i)))
                + ","
                + Math.round(computeY(millis[i])));
      }
      appendElement("<polyline points='%s' %s/>", points, style);
    }
    int y = TOP + 10 + 22 * index;
    appendElement("<path d='M%d %dh24' %s/>", RIGHT + 20, y, style);
    drawText(RIGHT + 50, y + 4, "start", label);
  }

  private void drawText(double x, double y, String anchor, String text) {
    appendElement("<text x='%.1f' y='%.1f' text-anchor='%s'>%s</text>", x, y, anchor, text);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not a dependency.
  private void appendElement(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }

  private static double computeX(int percent) {
    double decades = Math.min(AXIS_DECADES, -Math.log10(1 - percent / 100.0));
    return LEFT + (RIGHT - LEFT) * decades / AXIS_DECADES;
  }

  private double computeY(double millis) {
    return BOTTOM
        - (BOTTOM - TOP) * (Math.log10(millis) - minExponent) / (maxExponent - minExponent);
  }
}
