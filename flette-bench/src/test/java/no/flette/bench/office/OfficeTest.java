package no.flette.bench.office;

import static no.flette.bench.office.OfficeRow.R1;
import static no.flette.bench.office.OfficeRow.R1F;
import static no.flette.bench.office.OfficeRow.R2;
import static no.flette.bench.office.OfficeRow.R4;
import static no.flette.bench.office.OfficeRow.R5;
import static no.flette.bench.office.OfficeRow.R6;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import no.flette.bench.row.Figures;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class OfficeTest {
  private final OfficeSummary summary =
      new OfficeSummary(List.of("flette", "slow", "fast"), Set.of("slow", "fast"), 3);

  @Test
  void groupsRowsByLayoutAndRunsTheColdRowFirst() {
    assertThat(OfficeRow.groupRows(List.of(R6, R4, R1F, R1, R5, R2)).values())
        .containsExactly(List.of(R2, R1), List.of(R1F), List.of(R5, R6));
  }

  @Test
  void fullImportHasAbout2GigabytesOfDrawings() {
    Collection<Integer> sizes = OfficeFiles.drawDrawingSizes(50_000, 100_000_000, 1).values();

    assertThat(sizes).hasSize(1500).allMatch(size -> size <= 100_000_000);
    assertThat(sizes.stream().sorted().toList().get(750)).isBetween(180_000, 270_000);
    assertThat(sizes.stream().mapToDouble(size -> size).sum()).isBetween(1.6e9, 2.7e9);
  }

  @Test
  void summaryComparesWithTheBestPeer() {
    addRuns("flette", "R3 20MB_s", 2, 9, 1);
    addRuns("slow", "R3 20MB_s", 30, 30, 30);
    addRuns("fast", "R3 20MB_s", 8, 8, 10);

    assertThat(summary.formatTable("")).endsWith("R3 20MB_s 2(9) 30(30) 8(10) | 4 4 3.33");
  }

  @Test
  void summaryHasNoFigureIfOneRunIsInvalid() {
    addRuns("flette", "R3 20MB_s", 2, 1);

    assertThat(summary.formatTable("")).endsWith("R3 20MB_s - - - | - - -");
  }

  @Test
  void summaryOfAllRowsFitsTheLimit() {
    for (int index = 0; index < 33; index++) {
      for (String system : List.of("flette", "slow", "fast")) {
        addRuns(system, "R%d import_s".formatted(index), 12.3, 0.456, 78.9);
      }
    }

    assertThat(summary.formatTable("x".repeat(120)))
        .hasLineCount(35)
        .hasSizeLessThan(OfficeSummary.MAX_CHARACTERS);
  }

  @ParameterizedTest
  @CsvSource({
    "--servers=10,from 11",
    "--scale=NaN,--scale",
    "--link=20,20mbit",
    "--only-peer,peer"
  })
  void rejectsInvalidOption(String option, String expectedText) {
    StringWriter errors = new StringWriter();
    CommandLine command = OfficeCommand.createCommandLine().setErr(new PrintWriter(errors));

    assertThat(command.execute("r1f", option)).isEqualTo(2);
    assertThat(errors.toString().lines().findFirst().orElseThrow()).contains(expectedText);
  }

  private void addRuns(String system, String label, double... values) {
    for (double value : values) {
      summary.addMeasurement(system, new Measurement(label, value, 2 * value, 3.33, new Figures()));
    }
  }
}
