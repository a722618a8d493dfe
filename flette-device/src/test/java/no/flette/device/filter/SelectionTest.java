package no.flette.device.filter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;

class SelectionTest {
  private static final Selection SELECTION = new Selection(List.of("Mål"), List.of("Mål/Scans"));

  @Test
  void addsEachPathOnceAndKeepsItsSpelling() {
    Selection changed = SELECTION.withPaths(List.of("ma\u030al", "Bygg A"), List.of("MÅL/scans"));
    assertThat(changed.getIncludedPaths()).containsExactly("Mål", "Bygg A");
    assertThat(changed.getExcludedPaths()).containsExactly("Mål/Scans");
    assertThat(changed.withoutPaths(List.of("bygg a"))).isEqualTo(SELECTION);
  }

  @Test
  void refusesAnIncludeThatAnExcludeWouldOverride() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> SELECTION.withPaths(List.of("Mål/Scans/2027"), List.of()))
        .withMessageContaining("'Mål/Scans/2027' is excluded");
  }

  @Test
  void refusesToRemoveAnUnknownPathOrTheLastInclude() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> SELECTION.withoutPaths(List.of("Scans")))
        .withMessageContaining("'Scans' is not in the selection");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> SELECTION.withoutPaths(List.of("Mål")))
        .withMessageContaining("last included path");
  }
}
