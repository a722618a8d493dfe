package no.flette.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class ProgressBarTest {
  private final StringWriter output = new StringWriter();

  @Test
  void overwritesEscapesAndErasesItsLine() {
    ProgressBar bar = new ProgressBar(new PrintWriter(output), true);
    bar.showProgress(1, 2, "half");
    bar.showProgress(0, 0, "a\nb");
    bar.close();
    bar.showProgress(2, 2, "late");

    assertThat(output.toString().split("\r", -1))
        .containsExactly(
            "[############            ] half", "a\\u000ab" + " ".repeat(23), " ".repeat(8), "");
  }

  @Test
  void printsNothingToRedirectedOutput() {
    try (ProgressBar bar = new ProgressBar(new PrintWriter(output), false)) {
      bar.showProgress(1, 2, "half");
    }
    assertThat(output.toString()).isEmpty();
  }
}
