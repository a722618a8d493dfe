package no.flette.grid.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import no.flette.core.ServerSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuorumRuleTest {
  /** Of 30 servers the first answer, and the first of those have written off the last. */
  @ParameterizedTest
  @CsvSource({
    "21, 0,  0,  true",
    "20, 0,  0,  false",
    "20, 16, 10, true",
    "20, 15, 10, false",
    "19, 19, 10, false",
    "16, 16, 14, true",
    "15, 15, 15, false",
  })
  void needsAllButNineServersOrAllThatNoMajorityHasWrittenOff(
      int answerCount, int voteCount, int writtenOffCount, boolean expected) {
    Map<Integer, ServerSet> answers = new TreeMap<>();
    for (int number = 0; number < answerCount; number++) {
      answers.put(number, selectLastServers(number < voteCount ? writtenOffCount : 0));
    }

    assertThat(new QuorumRule(selectLastServers(30)).hasQuorum(answers)).isEqualTo(expected);
  }

  private static ServerSet selectLastServers(int count) {
    return new ServerSet(IntStream.range(30 - count, 30).boxed().toList());
  }
}
