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
          # case                            | self      | servers | ready | restarted | wiped | empty | exhaustive | expected
          no peer                           | restarted | 10 | 0  | 0  | 0  | 0 | true  | false
          one ready peer of 9               | restarted | 10 | 1  | 0  | 0  | 0 | false | true
          N-9 ready peers                   | restarted | 30 | 21 | 0  | 0  | 0 | false | true
          N-10 ready peers                  | restarted | 30 | 20 | 0  | 0  | 0 | true  | false
          wiped peers complete no quorum    | restarted | 30 | 20 | 0  | 8  | 0 | true  | false
          every peer in any state           | restarted | 30 | 1  | 1  | 27 | 0 | false | true
          N-9 intact peers                  | restarted | 30 | 1  | 20 | 0  | 0 | true  | true
          N-9 intact peers and a slow one   | restarted | 30 | 1  | 20 | 0  | 0 | false | false
          N-10 intact peers                 | restarted | 30 | 0  | 20 | 0  | 0 | true  | false
          new grid with 7 peers             | wiped     | 10 | 0  | 0  | 7  | 0 | true  | true
          6 wiped peers are no new grid     | wiped     | 10 | 0  | 0  | 6  | 0 | true  | false
          new grid with a slow peer         | wiped     | 10 | 0  | 0  | 7  | 0 | false | false
          new grid with N-9 peers           | wiped     | 30 | 0  | 0  | 16 | 5 | true  | true
          new grid with N-10 peers          | wiped     | 30 | 0  | 0  | 15 | 5 | true  | false
          one commit refutes a new grid     | wiped     | 30 | 0  | 1  | 25 | 0 | true  | false
          own commit refutes a new grid     | restarted | 10 | 0  | 0  | 7  | 0 | true  | false
          restart in a grid without commits | empty     | 10 | 0  | 0  | 7  | 0 | true  | true
          wiped, N-9 intact peers           | wiped     | 30 | 1  | 20 | 0  | 0 | true  | false
          wiped, N-8 intact peers           | wiped     | 30 | 1  | 21 | 0  | 0 | true  | true
          wiped, N-9 ready peers            | wiped     | 30 | 21 | 0  | 0  | 0 | false | true
          2 intact disks                    | restarted | 10 | 0  | 1  | 1  | 0 | true  | false
          3 intact disks                    | restarted | 10 | 0  | 2  | 0  | 0 | true  | true
          """)
  void decidesWhetherTheEvidenceSuffices(
      String description,
      String selfState,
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
    RecoveryRule.Evidence self =
        new RecoveryRule.Evidence(true, !selfState.equals("wiped"), !selfState.equals("restarted"));

    assertThat(RecoveryRule.isCaughtUp(serverCount, self, evidence, isExhaustive))
        .as(description)
        .isEqualTo(expected);
  }
}
