package no.flette.server.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecoveryRuleTest {
  /** Peers are ready, restarted on an intact disk, wiped, or of a grid that has no commit yet. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # case                            | servers | ready | restarted | wiped | empty | exhaustive | expected
          no peer                           | 10 | 0  | 0  | 0  | 0 | true  | false
          one ready peer of 9               | 10 | 1  | 0  | 0  | 0 | false | true
          N-9 ready peers                   | 30 | 21 | 0  | 0  | 0 | false | true
          N-10 ready peers                  | 30 | 20 | 0  | 0  | 0 | true  | false
          wiped peers complete no quorum    | 30 | 20 | 0  | 8  | 0 | true  | false
          every peer in any state           | 30 | 1  | 1  | 27 | 0 | false | true
          N-9 intact peers                  | 30 | 1  | 20 | 0  | 0 | true  | true
          N-9 intact peers and a slow one   | 30 | 1  | 20 | 0  | 0 | false | false
          N-10 intact peers                 | 30 | 0  | 20 | 0  | 0 | true  | false
          new grid with 7 peers             | 10 | 0  | 0  | 7  | 0 | true  | true
          6 wiped peers are no new grid     | 10 | 0  | 0  | 6  | 0 | true  | false
          new grid with a slow peer         | 10 | 0  | 0  | 7  | 0 | false | false
          new grid with N-9 peers           | 30 | 0  | 0  | 16 | 5 | true  | true
          new grid with N-10 peers          | 30 | 0  | 0  | 15 | 5 | true  | false
          one commit refutes a new grid     | 30 | 0  | 1  | 25 | 0 | true  | false
          """)
  void decidesWhetherTheEvidenceSuffices(
      String description,
      int serverCount,
      int readyCount,
      int restartedCount,
      int wipedCount,
      int emptyCount,
      boolean isExhaustive,
      boolean expected) {
    List<RecoveryRule.Evidence> evidence = new ArrayList<>();
    evidence.addAll(Collections.nCopies(readyCount, new RecoveryRule.Evidence(false, true, false)));
    evidence.addAll(
        Collections.nCopies(restartedCount, new RecoveryRule.Evidence(true, true, false)));
    evidence.addAll(Collections.nCopies(wipedCount, new RecoveryRule.Evidence(true, false, true)));
    evidence.addAll(Collections.nCopies(emptyCount, new RecoveryRule.Evidence(false, true, true)));

    assertThat(RecoveryRule.isCaughtUp(serverCount, evidence, isExhaustive))
        .as(description)
        .isEqualTo(expected);
  }
}
