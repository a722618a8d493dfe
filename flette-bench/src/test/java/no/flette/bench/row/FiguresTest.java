package no.flette.bench.row;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FiguresTest {
  @Test
  void computesNearestRankPercentiles() {
    List<Double> values =
        IntStream.rangeClosed(1, 200).asDoubleStream().boxed().toList().reversed();
    assertThat(Figures.computePercentile(values, 50)).isEqualTo(100);
    assertThat(Figures.computePercentile(values, 99)).isEqualTo(198);
    assertThat(Figures.computePercentile(List.of(7.0), 99)).isEqualTo(7);
  }

  @Test
  void comparesOnlyKeyFigures() {
    Figures fast = new Figures().addKeyFigure("import_s", 2.004).addFigure("file_count", 50_000);
    Figures slow = new Figures().addKeyFigure("import_s", 80.16).addFigure("file_count", 50_000);
    assertThat(fast).hasToString("import_s=2 file_count=50000");
    assertThat(slow.formatRatios(fast)).isEqualTo("import_s 40x");
    assertThat(Figures.summarizeRuns(List.of(slow, fast))).isEqualTo("import_s=41.1 (2-80.2)");
  }
}
