package no.flette.device.filter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinkTargetsTest {
  @ParameterizedTest
  @CsvSource({"b/, a/b", "./../c//d, c/d", "..\\c, c", ".., ''", "../../a,", "/a,", "C:\\a,"})
  void resolvesOnlyTargetsInsideTheFolder(String target, String expected) {
    assertThat(LinkTargets.resolveTarget("a/link", target))
        .isEqualTo(Optional.ofNullable(expected));
  }
}
