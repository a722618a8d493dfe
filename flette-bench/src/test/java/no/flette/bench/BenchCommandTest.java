package no.flette.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BenchCommandTest {
  private final StringWriter output = new StringWriter();
  private final StringWriter errorOutput = new StringWriter();

  @Test
  void printsVerifiedFiguresAndDeletesData(@TempDir Path directory) {
    int exitCode =
        runBench(
            "s2",
            "--scale=0.01",
            "--servers=10",
            "--readers=1",
            "--seed=1",
            "--link=100mbit,10ms",
            "--directory=" + directory);

    assertThat(exitCode).as("%s", errorOutput).isZero();
    assertThat(output.toString()).startsWith("S2 flette: save_p99_ms=").contains("sample_count=5 ");
    assertThat(directory).isEmptyDirectory();
  }

  @ParameterizedTest
  @CsvSource({"--runs=0,--runs", "--link=20,20mbit", "--servers=16,17", "--link-device=4,0 to 3"})
  void rejectsInvalidOption(String option, String expectedText) {
    assertThat(runBench("s1f", option)).isEqualTo(2);
    assertThat(errorOutput.toString().lines().findFirst().orElseThrow()).contains(expectedText);
  }

  private int runBench(String... arguments) {
    return BenchCommand.createCommandLine()
        .setOut(new PrintWriter(output))
        .setErr(new PrintWriter(errorOutput))
        .execute(arguments);
  }
}
