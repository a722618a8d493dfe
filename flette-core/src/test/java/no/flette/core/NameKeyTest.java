package no.flette.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

class NameKeyTest {
  @Test
  void sortsDirectoriesFirstAndNumbersByValue() {
    List<String> expected =
        List.of(
            "Plan 9/",
            "plan 10/",
            "Ås/",
            "2.jpg",
            "010.jpg",
            "99999999999999999999999.jpg",
            "alle",
            "Allé 1",
            "alle 2",
            "plan.dwg",
            "plan 2.dwg",
            "Zink",
            "ære",
            "Øst",
            "åpen");
    assertThat(
            expected.reversed().stream()
                .sorted(
                    Comparator.comparing(
                        name -> NameKey.ofName(name.replace("/", ""), name.endsWith("/")))))
        .containsExactlyElementsOf(expected);
  }
}
