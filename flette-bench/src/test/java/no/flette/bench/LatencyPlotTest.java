package no.flette.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;

class LatencyPlotTest {
  @Test
  void drawsEachRunOnLogarithmicAxesWithOneLegendEntryPerLabel() {
    String run = "S1 flette: save_p99_ms=100 percentiles_ms=10,10,10,10,10,10,10,10,100,100 seed=1";

    String svg = LatencyPlot.renderSvg(List.of(run, "S3 flette: import_s=2", run));

    assertThat(svg.lines().filter(line -> line.startsWith("<polyline")))
        .hasSize(2)
        .allSatisfy(line -> assertThat(line).contains("'71,390 ", " 537,205 630,205'"));
    assertThat(svg).containsOnlyOnce("S1 flette").contains(">10 ms<", ">1 s<").doesNotContain("S3");
  }

  @Test
  void rejectsMissingOrIncompletePercentiles() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> LatencyPlot.renderSvg(List.of("S3 flette: import_s=2")))
        .withMessageContaining("percentiles_ms");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> LatencyPlot.renderSvg(List.of("S1 flette: percentiles_ms=1,2")))
        .withMessageContaining("found 1,2");
  }
}
