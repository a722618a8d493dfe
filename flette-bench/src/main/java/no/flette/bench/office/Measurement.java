package no.flette.bench.office;

import no.flette.bench.row.Figures;

/**
 * One figure of one run. Lower is better.
 *
 * @param label the row, the workload and the unit of {@code value}
 * @param linkRatio {@code value} over the link time, or NaN if it has none
 * @param sentRatio the bytes that the writer sent over the content's size, or NaN
 */
record Measurement(
    String label, double value, double linkRatio, double sentRatio, Figures details) {
  Measurement(String label, double value) {
    this(label, value, new Figures());
  }

  Measurement(String label, double value, Figures details) {
    this(label, value, Double.NaN, Double.NaN, details);
  }

  @Override
  public String toString() {
    Figures figures = new Figures().addFigure(label, value);
    if (!Double.isNaN(linkRatio)) {
      figures.addFigure("link_ratio", linkRatio);
    }
    if (!Double.isNaN(sentRatio)) {
      figures.addFigure("sent_ratio", sentRatio);
    }
    return (figures + " " + details).strip();
  }
}
