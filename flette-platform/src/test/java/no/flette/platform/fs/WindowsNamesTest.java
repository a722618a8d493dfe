package no.flette.platform.fs;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WindowsNamesTest {
  @ParameterizedTest
  @CsvSource({
    "aux, aux",
    "Con.tar.gz, Con",
    "'NUL .txt', NUL",
    "COM¹, COM¹",
    "lpt9.dwg, lpt9",
    "12:30, :",
    "a\\b, \\",
    "'a\tb', U+0009",
    "Bygg A.S., trailing dot",
    "'Tilbud ', trailing space"
  })
  void namesTheOffendingPart(String name, String expectedPart) {
    assertThat(WindowsNames.findProblem(name).orElseThrow()).contains(expectedPart);
  }

  @ParameterizedTest
  @ValueSource(strings = {"console", "COM10", "a.con", ".hidden", " leading", "Blåbær.dwg"})
  void acceptsLegalNames(String name) {
    assertThat(WindowsNames.findProblem(name)).isEmpty();
  }
}
