package no.flette.device.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WriteOrderTest {
  @Test
  void followsChainsAndBreaksEachCycleOnce() {
    Map<String, String> prerequisites =
        Map.of(
            "a",
            "b",
            "b",
            "c",
            "c",
            "unlisted",
            "p",
            "q",
            "q",
            "p",
            "tail",
            "q",
            "x",
            "y",
            "y",
            "x");
    WriteOrder order = new WriteOrder(new TreeSet<>(prerequisites.keySet()), prerequisites::get);

    assertThat(Stream.generate(order::pollBatch).limit(6))
        .containsExactly(
            List.of("c"),
            List.of("b"),
            List.of("a"),
            List.of("p", "x"),
            List.of("q", "y"),
            List.of("tail"));
    assertThat(order.pollBatch()).isEmpty();
  }
}
