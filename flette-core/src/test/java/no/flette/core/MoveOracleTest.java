package no.flette.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Stream;
import no.flette.core.MoveDevice.Mutation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class MoveOracleTest {
  /** Name, steps and accepted trees. Initially D/p.dwg has the content v0, and E is empty. */
  private static final String SCENARIOS =
      """
      directory rename and edit # 0 mv D F; 1 write D/p.dwg v2 # F/p.dwg=v2
      file rename and edit # 0 mv D/p.dwg E/q.dwg; 1 write D/p.dwg v2 # E/q.dwg=v2
      edit after a merged rename # 0 mv D F; 1 merge; 1 write D/p.dwg v2 # F/p.dwg=v2
      rename and two edits # 0 mv D F; 0 write F/p.dwg v1; 1 write D/p.dwg v2 # F/p.dwg=v1|v2
      delete inside a renamed directory # 0 mv D F; 1 rm D/p.dwg # none
      the same after a merge # 0 mv D F; 1 merge; 1 rm D/p.dwg # none
      the same after an old rename # 0 mv D/p.dwg D/q.dwg; 0 sync; 0 mv D F; 1 rm D/q.dwg # none
      delete after a rename # 0 mv D F; 0 sync; 1 rm F # none
      delete of a renamed file # 0 mv D/p.dwg D/q.dwg; 1 rm D/p.dwg # D/q.dwg=v0
      the same, deleter last # 0 mv D/p.dwg q.dwg; 1 merge; 1 rm D; 1 install; 1 expect q.dwg=v0 \
      # q.dwg=v0
      the same, renamer last # 1 rm D; 0 merge; 0 mv D F # F/p.dwg=v0
      delete of a renamed directory # 0 mv D F; 1 rm D # F/p.dwg=v0
      delete above a moved directory # 0 mv D E/D; 0 sync; 0 mv E/D F; 1 rm E # F/p.dwg=v0
      delete and two moves # 0 mv D/p.dwg E/p.dwg; 0 mv E F; 1 rm D # F/p.dwg=v0
      the renamer never returns # 0 mv D F; 1 rm D; 0 leave # F/p.dwg=v0
      delete of a renamed conflict # 0 write D/p.dwg v1; 1 write D/p.dwg v2; 0 sync; 0 mv D F; 1 rm D # F/p.dwg=v1|v2
      delete of one renamed sibling # 0 write D/p.dwg v1; 1 write D/p.dwg v2; 0 merge; 0 install; 0 mv D/p.dwg q.dwg; 1 rm D/p.dwg # q.dwg=v1|v2
      the same after the rename # 0 write D/p.dwg v1; 1 write D/p.dwg v2; 0 sync; 0 mv D/p.dwg q.dwg; 0 sync; 1 rmVersion q.dwg v2 # q.dwg=v1
      two deletes of one sibling each # 0 mv D/p.dwg q.dwg; 1 write D/p.dwg v1; 2 write D/p.dwg v2; 0 sync; 1 rmVersion q.dwg v1; 2 rmVersion q.dwg v2 # none
      edit of a republished version # 0 mv D F; 2 merge; 2 install; 1 rm D; 0 merge; 0 install; 2 merge; 2 write F/p.dwg v1 # F/p.dwg=v1
      creation before the move # 0 mv D/p.dwg q.dwg; 0 write D/p.dwg n; 1 mergeLast; 1 install; \
      1 expect D/p.dwg=n # D/p.dwg=n q.dwg=v0
      the same through a checkpoint # 0 mv D/p.dwg q.dwg; 0 write D/p.dwg n; 1 mergeLast; 2 \
      mergeState 1; 2 install; 2 expect D/p.dwg=n # D/p.dwg=n q.dwg=v0
      creation before the delete # 0 mv D F; 0 sync; 0 rm F/p.dwg; 0 write F/p.dwg n; 1 \
      mergeLast; 1 install; 1 expect F/p.dwg=n # F/p.dwg=n
      move before the delete # 0 write q.dwg q; 0 sync; 0 rm D/p.dwg; 0 mv q.dwg D/p.dwg; 1 \
      mergeLast; 1 install; 1 expect D/p.dwg=q # D/p.dwg=q
      move before the edit # 0 write D/p.dwg v1; 0 mv D/p.dwg q.dwg; 1 mergeLast; 1 install; 1 \
      expect q.dwg=v0 # q.dwg=v1
      rename and creation # 0 mv D F; 0 mv F G; 1 mkdir D/S; 1 write D/S/n.dwg n # G/S/n.dwg=n \
      G/p.dwg=v0
      late duplicate of a follow-up # 0 mv D F; 1 write D/n.dwg n; 0 merge; 1 merge; 0 install; 0 mv F G; 1 install; 2 merge; 2 show; 2 expect G/n.dwg=n G/p.dwg=v0 # G/n.dwg=n G/p.dwg=v0
      reused directory name # 0 mv D F; 0 mkdir D; 1 write D/n.dwg n # D/n.dwg=n F/p.dwg=v0
      file before its directory # 1 mv D F; 0 sync; 1 mkdir D; 1 write D/n.dwg n; 0 mergeLast; 0 \
      install # D/n.dwg=n F/p.dwg=v0
      two renames # 0 write D/q.dwg q; 0 mv D F; 1 mv D G # F/p.dwg=v0 F/q.dwg=q # G/p.dwg=v0 \
      G/q.dwg=q
      directory and file rename # 0 mv D F; 1 mv D/p.dwg D/q.dwg # F/q.dwg=v0
      the same after a merged file rename # 1 mv D/p.dwg D/q.dwg; 0 merge; 0 mv D F # F/q.dwg=v0
      nested renames # 2 mkdir D/S; 2 write D/S/q.dwg q; 0 sync; 0 mv D F; 1 mv D/S D/T # \
      F/T/q.dwg=q F/p.dwg=v0
      same destination # 0 mv D/p.dwg q.dwg; 1 write q.dwg q # q.dwg=q|v0
      rename with a conflict # 0 write D/p.dwg v1; 1 write D/p.dwg v2; 0 sync; 2 mv D F # \
      F/p.dwg=v1|v2
      rename of two creations # 0 write n.dwg a; 1 write n.dwg b; 0 sync; 2 mv n.dwg q.dwg # \
      D/p.dwg=v0 q.dwg=a|b
      cycle # 1 write E/q.dwg q; 0 sync; 0 mv D E/D; 1 mv E D/E # D/E/q.dwg=q E/D/p.dwg=v0
      interrupted rename # 1 write D/q.dwg q; 0 sync; 1 mv D F; 1 crash # F/p.dwg=v0 F/q.dwg=q
      unrelated files # 0 write s.pdf a; 0 mv s.pdf a.pdf; 1 write s.pdf b # D/p.dwg=v0 a.pdf=a \
      s.pdf=b
      delete and edit after a rename # 0 mv D F; 0 sync; 0 rm F; 1 write F/p.dwg v2 # F/p.dwg=v2
      the same with an edit at the old name # 0 mv D/p.dwg q.dwg; 1 merge; 1 install; 0 rm q.dwg; 1 write q.dwg v1; 2 write D/p.dwg a; 2 write D/p.dwg b; 2 write D/p.dwg v2 # q.dwg=v1|v2
      touch # 0 touch D/p.dwg 7; 0 sync; 1 touch D/p.dwg 5 # D/p.dwg=v0@5
      touch and edit # 0 touch D/p.dwg 5; 1 write D/p.dwg v2 # D/p.dwg=v2
      touch and delete # 0 touch D/p.dwg 5; 1 rm D/p.dwg # none
      touch after a merged delete # 1 rm D/p.dwg; 0 merge; 0 touch D/p.dwg 5 # none
      touch and rename # 0 touch D/p.dwg 5; 1 mv D F # F/p.dwg=v0@5
      """;

  static Stream<String> listScenarios() {
    return SCENARIOS.lines();
  }

  @ParameterizedTest
  @MethodSource("listScenarios")
  void scenarioHasItsOutcomeInEveryDeliveryOrder(String scenario) {
    checkScenario(scenario, Mutation.NONE);
  }

  @Test
  void randomHistoriesSatisfyTheOracle() {
    checkHistories(Integer.getInteger("flette.moveHistoryCount", 500), Mutation.NONE);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void mutationIsDetected(Mutation mutation) {
    assertThatThrownBy(
            () -> {
              listScenarios().forEach(scenario -> checkScenario(scenario, mutation));
              checkHistories(100, mutation);
            })
        .isInstanceOf(AssertionError.class);
  }

  private static void checkScenario(String scenario, Mutation mutation) {
    List<String> fields = List.of(scenario.split(" # ", -1));
    for (int seed = 0; seed < 32; seed++) {
      MoveHistory history = new MoveHistory(3, seed, mutation);
      history.runSteps("2 mkdir D; 2 mkdir E; 2 write D/p.dwg v0; 0 sync; " + fields.get(1));
      if (seed % 2 == 1) {
        history.runSteps("0 checkpoint; 1 checkpoint");
      }
      String tree = history.checkConvergedTree();
      assertThat(tree.isEmpty() ? "none" : tree)
          .as("%s, seed %d", fields.getFirst(), seed)
          .isIn(fields.subList(2, fields.size()));
    }
  }

  private static void checkHistories(int historyCount, Mutation mutation) {
    for (int seed = 0; seed < historyCount; seed++) {
      MoveHistory history = new MoveHistory(4 + seed % 3, seed, mutation);
      try {
        history.runRandomSteps(90);
        history.checkConvergedTree();
      } catch (AssertionError e) {
        throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
      }
    }
  }
}
