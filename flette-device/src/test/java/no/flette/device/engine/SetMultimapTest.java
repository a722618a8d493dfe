package no.flette.device.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SetMultimapTest {
  private final SetMultimap<Integer, String> multimap = new SetMultimap<>();

  @Test
  void keepsDistinctValuesInInsertionOrder() {
    List.of("c", "c", "a", "b", "a").forEach(value -> multimap.addValue(1, value));

    assertThat(multimap.listValues(1, 2)).containsExactly("c", "a");
    assertThat(multimap.takeValue(1)).isEqualTo("c");
    multimap.removeValue(1, "a");
    multimap.removeValue(1, "absent");
    assertThat(multimap.takeValue(1)).isEqualTo("b");
    assertThat(multimap.containsKey(1)).isFalse();
  }

  @Test
  void limitRemovesTheOldestKeys() {
    List.of(3, 1, 2).forEach(key -> multimap.addValue(key, "value"));

    multimap.limitKeys(2);
    multimap.removeValue(1, "value");

    assertThat(List.of(1, 2, 3)).filteredOn(multimap::containsKey).containsExactly(2);
  }
}
