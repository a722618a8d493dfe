package no.flette.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChainTest {
  @ParameterizedTest
  @ValueSource(strings = {"g", "P/g", "Q/P/g", "P/A/S/g"})
  void chainWithOtherNamesRepeatsNoNode(String path) {
    Chain chain = LegacyRecords.createChain(Fixtures.NODE, "P/A/f").withNamesOf(path);

    assertThat(chain.getPath()).isEqualTo(path);
    assertThat(Stream.iterate(chain, Objects::nonNull, Chain::parent).map(Chain::getNode))
        .startsWith(Fixtures.NODE)
        .doesNotHaveDuplicates();
  }
}
