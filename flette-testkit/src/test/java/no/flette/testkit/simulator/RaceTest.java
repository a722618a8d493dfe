package no.flette.testkit.simulator;

import static no.flette.testkit.simulator.OracleTest.assertViolation;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import no.flette.testkit.simulator.Violation.Invariant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Feeds a race good and bad working copies. */
class RaceTest {
  private static final Race RACE = Race.createRace("two edits and a rename", "F/a.dwg=x|y");
  private static final List<String> FLAGGED_PATHS = List.of("F/a.dwg");

  @Test
  void conflictMustBeFlagged() throws IOException {
    ShownTree tree = createTree("F/a.conflict-d000-20270101-000003-d4a538.dwg");
    RACE.checkOutcome("x", tree, FLAGGED_PATHS);
    assertViolation(Invariant.RACE_OUTCOME, () -> RACE.checkOutcome("x", tree, List.of()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"D/a.dwg", "F/a.incoming-d000-20270101-000003-d4a538.dwg"})
  void secondEditMustBeAConflictCopyAtTheNewPath(String secondPath) throws IOException {
    ShownTree tree = createTree(secondPath);
    assertViolation(Invariant.RACE_OUTCOME, () -> RACE.checkOutcome("x", tree, FLAGGED_PATHS));
  }

  @Test
  void raceWithoutAConflictIsNeverFlagged() {
    RACE.checkFlags("x", FLAGGED_PATHS);
    Race race = Race.createRace("an edit and a rename", "F/a.dwg=x");
    assertViolation(Invariant.P2_REPLACED, () -> race.checkFlags("x", FLAGGED_PATHS));
  }

  @Test
  void onlyAReleasedSaveMayStayAtTheOldName() throws IOException {
    Race race = Race.createRace("0 mv D F; 1 write D/a.dwg x; 2 save D/a.dwg y", "F/a.dwg=x|y");
    ShownTree tree = createTree("D/a.dwg");
    race.allowReleasedSave(1, "D/a.dwg").checkOutcome("x", tree, List.of());
    for (Race other :
        List.of(race, race.allowReleasedSave(2, "D/a.dwg"), race.allowReleasedSave(1, "D/b.dwg"))) {
      assertViolation(Invariant.RACE_OUTCOME, () -> other.checkOutcome("x", tree, List.of()));
    }
  }

  @Test
  void releasedSaveMustFollowARenameWhileItsBaseIsLive() {
    Race edit = Race.createRace("0 mv D F; 1 write D/a.dwg x", "F/a.dwg=x F/b.dwg=b");
    Race delete = Race.createRace(edit.steps() + "; 2 rm D/a.dwg", "F/a.dwg=x F/b.dwg=b");
    assertThat(edit.allowReleasedSave(1, "D/a.dwg")).isEqualTo(edit);
    assertThat(delete.allowReleasedSave(1, "D/a.dwg").acceptedTrees())
        .containsExactly("F/a.dwg=x F/b.dwg=b", "D/a.dwg=x F/b.dwg=b");
  }

  private static ShownTree createTree(String secondPath) throws IOException {
    SimulatedDevice device = new SimulatedCluster(1, 10, 1).getDevice(0);
    device.writeText("race/F/a.dwg", "y");
    device.writeText("race/" + secondPath, "x");
    return ShownTree.readTree(device, "race");
  }
}
