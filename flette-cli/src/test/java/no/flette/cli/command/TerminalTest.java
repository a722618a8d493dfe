package no.flette.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import no.flette.cli.home.Json;
import org.junit.jupiter.api.Test;

class TerminalTest {
  private static final String NAME = "blå \033[2J\n\u009b\u202e📐.dwg";

  @Test
  void escapesOnlyCharactersThatControlTheTerminal() {
    assertThat(Terminal.escapeText(NAME)).isEqualTo("blå \\u001b[2J\\u000a\\u009b\\u202e📐.dwg");
  }

  @Test
  void keepsTheMeaningOfJson() throws IOException {
    assertThat(Json.parseValue(Terminal.escapeText(Json.formatValue(NAME)), String.class))
        .isEqualTo(NAME);
  }
}
